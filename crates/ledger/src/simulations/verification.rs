//! Which commits rest on one machine's word, and what follows when that machine proves faulty.
//!
//! A node *passes* when another machine gets the same cells for the last step that it has taken in an
//! iteration. That vouches for its earlier steps, if a fault lasts once it has begun. So when a node is
//! overruled, the commits to which it has given unchecked blocks since its last pass are *in doubt*,
//! and so are all that follow them. A commit never changes, so the simulation stops, and a fork goes on.
//!
//! A fault may touch only one model, as a bit that flips in its compiled code does. So once a model has
//! shown the fault, each simulation of that model counts only its own passes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stratus_planner::NodeId;

use crate::{Error, Index, Iteration, Ledger, SimId, Simulation, SimulationFailure};

/// The most failed replays that a simulation records. It keeps those of the newest iterations.
const MAX_REPLAY_FAILURES: usize = 16;

/// What the checks of one iteration have shown.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checks {
    /// The nodes that have passed.
    pub passed: Vec<NodeId>,
    /// Each of those took its checked step after this entry.
    pub since: Index,
    /// The nodes that alone have computed a block, for which no pass vouches.
    pub unchecked: Vec<NodeId>,
}

/// Says that a commit and all later ones may have wrong cells.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    /// The first such commit. The one before it is the last that was verified.
    pub first: Iteration,
    /// The reason, which names the machine.
    pub reason: String,
}

/// The commits with unchecked blocks of one node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Unchecked {
    first: Iteration,
    last: Iteration,
    /// The entry that made the last.
    at: Index,
}

/// How far a simulation's commits can be trusted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verification {
    unchecked: BTreeMap<NodeId, Unchecked>,
    /// The commits that are in doubt.
    pub doubt: Option<Doubt>,
    /// Why each of these commits could not be computed again. Either it or its replay is wrong.
    pub replay_failures: BTreeMap<Iteration, String>,
}

impl Verification {
    /// What holds for a fork of the commit `last`.
    pub(crate) fn through(&self, last: Iteration) -> Verification {
        let mut unchecked = self.unchecked.clone();
        unchecked.retain(|_, it| it.first <= last);
        let doubt = self.doubt.clone().filter(|it| it.first <= last);
        Verification { unchecked, doubt, replay_failures: BTreeMap::new() }
    }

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
    /// Why the commit `iteration` may have wrong cells, if it is in doubt.
    pub fn doubt_about(&self, iteration: Iteration) -> Option<&Doubt> {
        self.verification.doubt.as_ref().filter(|it| it.first <= iteration)
    }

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

impl Ledger {
    /// Records the checks of a new commit.
    pub(crate) fn note_checks(&mut self, id: SimId, iteration: Iteration, checks: Checks) {
        let sim = self.simulations.get_mut(&id).expect("a run has a simulation");
        let (oldest, unchecked) = (sim.oldest(), &mut sim.verification.unchecked);
        for node in checks.passed {
            unchecked.remove(&node);
            if let Some(member) = self.members.remembered_mut(node) {
                member.passed_after = member.passed_after.max(checks.since);
            }
        }
        unchecked.retain(|&node, it| it.last >= oldest && self.members.get(node).is_some());
        for node in checks.unchecked {
            let first = unchecked.get(&node).map_or(iteration, |it| it.first);
            unchecked.insert(node, Unchecked { first, last: iteration, at: self.index });
        }
    }

    /// The first commit of `sim` that has blocks of a `suspect` for which no pass vouches. The fault has
    /// appeared in the simulation `shown_by`.
    fn first_unchecked(
        &self,
        sim: &Simulation,
        shown_by: SimId,
        suspect: impl Fn(NodeId) -> bool,
    ) -> Option<Iteration> {
        let is_touched = sim.definition.has_module_of(&self.simulations[&shown_by].definition);
        let open = sim.verification.unchecked.iter().filter(|&(&node, it)| {
            suspect(node) && (is_touched || self.member(node).passed_after < it.at)
        });
        open.map(|(_, it)| it.first).min()
    }

    /// Stops every simulation whose commits have unchecked blocks of the `faulty` node, which has
    /// computed wrongly in the simulation `shown_by`.
    pub(crate) fn doubt_work_of(&mut self, faulty: NodeId, shown_by: SimId) {
        let first = |sim: &Simulation| {
            Some((sim.id, self.first_unchecked(sim, shown_by, |it| it == faulty)?))
        };
        let reason = format!(
            "{faulty} on {} has computed wrong cells; a machine's processor or memory is faulty",
            self.member(faulty).machine
        );
        for (id, first) in Vec::from_iter(self.simulations.values().filter_map(first)) {
            let message = self.cast_doubt(id, Doubt { first, reason: reason.clone() });
            let iteration = self.simulations[&id].committed.unwrap_or(0) + 1;
            self.fail(id, SimulationFailure { iteration, message });
        }
    }

    /// Puts all the unchecked commits of a simulation in doubt, since two machines differ and it is not
    /// known which is wrong. Returns the message of its failure.
    pub(crate) fn doubt_all_work(&mut self, id: SimId, reason: String) -> String {
        match self.first_unchecked(&self.simulations[&id], id, |_| true) {
            Some(first) => self.cast_doubt(id, Doubt { first, reason }),
            None => reason,
        }
    }

    fn cast_doubt(&mut self, id: SimId, new: Doubt) -> String {
        let sim = self.simulations.get_mut(&id).expect("the simulation exists");
        let earlier = sim.verification.doubt.take().filter(|it| it.first <= new.first);
        let Doubt { first, reason } = sim.verification.doubt.insert(earlier.unwrap_or(new));
        format!(
            "{reason}. Commits {first} to {} are in doubt, and the last that was verified is {}. \
             `stratus go-on {} NEW_NAME` goes on from that one with the same batches",
            sim.committed.unwrap_or(0),
            *first - 1,
            sim.name
        )
    }
}
