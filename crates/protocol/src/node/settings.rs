//! The settings of the `node` module.

use std::time::Duration;

// Used by `dispatch.rs`.

/// How long the leader's liveness probe is held before the response `Retry`. It is long, because
/// each probe costs the leader a message.
pub const LIVENESS_PROBE_TIMEOUT: Duration = Duration::from_secs(30);
/// A data request gets the response `Retry` after this long, so that none is held for a node that
/// has vanished.
pub const LONG_POLL_TIMEOUT: Duration = Duration::from_secs(30);
/// Replaces `LONG_POLL_TIMEOUT` for a recomputation, or a scan of a parcel. It is longer, because a
/// retry restarts the work.
pub const RECOMPUTATION_TIMEOUT: Duration = Duration::from_secs(600);
/// For how long a rebuild's request waits for this node's ledger. A node that is cut off from the
/// leader may have the only copy.
pub const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(250);

// Used by `mod.rs`.

/// Events may wait for the time that the queued steps will take, divided by this. So the wait ends
/// long before a thread could run out of work.
pub const BACKLOG_DIVISOR: u32 = 4;
/// The longest such wait. Each hop of a read or of a commit may be this much later.
pub const MAX_BUSY_DELAY: Duration = Duration::from_millis(5);
/// The same where shares are thin. A read that must first connect waits for about six such delays.
pub const MAX_BATCH_DELAY: Duration = Duration::from_millis(25);
