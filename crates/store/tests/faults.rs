//! The store's guarantees, on disks that misbehave.

#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use fastrand::Rng;
use stratus_store::{Disk, Entry, Error, Failure, PAGE_BYTES, Record, SimulatedDisk, Store};

const CLUSTER: u64 = 7;
const PAGE: u64 = PAGE_BYTES as u64;

fn record(number: u64, bytes: usize) -> Record {
    let mut payload = vec![0; bytes];
    Rng::with_seed(number).fill(&mut payload);
    let label = vec![number as u8; number as usize * 37 % 1000];
    Record { name: number.to_be_bytes().to_vec(), label, payload: payload.into() }
}

fn open(disk: &SimulatedDisk) -> (Store, Vec<Entry>) {
    Store::open(disk.clone(), CLUSTER, u64::MAX).unwrap()
}

fn holds(store: &Store, record: &Record) -> bool {
    store.read(&record.name).is_ok_and(|payload| payload == record.payload)
}

#[test]
fn what_was_confirmed_survives_any_mix_of_failures_and_power_cuts() {
    let sized = |number: u64| record(number, (number * number * 131 % 40_000) as usize);
    for seed in 0..300 {
        let (mut rng, disk) = (Rng::with_seed(seed), SimulatedDisk::new(seed));
        let mut store = open(&disk).0;
        let mut confirmed = BTreeMap::new();
        for _ in 0..120 {
            match rng.u32(..12) {
                0..5 => {
                    let group: Vec<_> = (0..rng.u32(1..5)).map(|_| sized(rng.u64(..40))).collect();
                    if store.write(&group).is_ok() {
                        confirmed.extend(group.into_iter().map(|it| (it.name.clone(), it)));
                    }
                }
                5..8 => {
                    let name = rng.u64(..40).to_be_bytes().to_vec();
                    store.release(&name);
                    confirmed.remove(&name);
                }
                8 => {
                    let stop = Failure::StopAfter(rng.u32(..4));
                    disk.fail(rng.choice([Failure::Flushes, Failure::Writes, stop]));
                }
                9 => disk.set_capacity(rng.u64(10..400) * PAGE),
                10 => {
                    disk.fail(None);
                    assert!(store.scrub(u64::MAX).lost.is_empty(), "seed {seed}");
                }
                _ => {
                    if rng.bool() {
                        disk.lose_power()
                    } else {
                        disk.reopen()
                    }
                    let found;
                    (store, found) = open(&disk);
                    for Entry { name, label, bytes } in found {
                        let record = sized(u64::from_be_bytes(name.try_into().unwrap()));
                        assert_eq!((&label, bytes), (&record.label, record.payload.len() as u64));
                        assert!(holds(&store, &record), "seed {seed}");
                    }
                    assert!(confirmed.values().all(|it| holds(&store, it)), "seed {seed}");
                }
            }
        }
    }
}

#[test]
fn a_flipped_bit_anywhere_costs_at_most_one_record() {
    let disk = SimulatedDisk::new(1);
    let records = [record(1, 100), record(2, 6000), record(3, 0)];
    let store = open(&disk).0;
    store.write(&records).unwrap();
    for byte in 0..disk.pages().unwrap() * PAGE {
        let damaged = disk.copy(byte);
        damaged.flip_bit(byte * 8 + byte % 8);
        let (reopened, found) = open(&damaged);
        assert_eq!(reopened.disk_id(), store.disk_id());
        assert!(found.len() >= if byte < 3 * PAGE { 3 } else { 2 }, "byte {byte}");
        assert_eq!(records.iter().filter(|it| holds(&reopened, it)).count(), found.len());
    }
}

#[test]
fn rot_is_reported_once_and_the_record_can_be_written_again() {
    let disk = SimulatedDisk::new(1);
    let store = open(&disk).0;
    let records = [record(1, 3000), record(2, 3000), record(3, 3000)];
    store.write(&records).unwrap();
    disk.flip_bit((3 * PAGE + 2000) * 8);
    disk.flip_bit((5 * PAGE + 2000) * 8);
    assert!(matches!(store.read(&records[0].name), Err(Error::Corrupt)));
    assert!(matches!(store.read(&records[0].name), Err(Error::Missing)));
    assert!(store.scrub(1).lost.is_empty());
    assert_eq!(store.scrub(1).lost, [records[2].name.clone()]);
    assert!(store.scrub(1).finished_round);
    store.write(&records).unwrap();
    assert!(records.iter().all(|record| holds(&store, record)));
}

#[test]
fn scrubbing_mends_the_superblock() {
    let disk = SimulatedDisk::new(1);
    let store = open(&disk).0;
    (0..16).for_each(|copy| disk.flip_bit(copy * 512 * 8 + 100));
    store.scrub(u64::MAX);
    (0..15).for_each(|copy| disk.flip_bit(copy * 512 * 8 + 200));
    assert_eq!(open(&disk).0.disk_id(), store.disk_id());
}

#[test]
fn a_disk_that_lost_every_superblock_comes_back_empty_under_a_new_id() {
    let disk = SimulatedDisk::new(1);
    let store = open(&disk).0;
    store.write(&[record(1, 100)]).unwrap();
    (0..16).for_each(|copy| disk.flip_bit(copy * 512 * 8 + 100));
    let (reopened, found) = open(&disk);
    assert!(found.is_empty() && reopened.disk_id() != store.disk_id());
}

#[test]
fn an_unreadable_disk_is_not_mistaken_for_an_empty_one() {
    let disk = SimulatedDisk::new(1);
    open(&disk).0.write(&[record(1, 100)]).unwrap();
    disk.fail(Some(Failure::Reads));
    assert!(matches!(Store::open(disk.clone(), CLUSTER, u64::MAX), Err(Error::Failed(_))));
    disk.fail(None);
    assert_eq!(open(&disk).1.len(), 1);
}

#[test]
fn a_failed_flush_is_not_redeemed_by_the_next() {
    let disk = SimulatedDisk::new(1);
    let store = open(&disk).0;
    disk.fail(Some(Failure::Flushes));
    assert!(matches!(store.write(&[record(1, 9000)]), Err(Error::Failed(_))));
    disk.fail(None);
    store.write(&[record(2, 100)]).unwrap();
    assert!(matches!(store.read(&record(1, 0).name), Err(Error::Missing)));
}

#[test]
fn the_newest_writing_of_a_name_is_the_one_found() {
    let disk = SimulatedDisk::new(1);
    for bytes in [9000, 100, 20_000, 5000] {
        open(&disk).0.write(&[record(1, bytes)]).unwrap();
        assert!(holds(&open(&disk).0, &record(1, bytes)));
    }
}

#[test]
fn a_payload_that_is_an_image_of_the_disk_yields_no_records() {
    #[repr(align(4096))]
    struct Aligned([u8; PAGE_BYTES]);
    let disk = SimulatedDisk::new(1);
    let store = open(&disk).0;
    store.write(&[record(1, 100)]).unwrap();
    let mut image = Aligned([0; PAGE_BYTES]);
    disk.read(3, &mut image.0).unwrap();
    store.release(&record(1, 0).name);
    // One of these shifts puts the image at the start of a page.
    for shift in PAGE_BYTES - 200..PAGE_BYTES {
        let payload = Bytes::from([&vec![0; shift][..], &image.0].concat());
        let copy = disk.copy(1);
        let store = open(&copy).0;
        store.release(&record(1, 0).name);
        store.write(&[record(2, 0), Record { payload, ..record(0, 0) }]).unwrap();
        copy.flip_bit(4 * PAGE * 8);
        assert_eq!(open(&copy).1.len(), 1);
    }
}

#[test]
fn another_clusters_disk_is_refused_and_left_alone() {
    let disk = SimulatedDisk::new(1);
    open(&disk).0.write(&[record(1, 100)]).unwrap();
    let version = disk.version();
    let refusal = Store::open(disk.clone(), 8, u64::MAX);
    assert!(matches!(refusal, Err(Error::OtherCluster { found: CLUSTER, expected: 8 })));
    assert_eq!(disk.version(), version);
}

#[test]
fn scattered_holes_take_a_large_record_when_the_budget_is_spent() {
    let store = Store::open(SimulatedDisk::new(1), CLUSTER, 103 * PAGE).unwrap().0;
    let small: Vec<_> = (0..100).map(|number| record(number, 100)).collect();
    store.write(&small).unwrap();
    assert_eq!(store.usage().available_bytes, 0);
    let large = record(1000, 45 * PAGE_BYTES);
    assert!(matches!(store.write(std::slice::from_ref(&large)), Err(Error::Full)));
    small.iter().step_by(2).for_each(|record| store.release(&record.name));
    store.write(std::slice::from_ref(&large)).unwrap();
    assert!(holds(&store, &large));
}

#[test]
fn the_file_stays_near_its_contents_under_churn_and_shrinks_afterwards() {
    let (mut rng, disk) = (Rng::with_seed(1), SimulatedDisk::new(1));
    let store = open(&disk).0;
    let zeros = Bytes::from(vec![0; 2 << 20]);
    let (mut live, mut peak_bytes) = (Vec::new(), 0);
    for number in 0..3000 {
        let payload = zeros.slice(..rng.usize(..zeros.len()) >> rng.u32(..8));
        store.write(&[Record { payload, ..record(number, 0) }]).unwrap();
        live.push(number);
        peak_bytes = peak_bytes.max(store.usage().used_bytes);
        if live.len() > 200 {
            store.release(&live.swap_remove(rng.usize(..200)).to_be_bytes());
        }
    }
    assert!(disk.pages().unwrap() * PAGE < peak_bytes * 5 / 4);
    live.iter().for_each(|number| store.release(&number.to_be_bytes()));
    assert_eq!(store.usage().used_bytes, 0);
    store.scrub(u64::MAX);
    store.scrub(u64::MAX);
    assert!(disk.pages().unwrap() * PAGE < 17 << 20);
}

#[test]
fn scrubbing_reports_the_records_that_it_cannot_read_and_keeps_them() {
    let disk = SimulatedDisk::new(1);
    let (store, records) = (open(&disk).0, [record(1, 100), record(2, 100)]);
    store.write(&records).unwrap();
    let end = disk.pages().unwrap();
    for (failure, bytes, count) in
        [(Failure::BadPages(end - 1, end), u64::MAX, 1), (Failure::Reads, 1, 2)]
    {
        disk.fail(Some(failure));
        let scrubbed = store.scrub(bytes);
        assert_eq!((scrubbed.lost.len(), scrubbed.unreadable.len()), (0, count));
    }
    disk.fail(None);
    store.write(&[record(3, 100)]).unwrap();
    assert!(records.iter().all(|record| holds(&store, record)));
}

#[test]
fn a_disk_is_opened_despite_a_bad_sector_but_not_while_a_part_of_it_is_away() {
    let disk = SimulatedDisk::new(1);
    open(&disk).0.write(&[record(1, 100), record(2, 2 << 20)]).unwrap();
    disk.fail(Some(Failure::BadPages(10, 11)));
    assert_eq!(open(&disk).1.len(), 1);
    disk.fail(Some(Failure::BadPages(10, 266)));
    assert!(matches!(Store::open(disk.clone(), CLUSTER, u64::MAX), Err(Error::Failed(_))));
    disk.fail(None);
    assert_eq!(open(&disk).1.len(), 2);
}

#[test]
fn a_disk_that_fails_every_read_confirms_no_write() {
    let disk = SimulatedDisk::new(1);
    let store = open(&disk).0;
    disk.fail(Some(Failure::Reads));
    assert!(matches!(store.write(&[record(1, 100)]), Err(Error::Failed(_))));
    disk.fail(Some(Failure::BadPages(1, 2)));
    (0..2).for_each(|number| store.write(&[record(number, 100)]).unwrap());
}

/// A disk that a copy is written over in place, just before one of its own writes.
struct Overwritten {
    disk: SimulatedDisk,
    /// The copy, and how many writes come before it.
    pending: Arc<Mutex<Option<(SimulatedDisk, u32)>>>,
}

#[repr(align(4096))]
struct Page([u8; PAGE_BYTES]);

impl Disk for Overwritten {
    fn pages(&self) -> io::Result<u64> {
        self.disk.pages()
    }

    fn spare_pages(&self) -> io::Result<u64> {
        self.disk.spare_pages()
    }

    fn read(&self, page: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.read(page, buffer)
    }

    fn read_uncached(&self, page: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.read(page, buffer)
    }

    fn write(&self, page: u64, buffer: &[u8]) -> io::Result<()> {
        let (mut pending, mut bytes) = (self.pending.lock().unwrap(), Page([0; PAGE_BYTES]));
        if let Some((copy, _)) = pending.take_if(|(_, writes)| *writes == 0) {
            for at in 0..copy.pages()? {
                copy.read(at, &mut bytes.0)?;
                self.disk.write(at, &bytes.0)?;
            }
        }
        pending.iter_mut().for_each(|(_, writes)| *writes -= 1);
        self.disk.write(page, buffer)
    }

    fn flush(&self) -> io::Result<()> {
        self.disk.flush()
    }

    fn check(&self) -> io::Result<()> {
        self.disk.check()
    }

    fn truncate(&self, pages: u64) -> io::Result<()> {
        self.disk.truncate(pages)
    }

    fn random(&self) -> io::Result<u64> {
        self.disk.random()
    }
}

#[test]
fn a_copy_that_lands_before_any_write_of_a_group_fails_that_group_and_the_next() {
    for writes in 0..6 {
        let (disk, pending) = (SimulatedDisk::new(writes.into()), Arc::default());
        let overwritten = Overwritten { disk: disk.clone(), pending: Arc::clone(&pending) };
        let store = Store::open(overwritten, CLUSTER, u64::MAX).unwrap().0;
        store.write(&[record(0, 100)]).unwrap();
        let copy = disk.copy(0);
        store.write(&[record(1, 100)]).unwrap();
        *pending.lock().unwrap() = Some((copy, writes));
        for number in 2..10 {
            let written = store.write(&[record(number, 100)]);
            assert_eq!(matches!(written, Err(Error::Lost)), pending.lock().unwrap().is_none());
        }
    }
}

#[test]
fn a_copy_that_was_made_during_the_last_group_is_noticed() {
    let disk = SimulatedDisk::new(1);
    let store = open(&disk).0;
    store.write(&[record(0, 100)]).unwrap();
    let (copy, mut bytes) = (disk.copy(0), Page([0; PAGE_BYTES]));
    store.write(&[record(1, 100)]).unwrap();
    // The copy has the group's generation, and lacks its record.
    for page in [0, 1, disk.pages().unwrap() - 1] {
        bytes.0.fill(0);
        if page < 2 {
            disk.read(page, &mut bytes.0).unwrap();
        }
        copy.write(page, &bytes.0).unwrap();
    }
    store.check().unwrap();
    for page in 0..copy.pages().unwrap() {
        copy.read(page, &mut bytes.0).unwrap();
        disk.write(page, &bytes.0).unwrap();
    }
    assert!(matches!(store.check(), Err(Error::Lost)));
}

#[test]
fn pages_that_could_not_be_read_are_used_again_only_when_there_are_no_others() {
    let disk = SimulatedDisk::new(1);
    let (store, again) = (open(&disk).0, record(1, 100));
    store.write(&[record(1, 100)]).unwrap();
    let end = disk.pages().unwrap();
    disk.fail(Some(Failure::BadPages(end - 1, end)));
    assert!(!holds(&store, &again));
    store.release(&again.name);
    assert_eq!(store.usage().used_bytes, 0);
    store.write(&[record(1, 100)]).unwrap();
    assert!(holds(&store, &again));

    disk.set_capacity(disk.pages().unwrap() * PAGE);
    store.write(&[record(2, 100)]).unwrap();
}

#[test]
fn a_last_stripe_that_is_away_is_noticed_though_it_is_short() {
    let disk = SimulatedDisk::new(1);
    open(&disk).0.write(&[record(1, 3 << 19)]).unwrap();
    disk.fail(Some(Failure::BadPages(256, 512)));
    assert!(matches!(Store::open(disk.clone(), CLUSTER, u64::MAX), Err(Error::Failed(_))));
}

#[test]
fn a_record_that_a_few_bad_pages_hid_from_one_start_is_found_by_the_next() {
    let hidden = [record(1, 10 << 20), record(0, 10 << 20), record(2, 100)];
    for (hidden, page) in hidden.iter().flat_map(|it| [(it, 3), (it, 1500)]) {
        let disk = SimulatedDisk::new(1);
        let start = || {
            let is_deferred = |label: &[u8]| label.is_empty();
            let store = Store::open_deferring(disk.clone(), CLUSTER, u64::MAX, is_deferred);
            let store = store.unwrap().0;
            store.verify_deferred().unwrap();
            store
        };
        start().write(&[hidden.clone(), record(3, 1 << 20)]).unwrap();
        disk.fail(Some(Failure::BadPages(page, page + 1)));
        let store = start();
        disk.fail(None);
        store.write(&[record(4, 12 << 20), record(5, 100)]).unwrap();
        assert!(holds(&start(), hidden));
    }
}

/// Opens a disk as a node does, while the first page that holds a record fails its reads.
fn open_with_a_bad_page(disk: &SimulatedDisk, budget_bytes: u64) -> Store {
    disk.fail(Some(Failure::BadPages(3, 4)));
    Store::open_deferring(disk.clone(), CLUSTER, budget_bytes, <[u8]>::is_empty).unwrap().0
}

#[test]
fn a_file_that_cannot_grow_keeps_a_hidden_record_while_it_has_free_pages() {
    for is_refused_first in [false, true] {
        let (disk, hidden) = (SimulatedDisk::new(1), record(1, 100));
        let store = open(&disk).0;
        store.write(&[hidden.clone(), record(5, 5 << 20), record(2, 1 << 20)]).unwrap();
        store.release(&record(2, 0).name);
        store.write(&[record(6, 100)]).unwrap();
        let store = open_with_a_bad_page(&disk, disk.pages().unwrap() * PAGE);
        disk.fail(None);
        if is_refused_first {
            assert!(store.write(&[record(3, 13 << 20)]).is_err());
        }
        store.write(&[record(4, 100)]).unwrap();
        assert!(holds(&open(&disk).0, &hidden));
    }
}

#[test]
fn a_disk_with_no_other_room_refuses_a_write_and_keeps_a_hidden_record() {
    let (disk, hidden) = (SimulatedDisk::new(1), record(1, 100));
    open(&disk).0.write(&[hidden.clone(), record(2, 100)]).unwrap();
    let store = open_with_a_bad_page(&disk, disk.pages().unwrap() * PAGE);
    assert!(store.write(&[record(3, 100)]).is_err());
    assert_eq!(store.usage().available_bytes, 0);
    disk.fail(None);
    assert_eq!(store.scrub(0).found.len(), 1);
    assert!(holds(&store, &hidden));
}

#[test]
fn a_hidden_record_does_not_come_back_in_place_of_its_replacement() {
    let disk = SimulatedDisk::new(1);
    open(&disk).0.write(&[record(1, 100), record(2, 100)]).unwrap();
    disk.fail(Some(Failure::BadPages(3, 5)));
    let store = open(&disk).0;
    disk.fail(None);
    store.write(&[record(2, 200)]).unwrap();
    assert!(holds(&open(&disk).0, &record(2, 200)));
}

#[test]
fn scrubbing_finds_a_hidden_record_once_its_pages_can_be_read() {
    for hidden in [record(1, 100), record(0, 100), record(1, 10 << 20), record(0, 10 << 20)] {
        let disk = SimulatedDisk::new(1);
        let store = Store::open_deferring(disk.clone(), CLUSTER, u64::MAX, <[u8]>::is_empty);
        store.unwrap().0.write(&[hidden.clone(), record(3, 1 << 20)]).unwrap();
        let store = open_with_a_bad_page(&disk, u64::MAX);
        store.verify_deferred().unwrap();
        let found = || Vec::from_iter((0..256).flat_map(|_| store.scrub(0).found));
        assert_eq!(found(), []);
        disk.fail(None);
        assert!(found().iter().map(|it| &it.name).eq([&hidden.name]));
        store.write(&[record(4, 12 << 20), record(27 * 1000, 100)]).unwrap();
        assert!(holds(&store, &hidden));
        assert_eq!(store.usage().used_bytes, store.sizes().iter().map(|it| it.1).sum());
        assert!(holds(&open(&disk).0, &hidden));
    }
}

#[test]
fn a_part_of_the_disk_that_is_away_is_noticed_however_few_records_it_holds() {
    let disk = SimulatedDisk::new(1);
    let open_deferring =
        || Store::open_deferring(disk.clone(), CLUSTER, u64::MAX, |label| label.is_empty());
    let store = open_deferring().unwrap().0;
    // Record 0 is deferred, so only the page of record 1 is read at the next start.
    store.write(&[record(0, 2 << 20), record(1, 100)]).unwrap();
    let end = disk.pages().unwrap();
    disk.fail(Some(Failure::BadPages(end - 256, end)));
    assert!(matches!(open_deferring(), Err(Error::Failed(_))));
    disk.fail(None);
    assert_eq!(open_deferring().unwrap().1.len(), 1);
}

#[test]
fn a_busy_file_shrinks_after_one_large_record_is_released() {
    let disk = SimulatedDisk::new(1);
    let store = open(&disk).0;
    let write = |number, bytes: usize| {
        store.write(&[Record { payload: vec![0; bytes].into(), ..record(number, 0) }]).unwrap();
    };
    write(0, 12 << 20);
    store.release(&record(0, 0).name);
    for number in 0..300 {
        write(number % 20, 100 << 10);
    }
    assert!(disk.pages().unwrap() * PAGE < 2 * store.usage().used_bytes);
}
