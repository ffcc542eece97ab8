//! A simulation's batch and commit tables: the records of its batches and expired commits, kept on
//! disk.
//!
//! They are four log-structured merge trees. New records are in the ledger. Those records are
//! *sealed* into a segment, which is sorted by key, and segments are merged so that the ledger
//! lists only a few. A fork lists the same segments as its parent.
//!
//! A large segment is divided into files of a bounded size. Each has holders of its own, so an old
//! table is spread over the cluster, and a drain or a repair moves only one node's share.

use std::ops::{Index, IndexMut, Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::{Error, FileId, Iteration, Ledger, NewFile, ParcelId, SimId, Simulation};

/// One of a simulation's LSM tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Table {
    /// A batch's sequence, by the hash of its id, and by that of its key. Only `Batches` can confirm a match.
    Ids,
    /// A batch's id and acknowledgment, by its sequence.
    Batches,
    /// A commit's record, by its iteration.
    Commits,
    /// The readings of the probes, by iteration.
    Readings,
}

/// The sealed records of one simulation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LsmTables {
    ids: Segments,
    batches: Segments,
    commits: Segments,
    #[serde(with = "crate::since_format_9")]
    readings: Segments,
    /// Batches with lower sequences are sealed, and are no longer in the ledger.
    pub batches_end: u64,
    /// Commits before this one are sealed.
    pub commits_end: Iteration,
    /// The size of the inherited segments whose simulations have been deleted.
    #[serde(with = "crate::since_format_7")]
    adopted_bytes: u64,
}

/// The segments of one table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Segments {
    /// The segments, oldest first.
    pub all: Vec<Segment>,
    /// How many of the oldest segments came from the simulation's parent.
    inherited: usize,
}

/// Pages of records in the order of their keys. Keys are hashes or consecutive numbers, so giving
/// each page an equal range of keys fills the pages evenly, and no index is needed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Segment {
    /// The first file. The other files have the serial numbers that follow.
    pub file: FileId,
    /// The number of pages.
    pub pages: u32,
    /// The number of pages in each file except the last.
    pub pages_per_file: u32,
    /// The lowest and highest keys.
    pub keys: RangeInclusive<u64>,
    /// The total size of the records.
    pub bytes: u64,
    /// Records with higher keys are hidden: an ancestor added them after this simulation was
    /// forked, or a restore has given them up.
    pub last_visible_key: u64,
    /// The folder of the pages within the archive, if only the archive has them. The segment then
    /// has no files, and `file` only identifies it.
    #[serde(with = "crate::since_format_9")]
    pub archived_at: Option<String>,
}

/// A change to the LSM tables. Its files have already been stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum LsmChange {
    /// Takes the batches with these sequences out of the ledger.
    SealBatches { sequences: Range<u64>, ids: NewSegment, batches: NewSegment },
    /// Takes these expired commits out of the ledger.
    SealCommits { iterations: Range<Iteration>, commits: NewSegment },
    /// Replaces two adjacent segments.
    Merge { table: Table, inputs: [FileId; 2], output: NewSegment },
    /// Takes the readings of these commits out of the ledger.
    SealReadings { iterations: Range<Iteration>, readings: NewSegment },
    /// Replaces a segment that only the archive had.
    Fetch { table: Table, input: FileId, output: NewSegment },
}

/// A segment that has been stored, and is to be recorded in the ledger.
pub type NewSegment = (Segment, Vec<NewFile>);

impl Table {
    /// Every table.
    pub const ALL: [Table; 4] = [Table::Ids, Table::Batches, Table::Commits, Table::Readings];
}

impl Index<Table> for LsmTables {
    type Output = Segments;

    fn index(&self, table: Table) -> &Segments {
        match table {
            Table::Ids => &self.ids,
            Table::Batches => &self.batches,
            Table::Commits => &self.commits,
            Table::Readings => &self.readings,
        }
    }
}

impl IndexMut<Table> for LsmTables {
    fn index_mut(&mut self, table: Table) -> &mut Segments {
        match table {
            Table::Ids => &mut self.ids,
            Table::Batches => &mut self.batches,
            Table::Commits => &mut self.commits,
            Table::Readings => &mut self.readings,
        }
    }
}

impl LsmTables {
    /// Empty tables for a simulation whose first commit is `iteration`.
    pub(crate) fn starting_at(iteration: Iteration) -> LsmTables {
        LsmTables { commits_end: iteration, ..LsmTables::default() }
    }

    /// The size of the records that the simulation sealed itself, or has adopted.
    pub(crate) fn own_bytes(&self) -> u64 {
        self.own().map(|it| it.bytes).sum::<u64>() + self.adopted_bytes
    }

    fn tables(&self) -> impl Iterator<Item = &Segments> {
        Table::ALL.into_iter().map(|table| &self[table])
    }

    /// The segments of all tables.
    pub fn segments(&self) -> impl Iterator<Item = &Segment> {
        self.tables().flat_map(|table| &table.all)
    }

    /// The same, to be changed.
    pub fn segments_mut(&mut self) -> impl Iterator<Item = &mut Segment> {
        let tables = [&mut self.ids, &mut self.batches, &mut self.commits, &mut self.readings];
        tables.into_iter().flat_map(|table| &mut table.all)
    }

    /// The readings of earlier commits are sealed.
    pub(crate) fn readings_end(&self) -> Iteration {
        self.readings.all.last().map_or(0, |it| it.last_visible_key + 1)
    }

    /// Hides the commits and the batches from these on, and makes all segments the tables' own.
    pub(crate) fn truncate(&mut self, commits_end: Iteration, batches_end: u64) {
        self.commits_end = self.commits_end.min(commits_end);
        (self.batches_end, self.adopted_bytes) = (self.batches_end.min(batches_end), 0);
        Table::ALL.into_iter().for_each(|table| self[table].inherited = 0);
        for (table, end) in [
            (&mut self.batches, batches_end),
            (&mut self.commits, commits_end),
            (&mut self.readings, commits_end),
        ] {
            table.all.retain(|it| *it.keys.start() < end);
            table
                .all
                .iter_mut()
                .for_each(|it| it.last_visible_key = it.last_visible_key.min(end - 1));
        }
    }

    fn own(&self) -> impl Iterator<Item = &Segment> {
        self.tables().flat_map(|table| &table.all[table.inherited..])
    }

    fn inherited(&self) -> impl Iterator<Item = &Segment> {
        self.tables().flat_map(|table| &table.all[..table.inherited])
    }

    /// Shares the sealed batches of `parent`. A fork's commits are all its own.
    pub(crate) fn inherit(&mut self, parent: &LsmTables) {
        self.batches_end = parent.batches_end;
        self.share(parent, [Table::Ids, Table::Batches]);
    }

    /// Also shares the sealed commits of `parent`, whose history this simulation continues.
    pub(crate) fn inherit_commits(&mut self, parent: &LsmTables) {
        self.commits_end = parent.commits_end;
        self.share(parent, [Table::Commits, Table::Readings]);
    }

    fn share(&mut self, parent: &LsmTables, tables: [Table; 2]) {
        for table in tables {
            let all = parent[table].all.clone();
            self[table] = Segments { inherited: all.len(), all };
        }
    }
}

impl Segment {
    /// A segment whose records are all visible.
    pub fn new(
        file: FileId,
        pages: u32,
        pages_per_file: u32,
        keys: RangeInclusive<u64>,
        bytes: u64,
    ) -> Segment {
        let last_visible_key = *keys.end();
        Segment { file, pages, pages_per_file, last_visible_key, keys, bytes, archived_at: None }
    }

    /// The path of a page within the archive, if the segment is there.
    pub fn archived_page(&self, page: u32) -> Option<String> {
        self.archived_at.as_ref().map(|folder| format!("{folder}/{page:010}"))
    }

    /// The file that contains `page`, and the page's number within that file.
    pub fn locate(&self, page: u32) -> (FileId, u32) {
        let serial = self.file.0.serial + u64::from(page / self.pages_per_file);
        (FileId(ParcelId { serial, ..self.file.0 }), page % self.pages_per_file)
    }

    /// The segment's files, in order.
    pub fn files(&self) -> impl Iterator<Item = FileId> {
        let pages = if self.archived_at.is_some() { 0 } else { self.pages };
        (0..pages).step_by(self.pages_per_file as usize).map(|page| self.locate(page).0)
    }

    /// The keys of the records that belong to the simulation.
    pub fn visible_keys(&self) -> RangeInclusive<u64> {
        *self.keys.start()..=self.last_visible_key
    }

    /// The approximate size of the visible records.
    pub fn visible_bytes(&self) -> u64 {
        (u128::from(self.bytes) * width(&self.visible_keys())).div_ceil(width(&self.keys)) as u64
    }

    /// The page that has `key`, if the key is visible.
    pub fn page_of(&self, key: u64) -> Option<u32> {
        let offset = self.visible_keys().contains(&key).then(|| key - self.keys.start())?;
        Some((u128::from(offset) * u128::from(self.pages) / width(&self.keys)) as u32)
    }
}

fn width(keys: &RangeInclusive<u64>) -> u128 {
    u128::from(keys.end() - keys.start()) + 1
}

impl Segments {
    /// The two segments to merge next, if there are more than `limit`. Taking the two whose sizes
    /// differ least keeps the sizes in a geometric series, whose ratio grows with the table.
    ///
    /// Merging an inherited segment would copy it, so `limit` applies separately to inherited
    /// segments, which only a fork of a fork can exceed.
    pub(crate) fn next_merge(&self, table: Table, limit: usize) -> Option<[&Segment; 2]> {
        let (inherited, own) = self.all.split_at(self.inherited);
        let candidates = [own, inherited].into_iter().find(|it| it.len() > limit)?;
        let ratio =
            |pair: &&[Segment]| pair[0].visible_bytes() as f64 / pair[1].visible_bytes() as f64;
        // A new probe makes the rows larger. Pages have equal ranges of keys, so a segment with rows
        // of very different sizes could have huge pages.
        let row_bytes = |segment: &Segment| u128::from(segment.bytes) / width(&segment.keys);
        let is_alike = |pair: &&[Segment]| {
            table != Table::Readings || row_bytes(&pair[0]) == row_bytes(&pair[1])
        };
        let pair =
            candidates.windows(2).filter(is_alike).min_by(|a, b| ratio(a).total_cmp(&ratio(b)))?;
        Some([&pair[0], &pair[1]])
    }

    fn position(&self, inputs: [FileId; 2]) -> Option<usize> {
        self.all.windows(2).position(|pair| [pair[0].file, pair[1].file] == inputs)
    }

    /// Replaces the segment at position `first` by `output`. Also removes the next segment if its
    /// file is `second`.
    fn replace(&mut self, table: Table, first: usize, second: FileId, mut output: Segment) {
        let last = first + usize::from(self.all.get(first + 1).is_some_and(|it| it.file == second));
        // Ids need not be hidden, because a match counts only if the table of batches confirms it.
        if table != Table::Ids {
            output.last_visible_key = self.all[last].last_visible_key;
        }
        self.all.splice(first..=last, [output]);
        self.inherited -= if first < self.inherited { last - first } else { 0 };
    }
}

impl Simulation {
    /// The files of the simulation's segments and module.
    pub fn files(&self) -> impl Iterator<Item = FileId> {
        self.segments().flat_map(Segment::files).chain([self.module_file])
    }

    /// The segments of all the simulation's tables.
    pub fn segments(&self) -> impl Iterator<Item = &Segment> {
        self.lsm.segments()
    }

    /// Drops the records of sealed commits, except those that can still be read.
    pub(crate) fn drop_sealed_commits(&mut self) {
        let mut history = std::mem::take(&mut self.history);
        let is_kept = |k: &Iteration| {
            self.leases.contains_key(k)
                || self.is_pinned(*k)
                || self.leased_spans.start_of(*k).is_some()
        };
        history.retain(|k, _| *k >= self.lsm.commits_end || is_kept(k));
        self.history = history;
    }
}

impl Ledger {
    /// Charges the segments that outlive a deleted simulation to a fork that keeps them, if
    /// possible to one of the same owner. Otherwise a fork and a deletion would clear a quota.
    pub(crate) fn pass_on_segments(&mut self, deleted: &Simulation) {
        let adopted = deleted.lsm.inherited().last().map(|it| (it.file, deleted.lsm.adopted_bytes));
        for (file, bytes) in deleted.lsm.own().map(|it| (it.file, it.bytes)).chain(adopted) {
            let keeps = |sim: &&Simulation| sim.lsm.inherited().any(|it| it.file == file);
            let heirs = self.simulations.values().filter(|_| bytes > 0).filter(keeps);
            let heir = heirs.min_by_key(|sim| sim.definition.owner != deleted.definition.owner);
            if let Some(heir) = heir.map(|it| it.id).and_then(|id| self.simulations.get_mut(&id)) {
                heir.lsm.adopted_bytes += bytes;
            }
        }
    }

    /// Applies a change to the LSM tables. A repeated or outdated change does nothing.
    pub(crate) fn update_lsm(&mut self, id: SimId, change: LsmChange) -> Result<(), Error> {
        let sim = self.simulation(id)?;
        if self.postpones_sealing(sim) {
            return Err(Error::Unavailable("a room is out, so no records are moved".into()));
        }
        let lsm = &sim.lsm;
        match change {
            LsmChange::SealBatches { sequences, ids, batches } => {
                if sequences.start == lsm.batches_end {
                    self.add_files(&Vec::from_iter(ids.1.iter().chain(&batches.1)))?;
                    let sim = self.simulation_mut(id)?;
                    sim.lsm[Table::Ids].all.push(ids.0);
                    sim.lsm[Table::Batches].all.push(batches.0);
                    sim.lsm.batches_end = sequences.end;
                    sim.recent_batches.retain(|_, ack| ack.sequence >= sequences.end);
                    if sim.is_counted_in_full() {
                        sim.recount();
                    }
                }
            }
            LsmChange::SealCommits { iterations, commits } => {
                if iterations.start == lsm.commits_end {
                    self.add_files(&Vec::from_iter(&commits.1))?;
                    let sim = self.simulation_mut(id)?;
                    sim.lsm[Table::Commits].all.push(commits.0);
                    sim.lsm.commits_end = iterations.end;
                    if sim.is_counted_in_full() {
                        let sealed_bytes = sim.made_record_bytes(iterations);
                        sim.unsealed_bytes = sim.unsealed_bytes.saturating_sub(sealed_bytes);
                        sim.recount();
                    }
                    sim.drop_sealed_commits();
                }
            }
            LsmChange::SealReadings { iterations, readings } => {
                if self.simulations[&id].readings.keys().next() == Some(&iterations.start) {
                    self.add_files(&Vec::from_iter(&readings.1))?;
                    let sim = self.simulation_mut(id)?;
                    sim.lsm[Table::Readings].all.push(readings.0);
                    sim.readings = sim.readings.split_off(&iterations.end);
                    sim.recount();
                }
            }
            LsmChange::Fetch { table, input, output } => {
                if let Some(place) = lsm[table].all.iter().position(|it| it.file == input) {
                    self.add_files(&Vec::from_iter(&output.1))?;
                    self.replace_segments(id, table, place, [input; 2], &output.0);
                }
            }
            LsmChange::Merge { table, inputs, output } => {
                if let Some(first) = lsm[table].position(inputs) {
                    self.add_files(&Vec::from_iter(&output.1))?;
                    self.replace_segments(id, table, first, inputs, &output.0);
                }
            }
        }
        Ok(())
    }

    /// Replaces merged segments in a simulation and in its forks. Otherwise each fork would keep on
    /// disk the segments that its parent had at the time of the fork.
    fn replace_segments(
        &mut self,
        id: SimId,
        table: Table,
        first: usize,
        [old, new]: [FileId; 2],
        output: &Segment,
    ) {
        // A merge of inherited segments leaves out records that other simulations can see.
        let is_complete = first >= self.simulations[&id].lsm[table].inherited;
        let users = self.simulations.values().filter(|sim| is_complete || sim.id == id);
        let place = |sim: &Simulation| sim.lsm[table].all.iter().position(|it| it.file == old);
        for (user, first) in Vec::from_iter(users.filter_map(|sim| Some((sim.id, place(sim)?)))) {
            let sim = self.simulations.get_mut(&user).expect("the simulation was just found");
            sim.lsm[table].replace(table, first, new, output.clone());
        }
        self.drop_unused_files();
    }
}
