//! The room of the temporary copies with which expired commits are read from the archive.
//!
//! A copy is a reader's, so it is treated as a [lease](super::lease_room) is. Nothing is reserved for
//! it, it is admitted only into free room, and it is deleted when other work needs that room.

use std::collections::BTreeSet;

use super::disk_space::{MAX_COPIES, RUN_STATES};
use crate::{Definition, Error, Ledger, ParcelId, SimId, Simulation};

impl Error {
    /// Why a copy from the archive was refused, or has failed.
    pub const NO_ROOM_TO_RECALL: &str = "the commit has expired, and the disks have no free room \
        for a copy of it from the archive. An earlier copy is deleted about ten minutes after its \
        last read. Wait for that, delete a tag or a simulation, or add a machine";
}

impl Ledger {
    /// An error unless a new copy fits beside the reservation, the leases and the other copies.
    pub(crate) fn check_room_for_copy(&self, definition: &Definition) -> Result<(), Error> {
        self.check_memory(definition, 0)?;
        let bytes = definition.state_bytes().saturating_mul(MAX_COPIES + RUN_STATES);
        self.check_free_room(bytes.div_ceil(self.copies_wanted() as u64))
    }

    /// An error unless `bytes` more of durable data fit, although no lease or copy gives way.
    pub(crate) fn check_free_room(&self, bytes: u64) -> Result<(), Error> {
        let needed = i128::from(self.leased_copy_bytes()) + i128::from(bytes);
        let refusal = || Error::Expired(Error::NO_ROOM_TO_RECALL.into());
        (needed <= self.unreserved_copy_bytes()).then_some(()).ok_or_else(refusal)
    }

    /// What the runs of all copies take, as bytes of durable data.
    pub(super) fn recalled_run_bytes(&self) -> u64 {
        match self.simulations.footprint().recalled_state_bytes {
            0 => 0,
            bytes => (bytes * RUN_STATES).div_ceil(self.copies_wanted() as u64),
        }
    }

    /// The parcels that only copies keep. A fork of a copy shares them.
    pub(super) fn recalled_parcels(&self) -> BTreeSet<ParcelId> {
        let mut parcels = BTreeSet::from_iter(self.recalled_copies().flat_map(Simulation::parcels));
        for sim in self.simulations.values().filter(|sim| !sim.gives_way) {
            if !parcels.is_empty() {
                sim.parcels().for_each(|parcel| _ = parcels.remove(&parcel));
            }
        }
        parcels
    }

    /// Deletes copies until `bytes` more of durable data fit: first those that nobody is reading,
    /// and the oldest first. Returns their ids.
    pub(super) fn delete_copies_for_room(&mut self, bytes: u64) -> BTreeSet<SimId> {
        let is_in_use = |sim: &Simulation| sim.restoring.is_some() || !sim.leases.is_empty();
        let copies = BTreeSet::from_iter(self.recalled_copies().map(|it| (is_in_use(it), it.id)));
        let mut deleted = BTreeSet::new();
        for (_, id) in copies {
            if self.do_leases_crowd_out(bytes) {
                self.delete(id);
                deleted.insert(id);
            }
        }
        deleted
    }

    fn recalled_copies(&self) -> impl Iterator<Item = &Simulation> {
        self.simulations.values().filter(|sim| sim.gives_way)
    }
}
