# 5708. A take-over loses the archived later commits of a simulation that was deleted after the backup

Status: open

**Who found it.** An outside test of the operator's tools.
Harm: lost data (the files stay, but no command reaches them).
Promise: P82, P154; archive.md: "A deleted simulation stays in the archive until it is pruned", and "a simulation's later commits become a branch".
How it showed: archive, run to 100, back up the nodes, run to 300, archived, `delete` (the docs' own reason for a backup). `archive deleted` lists it. Return to the backup, `--take-over`.
`archive deleted` is now empty, and `undelete forecast --name later` is a NotFoundError. Nothing was pruned. Control: without the delete, the branch comes back at 300.
Cause: `close_term` (crates/archive/src/abandoned.rs:64) makes branches only of the old catalog's listings, and not of deletion records whose history the ledger has alive.
`Archiver::deleted` (crates/archive/src/deleted.rs:69) then hides the record, since the catalog lists that history. By the code, a rescue whose ledger lacks the delete does the same.
