# 4765. After one small node has joined, a user's metadata keeps the forecast from forking

Status: current

Area: memory

**Who found it.** An outside check of a fix.

**Harm:** other (the forecast's forks are refused). Low: it takes nodes of mixed sizes. **A regression of 4005**: 6e6e6bac forks.
**Promise:** P61. Journal 4005 says that the limit "cannot stop a forecast", but the cycling service forks it to find bad files. The journal does say that one small node lowers the limits.

**How it showed.** Three nodes of 1 GiB. Ada has 9 MB of metadata, within her quota of 16 MiB. A node of 128 MiB joins, and the administrator's fork of an 8 x 8 forecast with `priority=1` gets 507.
Likewise, after an upgrade of 1fa55793's folder on nodes of 256 MiB, a user with 5.4 MB could send no batch, since the default fell to 4 MiB (seen once).

**Cause.** crates/ledger/src/data/metadata_memory.rs:25 (`check_memory_for_metadata`) exempts nobody, and counts what ordinary users hold beyond their three quarters against the reserve.

**Fix.** For an exempt simulation, ordinary ones count with at most their three quarters. The limit on small batches had the same mistake.

The user whose default limit fell is refused as any user beyond a limit is, with the figures and the command that raises it. The changelog has that as an upgrade step.

**Tests.** `test_a_users_metadata_leaves_room_for_the_forecasts_fork_after_a_small_node_has_joined` and `users_small_batches_leave_room_for_the_forecasts_after_a_small_node_has_joined`.

**Cost.** On a node that joined with too little memory for the metadata, that can grow by another 3/32 of its memory.
