//! The restore of a whole cluster. It begins in an empty cluster, which then refuses all other
//! work. Its users and simulations appear with one command, so no client sees a part of them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{ArchiveConfig, ArchiveMode};
use crate::{Error, Format, Ledger, Limits, SimId, Simulation, Token, Verdict};

/// A step in the restore of a cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum ClusterRestore {
    /// `config` is what the cluster will have afterwards. No earlier cluster of this archive has
    /// given a simulation an id above `last_sim`. The `released` folders were being pruned.
    Begin {
        config: ArchiveConfig,
        last_sim: SimId,
        #[serde(with = "crate::since_format_10")]
        released: BTreeSet<String>,
        #[serde(with = "crate::since_format_12")]
        verdicts: Vec<Verdict>,
    },
    /// Adds the users, and lets them use the restored simulations.
    Finish { tokens: BTreeMap<String, Token>, limits: BTreeMap<String, Limits> },
}

impl Simulation {
    /// The id by which clients know the simulation. It differs from `id` after a restore, since
    /// `id` names stored values and is never used twice.
    pub fn public_id(&self) -> SimId {
        self.restored_id.unwrap_or(self.id)
    }

    /// Names this very simulation. Another cluster, or another history, may use its id too.
    pub fn identity(&self) -> String {
        format!("{}-{:016x}", self.public_id(), self.birth.0)
    }
}

impl Ledger {
    /// The simulation that clients know by this id.
    pub fn with_public_id(&self, id: SimId) -> Result<&Simulation, Error> {
        self.simulation(self.archive.restored_ids.get(&id).copied().unwrap_or(id))
    }

    /// An error while the cluster is being restored.
    pub fn check_not_restoring(&self) -> Result<(), Error> {
        let message = "the cluster is being restored from its archive; try again. If the restore \
                       has stopped, repeat `stratus archive restore`";
        self.archive.mode_after_restore.map_or(Ok(()), |_| Err(Error::Unavailable(message.into())))
    }

    /// Whether a restore has yet to begin, or an error if the cluster cannot take it.
    pub fn awaits_restore(&self, location: &str, mode: ArchiveMode) -> Result<bool, Error> {
        let present = self.archive.config.as_ref();
        let final_mode = self.archive.mode_after_restore.or(present.map(|it| it.mode));
        match present {
            Some(present) if present.location == location && final_mode == Some(mode) => Ok(false),
            None if self.simulations.is_empty() => Ok(true),
            _ => Err(Error::Conflict(
                "a restore needs a cluster with no simulations and no archive; start a new one"
                    .into(),
            )),
        }
    }

    pub(crate) fn restore_cluster(&mut self, step: ClusterRestore) -> Result<(), Error> {
        match step {
            ClusterRestore::Begin { config, last_sim, released, verdicts } => {
                if self.awaits_restore(&config.location, config.mode)? {
                    let mode = config.mode;
                    self.set_archive(Some(ArchiveConfig {
                        mode: ArchiveMode::Restoring,
                        ..config
                    }))?;
                    self.archive.mode_after_restore = Some(mode);
                    self.last_sim = self.last_sim.max(last_sim);
                    self.archive.released = released;
                    self.verdicts.extend(verdicts);
                }
                Ok(())
            }
            ClusterRestore::Finish { tokens, limits } => self.finish_restore(tokens, limits),
        }
    }

    fn finish_restore(
        &mut self,
        mut tokens: BTreeMap<String, Token>,
        limits: BTreeMap<String, Limits>,
    ) -> Result<(), Error> {
        let Some(mode) = self.archive.mode_after_restore else { return Ok(()) };
        let is_pending =
            |sim: &&Simulation| sim.restoring.as_ref().is_some_and(|it| !it.is_verified);
        if let Some(Simulation { name, .. }) = self.simulations.values().find(is_pending) {
            return Err(Error::Conflict(format!("{name:?} has not been restored yet")));
        }
        for id in Vec::from_iter(self.simulations.keys().copied()) {
            self.simulation_mut(id)?.restoring = None;
        }
        // What an administrator has set in this cluster stays.
        let is_format_11 = self.format() >= Format::V11;
        tokens.retain(|_, token| !(is_format_11 && self.revoked.contains(&token.hash)));
        for (name, token) in tokens {
            self.tokens.entry(name).or_insert(token);
        }
        for (user, limits) in limits {
            if !self.limits.contains_key(&user) {
                self.set_limits(user, limits.into_iter().map(|(it, to)| (it, Some(to))).collect());
            }
        }
        self.archive.mode_after_restore = None;
        let config = self.archive.config.clone().map(|config| ArchiveConfig { mode, ..config });
        self.adopt_archive(config);
        Ok(())
    }
}
