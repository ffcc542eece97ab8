//! What the coordinator sees beyond the ledger. None of it affects a result.

use serde::{Deserialize, Serialize};
use stratus_grid::Region;
use stratus_planner::NodeId;

use crate::{Iteration, SimId};

/// The coordinator's view.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The node that leads, once it has joined.
    pub leader: Option<NodeId>,
    /// Every node that has reported to this leader.
    pub nodes: Vec<NodeStatus>,
    /// Every simulation that has a first commit.
    pub simulations: Vec<Progress>,
    /// Time that this leader has spent on plans.
    pub planning_s: f64,
}

/// One node, by its last report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node.
    pub node: NodeId,
    /// The report's age.
    pub silent_s: f64,
    /// The recent share of time in which its busiest resource was busy, from 0 to 1.
    pub load: f64,
    /// Its speed as the planner takes it, where a typical node has 1.
    pub speed: f64,
    /// What it was doing.
    pub activity: Activity,
    /// What it has done.
    pub counters: Counters,
}

/// What a node is doing about its oldest open iteration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Activity {
    /// It has done its part.
    #[default]
    Idle,
    /// Steps are running or queued.
    Computing,
    /// It waits for its disk.
    Flushing,
    /// It waits for answers from these nodes.
    Waiting(Vec<NodeId>),
}

/// What a process has done since it started. Bytes between nodes count where they arrive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counters {
    /// Steps taken, repeated ones included.
    pub steps: u64,
    /// Those of them that it took as a block's second holder, and ended before the runner did.
    pub backup_steps: u64,
    /// Cells in those steps.
    pub cells: u64,
    /// Observations triggered, those beyond a block's border included.
    pub observations: u64,
    /// Block records that it read from its store and decoded, because their cells were not cached.
    pub decoded_records: u64,
    /// Processor time in trigger and aggregate, and in the digests and coding that follow them.
    pub step_s: f64,
    /// The part of that in trigger.
    pub trigger_s: f64,
    /// The part in aggregate.
    pub aggregate_s: f64,
    /// Processor time in all other jobs: sorting, selecting, decoding.
    pub other_s: f64,
    /// Time with a step running or queued. While an iteration is open, a moment counts towards
    /// this or one of the four waits that follow: the first that applies.
    pub computing_s: f64,
    /// Time in which a step lacked its halo or its observations.
    pub halo_wait_s: f64,
    /// Time in which a copy had yet to come from its runner.
    pub copy_wait_s: f64,
    /// Time in which only its own disk kept it from having done its part.
    pub flush_wait_s: f64,
    /// Time in which it had done its part of every open iteration.
    pub commit_wait_s: f64,
    /// Time with a write under way, whatever else was.
    pub flush_s: f64,
    /// Halos and totals.
    pub halo_bytes: u64,
    /// Whole blocks, for steps that have moved here.
    pub migrated_bytes: u64,
    /// Copies of blocks and parcels.
    pub copy_bytes: u64,
    /// Observations for steps.
    pub observation_bytes: u64,
    /// Payloads flushed.
    pub flushed_bytes: u64,
    /// Payloads on the disk now.
    pub stored_bytes: u64,
    /// Times that its ledger differed from the leader's, and was replaced. Any is an alarm.
    pub ledger_mismatches: u64,
}

/// How one simulation is getting on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Progress {
    /// The simulation.
    pub sim: SimId,
    /// The time that each recent iteration took, oldest first.
    pub iterations_s: Vec<(Iteration, f64)>,
    /// Who holds up the next commit, if one is due.
    pub holdup: Option<Holdup>,
    /// The blocks of the newest plan. Those of an idle simulation have to be asked for.
    pub blocks: Vec<BlockStatus>,
}

/// Why the next commit has not happened yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holdup {
    /// The node, if it is one node.
    pub node: Option<NodeId>,
    /// In words.
    pub why: String,
    /// For how long the commit has been due.
    pub waited_s: f64,
}

/// One block of a plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlockStatus {
    /// Its cells.
    pub region: Region,
    /// The node that runs it.
    pub runner: Option<NodeId>,
    /// The node that keeps its second copy.
    pub replica: Option<NodeId>,
    /// Its processor time in a recent iteration.
    pub cpu_s: f32,
}
