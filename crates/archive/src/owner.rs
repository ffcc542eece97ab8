//! Decides which cluster may write to an archive.
//!
//! The owner is the epoch in the record with the highest *term*. A record is made by a conditional
//! write, so each term has one owner. A cluster may write while the owner is an epoch of its own
//! history, and each new epoch takes the next term. So of two histories that diverge, one loses the
//! archive. A restore takes the next term, unless the cluster with the last one answers (`liveness`).
//!
//! A ledger that was rescued, or has gone back to a backup, may count on files that were pruned
//! since. So a term is used only if the catalog before it counts no pruning that the ledger lacks.
//!
//! A node checks the owner after it has written a file, and before it reports the file. A restore
//! reads after it has become the owner. So it finds all that was ever reported as archived.

use std::num::NonZeroU64;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratus_protocol::ledger::{ArchiveConfig, ArchiveMode, ArchiveStep, EpochId};
use stratus_protocol::{Error, Iteration, Request, Requester};

use crate::catalog::catalog_file;
use crate::fault::unless_damaged;
use crate::format::Catalog;
use crate::store::{MARKER_FILE, Store};
use crate::{Archiver, Fault, Result};

pub(crate) const OWNERS: &str = "owners";
/// How long a request for the status waits for the owner's record.
const OWNER_TIMEOUT: Duration = Duration::from_secs(2);
/// What is said of an archive that a history which the ledger lacks has pruned.
pub const OUTDATED: &str = "has been pruned since this cluster's backup or rescued ledger, and may \
    lack what the cluster counts on. Restore it on a new cluster, or run `stratus archive unset` and \
    choose an empty location";

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Owner {
    pub term: u64,
    pub epoch: EpochId,
    /// The term in which the owner's cluster set or restored the archive.
    pub first_term: u64,
    /// The id of the owner's cluster. Earlier releases did not record it.
    #[serde(default)]
    cluster: Option<NonZeroU64>,
}

pub(crate) fn owner_file(term: u64) -> String {
    format!("{OWNERS}/{term:010}.json")
}

impl Store {
    /// The highest term, also if its record has been lost.
    pub(crate) async fn term(&self) -> Result<u64> {
        self.term_since(self.marked_term().await?).await
    }

    /// A term that has a catalog.
    async fn marked_term(&self) -> Result<Option<u64>> {
        Ok(self.check_marker().await?.map(|[term, _]| term))
    }

    async fn term_since(&self, marked: Option<u64>) -> Result<u64> {
        let marked = marked.unwrap_or(0);
        let listed = self.list(OWNERS, &format!("{marked:010}")).await?;
        Ok(listed.keys().filter_map(|it| it.parse().ok()).fold(marked, u64::max))
    }

    /// The owner, and whether it is known to have written a catalog.
    async fn owner(&self) -> Result<(Owner, bool)> {
        let marked = self.marked_term().await?;
        let term = self.term_since(marked).await?;
        Ok((self.get_json(&owner_file(term)).await?, marked == Some(term)))
    }

    /// Makes `owner` the owner, unless another has taken its term. It is safe to repeat.
    async fn claim(&self, owner: Owner) -> Result<Owner> {
        let is_made = self.create_json(&owner_file(owner.term), &owner).await?;
        if is_made { Ok(owner) } else { Err(self.taken()) }
    }

    /// An error unless the location has only hidden files, and what an interrupted `set` leaves.
    async fn check_empty(&self) -> Result<()> {
        let mut names = self.top().await?;
        let is_marked = names.iter().any(|it| it.starts_with(MARKER_FILE));
        names.retain(|it| !it.starts_with('.') && !it.starts_with(MARKER_FILE));
        match names.iter().find(|it| ![OWNERS, "lost+found"].contains(&it.as_str())) {
            None => Ok(()),
            Some(_) if is_marked => Err(self.taken()),
            Some(name) => {
                let location = self.location();
                let message =
                    format!("{location} is not empty: it has {name:?}; choose an empty location");
                Err(Error::Conflict(message).into())
            }
        }
    }

    fn taken(&self) -> Fault {
        let location = self.location();
        Error::Conflict(format!(
            "{location} already holds an archive that is not this cluster's to write; restore it \
             on a new cluster, or choose an empty location"
        ))
        .into()
    }
}

impl Archiver {
    async fn epoch(&self) -> Result<EpochId> {
        self.node.look(|ledger| Ok(ledger.epochs.latest().unwrap_or_default())).await
    }

    /// The record with which the present epoch would have this term.
    async fn as_owner(&self, term: u64, first_term: u64) -> Result<Owner> {
        Ok(Owner {
            term,
            epoch: self.epoch().await?,
            first_term,
            cluster: self.node.0.cluster_id(),
        })
    }

    async fn is_own(&self, Owner { epoch, .. }: Owner) -> Result<bool> {
        self.node.look(move |ledger| Ok(ledger.epochs.includes(Some(epoch)))).await
    }

    /// Whether this cluster has taken the archive, as a restore that is not read-only has.
    pub(crate) async fn owns(&self, store: &Store) -> Result<bool> {
        match unless_damaged(store.owner().await)? {
            Some((owner, _)) => self.is_own(owner).await,
            None => Ok(false),
        }
    }

    /// As [`Store::owner`]. If the archive is lost, the ledger is told.
    async fn read_owner(&self, store: &Store) -> Result<(Owner, bool)> {
        let found @ (owner, _) = store.owner().await?;
        if !self.is_own(owner).await? {
            // The replica may only have lacked a new epoch.
            self.node.ask(Request::Sync).await?;
            let as_of = self.node.look(|ledger| Ok(ledger.index)).await?;
            if !self.is_own(owner).await? {
                self.adopt_revocations(store).await?;
                let location = store.location().into();
                let step = match owner.cluster == self.node.0.cluster_id() {
                    true => ArchiveStep::Behind { location, as_of },
                    false => ArchiveStep::OwnedBy { location, owner: owner.epoch },
                };
                self.node.log(step).await?;
            }
        }
        Ok(found)
    }

    /// Lets a cluster with nothing to write notice that it has lost its archive, or that the archive
    /// has gone back. A store that gives no answer says nothing about that.
    pub async fn check_owner(&self) {
        let check = async {
            let look = self.node.look(|it| Ok(it.archive.writable().map(|it| it.location.clone())));
            let Some(location) = look.await? else { return Ok(()) };
            let store = self.open(&location).await?;
            let (owned, kept) =
                tokio::join!(self.read_owner(&store), self.check_not_gone_back(&store));
            if let Err(Fault::Damaged(why)) = kept {
                self.node.log(ArchiveStep::GoneBack(why)).await?;
            }
            owned.map(drop)
        };
        if let Ok(Err(error)) = tokio::time::timeout(OWNER_TIMEOUT, check).await {
            tracing::debug!(%error, "the archive's owner cannot be read");
        }
    }

    /// The record with which the present epoch may write. It takes the next term if it has none
    /// yet. If the archive is lost, the ledger is told, and the cluster stops writing.
    pub(crate) async fn hold(&self, store: &Store) -> Result<Owner> {
        let (owner, has_catalog) = self.read_owner(store).await?;
        match self.is_own(owner).await? {
            true if has_catalog && owner.epoch == self.epoch().await? => Ok(owner),
            true => {
                if owner.epoch != self.epoch().await? {
                    self.check_not_behind(store).await?;
                }
                self.succeed(&Requester::CLUSTER, store, owner).await
            }
            false => Err(store.taken()),
        }
    }

    /// Takes the term after that of `last`, unless this epoch has that one. `last` can go on
    /// pruning until then, so the check is made again.
    async fn succeed(&self, requester: &Requester, store: &Store, last: Owner) -> Result<Owner> {
        let epoch = self.epoch().await?;
        self.check_prunings(store, last, epoch).await?;
        if last.epoch == epoch {
            // The node that claimed it may have stopped before it wrote the second copy.
            return store.put_json(&owner_file(last.term), &last).await.map(|()| last);
        }
        let next = Owner { epoch, ..self.as_owner(last.term + 1, last.first_term).await? };
        let owner = self.claim_for(requester, store, next).await?;
        self.check_prunings(store, owner, epoch).await.map(|()| owner)
    }

    /// An error if an earlier epoch of this cluster has pruned more than the ledger knows of.
    async fn check_prunings(&self, store: &Store, owner: Owner, epoch: EpochId) -> Result<()> {
        let earlier = owner.first_term..owner.term + u64::from(owner.epoch != epoch);
        let name = store.newest_catalog_name().await?.filter(|[term, _]| earlier.contains(term));
        let Some(name) = name else { return Ok(()) };
        let catalog = unless_damaged(store.get_json::<Catalog>(&catalog_file(name)).await)?;
        let prunings = catalog.map_or(0, |it| it.prunings);
        if prunings <= self.node.look(|ledger| Ok(ledger.archive.prunings)).await? {
            return Ok(());
        }
        self.adopt_revocations(store).await?;
        let location = store.location();
        self.node.log(ArchiveStep::PrunedBefore { location: location.into(), prunings }).await?;
        Err(Error::Conflict(format!("{location} {OUTDATED}")).into())
    }

    async fn claim_for(&self, requester: &Requester, store: &Store, owner: Owner) -> Result<Owner> {
        self.check_token(requester).await?;
        store.claim(owner).await
    }

    /// Precedes a write to the archive for which no entry of the log checks the requester's token.
    pub(crate) async fn check_token(&self, requester: &Requester) -> Result<()> {
        self.node.ask(Request::Sync).await?;
        let token = requester.token;
        if self.node.look(move |ledger| Ok(ledger.is_revoked(token))).await? {
            return Err(Error::Revoked.into());
        }
        Ok(())
    }

    /// Takes the archive from its cluster for good, for a restore. Returns the new term.
    pub(crate) async fn replace_owner(&self, requester: &Requester, store: &Store) -> Result<u64> {
        let term = store.term().await? + 1;
        Ok(self.claim_for(requester, store, self.as_owner(term, term).await?).await?.term)
    }

    /// Makes this cluster the owner of `location`, and returns the configuration to set.
    ///
    /// With `take_over`, a cluster that has gone back to a backup of its folders, or was rescued,
    /// takes its archive from the history that it abandoned.
    pub async fn prepare(
        &self,
        requester: &Requester,
        location: String,
        state_every: Iteration,
        take_over: bool,
    ) -> Result<ArchiveConfig> {
        let mut config =
            ArchiveConfig { location, state_every, mode: ArchiveMode::Writing, first_term: 0 };
        let wanted = config.clone();
        let look = self.node.look(move |ledger| {
            ledger.check_archive_change(&wanted).map(|()| ledger.archive.config.clone())
        });
        let (present, store) = (look.await?, self.open(&config.location).await?);
        config.first_term = match present {
            Some(present) if take_over && present.mode != ArchiveMode::ReadOnly => {
                self.take_over(requester, &store).await?
            }
            Some(_) => self.hold(&store).await?,
            None => {
                store.check_empty().await?;
                let owner = self.as_owner(0, 0).await?;
                self.claim_for(requester, &store, owner).await?;
                store.mark(None).await.map(|()| owner)?
            }
        }
        .first_term;
        Ok(config)
    }

    /// Succeeds an owner of another history. Both must descend from one owner, with no restore since.
    async fn take_over(&self, requester: &Requester, store: &Store) -> Result<Owner> {
        let (last, _) = store.owner().await?;
        for term in (last.first_term..=last.term).rev() {
            if let Some(ancestor) = unless_damaged(store.get_json(&owner_file(term)).await)?
                && self.is_own(ancestor).await?
            {
                // The other history's simulations can then be undeleted with their ids.
                if let Some(catalog) = unless_damaged(store.newest_catalog().await)? {
                    self.node.log(ArchiveStep::TakeOver(catalog.last_sim)).await?;
                }
                return self.succeed(requester, store, last).await;
            }
        }
        Err(store.taken())
    }
}
