//! The hidden simulations that format 9 left when it set batches aside.
//!
//! The simulation went on as a fork of its last commit, which took over its name, public id and
//! history. The failed one stays as a *predecessor*, for as long as its commits are retained. It
//! finishes its own archiving, and then hands over. The two cannot be merged, because their blocks
//! are stored under different ids.

use std::sync::Arc;

use crate::{
    Ack, Applied, Deletion, Diagnosed, Error, Fork, Format, Iteration, Ledger, SimId, Simulation,
    Watermark,
};

/// A simulation's predecessors, oldest first, and then itself.
fn chain(sim: &Simulation) -> Vec<SimId> {
    [&sim.succession.predecessors[..], &[sim.id]].concat()
}

impl Simulation {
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
    pub(crate) fn supersede(&mut self, id: SimId, acks: &[Ack]) -> Result<(), Error> {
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
        let Applied::Simulation(new_id) = self.apply_fork(fork, &[], None, None)? else {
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

    /// Gives each successor the batches that were set aside after its first commit, as they were
    /// acknowledged. A fork of that commit takes them.
    pub(super) fn recover_acknowledged(&mut self) {
        for chain in Vec::from_iter(self.simulations.values().map(chain)) {
            for (position, id) in chain.iter().enumerate() {
                let sim = &self.simulations[id];
                let mut earlier = chain[..position].iter().map(|it| &self.simulations[it]);
                let failed = earlier.find(|it| it.committed == Some(sim.base.iteration));
                let Some(mut failed) = failed.cloned() else { continue };
                failed.succession.set_aside = sim.succession.set_aside.clone();
                failed.shorten_batches();
                let sim = self.simulations.get_mut(id).expect("it was just listed");
                sim.acknowledged = failed.acknowledged;
                self.drop_unused_batches(*id);
            }
        }
    }

    /// Stops counting predecessors among their owners' simulations.
    pub(super) fn uncount_predecessors(&mut self) {
        for id in Vec::from_iter(self.simulations.keys().copied()) {
            self.change_predecessors(id, |it| it.succession.is_uncounted = true);
        }
    }

    /// A predecessor as it would be with the batches and the marks of all its successors, or `None`
    /// if `sim` is no predecessor.
    pub(crate) fn with_later_batches(&self, sim: &Simulation) -> Option<Simulation> {
        let newest = self.newest_of(sim.id).ok().filter(|it| it.id != sim.id)?;
        let mut all = sim.clone();
        for later in self.predecessors(newest).chain([newest]).filter(|it| it.id > sim.id) {
            let is_new = |sequence: &u64| *sequence >= all.next_sequence;
            for (&cohort, parcel_refs) in later.cohorts_as_of(0).iter() {
                for new in parcel_refs.iter().filter(|it| it.sequences.iter().flatten().any(is_new))
                {
                    all.cohorts.entry(cohort).or_default().push(new.clone());
                }
            }
            let assignments = later.acknowledged_assignments().filter(|(key, _)| is_new(&key.1));
            all.assignments.extend(assignments.map(|(&key, it)| (key, it.clone())));
            all.next_sequence = later.next_sequence;
        }
        (all.lsm, all.recent_batches) = (newest.lsm.clone(), newest.recent_batches.clone());
        all.succession.set_aside = newest.succession.set_aside.clone();
        all.shorten_batches();
        Some(all)
    }

    fn predecessors<'a>(
        &'a self,
        sim: &'a Simulation,
    ) -> impl DoubleEndedIterator<Item = &'a Simulation> {
        sim.succession.predecessors.iter().map(|id| &self.simulations[id])
    }

    /// The oldest commit from which every later one is kept, by `sim` or by its predecessors.
    pub fn oldest_kept(&self, sim: &Simulation) -> Iteration {
        self.predecessors(sim).rfold(sim.oldest(), |oldest, it| {
            if it.committed == Some(oldest) { it.oldest() } else { oldest }
        })
    }

    /// The commit up to which `sim` and its successors keep every one from its oldest on.
    pub fn newest_kept(&self, sim: &Simulation) -> Option<Iteration> {
        let all = chain(self.newest_of(sim.id).ok()?);
        let later = all.iter().filter(|&&id| id > sim.id).map(|id| &self.simulations[id]);
        later.fold(
            sim.committed,
            |newest, it| {
                if Some(it.oldest()) == newest { it.committed } else { newest }
            },
        )
    }

    /// Whichever of `sim` and its predecessors committed the iteration that is to be diagnosed.
    pub fn diagnoser<'a>(
        &'a self,
        sim: &'a Simulation,
        of: &Diagnosed,
        wanted: Option<Iteration>,
    ) -> &'a Simulation {
        let iteration = wanted.unwrap_or(match of {
            Diagnosed::Batch(ack) => sim.last_iteration_with(*ack).max(ack.first_iteration),
            Diagnosed::Table(_) => Iteration::MAX,
        });
        self.predecessors(sim).find(|it| it.committed >= Some(iteration)).unwrap_or(sim)
    }

    /// The predecessor of `sim` that still has this commit, if any.
    pub fn predecessor_with(&self, sim: SimId, iteration: Iteration) -> Option<&Simulation> {
        let sim = self.simulations.get(&sim).filter(|it| it.has_expired(iteration))?;
        let mut all = self.predecessors(sim);
        all.rfind(|it| it.committed >= Some(iteration) && !it.has_expired(iteration))
    }

    pub(crate) fn is_pinned_by_predecessor(&self, sim: &Simulation, iteration: Iteration) -> bool {
        let mut all = self.predecessors(sim);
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

    /// Gives the new watermark of `id` to its oldest predecessor, for which the others then wait.
    pub(crate) fn archive_predecessors_first(&mut self, id: SimId) {
        let sim = &self.simulations[&id];
        let (chain, watermark) = (chain(sim), sim.watermark.clone());
        for (position, id) in chain.iter().enumerate() {
            let sim = self.simulations.get_mut(id).expect("it is deleted with its listing");
            sim.watermark =
                watermark.clone().map(|it| Watermark { awaits_predecessor: position > 0, ..it });
        }
    }

    /// Format 9 left out the predecessors that were older than the archive. Such a simulation is
    /// archived again in a new folder, named for the new epoch, and the old one counts as deleted.
    pub(crate) fn archive_skipped_predecessors(&mut self) {
        let successors =
            self.simulations.values().filter(|it| !it.succession.predecessors.is_empty());
        let is_due = self.format() >= Format::V10 && self.archive.writable().is_some();
        for chain in Vec::from_iter(successors.filter(|_| is_due).map(chain)) {
            let mut all = chain.iter().map(|id| &self.simulations[id]);
            let found = all.find_map(|it| Some((it.id, it.listed_watermark()?.lineage.clone())));
            let Some((holder, lineage)) = found else { continue };
            if lineage.authors.get(&0).map_or(holder, |it| it.sim) <= chain[0] {
                continue;
            }
            let sim @ &Simulation { id, .. } = &self.simulations[&chain[chain.len() - 1]];
            if lineage.stretches > 0 {
                let (at, name, settings) = (self.index, sim.name.clone(), sim.settings());
                self.archive.deletions.push(Deletion { at, name, lineage, settings });
            }
            self.simulations.get_mut(&id).expect("it was just listed").watermark = None;
            self.update_watermark(id);
        }
    }

    /// Passes the watermark on from each predecessor of `id` that has nothing left to archive.
    pub(crate) fn hand_over_archive(&mut self, id: SimId) {
        for pair in chain(&self.simulations[&id]).windows(2) {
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
