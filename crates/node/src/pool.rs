//! Threads that start on demand, take the task with the lowest key, and end when idle.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::process::{getpriority_process, setpriority_process};

/// How long an idle thread lives. Ending it frees its stack, kernel memory and allocator cache.
const IDLE: Duration = Duration::from_secs(20);

/// Compiled models run on this stack too. Only the part that is used takes memory.
const STACK_BYTES: usize = 8 << 20;

pub(crate) type Task = Box<dyn FnOnce() + Send>;

pub(crate) struct Pool<K>(Arc<Shared<K>>);

struct Shared<K> {
    name: &'static str,
    /// The threads' niceness. It is absolute, since a thread inherits from the thread that starts
    /// it.
    niceness: Option<i32>,
    queue: Mutex<Queue<K>>,
    wake: Condvar,
}

struct Queue<K> {
    tasks: BTreeMap<K, Task>,
    threads: usize,
    threads_max: usize,
    closed: bool,
}

impl<K: Ord + Send + 'static> Pool<K> {
    /// A pool whose threads are nicer, by `niceness`, than the calling thread.
    pub fn new(name: &'static str, threads_max: usize, niceness: i32) -> Self {
        let queue =
            Mutex::new(Queue { tasks: BTreeMap::new(), threads: 0, threads_max, closed: false });
        // Linux keeps a niceness for each thread. Elsewhere this would slow the whole process.
        let own = getpriority_process(None).ok().filter(|_| cfg!(target_os = "linux"));
        let niceness = own.map(|own| own + niceness);
        Self(Arc::new(Shared { name, niceness, queue, wake: Condvar::new() }))
    }

    /// Queues tasks together, so that the lowest of them is the first to start. A task replaces a
    /// queued one with the same key.
    pub fn run(&self, tasks: impl IntoIterator<Item = (K, Task)>) {
        let mut queue = self.0.queue.lock();
        let before = queue.tasks.len();
        queue.tasks.extend(tasks);
        let mut starts = 0;
        for _ in before..queue.tasks.len() {
            if !self.0.wake.notify_one() && queue.threads < queue.threads_max {
                queue.threads += 1;
                starts += 1;
            }
        }
        drop(queue);
        (0..starts).for_each(|_| self.start_thread());
    }

    /// Drops a task that has not started.
    pub fn cancel(&self, key: &K) {
        let _task = self.0.queue.lock().tasks.remove(key);
    }

    /// Sets the most threads that the pool may start from now on.
    pub fn set_max_threads(&self, threads: usize) {
        self.0.queue.lock().threads_max = threads;
    }

    fn start_thread(&self) {
        let shared = self.0.clone();
        let builder = std::thread::Builder::new().name(shared.name.into()).stack_size(STACK_BYTES);
        if let Err(error) = builder.spawn(move || shared.work()) {
            let mut queue = self.0.queue.lock();
            queue.threads -= 1;
            assert!(queue.threads > 0, "cannot start a thread (see `ulimit -u`): {error}");
        }
    }
}

impl<K> Drop for Pool<K> {
    fn drop(&mut self) {
        self.0.queue.lock().closed = true;
        self.0.wake.notify_all();
    }
}

impl<K: Ord> Shared<K> {
    fn work(&self) {
        if let Some(niceness) = self.niceness {
            let _ = setpriority_process(None, niceness);
        }
        let mut queue = self.queue.lock();
        while !queue.closed {
            if let Some((_, task)) = queue.tasks.pop_first() {
                MutexGuard::unlocked(&mut queue, task);
            } else if self.wake.wait_for(&mut queue, IDLE).timed_out() && queue.tasks.is_empty() {
                break;
            }
        }
        queue.threads -= 1;
    }
}

/// A task for [`Pool::run`].
pub(crate) fn task<K>(key: K, work: impl FnOnce() + Send + 'static) -> (K, Task) {
    (key, Box::new(work))
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn the_lowest_key_runs_first_and_a_cancelled_task_never_does() {
        let pool = Pool::new("test", 1, 0);
        let (done, order) = mpsc::channel();
        let (open, gate) = mpsc::channel();
        pool.run([task(0, move || gate.recv().unwrap())]);
        pool.run([3, 1, 4, 2].map(|key| {
            let done = done.clone();
            task(key, move || done.send(key).unwrap())
        }));
        drop(done);
        pool.cancel(&2);
        open.send(()).unwrap();
        assert_eq!(Vec::from_iter(order), [1, 3, 4]);
    }

    #[test]
    fn threads_start_as_tasks_need_them() {
        let pool = Pool::new("test", 8, 0);
        assert_eq!(pool.0.queue.lock().threads, 0);
        let together = Arc::new(Barrier::new(4));
        for key in 0..3 {
            let together = together.clone();
            pool.run([task(key, move || _ = together.wait())]);
        }
        together.wait();
        assert_eq!(pool.0.queue.lock().threads, 3);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn only_the_pools_own_threads_become_nicer() {
        let niceness = || getpriority_process(None).unwrap();
        let before = niceness();
        let (done, seen) = mpsc::channel();
        let pool = Pool::new("test", 1, 3);
        pool.run([task(0, move || done.send(niceness()).unwrap())]);
        assert_eq!((seen.recv().unwrap(), niceness()), ((before + 3).min(19), before));
    }
}
