//! The store on a real file.

#![allow(clippy::unwrap_used)]

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use stratus_store::{Entry, Error, FileDisk, MAX_LABEL_BYTES, Record, Store};

fn record(number: u64, bytes: usize) -> Record {
    let mut payload = vec![0; bytes];
    fastrand::Rng::with_seed(number).fill(&mut payload);
    Record { name: number.to_be_bytes().to_vec(), label: vec![1, 2], payload: payload.into() }
}

fn open(path: &Path) -> Result<(Store, Vec<Entry>), Error> {
    Store::open(FileDisk::open(path)?, 7, u64::MAX)
}

#[test]
fn records_of_every_size_come_back_after_a_restart() {
    let sizes = [0, 1, 4023, 4024, 100_000, 3 << 20, 21 << 20, 100];
    let records: Vec<_> = (0..).zip(sizes).map(|(number, bytes)| record(number, bytes)).collect();
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("new/folder/records");
    open(&path).unwrap().0.write(&records).unwrap();
    let (store, found) = open(&path).unwrap();
    assert_eq!(found.iter().map(|entry| entry.bytes as usize).collect::<Vec<_>>(), sizes);
    assert!(records.iter().all(|record| store.read(&record.name).unwrap() == record.payload));
}

#[test]
fn a_range_of_a_record_has_the_same_bytes_as_the_whole() {
    let folder = tempfile::tempdir().unwrap();
    let (store, _) = open(&folder.path().join("store")).unwrap();
    let mut rng = fastrand::Rng::with_seed(1);
    // The holes that these leave give the next records fragments of many sizes.
    let small = Vec::from_iter((0..60).map(|number| record(number, rng.usize(..400_000))));
    store.write(&small).unwrap();
    small.iter().step_by(2).for_each(|it| store.release(&it.name));
    for (number, label_bytes) in [(100, MAX_LABEL_BYTES), (101, 0)] {
        let mut payload = vec![0; 13 << 20];
        rng.fill(&mut payload);
        let (label, payload) = (vec![0; label_bytes], payload.into());
        let whole = Record { label, payload, ..record(number, 0) };
        store.write(std::slice::from_ref(&whole)).unwrap();
        for start in (0..13 << 20).step_by(299_993) {
            let end = start + rng.usize(..1 << 20);
            let part = store.read_range(&whole.name, start as u64..end as u64).unwrap();
            assert!(part == whole.payload[start..end.min(13 << 20)], "{start}..{end}");
        }
    }
}

#[test]
fn a_file_that_several_threads_read_gives_each_record_once() {
    let records: Vec<_> = (0..40).map(|n| record(n, 1_234_567 * (n as usize % 5))).collect();
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("records");
    open(&path).unwrap().0.write(&records).unwrap();
    let (store, found) = open(&path).unwrap();
    assert_eq!(found.len(), records.len());
    assert!(records.iter().all(|record| store.read(&record.name).unwrap() == record.payload));
}

#[test]
fn labels_of_over_a_page_are_written_into_a_file_that_is_full_of_small_holes() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("records");
    let (store, _) = open(&path).unwrap();
    let small: Vec<_> = (0..400).map(|number| record(number, 100)).collect();
    store.write(&small).unwrap();
    // This leaves holes of one, two and three pages.
    let gone = (0..400).filter(|n| ![1, 4, 8].contains(&(n % 9)));
    gone.for_each(|n: usize| store.release(&small[n].name));
    let labelled =
        |(n, bytes)| Record { label: vec![n as u8; bytes], ..record(n, n as usize % 3 * 9000) };
    let sizes = (4010..4040).chain([0, 5000, 2, MAX_LABEL_BYTES, MAX_LABEL_BYTES]);
    let wide: Vec<_> = (1000..).zip(sizes).map(labelled).collect();
    wide.chunks(7).for_each(|group| store.write(group).unwrap());
    drop(store);
    let (store, found) = open(&path).unwrap();
    for Record { name, label, payload } in &wide {
        assert!(found.iter().any(|entry| (&entry.name, &entry.label) == (name, label)));
        assert!(store.read(name).unwrap() == payload);
    }
}

#[test]
fn an_empty_store_takes_two_pages_and_cannot_be_opened_twice() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("records");
    let _store = open(&path).unwrap();
    assert_eq!(path.metadata().unwrap().len(), 8192);
    assert!(matches!(open(&path), Err(Error::Locked)));
}

fn assert_is_refused_and_left_alone(format: u8) {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("records");
    drop(open(&path).unwrap());
    let mut bytes = std::fs::read(&path).unwrap();
    for copy in bytes.chunks_mut(512) {
        copy[8] = format;
        let checksum = twox_hash::XxHash3_64::oneshot(&copy[..504]);
        copy[504..512].copy_from_slice(&checksum.to_le_bytes());
    }
    std::fs::write(&path, &bytes).unwrap();
    assert!(
        matches!(open(&path), Err(Error::OtherFormat { found, .. }) if found == u32::from(format))
    );
    assert_eq!(std::fs::read(&path).unwrap(), bytes);
}

#[test]
fn a_newer_format_is_refused_and_left_alone() {
    assert_is_refused_and_left_alone(99);
}

#[test]
fn the_format_that_was_never_released_is_refused_and_left_alone() {
    assert_is_refused_and_left_alone(7);
}

#[test]
fn a_reader_racing_the_reuse_of_pages_gets_the_right_bytes_or_none() {
    const LAST: u64 = 200;
    let folder = tempfile::tempdir().unwrap();
    let store = open(&folder.path().join("records")).unwrap().0;
    let newest = AtomicU64::new(0);
    std::thread::scope(|threads| {
        for _ in 0..2 {
            threads.spawn(|| {
                while let number @ ..LAST = newest.load(Relaxed) {
                    match store.read(&number.to_be_bytes()) {
                        Ok(payload) => assert!(payload == record(number, 200_000).payload),
                        Err(error) => assert!(matches!(error, Error::Missing), "{error}"),
                    }
                    assert!(store.scrub(1).lost.is_empty());
                }
            });
        }
        for number in 1..=LAST {
            store.release(&(number - 1).to_be_bytes());
            store.write(&[record(number, 200_000)]).unwrap();
            newest.store(number, Relaxed);
        }
    });
}

#[test]
fn scrubbing_finds_damage_in_the_file() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("records");
    let store = open(&path).unwrap().0;
    store.write(&[record(1, 100_000), record(2, 100)]).unwrap();
    let file = std::fs::File::options().write(true).open(&path).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, b"rot", 50_000).unwrap();
    assert_eq!(store.scrub(u64::MAX).lost, [record(1, 0).name]);
}

#[test]
fn no_write_succeeds_once_the_file_is_deleted_replaced_or_truncated() {
    fn truncate(path: &Path, bytes: u64) {
        std::fs::File::options().write(true).open(path).unwrap().set_len(bytes).unwrap();
    }
    let harms: [fn(&Path, &Path); 6] = [
        |path, _| std::fs::remove_file(path).unwrap(),
        |path, _| std::fs::remove_dir_all(path.parent().unwrap()).unwrap(),
        |path, _| truncate(path, 0),
        |path, _| truncate(path, 16_384),
        |path, other| _ = std::fs::copy(other, path).unwrap(),
        |path, other| {
            std::fs::copy(path, other).unwrap();
            std::fs::rename(other, path).unwrap();
        },
    ];
    for (number, harm) in harms.into_iter().enumerate() {
        let folder = tempfile::tempdir().unwrap();
        let [path, other] = ["node/records", "other"].map(|name| folder.path().join(name));
        open(&other).unwrap().0.write(&[record(1, 200_000)]).unwrap();
        let store = open(&path).unwrap().0;
        store.write(&[record(1, 100_000)]).unwrap();
        store.check().unwrap();
        harm(&path, &other);
        assert!(matches!(store.write(&[record(2, 100)]), Err(Error::Lost)), "harm {number}");
        store.scrub(u64::MAX);
        assert!(matches!(store.check(), Err(Error::Lost)), "harm {number}");
    }
}

#[test]
fn an_older_copy_written_over_an_open_file_is_noticed_whether_or_not_the_store_is_idle() {
    for is_idle in [true, false] {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("records");
        open(&path).unwrap().0.write(&[record(1, 100_000)]).unwrap();
        let store = open(&path).unwrap().0;
        // The next record takes the room of this one, so the file's length stays the same.
        store.release(&record(1, 0).name);
        let old = std::fs::read(&path).unwrap();
        store.write(&[record(2, 100)]).unwrap();
        assert_eq!(path.metadata().unwrap().len(), old.len() as u64);
        std::fs::write(&path, old).unwrap();
        assert!(!is_idle || matches!(store.check(), Err(Error::Lost)));
        assert!(matches!(store.write(&[record(3, 100)]), Err(Error::Lost)));
        store.scrub(u64::MAX);
        assert!(matches!(store.check(), Err(Error::Lost)));
    }
}

#[test]
fn a_newer_copy_written_over_a_file_that_was_restored_is_noticed() {
    for groups in 0..4 {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("records");
        let back_up = |count| {
            let store = open(&path).unwrap().0;
            (0..count).for_each(|_| store.write(&[record(1, 100)]).unwrap());
            std::fs::read(&path).unwrap()
        };
        let (monday, tuesday) = (back_up(5), back_up(2));
        std::fs::write(&path, monday).unwrap();
        let store = open(&path).unwrap().0;
        store.release(&record(1, 0).name);
        (0..groups).for_each(|_| store.write(&[record(2, 100)]).unwrap());
        std::fs::write(&path, tuesday).unwrap();
        assert!(matches!(store.check(), Err(Error::Lost)), "after {groups} groups");
    }
}
