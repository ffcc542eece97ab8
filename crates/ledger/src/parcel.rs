//! Batches, and the parcels that hold them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Holders, Ledger, Outcome, Simulation, Witness};
use crate::{Applied, Error, Iteration, ParcelId, SimId};

/// A batch's acknowledgment, which never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    /// Its place among the simulation's batches.
    pub sequence: u64,
    /// The first iteration that it takes part in.
    pub first_iteration: Iteration,
    /// Its number of observations.
    pub rows: u32,
    /// A hash of its values, which tells a batch that is sent again from another with its id.
    pub fingerprint: u64,
}

/// A parcel that is kept.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parcel {
    /// Who holds it.
    pub holders: Holders,
    /// Its number of observations.
    pub rows: u64,
}

/// The batches of a parcel that one simulation takes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Portion {
    /// The parcel.
    pub parcel: ParcelId,
    /// For each batch in the parcel, its sequence; `None` if it was resent or is left out.
    pub sequences: Vec<Option<u64>>,
    /// The parcel's number of observations.
    pub rows: u64,
}

/// A parcel that has been stored, to be recorded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The simulation that takes its batches.
    pub sim: SimId,
    /// The parcel.
    pub parcel: ParcelId,
    /// Each batch's id, number of rows and fingerprint.
    pub batches: Vec<(String, u32, u64)>,
    /// The nodes that have flushed it.
    pub witnesses: Vec<Witness>,
}

impl Ledger {
    /// Whether `parcel` might yet be recorded. Until it cannot, its holders must keep it.
    pub fn is_uploading(&self, parcel: ParcelId) -> bool {
        let origin = self.members.iter().find(|member| member.incarnation == parcel.origin);
        !self.has_begun(parcel.origin)
            || origin
                .is_some_and(|member| member.is_alive() && parcel.serial >= member.uploads_from)
    }

    /// Refuses data whose holders have not all lasted until it could be recorded.
    pub(super) fn check_copies(&self, holders: &Holders) -> Result<(), Error> {
        match holders.len() >= self.copies_wanted() {
            true => Ok(()),
            false => Err(Error::Unavailable("a node was lost while storing this; resend".into())),
        }
    }

    pub(super) fn record(&mut self, manifest: Manifest) -> Outcome {
        let Manifest { sim, parcel, batches, witnesses } = manifest;
        let simulation = self.simulation(sim)?;
        if batches.iter().all(|(id, ..)| simulation.batches.contains_key(id)) {
            return Ok(Applied::Done);
        }
        simulation.check_running()?;
        let holders =
            if self.is_uploading(parcel) { self.vouch(&witnesses) } else { Holders::new() };
        self.check_copies(&holders)?;
        let rows = batches.iter().map(|&(_, rows, _)| u64::from(rows)).sum();
        self.parcels.insert(parcel, Parcel { holders, rows });
        let simulation = self.simulation_mut(sim)?;
        let sequences = batches.into_iter().map(|batch| simulation.admit(batch)).collect();
        let cohort = simulation.cohorts.entry(simulation.started + 1).or_default();
        cohort.push(Portion { parcel, sequences, rows });
        Ok(Applied::Done)
    }
}

impl Simulation {
    /// Gives a batch its sequence, unless its id is known.
    fn admit(&mut self, (id, rows, fingerprint): (String, u32, u64)) -> Option<u64> {
        if self.batches.contains_key(&id) {
            return None;
        }
        let ack = Ack {
            sequence: self.next_sequence,
            first_iteration: self.started + 1,
            rows,
            fingerprint,
        };
        self.next_sequence += 1;
        self.batches.insert(id, ack);
        Some(ack.sequence)
    }

    /// Takes over the batches that the parent had at the fork's first commit, but for those in
    /// `without`. Which ones the parent has got since depends on the time, so they are optional.
    pub(crate) fn inherit(&mut self, parent: &Simulation, without: &[String], later: bool) {
        let left_out: BTreeSet<u64> =
            without.iter().map(|id| parent.batches[id].sequence).collect();
        let from = self.base.iteration;
        let is_inherited = |first: Iteration| later || first <= from;
        self.next_sequence = parent.next_sequence;
        self.batches = parent.batches.clone();
        self.batches.retain(|_, ack| {
            is_inherited(ack.first_iteration) && !left_out.contains(&ack.sequence)
        });
        self.cohorts = parent.cohorts.clone();
        self.cohorts.retain(|&first, _| {
            is_inherited(first) && parent.definition.last_iteration(first) > from
        });
        for sequence in self.cohorts.values_mut().flatten().flat_map(|p| &mut p.sequences) {
            sequence.take_if(|sequence| left_out.contains(sequence));
        }
    }
}
