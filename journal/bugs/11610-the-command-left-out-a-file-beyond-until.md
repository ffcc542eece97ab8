# 11610. The command left out a file beyond `--until`

Status: current

Area: the client

**How it showed.** An outside test of a lab's routine found it. Given again with a new file, `stratus run --until 10` counted the file, exported commit 10 without it, and exited with 0.

**Cause.** Nothing compared the acknowledgments with the last iteration.

**Fix.** The command names each such file, and exits with 1.

**Test.** `test_the_command_names_a_file_that_waits_beyond_until`.
