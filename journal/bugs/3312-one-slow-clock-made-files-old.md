# 3312. One slow clock made files old

Status: current

Area: the archive

- **Found by.** An outside test of the archive.
- **How it showed.** A node's clock was 60 days behind at a delete, and `prune --older-than 30d` removed the simulation at once. Manifests had the same flaw.
- **Cause.** A document's age came from its writer's clock alone.
- **Fix.** It is the later of that and the time that the store gives the file.
- **Test.** `test_a_deletion_is_old_only_if_the_stores_clock_says_so_too`.
- **Cost.** A copy of an archive that does not keep the files' times is pruned later. The clock of the machine that runs `prune` is still trusted.
