//! How entries of format 10 reserved disk for [spans](crate::data::leased_spans), charged them to their
//! readers, and refused a lease whose span would not fit.

use std::collections::BTreeSet;

use crate::data::disk_space::MAX_COPIES;
use crate::data::lease::Hold;
use crate::data::leased_spans::LeasedSpans;
use crate::{Error, Format, Iteration, Ledger, Resource, Simulation};

/// A user whose leases kept only this many of a simulation's spans was not refused another lease.
const MIN_SPANS_PER_USER: usize = 2;
/// The spans' share was the unreserved disk divided by this.
const SPANS_DIVISOR: u64 = 4;
/// Each simulation's spans could take the unreserved disk divided by this.
const OWN_SPANS_DIVISOR: u64 = 32;

impl Simulation {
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

    /// The spans' anchors for which disk was reserved. While a head stood at an anchor, one fitted in
    /// the space for its iterations.
    pub(crate) fn reserved_span_anchors(&self) -> u64 {
        let is_at_anchor = self.anchors.contains(&self.started);
        let anchors = if self.leased_spans.gives_way { 0 } else { self.span_anchors() };
        anchors.saturating_sub(is_at_anchor.into())
    }

    /// The disk that only leases keep, with all copies.
    pub(crate) fn span_bytes(&self) -> u64 {
        let inputs = if self.leased_spans.is_counted { self.usage.leased_bytes } else { 0 };
        self.span_anchors() * self.commit_bytes() * MAX_COPIES + inputs
    }
}

impl Ledger {
    /// Refuses a lease as formats before 11 did, or says whether it now counts against `user`.
    pub(crate) fn judge_lease(
        &self,
        sim: &Simulation,
        iteration: Iteration,
        hold: Hold,
        user: &str,
    ) -> Result<bool, Error> {
        let (lease, is_v10) = (sim.leases.get(&iteration), self.format() == Format::V10);
        let charged = lease.and_then(|it| it.user.as_deref());
        let has_user = charged.is_some_and(|it| !self.is_own_forecast(sim, it) || it == user);
        // A read of a pinned commit had been served, so it had to renew the lease.
        let is_owed =
            is_v10 && matches!(hold, Hold::Read) && lease.is_some_and(|it| it.has_pinning_reader());
        if !is_owed && !has_user {
            self.check_spans_of(sim, user)?;
        }
        if !is_owed && (!has_user || matches!(hold, Hold::Pin(_))) {
            self.check_coming_spans(sim, user, iteration)?;
        }
        Ok(!has_user || is_v10 && !self.is_own_forecast(sim, user))
    }

    /// The part of the users' pool that leases took, or that they were promised if a user asks.
    pub(crate) fn leased_pool_bytes(&self, user: Option<&str>) -> u64 {
        let promised = user.filter(|_| self.format() == Format::V10);
        self.excess_span_bytes().max(promised.map_or(0, |_| self.promised_span_bytes()))
    }

    /// Refuses `more` disk for now, if it passed the limit beside what the user's own leases kept.
    pub(crate) fn check_limit_with_leases(&self, user: &str, more: u64) -> Result<(), Error> {
        let with_leases = more.saturating_add(self.charged_span_bytes(user));
        self.check_limit(user, Resource::DiskBytes, with_leases).map_err(|why| {
            Error::TooLarge(format!("with the expired commits that {user} is still reading, {why}"))
        })
    }

    /// Refuses `user` a further lease while the spans of `sim` pass their share of the disks, if that
    /// user's leases keep several of them.
    fn check_spans_of(&self, sim: &Simulation, user: &str) -> Result<(), Error> {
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
    fn charged_span_bytes(&self, user: &str) -> u64 {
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
    fn excess_span_bytes(&self) -> u64 {
        let free = || self.enrolled_bytes().saturating_sub(self.reserved_bytes(0));
        match self.simulations.footprint().span_bytes {
            bytes if bytes == 0 || self.format() >= Format::V11 => 0,
            bytes => bytes.saturating_sub(free() / SPANS_DIVISOR),
        }
    }

    /// The share of the unreserved disk for a simulation's spans.
    pub(super) fn room_for_spans(&self, sim: &Simulation, usable_bytes: u64) -> u64 {
        let free = usable_bytes.saturating_sub(self.reserved_bytes(0));
        let states = self.simulations.footprint().state_bytes.max(sim.commit_bytes());
        let share = u128::from(free) * u128::from(sim.commit_bytes()) / u128::from(states);
        (share as u64 / SPANS_DIVISOR).max(free / OWN_SPANS_DIVISOR)
    }
}
