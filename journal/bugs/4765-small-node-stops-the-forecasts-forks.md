# 4765. After one small node has joined, a user's metadata keeps the forecast from forking

Status: open

**Who found it.** An outside check of a fix.

**Harm:** other (the forecast's forks are refused). Low: it takes nodes of mixed sizes. **A regression of 4005**: 6e6e6bac forks.
**Promise:** P61. Journal 4005 says that the limit "cannot stop a forecast", but the cycling service forks it to find bad files. The journal does say that one small node lowers the limits.

**How it showed.** Three nodes of 1 GiB. Ada has 9 MB of metadata, within her quota of 16 MiB. A node of 128 MiB joins, and the administrator's fork of an 8 x 8 forecast with `priority=1` gets 507.
Likewise, after an upgrade of 1fa55793's folder on nodes of 256 MiB, a user with 5.4 MB could send no batch, since the default fell to 4 MiB (seen once).

**Cause.** crates/ledger/src/data/metadata_memory.rs:25 (`check_memory_for_metadata`) exempts nobody, and counts what ordinary users hold beyond their three quarters against the reserve.
