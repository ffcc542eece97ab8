//! The settings of the `products` module.

use std::time::Duration;

// Used by `answer.rs`.

/// A product is refused if one tile with its inputs, or a node's share of all its arrays, would take
/// more than the smallest node's memory divided by this.
pub const SIZE_DIVISOR: u64 = 8;
/// It may always take this much.
pub const MIN_SIZE_BYTES: u64 = 16 << 20;

// Used by `cache.rs`.

/// A value is kept for this long after its last use. Readers of one analysis come within seconds.
pub const LIFETIME: Duration = Duration::from_secs(30);
/// How often a node that keeps any looks for those to drop.
pub const REVIEW_PERIOD: Duration = Duration::from_secs(1);
/// What a value costs beside its own bytes.
pub const ENTRY_BYTES: usize = 256;

// Used by `inputs.rs`.

/// Every node gets an array of this size with its recipe. Of a larger one it fetches what it reads.
pub const MAX_SENT_ARRAY_BYTES: usize = 64 << 10;

// Used by `mod.rs`.

/// How long a job that found no memory waits before it is tried again.
pub const POSTPONEMENT: Duration = Duration::from_millis(50);

// Used by `tiles.rs`.

/// A kernel takes its sandbox and its workspaces, and this many copies of its module.
pub const KERNEL_BYTES: usize = 1 << 20;
pub const MODULE_COPIES: usize = 4;
/// Boxes of up to this size in all are cut on the node's own thread.
pub const MAX_QUICK_CUT_BYTES: usize = 64 << 10;
