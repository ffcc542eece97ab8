//! How a thread's step time divides between trigger and aggregate. The two alternate plane by
//! plane, so a caller cannot time them.

use std::cell::Cell;
use std::time::{Duration, Instant};

thread_local!(static SPENT: Cell<PhaseTimes> = Cell::default());
thread_local!(static APART: Cell<Duration> = Cell::default());

/// Wall time, since asking for processor time at every plane would take a system call.
#[derive(Clone, Copy, Debug, Default)]
pub struct PhaseTimes {
    /// The time spent triggering observations and combining their transitions.
    pub trigger: Duration,
    /// The time spent aggregating cells. In a sparse block, the fast path combines transitions then.
    pub aggregate: Duration,
}

impl PhaseTimes {
    /// Returns and resets the times of this thread.
    pub fn take() -> PhaseTimes {
        SPENT.take()
    }

    #[cfg(feature = "wasm")]
    pub(crate) fn so_far() -> PhaseTimes {
        SPENT.get()
    }

    /// Runs `work`, whose time belongs to no part.
    pub(crate) fn apart<T>(work: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let value = work();
        APART.set(APART.get() + start.elapsed());
        value
    }

    /// Runs `work`, and adds its time to one `part`.
    #[cfg(feature = "wasm")]
    pub(crate) fn on<T>(part: fn(&mut PhaseTimes) -> &mut Duration, work: impl FnOnce() -> T) -> T {
        let (start, apart) = (Instant::now(), APART.get());
        let value = work();
        let mut spent = SPENT.get();
        *part(&mut spent) += start.elapsed().saturating_sub(APART.get() - apart);
        SPENT.set(spent);
        value
    }
}
