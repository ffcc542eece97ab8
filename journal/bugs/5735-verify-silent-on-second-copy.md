# 5735. `verify` never names the damaged second copy of a state that prune kept for a tag

Status: open

**Who found it.** An outside test of the operator's tools.
Harm: other (minor). Promise: P155.
How it showed: tag 100, run to 400, prune, overwrite a chunk of copies/states-100. `verify` names nothing, on a `--read-only` cluster and on the owner. (By the code the owner mends it in silence.) Control: the first copy is named.
Cause: crates/archive/src/verify.rs:291 counts a second copy as promised only up to `lineage.start`, and `mend_copies` treats a damaged copy like one that format 3 never wrote.
