# 12120. Two flips cancelled in a checksum

Status: current

Area: memory

**Who found it.** An outside check that flipped up to three bits on one node.

**How it showed.** Wrong cells were committed, with no doubt and nobody named.

**Cause.** The checksum was a plain sum of words.

**Fix.** Each word has a weight of its own: [12101](../12101-a-checksum-with-weights.md).

**Test.** `checksum.rs::no_two_flips_cancel`, `flips.rs::two_flips_that_cancel_in_a_sum_are_found` and `test_flipped_bits.py`.
