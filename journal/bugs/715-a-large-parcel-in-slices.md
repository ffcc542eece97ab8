# 715. A node that was too small for a batch took it whole

Status: current

Area: memory

**How it showed.** [711](711-large-batches-on-small-nodes.md) limits a batch by the members that there are when it is sent. A node of 128 MiB joined later, was the only machine
left for the third copy of 6 million rows, and reached 167 MiB. Holders that were started again with less `--memory` reached 227 MiB when a run asked for the rows.

**Cause.** A parcel was copied, written and read as one record.

**Fix.** While some member lacks the memory for a parcel, that parcel moves in slices of 4 MiB (`storage/slices.rs`). No other parcel is affected.

- Repair fetches and writes one slice at a time. The catalog counts the copy once all its slices are flushed. Each copy has names of its own, a start withdraws
  an incomplete one, and damage to any slice is damage to the copy. So the ledger and the rules for copies are unchanged.
- The store reads a range of a record. A holder that is too small serves slices, rows and key samples from one piece at a time, however its copy is stored.
- Rows are requested from such a holder last, and then in parts, since one block may have them all.
- A gateway offers no upload to a small node that joined while the batch was sorted.

Refusing the small node, or leaving the batch with two copies, would have been simpler. Both would put data at risk to keep a bound on memory.

**Tests.** `test_a_small_node_takes_keeps_and_gives_the_third_copy_of_a_large_batch_in_slices` restarts the small node, destroys the other two copies and checks the answer.
It and `test_a_node_that_is_given_less_memory_serves_a_large_batch_in_pieces` fail without the fix. `a_range_of_a_record_has_the_same_bytes_as_the_whole` and
`a_start_counts_only_a_copy_with_all_of_its_own_slices` check the parts. The random simulations have no batch of over 16 MiB, so they do not reach this code.

**Cost.** A new kind of record, and a new request. A small holder reads the whole parcel again for each response, so a run starts slowly if no other holder answers.
