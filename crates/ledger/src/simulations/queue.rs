//! The ordinary runs that wait for a turn.
//!
//! Every node examines every active simulation at every entry, so a sweep of a thousand forks would
//! slow each entry of the forecast. Only some ordinary simulations therefore compute at once. The
//! others are queued, and cost no more than idle ones. The leader begins and ends their turns.
//!
//! The queue holds back only new commits. It delays no replay, repair or restore.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Format, Index, Iteration, Ledger, Run, RunId, SimId, Simulation};

/// So many runs hide each other's commits, and an entry that examines them all is still cheap.
const MIN_TURNS: usize = 32;

/// The simulations that count as one user's when turns are shared. A user's simulations of a priority
/// below 0 have a lane of their own, so that such a sweep does not hold up that user's other work.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct QueueLane {
    owner: String,
    is_low: bool,
}

/// The simulations whose heads may open no further iteration until their next turn.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RunQueue {
    places: BTreeMap<SimId, Place>,
    lanes: BTreeMap<QueueLane, BTreeSet<(Index, SimId)>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Place {
    lane: QueueLane,
    since: Index,
    /// The last iteration of the turn that has ended, which may still be open.
    last: Iteration,
}

impl Simulation {
    /// The lane in which the simulation waits.
    pub fn queue_lane(&self) -> QueueLane {
        QueueLane { owner: self.definition.owner.clone(), is_low: self.definition.priority < 0 }
    }

    fn takes_turns(&self) -> bool {
        self.definition.priority <= 0 && self.restoring.is_none()
    }

    /// The last iteration that has been asked for and can be computed.
    pub(super) fn last_computable(&self, until: Iteration) -> Iteration {
        self.failure.as_ref().map_or(until, |failure| until.min(failure.iteration - 1))
    }
}

impl RunQueue {
    /// How many simulations are queued.
    pub fn len(&self) -> usize {
        self.places.len()
    }

    /// Whether none is.
    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    /// Whether `sim` is queued. It may still be finishing its last turn.
    pub fn contains(&self, sim: SimId) -> bool {
        self.places.contains_key(&sim)
    }

    /// The entry that queued `sim`, if it is queued.
    pub fn since(&self, sim: SimId) -> Option<Index> {
        Some(self.places.get(&sim)?.since)
    }

    /// Each lane that has a queue, with its simulations in order, and the entries that queued them.
    pub fn lanes(
        &self,
    ) -> impl Iterator<Item = (&QueueLane, impl Iterator<Item = (Index, SimId)>)> {
        self.lanes.iter().map(|(lane, queue)| (lane, queue.iter().copied()))
    }

    /// The last iteration that the head of `sim` may compute for now.
    pub(super) fn last_allowed(&self, sim: &Simulation) -> Iteration {
        self.places.get(&sim.id).map_or(sim.until, |place| place.last.min(sim.until))
    }

    pub(crate) fn remove(&mut self, sim: SimId) {
        let Some(Place { lane, since, .. }) = self.places.remove(&sim) else { return };
        let queue = self.lanes.get_mut(&lane).expect("each place is in its lane");
        queue.remove(&(since, sim));
        if queue.is_empty() {
            self.lanes.remove(&lane);
        }
    }
}

impl Ledger {
    /// How many ordinary simulations compute at once. A lane with none may have one besides. A small
    /// run uses few nodes, so the number grows with the cluster.
    pub fn max_turns(&self) -> usize {
        self.members.alive().max(MIN_TURNS)
    }

    /// The head of `sim`, if that is using a turn.
    pub fn head_in_its_turn(&self, sim: &Simulation) -> Option<(RunId, &Run)> {
        let is_due = |(_, run): &(RunId, &Run)| sim.committed < Some(self.goal(run));
        self.head(sim.id).filter(|head| sim.takes_turns() && is_due(head))
    }

    /// Queues a simulation that has just been asked to run, unless a turn is free for it.
    pub(crate) fn queue_if_crowded(&mut self, id: SimId) {
        let sim = &self.simulations[&id];
        if self.format() < Format::V11 || !sim.takes_turns() {
            return;
        }
        let lane = sim.queue_lane();
        let is_crowded = || {
            let others = self.unsettled().into_iter().filter(|&other| other != id);
            let others = others.filter_map(|other| self.simulations.get(&other));
            let running = Vec::from_iter(others.filter(|it| self.head_in_its_turn(it).is_some()));
            (running.len() >= self.max_turns() || !self.queue.is_empty())
                && running.iter().any(|it| it.queue_lane() == lane)
        };
        if self.queue.lanes.contains_key(&lane) || is_crowded() {
            self.end_turn(id);
        }
    }

    /// Puts a simulation at the back of its lane. The iterations that are open go on.
    pub(crate) fn end_turn(&mut self, id: SimId) {
        let (Some(sim), since) = (self.simulations.get(&id), self.index) else { return };
        let opened = self.head(id).map(|(_, run)| run.opened());
        let (lane, last) = (sim.queue_lane(), opened.max(sim.committed).unwrap_or(0));
        self.queue.remove(id);
        self.queue.lanes.entry(lane.clone()).or_default().insert((since, id));
        self.queue.places.insert(id, Place { lane, since, last });
        self.simulations.touch(id);
    }

    pub(crate) fn begin_turn(&mut self, id: SimId) {
        self.queue.remove(id);
        self.simulations.touch(id);
    }

    /// Takes a simulation out of the queue if it has nothing left to wait for. While it waits it
    /// reserves no checkpoint, since only active simulations yield theirs to a higher priority.
    pub(crate) fn review_place_in_queue(&mut self, id: SimId) {
        if !self.queue.contains(id) {
            return;
        }
        let is_due = |sim: &&Simulation| sim.committed < Some(sim.last_computable(sim.until));
        match self.simulations.get(&id).filter(is_due) {
            None => self.queue.remove(id),
            Some(sim) if self.head_in_its_turn(sim).is_none() => self.set_awaits_space(id, true),
            Some(_) => {}
        }
    }
}
