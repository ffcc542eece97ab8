//! Idle workspaces, which spare later steps their page faults.
//!
//! No step can ask another kernel for its idle memory. So the idle workspaces of all kernels share
//! one limit, and a workspace that does not fit in it is freed when its step ends.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};

static IDLE_BYTES: AtomicUsize = AtomicUsize::new(0);
static MAX_IDLE_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);

/// Sets the most memory that the idle workspaces of this process may take together.
pub fn limit_idle_workspaces(bytes: usize) {
    MAX_IDLE_BYTES.store(bytes, Relaxed);
}

/// One kernel's idle workspaces: at most one for each thread that has been in a step at the same
/// time.
pub(super) struct Pool<T>(Mutex<Vec<(T, Charge)>>);

/// A part of `IDLE_BYTES`, which is given back on drop.
struct Charge(usize);

impl<T> Default for Pool<T> {
    fn default() -> Self {
        Pool(Mutex::default())
    }
}

impl<T> Pool<T> {
    pub fn take(&self) -> Option<T> {
        self.lock().pop().map(|(workspace, _)| workspace)
    }

    /// Keeps a workspace for reuse, if it fits. Its step must have succeeded, which leaves its
    /// totals cleared.
    pub fn put(&self, bytes: usize, workspace: T) {
        let (total, charge) = (IDLE_BYTES.fetch_add(bytes, Relaxed) + bytes, Charge(bytes));
        if total <= MAX_IDLE_BYTES.load(Relaxed) {
            self.lock().push((workspace, charge));
        }
    }

    pub fn bytes(&self) -> usize {
        self.lock().iter().map(|(_, charge)| charge.0).sum()
    }

    pub fn clear(&self) {
        self.lock().clear();
    }

    fn lock(&self) -> MutexGuard<'_, Vec<(T, Charge)>> {
        self.0.lock().expect("nothing panics while it holds the lock")
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        IDLE_BYTES.fetch_sub(self.0, Relaxed);
    }
}
