//! A store on several disks keeps the promises of a store on one.

#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;

use stratus_store::{Disk, Error, Failure, FileDisk, Record, SimulatedDisk, Store, StripedDisk};

fn open(disks: Vec<impl Disk>) -> Result<Store, Error> {
    let (store, _) = Store::open(StripedDisk::open(disks, 7)?, 7, 1 << 30)?;
    store.pipeline_writes();
    Ok(store)
}

fn record(name: u8, seed: u64, bytes: usize) -> Record {
    let mut payload = vec![0; bytes];
    fastrand::Rng::with_seed(seed).fill(&mut payload);
    Record { name: vec![name], label: vec![], payload: payload.into() }
}

/// Three disks with one record that reaches them all.
fn written(seed: u64) -> [SimulatedDisk; 3] {
    let disks = [0, 1, 2].map(|place| SimulatedDisk::new(3 * seed + place));
    open(disks.to_vec()).unwrap().write(&[record(0, 0, 2 << 20)]).unwrap();
    disks
}

#[test]
fn confirmed_records_survive_failures_of_any_disk_and_losses_of_power() {
    for seed in 0..24 {
        let (mut rng, mut confirmed) = (fastrand::Rng::with_seed(seed), BTreeMap::new());
        let disks = Vec::from_iter((0..rng.u64(2..5)).map(|it| SimulatedDisk::new(9 * seed + it)));
        for name in 0..8 {
            let failure = [Failure::Flushes, Failure::Writes, Failure::StopAfter(rng.u32(..9))];
            let (victim, failure) = (rng.choice(&disks).unwrap(), rng.choice(failure));
            victim.fail(failure.filter(|_| rng.u8(..3) == 0));
            if let Ok(store) = open(disks.clone()) {
                for name in 3 * name..3 * name + 3 {
                    let bits = rng.u32(12..24);
                    let record = record(name, rng.u64(..), rng.usize(..1 << bits));
                    if store.write(std::slice::from_ref(&record)).is_ok() {
                        confirmed.insert(record.name, record.payload);
                    }
                    victim.fail(failure.filter(|_| rng.bool()));
                }
            }
            victim.fail(None);
            disks.iter().for_each(SimulatedDisk::lose_power);
            let store = open(disks.clone()).unwrap();
            assert!(confirmed.iter().all(|(name, payload)| store.read(name).unwrap() == payload));
        }
        assert!(!confirmed.is_empty());
    }
}

#[test]
fn the_disks_may_change_places() {
    let [a, b, c] = written(1);
    assert!(open(vec![c, a, b]).unwrap().read(&[0]).unwrap() == record(0, 0, 2 << 20).payload);
}

#[test]
fn a_missing_empty_old_or_foreign_disk_is_refused_and_nothing_is_changed() {
    let (own, foreign) = (written(1), written(2));
    let old = own.each_ref().map(|disk| disk.copy(0));
    let store = open(own.to_vec()).unwrap();
    (1..3).for_each(|name| store.write(&[record(name, 0, 9)]).unwrap());
    let single = SimulatedDisk::new(0);
    drop((store, Store::open(single.clone(), 7, 1 << 20).unwrap()));
    let versions = || own.each_ref().map(SimulatedDisk::version);
    let before = versions();
    for place in 0..3 {
        let with = |other: Option<&SimulatedDisk>| {
            let mut disks = own.to_vec();
            disks.splice(place..=place, other.cloned());
            open(disks).err()
        };
        assert!(matches!(with(None), Some(Error::MissingParts { parts: 3 })));
        assert!(matches!(with(Some(&own[(place + 1) % 3])), Some(Error::MissingParts { .. })));
        for other in [&SimulatedDisk::new(0), &single] {
            assert!(matches!(with(Some(other)), Some(Error::NoPart(it)) if it == place));
        }
        assert!(matches!(with(Some(&old[place])), Some(Error::MixedParts)));
        assert!(matches!(with(Some(&foreign[place])), Some(Error::MixedParts)));
        let alone = Store::open(own[place].clone(), 7, 1 << 30).err();
        assert!(matches!(alone, Some(Error::MissingParts { parts: 3 })));
    }
    assert_eq!(versions(), before);
    assert_eq!(open(old.to_vec()).unwrap().sizes().len(), 1);
}

#[test]
fn a_disk_that_lacks_only_the_last_flush_is_refused() {
    for (seed, place) in (0..12).zip((0..3).cycle()) {
        let mut disks = written(seed).to_vec();
        let store = open(disks.clone()).unwrap();
        (0..seed % 4).for_each(|it| store.write(&[record(1 + it as u8, 0, 9)]).unwrap());
        let old = disks[place].copy(0);
        store.write(&[record(9, 0, 9)]).unwrap();
        drop(store);
        disks[place] = old;
        assert!(matches!(open(disks).err(), Some(Error::MixedParts)));
    }
}

#[test]
fn the_disks_belong_together_after_a_crash_and_then_a_power_cut() {
    for seed in 0..200 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let disks = Vec::from_iter((0..2).map(|place| SimulatedDisk::new(2 * seed + place)));
        open(disks.clone()).unwrap().write(&[record(0, 0, 9)]).unwrap();
        for name in 1..3 {
            disks.iter().for_each(SimulatedDisk::reopen);
            disks.iter().for_each(|it| it.fail(Some(Failure::StopAfter(rng.u32(..9)))));
            open(disks.clone()).and_then(|it| it.write(&[record(name, 0, 9)])).ok();
        }
        disks.iter().for_each(|it| it.fail(None));
        disks.iter().for_each(SimulatedDisk::lose_power);
        assert!(open(disks).unwrap().read(&[0]).unwrap() == record(0, 0, 9).payload);
    }
}

#[test]
fn no_write_succeeds_once_a_disk_is_overwritten_or_deleted() {
    for is_deleted in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let paths = ["a", "b"].map(|name| folder.path().join(name));
        let store = open(paths.iter().map(|it| FileDisk::open(it).unwrap()).collect()).unwrap();
        let old = std::fs::read(&paths[1]).unwrap();
        store.write(&[record(0, 0, 9)]).unwrap();
        match is_deleted {
            true => std::fs::remove_file(&paths[1]).unwrap(),
            false => std::fs::write(&paths[1], old).unwrap(),
        }
        assert!(matches!(store.write(&[record(1, 0, 9)]), Err(Error::Lost)));
        assert!(matches!(store.check(), Err(Error::Lost)));
    }
}
