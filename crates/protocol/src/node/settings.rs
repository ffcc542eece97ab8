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
