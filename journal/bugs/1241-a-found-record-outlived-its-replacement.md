# 1241. A record that scrubbing found outlived its replacement

Status: current

Area: copies and disks

**How it showed.** In the simulator ([1048](1048-a-node-kept-differences-without-their-base.md)). A node started on a bad page after a tag had been rewritten whole, and then kept the tag's former difference for good. No disk is reserved for that.

**Cause.** Scrubbing found the released record among the doubtful pages, and it became a withdrawn one. A withdrawn record was released when its replacement was flushed, which here had happened before.

**Fix** (`storage/unreadable.rs`). A withdrawn record is not needed while the node can claim another record of the same name, unless a withdrawn difference that is needed was coded against it.

**Test.** `a_released_record_that_scrubbing_finds_beside_its_replacement_is_released_again` was expected to fail, and now passes unchanged. The planted bug is `replaced-record-is-kept`.

**Cost.** None.
