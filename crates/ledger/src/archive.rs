//! A simulation's archive: the records of its batches and expired commits, kept on disk.
//!
//! It is three log-structured merge trees. New records are in the ledger. They are *sealed* into a
//! segment, which is a file sorted by key, and segments are merged so that the ledger lists only a
//! few. A fork lists the same segments as its parent.

use std::ops::{Index, IndexMut, Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::{Error, FileId, Iteration, Ledger, NewFile, SimId, Simulation};

/// One of an archive's trees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Table {
    /// A batch's sequence, by the hash of its id. Only `Batches` can confirm a match.
    Ids,
    /// A batch's id and acknowledgment, by its sequence.
    Batches,
    /// A commit's record, by its iteration.
    Commits,
}

/// The sealed records of one simulation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Archive {
    tables: [Segments; 3],
    /// Batches with lower sequences are sealed, and are no longer in the ledger.
    pub batches_end: u64,
    /// Commits before this one are sealed.
    pub commits_end: Iteration,
}

/// The segments of one table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Segments {
    /// Oldest first.
    pub all: Vec<Segment>,
    /// How many of the oldest came from the simulation's parent.
    inherited: usize,
}

/// A file of records in the order of their keys. Keys are hashes or consecutive numbers, so giving
/// each page an equal range of keys fills the pages evenly, and no index is needed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Segment {
    /// The file.
    pub file: FileId,
    /// Its number of pages.
    pub pages: u32,
    /// Its lowest and highest keys.
    pub keys: RangeInclusive<u64>,
    /// The size of its records.
    pub bytes: u64,
}

/// A change to an archive, whose files have been stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum ArchiveChange {
    /// Takes the batches with these sequences out of the ledger.
    SealBatches { sequences: Range<u64>, ids: NewSegment, batches: NewSegment },
    /// Takes these expired commits out of the ledger.
    SealCommits { iterations: Range<Iteration>, commits: NewSegment },
    /// Replaces two adjacent segments.
    Merge { table: Table, inputs: [FileId; 2], output: NewSegment },
}

/// A segment that has been stored, to be recorded.
pub type NewSegment = (Segment, NewFile);

impl Table {
    /// Every table.
    pub const ALL: [Table; 3] = [Table::Ids, Table::Batches, Table::Commits];
}

impl Index<Table> for Archive {
    type Output = Segments;

    fn index(&self, table: Table) -> &Segments {
        &self.tables[table as usize]
    }
}

impl IndexMut<Table> for Archive {
    fn index_mut(&mut self, table: Table) -> &mut Segments {
        &mut self.tables[table as usize]
    }
}

impl Archive {
    /// An empty one, for a simulation with this first commit.
    pub(crate) fn starting_at(iteration: Iteration) -> Archive {
        Archive { commits_end: iteration, ..Archive::default() }
    }

    /// Shares the sealed batches of `parent`. A fork's commits are all its own.
    pub(crate) fn inherit(&mut self, parent: &Archive) {
        self.batches_end = parent.batches_end;
        for table in [Table::Ids, Table::Batches] {
            let all = parent[table].all.clone();
            self[table] = Segments { inherited: all.len(), all };
        }
    }
}

impl Segment {
    /// The page that has `key`, if any does.
    pub fn page_of(&self, key: u64) -> Option<u32> {
        let offset = u128::from(self.keys.contains(&key).then(|| key - self.keys.start())?);
        let width = u128::from(self.keys.end() - self.keys.start()) + 1;
        Some((offset * u128::from(self.pages) / width) as u32)
    }
}

impl Segments {
    /// The two segments to merge next, if there are more than `limit`. Taking the two whose sizes
    /// differ least keeps the sizes in a geometric series, whose ratio grows with the table.
    ///
    /// Merging an inherited segment would copy it, so those have a `limit` of their own, which only
    /// a fork of a fork can exceed.
    pub(crate) fn next_merge(&self, limit: usize) -> Option<[&Segment; 2]> {
        let (inherited, own) = self.all.split_at(self.inherited);
        let candidates = [own, inherited].into_iter().find(|it| it.len() > limit)?;
        let ratio = |pair: &&[Segment]| pair[0].bytes as f64 / pair[1].bytes as f64;
        let pair = candidates.windows(2).min_by(|a, b| ratio(a).total_cmp(&ratio(b)))?;
        Some([&pair[0], &pair[1]])
    }

    fn position(&self, inputs: [FileId; 2]) -> Option<usize> {
        self.all.windows(2).position(|pair| [pair[0].file, pair[1].file] == inputs)
    }
}

impl Simulation {
    /// The files that it needs.
    pub fn files(&self) -> impl Iterator<Item = FileId> {
        let segments = self.archive.tables.iter().flat_map(|table| &table.all);
        segments.map(|segment| segment.file).chain([self.module_file])
    }

    /// Drops the records of sealed commits, but for those that can still be read.
    pub(crate) fn drop_sealed_commits(&mut self) {
        let Simulation { history, archive, tags, pins, .. } = self;
        let is_kept = |k: &Iteration| pins.contains_key(k) || tags.values().any(|it| it == k);
        history.retain(|k, _| *k >= archive.commits_end || is_kept(k));
    }
}

impl Ledger {
    /// A change that is repeated, or that another has overtaken, does nothing.
    pub(crate) fn change_archive(&mut self, id: SimId, change: ArchiveChange) -> Result<(), Error> {
        let archive = &self.simulation(id)?.archive;
        match change {
            ArchiveChange::SealBatches { sequences, ids, batches } => {
                if sequences.start == archive.batches_end {
                    self.add_files(&[&ids.1, &batches.1])?;
                    let sim = self.simulation_mut(id)?;
                    sim.archive[Table::Ids].all.push(ids.0);
                    sim.archive[Table::Batches].all.push(batches.0);
                    sim.archive.batches_end = sequences.end;
                    sim.recent_batches.retain(|_, ack| ack.sequence >= sequences.end);
                }
            }
            ArchiveChange::SealCommits { iterations, commits } => {
                if iterations.start == archive.commits_end {
                    self.add_files(&[&commits.1])?;
                    let sim = self.simulation_mut(id)?;
                    sim.archive[Table::Commits].all.push(commits.0);
                    sim.archive.commits_end = iterations.end;
                    sim.drop_sealed_commits();
                }
            }
            ArchiveChange::Merge { table, inputs, output } => {
                if let Some(first) = archive[table].position(inputs) {
                    self.add_files(&[&output.1])?;
                    let segments = &mut self.simulation_mut(id)?.archive[table];
                    segments.all.splice(first..first + 2, [output.0]);
                    segments.inherited -= usize::from(first < segments.inherited);
                    self.drop_unused_files();
                }
            }
        }
        Ok(())
    }
}
