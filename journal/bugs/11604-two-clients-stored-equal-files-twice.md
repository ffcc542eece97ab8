# 11604. Two clients stored equal files twice

Status: current

Area: the client

**How it showed.** An outside test of the client found it. Of 40 equal files that two jobs sent through two folders, up to 8 were stored twice.

**Cause.** Equal files took numbered keys in the order in which threads reached them.

**Fix.** A key depends only on the bytes and the path. See [11600](../11600-a-repeat-has-the-same-path-and-bytes.md).

**Test.** `test_equal_files_count_once_each_in_whatever_order_two_clients_reach_them`.
