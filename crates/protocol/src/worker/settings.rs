//! The settings of the `worker` module.

use std::time::Duration;

// Used by `claim.rs`.

/// How often an iteration looks whether the requests that hold its memory have ended.
pub const LOAN_POLL_PERIOD: Duration = Duration::from_millis(10);

// Used by `copy.rs`.

/// The pause before a copy is requested or sent again after a failed write.
pub const COPY_RETRY_DELAY: Duration = Duration::from_millis(200);
/// A block's usual size divided by its record's size. It is only used to size requests.
pub const USUAL_COMPRESSION_RATIO: usize = 10;

// Used by `eviction.rs`.

/// A simulation's rows and kernel are evicted when it has been idle for this long. Until then a
/// user may run one more iteration at little cost.
pub const IDLE_SIMULATION_TIMEOUT: Duration = Duration::from_secs(60);
/// Idle simulations are evicted once less than the pool's capacity divided by this is unused. So
/// they go before the cache, which shrinks only when the pool is full.
pub const EVICTION_SLACK_DIVISOR: u64 = 8;
/// The least time between two reviews. A review visits every list of rows.
pub const MIN_EVICTION_PERIOD: Duration = Duration::from_millis(10);
/// The most time between two reviews, if the ledger does not change.
pub const MAX_EVICTION_PERIOD: Duration = Duration::from_secs(1);

// Used by `excerpt.rs`.

/// A block is halved until its inputs have about this size, which takes a link a few milliseconds.
pub const EXCERPT_BYTES: usize = 256 << 10;
/// It has at most the cells of its step divided by this, since a small block may be slow to compute.
pub const MIN_EXCERPT_DIVISOR: usize = 8;
/// No excerpt is sent if the inputs of even one cell are larger.
pub const MAX_EXCERPT_BYTES: usize = 16 << 20;

// Used by `mod.rs`.

/// A node reports this many times or more in one window, so the leader seldom waits for a receipt.
pub const MIN_REPORTS_PER_WINDOW: u64 = 7;

// Used by `observations.rs`.

/// Rows are kept for this many iterations after their last use, because a degraded node usually
/// gets its blocks back soon.
pub const GRACE_ITERATIONS: u64 = 8;
/// Above this many members, connections are costly enough that a node fetches rows from only a
/// third of the members.
pub const MANY_MEMBERS: usize = 64;
/// The most parcels per member at which all three holders serve a parcel. Three times this many
/// large parcels still fit in a node's spare memory.
pub const FEW_PARCELS_EACH: usize = 5;
/// With more members, a holder's own rows are so few that they cost less to fetch than the parcel
/// does to index (journal 8301).
pub const MAX_SELF_SERVING_MEMBERS: usize = 32;
/// A client on this node's machine counts as finished when none of its parcels has been recorded
/// for this long. A client that fills its link sends several parcels a second.
pub const SENDER_IDLE_TIME: Duration = Duration::from_secs(2);

// Used by `attempts.rs`.

/// The pause before a step is retried, after a failed write or a failure that may be this machine's
/// fault.
pub const STEP_RETRY_DELAY: Duration = Duration::from_millis(500);

// Used by `spot_check.rs`.

/// Steps are sampled in a run's first iteration, and in those that are multiples of this.
pub const CHECK_PERIOD: u64 = 10;
/// A run's last iteration is sampled too, once the steps since the last sample have taken this long.
pub const MIN_UNCHECKED_TIME: Duration = Duration::from_millis(500);
/// How long a receipt waits for each machine that is asked, beyond the time of the step itself.
pub const MIN_CHECK_TIMEOUT: Duration = Duration::from_millis(500);
/// The most machines that are asked in turn for a second result.
pub const MAX_CHECKERS: usize = 2;

// Used by `substitute.rs`.

/// Commits run at most this far ahead of a node's disk. At full size that is 17 s, and 4 GB of records.
pub const MAX_UNFLUSHED_ITERATIONS: u64 = 40;

// Used by `twin.rs`.

/// A twin asks for records once it is this many times as late as receiving them all would make it.
/// Receiving also costs the decoding, which is why this is above 1.
pub const TWIN_PATIENCE: f64 = 2.0;
/// It waits at least this long, since a shorter delay may be the operating system's.
pub const MIN_TWIN_PATIENCE: Duration = Duration::from_millis(250);

// Used by `warm_memory.rs`.

/// The states that a block's runner usually keeps: the newest commit, and those that await theirs.
pub const RUNNER_STATES: usize = 6;
/// Its twin keeps only those that the next record is coded against, and five of a rough block.
pub const TWIN_STATES: usize = 3;
/// What else a node among other machines takes in its first cycle, in states of its share: rows, totals,
/// halos and records, and the states of a window that has grown (journal 12301).
pub const LINKED_EXTRA_STATES: usize = 8;
/// Before its blocks are known, a node touches its memory in buffers of this size.
pub const WARMED_BUFFER_BYTES: usize = 16 << 20;
/// The smallest page size of the supported systems.
pub const PAGE_BYTES: usize = 4 << 10;
