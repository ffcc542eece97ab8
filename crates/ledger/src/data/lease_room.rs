//! Ends the leases on expired commits whose room other work needs.
//!
//! What only leases keep, their [spans](super::leased_spans), is no part of the reservation. So no work
//! is refused or paused for it. If the reservation and the spans do not fit together, and some work
//! is about to write, the same entry ends leases until they do. An idle cluster ends none.
//! [Copies from the archive](super::recalled_copies) are counted with the spans, and go before them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use crate::{Cause, Format, Iteration, Ledger, Member, NodeHealth, ParcelId, Run, SimId};

/// A span, by its simulation and its start.
type SpanId = (SimId, Iteration);

impl Ledger {
    /// One copy of the anchors and inputs that only readers keep, and for which nothing is reserved.
    pub fn leased_copy_bytes(&self) -> u64 {
        match self.format() >= Format::V11 {
            true => {
                let anchors = self.simulations.footprint().leased_anchor_bytes;
                anchors + self.leased_parcel_bytes + self.recalled_run_bytes()
            }
            false => 0,
        }
    }

    /// Whether leases have to end before `bytes` more of durable data can be stored.
    pub fn do_leases_crowd_out(&self, bytes: u64) -> bool {
        self.leased_bytes_in_the_way(bytes) > 0
    }

    fn leased_bytes_in_the_way(&self, bytes: u64) -> u64 {
        match self.leased_copy_bytes() {
            0 => 0,
            leased => {
                let lacking = i128::from(leased) + i128::from(bytes) - self.unreserved_copy_bytes();
                lacking.clamp(0, leased.into()) as u64
            }
        }
    }

    /// Has this entry leave room for the reservation, and for `bytes` more of durable data.
    pub(crate) fn want_room(&mut self, bytes: u64) {
        self.wanted_room_bytes = Some(self.wanted_room_bytes.unwrap_or(0).saturating_add(bytes));
    }

    /// Applies a client's change, and wants room if that adds to the reservation.
    pub(crate) fn with_room<T>(&mut self, change: impl FnOnce(&mut Ledger) -> T) -> T {
        // Unlike the reservation itself, this does not depend on how many machines are up.
        let demand = |it: &Ledger| {
            let all = it.simulations.footprint();
            it.lasting_bytes() + all.reserved_state_bytes() + all.replay_bytes
        };
        let before = demand(self);
        let outcome = change(self);
        if demand(self) > before {
            self.want_room(0);
        }
        outcome
    }

    /// Whether a run, a drain or a write that has failed needs the reservation.
    fn has_work_to_write(&self) -> bool {
        let is_writing = |run: &Run| {
            let sim = &self.simulations[&run.sim];
            !sim.gives_way
                && !run.replay_to.is_some_and(|k| sim.has_expired(k))
                && (!run.open.is_empty() || self.can_advance(run))
        };
        self.active_runs().any(|(_, run)| is_writing(run))
            || self.members.iter().any(|it| it.health == NodeHealth::Degraded(Cause::Disk))
            || self.is_any_draining() && self.has_machines(2, Member::is_staying)
    }

    /// Ends the copies and leases that are in the way of other work. Returns their simulations.
    pub(crate) fn end_leases_for_room(&mut self) -> BTreeSet<SimId> {
        let wanted = self.wanted_room_bytes.take();
        let bytes = wanted.unwrap_or(0);
        if !self.do_leases_crowd_out(bytes) || wanted.is_none() && !self.has_work_to_write() {
            return BTreeSet::new();
        }
        let (mut deleted, mut changed) = (self.delete_copies_for_room(bytes), BTreeSet::new());
        // Spans can share inputs, so one round may free less than it counts.
        let mut ended = BTreeSet::new();
        while let mut lacking @ 1.. = self.leased_bytes_in_the_way(bytes) {
            let count = ended.len();
            for ((id, start), span_bytes) in self.spans_by_holder() {
                if lacking > 0 && ended.insert((id, start)) {
                    self.end_span(id, start..=self.simulations[&id].leased_spans.ends[&start]);
                    lacking = lacking.saturating_sub(span_bytes);
                    changed.insert(id);
                }
            }
            changed.iter().for_each(|&id| self.trim_spans(id));
            if ended.len() == count {
                break;
            }
        }
        changed.append(&mut deleted);
        changed
    }

    /// Ends the leases and the replay that keep a span. Tags and forks keep their own commits.
    fn end_span(&mut self, id: SimId, span: RangeInclusive<Iteration>) {
        let sim = self.simulations.get_mut(&id).expect("a span has a simulation");
        let kept = BTreeSet::from_iter(sim.pinned().chain(sim.forking.iter().copied()));
        let gives_way = |k| span.contains(&k) && !kept.contains(&k);
        sim.leases.retain(|&k, _| !gives_way(k));
        self.runs.remove_if(id, |run| run.replay_to.is_some_and(gives_way));
    }

    /// The spans that take disk, with one copy of it, in the order in which they give way: each time,
    /// the oldest of the user who keeps most. A shared span counts as that of its smallest holder.
    fn spans_by_holder(&self) -> Vec<(SpanId, u64)> {
        let mut spans = BTreeMap::<SpanId, u64>::new();
        for sim in self.simulations.values() {
            let anchors = sim.leased_spans.starts().filter(|&k| !sim.is_pinned(k));
            spans.extend(anchors.map(|start| ((sim.id, start), sim.commit_bytes())));
        }
        for (parcel, span) in self.parcels_of_spans() {
            *spans.entry(span).or_default() += self.parcels.get(&parcel).map_or(0, |it| it.bytes);
        }
        let (mut held, mut ranked) = (BTreeMap::<_, u64>::new(), Vec::new());
        for (&(id, start), &bytes) in spans.iter().rev() {
            let sim = &self.simulations[&id];
            let leases = sim.leases.range(start..=sim.leased_spans.ends[&start]);
            let holders = BTreeSet::from_iter(leases.map(|(_, lease)| &lease.user));
            let add = |user| *held.entry(user).and_modify(|it| *it += bytes).or_insert(bytes);
            let least = holders.into_iter().map(add).min().unwrap_or(u64::MAX);
            ranked.push((Reverse(least), (id, start), bytes));
        }
        ranked.sort_unstable();
        ranked.into_iter().map(|(_, span, bytes)| (span, bytes)).collect()
    }

    /// The parcels that would be dropped if all leases ended, each with a span that needs it.
    fn parcels_of_spans(&self) -> BTreeMap<ParcelId, SpanId> {
        let mut parcels = BTreeMap::new();
        for sim in self.simulations.values() {
            parcels.extend(sim.leased_parcels().into_iter().map(|(it, k)| (it, (sim.id, k))));
        }
        for sim in self.simulations.values() {
            if !parcels.is_empty() {
                sim.retained_parcels().for_each(|parcel| _ = parcels.remove(&parcel));
            }
        }
        parcels
    }

    /// Call this when a simulation has taken or given up parcels that another one, or a lease, keeps.
    pub(crate) fn recount_leased_parcels(&mut self) {
        if self.format() >= Format::V11 {
            self.count_leased_parcels();
        }
    }

    pub(crate) fn count_leased_parcels(&mut self) {
        let (all, mut parcels) = (self.simulations.footprint(), BTreeSet::new());
        if all.span_bytes > 0 {
            parcels.extend(self.parcels_of_spans().into_keys());
        }
        // A copy can get its inputs before it has a footprint.
        if all.recalled_state_bytes > 0 || self.leased_parcel_bytes > 0 {
            parcels.extend(self.recalled_parcels());
        }
        let stored = parcels.iter().filter_map(|it| self.parcels.get(it));
        self.leased_parcel_bytes = stored.map(|it| it.bytes).sum();
    }
}
