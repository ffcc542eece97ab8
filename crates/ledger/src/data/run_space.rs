//! The disk space for a run's next checkpoint, and where a run pauses without it.
//!
//! That space is reserved in advance, so that several runs cannot each count on the same free space.
//! It is reserved only if it fits, so a run that has to pause keeps no other work out.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::disk_space::MAX_COPIES;
use super::settings::SLACK_DIVISOR;
use crate::{
    ANCHOR_INTERVAL, Error, FOR_EVER, Format, Iteration, Ledger, Member, Run, SimId, Simulation,
};

impl Simulation {
    /// The next anchor, unless the oldest anchor will expire in exchange. A simulation that has all
    /// the anchors of its retention needs no more space, so it continues even after machines are
    /// lost. See [`Ledger::awaits_anchor`] for the time in which both anchors exist.
    /// Probes' readings and an archive's lag take further space with each anchor.
    fn next_added_anchor(&self) -> Option<Iteration> {
        let next = (self.committed? + 1).next_multiple_of(ANCHOR_INTERVAL);
        (!self.is_exchanged(next) || !self.recorders.is_empty()).then_some(next)
    }

    /// The most anchors that the retention keeps.
    pub(super) fn retained_anchors(&self) -> u64 {
        self.definition.retention.div_ceil(ANCHOR_INTERVAL) + 1
    }

    /// How many more anchors it has, at most, during a run to `until`. If all are kept, one counts.
    pub(crate) fn anchors_added_by(&self, until: Iteration) -> u64 {
        let most = match self.definition.retention {
            FOR_EVER => 1,
            _ => self.retained_anchors().saturating_sub(self.anchors.len() as u64),
        };
        (until / ANCHOR_INTERVAL).saturating_sub(self.newest() / ANCHOR_INTERVAL).min(most)
    }

    /// One copy of the checkpoints that stay until the owner changes the simulation.
    pub(super) fn retained_checkpoint_bytes(&self) -> u64 {
        let anchors = self.retained_anchors().min(self.anchors.len() as u64);
        (anchors + BTreeSet::from_iter(self.pinned()).len() as u64) * self.commit_bytes()
    }

    /// Whether the oldest anchor expires in exchange for the `next`.
    fn is_exchanged(&self, next: Iteration) -> bool {
        let is_archived = *self.anchors.iter().nth(1).unwrap_or(&next) <= self.last_archived();
        self.anchors.len() as u64 == self.retained_anchors() && is_archived
    }

    /// The next new commit that takes more space for good: an anchor, or a multiple of `keep_every`
    /// that follows `after`.
    fn next_added_checkpoint(&self, after: Iteration) -> Option<Iteration> {
        let next = after.max(self.committed?) + 1;
        let multiple = self.definition.keep_every.and_then(|it| next.checked_next_multiple_of(it));
        self.next_added_anchor().filter(|&anchor| anchor >= next).into_iter().chain(multiple).min()
    }

    /// Whether the simulation has been asked to run to an additional checkpoint.
    pub(crate) fn is_growing(&self) -> bool {
        self.next_added_checkpoint(0).is_some_and(|k| k <= self.until)
    }

    /// The space that is reserved for one copy of the next added checkpoint.
    pub(super) fn reserved_checkpoint_bytes(&self) -> u64 {
        if self.is_growing() && !self.awaits_space { self.commit_bytes() } else { 0 }
    }

    /// The same space, if it is wanted and not reserved. The simulation's inputs must leave it free.
    pub(super) fn awaited_checkpoint_bytes(&self) -> u64 {
        if self.awaits_space && self.is_growing() { self.commit_bytes() } else { 0 }
    }
}

impl Ledger {
    /// Reserves a checkpoint that has just become a simulation's next, if it fits.
    pub(crate) fn reserve_checkpoint(&mut self, id: SimId) {
        if self.format() >= Format::V10 && self.simulations[&id].is_growing() {
            self.set_awaits_space(id, false);
            self.set_awaits_space(id, self.unreserved_copy_bytes() < 0);
        }
    }

    pub(crate) fn set_awaits_space(&mut self, id: SimId, awaits_space: bool) {
        self.simulations.get_mut(&id).expect("it was just found").awaits_space = awaits_space;
    }

    /// Divides the space among the checkpoints that are not open yet, by priority, unless all fit.
    pub(crate) fn allot_checkpoints(&mut self) {
        let is_open = |sim: &Simulation| {
            sim.next_added_checkpoint(0).is_some_and(|k| self.is_open(sim.id, k))
        };
        let growing = self.simulations.active().filter(|it| it.is_growing() && !is_open(it));
        let mut growing = Vec::from_iter(growing.filter(|it| !it.gives_way));
        if growing.is_empty() || self.format() < Format::V10 {
            return;
        }
        growing.sort_by_key(|it| (Reverse(it.definition.priority), it.awaits_space));
        let reserved: u64 = growing.iter().map(|it| it.reserved_checkpoint_bytes()).sum();
        let mut room = self.unreserved_copy_bytes() + i128::from(reserved);
        let changes = growing.into_iter().filter_map(|sim| {
            let awaits_space = room < sim.commit_bytes().into();
            room -= if awaits_space { 0 } else { sim.commit_bytes().into() };
            (awaits_space != sim.awaits_space).then_some((sim.id, awaits_space))
        });
        for (id, awaits_space) in Vec::from_iter(changes) {
            self.set_awaits_space(id, awaits_space);
            self.simulations.mark_settled(id, self.index, true);
        }
    }

    /// Refuses a run whose retained anchors would not fit beside its batches, even if the simulation
    /// were alone. Of those checkpoints that never expire, only the next counts: such a run goes as far
    /// as the disks allow.
    pub(crate) fn check_space_to_finish(
        &self,
        sim: &Simulation,
        until: Iteration,
    ) -> Result<(), Error> {
        let Some(newest) = sim.committed else { return Ok(()) };
        let anchors = sim.anchors_added_by(until);
        let has_multiple = sim.multiples_through(until) > sim.multiples_through(newest);
        let bytes = anchors.max(has_multiple.into()).saturating_mul(sim.commit_bytes());
        let (work, advice) =
            (format!("a run to iteration {until}"), "shorten the run or the retention");
        if self.format() < Format::V11 {
            return self.check_space_alone(
                sim,
                bytes,
                &work,
                &format!("{advice}, or add a machine"),
            );
        }
        // No batch expires before an anchor does, and no anchor expires while the run adds some.
        let bytes =
            bytes.saturating_add(if anchors > 0 { self.retained_batch_bytes(sim) } else { 0 });
        let advice = format!(
            "{advice}, or add disks or machines. An anchor takes {:.3} GB, and one is kept with its \
             batches for every {ANCHOR_INTERVAL} iterations of retention",
            (sim.commit_bytes() * self.copies_wanted() as u64) as f64 / 1e9
        );
        self.check_space_alone(sim, bytes, &work, &advice)
    }

    /// One copy of the batches that the retention of `sim` keeps.
    fn retained_batch_bytes(&self, sim: &Simulation) -> u64 {
        let is_retained = sim.retained_cohorts();
        let retained = sim.cohorts.iter().filter(|&(&cohort, _)| is_retained(cohort));
        let parcels = BTreeSet::from_iter(retained.flat_map(|(_, refs)| refs).map(|it| it.parcel));
        parcels.iter().filter_map(|it| self.parcels.get(it)).map(|it| it.bytes).sum()
    }

    /// The last iteration up to `last` that `run` has the disk space to open, and that its archive allows.
    pub fn last_with_space(&self, run: &Run, last: Iteration) -> Iteration {
        let sim = &self.simulations[&run.sim];
        let last = last.min(self.last_within_quota(sim)).min(self.last_without_branching(run));
        let anchor = sim.next_added_checkpoint(run.opened()).filter(|&k| k <= last);
        let last = anchor
            .filter(|&k| self.check_space_to_reach(sim, k).is_err())
            .map_or(last, |it| it - 1);
        self.anchor_to_await(run)
            .filter(|&k| k < last && self.lacks_space_for_both(sim, k))
            .unwrap_or(last)
    }

    /// The next anchor of a head, or the one that it has reached, until that stands alone.
    fn anchor_to_await(&self, run: &Run) -> Option<Iteration> {
        let (sim, anchor) =
            (&self.simulations[&run.sim], run.done.next_multiple_of(ANCHOR_INTERVAL));
        let is_new =
            run.replay_to.is_none() && anchor > sim.oldest() && Some(anchor) >= sim.committed;
        let is_copied = || anchor == run.done && self.stands_alone(sim.state(anchor));
        (is_new && !is_copied()).then_some(anchor)
    }

    /// Whether a head has to wait at `anchor` until that has its copies. The anchor that it replaces
    /// is kept until then, so the copies take the space that is reserved for the next iteration.
    fn lacks_space_for_both(&self, sim: &Simulation, anchor: Iteration) -> bool {
        let can_copy = |member: &Member| member.is_staying() && member.is_reachable();
        // Any other simulation may be at an anchor too.
        let others = self.simulations.active().filter(|it| it.id != sim.id && !it.gives_way);
        let unreserved = if sim.gives_way { self.leased_copy_bytes() } else { 0 };
        let all = others.map(Simulation::commit_bytes).chain([unreserved]);
        let own = if sim.anchors.contains(&anchor) { 0 } else { sim.commit_bytes() };
        self.has_machines(self.copies_wanted(), can_copy)
            && self.check_space(own + all.sum::<u64>()).is_err()
    }

    /// Whether `run` waits for the copies of the anchor that it has reached, for lack of space.
    pub fn awaits_anchor(&self, run: &Run) -> bool {
        let sim = &self.simulations[&run.sim];
        self.anchor_to_await(run) == Some(run.done) && self.lacks_space_for_both(sim, run.done)
    }

    /// Whether `run` has iterations to go, and is not paused for lack of space.
    pub fn can_advance(&self, run: &Run) -> bool {
        run.done < self.goal(run) && self.last_with_space(run, run.done + 1) > run.done
    }

    /// An error if the next iteration of `sim` is a checkpoint for which there is no space.
    pub fn check_space_to_run(&self, sim: &Simulation) -> Result<(), Error> {
        match sim.next_added_checkpoint(0) {
            Some(anchor) if Some(anchor - 1) == sim.committed && !self.is_open(sim.id, anchor) => {
                self.check_space_to_reach(sim, anchor)
            }
            _ => Ok(()),
        }
    }

    /// An error unless `sim` has the space for its next added `checkpoint`.
    fn check_space_to_reach(&self, sim: &Simulation, checkpoint: Iteration) -> Result<(), Error> {
        self.check_quota_for_unarchived(sim, checkpoint)?;
        let bytes = sim.commit_bytes() - sim.reserved_checkpoint_bytes();
        if self.format() < Format::V10 {
            return self.check_space(bytes);
        }
        if !self.has_space_for_readings(sim) {
            let commits = sim.until.saturating_sub(sim.newest()).min(ANCHOR_INTERVAL);
            return self.check_space(bytes + commits * sim.sealed_reading_bytes() / MAX_COPIES);
        }
        let adds_only_readings = sim.is_exchanged(checkpoint) && !sim.is_pinned(checkpoint);
        if adds_only_readings { Ok(()) } else { self.check_space(bytes) }
    }

    /// An error unless the readings of a run to `until` fit as far as its next anchor. The run itself
    /// looks for room only before an anchor.
    pub(crate) fn check_space_for_readings(
        &self,
        sim: &Simulation,
        until: Iteration,
    ) -> Result<(), Error> {
        let opened = self.head(sim.id).map_or(0, |(_, head)| head.opened()).max(sim.started);
        let last = until.min((opened + 1).next_multiple_of(ANCHOR_INTERVAL) - 1);
        let commits = last.saturating_sub(sim.newest());
        match commits * sim.sealed_reading_bytes() / MAX_COPIES {
            0 => Ok(()),
            _ if self.format() < Format::V11 || sim.restoring.is_some() => Ok(()),
            _ if self.has_space_for_readings(sim) => Ok(()),
            bytes => self.check_space(bytes),
        }
    }

    /// Whether the readings up to the next anchor fit. They may use half of the disks' slack, because
    /// batches that have taken all other space expire only if the run goes on.
    fn has_space_for_readings(&self, sim: &Simulation) -> bool {
        // Readings stay for good, so they get a third copy also on a machine that is late now.
        let (wanted, usable) = (self.copies_wanted() as u64, self.usable_bytes());
        let copies = if self.has_machines(3, Member::is_staying) { MAX_COPIES } else { wanted };
        let reserved = self.reserved_bytes(0) + (copies - wanted) * self.lasting_bytes();
        let expiring = sim.anchors.range(..sim.oldest_due()).count() as u64 * sim.commit_bytes();
        let unneeded = (sim.reserved_checkpoint_bytes() + expiring) * copies;
        let coming = ANCHOR_INTERVAL * sim.sealed_reading_bytes();
        let excess = (reserved.saturating_add(coming) - unneeded).saturating_sub(usable);
        let first = sim.recorders.iter().map(|it| it.first).min().unwrap_or(0);
        let recorded = sim.newest().saturating_sub(first) * sim.sealed_reading_bytes();
        let most = usable / SLACK_DIVISOR / 2;
        let fits_after_expiry = || {
            let commits =
                sim.input_expiry(sim.definition.retention)?.checked_sub(sim.committed?)?;
            let meanwhile = commits.saturating_mul(sim.sealed_reading_bytes()).max(coming);
            let parcels = BTreeSet::from_iter(sim.parcels());
            let inputs = parcels.iter().filter_map(|it| self.parcels.get(it));
            Some(
                meanwhile <= most
                    && excess <= most + inputs.map(|it| it.bytes * copies).sum::<u64>(),
            )
        };
        excess.min(recorded + coming) <= most || fits_after_expiry() == Some(true)
    }
}
