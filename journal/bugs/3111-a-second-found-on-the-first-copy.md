# 3111. A second `stratus found` on the first copy made a second cluster

Status: current

Area: voters and members

**Who found it.** An outside test of membership, on real nodes.

**How it showed.** The founder's first copy, a second `stratus found` and one empty folder confirmed another commit 1 (P48).

**Cause.** The founder waited only 5 s for the machines in its `--join`.

**Fix.** It waits until two of them answer. At most two disks are bad, and its own is one, so one of those two knows better. A founder whose `--join` names fewer than two machines cannot know, and that case stays open.

**Tests.** `test_old_disks.py::test_the_founders_first_copy_and_an_empty_folder_make_no_second_cluster`. The test of a false word that erases nothing now gives that word as a launcher does, which asks no other machine.
