# 12122. Readers and forks took unchecked cells

Status: current

Area: memory

**Who found it.** An outside test of faulty machines, on real nodes.

**How it showed.** A flip in an idle commit was copied into a fork with other fields, under a new digest.

**Cause.** Such a fork is filled as for a reader, and a read did not look at the seal.

**Fix.** A read and a product check what they take. If that fails, the block is decoded again.

**Test.** `test_flipped_bits_change_no_answer[read]` and `[fork]`.
