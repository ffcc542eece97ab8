//! Copies a simulation's batch and commit tables to the archive, and serves their pages back.
//!
//! An index only repeats what the manifests say. With none, a restore reads all of those instead.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use stratus_protocol::ledger::{ArchiveStep, HistoryIndex, ParcelId, RestoreStep, Segment};
use stratus_protocol::{ArchiveRequest, Request, SimId};
use tokio::time::sleep;

use crate::fault::unless_damaged;
use crate::folder::Folder;
use crate::store::{Store, copies};
use crate::{Archiver, Fault, RETRY_PAUSE, Result};

/// An index is written after this many stretches.
pub(crate) const INDEX_STRETCHES: u64 = 32;
const FILES_AT_ONCE: usize = 16;
/// Pruning keeps this many, so a restore that has just chosen one still finds it.
const KEPT_INDEXES: usize = 2;

/// How many of so many stretches an index can cover.
pub(crate) fn indexable(stretches: u64) -> u64 {
    stretches / INDEX_STRETCHES * INDEX_STRETCHES
}

/// The paths of an archived segment's pages. The last is written last, and deleted first.
pub(crate) fn pages(segment: &Segment) -> impl DoubleEndedIterator<Item = String> {
    (0..segment.pages).filter_map(|page| segment.archived_page(page))
}

impl Store {
    async fn has_segment(&self, segment: &Segment) -> Result<bool> {
        let last = pages(segment).next_back().unwrap_or_default();
        Ok(unless_damaged(self.get_page(&last).await)?.is_some())
    }
}

impl Folder {
    /// The path of the newest sound index, and as much of it as belongs to this history.
    pub async fn newest_index(&self) -> Result<Option<(String, HistoryIndex)>> {
        for multiple in (1..=self.lineage.stretches / INDEX_STRETCHES).rev() {
            let number = multiple * INDEX_STRETCHES - 1;
            let Some(index) = unless_damaged(self.index(number).await)? else { continue };
            let checks = index.tables.segments().map(|it| self.store.has_segment(it));
            if !try_join_all(Vec::from_iter(checks)).await?.contains(&false) {
                return Ok(Some((self.index_path(number), index)));
            }
        }
        Ok(None)
    }

    /// Finishes the writing of the newest index, whose cluster may have been lost in the middle.
    pub async fn complete_index(&self) -> Result<()> {
        let Some((file, _)) = self.newest_index().await? else { return Ok(()) };
        self.store.complete(&file).await
    }

    async fn index(&self, number: u64) -> Result<HistoryIndex> {
        self.through(number, self.store.get_json(&self.index_path(number)).await?).await
    }

    /// Ends an index with a stretch. Its writer and its reader both do this, so all that is left
    /// is in both their histories.
    async fn through(&self, number: u64, mut index: HistoryIndex) -> Result<HistoryIndex> {
        let manifest = self.manifest(number).await?;
        index.truncate(manifest.iterations.end, manifest.sequences.end);
        Ok(index)
    }

    /// Deletes the indexes that were written before `before_s`, and the segments of those alone.
    pub async fn prune_indexes(&self, before_s: f64) -> Result<()> {
        let mut listed = Vec::from_iter(self.store.list(&self.path("indexes"), "").await?);
        listed.sort_by(|a, b| a.1.total_cmp(&b.1));
        let old = listed.partition_point(|(_, written_s)| *written_s < before_s);
        let old = old.min(listed.len().saturating_sub(KEPT_INDEXES));
        if old == 0 {
            return Ok(());
        }
        let path = |(name, _)| self.path(&format!("indexes/{name}.json"));
        let mut files = Vec::from_iter(listed.into_iter().map(path));
        let kept = self.segments_of(files.split_off(old)).await?;
        let mut spared = BTreeSet::from_iter(kept.into_iter().map(|it| it.archived_at));
        for segment in self.segments_of(files.clone()).await? {
            if spared.insert(segment.archived_at.clone())
                && let Some((last, folder)) =
                    pages(&segment).next_back().zip(segment.archived_at.as_ref())
            {
                self.store.delete(copies(&last).into()).await?;
                while !self.store.delete_some(folder).await? {}
            }
        }
        self.store.delete(files.iter().flat_map(|file| copies(file)).collect()).await
    }

    async fn segments_of(&self, indexes: Vec<String>) -> Result<Vec<Segment>> {
        let read = |file: String| async move {
            let index: Option<HistoryIndex> = unless_damaged(self.store.get_json(&file).await)?;
            Ok(index.map(|it| Vec::from_iter(it.tables.segments().cloned())).unwrap_or_default())
        };
        stream::iter(indexes).map(read).buffered(FILES_AT_ONCE).try_concat().await
    }
}

impl Archiver {
    /// Writes the index that is due. If a segment is merged meanwhile, it stays due.
    pub(crate) async fn write_index(&self, sim: SimId) -> Result<()> {
        let look = self.node.look(move |ledger| {
            let (sim, epoch) = (ledger.simulation(sim)?, ledger.author(sim).epoch);
            Ok(sim.watermark.as_ref().map(|it| (it.lineage.clone(), sim.history_index(), epoch)))
        });
        let Some((lineage, index, epoch)) = look.await? else { return Ok(()) };
        let stretches = indexable(lineage.stretches);
        let Some(number) = stretches.checked_sub(1) else { return Ok(()) };
        let folder = Folder { store: self.store().await?, lineage };
        self.hold(&folder.store).await?;
        let mut index = folder.through(number, index).await?;
        for segment in Vec::from_iter(index.tables.segments_mut()) {
            let file = segment.file;
            let ParcelId { origin, serial } = file.0;
            let name = format!("segments/{:016x}-{origin}-{serial}", epoch.0);
            segment.archived_at = Some(folder.path(&name));
            if let Err(error) = self.write_segment(&folder.store, segment).await {
                let is_kept = self.node.look(move |it| Ok(it.files.contains_key(&file))).await?;
                return if is_kept { Err(error) } else { Ok(()) };
            }
        }
        self.hold(&folder.store).await?;
        folder.store.put_json(&folder.index_path(number), &index).await?;
        self.node.log(ArchiveStep::Indexed { sim, stretches }).await
    }

    async fn write_segment(&self, store: &Store, segment: &Segment) -> Result<()> {
        if store.has_segment(segment).await? {
            return store.complete(&pages(segment).next_back().unwrap_or_default()).await;
        }
        let copy = |page: u32| async move {
            let (file, number) = segment.locate(page);
            let read = Request::Archive(ArchiveRequest::ReadPage(file, number));
            let path = segment.archived_page(page).expect("the segment has its folder");
            store.put_page(&path, &self.node.bytes(read).await?).await
        };
        let last = segment.pages - 1;
        stream::iter(0..last).map(copy).buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;
        copy(last).await
    }

    /// Reads the pages that this node's lookups want from the archive, for ever.
    pub(crate) async fn supply_pages(self: Arc<Self>) {
        let supply = |()| async {
            if self.supply_page().await.is_err() {
                sleep(RETRY_PAUSE).await;
            }
        };
        stream::repeat(()).for_each_concurrent(FILES_AT_ONCE, supply).await;
    }

    /// Tells the restores that are fetching a page that waiting will not help.
    async fn report_page(&self, path: String, fault: &Fault) -> Result<()> {
        let step = match fault {
            Fault::Damaged(_) => RestoreStep::DropIndex,
            Fault::Refused(why) => RestoreStep::Fail(why.clone()),
            Fault::Other(_) => return Ok(()),
        };
        let waiting = self.node.look(move |ledger| {
            let has_it =
                |it: &Segment| it.archived_at.as_deref() == path.rsplit_once('/').map(|it| it.0);
            let sims = ledger.simulations.values().filter(|sim| sim.restoring.is_some());
            Ok(Vec::from_iter(sims.filter(|sim| sim.segments().any(has_it)).map(|sim| sim.id)))
        });
        for sim in waiting.await? {
            self.node.log_restore(sim, step.clone()).await?;
        }
        Ok(())
    }

    /// An error if the store does not give the segments that a restore is waiting for.
    pub(crate) async fn watch_fetching(&self, sim: SimId) -> Result<()> {
        sleep(RETRY_PAUSE).await;
        let first = self.node.look_at(sim, |sim| sim.segments().flat_map(pages).next()).await?;
        let Some(page) = first else { return Ok(()) };
        unless_damaged(self.store().await?.get_page(&page).await).map(drop)
    }

    async fn supply_page(&self) -> Result<()> {
        let path = self.node.bytes(Request::Archive(ArchiveRequest::AwaitWantedPage)).await?;
        let path = String::from_utf8_lossy(&path).into_owned();
        let page = async { self.store().await?.get_page(&path).await }.await;
        if let Err(fault) = &page {
            self.report_page(path.clone(), fault).await?;
        }
        let page = page.inspect_err(|error| tracing::warn!(%error, "old history cannot be read"));
        self.node.ask(Request::Archive(ArchiveRequest::SupplyPage(path, page.ok()))).await.map(drop)
    }
}
