//! Stops a module that never returns, by the processor time that it has used: by the wall clock,
//! a paused process would look like a loop.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::{self, Thread};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use super::sandbox;

/// For one call, which covers a bounded number of observations or cells.
pub(super) const MOST_CALL_TIME: Duration = Duration::from_secs(5);
const TICK: Duration = Duration::from_millis(250);

static STEPS_RUNNING: AtomicUsize = AtomicUsize::new(0);
static TICKER: LazyLock<Thread> = LazyLock::new(|| {
    let ticker = thread::Builder::new().name("watchdog".into()).spawn(tick_while_needed);
    ticker.expect("a node can start a thread").thread().clone()
});

fn tick_while_needed() {
    loop {
        while STEPS_RUNNING.load(Ordering::SeqCst) == 0 {
            thread::park();
        }
        thread::sleep(TICK);
        sandbox::engine().increment_epoch();
    }
}

/// Running modules are interrupted now and then for as long as one of these exists.
pub(super) struct Watched(());

pub(super) fn watch() -> Watched {
    STEPS_RUNNING.fetch_add(1, Ordering::SeqCst);
    TICKER.unpark();
    Watched(())
}

impl Drop for Watched {
    fn drop(&mut self) {
        STEPS_RUNNING.fetch_sub(1, Ordering::SeqCst);
    }
}

/// Times one call from its first interruption, so that a quick call never reads the clock.
#[derive(Default)]
pub(super) struct Stopwatch(Option<Duration>);

impl Stopwatch {
    pub fn is_overdue(&mut self) -> bool {
        let now = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        now.saturating_sub(*self.0.get_or_insert(now)) > MOST_CALL_TIME
    }
}
