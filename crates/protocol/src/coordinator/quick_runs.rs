//! Runs whose iterations are short beside a message or an entry of the log.
//!
//! Their window is wider, so that one entry opens, starts and commits many iterations, and one flush
//! stores them. The very shortest also get a plan of one block (journal 8503).

use std::time::Duration;

use stratus_planner::{IterationCost, Plan};

use super::run_limits::RunLimits;
use super::settings::{
    MAX_QUICK_WINDOW, MAX_TINY_BYTES, MAX_TINY_CPU_S, MAX_WINDOW, MIN_TINY_ITERATIONS,
    SHARED_WINDOW, TINY_NEW_ROWS, WINDOW_TIME,
};
use super::view::RunView;
use crate::Iteration;

/// How many iterations after `done` may be open beyond [`MAX_WINDOW`], if each takes `iteration`.
pub(super) fn further_iterations(
    view: &RunView,
    done: Iteration,
    iteration: Option<Duration>,
    limits: &RunLimits,
) -> u64 {
    let is_alone = view.allowance.window >= SHARED_WINDOW as u64 && view.allowance.rest.is_zero();
    let Some(iteration) = iteration.filter(|_| is_alone && !view.cx.config.treats_runs_as_large)
    else {
        return 0;
    };
    let wanted = (WINDOW_TIME.div_duration_f64(iteration) as u64).min(MAX_QUICK_WINDOW);
    let in_memory = view.coordinator.admission.borrow().spare_iterations(view.id);
    let window = wanted.min(MAX_WINDOW + in_memory.min(limits.spare_iterations));
    // Neither the time nor the memory of an iteration with new input is known.
    let known = (done + 1..=done + window).take_while(|&k| !view.sim().has_input(k));
    (known.count() as u64).saturating_sub(MAX_WINDOW)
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
    !view.cx.config.treats_runs_as_large
        && view.sim().definition.state_bytes() <= MAX_TINY_BYTES
        && (is_whole || view.ledger.goal(view.run) >= next + MIN_TINY_ITERATIONS)
        && cost.map_or(is_whole, is_quick)
}
