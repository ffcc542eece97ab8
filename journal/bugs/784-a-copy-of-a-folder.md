# 784. Commands on a copy of a local cluster's folder acted on the original

Status: current

Area: tools for operators

## How it showed

`stratus delete --cluster copy` deleted the running original's simulation, and `stratus down` stopped its nodes.
`LocalCluster(copy)` hung, or returned a handle on the original.

## The cause

A copy has the original's addresses, process ids and token.

## The fix

A node's proof ([783](783-a-node-proves-itself.md)) includes the device and inode of its cluster folder, and a client of
a local cluster's folder compares them. A process counts as the folder's only if its command line names this folder. A
start is refused if another program has a node's port.

## The test

`test_a_copy_of_the_folder_does_not_act_on_the_running_original`.

## What it cost

A copy of a local cluster's folder can no longer serve as a login. Use a URL and the token.
