# 722. Connections held memory that nothing counted

Status: current

Area: security and limits

**How it showed.** 2,000 connections with no token held 900 MiB of a node of 256 MiB. A hundred bodies that were sent a byte at a time held 480 MiB.

**Cause.** Journal 191 limited a request's headers, and left hyper's buffer at its default of 400 kB. A body was kept as slices of those
buffers, and a slice of one byte kept 8 KiB alive.

**Fix.** A connection's buffer is 32 KiB. A body is copied into memory that its permit has already paid for.

**Tests.** `test_a_connection_with_no_token_keeps_only_a_small_buffer`, `the_parts_of_a_body_do_not_keep_the_buffers_that_they_arrived_in`.

**Cost.** An upload takes one more copy, and a read from the socket for each 32 KiB.
