//! Runs whose iterations are short beside a message or an entry of the log.
//!
//! They get a plan of one block and a wide window, so that one entry opens, starts and commits many
//! iterations, and one flush stores them (journal 8503).

use std::time::Duration;

use stratus_planner::{IterationCost, Plan};

use super::settings::{
    MAX_QUICK_WINDOW, MAX_TINY_BYTES, MAX_TINY_CPU_S, MAX_WINDOW, MIN_TINY_ITERATIONS,
    TINY_NEW_ROWS, WINDOW_TIME,
};
use super::view::RunView;
use crate::Iteration;

/// The most iterations that start together, and the window that a run would like, if each of its
/// iterations takes `iteration`. Many blocks gain nothing from a wide window.
pub(super) fn wanted_window(view: &RunView, iteration: Option<Duration>) -> u64 {
    let is_whole = view.ledger.plan_of(view.run).is_some_and(|it| it.is_whole());
    let iteration = iteration.filter(|_| is_whole && is_small(view));
    let covering = iteration.map_or(0, |it| WINDOW_TIME.div_duration_f64(it) as u64);
    covering.clamp(MAX_WINDOW, MAX_QUICK_WINDOW)
}

fn is_small(view: &RunView) -> bool {
    !view.cx.config.treats_runs_as_large && view.sim().definition.state_bytes() <= MAX_TINY_BYTES
}

/// Whether iteration `next` should have one block. `cost` is that of a recent commit.
pub(super) fn is_tiny(
    view: &RunView,
    plan: Option<&Plan>,
    cost: Option<IterationCost>,
    next: Iteration,
) -> bool {
    let is_whole = plan.is_some_and(Plan::is_whole);
    let is_quick = |it: IterationCost| {
        it.cpu_s <= MAX_TINY_CPU_S[usize::from(is_whole)]
            && view.live_rows(next) <= 2 * it.rows + TINY_NEW_ROWS
    };
    is_small(view)
        && (is_whole || view.ledger.goal(view.run) >= next + MIN_TINY_ITERATIONS)
        && cost.map_or_else(|| is_whole && view.live_rows(next) <= TINY_NEW_ROWS, is_quick)
}
