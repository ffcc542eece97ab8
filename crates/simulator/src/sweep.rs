//! Many seeds, on several threads.

use std::collections::BTreeMap;
use std::sync::Mutex;

use crate::{Violation, simulate};

/// The results of a sweep over many seeds.
#[derive(Debug, Default)]
pub struct Sweep {
    /// The seeds that failed, in order.
    pub violations: Vec<Violation>,
    /// For each rare code path, the number of passing seeds that reached it.
    pub marks: BTreeMap<&'static str, usize>,
}

/// Runs `seeds` on `threads` threads, but starts no more once `max_violations` have failed.
pub fn sweep(
    seeds: impl Iterator<Item = u64> + Send,
    threads: usize,
    max_violations: usize,
) -> Sweep {
    let shared = Mutex::new((seeds, Sweep::default()));
    let lock = || shared.lock().expect("nothing panics under this lock");
    let next_seed = || {
        let (seeds, sweep) = &mut *lock();
        seeds.next().filter(|_| sweep.violations.len() < max_violations)
    };
    let work = || {
        for outcome in std::iter::from_fn(next_seed).map(|seed| simulate(seed, false)) {
            let (_, sweep) = &mut *lock();
            match outcome {
                Ok(report) => {
                    report.marks.into_iter().for_each(|it| *sweep.marks.entry(it).or_default() += 1)
                }
                Err(violation) => sweep.violations.push(violation),
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut sweep = std::mem::take(&mut lock().1);
    sweep.violations.sort_by_key(|violation| violation.seed);
    sweep
}
