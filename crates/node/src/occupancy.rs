//! How long the driver's thread has been running or waiting for a core.
//!
//! A timer is late if the thread was busy, and also if the process was stopped. Only the second is
//! a reason to take the node's work away, and only the system can tell the two apart.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use cpu_time::ThreadTime;
use tokio::time::Instant;

/// A look costs a system call, and no timer is judged more finely than this.
const PERIOD: Duration = Duration::from_millis(5);

/// It belongs to the thread that made it.
pub(crate) struct Occupancy {
    statistics: Option<File>,
    next_look: Instant,
}

impl Occupancy {
    pub fn new() -> Self {
        let statistics = File::open("/proc/thread-self/schedstat").ok();
        Self { statistics, next_look: Instant::now() }
    }

    /// The total so far, unless it was given a moment ago.
    pub fn look(&mut self, now: Instant) -> Option<Duration> {
        (now >= self.next_look).then(|| {
            self.next_look = now + PERIOD;
            ThreadTime::now().as_duration() + self.queued().unwrap_or_default()
        })
    }

    fn queued(&self) -> Option<Duration> {
        let mut line = [0; 64];
        let length = self.statistics.as_ref()?.read_at(&mut line, 0).ok()?;
        let queued_ns = str::from_utf8(&line[..length]).ok()?.split(' ').nth(1)?;
        queued_ns.parse().ok().map(Duration::from_nanos)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_spent_working_counts() {
        let (mut occupancy, work) = (Occupancy::new(), PERIOD * 4);
        let before = occupancy.look(Instant::now()).unwrap();
        let began = ThreadTime::now();
        while began.elapsed() < work {}
        assert!(occupancy.look(Instant::now()).unwrap() >= before + work);
    }
}
