//! How far a simulation's commits can be trusted, and which of them could not be computed again.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stratus_planner::NodeId;

use super::lone_work::LoneWork;
use crate::formats::passes::{Passes, Unchecked};
use crate::{Doubt, Error, Iteration, SimId, Simulation, SimulationFailure};

/// The most failed replays that a simulation records. It keeps those of the newest iterations.
const MAX_REPLAY_FAILURES: usize = 16;

/// On whose word a new commit rests.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checks {
    #[serde(with = "crate::formats::only_format_11")]
    pub(crate) passes: Passes,
    pub(crate) lone: Vec<NodeId>,
}

impl Checks {
    /// Says that each of these nodes alone has computed a block or a shard.
    pub fn lone(nodes: impl IntoIterator<Item = NodeId>) -> Checks {
        Checks { passes: Passes::default(), lone: Vec::from_iter(nodes) }
    }
}

/// How far a simulation's commits can be trusted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verification {
    #[serde(with = "crate::formats::only_format_11")]
    pub(crate) unchecked: BTreeMap<NodeId, Unchecked>,
    /// The commits that are in doubt.
    pub doubt: Option<Doubt>,
    /// Why each of these commits could not be computed again. Either it or its replay is wrong.
    pub replay_failures: BTreeMap<Iteration, String>,
    #[serde(with = "crate::since_format_12")]
    pub(crate) lone_work: LoneWork,
    /// The simulation that it was forked from, unless it has been restored since.
    #[serde(with = "crate::since_format_12")]
    pub(crate) parent: Option<SimId>,
    /// Whether two machines have computed each of its commits, and each equals its parent's.
    #[serde(with = "crate::since_format_12")]
    pub is_recheck: bool,
    /// The first iteration of its latest run, whose steps are sampled.
    #[serde(with = "crate::since_format_12")]
    pub first_of_run: Iteration,
}

impl Verification {
    /// The first iteration after `from` at which a replay has failed.
    pub fn replay_failure_after(&self, from: Iteration) -> Option<Iteration> {
        self.replay_failures.range(from + 1..).next().map(|(&iteration, _)| iteration)
    }

    pub(crate) fn fail_replay(
        &mut self,
        SimulationFailure { iteration, message }: SimulationFailure,
    ) {
        self.replay_failures.entry(iteration).or_insert(message);
        if self.replay_failures.len() > MAX_REPLAY_FAILURES {
            self.replay_failures.pop_first();
        }
    }
}

impl Simulation {
    /// An error if a replay from the anchor before `iteration` has failed on its way there.
    pub(crate) fn check_replayable(&self, iteration: Iteration) -> Result<(), Error> {
        let anchor = self.anchors.range(..iteration).next_back().copied().unwrap_or(0);
        let failed = self.verification.replay_failure_after(anchor).filter(|&it| it <= iteration);
        let Some(failed) = failed else { return Ok(()) };
        Err(Error::Failed(format!(
            "iteration {iteration} of {:?} cannot be computed again, because its replay stopped at \
             iteration {failed}: {}\nThe simulation itself goes on. An administrator can let replays \
             try again with `stratus clear-failure`.",
            self.name, self.verification.replay_failures[&failed]
        )))
    }
}
