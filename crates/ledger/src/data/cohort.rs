//! The iterations in which a batch takes part.
//!
//! A batch begins in the first iteration that has not started, or in a later one that its sender
//! has booked. It stays for the model's lifetime, or for a lifetime of its own.

use std::iter::successors;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use stratus_kernel::BatchReach;

use crate::{Ack, BatchPart, Definition, Error, Iteration, ParcelRef, Simulation};

/// The highest first iteration and the longest lifetime that can be booked.
const MAX_BOOKED: u64 = 1 << 48;

/// Identifies the batches that begin together, end together and share a reach. Cohorts of one
/// lifetime are adjacent in this order, so those that are live in an iteration are a range for
/// each lifetime.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cohort {
    /// The batches' own lifetime, or `None` for the model's.
    #[serde(with = "crate::since_format_9")]
    pub lifetime: Option<u64>,
    /// The batches' first iteration.
    pub first: Iteration,
    /// The batches' own reach, or `None` for the model's.
    #[serde(with = "crate::since_format_9")]
    pub reach: Option<BatchReach>,
}

/// The iterations and the reach that a sender asks for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Booking {
    /// The first iteration, or `None` for the first that has not started.
    pub at: Option<Iteration>,
    /// The number of iterations, or `None` for the model's lifetime.
    pub lifetime: Option<u64>,
    /// How far its triggers emit, or `None` for the model's reach.
    pub reach: Option<BatchReach>,
    /// The batch is refused unless there is still room to run to this iteration.
    #[serde(with = "crate::since_format_10")]
    pub room_until: Option<Iteration>,
    /// The batch counts only together with the other parts.
    #[serde(with = "crate::since_format_10")]
    pub part: Option<BatchPart>,
    /// See [`Ack::source`].
    #[serde(with = "crate::since_format_10")]
    pub source: u64,
}

impl Booking {
    /// An error if a number is out of range.
    pub fn check(self) -> Result<(), Error> {
        let is_valid = |it: Option<u64>| it.is_none_or(|it| (1..=MAX_BOOKED).contains(&it));
        match is_valid(self.at) && is_valid(self.lifetime) && is_valid(self.room_until) {
            true => Ok(()),
            false => Err(Error::Invalid("`at` and `lifetime` must be between 1 and 2^48".into())),
        }
    }

    /// Whether the batch that has this acknowledgment fulfils the booking.
    pub fn is_met_by(self, ack: &Ack) -> bool {
        self.at.is_none_or(|at| at == ack.first_iteration)
            && (self.lifetime, self.reach) == (ack.lifetime, ack.reach)
    }
}

impl Ack {
    /// The batch's cohort.
    pub fn cohort(&self) -> Cohort {
        Cohort { lifetime: self.lifetime, first: self.first_iteration, reach: self.reach }
    }
}

impl Definition {
    /// The last iteration in which a cohort takes part.
    pub fn last_iteration(&self, Cohort { lifetime, first, .. }: Cohort) -> Iteration {
        let lifetime = lifetime.or(self.model.lifetime);
        lifetime.map_or(Iteration::MAX, |lifetime| (first - 1).saturating_add(lifetime))
    }

    /// The earliest first iteration of a batch that has this `lifetime` of its own, and takes part
    /// in `iteration`.
    pub(crate) fn earliest_live(&self, lifetime: Option<u64>, iteration: Iteration) -> Iteration {
        lifetime.or(self.model.lifetime).map_or(0, |it| iteration.saturating_sub(it)) + 1
    }
}

impl Simulation {
    /// The cohort that a batch would join now. It is an error if the booked iteration has started,
    /// because that iteration's batches are fixed.
    pub fn cohort_for(
        &self,
        Booking { at, lifetime, reach, .. }: Booking,
    ) -> Result<Cohort, Error> {
        let next = self.started + 1;
        match at.unwrap_or(next) {
            first if first >= next => Ok(Cohort { lifetime, first, reach }),
            first => Err(Error::Conflict(format!(
                "iteration {first} of {:?} has already started, so nothing was taken; the earliest \
                 that can be booked is {next}. To change the past, fork an earlier commit",
                self.name
            ))),
        }
    }

    /// The cohorts that take part in `iteration`, with their batches.
    pub fn live(&self, iteration: Iteration) -> impl Iterator<Item = (Cohort, &[ParcelRef])> {
        self.live_within(iteration..=iteration)
    }

    /// The cohorts that take part in any of `iterations`, with their batches.
    pub fn live_within(
        &self,
        iterations: RangeInclusive<Iteration>,
    ) -> impl Iterator<Item = (Cohort, &[ParcelRef])> {
        let (start, end) = iterations.into_inner();
        self.lifetimes().flat_map(move |lifetime| {
            let first = self.definition.earliest_live(lifetime, start);
            let cohorts = self.cohorts.range(Cohort { lifetime, first, reach: None }..);
            let live =
                cohorts.take_while(move |(it, _)| it.lifetime == lifetime && it.first <= end);
            live.map(|(&cohort, parcel_refs)| (cohort, parcel_refs.as_slice()))
        })
    }

    /// The parcels of the batches that begin in iteration `first`.
    pub fn beginning(&self, first: Iteration) -> impl Iterator<Item = &ParcelRef> {
        self.lifetimes().flat_map(move |lifetime| {
            let [least, most] =
                [None, Some([u8::MAX; 3])].map(|reach| Cohort { lifetime, first, reach });
            self.cohorts.range(least..=most).flat_map(|(_, parcel_refs)| parcel_refs)
        })
    }

    /// The last iteration in which a kept batch or assignment takes part, of those that end.
    pub(crate) fn last_with_input(&self) -> Option<Iteration> {
        let latest = |lifetime| {
            self.cohorts.range(..=Cohort { lifetime, first: Iteration::MAX, reach: None })
        };
        let cohorts = self.lifetimes().filter_map(|lifetime| latest(lifetime).next_back());
        let lasts = cohorts.map(|(&cohort, _)| self.definition.last_iteration(cohort));
        let assigned = self.assignments.keys().next_back().map(|&(iteration, _)| iteration);
        lasts.filter(|&last| last < Iteration::MAX).chain(assigned).max()
    }

    /// The distinct lifetimes of the kept cohorts.
    fn lifetimes(&self) -> impl Iterator<Item = Option<u64>> {
        let from = |lifetime| {
            let mut cohorts = self.cohorts.range(Cohort { lifetime, first: 0, reach: None }..);
            cohorts.next().map(|(cohort, _)| cohort.lifetime)
        };
        successors(from(None), move |lifetime| from(Some(lifetime.unwrap_or(0).checked_add(1)?)))
    }
}
