//! A node's memory pool: the one account of its `--memory`.
//!
//! Whatever holds much memory keeps a [`Reservation`] for it, as in DataFusion's and Velox's pools.
//! The pool itself frees nothing. Each holder reads it, and acts on its own values:
//!
//! - Caches shrink to what the other uses leave (`storage/cache.rs`, `worker/eviction.rs`).
//!   Whoever makes the pool grow asks for that at once, so the pool does not wait for a timer.
//! - Requests, loads from the disk and steps reserve before they allocate, and wait while they do
//!   not fit (`Context::admit`, `storage/load_queue.rs`, and the scheduler of the driver). One of
//!   each kind may always go, and none waits for another while it holds memory.
//! - Steps and copies wait for the disk when writes pass their share (`worker/attempts.rs`, `worker/copy.rs`).
//! - A run's states and observations cannot wait on one node, because its neighbours would wait
//!   too. The leader admits only the runs that fit the pools (`coordinator/admission.rs`).
//!   A run waits only for the requests that have borrowed its memory (`loans.rs`).

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ledger::{WRITE_MEMORY_DIVISOR, large_step_room_bytes, pool_bytes, small_step_bytes};
use crate::loans::{Loan, Loans};
use crate::settings::{
    EVICTION_STEP_DIVISOR, HALO_MEMORY_DIVISOR, HTTP_MEMORY_DIVISOR, LOAD_MEMORY_DIVISOR,
    MIN_EVICTION_STEP_BYTES, MIN_LOAD_BYTES, PASS_MEMORY_DIVISOR, PROCESS_BYTES,
    REQUEST_MEMORY_DIVISOR, RESPONSE_MEMORY_DIVISOR, SMALL_NODE_BYTES, UNCHARGED_DIVISOR,
    UNCHARGED_HEADROOM_DIVISOR,
};

/// What memory is used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryUse {
    /// Blocks and parcels that runs are using.
    States,
    /// The sorted rows of this node's blocks.
    Observations,
    /// Shards' totals, and the totals that are the same in every iteration.
    Totals,
    /// Compiled models, and their idle workspaces.
    Kernels,
    /// The workspaces of the steps that are running or paused.
    Steps,
    /// Records that are being flushed or copied.
    Writes,
    /// Chains and parcels that are being read from the disk and decoded.
    Loads,
    /// Clients' requests that are being served, and cones.
    Requests,
    /// Requests that bring input to a simulation with a priority above 0.
    PriorityInput,
    /// The bodies of HTTP requests and responses.
    Http,
    /// Large requests and responses that this node passes around a failed link.
    Forwarded,
    /// Earlier iterations of halos, for the codec.
    Halos,
    /// Earlier iterations of blocks for the codec, and recently used blocks and parcels.
    Cache,
    /// The child processes that compile models and decode tables.
    Helpers,
    /// The simulations' metadata in this node's replica of the ledger.
    Ledger,
    /// Resident memory that has no reservation, such as messages in transit. It is measured when
    /// the node comes close to its limit.
    Other,
    /// Cells that other nodes have asked for on behalf of readers, until they have been sent.
    Responses,
    /// States and batches on their way to or from the archive.
    Archive,
    /// The tiles of products that are being computed or were used lately, and their kernels.
    Products,
}

impl MemoryUse {
    /// Every use, with its name in the status and the metrics.
    const NAMES: [(MemoryUse, &str); 19] = [
        (MemoryUse::States, "states"),
        (MemoryUse::Observations, "observations"),
        (MemoryUse::Totals, "totals"),
        (MemoryUse::Kernels, "kernels"),
        (MemoryUse::Steps, "steps"),
        (MemoryUse::Writes, "writes"),
        (MemoryUse::Loads, "loads"),
        (MemoryUse::Requests, "requests"),
        (MemoryUse::PriorityInput, "priority_input"),
        (MemoryUse::Http, "http"),
        (MemoryUse::Forwarded, "forwarded"),
        (MemoryUse::Halos, "halos"),
        (MemoryUse::Cache, "cache"),
        (MemoryUse::Helpers, "helpers"),
        (MemoryUse::Ledger, "ledger"),
        (MemoryUse::Other, "other"),
        (MemoryUse::Responses, "responses"),
        (MemoryUse::Archive, "archive"),
        (MemoryUse::Products, "products"),
    ];
}

/// The account of one node's memory. Any thread may use it.
#[derive(Debug)]
pub struct MemoryPool {
    limit_bytes: u64,
    used: [AtomicU64; MemoryUse::NAMES.len()],
    resident_bytes: AtomicU64,
    /// What all uses had reserved after the last eviction.
    evicted_to_bytes: AtomicU64,
    /// The part of that which was the cache.
    cache_left_bytes: AtomicU64,
    /// How many evictions have ended.
    evictions: AtomicU64,
    /// The part of the cache that the next records are coded against.
    history_bytes: AtomicU64,
    /// Whether a step that would be crowded out waits for an eviction.
    is_eviction_due: AtomicBool,
    /// Whether a request has lacked room beside the runs, since the last review of that.
    has_refused_batch: AtomicBool,
    /// The highest priority of such a request since the last report.
    room_wanted: Mutex<Option<i32>>,
    pub(crate) loans: Loans,
    wake_node: OnceLock<Callback<()>>,
    unfinished_gauge: OnceLock<Callback<u64>>,
    page_releaser: OnceLock<Callback<()>>,
}

/// A function of the driver.
struct Callback<T>(Box<dyn Fn() -> T + Send + Sync>);

impl<T> std::fmt::Debug for Callback<T> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Callback")
    }
}

/// Memory that is counted against a pool until this is dropped.
#[derive(Debug)]
pub struct Reservation {
    pool: Arc<MemoryPool>,
    memory_use: MemoryUse,
    bytes: u64,
    loan: Option<Loan>,
}

/// A pool's figures at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryUsage {
    used: [u64; MemoryUse::NAMES.len()],
    /// The resident memory of the node and its helper processes. It includes freed pages that the
    /// allocator keeps for reuse.
    pub resident_bytes: u64,
}

impl MemoryPool {
    /// A pool for a node that may use `limit_bytes`.
    pub fn new(limit_bytes: u64) -> Arc<MemoryPool> {
        let (used, resident_bytes, evicted_to_bytes, is_eviction_due, wake_node) =
            Default::default();
        Arc::new(MemoryPool {
            limit_bytes,
            used,
            resident_bytes,
            evicted_to_bytes,
            cache_left_bytes: AtomicU64::new(0),
            evictions: AtomicU64::new(0),
            history_bytes: AtomicU64::new(0),
            is_eviction_due,
            has_refused_batch: AtomicBool::new(false),
            room_wanted: Mutex::new(None),
            loans: Loans::default(),
            wake_node,
            unfinished_gauge: OnceLock::new(),
            page_releaser: OnceLock::new(),
        })
    }

    /// The node's `--memory`.
    pub fn limit_bytes(&self) -> u64 {
        self.limit_bytes
    }

    /// What all uses together may take. The rest of the limit is headroom.
    pub fn capacity_bytes(&self) -> u64 {
        pool_bytes(self.limit_bytes)
    }

    /// The most that one use may take.
    pub fn max_bytes(&self, memory_use: MemoryUse) -> u64 {
        match memory_use {
            MemoryUse::Requests | MemoryUse::PriorityInput | MemoryUse::Archive => {
                self.limit_bytes / REQUEST_MEMORY_DIVISOR
            }
            MemoryUse::Responses => self.limit_bytes / RESPONSE_MEMORY_DIVISOR,
            MemoryUse::Http => self.limit_bytes / HTTP_MEMORY_DIVISOR,
            MemoryUse::Halos => self.limit_bytes / HALO_MEMORY_DIVISOR,
            // The rest of what is free is for the new states, which cannot wait. Records that took
            // the place of the history would make the next records larger still.
            MemoryUse::Writes => {
                let free = self.available_bytes().saturating_sub(self.history_bytes.load(Relaxed));
                (free / 2).max(self.limit_bytes / WRITE_MEMORY_DIVISOR)
            }
            MemoryUse::Loads | MemoryUse::Forwarded | MemoryUse::Products => {
                (self.limit_bytes / LOAD_MEMORY_DIVISOR).max(MIN_LOAD_BYTES)
            }
            _ => self.capacity_bytes(),
        }
    }

    /// What the bodies of all HTTP requests may take, and likewise those of all responses.
    pub fn max_body_bytes(&self) -> usize {
        self.max_bytes(MemoryUse::Http) as usize / 2
    }

    /// What one pass over a block's chain may take. It can pass the share of the loads, as far as
    /// the process itself leaves a headroom for that.
    pub fn max_pass_bytes(&self) -> u64 {
        let spare = self.limit_bytes.saturating_sub(PROCESS_BYTES) / PASS_MEMORY_DIVISOR;
        spare.max(self.max_bytes(MemoryUse::Loads))
    }

    /// What one use has reserved.
    pub fn used_bytes(&self, memory_use: MemoryUse) -> u64 {
        self.used[memory_use as usize].load(Relaxed)
    }

    /// Whether one use has more than it [may take](Self::max_bytes).
    pub fn is_over_share(&self, memory_use: MemoryUse) -> bool {
        self.used_bytes(memory_use) > self.max_bytes(memory_use)
    }

    /// What all uses have reserved.
    pub fn total_bytes(&self) -> u64 {
        self.used.iter().map(|used| used.load(Relaxed)).sum()
    }

    /// What could be reserved if the cache were emptied.
    pub fn available_bytes(&self) -> u64 {
        self.capacity_bytes().saturating_sub(self.needed_bytes())
    }

    /// Whether half of the headroom would be in use even if the cache were emptied.
    pub fn is_overcommitted(&self) -> bool {
        self.needed_bytes() > self.capacity_bytes().midpoint(self.limit_bytes)
    }

    /// What the runs and their steps have reserved, if that is too much for a large step to go on.
    /// Beside as little as the headroom covers, a step may take the whole pool.
    /// `compiler_bytes` count as a step.
    pub fn crowded_bytes(&self, compiler_bytes: u64) -> Option<u64> {
        let bytes = self.run_bytes() + self.used_bytes(MemoryUse::Steps) + compiler_bytes;
        let has_runs = self.run_bytes() > small_step_bytes(self.limit_bytes);
        (has_runs && bytes > large_step_room_bytes(self.limit_bytes)).then_some(bytes)
    }

    /// What the runs have reserved, apart from their steps and writes.
    pub(crate) fn run_bytes(&self) -> u64 {
        use MemoryUse::{Kernels, Observations, States, Totals};
        [States, Observations, Totals, Kernels].map(|it| self.used_bytes(it)).iter().sum()
    }

    pub(crate) fn needed_bytes(&self) -> u64 {
        self.total_bytes().saturating_sub(self.used_bytes(MemoryUse::Cache))
    }

    /// Whether the pool has grown past its capacity by enough that the caches must shrink now.
    pub fn needs_eviction(&self) -> bool {
        // Memory that other uses have given up since the last eviction is not the cache's to take.
        let kept_bytes = self.needed_bytes() + self.cache_left_bytes.load(Relaxed);
        let floor = self.capacity_bytes().max(self.evicted_to_bytes.load(Relaxed).min(kept_bytes));
        self.is_eviction_due.load(Relaxed)
            || self.total_bytes() > floor + self.eviction_step_bytes()
    }

    /// Whether the cache is what keeps the pool well above its capacity.
    pub fn is_overfilled_by_cache(&self) -> bool {
        let floor = self.capacity_bytes().max(self.needed_bytes());
        self.total_bytes() > floor + self.eviction_step_bytes()
    }

    fn eviction_step_bytes(&self) -> u64 {
        (self.capacity_bytes() / EVICTION_STEP_DIVISOR).max(MIN_EVICTION_STEP_BYTES)
    }

    /// Makes an eviction needed, however little the pool has grown.
    pub fn make_eviction_due(&self) {
        self.is_eviction_due.store(true, Relaxed);
    }

    /// Records that runs have left no room for a request. Idle simulations then give up their rows,
    /// and the leader has the runs of up to this `priority` yield (`coordinator/request_turns.rs`).
    pub fn ask_for_room(&self, priority: Option<i32>) {
        self.has_refused_batch.store(true, Relaxed);
        let mut wanted = self.room_wanted.lock().expect("a panic stops the node");
        *wanted = priority.max(*wanted);
    }

    /// The highest priority that has asked for room since this was last called.
    pub(crate) fn take_room_wanted(&self) -> Option<i32> {
        self.room_wanted.lock().expect("a panic stops the node").take()
    }

    /// Whether a batch has been refused since this was last called.
    pub fn take_refused_batch(&self) -> bool {
        self.has_refused_batch.swap(false, Relaxed)
    }

    /// Records that the caches have shrunk as far as they can.
    pub fn note_eviction(&self) {
        self.evicted_to_bytes.store(self.total_bytes(), Relaxed);
        self.cache_left_bytes.store(self.used_bytes(MemoryUse::Cache), Relaxed);
        self.is_eviction_due.store(false, Relaxed);
        self.evictions.fetch_add(1, Relaxed);
    }

    /// How many evictions have ended.
    pub fn evictions(&self) -> u64 {
        self.evictions.load(Relaxed)
    }

    /// Records how much of the cache holds earlier states for the codec.
    pub fn set_history(&self, bytes: u64) {
        self.history_bytes.store(bytes, Relaxed);
    }

    /// Sets how other threads give the node an [`Event::MemoryShort`](crate::Event::MemoryShort).
    pub fn set_waker(&self, wake: impl Fn() + Send + Sync + 'static) {
        self.wake_node.get_or_init(|| Callback(Box::new(wake)));
    }

    /// Sets what [`Self::release_pages_for_helpers`] calls.
    pub fn set_page_releaser(&self, release: impl Fn() + Send + Sync + 'static) {
        self.page_releaser.get_or_init(|| Callback(Box::new(release)));
    }

    /// Has the allocator release its free pages, if the helpers' reservations do not fit beside
    /// them. Another process cannot reuse those pages.
    pub fn release_pages_for_helpers(&self) {
        self.page_releaser.get().into_iter().for_each(|release| release.0());
    }

    /// Sets how to measure [`Self::unfinished_bytes`].
    pub fn set_unfinished_gauge(&self, gauge: impl Fn() -> u64 + Send + Sync + 'static) {
        self.unfinished_gauge.get_or_init(|| Callback(Box::new(gauge)));
    }

    /// The size of the other nodes' large requests that have only partly arrived.
    pub fn unfinished_bytes(&self) -> u64 {
        self.unfinished_gauge.get().map_or(0, |gauge| gauge.0())
    }

    /// Asks the node, from another thread, to shrink its caches if they must. Returns whether it
    /// asked.
    pub fn request_eviction(&self) -> bool {
        self.wake_node.get().filter(|_| self.needs_eviction()).map(|wake| wake.0()).is_some()
    }

    /// An empty reservation.
    pub fn reservation(self: &Arc<Self>, memory_use: MemoryUse) -> Reservation {
        Reservation { pool: self.clone(), memory_use, bytes: 0, loan: None }
    }

    /// A reservation of `bytes`, if [`Reservation::try_resize`] allows it.
    pub fn try_reserve(self: &Arc<Self>, memory_use: MemoryUse, bytes: u64) -> Option<Reservation> {
        let mut reservation = self.reservation(memory_use);
        reservation.try_resize(bytes).then_some(reservation)
    }

    /// Records the node's resident memory. Whatever has no reservation is charged to
    /// [`MemoryUse::Other`], so that the caches make room for it. Unless the allocator has just
    /// released its free pages, `free_bytes` estimates them, and the charge can only fall.
    pub fn set_resident(&self, bytes: u64, free_bytes: Option<u64>) {
        self.resident_bytes.store(bytes, Relaxed);
        let before = self.used_bytes(MemoryUse::Other);
        let known = self.total_bytes().saturating_sub(before) + free_bytes.unwrap_or(0);
        let unreserved = bytes.saturating_sub(known);
        let covered = self.limit_bytes.saturating_sub(SMALL_NODE_BYTES) / UNCHARGED_DIVISOR;
        let most_covered = (self.limit_bytes - self.capacity_bytes()) / UNCHARGED_HEADROOM_DIVISOR;
        let unreserved = unreserved.saturating_sub(covered.min(most_covered));
        let other = if free_bytes.is_some() { unreserved.min(before) } else { unreserved };
        self.used[MemoryUse::Other as usize].store(other, Relaxed);
    }

    /// The figures for the status and the metrics.
    pub fn usage(&self) -> MemoryUsage {
        MemoryUsage {
            used: self.used.each_ref().map(|used| used.load(Relaxed)),
            resident_bytes: self.resident_bytes.load(Relaxed),
        }
    }
}

impl Reservation {
    /// The reservation's size.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Counts `bytes` for as long as anything holds them: a cache, a write or a response.
    pub fn attach(mut self, bytes: Bytes) -> Bytes {
        struct Counted(Bytes, #[expect(dead_code, reason = "held for its drop")] Reservation);
        impl AsRef<[u8]> for Counted {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        self.resize(bytes.len() as u64);
        Bytes::from_owner(Counted(bytes, self))
    }

    /// Sets the size if the growth fits both the pool and the use's share of it. A use's only
    /// reservation may always grow, so that no use can stop another for good.
    pub fn try_resize(&mut self, bytes: u64) -> bool {
        let (pool, memory_use) = (&self.pool, self.memory_use);
        let (used, more) = (pool.used_bytes(memory_use), bytes.saturating_sub(self.bytes));
        let fits = used + more <= pool.max_bytes(memory_use)
            && (memory_use == MemoryUse::PriorityInput || more <= pool.available_bytes());
        let is_granted = used == self.bytes || more == 0 || fits;
        if is_granted {
            self.resize(bytes);
        }
        is_granted
    }

    /// As [`Self::try_resize`], for work that waits for no run. Beyond what the headroom covers, it
    /// takes a [`Loan`]. If the runs leave no room for that, those of up to `priority` must yield.
    pub fn try_borrow(&mut self, bytes: u64, priority: i32) -> bool {
        let needs_loan = self.pool.needs_loan(bytes);
        if needs_loan && bytes > self.bytes && !self.pool.can_lend(bytes - self.bytes) {
            self.pool.ask_for_room(Some(priority));
            return false;
        }
        let is_granted = self.try_resize(bytes);
        if is_granted {
            self.loan = needs_loan.then(|| self.pool.lend());
        }
        is_granted
    }

    /// Sets the size, whether or not it fits.
    pub fn resize(&mut self, bytes: u64) {
        let change = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
        self.pool.used[self.memory_use as usize].fetch_add(change, Relaxed);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
    }
}

impl MemoryUsage {
    /// What clients' requests and their bodies have reserved.
    pub(crate) fn request_bytes(&self) -> u64 {
        use MemoryUse::{Http, PriorityInput, Requests};
        [Http, PriorityInput, Requests].map(|it| self.used[it as usize]).iter().sum()
    }

    /// The name of each use, and the bytes that it has reserved.
    pub fn by_use(&self) -> impl Iterator<Item = (&'static str, u64)> {
        MemoryUse::NAMES.iter().map(|&(memory_use, name)| (name, self.used[memory_use as usize]))
    }
}

#[cfg(test)]
mod tests {
    use super::MemoryUse::*;
    use super::*;

    #[test]
    fn requests_displace_the_cache_but_not_the_runs() {
        let pool = MemoryPool::new(800);
        let (mut cache, mut states) = (pool.reservation(Cache), pool.reservation(States));
        cache.resize(600);
        let _held = [40, 40].map(|bytes| pool.try_reserve(Requests, bytes).unwrap());
        assert!(pool.try_reserve(Requests, 21).is_none());
        states.resize(510);
        assert!(pool.try_reserve(Requests, 11).is_none());
        let _input = [50, 50].map(|bytes| pool.try_reserve(PriorityInput, bytes).unwrap());
        drop(states);
        assert!(pool.try_reserve(Requests, 11).is_some());
    }

    #[test]
    fn resident_memory_without_a_reservation_is_charged_unless_it_may_be_free_pages() {
        let pool = MemoryPool::new(800);
        let _states = pool.try_reserve(States, 100);
        let measurements = [(700, true), (400, false), (700, true), (150, true)];
        let available = measurements.map(|(bytes, includes_free_pages)| {
            pool.set_resident(bytes, bool::then_some(includes_free_pages, 0));
            pool.available_bytes()
        });
        assert_eq!(available, [500, 200, 200, 450]);
    }

    #[test]
    fn a_charge_ends_when_its_memory_is_freed_although_the_pages_stay_resident() {
        let pool = MemoryPool::new(1000);
        pool.set_resident(600, None);
        pool.set_resident(600, Some(400));
        assert_eq!(pool.used_bytes(MemoryUse::Other), 200);
    }

    #[test]
    fn the_cache_does_not_grow_into_what_an_overfull_pool_has_given_up() {
        let pool = MemoryPool::new(128 << 20);
        let (mut cache, mut states) = (pool.reservation(Cache), pool.reservation(States));
        states.resize(120 << 20);
        pool.note_eviction();
        assert!(!pool.needs_eviction());
        states.resize(90 << 20);
        cache.resize(20 << 20);
        assert!(pool.needs_eviction());
    }

    #[test]
    fn records_may_not_take_the_place_of_the_history() {
        let pool = MemoryPool::new(3200);
        let mut cache = pool.reservation(MemoryUse::Cache);
        cache.resize(pool.capacity_bytes());
        assert_eq!(pool.max_bytes(MemoryUse::Writes), cache.bytes() / 2);
        pool.set_history(cache.bytes());
        assert_eq!(pool.max_bytes(MemoryUse::Writes), 3200 / WRITE_MEMORY_DIVISOR);
    }
}
