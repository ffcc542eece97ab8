//! What a leased commit can be recomputed from, once its retention has passed.
//!
//! A leased commit has two copies, each the end of a chain of differences, and is not repaired. So
//! its lease also keeps a *span*: an earlier durable commit, and the inputs and records of the
//! iterations between the two. The rest of the history expires as usual.
//!
//! A span cannot be recomputed, so it is reserved like an anchor and never dropped for room. Work
//! that needs its room waits, and a user who keeps too many spans gets no further lease.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::disk_space::MAX_COPIES;
use super::settings::{MIN_SPANS_PER_USER, OWN_SPANS_DIVISOR, SPANS_DIVISOR};
use crate::{
    ANCHOR_INTERVAL, Error, Format, Iteration, Ledger, ParcelId, Resource, Run, SimId, Simulation,
};

/// Disjoint ranges of expired commits. Each leads from a durable commit to the last that needs it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LeasedSpans {
    pub ends: BTreeMap<Iteration, Iteration>,
    /// False before format 10, which reserved no disk for spans, and charged the owner for leased
    /// batches with their own lifetimes.
    #[serde(with = "crate::since_format_10")]
    is_reserved: bool,
}

impl LeasedSpans {
    pub fn starts(&self) -> impl Iterator<Item = Iteration> {
        self.ends.keys().copied()
    }

    /// The start of the span that contains `commit`.
    pub fn start_of(&self, commit: Iteration) -> Option<Iteration> {
        self.needing(commit, commit.saturating_add(1))
    }

    /// The start of the last span that needs an input of the iterations from `first` to `last`.
    pub fn needing(&self, first: Iteration, last: Iteration) -> Option<Iteration> {
        let (&start, &end) = self.ends.range(..last).next_back()?;
        (first <= end).then_some(start)
    }

    fn extend(&mut self, start: Iteration, commit: Iteration, format: Format) {
        self.is_reserved = format >= Format::V10;
        let end = self.ends.entry(start).or_default();
        *end = commit.max(*end);
    }
}

impl Simulation {
    /// The earliest commit from which `iteration` can be recomputed.
    pub fn earliest_source(&self, iteration: Iteration) -> Iteration {
        self.leased_spans.start_of(iteration).unwrap_or(self.oldest())
    }

    /// The commits that are leased by the ordinary users who `count`.
    fn leased_by(&self, counts: &dyn Fn(&str) -> bool) -> impl Iterator<Item = Iteration> {
        let leases = self.leases.iter();
        leases.filter(move |(_, it)| it.user.as_deref().is_some_and(counts)).map(|(&k, _)| k)
    }

    /// The spans that leases on these commits need once they have expired.
    pub(super) fn spans_for(&self, commits: impl Iterator<Item = Iteration>) -> LeasedSpans {
        let mut spans = LeasedSpans::default();
        for k in commits.filter(|&k| !self.is_pinned(k)) {
            let anchor = self.anchors.range(..=k).next_back().copied();
            spans.extend(anchor.or(self.leased_spans.start_of(k)).unwrap_or(k), k, Format::V10);
        }
        spans
    }

    /// The number of durable commits that only leases keep.
    pub(super) fn span_anchors(&self) -> u64 {
        let starts = self.leased_spans.starts().filter(|&k| !self.is_pinned(k));
        if self.leased_spans.is_reserved { starts.count() as u64 } else { 0 }
    }

    /// Those of them that need space of their own. While a head stands at an anchor, one fits in the
    /// space for its iterations.
    pub(crate) fn reserved_span_anchors(&self) -> u64 {
        let is_at_anchor = self.anchors.contains(&self.started);
        self.span_anchors().saturating_sub(is_at_anchor.into())
    }

    /// The disk that only leases keep, with all copies.
    pub(crate) fn span_bytes(&self) -> u64 {
        let inputs = if self.leased_spans.is_reserved { self.usage.leased_bytes } else { 0 };
        self.span_anchors() * self.commit_bytes() * MAX_COPIES + inputs
    }

    /// The parcels that only leases keep, each with the start of a span that needs it.
    pub(crate) fn leased_parcels(&self) -> BTreeMap<ParcelId, Iteration> {
        let Some((_, &end)) = self.leased_spans.ends.last_key_value() else {
            return BTreeMap::new();
        };
        let (is_retained, mut parcels) = (self.retained_cohorts(), BTreeMap::new());
        let is_all = self.leased_spans.is_reserved;
        for (&cohort, refs) in self.cohorts.iter().take_while(|(it, _)| is_all || it.first <= end) {
            let last = self.definition.last_iteration(cohort);
            let start = self.leased_spans.needing(cohort.first, last);
            if let Some(start) = start.filter(|_| !is_retained(cohort)) {
                parcels.extend(refs.iter().map(|it| (it.parcel, start)));
            }
        }
        for (&(iteration, _), assignment) in self.assignments.range(..(end + 1, 0)) {
            if let Some(start) = self.leased_spans.needing(iteration, iteration) {
                parcels.extend(assignment.pieces.iter().map(|&(_, parcel)| (parcel, start)));
            }
        }
        parcels
    }
}

impl Ledger {
    /// Gives a span to each leased commit that expires when `next` becomes the oldest anchor.
    pub(crate) fn add_spans(&mut self, id: SimId, next: Iteration) {
        let sim = &self.simulations[&id];
        let leased = sim.leases.range(sim.oldest()..next).map(|(&k, _)| k);
        let Some(last) = leased.clone().next_back().filter(|_| self.format() >= Format::V9) else {
            return;
        };
        let is_copied = |&k: &Iteration| self.has_copies(sim.state(k), self.copies_wanted());
        let durable = sim.anchors.iter().copied().chain(sim.pinned());
        let earlier = durable.filter(|k| (sim.oldest()..=last).contains(k));
        let copied = BTreeSet::from_iter(earlier.filter(is_copied));
        let mut spans = sim.leased_spans.clone();
        for k in leased {
            spans.extend(
                copied.range(..=k).next_back().copied().unwrap_or(sim.oldest()),
                k,
                self.format(),
            );
        }
        self.simulations.get_mut(&id).expect("it was just found").leased_spans = spans;
    }

    /// Cuts the spans to what leases and replays still need. A commit that is leased while a tag
    /// keeps it has nothing to be recomputed from, so it is its own span, and stays durable.
    pub(crate) fn trim_spans(&mut self, id: SimId) {
        let sim = &self.simulations[&id];
        let leased = sim.leases.range(..sim.oldest()).map(|(&k, _)| k);
        let replayed = self.runs_of(id).filter_map(|(_, run)| run.replay_to);
        let mut spans = LeasedSpans::default();
        for k in leased.chain(replayed.filter(|&k| k < sim.oldest())) {
            let itself = self.checkpoints.contains_key(&sim.state(k)).then_some(k);
            if let Some(start) = sim.leased_spans.start_of(k).or(itself) {
                spans.extend(start, k, self.format());
            }
        }
        if spans != sim.leased_spans && self.format() >= Format::V9 {
            self.simulations.get_mut(&id).expect("it was just found").leased_spans = spans;
            self.drop_unused_batches(id);
        }
    }

    /// Refuses `user` a further lease while the spans of `sim` pass their share of the disks, if that
    /// user's leases keep several of them.
    pub(crate) fn check_spans_of(&self, sim: &Simulation, user: &str) -> Result<(), Error> {
        let expired = sim.leases.range(..sim.oldest());
        let own = expired.filter(|(_, lease)| lease.user.as_deref() == Some(user));
        let spans = BTreeSet::from_iter(own.filter_map(|(&k, _)| sim.leased_spans.start_of(k)));
        let kept =
            spans.into_iter().filter(|&k| !sim.is_pinned(k) || sim.leased_spans.ends[&k] > k);
        if kept.count() <= MIN_SPANS_PER_USER
            || self.excess_span_bytes() == 0
            || sim.span_bytes() <= self.room_for_spans(sim, self.enrolled_bytes())
        {
            return Ok(());
        }
        Err(Error::Busy(format!(
            "{user} has leases on expired commits of {:?}, and the disks have no room for more; \
             release some, or try again when they have lapsed, a minute after their last read",
            sim.name
        )))
    }

    /// The disk that the leases of `user` keep, while all spans together pass their share.
    pub(crate) fn charged_span_bytes(&self, user: &str) -> u64 {
        if self.excess_span_bytes() == 0 {
            return 0;
        }
        let bytes = |sim: &Simulation| {
            let is_user = |it: &str| it == user;
            self.bytes_of(
                sim,
                &sim.spans_for(sim.leased_by(&is_user).filter(|&k| k < sim.oldest())),
            )
        };
        self.simulations.values().map(bytes).sum()
    }

    /// The disk that the anchors and inputs of `spans` take, with all copies.
    pub(super) fn bytes_of(&self, sim: &Simulation, spans: &LeasedSpans) -> u64 {
        let needed = self.expiring_inputs(sim, |first, last| spans.needing(first, last).is_some());
        let anchors = spans.starts().filter(|&k| !sim.is_pinned(k)).count() as u64;
        (anchors * sim.commit_bytes() + needed.map(|(_, bytes)| bytes).sum::<u64>()) * MAX_COPIES
    }

    /// The first and last iterations and the size of the inputs that expire, if they are `wanted`.
    pub(super) fn expiring_inputs(
        &self,
        sim: &Simulation,
        wanted: impl Fn(Iteration, Iteration) -> bool + Copy,
    ) -> impl Iterator<Item = ((Iteration, Iteration), u64)> {
        let bytes = |parcel| self.parcels.get(&parcel).map_or(0, |it| it.bytes);
        let batches = sim.cohorts.iter().filter_map(move |(&cohort, refs)| {
            let (first, last) = (cohort.first, sim.definition.last_iteration(cohort));
            (last < Iteration::MAX && wanted(first, last))
                .then(|| ((first, last), refs.iter().map(|it| bytes(it.parcel)).sum()))
        });
        let assigned = sim.assignments.iter().filter(move |((k, _), _)| wanted(*k, *k));
        batches.chain(assigned.map(move |(&(k, _), it)| {
            ((k, k), it.pieces.iter().map(|&(_, parcel)| bytes(parcel)).sum())
        }))
    }

    /// The disk that all spans take beyond their share. It counts against the users' pool.
    pub fn excess_span_bytes(&self) -> u64 {
        let free = || self.enrolled_bytes().saturating_sub(self.reserved_bytes(0));
        match self.simulations.footprint().span_bytes {
            0 => 0,
            bytes => bytes.saturating_sub(free() / SPANS_DIVISOR),
        }
    }

    /// The anchor at which a head has to wait until leases end, because their spans leave no room
    /// for the iterations after it.
    pub fn anchor_awaiting_readers(&self, run: &Run) -> Option<Iteration> {
        let sim = &self.simulations[&run.sim];
        let anchor = run.opened().next_multiple_of(ANCHOR_INTERVAL);
        let is_new = run.replay_to.is_none() && Some(anchor) >= sim.committed;
        let lacks_room = || {
            let unreserved = sim.span_anchors() - sim.reserved_span_anchors();
            self.check_space(unreserved * sim.commit_bytes()).is_err()
                || self.is_limited(sim)
                    && self.excess_span_bytes() > 0
                    && self.check_pool(Resource::DiskBytes, 0).is_err()
        };
        (is_new && sim.span_anchors() > 0 && lacks_room()).then_some(anchor)
    }

    /// The share of the unreserved disk for a simulation's spans.
    pub(crate) fn room_for_spans(&self, sim: &Simulation, usable_bytes: u64) -> u64 {
        let free = usable_bytes.saturating_sub(self.reserved_bytes(0));
        let states = self.simulations.footprint().state_bytes.max(sim.commit_bytes());
        let share = u128::from(free) * u128::from(sim.commit_bytes()) / u128::from(states);
        (share as u64 / SPANS_DIVISOR).max(free / OWN_SPANS_DIVISOR)
    }
}
