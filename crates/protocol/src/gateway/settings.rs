//! The settings of the `gateway` module.

use std::time::Duration;

// Used by `assign.rs`.

/// Every node can have a piece of this size whole. A larger one is stored raw, so that it can be
/// read in slices.
pub const MAX_CODED_PIECE_BYTES: usize = 16 << 20;

// Used by `history.rs`.

/// The most commits or batches in a page, which bounds the size of a response.
pub const MAX_PAGE_ITEMS: u64 = 10_000;
/// The most values of statistics in a page of commits, because a model may have many statistics.
pub const MAX_PAGE_STATISTICS: u64 = 50_000;
/// The most bytes of readings that are read for one page.
pub const MAX_PAGE_READING_BYTES: usize = 4 << 20;

// Used by `ingest.rs`.

/// A parcel takes no more batches once it has this size. A larger batch gets a parcel of its own.
pub const PARCEL_BYTES: usize = 1 << 20;
/// The most batches in a parcel, which bounds the size of its command and of a lookup of ids.
pub const PARCEL_BATCHES: usize = 1024;
/// The most parcels of small batches that this node stores at once for one simulation. Few, so that
/// batches which arrive meanwhile share a parcel.
pub const PARCELS_AT_ONCE: usize = 2;

// Used by `leases.rs`.

/// A node renews a lease at most this often, because each renewal is a command in the log.
pub const LEASE_RENEWAL_PERIOD: Duration = Duration::from_secs(5);
/// A node that cannot reach the leader tries this long to renew a lease in the background.
pub const RENEWAL_TIMEOUT: Duration = Duration::from_secs(60);
/// A long read looks this often whether its leases are due for renewal.
pub const RENEWAL_CHECK_PERIOD: Duration = Duration::from_secs(1);
/// A node serves a read at once if it knows that the lease was renewed within this time. The leader's
/// `LEASE_TIMEOUT` is more than a minute longer.
pub const MAX_RENEWAL_AGE: Duration = Duration::from_secs(55);

// Used by `mod.rs`.

/// How long a request waits for a leader. After this, the client should try another node.
pub const LEADER_TIMEOUT: Duration = Duration::from_secs(10);
/// How often a wait for a commit checks that its node still has a leader.
pub const LEADER_CHECK_PERIOD: Duration = Duration::from_secs(2);

// Used by `profile.rs`.

/// A node that takes longer than this to give its profile is left out.
pub const PROFILE_TIMEOUT: Duration = Duration::from_secs(3);
/// How many nodes are asked at once.
pub const PROFILES_AT_ONCE: usize = 128;

// Used by `read.rs`.

/// A read fails after this long without progress. It is long enough for the leader to declare a
/// holder down.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_secs(20);
/// A read that needs a partitioned holder asks for a replay after this long. It is long enough to
/// find that the direct link has failed, and to have another node forward the request.
pub const WAIT_FOR_FORWARDING: Duration = Duration::from_secs(5);
/// A read also waits while an iteration has taken less than this many times what it took at first.
/// A replay shares the nodes with other runs, and has several iterations open.
pub const RECOMPUTATION_SLOWDOWN: u32 = 8;
/// A window that is computed in memory is not divided below this many cells, once its answers fit.
/// Smaller pieces would have cones of about the same size.
pub const MIN_PIECE_CELLS: usize = 1024;

// Used by `read_newest.rs`.

/// How often a read begins again with the newest commit, before its reader takes a lease.
pub const UNLEASED_ATTEMPTS: usize = 3;
/// The reader also takes a lease if one attempt lasts this long, since it may need a replay.
pub const UNLEASED_TIMEOUT: Duration = WAIT_FOR_FORWARDING;

// Used by `diagnosed_rows.rs`.

/// A request may take this much, however small the node is.
pub const MIN_DIAGNOSING_BYTES: usize = 1 << 20;
/// A row's entries in the lists that divide and sort a tile.
pub const TILING_BYTES_PER_ROW: usize = 96;
/// A tile may always read this many times the cells that one row reads. Otherwise each row of a model
/// with a wide reach would read its own copy of them.
pub const MIN_HALOS_PER_TILE: usize = 2;
/// Apart from that, a tile reads at most this much state.
pub const MAX_DIAGNOSED_TILE_BYTES: usize = 4 << 20;
/// A tile with more cells than this for each observation is divided, because reading the cells
/// between sparse observations costs more than another request.
pub const MAX_CELLS_PER_DIAGNOSED_ROW: usize = 1 << 14;
/// How many tiles are read and computed at once, which hides the latency of reading.
pub const DIAGNOSED_TILES_AT_ONCE: usize = 4;
