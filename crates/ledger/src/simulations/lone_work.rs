//! The commits of one simulation that rest on one machine's word.
//!
//! A sample covers a part of one step, so it removes nothing from this record. Only a *recheck* does:
//! a fork in which two machines compute every block of a commit again, with the same result.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::Iteration;

/// A hash of a machine's label. Unlike a node's id, it outlasts a new disk and a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct MachineKey(u64);

impl MachineKey {
    /// Stands for whichever machine has made a commit wrong.
    const UNKNOWN: MachineKey = MachineKey(0);

    pub fn of(label: &str) -> MachineKey {
        MachineKey(XxHash3_64::oneshot(label.as_bytes()))
    }
}

/// The commits in which one machine alone has computed a block or a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Work {
    /// None of them is outside these bounds.
    first: Iteration,
    last: Iteration,
    /// Bit `n` says that `last - n` is one of them, and was made before the machine was suspect.
    recent: u128,
    /// Whether some were made by an ancestor with another model. A fault may touch only that one.
    has_other_model: bool,
    is_suspect: bool,
}

impl Work {
    fn at(iteration: Iteration) -> Work {
        let (first, last) = (iteration, iteration);
        Work { first, last, recent: 0, has_other_model: false, is_suspect: false }
    }

    fn end_at(&mut self, last: Iteration) {
        let distance = u32::try_from(self.last.abs_diff(last)).unwrap_or(u32::MAX);
        self.recent = match last > self.last {
            true => self.recent.unbounded_shl(distance),
            false => self.recent.unbounded_shr(distance),
        };
        self.last = last;
    }

    /// Whether a right result at `iteration` shows that the machine's fault began later.
    fn is_tested_by(&self, iteration: Iteration) -> bool {
        let age = self.last.checked_sub(iteration).filter(|&it| it < u128::BITS.into());
        self.is_suspect && !self.has_other_model && age.is_some_and(|it| self.recent >> it & 1 == 1)
    }

    /// Leaves out the commits up to `right`. Returns whether any are left.
    fn begin_after(&mut self, right: Iteration) -> bool {
        (self.first, self.has_other_model) = (self.first.max(right + 1), false);
        self.first <= self.last
    }
}

/// What each machine has computed alone, in a simulation and in its ancestors.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoneWork(BTreeMap<MachineKey, Work>);

impl LoneWork {
    /// Notes that `machine` alone has computed a part of the newest commit.
    pub(crate) fn add(&mut self, machine: MachineKey, newest: Iteration) {
        let work = self.0.entry(machine).or_insert(Work::at(newest));
        work.end_at(newest.max(work.last));
        work.recent |= u128::from(!work.is_suspect);
    }

    /// Makes the work of the `chosen` machines suspect. Returns whether they have any.
    pub(crate) fn suspect(&mut self, chosen: impl Fn(MachineKey) -> bool) -> bool {
        let works = self.0.iter_mut().filter(|it| chosen(*it.0));
        works.map(|(_, work)| work.is_suspect = true).count() > 0
    }

    /// Makes the commits from `first` to `last` suspect, whoever has computed them.
    pub(crate) fn suspect_commits(&mut self, first: Iteration, last: Iteration) {
        let work = self.0.entry(MachineKey::UNKNOWN).or_insert(Work::at(first));
        (work.first, work.last, work.is_suspect) =
            (work.first.min(first), work.last.max(last), true);
    }

    pub(crate) fn has_work_of(&self, machine: MachineKey) -> bool {
        self.0.contains_key(&machine)
    }

    /// The first commit that has suspect work.
    pub(crate) fn first_suspect(&self) -> Option<Iteration> {
        self.0.values().filter(|it| it.is_suspect).map(|it| it.first).min()
    }

    /// What holds for a history that shares the commits up to `last`.
    pub(crate) fn through(mut self, last: Iteration, has_other_model: bool) -> LoneWork {
        self.0.retain(|_, work| {
            work.end_at(work.last.min(last));
            work.has_other_model |= has_other_model;
            work.first <= last
        });
        self
    }

    /// Notes that a recheck from the commit `from` has repeated every commit up to `newest`.
    ///
    /// Work from before `from` may have expired. It counts as right once a later block of the same
    /// suspect machine and model has proved right, which assumes that a fault lasts.
    pub(crate) fn confirm(&mut self, from: Iteration, newest: Iteration) {
        self.0.retain(|_, work| {
            !(work.first > from || work.is_tested_by(newest)) || work.begin_after(newest)
        });
    }

    /// Drops what a fork of the commit `from` has inherited, and its `parent` has had confirmed.
    pub(crate) fn follow(&mut self, parent: &LoneWork, from: Iteration) {
        self.0.retain(|machine, work| {
            let is_left = parent.0.get(machine).is_some_and(|it| it.first <= from);
            is_left || work.begin_after(from)
        });
    }
}
