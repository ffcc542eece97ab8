//! Records that are verified only after the store has been opened.

#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use fastrand::Rng;
use stratus_store::{Disk, Entry, Error, Failure, PAGE_BYTES, Record, SimulatedDisk, Store};

const PAGE: u64 = PAGE_BYTES as u64;

/// A test record. Records with odd numbers are deferred.
fn record(number: u64) -> Record {
    let mut payload = vec![0; (number * number * 131 % 40_000) as usize];
    Rng::with_seed(number).fill(&mut payload);
    let (name, label) = (number.to_be_bytes().to_vec(), vec![number as u8 % 2]);
    Record { name, label, payload: payload.into() }
}

fn open(disk: impl Disk) -> (Store, Vec<Entry>) {
    Store::open_deferring(disk, 7, u64::MAX, |label| label == [1]).unwrap()
}

fn holds(store: &Store, record: &Record) -> bool {
    store.read(&record.name).is_ok_and(|payload| payload == record.payload)
}

/// Counts the bytes that are read.
struct Counted(SimulatedDisk, Arc<AtomicUsize>);

impl Disk for Counted {
    fn pages(&self) -> io::Result<u64> {
        self.0.pages()
    }

    fn spare_pages(&self) -> io::Result<u64> {
        self.0.spare_pages()
    }

    fn read(&self, page: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.1.fetch_add(buffer.len(), Relaxed);
        self.0.read(page, buffer)
    }

    fn read_uncached(&self, page: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read(page, buffer)
    }

    fn write(&self, page: u64, buffer: &[u8]) -> io::Result<()> {
        self.0.write(page, buffer)
    }

    fn flush(&self) -> io::Result<()> {
        self.0.flush()
    }

    fn truncate(&self, pages: u64) -> io::Result<()> {
        self.0.truncate(pages)
    }

    fn random(&self) -> io::Result<u64> {
        self.0.random()
    }
}

#[test]
fn opening_reads_no_more_after_deferred_records_have_accumulated() {
    let bytes_read_after = |rounds: u64| {
        let (disk, read_bytes) = (SimulatedDisk::new(1), Arc::<AtomicUsize>::default());
        let store = open(disk.clone()).0;
        for round in 0..rounds {
            store.write(&[record(round % 10 * 2)]).unwrap();
            store.write(&[record(round * 2 + 1)]).unwrap();
            // Merges leave holes among the deferred records.
            store.release(&record(round / 3 * 4 + 1).name);
        }
        assert_eq!(open(Counted(disk, read_bytes.clone())).1.len(), 10);
        read_bytes.load(Relaxed)
    };
    let (young, old) = (bytes_read_after(100), bytes_read_after(2000));
    assert!(old < young * 3 / 2, "{young} B grew to {old} B");
}

#[test]
fn a_deferred_record_is_missing_until_it_is_verified_and_a_damaged_one_for_good() {
    let disk = SimulatedDisk::new(1);
    open(disk.clone()).0.write(&[record(1), record(2), record(3)]).unwrap();
    disk.flip_bit((3 * PAGE + 100) * 8);
    let (store, found) = open(disk);
    assert!(found.iter().map(|it| &it.name).eq([&record(2).name]));
    assert!(matches!(store.read(&record(3).name), Err(Error::Missing)));
    assert!(store.verify_deferred().unwrap().iter().map(|it| &it.name).eq([&record(3).name]));
    assert!(holds(&store, &record(3)) && !holds(&store, &record(1)));
}

#[test]
fn a_damaged_scan_map_costs_no_record() {
    let disk = SimulatedDisk::new(1);
    open(disk.clone()).0.write(&[record(1), record(2)]).unwrap();
    for bit in 0..32 * 8 {
        let damaged = disk.copy(bit);
        damaged.flip_bit(2 * PAGE * 8 + bit);
        let (store, found) = open(damaged);
        assert_eq!((found.len(), store.verify_deferred().unwrap().len()), (1, 1));
    }
}

#[test]
fn a_full_disk_uses_the_room_among_the_pages_that_it_had_not_read() {
    let disk = SimulatedDisk::new(1);
    let store = open(disk.clone()).0;
    store.write(&[record(10), record(1)]).unwrap();
    store.release(&record(10).name);
    store.write(&[record(3)]).unwrap();
    disk.set_capacity(disk.pages().unwrap() * PAGE);
    let store = open(disk).0;
    store.write(&[record(2)]).unwrap();
    assert_eq!(store.verify_deferred().unwrap().len(), 2);
}

#[test]
fn what_was_confirmed_survives_failures_and_power_cuts_before_and_after_verification() {
    for seed in 0..300 {
        let (mut rng, disk) = (Rng::with_seed(seed), SimulatedDisk::new(seed));
        let (mut store, mut confirmed) = (open(disk.clone()).0, BTreeMap::new());
        for _ in 0..120 {
            match rng.u32(..13) {
                0..5 => {
                    let group = Vec::from_iter((0..rng.u32(1..4)).map(|_| record(rng.u64(..40))));
                    if store.write(&group).is_ok() {
                        confirmed.extend(group.into_iter().map(|it| (it.name.clone(), it)));
                    }
                }
                5..8 => {
                    let name = record(rng.u64(..40)).name;
                    store.release(&name);
                    confirmed.remove(&name);
                }
                8 => {
                    let stop = Failure::StopAfter(rng.u32(..4));
                    disk.fail(rng.choice([Failure::Flushes, Failure::Writes, stop]));
                }
                9 => disk.set_capacity(rng.u64(10..400) * PAGE),
                10 | 11 => {
                    disk.fail(None);
                    if rng.bool() {
                        store.verify_deferred().unwrap();
                        assert!(confirmed.values().all(|it| holds(&store, it)), "seed {seed}");
                    }
                }
                _ => {
                    if rng.bool() {
                        disk.lose_power()
                    } else {
                        disk.reopen()
                    }
                    store = open(disk.clone()).0;
                    let mut prompt = confirmed.values().filter(|it| it.label == [0]);
                    assert!(prompt.all(|it| holds(&store, it)), "seed {seed}");
                }
            }
        }
    }
}

/// Writes `count` one-page records, each followed by a deferred record of `gap_pages`. Gives how
/// many pages the next opening reads.
fn pages_read_for_scattered_records(count: u64, gap_pages: u64) -> u64 {
    let (disk, read_bytes) = (SimulatedDisk::new(1), Arc::<AtomicUsize>::default());
    let store = open(disk.clone()).0;
    for number in 0..count {
        store.write(&[Record { payload: "small".into(), ..record(2 * number) }]).unwrap();
        let payload = vec![1; (gap_pages * PAGE - PAGE / 2) as usize].into();
        store.write(&[Record { payload, ..record(2 * number + 1) }]).unwrap();
    }
    assert_eq!(open(Counted(disk, read_bytes.clone())).1.len() as u64, count);
    read_bytes.load(Relaxed) as u64 / PAGE
}

#[test]
fn opening_reads_no_more_around_a_small_record_once_zones_have_grown() {
    assert_eq!(
        pages_read_for_scattered_records(200, 170),
        pages_read_for_scattered_records(200, 1)
    );
}

#[test]
fn records_in_more_runs_than_the_scan_map_can_list_are_all_found() {
    for count in [508, 509, 510, 700] {
        assert!(pages_read_for_scattered_records(count, 1) < count + 10);
    }
}

#[test]
fn a_verification_that_cannot_read_the_disk_frees_nothing_and_can_be_repeated() {
    let disk = SimulatedDisk::new(1);
    open(disk.clone()).0.write(&[record(1)]).unwrap();
    let store = open(disk.clone()).0;
    disk.fail(Some(Failure::Reads));
    assert!(matches!(store.verify_deferred(), Err(Error::Failed(_))));
    disk.fail(None);
    store.write(&[record(2)]).unwrap();
    assert_eq!(store.verify_deferred().unwrap().len(), 1);
    assert!(holds(&store, &record(1)));
}
