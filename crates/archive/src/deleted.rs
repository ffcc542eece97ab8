//! The records of the simulations that have left the catalog.
//!
//! A simulation can be undeleted and deleted again. So a record is named by a term and an index of
//! the log, as a catalog is, and a write that arrives late cannot replace a newer one. The names of
//! format 3 have neither, and come first.

use std::collections::BTreeMap;

use futures_util::{StreamExt, TryStreamExt, stream};
use stratus_protocol::ledger::{Deletion, Lineage};

use crate::catalog::stem;
use crate::format::{Catalog, CatalogName, Deleted, Listing, now_s};
use crate::store::Store;
use crate::{Archiver, Result};

const DELETED: &str = "deleted";
const RECORDS_AT_ONCE: usize = 32;

/// What a record's name says.
pub(crate) struct RecordName {
    pub file: String,
    pub history: String,
    /// It sorts the deletions, oldest first.
    moment: String,
}

impl Store {
    /// All records, oldest first.
    pub(crate) async fn deletion_records(&self) -> Result<Vec<RecordName>> {
        let parse = |name: String| {
            let (history, moment) = name.split_once('@').unwrap_or((&name, ""));
            let file = format!("{DELETED}/{name}.json");
            RecordName { file, history: history.into(), moment: moment.into() }
        };
        let mut names = Vec::from_iter(self.list(DELETED, "").await?.into_keys().map(parse));
        names.sort_by(|a, b| a.moment.cmp(&b.moment));
        Ok(names)
    }

    /// The last record of each history that `catalog` neither lists nor has released.
    pub(crate) async fn last_deletions(&self, catalog: &Catalog) -> Result<Vec<RecordName>> {
        let names = self.deletion_records().await?.into_iter().map(|it| (it.history.clone(), it));
        // The record of an undeleted simulation stays, since a bucket may forbid deleting it.
        let (mut newest, listed) = (BTreeMap::from_iter(names), catalog.histories());
        newest.retain(|it, _| {
            !listed.contains(it.as_str()) && !Lineage::named(it).is_among(&catalog.released)
        });
        Ok(newest.into_values().collect())
    }

    /// The record of the simulation with this [folder](Deleted::folder), if it can be undeleted.
    pub(crate) async fn deletion_of(&self, folder: &str) -> Result<Option<Deleted>> {
        let names = self.last_deletions(&self.newest_catalog().await?).await?;
        match names.iter().find(|it| it.history == folder) {
            Some(name) => self.find_json(&name.file).await,
            None => Ok(None),
        }
    }

    pub(crate) async fn record_deletions(&self, deletions: Vec<Deletion>, term: u64) -> Result<()> {
        for Deletion { at, name, lineage, settings } in deletions {
            let listing = Listing { lineage, is_continued: false, settings: Some(settings) };
            self.record_deletion([term, at.0], name, listing).await?;
        }
        Ok(())
    }

    pub(crate) async fn record_deletion(
        &self,
        moment: CatalogName,
        name: String,
        listing: Listing,
    ) -> Result<()> {
        let file = format!("{DELETED}/{}@{}.json", listing.lineage.history(), stem(moment));
        self.put_json(&file, &Deleted { name, deleted_s: now_s(), listing }).await
    }
}

impl Archiver {
    /// The simulations that have been deleted so far and can be undeleted, oldest first.
    pub async fn deleted(&self) -> Result<Vec<Deleted>> {
        self.update_catalog().await?;
        let store = &self.store().await?;
        let names = store.last_deletions(&store.newest_catalog().await?).await?;
        let read = |name: RecordName| async move {
            let found = store.find_dated_json::<Deleted>(&name.file).await;
            // One clock that is behind must not make it old enough to be pruned.
            let dated = |(it, stored_s): (Deleted, f64)| Deleted {
                deleted_s: it.deleted_s.max(stored_s),
                ..it
            };
            found.map(|it| it.map(|it| (name.moment, dated(it))))
        };
        let records = stream::iter(names).map(read).buffered(RECORDS_AT_ONCE);
        let mut deleted =
            Vec::from_iter(records.try_collect::<Vec<_>>().await?.into_iter().flatten());
        deleted.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.deleted_s.total_cmp(&b.1.deleted_s)));
        Ok(deleted.into_iter().map(|it| it.1).collect())
    }
}
