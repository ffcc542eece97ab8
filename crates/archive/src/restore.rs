//! Begins restores: of a whole cluster, or of one expired commit. `load` then does the work.

use stratus_protocol::ledger::{
    ArchiveConfig, ArchiveMode, Definition, Probe, Restore, Restored, Watermark,
};
use stratus_protocol::{Error, Iteration, Request, Requester, Response, SimId};

use crate::format::{Catalog, DEFINITION_FILE, Folder, Manifest, ProbeFile};
use crate::{Archiver, Result};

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

impl Archiver {
    /// The newest catalog at `location`.
    pub async fn read_catalog(&self, location: &str) -> Result<Catalog> {
        Ok(self.open(location).await?.newest_catalog().await?.0)
    }

    /// Makes `location` the cluster's archive, and restores its users. Returns its
    /// `state_every` and the names of its simulations.
    pub async fn begin_restore(
        &self,
        requester: &Requester,
        location: String,
        catalog: Catalog,
        mode: ArchiveMode,
    ) -> Result<(Iteration, Vec<String>)> {
        let (state_every, names) = (catalog.state_every, catalog.simulations.into_keys().collect());
        let present = self.node.look(|ledger| Ok(ledger.archive.config.clone())).await?;
        let present = present.filter(|present| present.location == location).map(|it| it.mode);
        // A cluster that already writes this archive has nothing to learn from it.
        if present != Some(ArchiveMode::Writing) {
            let config = ArchiveConfig { location, state_every, mode };
            self.node.ask_for(requester, Request::SetArchive(Some(config))).await?;
        }
        // A repeated restore must not bring back the tokens that have been revoked since.
        if present.is_none() {
            // A call is one command, and the first has used it.
            let requester = &Requester { call: None, ..requester.clone() };
            for (user, limits) in catalog.limits {
                let changes =
                    limits.into_iter().map(|(resource, to)| (resource, Some(to))).collect();
                self.node.ask_for(requester, Request::SetLimits { user, changes }).await?;
            }
            for (name, token) in catalog.tokens {
                self.node.ask_for(requester, Request::Grant { name, token }).await?;
            }
        }
        Ok((state_every, names))
    }

    /// Creates a simulation of the catalog, unless that has been done. Returns `None` if none of
    /// its states had reached the archive.
    pub async fn restore(&self, requester: &Requester, name: String) -> Result<Option<SimId>> {
        let store = self.open(&self.location().await?).await?;
        let missing = || Error::NotFound(format!("the archive has no simulation {name:?}"));
        let (mut catalog, epoch) = store.newest_catalog().await?;
        let lineage = catalog.simulations.remove(&name).ok_or_else(missing)?;
        let mut folder = Folder { store, lineage };
        if let Some(restored) = self.find_restored(&name, &folder).await? {
            return Ok(Some(restored));
        }
        if folder.lineage.is_continued_by(epoch) {
            folder.lineage.stretches = folder.count_stretches().await?;
        }
        let Some(number) = folder.lineage.stretches.checked_sub(1) else { return Ok(None) };
        let head = folder.manifest(number).await?;
        if head.iterations.end <= folder.lineage.start {
            return Ok(None);
        }
        let last = head.iterations.end - 1;
        let mut probes = folder.probes(&head).await?;
        // No iteration after `last` has started now, and probes must begin in their order.
        let unchanged_probes = probes.partition_point(|it| it.1 <= last + 1);
        probes[unchanged_probes..].iter_mut().for_each(|it| it.1 = last + 1);
        let watermark = Watermark {
            sequences_end: head.sequences.end,
            probes: unchanged_probes,
            tags: head.tags.clone().into_iter().filter(|&(_, k)| k <= last).collect(),
            ..Watermark::new(folder.lineage.clone(), head.iterations.end)
        };
        let mut restore = folder.plan(number, last, Restored::Original(watermark.into())).await?;
        (restore.sequences_end, restore.probes) = (head.sequences.end, probes);
        folder.add_history(&mut restore).await?;
        let (retention, readers) = (head.retention, head.readers);
        let definition = Definition { retention, readers, ..folder.definition().await? };
        self.create(requester, name, definition, restore).await.map(Some)
    }

    async fn find_restored(&self, name: &str, folder: &Folder) -> Result<Option<SimId>> {
        let (name, folder) = (name.to_owned(), folder.lineage.folder.clone());
        let find = self.node.look(move |ledger| match ledger.named(&name) {
            None => Ok(None),
            Some(sim) if sim.watermark.as_ref().is_some_and(|it| it.lineage.folder == folder) => {
                Ok(Some(sim.id))
            }
            Some(_) => Err(Error::Conflict(format!(
                "the cluster has another simulation named {name:?}; delete it first"
            ))),
        });
        find.await
    }

    /// Creates `user`'s temporary copy of an expired commit, under its [`copy_name`].
    pub async fn recall(
        &self,
        requester: &Requester,
        (sim, iteration): (SimId, Iteration),
        purpose: Purpose,
        user: &str,
    ) -> Result<SimId> {
        let look = self.node.look_at(sim, move |sim| {
            let archived = sim.watermark.as_ref().filter(|it| iteration < it.commits_end);
            archived.map(|watermark| watermark.lineage.clone())
        });
        let lineage = look.await?.ok_or_else(|| not_archived(iteration))?;
        let folder = Folder { store: self.open(&self.location().await?).await?, lineage };
        folder.store.check_marker().await?;
        let number = folder.first_manifest(|it| iteration < it.iterations.end).await?;
        let mut restore = folder.plan(number, iteration, Restored::CopyOf(sim)).await?;
        if purpose == Purpose::Fork {
            folder.add_history(&mut restore).await?;
        }
        let definition = Definition {
            retention: 0,
            keep_every: None,
            priority: 0,
            owner: user.into(),
            readers: Vec::new(),
            ..folder.definition().await?
        };
        self.create(requester, copy_name(sim, iteration, purpose, user), definition, restore).await
    }

    pub(crate) async fn location(&self) -> Result<String> {
        let config = self.node.look(|ledger| Ok(ledger.archive.config.clone())).await?;
        let none = || Error::NotFound("the cluster has no archive".into());
        config.map(|config| config.location).ok_or_else(none)
    }

    async fn create(
        &self,
        requester: &Requester,
        name: String,
        definition: Definition,
        restore: Restore,
    ) -> Result<SimId> {
        let request = Request::Restore { name, definition, restore: Box::new(restore) };
        let Response::Simulation(id) = self.node.ask_for(requester, request).await? else {
            unreachable!("a restore gives a simulation")
        };
        Ok(id)
    }
}

fn not_archived(iteration: Iteration) -> Error {
    Error::NotFound(format!("iteration {iteration} is not in the archive"))
}

impl Folder {
    async fn definition(&self) -> Result<Definition> {
        self.store.get_json(&self.path(DEFINITION_FILE)).await
    }

    /// The number of the first manifest that passes `test`, or else of the last. All manifests
    /// after one that passes must pass.
    pub(crate) async fn first_manifest(&self, test: impl Fn(&Manifest) -> bool) -> Result<u64> {
        let (mut low, mut high) = (0, self.lineage.stretches.saturating_sub(1));
        while low < high {
            let middle = low + (high - low) / 2;
            (low, high) = if test(&self.manifest(middle).await?) {
                (low, middle)
            } else {
                (middle + 1, high)
            };
        }
        Ok(low)
    }

    /// The restore of commit `last` without the earlier history, from the stretches up to `number`.
    async fn plan(&self, number: u64, last: Iteration, kind: Restored) -> Result<Restore> {
        let (mut sequences_end, mut lineage) = (None, self.lineage.clone());
        lineage.stretches = number + 1;
        for earlier in (0..=number).rev() {
            let manifest = self.manifest(earlier).await?;
            let record =
                |k| manifest.commits.iter().find(|it| it.iteration == k).map(|it| &it.record);
            sequences_end = sequences_end.or(record(last).map(|it| it.sequences.end));
            let Some(state) = manifest.states.iter().rfind(|it| it.iteration <= last) else {
                continue;
            };
            // The inputs that followed a tag from before the archive began are gone.
            let is_usable = state.iteration == last || state.iteration >= lineage.start;
            let found = record(state.iteration).zip(sequences_end).filter(|_| is_usable);
            let Some((record, sequences_end)) = found else { break };
            return Ok(Restore {
                lineage,
                anchor: (state.iteration, record.clone()),
                statistics: state.statistic_bits.iter().copied().map(f64::from_bits).collect(),
                first_commit: state.iteration,
                last,
                stretches: 0..0,
                sequences_end,
                probes: Vec::new(),
                kind,
            });
        }
        Err(not_archived(last))
    }

    /// Extends `restore` to all earlier commits and batch ids.
    async fn add_history(&self, restore: &mut Restore) -> Result<()> {
        restore.first_commit = self.manifest(0).await?.iterations.start;
        restore.stretches = 0..restore.lineage.stretches;
        Ok(())
    }

    /// The probes of `manifest`, each with its first iteration.
    async fn probes(&self, manifest: &Manifest) -> Result<Vec<(Probe, Iteration)>> {
        let mut probes = Vec::new();
        for file in &manifest.probes {
            let ProbeFile { probe, first_iteration } =
                self.store.get_json(&self.path(file)).await?;
            probes.push((probe, first_iteration));
        }
        Ok(probes)
    }
}
