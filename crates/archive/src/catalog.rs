//! Writes and reads the catalog, and the records of the simulations that have left it.
//!
//! A catalog is named by its owner's term and by an index of the log. So the last name in order is
//! the newest catalog, even if a paused node or a replaced cluster writes an old one.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use stratus_protocol::ledger::{ArchiveStep, EpochId, Simulation};
use stratus_protocol::{Error, Index, Ledger, Request};

use crate::format::{Catalog, CatalogName, Deleted, Listing, now_s};
use crate::store::Store;
use crate::{Archiver, Result};

const CATALOGS: &str = "catalogs";
const DELETED: &str = "deleted";
const RECORDS_AT_ONCE: usize = 32;

fn stem([term, index]: CatalogName) -> String {
    format!("{term:010}-{index:020}")
}

pub(crate) fn catalog_file(name: CatalogName) -> String {
    format!("{CATALOGS}/{}.json", stem(name))
}

pub(crate) fn deleted_file(folder: &str) -> String {
    format!("{DELETED}/{folder}.json")
}

impl Catalog {
    /// The archive's location, and its catalog as of this ledger.
    fn of(ledger: &Ledger) -> Option<(String, EpochId, Index, Catalog)> {
        let config = ledger.archive.writable()?;
        let listing = |sim: &Simulation| {
            let lineage = sim
                .watermark
                .as_ref()
                .filter(|it| sim.restoring.is_none() && !it.awaits_predecessor)?
                .lineage
                .clone();
            let is_continued = lineage.is_continued_by(ledger.author(sim.id));
            Some((
                ledger.with_public_id(lineage.id).ok()?.name.clone(),
                Listing { lineage, is_continued },
            ))
        };
        let catalog = Catalog {
            state_every: config.state_every,
            last_sim: ledger.last_sim,
            prunings: ledger.archive.prunings,
            tokens: ledger.tokens.clone(),
            limits: ledger.limits.clone(),
            simulations: ledger.simulations.values().filter_map(listing).collect(),
        };
        let epoch = ledger.epochs.latest().unwrap_or_default();
        Some((config.location.clone(), epoch, ledger.index, catalog))
    }

    fn folders(&self) -> BTreeSet<&str> {
        self.simulations.values().map(|it| it.lineage.folder.as_str()).collect()
    }
}

impl Store {
    /// The catalogs from `first` on, and when each was written.
    pub(crate) async fn catalogs(
        &self,
        first: Option<CatalogName>,
    ) -> Result<BTreeMap<CatalogName, f64>> {
        let parse = |(name, written_s): (String, f64)| {
            let (term, index) = name.split_once('-')?;
            Some(([term.parse().ok()?, index.parse().ok()?], written_s))
        };
        Ok(self
            .list(CATALOGS, &first.map(stem).unwrap_or_default())
            .await?
            .into_iter()
            .filter_map(parse)
            .collect())
    }

    /// The name of the newest catalog, also if its files have been lost.
    pub(crate) async fn newest_catalog_name(&self) -> Result<Option<CatalogName>> {
        let marked = self.check_marker().await?;
        Ok(self.catalogs(marked).await?.into_keys().next_back().max(marked))
    }

    pub(crate) async fn newest_catalog(&self) -> Result<Catalog> {
        let name = self.newest_catalog_name().await?;
        self.get_json(&catalog_file(name.ok_or_else(|| self.damaged(CATALOGS, "is empty"))?)).await
    }

    /// Records the simulations that the newest catalog lists and that `next` does not.
    async fn record_deletions(&self, newest: CatalogName, next: &Catalog) -> Result<()> {
        let previous: Catalog = match self.get_json(&catalog_file(newest)).await {
            // A damaged catalog must not keep a sound one from being written.
            Err(Error::Invalid(damage)) => {
                tracing::warn!(damage, "simulations that were just deleted cannot be undeleted");
                return Ok(());
            }
            previous => previous?,
        };
        let kept = next.folders();
        for (name, listing) in previous.simulations {
            let deleted = Deleted { name, deleted_s: now_s(), listing };
            if !kept.contains(deleted.folder()) {
                self.put_json(&deleted_file(deleted.folder()), &deleted).await?;
            }
        }
        Ok(())
    }
}

impl Archiver {
    pub(crate) async fn write_catalog(&self) -> Result<()> {
        self.node.ask(Request::BackgroundSync).await?;
        let Some((location, epoch, index, catalog)) =
            self.node.look(|it| Ok(Catalog::of(it))).await?
        else {
            return Ok(());
        };
        let store = self.open(&location).await?;
        let name = [self.term_of(&store, epoch).await?, index.0];
        if let Some(newest) = store.newest_catalog_name().await?.filter(|&it| it < name) {
            store.record_deletions(newest, &catalog).await?;
        }
        store.put_json(&catalog_file(name), &catalog).await?;
        self.check_owner(&store).await?;
        store.mark(Some(name)).await?;
        self.node.log(ArchiveStep::CatalogWritten(index)).await
    }

    /// The simulations that have left the catalog and have not been pruned, oldest first.
    pub async fn deleted(&self) -> Result<Vec<Deleted>> {
        let store = &self.store().await?;
        let catalog = store.newest_catalog().await?;
        // The record of an undeleted simulation stays, since a bucket may forbid deleting it.
        let (mut folders, listed) = (store.list(DELETED, "").await?, catalog.folders());
        folders.retain(|folder, _| !listed.contains(folder.as_str()));
        let read = |folder: String| async move { store.find_json(&deleted_file(&folder)).await };
        let records = stream::iter(folders.into_keys()).map(read).buffered(RECORDS_AT_ONCE);
        let records: Vec<Option<Deleted>> = records.try_collect().await?;
        let mut deleted = Vec::from_iter(records.into_iter().flatten());
        deleted.sort_by(|a, b| a.deleted_s.total_cmp(&b.deleted_s));
        Ok(deleted)
    }
}
