//! What a leased commit can be recomputed from, once its retention has passed.
//!
//! A leased commit has two copies, each the end of a chain of differences, and is not repaired. So
//! its lease also keeps a *span*: an earlier durable commit, and the inputs and records of the
//! iterations between the two. The rest of the history expires as usual.
//!
//! A span cannot be recomputed, so it has the copies of an anchor. No disk is reserved for it: it
//! [gives way](super::lease_room) to other work.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Format, Iteration, Ledger, ParcelId, SimId, Simulation};

/// Disjoint ranges of expired commits. Each leads from a durable commit to the last that needs it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LeasedSpans {
    pub ends: BTreeMap<Iteration, Iteration>,
    /// False before format 10, which did not count the spans' disk, and charged the owner for leased
    /// batches with their own lifetimes.
    #[serde(with = "crate::since_format_10")]
    pub is_counted: bool,
    /// False before format 11. Format 10 reserved the spans' disk.
    #[serde(with = "crate::since_format_11")]
    pub gives_way: bool,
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

    pub fn extend(&mut self, start: Iteration, commit: Iteration, format: Format) {
        (self.is_counted, self.gives_way) = (format >= Format::V10, format >= Format::V11);
        let end = self.ends.entry(start).or_default();
        *end = commit.max(*end);
    }
}

impl Simulation {
    /// The earliest commit from which `iteration` can be recomputed.
    pub fn earliest_source(&self, iteration: Iteration) -> Iteration {
        self.leased_spans.start_of(iteration).unwrap_or(self.oldest())
    }

    /// The number of durable commits that only leases keep.
    pub(crate) fn span_anchors(&self) -> u64 {
        let starts = self.leased_spans.starts().filter(|&k| !self.is_pinned(k));
        if self.leased_spans.is_counted { starts.count() as u64 } else { 0 }
    }

    /// The parcels that the simulation would keep if it had no lease.
    pub(super) fn retained_parcels(&self) -> impl Iterator<Item = ParcelId> {
        // A parcel with a batch that was set aside is in several cohorts.
        let (leased, is_retained) = (self.leased_parcels(), self.retained_cohorts());
        let cohorts = self.cohorts.iter().filter(move |&(&cohort, _)| is_retained(cohort));
        let shared = cohorts.flat_map(|(_, refs)| refs).chain(self.set_aside_refs());
        self.parcels().filter(move |it| !leased.contains_key(it)).chain(shared.map(|it| it.parcel))
    }

    /// The parcels that only leases keep, each with the start of a span that needs it.
    pub(crate) fn leased_parcels(&self) -> BTreeMap<ParcelId, Iteration> {
        let Some((_, &end)) = self.leased_spans.ends.last_key_value() else {
            return BTreeMap::new();
        };
        let (is_retained, mut parcels) = (self.retained_cohorts(), BTreeMap::new());
        let is_all = self.leased_spans.is_counted;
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
        let is_copied = |&k: &Iteration| self.stands_alone(sim.state(k));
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
}
