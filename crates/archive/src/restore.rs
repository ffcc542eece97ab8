//! Begins restores: of a whole cluster, of a deleted simulation, or of one expired commit. `load`
//! then does the work.

use stratus_protocol::ledger::{
    ArchiveConfig, ArchiveMode, ClusterRestore, Definition, Restore, Restored, Simulation,
};
use stratus_protocol::{Error, Iteration, Request, Requester, Response, SimId};

use crate::folder::Folder;
use crate::plan::{DamagedState, not_archived};
use crate::store::Store;
use crate::{Archiver, Fault, Result};

/// More ids than a cluster can have given out after its last catalog, even through a rescue.
const SKIPPED_IDS: u64 = 1 << 33;

/// Which simulation of the archive to restore, and how.
#[derive(Debug, Default, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Choice {
    /// The folder of a deleted simulation. Otherwise the catalog's simulation of the same name.
    pub deleted: Option<String>,
    /// The commit to restore, in place of the newest.
    pub at: Option<Iteration>,
}

/// What the restore of a cluster does with the archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    /// It leaves the archive to its own cluster.
    ReadOnly,
    /// It takes the archive, unless that cluster is running.
    IfAbandoned,
    /// It takes the archive in any case.
    TakeOver,
}

/// Why an expired commit is restored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Purpose {
    /// Only its cells are needed.
    #[default]
    Read,
    /// A fork also needs the ids of all earlier batches.
    Fork,
}

/// The name of a user's temporary copy of a commit. No user can choose such a name.
pub fn copy_name(sim: SimId, iteration: Iteration, purpose: Purpose, user: &str) -> String {
    let purpose = if purpose == Purpose::Read { "read" } else { "fork" };
    format!("~{}@{iteration}:{purpose}:{user}", sim.0)
}

/// A simulation that an earlier request has begun to restore.
struct Attempt {
    id: SimId,
    /// Until it has finished: the commit that it was asked for, if not for the newest.
    at: Option<Option<Iteration>>,
    failure: Option<String>,
    /// The state on which it has failed.
    damaged: Option<DamagedState>,
    /// Whether another attempt may get past its failure.
    can_begin_again: bool,
}

impl Attempt {
    fn of(sim: &Simulation) -> Attempt {
        let restoring = sim.restoring.as_ref();
        let failure = sim.failure.as_ref().map(|it| it.message.clone());
        let anchor = restoring.filter(|it| it.is_state_damaged).map(|it| it.restore.anchor.0);
        Attempt {
            id: sim.id,
            at: restoring.map(|it| it.restore.chosen_commit()),
            damaged: anchor
                .zip(failure.clone())
                .map(|(iteration, why)| DamagedState { iteration, why }),
            failure,
            can_begin_again: restoring.is_some_and(|it| it.can_begin_again()),
        }
    }
}

fn no_simulation(name: &str) -> Fault {
    Error::NotFound(format!("the archive has no simulation {name:?}")).shortened().into()
}

impl Archiver {
    /// Begins to restore the cluster from `location`, unless that has been done. Returns the names
    /// of the simulations in the catalog.
    pub async fn begin_restore(
        &self,
        requester: &Requester,
        location: String,
        claim: Claim,
        required: &[String],
    ) -> Result<Vec<String>> {
        let store = self.open(&location).await?;
        // An archive that cannot be restored is not taken from its cluster.
        let mut catalog = store.newest_catalog().await?;
        if let Some(name) = required.iter().find(|it| !catalog.simulations.contains_key(*it)) {
            return Err(no_simulation(name));
        }
        let mode =
            if claim == Claim::ReadOnly { ArchiveMode::ReadOnly } else { ArchiveMode::Writing };
        let is_due = || {
            let place = location.clone();
            self.node.look(move |ledger| ledger.awaits_restore(&place, mode))
        };
        if claim == Claim::IfAbandoned && is_due().await? && !self.owns(&store).await? {
            self.check_token(requester).await?;
            let outcome = store.check_abandoned().await;
            // Another attempt of this request may have taken the archive, and then this cluster answers.
            if !self.owns(&store).await? {
                outcome?;
            }
        }
        if is_due().await? {
            let first_term = match mode {
                ArchiveMode::ReadOnly => store.term().await? + 1,
                _ => self.replace_owner(requester, &store).await?,
            };
            // Each owner since that catalog may have given out ids.
            let [term, _] = store.newest_catalog_name().await?.unwrap_or_default();
            catalog = store.newest_catalog().await?;
            let last_sim =
                SimId(catalog.last_sim.0 + first_term.abs_diff(term).max(1) * SKIPPED_IDS);
            let config =
                ArchiveConfig { location, state_every: catalog.state_every, mode, first_term };
            let (released, verdicts) = (catalog.released, catalog.verdicts);
            let step = Box::new(ClusterRestore::Begin { config, last_sim, released, verdicts });
            self.node.ask_for(requester, Request::RestoreCluster(step)).await?;
        }
        Ok(catalog.simulations.into_keys().collect())
    }

    /// Brings back the users, and lets them use the restored simulations.
    pub async fn finish_restore(&self, requester: &Requester) -> Result<()> {
        let catalog = self.store().await?.newest_catalog().await?;
        let step = ClusterRestore::Finish { tokens: catalog.tokens, limits: catalog.limits };
        self.node.ask_for(requester, Request::RestoreCluster(Box::new(step))).await?;
        self.update_catalog().await
    }

    /// Begins to restore a simulation under `name`, unless that has been done. An attempt that has
    /// failed on a damaged state is replaced by one from the state before, and so is one of another
    /// commit. Returns `None` if none of the simulation's states had reached the archive.
    pub async fn restore(
        &self,
        requester: &Requester,
        name: String,
        choice: Choice,
    ) -> Result<Option<SimId>> {
        let store = self.store().await?;
        let listing = match &choice.deleted {
            Some(folder) => self
                .deleted()
                .await?
                .into_iter()
                .find(|it| it.folder() == *folder)
                .map(|it| it.listing),
            None => store.newest_catalog().await?.simulations.remove(&name),
        };
        let folder = choice.deleted.or(listing.as_ref().map(|it| it.lineage.history()));
        let attempt = self.find_attempt(&name, folder).await?;
        let is_alike = |it: &&Attempt| it.at.is_none_or(|at| at == choice.at);
        let alike = attempt.as_ref().filter(is_alike);
        if let Some(joined) = alike.filter(|it| !it.can_begin_again) {
            return Ok(Some(joined.id));
        }
        let listing = listing.ok_or_else(|| no_simulation(&name))?;
        let counted = listing.lineage.stretches;
        let (folder, settings) = Folder::open(store.clone(), listing).await?;
        let may_write = self.owns(&store).await?;
        if may_write && folder.lineage.stretches > counted {
            folder.complete().await?;
        }
        let (damaged, failed) = (alike.and_then(|it| it.damaged.clone()), attempt.map(|it| it.id));
        let Some(plan) = folder.plan_original(choice.at, settings, damaged).await? else {
            return Ok(None);
        };
        if may_write {
            Folder { store, lineage: plan.1.lineage.clone() }.complete_index().await?;
        }
        self.create(requester, name, plan, failed).await.map(Some)
    }

    /// The simulation that has `name`, which must have this `folder` in the archive.
    async fn find_attempt(&self, name: &str, folder: Option<String>) -> Result<Option<Attempt>> {
        let name = name.to_owned();
        let find = self.node.look(move |ledger| match ledger.named(&name) {
            None => Ok(None),
            Some(sim) if sim.watermark.as_ref().map(|it| it.lineage.history()) == folder => {
                Ok(Some(Attempt::of(sim)))
            }
            Some(_) => Err(Error::Conflict(format!(
                "the cluster has another simulation named {name:?}; choose another name"
            ))),
        });
        find.await
    }

    /// Creates `user`'s temporary copy of an expired commit, under its [`copy_name`], unless that
    /// has been done. It gets past a damaged state as [`Self::restore`] does.
    pub async fn recall(
        &self,
        requester: &Requester,
        commit: (SimId, Iteration),
        purpose: Purpose,
        user: &str,
    ) -> Result<SimId> {
        let outcome = self.create_copy(requester, commit, purpose, user).await;
        match outcome.map_err(Error::from) {
            Err(Error::Invalid(why))
                if self.node.look(|it| Ok(it.archive.writable().is_none())).await? =>
            {
                let hint = "This cluster only reads the archive, whose owner may have pruned it";
                Err(Error::Invalid(format!("{why}. {hint}")).into())
            }
            outcome => Ok(outcome?),
        }
    }

    async fn create_copy(
        &self,
        requester: &Requester,
        (sim, iteration): (SimId, Iteration),
        purpose: Purpose,
        user: &str,
    ) -> Result<SimId> {
        let name = copy_name(sim, iteration, purpose, user);
        let mut damaged = None;
        if let Some(copy) = self.find_attempt(&name, None).await? {
            let Some(failure) = copy.failure else { return Ok(copy.id) };
            // After an error the next recall starts again, in case the archive has been mended.
            self.node.ask_for(requester, Request::Delete { sim: copy.id }).await?;
            if !copy.can_begin_again {
                let lacks_room = failure.contains(Error::NO_ROOM_TO_RECALL);
                return Err(
                    if lacks_room { Error::Expired } else { Error::Invalid }(failure).into()
                );
            }
            damaged = copy.damaged;
        }
        let look = self.node.look(move |ledger| {
            let sim = ledger.simulation(sim)?;
            let archived = sim.watermark.as_ref().filter(|it| iteration < it.commits_end);
            Ok(archived.map(|it| (it.lineage.clone(), ledger.promised(sim))))
        });
        let (lineage, promised) = look.await?.ok_or_else(|| not_archived(iteration))?;
        let folder = Folder { store: self.store().await?, lineage };
        folder.check_kept(iteration, &promised)?;
        let mut restore = folder.plan(iteration, damaged, Restored::CopyOf(sim)).await?;
        if purpose == Purpose::Fork {
            let index = folder.newest_index().await?.map(|(_, index)| index);
            folder.add_history(&mut restore, index).await?;
        }
        let definition = Definition {
            retention: 0,
            keep_every: None,
            priority: 0,
            owner: user.into(),
            readers: Vec::new(),
            ..folder.definition().await?
        };
        self.create(requester, name, (definition, restore), None).await
    }

    /// The cluster's archive.
    pub(crate) async fn store(&self) -> Result<Store> {
        let config = self.node.look(|ledger| Ok(ledger.archive.config.clone())).await?;
        let none = || Error::NotFound("the cluster has no archive".into());
        let store = self.open(&config.ok_or_else(none)?.location).await?;
        store.check_marker().await.map(|_| store)
    }

    /// An error unless this node can read an archive at `location`.
    pub async fn check_location(&self, location: &str) -> Result<()> {
        self.open(location).await?.check_marker().await.map(drop)
    }

    /// Creates a simulation that is to be restored, in place of an earlier attempt.
    async fn create(
        &self,
        requester: &Requester,
        name: String,
        (definition, restore): (Definition, Restore),
        failed: Option<SimId>,
    ) -> Result<SimId> {
        if let Some(sim) = failed {
            tracing::warn!(name, from = restore.anchor.0, "a restore begins again");
            // A call is one command.
            let requester = Requester { call: None, ..requester.clone() };
            self.node.ask_for(&requester, Request::Delete { sim }).await?;
        }
        let request = Request::Restore { name, definition, restore: Box::new(restore) };
        let Response::Simulation(id) = self.node.ask_for(requester, request).await? else {
            unreachable!("a restore gives a simulation")
        };
        Ok(id)
    }
}
