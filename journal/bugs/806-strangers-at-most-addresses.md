# 806. Strangers at most addresses ended a wait for the cluster

Status: current

Area: the client

## How it showed

While a client's own nodes were down, other programs had two of its three addresses. A call raised `AccessError` at
once, and did not wait for the third.

## The cause

Rejections by most addresses were taken to mean a wrong token, even after the token had worked.

## The fix

Once a node has proved itself to a client, that rule applies only if the client's own cluster is among those that
refuse.

## The test

`test_strangers_at_most_addresses_do_not_end_a_wait_for_the_clients_own_nodes`.

## What it cost

If all certificates expire under a connected client, it learns why only at its timeout.
