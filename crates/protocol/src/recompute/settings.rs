//! The settings of the `recompute` module.

use std::time::Duration;

// Used by `cone.rs`.

/// Each computed box lies within a block of at most this many cells, which bounds the memory of one
/// step.
pub const TILE_CELLS: usize = 1 << 18;

// Used by `evaluate.rs`.

/// The most stored ranges that one cone fetches at once, which hides latency without flooding the
/// holders.
pub const FETCHES_AT_ONCE: usize = 32;

// Used by `lost_blocks.rs`.

/// A rebuild does not use the chains of a node that has not listed them within this time.
pub const INVENTORY_TIMEOUT: Duration = Duration::from_secs(3);
/// A group of lost blocks may cost this many times one node's share of a replay. A replay also
/// codes, copies and flushes every iteration, so it takes longer than that.
pub const MAX_REBUILD_SHARES: u32 = 2;
/// The node that leads a rebuild has all the lost blocks as cells, and as records.
pub const REBUILT_COPIES: u64 = 2;

// Used by `rows.rs`.

/// The most rows in one response. It is well below the largest message.
pub const MAX_RESPONSE_BYTES: u64 = 256 << 20;
/// A row is in memory as it arrived, as a sort key, and sorted.
pub const ROW_COPIES: u64 = 3;
/// Rows are fetched in rounds that double up to this many parcels, so that a cone with too many
/// gives up before it has asked for them all.
pub const MAX_PARCELS_PER_ROUND: usize = 256;

// Used by `stored.rs`.

/// How much longer a node's work on a cone takes, for each share of the grid that it is taking over.
/// A node that inherited about half a share took three times as long as the others (journal 352).
pub const SLOWDOWN_PER_INHERITED_SHARE: f64 = 4.0;

// Used by `window.rs`.

/// A commit's budget for cones is the cost of a replay divided by the number of nodes, or by this
/// if there are fewer nodes.
pub const MIN_CONE_BUDGET_DIVISOR: u64 = 8;
/// A commit's budget for cones is renewed after this long.
pub const CONE_BUDGET_PERIOD: Duration = Duration::from_secs(60);
/// A read falls back to a replay after this long, because observations can make a cone far slower
/// than its size suggests.
pub const CONE_TIMEOUT: Duration = Duration::from_secs(10);
/// The same limit where no replay can be made.
pub const UNLIMITED_CONE_TIMEOUT: Duration = Duration::from_secs(300);
