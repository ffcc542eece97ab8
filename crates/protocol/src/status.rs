//! What the coordinator sees beyond the ledger. None of it affects a result.

use serde::{Deserialize, Serialize};
use stratus_grid::Region;
use stratus_planner::NodeId;

use crate::{Iteration, MemoryUsage, SimId};

/// The coordinator's view.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The node that leads, once it has joined.
    pub leader: Option<NodeId>,
    /// How many voters there are, whether or not they respond.
    pub votes: usize,
    /// Every node that has reported to this leader.
    pub nodes: Vec<NodeStatus>,
    /// Every simulation that has a first commit.
    pub simulations: Vec<Progress>,
    /// Time that this leader has spent on plans.
    pub planning_s: f64,
}

/// The status of one node, from its last report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node.
    pub node: NodeId,
    /// The report's age.
    pub silent_s: f64,
    /// The recent share of time in which the node's busiest resource was busy, from 0 to 1.
    pub load: f64,
    /// The node's speed as used by the planner. A typical node has 1.
    pub speed: f64,
    /// The most that the node's link carries in each direction, once a large simulation has had it
    /// tested.
    pub link_bytes_per_s: Option<f64>,
    /// What the node was doing.
    pub activity: Activity,
    /// The node's counters.
    pub counters: Counters,
    /// What the node's memory is used for.
    pub memory: MemoryUsage,
}

/// What a node is doing about its oldest open iteration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Activity {
    /// The node has done its part.
    #[default]
    Idle,
    /// Steps are running or queued.
    Computing,
    /// The node waits for its disk.
    Flushing,
    /// The node waits for responses from these nodes.
    Waiting(Vec<NodeId>),
}

/// What a process has done since it started. Bytes between nodes count where they arrive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counters {
    /// Steps taken, repeated ones included.
    pub steps: u64,
    /// Steps that the node took as a block's twin.
    pub twin_steps: u64,
    /// Steps of which another machine has computed a part again.
    pub sampled_steps: u64,
    /// Blocks with twins whose records the node asked for, because its own steps failed or were late.
    pub twin_fallbacks: u64,
    /// Cells computed.
    pub cells: u64,
    /// Observations triggered, those beyond a block's border included.
    pub observations: u64,
    /// Block records read from the store and decoded, because their cells were not cached.
    pub decoded_records: u64,
    /// Processor time in trigger and aggregate, and in the digests and coding that follow them.
    pub step_s: f64,
    /// The part of `step_s` spent in trigger.
    pub trigger_s: f64,
    /// The part of `step_s` spent in aggregate.
    pub aggregate_s: f64,
    /// Processor time in all other jobs: sorting, selecting, decoding, compiling.
    pub other_s: f64,
    /// Time with a step running or queued. While an iteration is open, time is added to the first
    /// that applies of this counter and the four `*_wait_s` counters.
    pub computing_s: f64,
    /// Time in which a step lacked its halo or its observations.
    pub halo_wait_s: f64,
    /// Time spent waiting for copies from their runners.
    pub copy_wait_s: f64,
    /// Time spent waiting only for the node's own disk.
    pub flush_wait_s: f64,
    /// Time in which the node had done its part of every open iteration.
    pub commit_wait_s: f64,
    /// Time with a write in progress. It overlaps the other times.
    pub flush_s: f64,
    /// Bytes received as halos and totals.
    pub halo_bytes: u64,
    /// Bytes received as whole blocks, for steps that have moved to this node.
    pub migrated_bytes: u64,
    /// Bytes received as copies of blocks and parcels.
    pub copy_bytes: u64,
    /// Bytes received as observations for steps.
    pub observation_bytes: u64,
    /// Tiles of products computed.
    pub product_tiles: u64,
    /// Bytes received for products: results, and cells from blocks that the node has not computed.
    pub product_bytes: u64,
    /// Bytes of payloads flushed.
    pub flushed_bytes: u64,
    /// Bytes of payloads that are on the disk now.
    pub stored_bytes: u64,
    /// How often the node's ledger differed from the leader's, and was replaced. Any value above 0
    /// is an alarm.
    pub ledger_mismatches: u64,
    /// Cells, halos and rows that changed in the node's memory, and were read again. Any value above
    /// 0 is an alarm.
    pub flipped_values: u64,
    /// Requests that it received from other nodes.
    pub peer_requests: u64,
    /// Reports of other nodes that it forwarded to the leader.
    pub relayed_reports: u64,
    /// Times that its relay failed, so that it turned to the leader.
    pub relay_failures: u64,
}

/// The progress of one simulation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Progress {
    /// The simulation.
    pub sim: SimId,
    /// The time that each recent iteration took, oldest first.
    pub iterations_s: Vec<(Iteration, f64)>,
    /// The slowest of the recent iterations.
    pub slowest: Option<SlowIteration>,
    /// What delays the next commit, if a commit is due.
    pub holdup: Option<Holdup>,
    /// The blocks of the newest plan. Empty for an idle simulation, unless its blocks were
    /// requested.
    pub blocks: Vec<BlockStatus>,
}

/// Where the time of one iteration went.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlowIteration {
    /// The iteration.
    pub iteration: Iteration,
    /// The time from the commit before it to its own.
    pub duration_s: f64,
    /// The nodes that were busiest with their own work, and not with waiting for others.
    pub nodes: Vec<NodeTime>,
}

/// How one node spent the time of an iteration, as estimated from its reports.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeTime {
    /// The node.
    pub node: NodeId,
    /// With a step running or queued.
    pub computing_s: f64,
    /// Waiting for halos, observations or copies to arrive.
    pub link_s: f64,
    /// Waiting only for its own disk.
    pub disk_s: f64,
    /// Sending no reports.
    pub silent_s: f64,
    /// With nothing left to do.
    pub waiting_s: f64,
}

/// Why the next commit has not happened yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holdup {
    /// The node that delays the commit, if a single node does.
    pub node: Option<NodeId>,
    /// The reason, for people to read.
    pub why: String,
    /// For how long the commit has been due.
    pub waited_s: f64,
}

/// One block of a plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlockStatus {
    /// The block's cells.
    pub region: Region,
    /// The node that computes the block.
    pub runner: Option<NodeId>,
    /// The node that keeps the block's second copy.
    pub replica: Option<NodeId>,
    /// Whether that node computes its copy.
    pub has_twin: bool,
    /// The block's processor time in a recent iteration.
    pub cpu_s: f32,
}
