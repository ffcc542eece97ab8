//! Lists the records for a rescue, which judges them by another node's ledger.

use stratus_grid::Digest;

use super::Catalog;
use crate::{Index, Name};

/// The flushed records of one node.
pub struct StoredRecords {
    /// Each record with its digest, and the index at which it was stored. One that was not
    /// recomputed is also listed with no digest, since it counts where the ledger has none.
    pub records: Vec<(Name, Option<Digest>, Index)>,
    /// Whether the deferred records are included.
    pub is_complete: bool,
}

impl Catalog {
    pub fn stored_records(&self) -> StoredRecords {
        let mut records = Vec::new();
        for (name, entry) in self.records().filter(|(_, entry)| entry.is_flushed()) {
            let label = &entry.label;
            records.push((name, Some(label.summary.digest), label.stored_at));
            records.extend((!label.is_recomputed).then_some((name, None, label.stored_at)));
        }
        StoredRecords { records, is_complete: self.is_complete() }
    }
}
