//! The settings of the top-level files. Each folder has a `settings.rs` of its own.

use std::time::Duration;

// Used by `attention.rs`.

/// A node follows the log closely for this long after a request that may have waited for an entry.
pub const ATTENTION_TIMEOUT: Duration = Duration::from_secs(1);

// Used by `context.rs`.

/// The least memory that a request is charged, which covers its task and buffers.
pub const MIN_REQUEST_BYTES: usize = 16 << 10;

// Used by `kernels.rs`.

/// A simulation with this many cells for each node will probably use every node, so every node
/// compiles its model ahead of time.
pub const CELLS_PER_NODE: usize = 4096;
/// Models are compiled ahead of time only while kernels take less than the pool's capacity divided
/// by this. The leader may admit few of the simulations that are about to run.
pub const EARLY_KERNELS_DIVISOR: u64 = 8;

// Used by `loans.rs`.

/// One piece of work of this size needs no loan, however small the node is.
pub const MIN_COVERED_BYTES: u64 = 16 << 20;
/// Work of this size goes ahead however full the node is.
pub const MIN_UNCHECKED_BYTES: u64 = 2 << 20;

// Used by `memory.rs`.

/// Requests may take the node's memory divided by this, and so may the input of simulations with a
/// priority above 0. A request makes copies of its data, which the headroom has to cover.
pub const REQUEST_MEMORY_DIVISOR: u64 = 8;
/// HTTP bodies may take the node's memory divided by this: half for uploads, half for responses.
pub const HTTP_MEMORY_DIVISOR: u64 = 2;
/// Responses to other nodes' reads may take the node's memory divided by this. It is as much as the
/// requests of one node of the same size, so one paused node seldom holds it all.
pub const RESPONSE_MEMORY_DIVISOR: u64 = REQUEST_MEMORY_DIVISOR;
/// Cached halos may take the node's memory divided by this. Beyond that, fewer iterations are kept.
pub const HALO_MEMORY_DIVISOR: u64 = 12;
/// Chains and parcels that are being read and decoded may take the node's memory divided by this.
pub const LOAD_MEMORY_DIVISOR: u64 = 16;
/// The least memory for them, so that small blocks are never read one at a time.
pub const MIN_LOAD_BYTES: u64 = 8 << 20;
/// What a busy node's process takes beside its runs: its code, threads, connections and ledger. A
/// leader with 20,000 records has been seen at 88 MiB (journal 1148).
pub const PROCESS_BYTES: u64 = 96 << 20;
/// One pass over a chain may take the rest of the memory divided by this. From 256 MiB on, that is
/// the longest chain of the largest usual block.
pub const PASS_MEMORY_DIVISOR: u64 = 4;
/// Resident memory without a reservation is charged to the pool only beyond the node's memory, less
/// the first figure, divided by the second. A large node's headroom covers that much.
pub const SMALL_NODE_BYTES: u64 = 1 << 30;
pub const UNCHARGED_DIVISOR: u64 = 8;
/// It covers at most itself divided by this.
pub const UNCHARGED_HEADROOM_DIVISOR: u64 = 3;
/// A full pool may grow by its capacity divided by this before its caches shrink again. A pass over
/// the cache for each block would cost too much.
pub const EVICTION_STEP_DIVISOR: u64 = 32;
/// The least such growth.
pub const MIN_EVICTION_STEP_BYTES: u64 = 1 << 20;

// Used by `link_rate.rs`.

/// A link's rate is measured over this long, so that buffers and token buckets add little to it.
pub const LINK_INTERVAL: Duration = Duration::from_millis(150);
/// An interval ends sooner at this many bytes for each thread, so that testing a fast link is cheap.
pub const LINK_INTERVAL_BYTES_PER_THREAD: u64 = 8 << 20;
/// The estimate is the highest rate in the present period and in the two before it.
pub const LINK_PERIODS: usize = 3;
/// Traffic at this share of the estimate confirms it.
pub const NEAR_LINK_RATE: f64 = 0.8;

// Used by `meter.rs`.

/// Smaller responses are not timed, because their time measures latency and not bandwidth.
pub const MIN_TIMED_BYTES: usize = 32 << 10;
/// The processor time for less traffic than this is mostly that of waking, and of other work.
pub const MIN_BURST_BYTES: u64 = 128 << 10;
/// The weight that earlier samples of a link's speed keep when a new sample is added.
pub const EWMA_DECAY: f32 = 0.75;
/// After this long without a transfer from a peer, the next transfer is not timed, because it may
/// include the time to connect.
pub const CONNECTION_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// The most nodes that a report lists as awaited, which keeps reports small.
pub const MAX_NODES_IN_ACTIVITY: usize = 8;

// Used by `runtime.rs`.

/// A disk that flushes this much is busy, and has not stalled. Substitutes would be no quicker (journal 12201).
pub const BUSY_DISK_BYTES_PER_S: f64 = 400e6;
/// A disk is stuck if it finishes no operation for this long, plus the time for its pending bytes.
/// A read that takes as long counts as failed.
pub const DISK_TIMEOUT: Duration = Duration::from_secs(20);
/// The throughput assumed of the slowest working disk, so that large writes are not taken for a
/// hang.
pub const MIN_DISK_BYTES_PER_S: usize = 1 << 20;

// Used by `send_queue.rs`.

/// Small messages may pass their use's share by that share divided by this.
pub const SMALL_MESSAGES_DIVISOR: u64 = 4;
/// How often the next message looks whether there is room for it.
pub const SEND_POLL_PERIOD: Duration = Duration::from_millis(5);
/// How many recent iteration times are kept for each simulation.
pub const MAX_ITERATION_TIMES: usize = 200;

// Used by `worker/outbox.rs` and `coordinator/health`.

/// A disk is late once a write has waited for this long. At full size a flush usually takes 0.1 s.
pub const LATE_WRITE: Duration = Duration::from_millis(400);
