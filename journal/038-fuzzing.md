# 38. What fuzzing found, and a fuzzer that passed by doing nothing

Status: current

`make fuzz` runs nine libFuzzer targets, and a fuzzer that mutates sound requests to three real nodes
as an ordinary user. Each ran for ten minutes, twice, in one process on a busy 32-core Xeon VM. The second
run began from the first one's corpora. **Neither crashed a node or a decoder, or changed a commit.**

| target | inputs, on fa82dcc | on 71fe542 |
|---|---|---|
| HTTP, at a live cluster: requests | 38,986 | 55,716 |
| their simulations; those with a hostile module; bombs sent | 453; 160; 80 | 648; 226; 142 |
| tables | 3,272,896 | 3,889,282 |
| messages between nodes | 2,308,027 | 3,079,602 |
| link frames | 3,519,907 | 4,147,572 |
| voters' messages | 2,583,532 | 3,385,418 |
| the file of records | 943,990 | 1,149,470 |
| a coded block | 982,548 | 1,078,734 |
| a voter's file | 557,193 | 708,949 |
| a model's description | 1,483,840 | 2,067,512 |
| its module | 99,968 | 24,733 |

Modules are slow to try, since each is compiled and some never end. Five were reported as slow, and each
took 11 s, which is the watchdog's 5 s for each of its two calls.

The bombs are those of `tests/serving/bombs.py`, sent whole or with a few bytes changed. The hostile modules
are well formed, and loop, trap, recurse, overwrite their frame or lie to the host (`tests/fuzz/seeds.py`).

An earlier run, of three minutes a decoder, found a panic in the Parquet reader, which ends only its own
process ([35](035-a-process-for-each-table.md)). It also made the **one finding in Stratus,** on the very first
input, the empty one: decoding an entry of the log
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
