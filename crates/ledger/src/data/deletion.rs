//! Deletes a simulation, and drops the parcels that no simulation uses any more.

use std::collections::BTreeSet;

use crate::{Ledger, ParcelId, SimId, Simulation};

impl Ledger {
    pub(crate) fn delete(&mut self, sim: SimId) {
        let Some(deleted) = self.simulations.remove(&sim) else { return };
        self.note_deletion(&deleted);
        deleted.succession.predecessors.iter().for_each(|&it| self.delete(it));
        self.archive.restored_ids.retain(|_, restored| *restored != sim);
        self.runs.remove_if(sim, |_| true);
        self.release_fork_base(&deleted);
        self.drop_ended_pending_forks();
        if deleted.is_counted_in_full() {
            self.pass_on_segments(&deleted);
        }
        self.drop_unused_parcels(deleted.parcels().collect());
        self.drop_unused_files();
    }

    /// Drops the `released` parcels that no simulation uses any more.
    pub(crate) fn drop_unused_parcels(&mut self, mut released: BTreeSet<ParcelId>) {
        let mut used = self.simulations.values().flat_map(Simulation::parcels);
        while !released.is_empty()
            && let Some(parcel) = used.next()
        {
            released.remove(&parcel);
        }
        drop(used);
        released.into_iter().for_each(|parcel| self.drop_parcel(parcel));
        self.recount_leased_parcels();
    }

    pub(crate) fn drop_parcel(&mut self, parcel: ParcelId) {
        self.upload_bytes -= self.parcels.remove(&parcel).map_or(0, |parcel| parcel.bytes);
    }
}
