//! The records of one disk, shared between threads.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::{Bound, Range};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;

use crate::disk::Buffer;
use crate::fragment::{Fragment, Place, Stamp};
use crate::generations::Generations;
use crate::recovery::{THREAD_BUFFER_BYTES, recover};
use crate::scan_map::{FIRST_RECORD_PAGE, ScanMap};
use crate::space::{Extent, Space};
use crate::superblock::Superblock;
use crate::writer::Layout;
use crate::{Disk, Entry, Error, MAX_LABEL_BYTES, MAX_NAME_BYTES, PAGE_BYTES, Record};

/// Free pages that are never worth returning to the file system.
const KEPT_PAGES: u64 = 256;

const MAX_OPENING_THREADS: u64 = 8;
/// The sequence numbers that an opening skips after bad sectors, which may hide the newest records.
const HIDDEN_SEQUENCES: u64 = 1 << 32;
/// The most steps of scrubbing between two tries of a bad page. A try can stall a disk for seconds.
const MAX_STEPS_PER_TRY: u64 = 32;

type LabelTest = fn(&[u8]) -> bool;

/// Named, immutable records. Calls block; only writers ever wait for another thread's I/O.
pub struct Store {
    disk: Box<dyn Disk>,
    /// The superblock as it was when the store was opened.
    superblock: Superblock,
    budget_pages: u64,
    is_deferred: LabelTest,
    /// Held from a group's first write to its flush, and locked before `index`. The OS reports a
    /// failed write to only one flush, so that flush must be the writer's own.
    writer: Mutex<Writer>,
    /// Held while the rest of the disk is read, and while doubtful pages are read or freed. Taken
    /// after `writer` and before `index`.
    deferred: Mutex<Deferred>,
    index: Mutex<Index>,
    /// How many reads scrubbing and scans have finished.
    background_reads: AtomicU64,
}

struct Writer {
    next: Stamp,
    generations: Generations,
    /// One, or two if the writer is pipelined.
    buffers: Vec<Buffer>,
    /// The scan map on the disk, if this opening has flushed it and no write has failed since.
    map: Option<ScanMap>,
    /// Whether the last generation was that of a group of records.
    has_written: bool,
}

struct Deferred {
    /// The pages that may hold deferred records. Nothing is written there until they are read.
    unread: Vec<Extent>,
    /// The records that were found there, until they are asked for.
    found: Vec<Entry>,
    /// The pages that a scan could not read, in the order in which they are to be tried again.
    bad_pages: VecDeque<u64>,
    /// The steps of scrubbing that have found some in that list.
    steps: u64,
}

struct Index {
    places: BTreeMap<Vec<u8>, Place>,
    /// The extents of the records that are not deferred, by their first pages.
    covered: BTreeMap<u64, Extent>,
    /// The pages that may hold records which bad sectors hid from a scan. The scan map covers them.
    doubtful: Vec<Extent>,
    space: Space,
    /// The first pages of the extents whose last read failed.
    suspect: BTreeSet<u64>,
    /// The last name that this round of scrubbing has reached.
    scrubbed: Option<Vec<u8>>,
    /// The most pages in use since the last call of `end_period`.
    peak_pages: u64,
    /// The period ends when this many more pages have been released.
    pages_to_release: u64,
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
    /// The names of records that are damaged. The store has forgotten them.
    pub lost: Vec<Vec<u8>>,
    /// The names of records that the disk failed to read. The store keeps them, because the error
    /// may pass.
    pub unreadable: Vec<Vec<u8>>,
    /// The records that bad pages hid from the opening, and that the store has from now on. As at
    /// an opening, some may have been released before it.
    pub found: Vec<Entry>,
    /// How much was read.
    pub bytes: u64,
    /// Whether the step reached the last record, so that the next begins a new round.
    pub finished_round: bool,
}

impl Store {
    /// Opens `disk` for `cluster`, and lists the records that verify in full, sorted by name.
    ///
    /// The disk will not grow beyond `budget_bytes`.
    pub fn open(
        disk: impl Disk,
        cluster: u64,
        budget_bytes: u64,
    ) -> Result<(Store, Vec<Entry>), Error> {
        Store::open_with(Box::new(disk), cluster, budget_bytes, None, u64::MAX)
    }

    /// As [`Store::open`], but neither reads nor lists the records whose labels satisfy
    /// `is_deferred`, which has to be the same at every opening. They are missing until
    /// [`Store::verify_deferred`].
    pub fn open_deferring(
        disk: impl Disk,
        cluster: u64,
        budget_bytes: u64,
        is_deferred: LabelTest,
    ) -> Result<(Store, Vec<Entry>), Error> {
        Store::open_within(disk, cluster, budget_bytes, is_deferred, u64::MAX)
    }

    /// As [`Store::open_deferring`], with as many threads as have their buffers in `buffer_bytes`,
    /// and at least one.
    pub fn open_within(
        disk: impl Disk,
        cluster: u64,
        budget_bytes: u64,
        is_deferred: LabelTest,
        buffer_bytes: u64,
    ) -> Result<(Store, Vec<Entry>), Error> {
        Store::open_with(Box::new(disk), cluster, budget_bytes, Some(is_deferred), buffer_bytes)
    }

    fn open_with(
        disk: Box<dyn Disk>,
        cluster: u64,
        budget_bytes: u64,
        deferring: Option<LabelTest>,
        buffer_bytes: u64,
    ) -> Result<(Store, Vec<Entry>), Error> {
        let superblock = Superblock::establish(&*disk, cluster)?;
        let opening = disk.random()?;
        let mut generations = Generations::read(&*disk, superblock, opening);
        generations.repair(&*disk);
        let end = disk.pages()?.max(FIRST_RECORD_PAGE);
        let (extents, min_sequence) = match deferring
            .and_then(|_| ScanMap::read(&*disk, superblock.disk_id, end))
        {
            Some(covered) => covered,
            None => (vec![Extent { first: FIRST_RECORD_PAGE, pages: end - FIRST_RECORD_PAGE }], 0),
        };
        let is_deferred = deferring.unwrap_or(|_| false);
        let reads = AtomicU64::new(0);
        let threads = (buffer_bytes / THREAD_BUFFER_BYTES).clamp(1, MAX_OPENING_THREADS);
        let recovered = recover(&*disk, superblock.secret, &extents, threads, &reads)?;
        let (entries, places): (Vec<_>, BTreeMap<_, _>) = (recovered.records.into_iter())
            .filter(|(_, (entry, _))| !is_deferred(&entry.label))
            .map(|(name, (entry, place))| (entry, (name, place)))
            .unzip();
        let taken = Vec::from_iter(places.values().flat_map(|place| place.extents.clone()));
        let covered = taken.iter().map(|&extent| (extent.first, extent)).collect();
        let mut space = Space::new(FIRST_RECORD_PAGE, end, taken);
        let unread = deferring.map(|_| space.take_holes()).unwrap_or_default();
        space.set_aside_doubtful(&recovered.doubtful);
        let bad_pages = VecDeque::from(recovered.bad_pages);
        let skipped = if bad_pages.is_empty() { 0 } else { HIDDEN_SEQUENCES };
        let sequence = recovered.next_sequence.max(min_sequence) + skipped;
        let next = Stamp { sequence, opening };
        let store = Store {
            disk,
            superblock,
            budget_pages: budget_bytes / PAGE_BYTES as u64,
            is_deferred,
            writer: Mutex::new(Writer {
                next,
                generations,
                buffers: vec![Buffer::reused()],
                map: None,
                has_written: false,
            }),
            deferred: Mutex::new(Deferred { unread, found: Vec::new(), bad_pages, steps: 0 }),
            index: Mutex::new(Index {
                places,
                covered,
                doubtful: recovered.doubtful,
                space,
                suspect: BTreeSet::new(),
                scrubbed: None,
                peak_pages: end,
                pages_to_release: 0,
            }),
            background_reads: reads,
        };
        Ok((store, entries))
    }

    /// Lets a second thread copy and checksum each part of a large group while the part before it is
    /// being written. That takes 4 MiB more memory.
    pub fn pipeline_writes(&self) {
        lock(&self.writer).buffers.resize_with(2, Buffer::reused);
    }

    /// Reads the rest of the disk, and lists the deferred records whose every byte verifies and
    /// that have not been written again. Other threads can use the store meanwhile.
    ///
    /// If the disk cannot be read, nothing changes, and the call can be repeated.
    pub fn verify_deferred(&self) -> Result<Vec<Entry>, Error> {
        Ok(std::mem::take(&mut self.read_the_rest()?.found))
    }

    /// How much [`Store::verify_deferred`] has yet to read.
    pub fn unverified_bytes(&self) -> u64 {
        lock(&self.deferred).unread.iter().map(|extent| extent.pages * PAGE_BYTES as u64).sum()
    }

    fn read_the_rest(&self) -> Result<MutexGuard<'_, Deferred>, Error> {
        let mut deferred = lock(&self.deferred);
        // The node is at work by now, and a deep queue of reads would delay its flushes.
        let recovered = recover(
            &*self.disk,
            self.superblock.secret,
            &deferred.unread,
            1,
            &self.background_reads,
        )?;
        let unread = std::mem::take(&mut deferred.unread);
        let (mut index, mut taken) = (lock(&self.index), Vec::new());
        for (name, (entry, place)) in recovered.records {
            // Any other record here was released or was never confirmed.
            if (self.is_deferred)(&entry.label) && !index.places.contains_key(&name) {
                taken.extend(&place.extents);
                index.places.insert(name, place);
                deferred.found.push(entry);
            }
        }
        let Index { space, doubtful, .. } = &mut *index;
        space.give_back_except(&unread, taken);
        if !unread.is_empty() {
            space.set_aside_doubtful(doubtful);
            space.set_aside_doubtful(&recovered.doubtful);
        }
        deferred.bad_pages.extend(recovered.bad_pages);
        Ok(deferred)
    }

    /// Tries one of the bad pages again, ever less often. If it can be read, scans the doubtful
    /// pages, and lists the records there that have not been written again.
    fn find_hidden(&self) -> Option<Vec<Entry>> {
        let mut deferred = lock(&self.deferred);
        let page = *deferred.bad_pages.front().filter(|_| deferred.unread.is_empty())?;
        deferred.steps += 1;
        let steps = deferred.steps;
        (steps.is_power_of_two() || steps.is_multiple_of(MAX_STEPS_PER_TRY)).then_some(())?;
        deferred.bad_pages.rotate_left(1);
        self.disk.read_uncached(page, Buffer::default().pages(1)).ok()?;
        let (secret, doubtful) = (self.superblock.secret, lock(&self.index).space.doubtful());
        let recovered = recover(&*self.disk, secret, &doubtful, 1, &self.background_reads).ok()?;
        deferred.bad_pages = recovered.bad_pages.into();
        let (mut index, mut taken, mut found) = (lock(&self.index), Vec::new(), Vec::new());
        for (name, (entry, place)) in recovered.records {
            if !index.places.contains_key(&name) {
                if !(self.is_deferred)(&entry.label) {
                    index.covered.extend(place.extents.iter().map(|&it| (it.first, it)));
                }
                taken.extend(&place.extents);
                index.places.insert(name, place);
                found.push(entry);
            }
        }
        index.space.free_doubtful(taken);
        index.space.set_aside_doubtful(&recovered.doubtful);
        Some(found)
    }

    /// Frees the pages that were kept out of use, but for the doubtful ones. Those may hold the last
    /// copy of a record.
    fn make_room(&self) -> Result<(), Error> {
        let _no_scan = self.read_the_rest()?;
        lock(&self.index).space.take_back_set_aside();
        Ok(())
    }

    /// Whether a scan has met pages that it could not read, so that records may be hidden.
    pub fn has_bad_pages(&self) -> bool {
        !lock(&self.deferred).bad_pages.is_empty()
    }

    /// A random id, drawn when the disk was first used. A copy of the disk has the same id.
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
        let lay_out = || {
            let space = &mut lock(&self.index).space;
            Layout::new(records, first, space, limit_pages)
                .inspect_err(|_| space.shrink_towards(end))
        };
        let layout = lay_out().or_else(|_| self.make_room().and_then(|()| lay_out()))?;
        let placed = records.iter().zip(&layout.places);
        let prompt = placed.filter(|(record, _)| !(self.is_deferred)(&record.label));
        let prompt = Vec::from_iter(prompt.map(|(_, place)| &place.extents));
        let has_deferred = prompt.len() < records.len();
        let covered = Vec::from_iter(prompt.into_iter().flatten().copied());

        let written = (writer.generations.begin_group(&*self.disk))
            .and_then(|()| self.update_map(&mut writer, &covered, has_deferred))
            .and_then(|()| {
                layout.write(records, &*self.disk, self.superblock.secret, &mut writer.buffers)
            })
            .and_then(|()| writer.generations.end_group(&*self.disk));
        if written.is_err() {
            writer.map = None;
            layout.abandon(&mut lock(&self.index).space);
            // After a failure the file's new length may not be durable either, so undo the growth.
            self.shrink_towards(end, &writer);
            return written;
        }
        writer.has_written = true;
        let mut index = lock(&self.index);
        index.peak_pages = index.peak_pages.max(index.space.used_pages());
        index.covered.extend(covered.into_iter().map(|extent| (extent.first, extent)));
        for (record, place) in records.iter().zip(layout.places) {
            index.remove(&record.name);
            index.places.insert(record.name.clone(), place);
        }
        // Each time the contents have been replaced, the space that they did not need is returned.
        // Otherwise each file would keep its greatest size, and a cluster's total would rise for as
        // long as large records reach nodes that have not had one.
        if index.pages_to_release == 0 {
            let peak_pages = index.end_period();
            drop(index);
            self.shrink_towards(peak_pages + peak_pages / 8 + KEPT_PAGES, &writer);
        }
        Ok(())
    }

    /// Makes the scan map cover `new`, as of the next flush. Bits are cleared only when deferred
    /// records are written, so steady writes of other records soon stop changing the map.
    fn update_map(
        &self,
        writer: &mut Writer,
        new: &[Extent],
        has_deferred: bool,
    ) -> Result<(), Error> {
        let index = lock(&self.index);
        let end = index.space.end();
        writer.map.take_if(|map| has_deferred || !map.spans(end));
        let mut has_changed = writer.map.is_none();
        let map = writer.map.get_or_insert_with(|| ScanMap::new(end, index.to_scan()));
        drop(index);
        new.iter().for_each(|&extent| has_changed |= map.cover(extent));
        if has_changed {
            map.write(&*self.disk, self.superblock.disk_id, writer.next.sequence)?;
        }
        Ok(())
    }

    /// Gives [`Error::Lost`] if the file has been deleted, replaced, truncated or overwritten.
    /// Every write checks this; call it now and then, so that an idle node notices too.
    pub fn check(&self) -> Result<(), Error> {
        self.disk.check()?;
        let mut writer = lock(&self.writer);
        writer.generations.check(&*self.disk)?;
        // A copy that was made during the last group has its generation, and may lack its records.
        if std::mem::take(&mut writer.has_written) {
            writer.generations.begin_group(&*self.disk)?;
            writer.generations.end_group(&*self.disk)?;
        }
        Ok(())
    }

    /// A number that rises while [`Store::scrub`] or [`Store::verify_deferred`] makes progress, and
    /// the record that scrubbing has reached.
    pub fn background_progress(&self) -> (u64, Option<Vec<u8>>) {
        (self.background_reads.load(Relaxed), lock(&self.index).scrubbed.clone())
    }

    /// The payload of the record called `name`, verified.
    pub fn read(&self, name: &[u8]) -> Result<Bytes, Error> {
        self.read_range(name, 0..u64::MAX)
    }

    /// The part of that payload which is in `range`. Only the fragments near it are verified.
    pub fn read_range(&self, name: &[u8], range: Range<u64>) -> Result<Bytes, Error> {
        loop {
            let place = lock(&self.index).places.get(name).cloned().ok_or(Error::Missing)?;
            let mut payload = Vec::new();
            let outcome = self.each_piece(name, &place.around(&range), |fragment| {
                let within = |first, bytes| {
                    let clamped = |at: u64| at.saturating_sub(first).min(bytes) as usize;
                    clamped(range.start)..clamped(range.end)
                };
                payload.reserve_exact(within(0, fragment.total_bytes).len() - payload.len());
                let wanted = within(fragment.offset, fragment.part.len() as u64);
                payload.extend_from_slice(&fragment.part[wanted]);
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

    /// Frees the pages of the record called `name`, if there is one. This does no I/O.
    pub fn release(&self, name: &[u8]) {
        lock(&self.index).remove(name);
    }

    /// How full the store is.
    pub fn usage(&self) -> Usage {
        let limit_pages = self.limit_pages().unwrap_or(0);
        let index = lock(&self.index);
        let used_pages = index.space.used_pages() - index.space.set_aside_pages();
        let available_pages =
            limit_pages.max(index.space.end()) - used_pages - index.space.doubtful_pages();
        Usage {
            used_bytes: (used_pages - FIRST_RECORD_PAGE) * PAGE_BYTES as u64,
            available_bytes: available_pages * PAGE_BYTES as u64,
        }
    }

    /// The disk that each record takes, by its name.
    pub fn sizes(&self) -> Vec<(Vec<u8>, u64)> {
        let pages = |place: &Place| place.extents.iter().map(|it| it.pages).sum::<u64>();
        let index = lock(&self.index);
        index
            .places
            .iter()
            .map(|(name, it)| (name.clone(), pages(it) * PAGE_BYTES as u64))
            .collect()
    }

    /// Verifies the next records, until it has read `bytes`. Call it periodically. If the whole disk
    /// fails its reads, every record is reported as unreadable at once.
    ///
    /// At the end of each round it also repairs the superblock, and releases memory and disk space
    /// that were not needed during the round.
    pub fn scrub(&self, bytes: u64) -> Scrubbed {
        let mut step = Scrubbed::default();
        while step.bytes < bytes {
            let Some((name, place)) = lock(&self.index).next_to_scrub() else {
                self.tidy();
                step.finished_round = true;
                break;
            };
            step.bytes += place.extents.iter().map(|at| at.pages * PAGE_BYTES as u64).sum::<u64>();
            let read =
                self.each_piece(&name, &place, |_| _ = self.background_reads.fetch_add(1, Relaxed));
            let Err(error) = read else { continue };
            self.background_reads.fetch_add(1, Relaxed);
            let is_corrupt = matches!(error, Error::Corrupt);
            if !is_corrupt && !Superblock::is_readable(&*self.disk) {
                step.unreadable = lock(&self.index).places.keys().cloned().collect();
                break;
            }
            let mut index = lock(&self.index);
            match index.is_current(&name, &place) {
                true if is_corrupt => {
                    index.remove(&name);
                    step.lost.push(name);
                }
                true => step.unreadable.push(name),
                false => {}
            }
        }
        step.found = self.find_hidden().unwrap_or_default();
        step
    }

    fn tidy(&self) {
        let is_damaged = !Superblock::damaged_pages(&*self.disk).is_empty();
        let mut writer = lock(&self.writer);
        writer.buffers.fill_with(Buffer::reused);
        // Check first, because a repair would hide that the file has been overwritten.
        if is_damaged && writer.generations.check(&*self.disk).is_ok() {
            writer.generations.repair(&*self.disk);
        }
        let peak_pages = lock(&self.index).end_period();
        self.shrink_towards(2 * peak_pages + KEPT_PAGES, &writer);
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
        mut found: impl FnMut(Fragment),
    ) -> Result<(), Error> {
        let mut buffer = Buffer::default();
        for extent in &place.extents {
            let bytes = buffer.pages(extent.pages);
            let fragment = self.read_fragment(extent.first, bytes).and_then(|fragment| {
                let is_own = fragment.stamp == place.stamp && fragment.name == name;
                is_own.then_some(fragment).ok_or(Error::Corrupt)
            });
            let mut index = lock(&self.index);
            match fragment.is_err() {
                true if index.is_current(name, place) => _ = index.suspect.insert(extent.first),
                true => {}
                false => _ = index.suspect.remove(&extent.first),
            }
            drop(index);
            found(fragment?);
        }
        Ok(())
    }

    fn read_fragment<'a>(&self, page: u64, bytes: &'a mut [u8]) -> Result<Fragment<'a>, Error> {
        self.disk.read_uncached(page, bytes).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => Error::Corrupt,
            _ => Error::Failed(error),
        })?;
        Fragment::verify(self.superblock.secret, page, bytes).ok_or(Error::Corrupt)
    }
}

impl Index {
    /// Starts a new period of measurement, and returns the most pages that the last one used.
    fn end_period(&mut self) -> u64 {
        self.pages_to_release = self.space.used_pages();
        std::mem::replace(&mut self.peak_pages, self.space.used_pages())
    }

    /// The pages that the next start has to read.
    fn to_scan(&self) -> impl Iterator<Item = Extent> {
        let doubtful = self.doubtful.iter().filter_map(|extent| {
            let first = extent.first.max(FIRST_RECORD_PAGE);
            let pages = extent.end().min(self.space.end()).saturating_sub(first);
            (pages > 0).then_some(Extent { first, pages })
        });
        self.covered.values().copied().chain(doubtful)
    }

    fn is_current(&self, name: &[u8], place: &Place) -> bool {
        self.places.get(name).is_some_and(|current| current.stamp == place.stamp)
    }

    fn remove(&mut self, name: &[u8]) {
        for extent in self.places.remove(name).into_iter().flat_map(|place| place.extents) {
            self.covered.remove(&extent.first);
            self.pages_to_release = self.pages_to_release.saturating_sub(extent.pages);
            match self.suspect.remove(&extent.first) {
                true => self.space.set_aside(extent),
                false => self.space.give_back(extent),
            }
        }
    }

    fn next_to_scrub(&mut self) -> Option<(Vec<u8>, Place)> {
        let after = self.scrubbed.take().map_or(Bound::Unbounded, Bound::Excluded);
        let (name, place) = self.places.range((after, Bound::Unbounded)).next()?;
        self.scrubbed = Some(name.clone());
        Some((name.clone(), place.clone()))
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a broken invariant stops the node")
}
