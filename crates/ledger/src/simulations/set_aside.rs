//! Lets a failed simulation go on without some of its batches.
//!
//! Nodes may hold blocks of the failed iteration that were computed with those batches, and a name
//! must never stand for two values. So the simulation goes on as a fork of its last commit, which
//! takes over its name, public id and history. The failed one stays as a hidden *predecessor*, for
//! as long as its commits are retained. It finishes its own archiving, and then hands over.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Ack, Applied, Error, Fork, Iteration, Ledger, SimId, Simulation, Watermark};

/// Every manifest of the archive repeats the list, and every replica of the ledger has it.
const MAX_SET_ASIDE: usize = 16_384;

/// The first iteration that went without each batch that was set aside, by the batch's sequence.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SetAside(pub BTreeMap<u64, Iteration>);

/// What setting batches aside has left in a simulation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Succession {
    /// The batches, with those of a fork's ancestors.
    pub set_aside: SetAside,
    /// The simulations that have this one's earlier commits, oldest first.
    pub(crate) predecessors: Vec<SimId>,
    /// Whether this is itself a predecessor.
    pub is_superseded: bool,
}

impl SetAside {
    /// The acknowledgment with the lifetime that the batch has really had, which may be 0.
    pub fn apply(&self, ack: Ack) -> Ack {
        let lifetime = self.0.get(&ack.sequence).map(|end| end - ack.first_iteration);
        Ack { lifetime: lifetime.or(ack.lifetime), ..ack }
    }

    /// What they take in the ledger.
    pub(crate) fn bytes(&self) -> u64 {
        (self.0.len() * 2 * size_of::<(u64, Iteration)>()) as u64
    }

    /// Those that some commit up to `last` went without.
    pub fn through(&self, last: Iteration) -> SetAside {
        SetAside(self.0.iter().map(|(&it, &end)| (it, end)).filter(|it| it.1 <= last).collect())
    }
}

impl Simulation {
    /// The failed iteration, or an error unless it is the next and has all of these batches.
    fn check_set_aside(&self, acks: &[Ack]) -> Result<Iteration, Error> {
        self.check_restored()?;
        let (name, next) = (&self.name, self.committed.unwrap_or(0) + 1);
        let refusal =
            |why: &str| Err(Error::Conflict(format!("nothing of {name:?} is set aside: {why}")));
        let is_live = |ack: &Ack| {
            let ack = self.succession.set_aside.apply(*ack);
            (ack.first_iteration..=self.definition.last_iteration(ack.cohort())).contains(&next)
        };
        match self.failure.as_ref().map(|it| it.iteration).filter(|&it| it >= next) {
            None => refusal("its next iteration has not failed"),
            Some(failed) if failed > next => Err(Error::Unavailable(
                "earlier iterations have yet to be committed; try again".into(),
            )),
            _ if acks.is_empty() || !acks.iter().all(is_live) => {
                refusal("name only batches that take part in the failed iteration")
            }
            _ if self.succession.set_aside.0.len() + acks.len() > MAX_SET_ASIDE => {
                refusal("too many batches have been; start a new simulation from an export")
            }
            _ => Ok(next),
        }
    }

    fn leave_out(&mut self, ack: &Ack, from: Iteration) {
        self.succession.set_aside.0.insert(ack.sequence, from);
        self.assignments.remove(&(ack.first_iteration, ack.sequence));
        let Some(parcel_refs) = self.cohorts.get_mut(&ack.cohort()) else { return };
        for sequence in parcel_refs.iter_mut().flat_map(|it| &mut it.sequences) {
            sequence.take_if(|it| *it == ack.sequence);
        }
        parcel_refs.retain(|it| it.sequences.iter().any(Option::is_some));
        self.cohorts.retain(|_, parcel_refs| !parcel_refs.is_empty());
    }

    /// Takes all that clients know of `old`, and that a fork does not inherit.
    fn continue_history(&mut self, old: &Simulation) {
        (self.name, self.restored_id) = (old.name.clone(), Some(old.public_id()));
        (self.first_commit, self.history) = (old.first_commit, old.history.clone());
        (self.recorders, self.readings) = (old.recorders.clone(), old.readings.clone());
        (self.origin, self.has_bookings, self.unsealed_bytes) =
            (old.origin, true, old.unsealed_bytes);
        self.lsm.inherit_commits(&old.lsm);
        self.earlier_tags = old.all_tags();
        self.succession = old.succession.clone();
        self.succession.predecessors.push(old.id);
        self.watermark = old.watermark.clone().map(|it| Watermark {
            awaits_predecessor: true,
            pending: None,
            ..it
        });
    }

    /// Only a node whose replica was behind leads a client to a predecessor, and not for long.
    pub fn check_not_superseded(&self) -> Result<(), Error> {
        let message = "the simulation has just set batches aside; try again";
        if self.succession.is_superseded { Err(Error::Unavailable(message.into())) } else { Ok(()) }
    }
}

impl Ledger {
    /// Replaces a failed simulation by an idle one that lacks these batches from now on.
    pub(crate) fn set_aside(&mut self, id: SimId, acks: &[Ack]) -> Result<(), Error> {
        let old = self.simulation(id)?;
        let failed = old.check_set_aside(acks)?;
        let (name, definition) = (format!("~{id}:before-{failed}"), (*old.definition).clone());
        let fork = Fork {
            parent: id,
            iteration: failed - 1,
            name: name.clone(),
            without: Vec::new(),
            later_batches: true,
            definition,
        };
        let Applied::Simulation(new_id) = self.apply_fork(fork, &[], None)? else {
            unreachable!("a fork gives a simulation")
        };
        let [mut old, mut new] = [id, new_id].map(|it| self.simulations.take(it));
        new.continue_history(&old);
        acks.iter().for_each(|ack| new.leave_out(ack, failed));
        self.last_sim.0 += 1;
        (old.name, old.restored_id, old.until) = (name, Some(self.last_sim), failed - 1);
        (old.succession.is_superseded, old.succession.predecessors) = (true, Vec::new());
        for mut sim in [old, new] {
            sim.recount();
            self.archive.restored_ids.insert(sim.public_id(), sim.id);
            self.simulations.insert(sim.id, sim);
        }
        self.hand_over_archive(new_id);
        Ok(())
    }

    /// The simulation with this id, or the one that has superseded it.
    pub fn newest_of(&self, id: SimId) -> Result<&Simulation, Error> {
        let sim = self.simulation(id)?;
        let mut later = self
            .simulations
            .range(id..)
            .map(|it| it.1)
            .take_while(|_| sim.succession.is_superseded);
        Ok(later.find(|it| it.succession.predecessors.contains(&id)).unwrap_or(sim))
    }

    /// The oldest commit from which every later one is kept, by `sim` or by its predecessors.
    pub fn oldest_kept(&self, sim: &Simulation) -> Iteration {
        let all = sim.succession.predecessors.iter().map(|id| &self.simulations[id]);
        all.rfold(sim.oldest(), |oldest, it| match it.committed == Some(oldest) {
            true => it.oldest(),
            false => oldest,
        })
    }

    /// The predecessor of `sim` that still has this commit, if any.
    pub fn predecessor_with(&self, sim: SimId, iteration: Iteration) -> Option<&Simulation> {
        let sim = self.simulations.get(&sim).filter(|it| it.has_expired(iteration))?;
        let mut all = sim.succession.predecessors.iter().map(|id| &self.simulations[id]);
        all.rfind(|it| it.committed >= Some(iteration) && !it.has_expired(iteration))
    }

    pub(crate) fn is_pinned_by_predecessor(&self, sim: &Simulation, iteration: Iteration) -> bool {
        let mut all = sim.succession.predecessors.iter().map(|id| &self.simulations[id]);
        all.any(|it| it.committed >= Some(iteration) && it.is_pinned(iteration))
    }

    /// Applies a change to each predecessor of a simulation.
    pub(crate) fn change_predecessors(&mut self, id: SimId, change: impl Fn(&mut Simulation)) {
        for id in self.simulations[&id].succession.predecessors.clone() {
            let sim = self.simulations.get_mut(&id).expect("it is deleted with its listing");
            change(sim);
            sim.recount();
        }
    }

    /// Passes the watermark on from each predecessor of `id` that has nothing left to archive.
    pub(crate) fn hand_over_archive(&mut self, id: SimId) {
        let chain = [&self.simulations[&id].succession.predecessors[..], &[id]].concat();
        for pair in chain.windows(2) {
            let old = &self.simulations[&pair[0]];
            if old.watermark.is_some() && !old.has_unarchived() {
                let watermark =
                    self.simulations.get_mut(&pair[0]).and_then(|it| it.watermark.take());
                let new =
                    self.simulations.get_mut(&pair[1]).expect("it is deleted with its listing");
                new.watermark = watermark;
                new.note_change();
            }
        }
    }

    /// Lets the predecessors' commits expire with the retention of `id`, and deletes those
    /// predecessors that have none left.
    pub(crate) fn expire_predecessors(&mut self, id: SimId) {
        // A predecessor's last lease can end while its successor is idle.
        let Ok(sim @ &Simulation { id, .. }) = self.newest_of(id) else { return };
        let past = sim.committed.unwrap_or(0).saturating_sub(sim.definition.retention);
        for old_id in sim.succession.predecessors.clone() {
            let old = &self.simulations[&old_id];
            if old.committed >= Some(past) || old.watermark.is_some() {
                continue;
            }
            if old.pinned().next().is_none() && old.leases.is_empty() {
                self.delete(old_id);
                let sim = self.simulations.get_mut(&id).expect("the simulation was just found");
                sim.succession.predecessors.retain(|&it| it != old_id);
            } else if old.definition.retention > 0 {
                let old = self.simulations.get_mut(&old_id).expect("the simulation was just found");
                Arc::make_mut(&mut old.definition).retention = 0;
                old.recount();
            }
        }
    }
}
