//! Sets the cluster's archive, and writes and reads its catalog.
//!
//! A catalog is named `RANK-EPOCH-INDEX`. An epoch that writes its first catalog takes the next
//! rank, so the last name in order is the newest catalog, even if a paused node writes an old one.

use stratus_protocol::ledger::{ArchiveConfig, ArchiveStep, EpochId};
use stratus_protocol::{Error, Ledger, Request};

use crate::format::Catalog;
use crate::store::Store;
use crate::{Archiver, Result};

const CATALOGS: &str = "catalogs";

/// A catalog's rank, epoch and index of the log.
type CatalogName = [u64; 3];

fn file_of([rank, epoch, index]: CatalogName) -> String {
    format!("{CATALOGS}/{rank:08x}-{epoch:016x}-{index:016x}.json")
}

impl Store {
    async fn catalogs(&self) -> Result<Vec<CatalogName>> {
        let parse = |name: &String| {
            let numbers = name.split('-').map(|it| u64::from_str_radix(it, 16).ok());
            numbers.collect::<Option<Vec<_>>>()?.try_into().ok()
        };
        Ok(self.list(CATALOGS).await?.iter().filter_map(parse).collect())
    }

    /// The newest catalog, and the epoch that wrote it.
    pub(crate) async fn newest_catalog(&self) -> Result<(Catalog, EpochId)> {
        let rank = self.check_marker().await?;
        let newest = self.catalogs().await?.into_iter().max().filter(|name| name[0] >= rank);
        let missing = || self.damaged(&format!("{CATALOGS}/{rank:08x}-*.json"), "is missing");
        let name = newest.ok_or_else(missing)?;
        Ok((self.get_json(&file_of(name)).await?, EpochId(name[1])))
    }
}

impl Archiver {
    /// Prepares a location for [`Request::SetArchive`]. Another cluster's archive is refused,
    /// because this cluster's catalog would hide that cluster's simulations.
    pub async fn prepare(&self, config: &ArchiveConfig) -> Result<()> {
        let (store, location) = (self.open(&config.location).await?, &config.location);
        let present = self.node.look(|ledger| Ok(ledger.archive.config.clone())).await?;
        if present.is_some_and(|present| present.location == *location) {
            return Ok(());
        }
        if !store.catalogs().await?.is_empty() {
            return Err(Error::Conflict(format!(
                "{location} already holds an archive; restore it, or choose an empty location"
            )));
        }
        store.mark(0).await
    }

    pub(crate) async fn write_catalog(&self) -> Result<()> {
        self.node.ask(Request::BackgroundSync).await?;
        let Some((location, epoch, index, catalog)) = self.node.look(|it| Ok(of(it))).await? else {
            return Ok(());
        };
        let store = self.open(&location).await?;
        let marked = store.check_marker().await?;
        let all = store.catalogs().await?;
        let own = Vec::from_iter(all.iter().copied().filter(|name| name[1] == epoch));
        let next_rank = all.iter().map(|name| name[0] + 1).fold(marked, u64::max);
        let name = [own.iter().map(|name| name[0]).max().unwrap_or(next_rank), epoch, index.0];
        store.put_json(&file_of(name), &catalog).await?;
        if store.check_marker().await? < name[0] {
            store.mark(name[0]).await?;
        }
        for older in own.into_iter().filter(|&other| other < name) {
            store.delete(&file_of(older)).await?;
        }
        self.node.log(ArchiveStep::CatalogWritten(index)).await
    }
}

fn of(ledger: &Ledger) -> Option<(String, u64, stratus_protocol::Index, Catalog)> {
    let ArchiveConfig { location, state_every, .. } = ledger.archive.writable()?.clone();
    let simulations = ledger
        .simulations
        .values()
        .filter_map(|sim| Some((sim.name.clone(), sim.watermark.as_ref()?.lineage.clone())));
    let (tokens, limits) = (ledger.tokens.clone(), ledger.limits.clone());
    let catalog = Catalog { state_every, tokens, limits, simulations: simulations.collect() };
    Some((location, ledger.epochs.latest().unwrap_or_default().0, ledger.index, catalog))
}
