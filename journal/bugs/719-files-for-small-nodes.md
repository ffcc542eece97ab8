# 719. `ingest` could not send a file of wide rows to a cluster with a small node

Status: current, and extended by [1121](1121-a-half-sent-file-beside-a-small-node.md)

Area: memory

**How it showed.** [711](711-large-batches-on-small-nodes.md) limits a batch to an eighth of the smallest node's memory. With a node of 128 MiB, `ingest` raised `CapacityError`
for a file whose rows have over 67 bytes, because it divides files into 250,000 rows.

**Fix.** After that refusal, `ingest` sends its files again in batches of 16 MiB, which every cluster takes. A file's first batch goes before its others, so the refused file has none yet,
and the files that were accepted keep their batches. The rows and their order are the same. Ids differ only for the files that were refused or not yet begun.

**Test.** `test_a_file_is_divided_into_batches_that_the_smallest_node_can_hold` fails without the fix.

**Cost.** One refused upload, and the earlier files are read twice.

**What is still refused.** A table that is given to `observe`, or as an `(id, table)` pair, is one batch, which is taken whole or not at all. The client does not divide it.
Nor can a file be finished that was half sent in larger batches before the small node joined. Both errors say to give that node more memory.
