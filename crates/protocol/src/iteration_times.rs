//! Estimates how long each simulation's recent iterations took, for the status.
//!
//! The ledger has no clock, and a leader measures only what happens while it leads. So every node also
//! times the commits as they reach its replica. These estimates include any outage.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::settings::MAX_ITERATION_TIMES;
use crate::{Iteration, Ledger, SimId, Status, Time};

#[derive(Default)]
pub(crate) struct IterationTimes {
    recent: BTreeMap<SimId, Recent>,
    due: BTreeMap<SimId, Due>,
    /// The ledger's count of deleted simulations, when `recent` was last pruned.
    deletions: u64,
    has_observed: bool,
}

/// The times of consecutive iterations, up to `last`.
#[derive(Default)]
struct Recent {
    last: Iteration,
    times_s: VecDeque<f32>,
}

/// A simulation that has an iteration due.
struct Due {
    committed: Iteration,
    until: Iteration,
    /// `None` if it was already due when this node started.
    since: Option<Time>,
}

impl IterationTimes {
    /// Times the commits since the last call. `ledger` must not be catching up with old entries.
    pub fn observe(&mut self, ledger: &Ledger, now: Time) {
        let simulations = &ledger.simulations;
        self.due.retain(|id, due| {
            let Some(sim) = simulations.get(id) else { return false };
            let committed = sim.committed.unwrap_or(0);
            // Beyond `until`, the simulation may have been idle for some of the time.
            if let Some(since) =
                due.since.filter(|_| due.committed < committed && committed <= due.until)
            {
                self.recent.entry(*id).or_default().add(due.committed, committed, now - since);
            }
            committed == due.committed && committed < sim.until && sim.failure.is_none()
        });
        let since = std::mem::replace(&mut self.has_observed, true).then_some(now);
        for sim in simulations.active().filter(|sim| sim.failure.is_none()) {
            if let Some(committed) = sim.committed.filter(|&it| it < sim.until) {
                let due = Due { committed, until: sim.until, since };
                self.due.entry(sim.id).or_insert(due).until = sim.until;
            }
        }
        if self.deletions != simulations.deletions() {
            self.deletions = simulations.deletions();
            self.recent.retain(|id, _| simulations.contains_key(id));
        }
    }

    /// Adds an estimate for each recent iteration for which `status` has no time.
    pub fn complete(&self, status: &mut Status) {
        for progress in &mut status.simulations {
            let Some(Recent { last, times_s }) = self.recent.get(&progress.sim) else { continue };
            let estimates = (0..=*last).rev().zip(times_s.iter().rev().map(|&it| f64::from(it)));
            let mut all = BTreeMap::from_iter(estimates);
            all.extend(progress.iterations_s.drain(..));
            let surplus = all.len().saturating_sub(MAX_ITERATION_TIMES);
            progress.iterations_s.extend(all.into_iter().skip(surplus));
        }
    }
}

impl Recent {
    /// Divides `took` among the iterations after `before`, up to `committed`.
    fn add(&mut self, before: Iteration, committed: Iteration, took: Duration) {
        if std::mem::replace(&mut self.last, committed) != before {
            self.times_s.clear();
        }
        let count = committed - before;
        let each_s = took.as_secs_f32() / count as f32;
        let kept = MAX_ITERATION_TIMES.min(count as usize);
        self.times_s.drain(..self.times_s.len().saturating_sub(MAX_ITERATION_TIMES - kept));
        self.times_s.extend(std::iter::repeat_n(each_s, kept));
    }
}
