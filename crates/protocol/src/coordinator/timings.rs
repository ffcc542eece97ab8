//! What the leader has measured of each simulation, for the status. It outlasts the simulation's run,
//! which is replaced when it is cancelled or a batch is set aside.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use stratus_planner::Measurement;

use super::settings::SLOWEST_KEPT_FOR;
use super::view::RunView;
use crate::settings::MAX_ITERATION_TIMES;
use crate::{Iteration, Ledger, SimId, SlowIteration, Time};

#[derive(Default)]
pub(super) struct Timings {
    pub iterations_s: VecDeque<(Iteration, f64)>,
    /// The slowest recent iteration, and when it was due and committed.
    pub slowest: Option<(SlowIteration, Range<Time>)>,
    /// The costs of the newest commit.
    pub block_costs: Vec<Measurement>,
    /// The time spent on computing commits again. It counts for the next new one.
    recomputing_s: f64,
    /// Whether the next new commit was due before this node led, so that it cannot be measured.
    is_inherited: bool,
}

impl Timings {
    /// What a new leader begins with.
    pub fn inherited(ledger: &Ledger) -> BTreeMap<SimId, Timings> {
        let due = ledger.simulations.active().filter(|it| it.committed.unwrap_or(0) < it.until);
        due.map(|sim| (sim.id, Timings { is_inherited: true, ..Timings::default() })).collect()
    }

    /// Records that the run's commits up to `done` took `span`.
    pub fn record(&mut self, view: &RunView, done: Iteration, span: Range<Time>) {
        let (iteration, duration_s) = (view.run.done + 1, (span.end - span.start).as_secs_f64());
        self.slowest.take_if(|(it, earlier)| {
            it.duration_s < duration_s || span.end - earlier.end > SLOWEST_KEPT_FOR
        });
        self.slowest
            .get_or_insert((SlowIteration { iteration, duration_s, nodes: Vec::new() }, span));
        let committed = view.sim().committed.unwrap_or(0);
        if done <= committed {
            self.recomputing_s += duration_s;
            return;
        }
        let each_s =
            (duration_s + std::mem::take(&mut self.recomputing_s)) / (done - committed) as f64;
        if !std::mem::take(&mut self.is_inherited) {
            self.iterations_s.extend((committed + 1..=done).map(|iteration| (iteration, each_s)));
            self.iterations_s.drain(..self.iterations_s.len().saturating_sub(MAX_ITERATION_TIMES));
        }
    }
}
