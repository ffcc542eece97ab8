//! The real crate, openraft and redb included, on simulated networks, disks and clocks.
//!
//! `STRATUS_SEEDS` is how many seeds to run, and `STRATUS_FIRST_SEED` where to start. `RUST_LOG`
//! shows what happens in them.

mod checker;
mod damage;
mod disk;
mod nemesis;
mod network;
mod process;
mod scenarios;
mod timing;
mod world;

use std::ops::Range;
use std::sync::Mutex;

/// Every seed that ever failed.
const REGRESSIONS: &[u64] =
    &[67, 738, 797, 1923, 10520, 13387, 13734, 17812, 18425, 29525, 1798787507];

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().expect("a whole number"))
}

fn seeds() -> Range<u64> {
    let first = setting("STRATUS_FIRST_SEED", 0);
    first..first + setting("STRATUS_SEEDS", 96)
}

fn assert_pass(seeds: impl Iterator<Item = u64> + Send) {
    let (seeds, failed) = (Mutex::new(seeds), Mutex::new(Vec::new()));
    let next = || seeds.lock().expect("unpoisoned").next();
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8)) {
            scope.spawn(|| {
                while let Some(seed) = next() {
                    let run = std::thread::Builder::new().name(format!("seed {seed}"));
                    if run.spawn(move || nemesis::run(seed)).expect("a thread").join().is_err() {
                        failed.lock().expect("unpoisoned").push(seed);
                    }
                }
            });
        }
    });
    let mut failed = failed.into_inner().expect("unpoisoned");
    failed.sort();
    assert!(failed.is_empty(), "{} seeds failed: {failed:?}", failed.len());
}

#[test]
fn random_faults_never_lose_reorder_or_fork_a_command() {
    assert_pass(seeds());
}

#[test]
fn seeds_that_once_failed_pass() {
    assert_pass(REGRESSIONS.iter().copied());
}

#[test]
fn a_seed_replays_its_history() {
    let sample = seeds().take(8).chain(seeds().step_by(12).skip(1));
    let differing = Vec::from_iter(sample.filter(|&seed| nemesis::run(seed) != nemesis::run(seed)));
    assert!(differing.is_empty(), "{differing:?}");
}
