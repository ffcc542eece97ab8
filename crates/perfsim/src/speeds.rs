//! How fast real machines were, second by second.
//!
//! `speeds.bin` is a trace of 356 one-core AMD EPYC VMs, all busy at once, for 98 s. For each machine
//! and second it has three bytes, each a percentage of the median: a loop in the cache, a stream
//! through 96 MB of memory, and overwriting and flushing 16 MB.

use std::time::Duration;

const TRACE: &[u8] = include_bytes!("speeds.bin");
const SECONDS: usize = 98;
pub(super) const RECORDED_MACHINES: usize = TRACE.len() / SECONDS / 3;

/// A machine's speeds, where the median machine has 1.
#[derive(Clone, Copy)]
pub(super) struct Speeds {
    arithmetic: f64,
    memory: f64,
    pub disk: f64,
}

impl Speeds {
    pub const MEDIAN: Speeds = Speeds { arithmetic: 1.0, memory: 1.0, disk: 1.0 };

    /// The trace repeats. Machines beyond those recorded use it again, from other moments.
    pub fn of(machine: usize, now: Duration) -> Speeds {
        let second = (now.as_secs() as usize + machine / RECORDED_MACHINES * 37) % SECONDS;
        let sample = TRACE.as_chunks::<3>().0[machine % RECORDED_MACHINES * SECONDS + second];
        let [arithmetic, memory, disk] = sample.map(|percent| f64::from(percent) / 100.0);
        Speeds { arithmetic, memory, disk }
    }

    /// Its speed at work that, on the median machine, waits for memory for this share of its time.
    pub fn core(&self, memory_share: f64) -> f64 {
        1.0 / ((1.0 - memory_share) / self.arithmetic + memory_share / self.memory)
    }
}
