//! Batches that count together or not at all, such as the parts of a large file.
//!
//! The parts collect in a [`Draft`], as an assignment's pieces do, so they are charged, repaired and
//! discarded in the same way. The entry that brings the last part acknowledges them all.

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::assignment::Draft;
use crate::{Booking, Error, Fields, Ledger, NewBatch, ParcelId, SimId, Simulation};

/// A batch's place among those that count together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BatchPart {
    /// Names the draft.
    pub draft: u64,
    /// Tells one attempt from another. A part with another source replaces the draft.
    pub source: u64,
    /// The part's position, from 0.
    pub index: u32,
    /// The number of parts.
    pub count: u32,
}

impl BatchPart {
    /// The same part, with a source that only parts of the same iterations and reach share.
    pub(super) fn booked(self, Booking { at, lifetime, reach, .. }: Booking) -> BatchPart {
        let encoded = postcard::to_stdvec(&(at, lifetime, reach)).expect("numbers can be encoded");
        BatchPart { source: XxHash3_64::oneshot_with_seed(self.source, &encoded), ..self }
    }

    fn draft_id(self) -> String {
        format!("{:016x}", self.draft)
    }
}

impl Simulation {
    /// The parts that have arrived of the same attempt as `part`, in order, with their positions.
    pub(super) fn drafted(
        &self,
        part: Option<BatchPart>,
    ) -> impl Iterator<Item = (&u32, &(ParcelId, NewBatch))> {
        let draft = |part: BatchPart| {
            self.drafts.get(&part.draft_id()).filter(|it| it.source == part.source)
        };
        part.and_then(draft).into_iter().flat_map(|draft| &draft.parts)
    }

    /// Whether `part`, which is new, is the last that its draft lacks.
    fn completes(&self, part: BatchPart) -> bool {
        let others = (0..part.count).filter(|&index| index != part.index);
        self.drafted(Some(part)).map(|(&index, _)| index).eq(others)
    }

    /// Notes that a batch has taken this id, so that no part with the same id is acknowledged later.
    pub(super) fn note_id_in_drafts(&mut self, id: &str) {
        for (_, batch) in self.drafts.values_mut().flat_map(|draft| draft.parts.values_mut()) {
            batch.is_resent |= batch.id == id;
        }
    }
}

impl Ledger {
    /// An error unless the batch `id` can join its draft, and complete it if it is the last.
    pub(super) fn check_part(
        &self,
        sim: &Simulation,
        part: BatchPart,
        id: &str,
    ) -> Result<(), Error> {
        let is_last = sim.completes(part);
        for (_, (parcel, batch)) in sim.drafted(Some(part)) {
            if batch.is_resent || batch.id == id {
                let message = format!("the id of the part {:?} is in use already", batch.id);
                return Err(Error::Conflict(message));
            }
            if is_last {
                self.check_copies(&self.non_draining(&self.parcels[parcel].holders))?;
            }
        }
        Ok(())
    }

    /// Adds a part to its draft. If it is the last, returns all the parts, and ends the draft.
    pub(super) fn add_part(
        &mut self,
        sim: SimId,
        part: BatchPart,
        stored: (ParcelId, NewBatch),
    ) -> Result<Vec<(ParcelId, NewBatch)>, Error> {
        let (id, is_last) = (part.draft_id(), self.simulation(sim)?.completes(part));
        let draft: &mut Draft = self.open_draft(sim, &id, Fields(Vec::new()), part.source)?;
        draft.parts.insert(part.index, stored);
        if !is_last {
            return Ok(Vec::new());
        }
        let parts = std::mem::take(&mut draft.parts);
        self.simulation_mut(sim)?.drafts.remove(&id);
        Ok(parts.into_values().collect())
    }
}
