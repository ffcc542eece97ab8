//! Notices that the cluster's voters, or the archive, have been put back from an older copy.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use stratus_protocol::ledger::{ArchiveStep, BEHIND, Comparison, Continuity};
use stratus_protocol::{Error, Index, Ledger, Request};
use tokio::time::sleep;

use crate::catalog::catalog_file;
use crate::fault::unless_damaged;
use crate::folder::Folder;
use crate::format::{Catalog, Listing};
use crate::owner::{Owner, owner_file};
use crate::store::Store;
use crate::{Archiver, Fault, Result};

/// A cluster that has restarted goes on without its archive after this long.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_PERIOD: Duration = Duration::from_millis(500);
const SIMULATIONS_AT_ONCE: usize = 32;

impl Store {
    /// The error for a file that was reported as written, and is missing.
    pub(crate) fn gone_back(&self, file: &str) -> Fault {
        let why = "is missing, as if the archive had gone back. Put the later files back, or run \
                   `stratus archive unset` and choose an empty location";
        self.damaged(file, why)
    }

    /// Whether the newest catalog, or a manifest that it leads to, is of an entry that the ledger lacks.
    async fn is_ahead_of(&self, ledger: &Continuity) -> Result<bool> {
        let Some(name @ [term, index]) = self.newest_catalog_name().await? else {
            return Ok(false);
        };
        let owner = unless_damaged(self.get_json::<Owner>(&owner_file(term)).await)?;
        if owner.is_some_and(|it| ledger.lacks((it.epoch, Index(index)))) {
            return Ok(true);
        }
        let catalog = unless_damaged(self.get_json::<Catalog>(&catalog_file(name)).await)?;
        let listings = catalog.into_iter().flat_map(|it| it.simulations.into_values());
        let is_ahead = |listing: Listing| async move {
            let (folder, _) = Folder::open(self.clone(), listing).await?;
            let Some(last) = folder.lineage.stretches.checked_sub(1) else { return Ok(false) };
            Ok(ledger.lacks(folder.manifest(last).await?.stretch))
        };
        let each = Vec::from_iter(listings.filter(|it| it.is_continued).map(is_ahead));
        let outcomes = stream::iter(each).buffer_unordered(SIMULATIONS_AT_ONCE).map(unless_damaged);
        outcomes.try_any(|it| async move { it == Some(true) }).await
    }
}

impl Archiver {
    /// An error if an earlier epoch has archived what the ledger lacks. The ledger is then told.
    pub(crate) async fn check_not_behind(&self, store: &Store) -> Result<()> {
        let look = self.node.look(|it| Ok((it.index, it.archive.continuity.clone())));
        let (as_of, continuity) = look.await?;
        if !store.is_ahead_of(&continuity).await? {
            return Ok(());
        }
        self.adopt_revocations(store).await?;
        self.node.log(ArchiveStep::Behind { location: store.location().into(), as_of }).await?;
        Err(Error::Conflict(BEHIND.into()).into())
    }

    /// Revokes the tokens that the newest catalog knows to be revoked, and the ledger does not.
    pub(crate) async fn adopt_revocations(&self, store: &Store) -> Result<()> {
        let Some(catalog) = unless_damaged(store.newest_catalog().await)? else { return Ok(()) };
        let unknown = self.node.look(move |it| Ok(&catalog.revoked - &it.revoked)).await?;
        if !unknown.is_empty() {
            self.node.ask(Request::RevokeAgain(unknown)).await?;
        }
        Ok(())
    }

    /// An error if the archive lacks the last files that the cluster has written. A snapshot that
    /// has those has all the earlier ones too.
    pub(crate) async fn check_not_gone_back(&self, store: &Store) -> Result<()> {
        let location = store.location().to_owned();
        let last_written = move |ledger: &Ledger| {
            let lineages = Vec::from_iter(ledger.last_archived_lineages().cloned());
            let is_set = ledger.archive.writable().is_some_and(|it| it.location == location);
            Ok(is_set.then_some((ledger.archive.continuity.last_catalog, lineages)))
        };
        let Some((catalog, lineages)) = self.node.look(last_written).await? else { return Ok(()) };
        let check = |lineage| async move {
            Folder { store: store.clone(), lineage }.check_last_manifest().await
        };
        try_join_all(lineages.into_iter().map(check)).await?;
        match catalog {
            Some(name) if store.newest_catalog_name().await? < catalog => {
                Err(store.gone_back(&catalog_file(name)))
            }
            _ => Ok(()),
        }
    }

    /// Lets the cluster go on if its archive does not answer after a restart.
    pub(crate) async fn limit_comparisons(&self) -> Infallible {
        let comparison = || self.node.look(|it| Ok(it.archive.continuity.comparison));
        loop {
            sleep(POLL_PERIOD).await;
            let Ok(due @ Comparison::Due(since)) = comparison().await else { continue };
            sleep(COMPARISON_TIMEOUT).await;
            if comparison().await.is_ok_and(|it| it == due) && self.is_watcher().await {
                tracing::warn!("the cluster goes on, although it has not read its archive yet");
                self.node.log(ArchiveStep::Unanswered(since)).await.ok();
            }
        }
    }
}
