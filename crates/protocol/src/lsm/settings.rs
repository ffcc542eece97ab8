//! The settings of the `lsm` module.

use std::time::Duration;

// Used by `compaction.rs`.

/// The pause between passes over the simulations, so that a pass does not follow every entry.
pub const COMPACTION_PAUSE: Duration = Duration::from_millis(250);

// Used by `lookup.rs`.

/// Pages that a node reads at once for one lookup, which bounds the lookup's memory.
pub const PAGES_AT_ONCE: usize = 8;

// Used by `segment.rs`.

/// The pages of tables that are mostly read in order are this many times as large as the pages of
/// ids.
pub const LARGE_PAGE_RATIO: u64 = 4;
