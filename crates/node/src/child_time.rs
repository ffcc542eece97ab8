//! Measures the processor time of this process's children while they run.
//!
//! Decoders take the cores from the node's steps. That load comes from the cluster's own work, so
//! the leader must know of it, or it would take the node for a straggler. The OS adds a child's time
//! to its parent's only when the child has ended, which is too late.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use cpu_time::ThreadTime;
use parking_lot::Mutex;

/// Each child's scheduling statistics by its id, and the time that has been taken from them.
static CHILDREN: Mutex<BTreeMap<u32, (File, Duration)>> = Mutex::new(BTreeMap::new());

/// The time of the [`metered`] work that has ended since the last call of [`take`].
static OWN_TIME: Mutex<Duration> = Mutex::new(Duration::ZERO);

/// Does a child's work on this thread, and counts its processor time as a child's.
pub fn metered<T>(work: impl FnOnce() -> T) -> T {
    let (began, result) = (ThreadTime::now(), work());
    *OWN_TIME.lock() += began.elapsed();
    result
}

/// A child whose processor time counts as the node's, until this is dropped.
#[derive(Debug)]
pub struct MeteredChild(u32);

impl MeteredChild {
    /// Starts to count the time of the process `id`, if the OS has statistics of it.
    pub fn new(id: u32) -> MeteredChild {
        if let Ok(statistics) = File::open(format!("/proc/{id}/schedstat")) {
            CHILDREN.lock().insert(id, (statistics, Duration::ZERO));
        }
        MeteredChild(id)
    }
}

impl Drop for MeteredChild {
    fn drop(&mut self) {
        CHILDREN.lock().remove(&self.0);
    }
}

/// The processor time of all metered children since the last call.
pub(crate) fn take() -> Duration {
    let newly_spent = |(statistics, taken): &mut (File, Duration)| {
        let total = read(statistics)?;
        Some(total.saturating_sub(std::mem::replace(taken, total)))
    };
    let own = std::mem::take(&mut *OWN_TIME.lock());
    own + CHILDREN.lock().values_mut().filter_map(newly_spent).sum::<Duration>()
}

fn read(statistics: &File) -> Option<Duration> {
    let mut line = [0; 64];
    let length = statistics.read_at(&mut line, 0).ok()?;
    let first = str::from_utf8(&line[..length]).ok()?.split_whitespace().next()?;
    first.parse().ok().map(Duration::from_nanos)
}
