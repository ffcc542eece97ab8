# 5742. Two branches overwrite each other's assignment, and `verify` then reports damage every time

Status: open

**Who found it.** An outside test of the operator's tools.
Harm: other (minor: false alarms, and a wrong `iteration` in that store for outside readers. Reads and restores had the right bits).
Promise: P155, P161.
How it showed: assign values for iteration 101, return to a backup, `--take-over`, assign the same values for 111, and undelete the branch as `later`. Each `verify` says
"assignments/....zarr/iteration/c is invalid; it has been written again". Control: other values.
Cause: `batch_file` (crates/archive/src/format.rs:209) names the store by sequence and fingerprint alone, but its metadata has the iteration. Each branch's verify writes its own back.
