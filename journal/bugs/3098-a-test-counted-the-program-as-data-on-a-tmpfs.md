# 3098. A test counted the program as data on a tmpfs

Status: current

Area: checks and costs

**Who found it.** A full run of the tests.

**How it showed.** `test_a_small_node_decodes_a_long_chain_in_passes` saw 66 MiB, twice of two times, in a clone on a tmpfs. On a disk, 27 such reads took at most 42.

**Cause.** `highest_mib` subtracted `RssFile`. The pages of a program on a tmpfs count as `RssShmem`.

**Fix.** It subtracts both.

**Test.** That test, with the node on a tmpfs.
