//! When a simulation's records are due to be sealed into a segment, and when segments are merged.

use std::ops::Range;

use super::settings::{MAX_SEALED_COMMITS, SEAL_COMMITS, SEAL_READING_BYTES};
use crate::{Iteration, Segment, Simulation, Table};

/// When records are sealed and merged. Nodes need not agree on these.
#[derive(Clone, Copy, Debug)]
pub struct LsmConfig {
    /// A simulation's batches are sealed when the ledger has this many.
    pub seal_batches: usize,
    /// Batches are also sealed when this many have begun to take part, which leaves few in an idle
    /// simulation, and few for a fork to copy.
    pub seal_begun_batches: usize,
    /// Expired commits are sealed when the ledger has this many, and so are commits' readings.
    pub seal_commits: u64,
    /// The size of a page of ids, which is read to check one id. Other pages are larger.
    pub page_bytes: u64,
    /// A segment is divided into files of about this size at most. A file is the unit of placement,
    /// and each file costs about 50 bytes of the ledger.
    pub max_file_bytes: u64,
    /// Segments are merged when a table has more than this many. Checking an id reads one page of
    /// each; with fewer segments, each record is rewritten more often.
    pub max_segments: usize,
}

impl Default for LsmConfig {
    fn default() -> LsmConfig {
        LsmConfig {
            seal_batches: 4096,
            seal_begun_batches: 32,
            seal_commits: SEAL_COMMITS,
            page_bytes: 64 << 10,
            max_file_bytes: 64 << 20,
            max_segments: 6,
        }
    }
}

impl LsmConfig {
    /// The sequences of the batches to seal, which are all that the ledger has and that cannot move.
    pub fn due_batches(&self, sim: &Simulation) -> Option<Range<u64>> {
        let (recent, end) = (&sim.recent_batches, sim.fixed_sequences_end());
        let fixed = || recent.values().filter(|ack| ack.sequence < end);
        let begun = || fixed().filter(|ack| ack.first_iteration <= sim.started).count();
        let is_due = recent.len() >= self.seal_batches && fixed().count() >= self.seal_batches
            || begun() >= self.seal_begun_batches;
        // A restore may yet drop its index, with the batches that came from it.
        let is_settled = sim.restoring.is_none() || !sim.has_archived_segments();
        (is_due && is_settled).then_some(sim.lsm.batches_end..end)
    }

    /// The commits to seal.
    pub fn due_commits(&self, sim: &Simulation) -> Option<Range<Iteration>> {
        let start = sim.lsm.commits_end;
        let restored = sim.restoring.as_ref().filter(|it| !it.is_loaded).map(|it| it.commits_end);
        let end = sim.oldest().min(start + MAX_SEALED_COMMITS).min(restored.unwrap_or(u64::MAX));
        (end - start >= self.seal_commits).then_some(start..end)
    }

    /// The commits whose readings to seal. They have the same probes.
    pub fn due_readings(&self, sim: &Simulation) -> Option<Range<Iteration>> {
        let is_due = sim.readings.len() as u64 >= self.seal_commits
            || sim.unsealed_reading_bytes() >= SEAL_READING_BYTES;
        let (&start, first) = sim.readings.first_key_value().filter(|_| is_due)?;
        let alike = sim.readings.values().take_while(|it| it.len() == first.len());
        Some(start..start + alike.count() as u64)
    }

    /// A segment to fetch from the archive.
    pub fn due_fetch(&self, sim: &Simulation) -> Option<(Table, Segment)> {
        let of = |table| {
            Some((table, sim.lsm[table].all.iter().find(|it| it.archived_at.is_some())?.clone()))
        };
        let is_due = sim.restoring.is_none() || sim.failure.is_none();
        Table::ALL.into_iter().filter(|_| is_due).find_map(of)
    }

    /// The segments to merge.
    pub fn due_merge(&self, sim: &Simulation) -> Option<(Table, [Segment; 2])> {
        let of = |table| Some((table, sim.lsm[table].next_merge(table, self.max_segments)?));
        let due = Table::ALL.into_iter().find_map(of).filter(|_| !sim.has_archived_segments());
        due.map(|(table, inputs)| (table, inputs.map(Clone::clone)))
    }
}
