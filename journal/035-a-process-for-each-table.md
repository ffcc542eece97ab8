# 35. Each table is decoded in a process of its own

Status: current

**Problem.** Any user with a write token sends Arrow or Parquet to any node, and clients retry a
broken connection at the next node. So one file that stops a node would stop the whole cluster, one
node after another. Nodes abort on a panic, on purpose.

**What the readers do** (arrow-rs and parquet 60.3), given these inside the calling process:

| input | size | outcome |
|---|---|---|
| Parquet whose schema is nested 200,000 deep | 1.6 MB | stack overflow; the process dies |
| an Arrow stream of three zstd columns of 2^27 zeros | 99 kB | inflates towards 3 GiB before a row can be counted; stopped at 2.3 GB |
| a damaged Parquet file, found by three minutes of fuzzing | small | a panic, in `fixed_len_byte_array.rs` |
| an Arrow buffer that *claims* a terabyte | 576 B | refused at once |

The last was the attack that we expected, and the library already handles it. We also expected
fuzzing to find panics by the dozen; 1.6 million inputs found one. The two worst inputs were written
by hand, and the fuzzer found neither.

**Options.**

- *Catch panics.* It needs unwinding in the whole binary, and stops only the third row.
- *Check first.* Bounding the sizes and the depth means parsing Thrift and FlatBuffers ourselves,
  ahead of the library, and being right about every later version of it.
- *A child process with resource limits.* It stops all three, and whatever comes next. Chosen.

**The price**, by `cargo run --release -p stratus-http --example decode -- FILE`. The fastest and
the median of 41, on a very busy 32-core Xeon VM (load 139):

| table | in the same process | in a child |
|---|---|---|
| 1 row, Arrow | 0.03 - 0.04 ms | 2.2 - 4.4 ms |
| 250,000 rows, Arrow (8 MB) | 5.6 - 7.5 ms | 22 - 31 ms |
| 250,000 rows, Parquet (12 MB) | 13 - 18 ms | 42 - 50 ms |

A machine takes three such batches in a cycle of the main job, so isolation costs it under 0.1 s. A
stream of one-row batches is held to some hundreds a second for each core. A pool of decoders would
lift that, but a thousand local nodes would each keep idle processes, and one user's file would run
in a process that then sees another's. [Entry 82](082-small-batches.md) meets both objections.

The child is the node's own binary, so there is nothing more to install. The largest batch that is
allowed (8.25 million rows, 264 MB) fits within its limits in both formats.

The Cargo example that gave these figures has since been deleted. Commit 0f04562 has it.
