//! A disk in memory that misbehaves on demand, the same way for the same seed.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use fastrand::Rng;

use crate::{Disk, PAGE_BYTES};

/// What a real disk writes whole or not at all.
const SECTOR_BYTES: usize = 512;

/// One page. It is shared, so that copying a disk is cheap.
type Page = Arc<[u8; PAGE_BYTES]>;

/// A way for a disk to stop working.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// Flushes fail, and lose some of what they were to save. As on Linux, the lost pages still
    /// read back, and a second flush would not notice them.
    Flushes,
    /// Writes fail part of the way through.
    Writes,
    /// Reads fail.
    Reads,
    /// Reads that include a page from the first of these numbers up to the second fail.
    BadPages(u64, u64),
    /// After this many more writes and flushes nothing happens any more, as if the process died.
    StopAfter(u32),
}

/// A handle on a simulated disk: clones share it, and [`SimulatedDisk::copy`] does not.
#[derive(Clone)]
pub struct SimulatedDisk(Arc<Mutex<State>>);

struct State {
    durable: Vec<Page>,
    /// Pages written since the last flush.
    dirty: BTreeMap<u64, Page>,
    /// Pages that a failed flush lost, but that can still be read back.
    phantom: BTreeMap<u64, Page>,
    capacity_pages: u64,
    failure: Option<Failure>,
    is_unlinked: bool,
    version: u64,
    rng: Rng,
}

impl SimulatedDisk {
    /// An empty disk with no end to its capacity.
    pub fn new(seed: u64) -> SimulatedDisk {
        SimulatedDisk::holding(Vec::new(), seed)
    }

    fn holding(durable: Vec<Page>, seed: u64) -> SimulatedDisk {
        SimulatedDisk(Arc::new(Mutex::new(State {
            durable,
            dirty: BTreeMap::new(),
            phantom: BTreeMap::new(),
            capacity_pages: u64::MAX,
            failure: None,
            is_unlinked: false,
            version: 0,
            rng: Rng::with_seed(seed),
        })))
    }

    /// A new, healthy disk that holds only what this disk has flushed.
    pub fn copy(&self, seed: u64) -> SimulatedDisk {
        SimulatedDisk::holding(self.state().durable.clone(), seed)
    }

    /// A number that changes whenever the flushed bytes do.
    pub fn version(&self) -> u64 {
        self.state().version
    }

    /// Starts a failure, or ends it.
    pub fn fail(&self, failure: Option<Failure>) {
        self.state().failure = failure;
    }

    /// The disk's current failure, if any.
    pub fn failure(&self) -> Option<Failure> {
        self.state().failure
    }

    /// Does what deleting an open file does: reads and writes go on, and only a check can tell.
    pub fn unlink(&self) {
        self.state().is_unlinked = true;
    }

    /// Limits the disk's size to `bytes`.
    pub fn set_capacity(&self, bytes: u64) {
        self.state().capacity_pages = bytes / PAGE_BYTES as u64;
    }

    /// Loses, keeps or tears each unflushed page, as a power cut does.
    pub fn lose_power(&self) {
        let mut state = self.state();
        state.tear();
        state.restart();
    }

    /// Does what opening a real file does after its process was killed: flushes what is left.
    pub fn reopen(&self) {
        let mut state = self.state();
        state.save();
        state.restart();
    }

    /// Flips bit number `bit` of the flushed bytes, modulo their length.
    pub fn flip_bit(&self, bit: u64) {
        let mut state = self.state();
        let Some(byte) = (bit as usize / 8).checked_rem(state.durable.len() * PAGE_BYTES) else {
            return;
        };
        Arc::make_mut(&mut state.durable[byte / PAGE_BYTES])[byte % PAGE_BYTES] ^= 1 << (bit % 8);
        state.version += 1;
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a simulation stops at its first panic")
    }
}

impl State {
    fn pages(&self) -> u64 {
        let end = |pages: &BTreeMap<u64, Page>| pages.last_key_value().map_or(0, |(at, _)| at + 1);
        (self.durable.len() as u64).max(end(&self.dirty)).max(end(&self.phantom))
    }

    fn durable_mut(&mut self, page: u64) -> &mut Page {
        if self.durable.len() <= page as usize {
            self.durable.resize(page as usize + 1, Arc::new([0; PAGE_BYTES]));
        }
        self.version += 1;
        &mut self.durable[page as usize]
    }

    fn save(&mut self) {
        for (at, page) in std::mem::take(&mut self.dirty) {
            *self.durable_mut(at) = page;
        }
    }

    fn tear(&mut self) {
        let saved_percent = [0, 50, 90, 99][self.rng.usize(..4)];
        for (at, page) in std::mem::take(&mut self.dirty) {
            for start in (0..PAGE_BYTES).step_by(SECTOR_BYTES) {
                if self.rng.u32(..100) < saved_percent {
                    let sector = start..start + SECTOR_BYTES;
                    Arc::make_mut(self.durable_mut(at))[sector.clone()]
                        .copy_from_slice(&page[sector]);
                }
            }
            self.phantom.insert(at, page);
        }
    }

    fn restart(&mut self) {
        self.phantom.clear();
        self.failure.take_if(|failure| matches!(failure, Failure::StopAfter(_)));
    }

    fn count_towards_halt(&mut self) -> io::Result<()> {
        if let Some(Failure::StopAfter(left)) = &mut self.failure {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("stopped"))?;
        }
        Ok(())
    }
}

impl Disk for SimulatedDisk {
    fn pages(&self) -> io::Result<u64> {
        Ok(self.state().pages())
    }

    fn spare_pages(&self) -> io::Result<u64> {
        let state = self.state();
        Ok(state.capacity_pages.saturating_sub(state.pages()))
    }

    fn read(&self, page: u64, buffer: &mut [u8]) -> io::Result<()> {
        let state = self.state();
        let end = page + (buffer.len() / PAGE_BYTES) as u64;
        if state.failure == Some(Failure::Reads)
            || matches!(state.failure, Some(Failure::BadPages(from, to)) if from < end && page < to)
        {
            return Err(io::Error::other("a simulated read failed"));
        }
        for (at, out) in (page..).zip(buffer.chunks_mut(PAGE_BYTES)) {
            let cached = state.dirty.get(&at).or(state.phantom.get(&at));
            match cached.or(state.durable.get(at as usize)) {
                Some(page) => out.copy_from_slice(&**page),
                None if at < state.pages() => out.fill(0),
                None => return Err(io::ErrorKind::UnexpectedEof.into()),
            }
        }
        Ok(())
    }

    fn read_uncached(&self, page: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read(page, buffer)
    }

    fn write(&self, page: u64, buffer: &[u8]) -> io::Result<()> {
        let mut state = self.state();
        state.count_towards_halt()?;
        let (pages, rest) = buffer.as_chunks::<PAGE_BYTES>();
        assert!(rest.is_empty() && buffer.as_ptr().addr().is_multiple_of(PAGE_BYTES));
        let fails = state.failure == Some(Failure::Writes);
        let count = if fails { state.rng.usize(..=pages.len()) } else { pages.len() };
        for (at, bytes) in (page..).zip(&pages[..count]) {
            if at >= state.capacity_pages.max(state.pages()) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            state.phantom.remove(&at);
            state.dirty.insert(at, Arc::new(*bytes));
        }
        if fails { Err(io::Error::other("a simulated write failed")) } else { Ok(()) }
    }

    fn flush(&self) -> io::Result<()> {
        let mut state = self.state();
        state.count_towards_halt()?;
        if state.failure == Some(Failure::Flushes) {
            state.tear();
            return Err(io::Error::other("a simulated flush failed"));
        }
        state.save();
        drop(state);
        self.check()
    }

    fn check(&self) -> io::Result<()> {
        let is_unlinked = self.state().is_unlinked;
        if is_unlinked { Err(io::ErrorKind::StaleNetworkFileHandle.into()) } else { Ok(()) }
    }

    fn truncate(&self, pages: u64) -> io::Result<()> {
        let mut state = self.state();
        state.count_towards_halt()?;
        state.durable.truncate(pages as usize);
        state.dirty.split_off(&pages);
        state.phantom.split_off(&pages);
        state.version += 1;
        Ok(())
    }

    fn random(&self) -> io::Result<u64> {
        Ok(self.state().rng.u64(..))
    }
}
