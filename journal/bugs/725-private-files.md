# 725. A voter's file was readable by every account

Status: current

Area: security and limits

**How it showed.** With a umask of 022, `raft.redb` had mode 0644 in a folder of 0755. It holds all definitions, metadata and hashes of tokens.

**Cause.** Only the store set a mode.

**Fix.** A node sets its umask to 077, so that no new file can be forgotten. As it starts, it takes the group's and others' permissions from its folder and
the files in it. The launchers make their logs and `nodes.json` private.

**Test.** `test_a_nodes_files_are_private_even_if_they_were_not_before`.

**Cost.** A backup has to run as the node's account, or as root.
