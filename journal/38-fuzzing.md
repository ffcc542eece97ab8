# 38. What fuzzing found, and a fuzzer that passed by doing nothing

`make fuzz` runs nine libFuzzer targets, and a fuzzer that mutates sound requests to three real nodes
as an ordinary user. These runs were on a very busy 32-core Xeon VM, one process each.

| target | minutes | inputs | found |
|---|---|---|---|
| HTTP, at a live cluster | 10 | 43,204 requests, on 499 simulations | nothing |
| tables | 3 | 1,595,903 | a panic in the Parquet reader, which ends only its own process ([35](35-a-process-for-each-table.md)) |
| messages between nodes | 3 | 574,510 | see below |
| link frames; voters' messages | 3 each | 1,156,058; 1,017,940 | nothing |
| the file of records; a coded block; a voter's file | 3 each | 364,044; 297,957; 194,006 | nothing |
| a model's description; its module | 3 each | 520,693; 123,708 | an endless loop, which the watchdog stopped |

**One finding in Stratus,** on the very first input, the empty one: decoding an entry of the log
could not fail, so a garbled entry in a leader's feed would have stopped each follower. A follower
now applies what precedes it and stays behind, which is safe. Well-formed lies from a node are
another matter, and are outside the [threat model](../SECURITY.md).

**Disks are fuzzed by damaging a sound image,** with flips, zeroed pages, misplaced pages and
truncation. Random bytes fail the first checksum and exercise nothing.

**The HTTP fuzzer passed for ten minutes while testing little.** It loaded at most 16 pieces of each
initial state. Pieces then became smaller, so nearly all its simulations stayed in `loading`, and
hardly a model ran. Every request still got a documented answer. It came to light because a count of
the simulations that ran looked too low: 60, among 79,000 requests. The test now fails unless most of
its simulations get past loading.
