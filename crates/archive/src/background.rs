//! The threads that compress and write states and batches.
//!
//! A step that waits for a core holds up every neighbouring node. So these threads yield to steps,
//! and mostly use the time in which a node waits for halos.

use std::sync::LazyLock;

use rustix::process::{getpriority_process, setpriority_process};
use tokio::runtime::{Builder, Runtime};

/// Beside a step, whose niceness is 10, such a thread still gets a quarter of a core.
const NICENESS: i32 = 15;

/// It starts with the first part that this node writes.
pub(crate) static BACKGROUND: LazyLock<Runtime> = LazyLock::new(|| {
    // Linux keeps a niceness for each thread. Elsewhere this would slow the whole process.
    let own = getpriority_process(None).ok().filter(|_| cfg!(target_os = "linux"));
    let yield_to_steps = move || {
        if let Some(own) = own {
            let _ = setpriority_process(None, own + NICENESS);
        }
    };
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("archive").on_thread_start(yield_to_steps);
    builder.enable_all().build().expect("a thread can be started (see `ulimit -u`)")
});
