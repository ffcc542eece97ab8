//! A simulation's old batch ids, commit records and readings, as the archive has them sorted.
//!
//! A restore lists the archived segments in the new simulation's tables, and the nodes copy them
//! before anything else is loaded. That is much quicker than logging what the manifests say.

use serde::{Deserialize, Serialize};

use crate::{
    Ack, Exclusions, FileId, Incarnation, Iteration, Ledger, LsmTables, ParcelId, Simulation, Table,
};

/// The most unsealed batches in an index. A restore logs them in one command.
const MAX_UNSEALED_BATCHES: usize = 1000;

/// The beginning of a simulation's history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HistoryIndex {
    /// The sealed records.
    pub tables: LsmTables,
    exclusions: Exclusions,
    /// Rare batches stay unsealed for long, and would be spread over many manifests.
    unsealed: Vec<(String, Ack)>,
    /// It has every batch with a lower sequence.
    pub sequences_end: u64,
    /// It has the record and the readings of every earlier commit.
    pub commits_end: Iteration,
}

impl HistoryIndex {
    /// Gives up the commits and the batches from these on.
    pub fn truncate(&mut self, commits_end: Iteration, sequences_end: u64) {
        self.tables.truncate(commits_end, sequences_end);
        self.exclusions.truncate(self.tables.batches_end);
        self.unsealed.retain(|(_, ack)| ack.sequence < sequences_end);
        self.sequences_end = self.sequences_end.min(sequences_end);
        self.commits_end = self.commits_end.min(commits_end);
    }
}

impl Simulation {
    /// The index of the present tables, whose segments have yet to be archived.
    pub fn history_index(&self) -> HistoryIndex {
        let end = self.fixed_sequences_end();
        let mut recent =
            Vec::from_iter(self.recent_batches.iter().filter(|it| it.1.sequence < end));
        recent.sort_unstable_by_key(|(_, ack)| ack.sequence);
        let rest = recent.split_off(MAX_UNSEALED_BATCHES.min(recent.len()));
        let first_unsealed_reading = self.readings.keys().next().copied();
        HistoryIndex {
            tables: self.lsm.clone(),
            exclusions: self.exclusions.clone(),
            unsealed: recent.into_iter().map(|(id, ack)| (id.clone(), *ack)).collect(),
            sequences_end: rest.first().map_or(end, |(_, ack)| ack.sequence),
            commits_end: self.lsm.commits_end.min(first_unsealed_reading.unwrap_or(u64::MAX)),
        }
    }

    /// Whether some of the simulation's segments have yet to be fetched from the archive.
    pub fn has_archived_segments(&self) -> bool {
        self.segments().any(|it| it.archived_at.is_some())
    }

    /// Begins the history of a simulation that is being restored to the commit `last`.
    pub(super) fn adopt_index(&mut self, mut index: HistoryIndex, last: Iteration) {
        // The old ids may name other files here. No node has such an incarnation.
        let origin = Incarnation(u64::MAX - self.id.0);
        for (segment, serial) in index.tables.segments_mut().zip(0..) {
            segment.file = FileId(ParcelId { origin, serial });
        }
        if self.copy_of.is_some() {
            index.tables[Table::Readings].all.clear();
            index.exclusions.add(0..index.tables.batches_end, last + 1..Iteration::MAX);
            index.unsealed.retain(|(_, ack)| ack.first_iteration <= last);
        }
        (self.lsm, self.exclusions) = (index.tables, index.exclusions);
        self.recent_batches.extend(index.unsealed);
        self.next_sequence = index.sequences_end;
    }

    /// Has a restore take all the history from the manifests. Nothing else is loaded or sealed
    /// while a segment has yet to be fetched, so this only undoes [`Self::adopt_index`].
    pub(super) fn drop_index(&mut self) {
        let Some(restoring) = &mut self.restoring else { return };
        (restoring.commits_end, restoring.restore.stretches.start) = (self.first_commit, 0);
        self.lsm = LsmTables::starting_at(self.first_commit);
        (self.exclusions, self.recent_batches, self.next_sequence) = Default::default();
        self.recount();
    }
}

impl Ledger {
    /// An error while some simulation's tables depend on files of the archive.
    pub fn check_segments_fetched(&self) -> Result<(), crate::Error> {
        match self.simulations.values().find(|sim| sim.has_archived_segments()) {
            None => Ok(()),
            Some(Simulation { name, .. }) => Err(crate::Error::Unavailable(format!(
                "the history of {name:?} is still being copied from the archive; try again"
            ))),
        }
    }
}
