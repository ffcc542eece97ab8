//! Limits the parcels that requests for rows keep in memory while they are served.
//!
//! Every runner asks a holder for the same parcels at about the same time, so each counts once.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use super::settings::LOADED_PARCELS_DIVISOR;
use crate::ledger::{Definition, ParcelRef};
use crate::{MemoryPool, MemoryUse, ParcelId};

/// The memory of each parcel that some request keeps.
#[derive(Default)]
pub(super) struct LoadedParcels(RefCell<BTreeMap<ParcelId, Weak<u64>>>);

impl LoadedParcels {
    /// Counts `parcels` until the guard is dropped. `None` if they do not fit beside the others.
    pub fn try_keep(
        &self,
        pool: &MemoryPool,
        definition: &Definition,
        parcels: &[ParcelRef],
    ) -> Option<impl Sized + use<>> {
        let (mut kept, (row_bytes, _)) = (self.0.borrow_mut(), definition.row_memory_bytes());
        kept.retain(|_, bytes| bytes.strong_count() > 0);
        let before: u64 = kept.values().filter_map(Weak::upgrade).map(|bytes| *bytes).sum();
        let mut after = before;
        let guard = Vec::from_iter(parcels.iter().map(|&ParcelRef { parcel, rows, .. }| {
            kept.get(&parcel).and_then(Weak::upgrade).unwrap_or_else(|| {
                let bytes = Rc::new(rows * row_bytes);
                kept.insert(parcel, Rc::downgrade(&bytes));
                after += *bytes;
                bytes
            })
        }));
        // The other half of what is free is for the rows and states of this node's own blocks.
        let free = (pool.available_bytes() + before) / 2;
        let most = free.min(pool.limit_bytes() / LOADED_PARCELS_DIVISOR);
        (after <= most.max(pool.max_bytes(MemoryUse::Loads)).max(before)).then_some(guard)
    }
}
