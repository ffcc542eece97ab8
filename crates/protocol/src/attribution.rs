//! Which simulation a thread is working for, so that a crash can be attributed to it.
//!
//! Tasks and jobs inherit the simulation of whatever started them. The protocol's own decisions
//! never depend on it.

use std::cell::Cell;
use std::future::poll_fn;

use crate::SimId;

thread_local!(static SIMULATION: Cell<Option<SimId>> = const { Cell::new(None) });

/// The simulation that this thread is working for. A signal handler may call this.
pub fn working_for() -> Option<SimId> {
    SIMULATION.get()
}

/// Runs `work`, and attributes it to `sim`.
pub(crate) fn attribute<T>(sim: Option<SimId>, work: impl FnOnce() -> T) -> T {
    let outer = SIMULATION.replace(sim);
    let value = work();
    SIMULATION.set(outer);
    value
}

/// Attributes a task to the simulation that this thread is working for now.
pub(crate) fn inherit(task: impl Future<Output = ()>) -> impl Future<Output = ()> {
    let (sim, mut task) = (working_for(), Box::pin(task));
    poll_fn(move |context| attribute(sim, || task.as_mut().poll(context)))
}
