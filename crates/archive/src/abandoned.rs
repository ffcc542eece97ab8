//! Keeps the manifests that a ledger lacks, because it was rescued or has gone back to a backup.
//!
//! Their commits were reported as archived. So the first catalog of a term records them as a
//! deleted simulation: another *branch*, which shares the folder. And while the ledger's simulation
//! has nothing new of its own, each catalog goes on leading to them.

use std::collections::BTreeMap;

use futures_util::{StreamExt, TryStreamExt, stream};
use stratus_protocol::Ledger;
use stratus_protocol::ledger::{Lineage, StretchId};

use crate::Result;
use crate::fault::unless_damaged;
use crate::folder::Folder;
use crate::format::{Catalog, CatalogName, Deleted, Listing};
use crate::store::Store;

const SIMULATIONS_AT_ONCE: usize = 32;

/// What a ledger has of one history.
pub(crate) struct Known {
    lineage: Lineage,
    pending: Option<StretchId>,
    has_news: bool,
}

/// The histories of the ledger's simulations and unrecorded deletions, by name.
pub(crate) fn known(ledger: &Ledger) -> BTreeMap<String, Known> {
    let deleted = ledger.archive.deletions.iter();
    let deleted =
        deleted.map(|it| Known { lineage: it.lineage.clone(), pending: None, has_news: true });
    let living = ledger.simulations.values().filter_map(|sim| {
        let watermark = sim.listed_watermark()?;
        let pending = watermark.pending.as_ref().map(|it| it.id);
        Some(Known { lineage: watermark.lineage.clone(), pending, has_news: sim.has_unarchived() })
    });
    deleted.chain(living).map(|it| (it.lineage.history(), it)).collect()
}

impl Catalog {
    /// Takes from the catalog before it the listings that continue this one's unchanged simulations.
    pub(crate) fn keep_continuations(&mut self, old: Catalog, known: &BTreeMap<String, Known>) {
        let old = old.simulations.into_values().map(|it| (it.lineage.history(), it));
        let mut old = BTreeMap::from_iter(old);
        for own in self.simulations.values_mut() {
            let history = own.lineage.history();
            if let Some(later) = old.remove(&history).filter(|_| !known[&history].has_news)
                && later.lineage.continues(&own.lineage)
            {
                *own = later;
            }
        }
    }
}

impl Store {
    /// Has the last catalog of an earlier term count all its manifests, and records the branches
    /// that the ledger lacks.
    pub(crate) async fn close_term(
        &self,
        (moment, old): (CatalogName, &mut Catalog),
        known: &BTreeMap<String, Known>,
    ) -> Result<()> {
        let mut deleted = self.deleted_since(old, known).await?;
        let deleted = deleted.iter_mut().map(|it| (&it.name, &mut it.listing));
        let each = old.simulations.iter_mut().chain(deleted).filter_map(|(name, listing)| {
            let own = known.get(&listing.lineage.history())?;
            Some(self.close_listing(moment, name, listing, own))
        });
        stream::iter(Vec::from_iter(each)).buffer_unordered(SIMULATIONS_AT_ONCE).try_collect().await
    }

    /// The last records of the histories that the ledger has, and that had left the catalog `old`.
    async fn deleted_since(
        &self,
        old: &Catalog,
        known: &BTreeMap<String, Known>,
    ) -> Result<Vec<Deleted>> {
        let mut deleted = Vec::new();
        for record in self.last_deletions(old).await? {
            if known.contains_key(&record.history) {
                deleted.extend(unless_damaged(self.get_json(&record.file).await)?);
            }
        }
        Ok(deleted)
    }

    async fn close_listing(
        &self,
        moment: CatalogName,
        name: &str,
        listing: &mut Listing,
        own: &Known,
    ) -> Result<()> {
        let counted = listing.lineage.stretches;
        let opened = unless_damaged(Folder::open(self.clone(), listing.clone()).await)?;
        if let Some((Folder { lineage, .. }, settings)) = opened {
            *listing = Listing { lineage, is_continued: false, settings };
        }
        let mut folder = Folder { store: self.clone(), lineage: listing.lineage.clone() };
        if own.pending.is_some() && folder.lineage.stretches == own.lineage.stretches + 1 {
            // After a plain restart, the ledger is about to write the last manifest again.
            let last = unless_damaged(folder.manifest(own.lineage.stretches).await)?;
            folder.lineage.stretches -= u64::from(last.map(|it| it.stretch) == own.pending);
        }
        let Some(branch) = folder.lineage.branch_from(&own.lineage) else { return Ok(()) };
        if folder.lineage.stretches > counted {
            folder.complete().await?;
        }
        let mut abandoned = listing.clone();
        abandoned.lineage.branch = branch;
        // It may have been recorded in an earlier term, and undeleted and continued since.
        let history = abandoned.lineage.history();
        if self.deletion_records().await?.iter().any(|it| it.history == history) {
            return Ok(());
        }
        tracing::warn!(name, history, "the archive has later commits, which can be undeleted");
        self.record_deletion(moment, name.into(), abandoned).await
    }
}
