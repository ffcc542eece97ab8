//! Which commits may be wrong, since they follow from the work of a faulty machine.
//!
//! A sample can accuse a machine, but never clears one. When a machine is named, every simulation is
//! *in doubt* from the first commit in its [lone work](super::lone_work), and stops. A commit never
//! changes, so a recheck narrows the doubt to the first commit that differs, and a fork goes on.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stratus_planner::NodeId;

use super::lone_work::{LoneWork, MachineKey};
use crate::{EpochId, Index, Iteration, Ledger, SimId, Simulation, SimulationFailure};

/// Says that a commit and all later ones may have wrong cells.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    /// The first such commit.
    pub first: Iteration,
    /// The reason, which names the machine if that is known.
    pub reason: String,
}

/// Says that a machine has computed wrongly. It is kept for the simulations that are only in the
/// archive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Verdict {
    /// The entry that named the machine.
    at: (EpochId, Index),
    machine: MachineKey,
    reason: String,
}

/// What the archive keeps, so that a restored simulation has the doubt that it would have had.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ArchivedWork {
    work: LoneWork,
    /// The verdicts that `work` already shows.
    verdicts: BTreeSet<(EpochId, Index)>,
}

impl Simulation {
    /// Why the commit `iteration` may have wrong cells, if it is in doubt.
    pub fn doubt_about(&self, iteration: Iteration) -> Option<&Doubt> {
        self.verification.doubt.as_ref().filter(|it| it.first <= iteration)
    }

    /// Whether it has stopped because of its doubt.
    pub(crate) fn is_stopped_by_doubt(&self) -> bool {
        let both = self.failure.as_ref().zip(self.verification.doubt.as_ref());
        both.is_some_and(|(failure, doubt)| failure.message.starts_with(&doubt.reason))
    }

    /// Derives the doubt from the lone work. A doubt keeps its reason unless there is a new one.
    fn update_doubt(&mut self, reason: Option<&str>) {
        let (old, was_stopped) = (self.verification.doubt.clone(), self.is_stopped_by_doubt());
        let Some(reason) = reason.or(old.as_ref().map(|it| &*it.reason)) else { return };
        let first = self.verification.lone_work.first_suspect().map(|it| it.max(self.first_commit));
        self.verification.doubt = first.map(|first| Doubt { first, reason: reason.into() });
        if self.verification.doubt != old {
            self.note_change();
        }
        if was_stopped && self.failure != self.mismatch {
            let message = self.message_of_stop(reason);
            self.failure.as_mut().expect("it has stopped").message = message;
        }
    }

    fn message_of_stop(&self, reason: &str) -> String {
        match &self.verification.doubt {
            Some(Doubt { first, .. }) => format!(
                "{reason}. Commits from {first} on are in doubt. `stratus go-on {} NEW_NAME` \
                 computes them again, and goes on from the last that is right",
                self.name
            ),
            None => format!(
                "{reason}. All its commits have since proved right, so `stratus clear-failure` \
                 lets it go on"
            ),
        }
    }

    /// Puts the commit `iteration` in doubt, since computing it again has given another result.
    pub(crate) fn doubt_commit(&mut self, iteration: Iteration) {
        let is_earlier = self.doubt_about(iteration).is_none();
        self.verification.lone_work.suspect_commits(iteration, iteration);
        let reason = format!(
            "a replay of iteration {iteration} gave other cells than its commit; a machine's \
             processor or memory is faulty"
        );
        self.update_doubt((is_earlier && !self.is_stopped_by_doubt()).then_some(&reason));
    }

    /// Puts all lone work in doubt, since two machines differ and it is not known which is wrong.
    /// Returns the message of its failure.
    pub(crate) fn doubt_all_work(&mut self, reason: String) -> String {
        if !self.verification.lone_work.suspect(|_| true) {
            return reason;
        }
        self.update_doubt(Some(&reason));
        self.message_of_stop(&reason)
    }

    /// Gives a new fork the lone work and the doubt of its first commit.
    pub(crate) fn inherit_doubt(&mut self, parent: &Simulation, takes_every_batch: bool) {
        let (own, theirs) = (&self.definition, &parent.definition);
        let is_repeat =
            takes_every_batch && own.has_model_of(theirs) && own.model.seed == theirs.model.seed;
        let work = parent.verification.lone_work.clone();
        self.verification.lone_work = work.through(self.first_commit, !own.has_module_of(theirs));
        self.verification.parent = Some(parent.id);
        self.verification.is_recheck = is_repeat && own.verifies_all;
        self.update_doubt(parent.verification.doubt.as_ref().map(|it| &*it.reason));
    }

    /// Gives a simulation that is being restored up to `last` its archived work and doubt, and
    /// applies the later `verdicts`.
    pub(crate) fn restore_doubt(
        &mut self,
        (archived, doubt): (ArchivedWork, Option<Doubt>),
        last: Iteration,
        verdicts: &[Verdict],
    ) {
        let mut work = archived.work.through(last, false);
        let doubt = doubt.filter(|it| it.first <= last);
        // A deletion records a doubt that may have come too late for a manifest.
        if let Some(Doubt { first, .. }) = doubt
            && work.first_suspect().is_none_or(|known| first < known)
        {
            work.suspect_commits(first, last);
        }
        let mut reason = doubt.map_or("a machine is faulty".into(), |it| it.reason);
        for verdict in verdicts.iter().filter(|it| !archived.verdicts.contains(&it.at)) {
            if work.suspect(|it| it == verdict.machine) {
                reason.clone_from(&verdict.reason);
            }
        }
        self.verification.lone_work = work;
        self.update_doubt(Some(&reason));
    }
}

impl Ledger {
    /// Records which nodes have computed a part of a new commit alone.
    pub(crate) fn note_lone_work(&mut self, id: SimId, newest: Iteration, nodes: &[NodeId]) {
        let machines = nodes.iter().map(|&it| MachineKey::of(&self.member(it).machine));
        let machines = Vec::from_iter(machines);
        let sim = self.simulations.get_mut(&id).expect("a run has a simulation");
        machines.into_iter().for_each(|it| sim.verification.lone_work.add(it, newest));
        if !sim.verification.is_recheck {
            return;
        }
        let summary = |sim: &Simulation| sim.history.get(&newest).map(|it| it.summary.clone());
        let (from, own, parent) = (sim.first_commit, summary(sim), sim.verification.parent);
        let is_alike = |it: &SimId| self.simulations.get(it).is_some_and(|it| summary(it) == own);
        match parent.filter(|it| nodes.is_empty() && is_alike(it)) {
            Some(parent) => self.confirm(parent, from, newest),
            None => self.sim_mut(id).verification.is_recheck = false,
        }
    }

    /// Narrows the doubt of a simulation and of its descendants, after a step of a recheck.
    fn confirm(&mut self, id: SimId, from: Iteration, newest: Iteration) {
        if self.simulations[&id].verification.doubt.is_none() {
            return;
        }
        let mut children = BTreeMap::<SimId, Vec<SimId>>::new();
        for sim in self.simulations.values() {
            sim.verification
                .parent
                .iter()
                .for_each(|&it| children.entry(it).or_default().push(sim.id));
        }
        let mut work = self.simulations[&id].verification.lone_work.clone();
        work.confirm(from, newest);
        let mut due = vec![(id, work)];
        while let Some((id, work)) = due.pop() {
            if work == self.simulations[&id].verification.lone_work {
                continue;
            }
            for child in children.remove(&id).unwrap_or_default() {
                let Simulation { verification, first_commit, .. } = &self.simulations[&child];
                let mut own = verification.lone_work.clone();
                own.follow(&work, *first_commit);
                due.push((child, own));
            }
            let sim = self.sim_mut(id);
            sim.verification.lone_work = work;
            sim.update_doubt(None);
        }
    }

    /// Stops every simulation with lone work of the machine of the `faulty` node.
    pub(crate) fn doubt_work_of(&mut self, faulty: NodeId) {
        let label = &self.member(faulty).machine;
        let (machine, at) = (MachineKey::of(label), (self.birth(), self.index));
        let reason = format!(
            "{faulty} on {label} has computed wrong cells; a machine's processor or memory is faulty"
        );
        let has_work = |it: &&Simulation| it.verification.lone_work.has_work_of(machine);
        for id in Vec::from_iter(self.simulations.values().filter(has_work).map(|it| it.id)) {
            let sim = self.sim_mut(id);
            sim.verification.lone_work.suspect(|it| it == machine);
            sim.update_doubt(Some(&reason));
            if let Some(newest) = sim.committed.filter(|_| sim.restoring.is_none()) {
                let message = sim.message_of_stop(&reason);
                self.fail(id, SimulationFailure { iteration: newest + 1, message });
            }
        }
        // That machine may be why a replay has failed.
        let failed =
            self.simulations.values().filter(|it| !it.verification.replay_failures.is_empty());
        Vec::from_iter(failed.map(|it| it.id)).into_iter().for_each(|id| self.retry_replays(id));
        self.verdicts.push(Verdict { at, machine, reason });
        self.note_catalog_change();
    }

    /// What the archive is to keep of a simulation's lone work.
    pub fn archived_work(&self, sim: &Simulation) -> ArchivedWork {
        let verdicts = self.verdicts.iter().map(|it| it.at).collect();
        ArchivedWork { work: sim.verification.lone_work.clone(), verdicts }
    }

    /// The commit from which a recheck of a simulation in doubt begins, and the parent to recheck
    /// first, if the simulation's first commit is in doubt.
    pub fn recheck_of(&self, sim: &Simulation) -> Option<(Iteration, Option<&Simulation>)> {
        let first = sim.verification.doubt.as_ref()?.first;
        let parent = sim.verification.parent.filter(|_| first <= sim.first_commit);
        let from = first.saturating_sub(1).max(self.oldest_kept(sim)).max(sim.oldest());
        Some((from, parent.and_then(|it| self.simulations.get(&it))))
    }

    fn sim_mut(&mut self, id: SimId) -> &mut Simulation {
        self.simulations.get_mut(&id).expect("the simulation exists")
    }
}
