//! The records of one disk, shared between threads.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;

use crate::disk::Buffer;
use crate::piece::{Piece, Place, Stamp};
use crate::recovery::recover;
use crate::space::Space;
use crate::superblock::{self, Superblock};
use crate::writer::Layout;
use crate::{Disk, Entry, Error, MAX_LABEL_BYTES, MAX_NAME_BYTES, PAGE_BYTES, Record};

/// Free pages that are never worth returning to the file system.
const KEPT_PAGES: u64 = 4096;

/// Named, immutable records. Calls block; only writers ever wait for another thread's I/O.
pub struct Store {
    disk: Box<dyn Disk>,
    /// As it was when the store was opened.
    superblock: Superblock,
    /// The generation of the last group that was flushed. Only a writer changes it.
    generation: AtomicU64,
    budget_pages: u64,
    /// Held from a group's first write to its flush, and taken before `index`. The system reports
    /// a failed write to one flush only, so that flush has to be the writer's own.
    writer: Mutex<Writer>,
    index: Mutex<Index>,
}

struct Writer {
    next: Stamp,
    buffer: Buffer,
}

struct Index {
    places: BTreeMap<Vec<u8>, Place>,
    space: Space,
    /// The last name that this round of scrubbing has reached.
    scrubbed: Option<Vec<u8>>,
    /// The most pages in use since `tidy` last looked.
    peak_pages: u64,
}

/// How full the store is. A record takes its size plus a header, rounded up to a page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Taken by records that have not been released.
    pub used_bytes: u64,
    /// What both the budget and the file system still have room for.
    pub available_bytes: u64,
}

/// The outcome of a step of scrubbing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Scrubbed {
    /// The names of records that are damaged or unreadable. The store has forgotten them.
    pub lost: Vec<Vec<u8>>,
    /// How much was read.
    pub bytes: u64,
    /// Whether the step reached the last record, so that the next begins a new round.
    pub finished_round: bool,
}

impl Store {
    /// Opens `disk` for `cluster`, and lists, by name, the records whose every byte verifies.
    ///
    /// The disk will not grow beyond `budget_bytes`.
    pub fn open(
        disk: impl Disk,
        cluster: u64,
        budget_bytes: u64,
    ) -> Result<(Store, Vec<Entry>), Error> {
        let superblock = Superblock::establish(&disk, cluster)?;
        if Superblock::is_damaged(&disk) {
            superblock.repair(&disk);
        }
        let end = disk.pages()?.max(superblock::PAGES);
        let recovered = recover(&disk, superblock.secret, end);
        let (entries, places): (Vec<_>, BTreeMap<_, _>) = (recovered.records.into_iter())
            .map(|(name, (entry, place))| (entry, (name, place)))
            .unzip();
        let taken = places.values().flat_map(|place| place.extents.clone()).collect();
        let space = Space::new(superblock::PAGES, end, taken);
        let next = Stamp { sequence: recovered.next_sequence, opening: disk.random()? };
        let store = Store {
            disk: Box::new(disk),
            superblock,
            generation: superblock.generation.into(),
            budget_pages: budget_bytes / PAGE_BYTES as u64,
            writer: Mutex::new(Writer { next, buffer: Buffer::reused() }),
            index: Mutex::new(Index { places, space, scrubbed: None, peak_pages: end }),
        };
        Ok((store, entries))
    }

    /// A random number, drawn when the disk was first used. A copy of the disk has the same.
    pub fn disk_id(&self) -> u64 {
        self.superblock.disk_id
    }

    /// Makes all of `records` durable, with one flush.
    ///
    /// A record replaces one of the same name, but only once it is durable itself.
    ///
    /// # Panics
    ///
    /// If a name or a label is too long.
    pub fn write(&self, records: &[Record]) -> Result<(), Error> {
        for record in records {
            assert!(record.name.len() <= MAX_NAME_BYTES, "a record's name is too long");
            assert!(record.label.len() <= MAX_LABEL_BYTES, "a record's label is too long");
        }
        if records.is_empty() {
            return Ok(());
        }
        let mut writer = lock(&self.writer);
        let first = writer.next;
        writer.next.sequence += records.len() as u64;
        let limit_pages = self.limit_pages()?;
        let end = lock(&self.index).space.end();
        let layout = Layout::new(records, first, &mut lock(&self.index).space, limit_pages);
        let layout = layout.inspect_err(|_| lock(&self.index).space.shrink_towards(end))?;

        let written = layout
            .write(records, &*self.disk, self.superblock.secret, &mut writer.buffer)
            .and_then(|()| self.flushed_superblock().flush_next_generation(&*self.disk))
            .map(|flushed| self.generation.store(flushed.generation, SeqCst));
        if written.is_err() {
            layout.abandon(&mut lock(&self.index).space);
            // After a failure the file system's own record of the new pages is in doubt as well.
            self.shrink_towards(end, &writer);
            return written;
        }
        let mut index = lock(&self.index);
        index.peak_pages = index.peak_pages.max(index.space.used_pages());
        for (record, place) in records.iter().zip(layout.places) {
            index.remove(&record.name);
            index.places.insert(record.name.clone(), place);
        }
        Ok(())
    }

    /// Gives [`Error::Lost`] if the file has been deleted, replaced, truncated or overwritten.
    /// Every write checks this; call it now and then, so that an idle node notices too.
    pub fn check(&self) -> Result<(), Error> {
        self.disk.check()?;
        self.flushed_superblock().check(&*self.disk)
    }

    fn flushed_superblock(&self) -> Superblock {
        Superblock { generation: self.generation.load(SeqCst), ..self.superblock }
    }

    /// The payload of the record called `name`, verified.
    pub fn read(&self, name: &[u8]) -> Result<Bytes, Error> {
        loop {
            let place = lock(&self.index).places.get(name).cloned().ok_or(Error::Missing)?;
            let mut payload = Vec::new();
            let outcome = self.each_piece(name, &place, |piece| {
                payload.reserve_exact(piece.total_bytes as usize - payload.len());
                payload.extend_from_slice(piece.part);
            });
            let Err(error) = outcome else { return Ok(payload.into()) };
            // No lock is held while reading, so the pages may have gone to another record.
            let mut index = lock(&self.index);
            if index.is_current(name, &place) {
                if matches!(error, Error::Corrupt) {
                    index.remove(name);
                }
                return Err(error);
            }
        }
    }

    /// Frees the room of the record called `name`, if there is one. This does no I/O.
    pub fn release(&self, name: &[u8]) {
        lock(&self.index).remove(name);
    }

    /// How full it is.
    pub fn usage(&self) -> Usage {
        let limit_pages = self.limit_pages().unwrap_or(0);
        let index = lock(&self.index);
        let used_pages = index.space.used_pages();
        let available_pages = limit_pages.max(index.space.end()) - used_pages;
        Usage {
            used_bytes: (used_pages - superblock::PAGES) * PAGE_BYTES as u64,
            available_bytes: available_pages * PAGE_BYTES as u64,
        }
    }

    /// Verifies the next records in turn, stopping once it has read `bytes`. Call it now and then.
    ///
    /// The end of a round also mends the superblock, and gives back memory and disk space that
    /// the round had no use for.
    pub fn scrub(&self, bytes: u64) -> Scrubbed {
        let mut step = Scrubbed::default();
        while step.bytes < bytes {
            let Some((name, place)) = lock(&self.index).next_to_scrub() else {
                self.tidy();
                step.finished_round = true;
                break;
            };
            step.bytes += place.extents.iter().map(|at| at.pages * PAGE_BYTES as u64).sum::<u64>();
            if self.each_piece(&name, &place, |_| {}).is_err() {
                let mut index = lock(&self.index);
                if index.is_current(&name, &place) {
                    index.remove(&name);
                    step.lost.push(name);
                }
            }
        }
        step
    }

    fn tidy(&self) {
        let is_damaged = Superblock::is_damaged(&*self.disk);
        let mut writer = lock(&self.writer);
        writer.buffer = Buffer::reused();
        // A repair would disguise a file that has been overwritten.
        if is_damaged && self.check().is_ok() {
            self.flushed_superblock().repair(&*self.disk);
        }
        let mut index = lock(&self.index);
        let used_pages = index.space.used_pages();
        let goal = 2 * std::mem::replace(&mut index.peak_pages, used_pages) + KEPT_PAGES;
        drop(index);
        self.shrink_towards(goal, &writer);
    }

    fn shrink_towards(&self, goal: u64, _exclusive: &Writer) {
        let mut index = lock(&self.index);
        let before = index.space.end();
        index.space.shrink_towards(goal);
        let end = index.space.end();
        drop(index);
        if end < before {
            // If this fails, the file merely stays longer than it need be.
            let _ = self.disk.truncate(end);
        }
    }

    fn limit_pages(&self) -> Result<u64, Error> {
        Ok(self.budget_pages.min(self.disk.pages()?.saturating_add(self.disk.spare_pages()?)))
    }

    fn each_piece(
        &self,
        name: &[u8],
        place: &Place,
        mut found: impl FnMut(Piece),
    ) -> Result<(), Error> {
        let mut buffer = Buffer::default();
        for extent in &place.extents {
            let bytes = buffer.pages(extent.pages);
            self.disk.read_uncached(extent.first, bytes).map_err(|error| match error.kind() {
                io::ErrorKind::UnexpectedEof => Error::Corrupt,
                _ => Error::Failed(error),
            })?;
            let piece = Piece::verify(self.superblock.secret, extent.first, bytes);
            let piece = piece.filter(|piece| piece.stamp == place.stamp && piece.name == name);
            found(piece.ok_or(Error::Corrupt)?);
        }
        Ok(())
    }
}

impl Index {
    fn is_current(&self, name: &[u8], place: &Place) -> bool {
        self.places.get(name).is_some_and(|current| current.stamp == place.stamp)
    }

    fn remove(&mut self, name: &[u8]) {
        for extent in self.places.remove(name).into_iter().flat_map(|place| place.extents) {
            self.space.give_back(extent);
        }
    }

    fn next_to_scrub(&mut self) -> Option<(Vec<u8>, Place)> {
        let after = self.scrubbed.take().map_or(Bound::Unbounded, Bound::Excluded);
        let (name, place) = self.places.range((after, Bound::Unbounded)).next()?;
        self.scrubbed = Some(name.clone());
        Some((name.clone(), place.clone()))
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a broken invariant stops the node")
}
