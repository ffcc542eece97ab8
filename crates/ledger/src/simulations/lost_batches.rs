//! Takes the rows of a batch again, if a rescue has left its parcel with no holder.
//!
//! The batch keeps its acknowledgment, and only moves to a parcel of its own. So the history and
//! the bits are as if nothing had been lost.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::set_aside::{put_batch, take_batches};
use crate::{Error, Ledger, NodeIncarnation, Parcel, ParcelId, ParcelRef, SimId, Simulation};

/// A stored parcel that has the rows of one lost batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replacement {
    /// The simulation that has the batch.
    pub sim: SimId,
    /// The batch's sequence.
    pub sequence: u64,
    /// The new parcel.
    pub parcel: ParcelId,
    /// The batch's number of observations.
    pub rows: u64,
    /// The nodes that have flushed the parcel.
    pub acked_by: Vec<NodeIncarnation>,
}

impl Ledger {
    /// The sequences of the kept batches whose rows no node holds, if there has been a rescue.
    /// Otherwise their holders are only away, and nobody pays for the search.
    pub fn lost_batches<'a>(&'a self, sim: &'a Simulation) -> impl Iterator<Item = u64> + 'a {
        let cohorts = self.was_rescued().then_some(&sim.cohorts);
        let kept = cohorts.into_iter().flat_map(BTreeMap::values).flatten();
        let lost = kept.filter(|it| self.has_no_holder(it.parcel));
        lost.flat_map(|it| it.sequences.iter().flatten().copied())
    }

    /// As [`Self::lost_batches`], for the assignments that no commit has read yet. Such a one can be
    /// set aside, for another to take its place.
    pub fn lost_assignments<'a>(&'a self, sim: &'a Simulation) -> impl Iterator<Item = u64> + 'a {
        let next = (sim.committed.unwrap_or(0) + 1, 0);
        let waiting = self.was_rescued().then(|| sim.assignments.range(next..));
        let lost = waiting.into_iter().flatten().filter(|(_, assignment)| {
            assignment.pieces.iter().any(|&(_, parcel)| self.has_no_holder(parcel))
        });
        lost.map(|(&(_, sequence), _)| sequence)
    }

    fn has_no_holder(&self, parcel: ParcelId) -> bool {
        self.parcels.get(&parcel).is_some_and(|it| it.holders.is_empty())
    }

    /// Changes nothing unless the batch is still lost.
    pub(crate) fn replace_batch(&mut self, replacement: Replacement) -> Result<(), Error> {
        let Replacement { sim: id, sequence, parcel, rows, acked_by } = replacement;
        let sim = self.simulation(id)?;
        if !self.lost_batches(sim).any(|it| it == sequence) {
            return Ok(());
        }
        let (holders, bytes) =
            (self.upload_holders(parcel, &acked_by)?, sim.definition.parcel_bytes(rows));
        self.upload_bytes += bytes;
        self.parcels.insert(parcel, Parcel { holders, rows, bytes });
        let (sim, mut released) = (self.simulation_mut(id)?, BTreeSet::new());
        let own = ParcelRef { parcel, sequences: vec![Some(sequence)], rows };
        let wanted = BTreeMap::from([(sequence, ())]);
        for (cohort, old) in take_batches(&mut sim.cohorts, &wanted).into_values() {
            put_batch(&mut sim.cohorts, cohort, &own);
            released.insert(old.parcel);
        }
        sim.recount();
        self.drop_unused_parcels(released);
        // A run relies on its cohorts only growing.
        self.restart_runs(self.runs_of(id).map(|(run, _)| run).collect());
        Ok(())
    }
}
