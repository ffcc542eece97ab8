# 12121. A cached batch had no checksum

Status: current

Area: memory

**Who found it.** An outside test of faulty machines, on real nodes.

**How it showed.** A flip in the 3 s after an acknowledgment was committed. With `verify="all"`, it got the sound node that had fetched the rows named.

**Cause.** An upload got its checksum only when it was indexed, and was then checked once a second. Pieces of assignments had none.

**Fix.** An upload has one from its arrival. A request checks the rows that it takes, and the keys by which it found them. A piece is sealed.

**Test.** `test_flipped_bits_change_no_answer[batch]` and `selection.rs::a_flipped_key_or_row_is_noticed_if_it_changes_a_selection`.
