//! The settings of the `storage` module.

use std::time::Duration;

// Used by `cache.rs`.

/// How long a block that no run needs stays cached after its last use. A reader takes a few
/// requests to read a commit.
pub const IDLE_RUNNING: Duration = Duration::from_secs(2);
/// How long a parcel stays cached after its last use. Every node requests it at the start of a
/// cycle.
pub const IDLE_PARCEL: Duration = Duration::from_secs(20);
/// How long a decoded piece of an assignment stays cached. Decoding it again costs less than the new
/// pages that keeping a whole state would take.
pub const IDLE_PIECE: Duration = Duration::from_millis(200);
/// Once every runner has a parcel's rows, it gives way to all other values after this long.
pub const IDLE_DISTRIBUTED: Duration = Duration::from_millis(500);
/// From then on, only its first holder keeps a parcel of this size. A smaller one frees little memory,
/// and would cost a request or a read of the disk all the same.
pub const LARGE_PARCEL_BYTES: u64 = 1 << 20;
/// A block's records are three times as large with two states to code against as with this many, and
/// only a third smaller with five.
pub const ESSENTIAL_PAST: u64 = 3;
/// How long a block or halo stays cached when its simulation is stopped. A user may then read it
/// field by field, or run one more iteration.
pub const IDLE_STOPPED: Duration = Duration::from_secs(30);
/// How long an uploaded parcel stays cached. If no node requests it by then, it is not being
/// prefetched from this node.
pub const IDLE_UPLOAD: Duration = Duration::from_secs(3);
/// Values that may be requested again come before earlier iterations up to this size, or up to a
/// sixteenth of a large node's memory.
pub const SPARE_BYTES: usize = 192 << 20;

// Used by `catalog/release.rs`.

/// Superseded chains may take the disk's size divided by this, until the next anchor. Without them,
/// rebuilding a lost block would have to recompute its neighbours too.
pub const SUPERSEDED_DISK_DIVISOR: u64 = 32;

// Used by `coding.rs`.

/// A link of at least this rate costs so little a byte that the quick coding's extra bytes pay.
pub const FAST_LINK_BYTES_PER_S: f64 = 6e8;
/// A disk takes those bytes only while its size divided by this is free.
pub const FREE_DISK_DIVISOR: u64 = 4;
/// A disk that takes longer for a write is behind the steps, so more bytes would delay the commits.
pub const MAX_TIMELY_WRITE: Duration = Duration::from_millis(500);
/// The states that the shallow coding reads.
pub const SHALLOW_PAST: usize = 3;
/// A block stays with that coding while its records take at most its size divided by this. A rougher
/// block's records are up to twice as large as with five states.
pub const SMOOTH_DIVISOR: usize = 6;
/// A block returns to that coding once more states give records that are half as large again.
pub const DEEP_SMOOTH_DIVISOR: usize = 2 * SMOOTH_DIVISOR;

// Used by `compaction.rs`.

/// The time between two searches for chains to rewrite. A search visits every chain.
pub const CHAIN_REVIEW_PERIOD: Duration = Duration::from_secs(1);
/// A node with so many chains that this is longer, as after a sweep of forks, searches less often.
pub const REVIEW_PERIOD_PER_CHAIN: Duration = Duration::from_micros(200);

// Used by `step_queue.rs`.

/// The longest that a write waits to share a flush, so that the disk works while the steps do.
pub const MAX_LINGER: Duration = Duration::from_millis(150);
/// Waiting writes begin once they have this many bytes, beside which a flush's fixed cost is small.
pub const FULL_FLUSH_BYTES: u64 = 16 << 20;
/// They also begin once they have the memory for writes divided by this.
pub const LINGERING_DIVISOR: u64 = 4;

// Used by `mod.rs`.

/// An upload waits while this many bytes of other uploads are being written, which keeps a slow
/// disk's queue short.
pub const MAX_UPLOADING_BYTES: usize = 16 << 20;
/// The least size of the write that probes a failed disk: one page.
pub const MIN_PROBE_BYTES: usize = 4 << 10;
/// A disk with this much room is not full, even if some larger upload does not fit. Other nodes can
/// take that upload, or it is refused.
pub const MAX_UPLOAD_PROBE_BYTES: usize = 1 << 20;
/// The first pause between probes of a disk that has failed. It doubles if the disk fails again soon.
pub const MIN_PROBE_PAUSE: Duration = Duration::from_millis(500);
/// The longest pause between probes. It is shorter than the time that a run waits for full disks.
pub const MAX_PROBE_PAUSE: Duration = Duration::from_secs(4);
/// A parcel is loaded whole if it takes at most the node's memory divided by the first figure, or
/// the second figure.
pub const WHOLE_PARCEL_DIVISOR: u64 = 8;
pub const MIN_WHOLE_PARCEL_BYTES: u64 = 16 << 20;

// Used by `selection.rs`.

/// A branch with at most this many rows is scanned, which is quicker than dividing it further.
pub const LEAF_ROWS: usize = 24;
/// A cached parcel has checksums for every so many rows.
pub const CHECKED_ROWS: usize = 32;
/// A halo of this width is checked without the middle of its cached piece of an assignment.
pub const PIECE_MARGIN: [u32; 3] = [4; 3];

// Used by `slices.rs`.

/// The size of each slice but the last. It is part of the formats of the disk and the wire.
pub const SLICE_BYTES: u64 = 4 << 20;

// Used by `unreadable.rs`.

/// The pause between attempts to read what the disk has failed to read.
pub const REREAD_PAUSE: Duration = Duration::from_secs(1);
