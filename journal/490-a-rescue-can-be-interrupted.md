# 490. A rescue can be interrupted at any step

Status: current

No test had interrupted a [rescue](420-rescue.md). `tests/power_cut/test_rescue.py` now stops one node's disk after each number of writes,
flushes and renames, kills the node and the command, undoes a random part of what was not flushed, and repeats the command.

## A crash of the founder lost the only ledger

The founder set its log aside, changed its cluster id, and then wrote the new log. A crash in between left no log, and the next attempt
took an older ledger or found none. A cut after 24 operations gave "3 nodes respond, and none has a ledger".

| option | why not |
|---|---|
| write the new log first | a crash leaves one cluster's log beside the other's id |
| let a survey read the abandoned log | it stays on every former voter, so a rescue months later could choose it |
| **store the order atomically, and let the next process carry it out** | chosen |

The order is one file, which holds the founder's ledger. A starting node repeats the steps until it has removed that file, and sends nothing
before. So a rescue with no crash runs the same code as one with a crash.
All 96 cuts pass: 64 of the founder and 32 of another node, which reach past the last step.
`make test` runs three of them, and `make soak` the others.

## A founder that was given up came back as a second cluster

A founder can be killed before any other node hears of it. The next attempt gives it up, and makes another cluster of the rest. When the
first founder started again, it led a cluster of one, and was healthy. It could store nothing, but it would tell clients that the newest commit was 3 when it was 6.

It cannot be stopped like an old voter, because the two clusters exchange no messages. So a founder now serves no client until a second node
has joined it, unless it was the only survivor. The incarnations in the ledger show that, and no format changes.

## A restore waited for ever for a lost piece

A restore recorded which parts were loaded, and never looked at them again. If a piece then lost all its holders, as it can in a rescue,
the first commit never came. A part is now due while any of its pieces lacks copies. An earlier attempt made every part due, so that the whole
parts would have been logged again and again while one piece was loaded.

## What is left

- If a founder and a node that has joined it are both given up, they are a second cluster when they return. The operator must empty their folders.
- A restore does not load a lost batch or model again. The report marks that simulation `LOST`, and it must be deleted and restored again.
