//! Writes and reads the catalog.
//!
//! A catalog is named by its owner's term and by an index of the log. So the last name in order is
//! the newest catalog, even if a paused node or a replaced cluster writes an old one.

use std::collections::{BTreeMap, BTreeSet};

use stratus_protocol::ledger::{ArchiveStep, Simulation};
use stratus_protocol::{Iteration, Ledger, Request};

use crate::abandoned::known;
use crate::fault::unless_damaged;
use crate::folder::Folder;
use crate::format::{Catalog, CatalogName, Listing};
use crate::store::Store;
use crate::{Archiver, Fault, Result};

pub(crate) const CATALOGS: &str = "catalogs";

pub(crate) fn stem([term, index]: CatalogName) -> String {
    format!("{term:010}-{index:020}")
}

pub(crate) fn catalog_file(name: CatalogName) -> String {
    format!("{CATALOGS}/{}.json", stem(name))
}

impl Catalog {
    /// The archive's location, and its catalog as of this ledger.
    fn of(ledger: &Ledger) -> Option<(String, Catalog)> {
        let config = ledger.archive.writable()?;
        let listing = |sim: &Simulation| {
            let lineage = sim.listed_watermark()?.lineage.clone();
            let is_continued = lineage.is_continued_by(ledger.author(sim.id));
            let settings = lineage.ends_with_cut().then(|| sim.settings());
            Some((
                ledger.with_public_id(lineage.id).ok()?.name.clone(),
                Listing { lineage, is_continued, settings },
            ))
        };
        let catalog = Catalog {
            state_every: config.state_every,
            last_sim: ledger.last_sim,
            prunings: ledger.archive.prunings,
            released: ledger.archive.released.clone(),
            tokens: ledger.tokens.clone(),
            revoked: ledger.revoked.clone(),
            verdicts: ledger.verdicts.clone(),
            limits: ledger.limits.clone(),
            simulations: ledger.simulations.values().filter_map(listing).collect(),
        };
        Some((config.location.clone(), catalog))
    }

    pub fn histories(&self) -> BTreeSet<String> {
        self.simulations.values().map(|it| it.lineage.history()).collect()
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
}

impl Archiver {
    pub(crate) async fn write_catalog(&self) -> Result<()> {
        self.node.ask(Request::BackgroundSync).await?;
        let look = self.node.look(|it| {
            Ok((
                Catalog::of(it),
                it.epochs.latest(),
                it.index,
                it.archive.deletions.clone(),
                known(it),
            ))
        });
        let (Some((location, mut catalog)), epoch, index, deletions, known) = look.await? else {
            return Ok(());
        };
        let store = self.open(&location).await?;
        let owner = self.hold(&store).await?;
        if owner.epoch != epoch.unwrap_or_default() {
            return Err(Fault::passing("the cluster has just restarted"));
        }
        // A new catalog would hide that older files are missing.
        self.check_not_gone_back(&store).await?;
        let name = [owner.term, index.0];
        // A damaged catalog must not keep a sound one from being written.
        if let Some(newest @ [term, _]) =
            store.newest_catalog_name().await?.filter(|&it| it <= name)
            && let Some(mut old) =
                unless_damaged(store.get_json::<Catalog>(&catalog_file(newest)).await)?
        {
            if catalog.tokens.values().any(|it| old.revoked.contains(&it.hash)) {
                self.node.ask(Request::RevokeAgain(old.revoked)).await?;
                return Box::pin(self.write_catalog()).await;
            }
            catalog.revoked.extend(&old.revoked);
            // A restore has left these out, or a history that the ledger lacks has made them.
            for (name, listing) in old.simulations.clone() {
                if !known.contains_key(&listing.lineage.history()) {
                    store.record_deletion(newest, name, listing).await?;
                }
            }
            if (owner.first_term..owner.term).contains(&term) {
                store.close_term((newest, &mut old), &known).await?;
            }
            catalog.keep_continuations(old, &known);
        }
        store.record_deletions(deletions, owner.term).await?;
        store.put_json(&catalog_file(name), &catalog).await?;
        self.hold(&store).await?;
        store.mark(Some(name)).await?;
        self.node.log(ArchiveStep::CatalogWritten(index, owner.term)).await
    }

    /// The newest commit of each simulation in the archive at `location`. It needs no leader.
    pub async fn newest_commits(&self, location: &str) -> Result<BTreeMap<String, Iteration>> {
        let (store, mut commits) = (self.open(location).await?, BTreeMap::new());
        for (name, listing) in store.newest_catalog().await?.simulations {
            let (folder, _) = Folder::open(store.clone(), listing).await?;
            if let Some(last) = folder.lineage.stretches.checked_sub(1) {
                let end = folder.manifest(last).await?.iterations.end;
                commits.extend(end.checked_sub(1).map(|newest| (name, newest)));
            }
        }
        Ok(commits)
    }

    /// Writes the catalog, if it lacks a change that this node knows of.
    pub async fn update_catalog(&self) -> Result<()> {
        match self.node.look(|ledger| Ok(ledger.archive.is_catalog_due())).await? {
            true => self.write_catalog().await,
            false => Ok(()),
        }
    }
}
