//! Finds the runs that keep memory for too long after it has been promised to another run.
//!
//! A run normally gives memory back as its open iterations commit, but one iteration can take hours.
//! Such a run is restarted from its last commit. It then opens one iteration at a time, which leaves
//! the most room for others, and is given twice as long each time, so that it does commit in the end.
//! The ledger has these counts too, since a term or a leader's process may be shorter than that.

use std::collections::BTreeMap;
use std::time::Duration;

use super::settings::MEMORY_TURN;
use crate::ledger::{Decision, Run};
use crate::{Iteration, RunId, SimId, Time};

/// A restart gives a run a new id, so it is known here by its simulation and its kind.
type Key = (SimId, bool);

#[derive(Default)]
pub(super) struct Overstays(BTreeMap<Key, Record>);

struct Record {
    /// Since when another run has been waiting for this run's memory.
    since: Option<Time>,
    /// How long others have waited before that, for the same iteration.
    earlier: Duration,
    restarts: u32,
    /// The run's newest commit, and when it was first seen.
    progress: (Iteration, Time),
}

impl Record {
    fn new(run: &Run, now: Time) -> Record {
        Record {
            since: None,
            earlier: Duration::ZERO,
            restarts: run.overstays,
            progress: (run.done, now),
        }
    }
}

impl Overstays {
    /// Forgets all but `runs`, and the restarts of those that commit within a turn again.
    pub fn follow<'a>(&mut self, runs: impl Iterator<Item = &'a Run>, now: Time) {
        let mut previous = std::mem::take(&mut self.0);
        for run in runs {
            let inherited = || (run.overstays > 0).then(|| Record::new(run, now));
            let Some(mut record) = previous.remove(&key(run)).or_else(inherited) else { continue };
            if record.progress.0 != run.done {
                if now < record.progress.1 + MEMORY_TURN {
                    record.restarts = 0;
                }
                (record.progress, record.earlier) = ((run.done, now), Duration::ZERO);
            }
            self.0.insert(key(run), record);
        }
    }

    /// The decision that brings the ledger's count for a run up to date, if it is not.
    pub fn update_ledger(&self, id: RunId, run: &Run) -> Option<Decision> {
        let restarts = self.0.get(&key(run))?.restarts;
        (restarts != run.overstays).then_some(Decision::Overstays(id, restarts))
    }

    pub fn has_overstayed(&self, run: &Run) -> bool {
        self.0.get(&key(run)).is_some_and(|record| record.restarts > 0)
    }

    /// For how long `run` has been keeping another waiting.
    pub fn duration(&self, run: &Run, now: Time) -> Duration {
        self.0.get(&key(run)).and_then(|it| it.since).map_or(Duration::ZERO, |since| now - since)
    }

    /// Records whether `run` keeps another run waiting, and returns whether to restart it now.
    pub fn must_restart(&mut self, run: &Run, is_in_the_way: bool, now: Time) -> bool {
        if !is_in_the_way {
            self.0.entry(key(run)).and_modify(|record| {
                record.earlier += now - record.since.take().unwrap_or(now).max(record.progress.1);
            });
            return false;
        }
        let record = self.0.entry(key(run)).or_insert(Record::new(run, now));
        let allowed = MEMORY_TURN.saturating_mul(2u32.saturating_pow(record.restarts));
        let is_over = record.earlier + (now - *record.since.get_or_insert(now)) >= allowed;
        if is_over {
            (record.since, record.earlier) = (None, Duration::ZERO);
            record.restarts += 1;
        }
        is_over
    }
}

fn key(run: &Run) -> Key {
    (run.sim, run.replay_to.is_some())
}
