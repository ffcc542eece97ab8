//! Corrects a run's estimate when a node reports that one of its steps was crowded out.
//!
//! No estimate has an ordered model's lists, because only the trigger knows how much it emits. So
//! here the node's figure decides. The run goes back to its last commit, and gives way in two stages:
//!
//! 1. It takes its turns alone, one iteration at a time.
//! 2. If the step does not fit even then, the run is paused with the node's figure.
//!
//! So a step that a node refuses always ends in a commit or a pause. The figure holds for one plan,
//! and may include memory that was about to be freed. A pause therefore ends when the nodes change
//! or after some time, and the step is tried again. A try is safe, since a step reserves first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stratus_planner::NodeId;

use super::footprint::{Excess, Need};
use super::settings::{ALONE_ITERATIONS, FIRST_CROWDED_PAUSE, LONGEST_CROWDED_PAUSE};
use crate::ledger::{Run, large_step_room_bytes};
use crate::{Iteration, Ledger, SimId, Time};

/// The simulation, and the end of the run if it is a replay. A restart changes neither.
type Key = (SimId, Option<Iteration>);

#[derive(Default)]
pub(super) struct Crowding {
    runs: BTreeMap<Key, Crowded>,
}

/// A run that has had a step crowded out.
struct Crowded {
    /// The run's newest commit at the last report.
    done: Iteration,
    /// Why the run is paused, and until when.
    pause: Option<(Excess, Time)>,
    /// The length of the last pause since that commit.
    last_pause: Duration,
}

impl Crowding {
    /// Records that a step of `run` needed `needed_bytes` on `node`. The caller restarts the run, so
    /// the next report comes from a turn that it has alone.
    pub fn note(
        &mut self,
        ledger: &Ledger,
        run: &Run,
        (node, needed_bytes): (NodeId, u64),
        now: Time,
    ) {
        let mut crowded = Crowded { done: run.done, pause: None, last_pause: Duration::ZERO };
        if let Some(before) = self.runs.get(&key(run)) {
            let last = if before.done == run.done { before.last_pause } else { Duration::ZERO };
            let allowed_bytes = large_step_room_bytes(ledger.member(node).memory_bytes);
            let time = (2 * last).clamp(FIRST_CROWDED_PAUSE, LONGEST_CROWDED_PAUSE);
            crowded.pause = Some((Excess { node, needed_bytes, allowed_bytes }, now + time));
            crowded.last_pause = time;
        }
        self.runs.insert(key(run), crowded);
    }

    /// Ends the pauses whose time is up, and forgets the runs that have gone far enough or ended.
    pub fn follow(&mut self, ledger: &Ledger, now: Time) {
        if self.runs.is_empty() {
            return;
        }
        let runs = ledger.active_runs().map(|(_, run)| run);
        let is_recent = |run: &&Run| {
            self.runs.get(&key(run)).is_some_and(|it| run.done < it.done + ALONE_ITERATIONS)
        };
        let recent = BTreeSet::from_iter(runs.filter(is_recent).map(key));
        self.runs.retain(|key, _| recent.contains(key));
        for crowded in self.runs.values_mut() {
            crowded.pause.take_if(|&mut (_, until)| now >= until);
        }
    }

    pub fn end_pauses(&mut self) {
        for crowded in self.runs.values_mut() {
            (crowded.pause, crowded.last_pause) = (None, Duration::ZERO);
        }
    }

    /// Whether a run takes its turns alone, one iteration at a time.
    pub fn goes_alone(&self, run: &Run) -> bool {
        self.runs.contains_key(&key(run))
    }

    /// Corrects the estimate of a run's `need`, where the pools have `capacity_bytes` in all.
    pub fn correct(&self, run: &Run, need: &mut Need, capacity_bytes: u64) {
        let Some(crowded) = self.runs.get(&key(run)) else { return };
        need.raise_to(capacity_bytes);
        need.excess = need.excess.or(crowded.pause.map(|(excess, _)| excess));
    }
}

fn key(run: &Run) -> Key {
    (run.sim, run.replay_to)
}
