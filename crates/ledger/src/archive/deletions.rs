//! Deleted simulations and pruned files. Both are in the ledger first, and then in a catalog.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::lineage::{Lineage, Pruned};
use super::promised::Settings;
use crate::{Error, Format, Index, Ledger, SimId, Simulation};

/// A simulation as it was when it was deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the comment above covers the fields")]
pub struct Deletion {
    pub at: Index,
    pub name: String,
    pub lineage: Lineage,
    pub settings: Settings,
}

impl Ledger {
    /// Keeps what the archive has to record of a deleted simulation, until the next catalog.
    pub(crate) fn note_deletion(&mut self, sim: &Simulation) {
        let Some(watermark) = &sim.watermark else { return };
        self.note_catalog_change();
        let is_listed = watermark.is_active
            && watermark.lineage.stretches > 0
            && sim.restoring.is_none()
            && !(watermark.awaits_predecessor || sim.succession.is_superseded);
        if is_listed && self.format() >= Format::V10 {
            let (name, lineage) = (sim.name.clone(), watermark.lineage.clone());
            let deletion = Deletion { at: self.index, name, lineage, settings: sim.settings() };
            self.archive.deletions.push(deletion);
        }
    }

    pub(super) fn release_files(&mut self, progress: Option<(SimId, Pruned)>) -> Result<(), Error> {
        if let Some((id, new)) = progress.filter(|_| self.format() >= Format::V10) {
            let sim = self.simulation(id)?;
            let before = sim.watermark.as_ref().map_or(0, |it| it.lineage.pruned.before);
            if new.before > before.max(self.promised(sim).from) {
                return Err(Error::Unavailable("the retention has just changed; try again".into()));
            }
        }
        self.archive.prunings += 1;
        self.note_catalog_change();
        if let Some((sim, new)) = progress
            && let Some(watermark) = &mut self.simulation_mut(sim)?.watermark
        {
            let Pruned { before, stretches } = &mut watermark.lineage.pruned;
            (*before, *stretches) = (new.before.max(*before), new.stretches.max(*stretches));
        }
        Ok(())
    }

    /// Gives up the folders or branches that were found to be deleted, as of an entry.
    pub(super) fn release_folders(
        &mut self,
        folders: Vec<String>,
        as_of: Index,
    ) -> Result<(), Error> {
        let mut used = self.simulations.values().filter_map(|sim| sim.watermark.as_ref());
        let folders = BTreeSet::from_iter(folders);
        if as_of < self.archive.undeleted_at || used.any(|it| it.lineage.is_among(&folders)) {
            return Err(Error::Unavailable("a simulation was just undeleted; try again".into()));
        }
        self.archive.released.extend(folders);
        self.release_files(None)
    }
}
