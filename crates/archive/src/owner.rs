//! Decides which cluster may write to an archive.
//!
//! The owner is the epoch in the record with the highest *term*. A record is made by a conditional
//! write, so each term has one owner. A cluster may write while the owner is an epoch of its own
//! history, and each new epoch takes the next term. So of two histories that diverge, one loses the
//! archive. A restore takes the next term whoever has the last.
//!
//! A node checks the owner after it has written a file, and before it reports the file. A restore
//! reads after it has become the owner. So it finds all that was ever reported as archived.

use serde::{Deserialize, Serialize};
use stratus_protocol::ledger::{ArchiveConfig, ArchiveMode, ArchiveStep, EpochId};
use stratus_protocol::{Error, Iteration, Request, Requester};

use crate::store::Store;
use crate::{Archiver, Result};

const OWNERS: &str = "owners";

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Owner {
    pub term: u64,
    pub epoch: EpochId,
    /// The term in which the owner's cluster set or restored the archive.
    pub first_term: u64,
}

pub(crate) fn owner_file(term: u64) -> String {
    format!("{OWNERS}/{term:010}.json")
}

impl Store {
    /// The highest term, also if its record has been lost.
    pub(crate) async fn term(&self) -> Result<u64> {
        let marked = self.check_marker().await?.map_or(0, |[term, _]| term);
        Ok(self
            .list(OWNERS, &format!("{marked:010}"))
            .await?
            .keys()
            .filter_map(|it| it.parse().ok())
            .fold(marked, u64::max))
    }

    async fn owner(&self) -> Result<Owner> {
        self.get_json(&owner_file(self.term().await?)).await
    }

    /// Makes `owner` the owner, unless another has taken its term. It is safe to repeat.
    async fn claim(&self, owner: Owner) -> Result<Owner> {
        let file = owner_file(owner.term);
        self.create_json(&file, &owner).await?;
        if self.get_json::<Owner>(&file).await? == owner { Ok(owner) } else { Err(self.taken()) }
    }

    fn taken(&self) -> Error {
        let location = self.location();
        Error::Conflict(format!(
            "{location} already holds an archive that is not this cluster's to write; restore it \
             on a new cluster, or choose an empty location"
        ))
    }
}

impl Archiver {
    async fn epoch(&self) -> Result<EpochId> {
        self.node.look(|ledger| Ok(ledger.epochs.latest().unwrap_or_default())).await
    }

    /// The owner, if it is this cluster. Otherwise the ledger is told, and the cluster stops writing.
    pub(crate) async fn check_owner(&self, store: &Store) -> Result<Owner> {
        let owner = store.owner().await?;
        let is_own = || self.node.look(move |ledger| Ok(ledger.epochs.includes(Some(owner.epoch))));
        if !is_own().await? {
            // This also brings the replica up to date, which may only have lacked a new epoch.
            let location = store.location().into();
            self.node.log(ArchiveStep::OwnedBy { location, owner: owner.epoch }).await?;
        }
        if is_own().await? { Ok(owner) } else { Err(store.taken()) }
    }

    /// The term of `epoch`, which must be the present one. It takes the next if it has none yet.
    pub(crate) async fn term_of(&self, store: &Store, epoch: EpochId) -> Result<u64> {
        let owner = self.check_owner(store).await?;
        if self.epoch().await? != epoch {
            return Err(Error::Unavailable("the cluster has just restarted".into()));
        }
        if owner.epoch == epoch {
            return Ok(owner.term);
        }
        Ok(store.claim(Owner { term: owner.term + 1, epoch, ..owner }).await?.term)
    }

    /// Claims the archive on a client's order. No entry of the log is made that would check its token.
    async fn claim_for(&self, requester: &Requester, store: &Store, owner: Owner) -> Result<Owner> {
        self.node.ask(Request::Sync).await?;
        let token = requester.token;
        if self.node.look(move |ledger| Ok(ledger.is_revoked(token))).await? {
            return Err(Error::Revoked);
        }
        store.claim(owner).await
    }

    /// Takes the archive from its cluster for good, for a restore. Returns the new term.
    pub(crate) async fn replace_owner(&self, requester: &Requester, store: &Store) -> Result<u64> {
        let (term, epoch) = (store.term().await? + 1, self.epoch().await?);
        Ok(self.claim_for(requester, store, Owner { term, epoch, first_term: term }).await?.term)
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
                self.take_over(requester, &store, present.first_term).await?
            }
            Some(_) => self.check_owner(&store).await?,
            None if store.catalogs(None).await?.is_empty() => {
                let owner = Owner { term: 0, epoch: self.epoch().await?, first_term: 0 };
                let owner = self.claim_for(requester, &store, owner).await?;
                store.mark(None).await.map(|()| owner)?
            }
            None => return Err(store.taken()),
        }
        .first_term;
        Ok(config)
    }

    async fn take_over(
        &self,
        requester: &Requester,
        store: &Store,
        first_term: u64,
    ) -> Result<Owner> {
        let (owner, epoch) = (store.owner().await?, self.epoch().await?);
        if owner.first_term != first_term {
            return Err(store.taken());
        }
        let known = self.node.look(|ledger| Ok(ledger.archive.prunings)).await?;
        if store.newest_catalog().await?.prunings > known {
            return Err(Error::Conflict(format!(
                "{} has been pruned since this cluster's backup, and may lack what the cluster \
                 counts on; run `stratus archive unset`, and choose an empty location",
                store.location()
            )));
        }
        self.claim_for(requester, store, Owner { term: owner.term + 1, epoch, first_term }).await
    }
}
