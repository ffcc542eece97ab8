//! How entries cast doubt in format 11, where a sample that a node passed vouched for its earlier
//! steps.

use serde::{Deserialize, Serialize};
use stratus_planner::NodeId;

use crate::{
    Checks, Doubt, Index, Iteration, Ledger, MachineKey, SimId, Simulation, SimulationFailure,
    Verification,
};

/// The nodes that have passed in one iteration.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Passes {
    nodes: Vec<NodeId>,
    /// Each took its checked step after this entry.
    since: Index,
}

/// The commits with unchecked blocks of one node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Unchecked {
    first: Iteration,
    last: Iteration,
    /// The entry that made the last.
    at: Index,
}

impl Verification {
    /// What holds for a fork of the commit `last`.
    pub(crate) fn through(&self, last: Iteration) -> Verification {
        let mut unchecked = self.unchecked.clone();
        unchecked.retain(|_, it| it.first <= last);
        let doubt = self.doubt.clone().filter(|it| it.first <= last);
        Verification { unchecked, doubt, ..<_>::default() }
    }
}

impl Ledger {
    /// Makes the unchecked commits the first lone work. Nothing is known of earlier ones.
    pub(super) fn begin_lone_work(&mut self) {
        for id in Vec::from_iter(self.simulations.keys().copied()) {
            let sim = self.simulations.get_mut(&id).expect("it was just listed");
            let (newest, verification) = (sim.newest(), &mut sim.verification);
            for (node, Unchecked { first, last, .. }) in std::mem::take(&mut verification.unchecked)
            {
                let machine = MachineKey::of(&self.members.get_or_forgotten(node).machine);
                [first, last].into_iter().for_each(|it| verification.lone_work.add(machine, it));
            }
            if let Some(Doubt { first, .. }) = verification.doubt {
                verification.lone_work.suspect_commits(first, newest.max(first));
            }
        }
    }

    /// Records the checks of a new commit.
    pub(crate) fn note_checks(&mut self, id: SimId, iteration: Iteration, checks: Checks) {
        let sim = self.simulations.get_mut(&id).expect("a run has a simulation");
        let (oldest, unchecked) = (sim.oldest(), &mut sim.verification.unchecked);
        for node in checks.passes.nodes {
            unchecked.remove(&node);
            if let Some(member) = self.members.remembered_mut(node) {
                member.passed_after = member.passed_after.max(checks.passes.since);
            }
        }
        unchecked.retain(|&node, it| it.last >= oldest && self.members.get(node).is_some());
        for node in checks.lone {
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
    pub(crate) fn doubt_unchecked_work_of(&mut self, faulty: NodeId, shown_by: SimId) {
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
    pub(crate) fn doubt_unchecked_work(&mut self, id: SimId, reason: String) -> String {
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
