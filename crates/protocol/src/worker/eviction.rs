//! Counts the ledger, observations, totals and kernels in the memory pool. The last three can be
//! fetched or computed again, so those of idle simulations are evicted.

use std::collections::{BTreeMap, BTreeSet};

use super::Worker;
use super::settings::{
    EVICTION_SLACK_DIVISOR, IDLE_SIMULATION_TIMEOUT, MAX_EVICTION_PERIOD, MIN_EVICTION_PERIOD,
};
use crate::{Ledger, MemoryUse, Reservation, SimId, Time};

/// The memory that one simulation holds on this node, apart from its blocks.
#[derive(Default)]
pub(super) struct Held {
    pub row_bytes: u64,
    pub totals_bytes: u64,
    workspace_bytes: u64,
}

pub(super) struct Evictor {
    /// When each simulation that holds anything last had an iteration open or prefetched.
    busy_at: BTreeMap<SimId, Time>,
    next_review: Time,
    ledger: Reservation,
    rows: Reservation,
    totals: Reservation,
    kernels: Reservation,
}

impl Evictor {
    pub fn new(cx: &Worker) -> Evictor {
        Evictor {
            busy_at: BTreeMap::new(),
            next_review: Time::ZERO,
            ledger: cx.pool.reservation(MemoryUse::Ledger),
            rows: cx.pool.reservation(MemoryUse::Observations),
            totals: cx.pool.reservation(MemoryUse::Totals),
            kernels: cx.pool.reservation(MemoryUse::Kernels),
        }
    }

    /// Measures what each simulation holds in memory, and evicts what it should not keep. The
    /// worker's tasks must match `ledger`, because a task that outlived its iteration would wait
    /// for ever for evicted rows.
    pub fn review(&mut self, cx: &Worker, ledger: &Ledger) {
        let is_urgent = cx.pool.needs_eviction();
        if is_urgent || cx.rt.now() >= self.next_review {
            // A review visits every simulation's rows. While memory is plentiful, its share of the
            // processor does not grow with their number.
            let is_plentiful = cx.pool.available_bytes() > cx.pool.capacity_bytes() / 2;
            let periods = if is_plentiful { self.busy_at.len().max(1) as u32 } else { 1 };
            self.next_review =
                cx.rt.now() + (MIN_EVICTION_PERIOD * periods).min(MAX_EVICTION_PERIOD);
            self.evict(cx, ledger);
        }
        if is_urgent || cx.pool.needs_eviction() {
            cx.store.shrink_cache();
        }
    }

    fn evict(&mut self, cx: &Worker, ledger: &Ledger) {
        let now = cx.rt.now();
        self.ledger.resize(ledger.memory_bytes());
        for run in cx.observations.runs() {
            cx.observations.retire(ledger, run, |_| true);
        }
        let mut held = cx.observations.held(ledger);
        for (sim, bytes) in cx.kernels.workspace_bytes() {
            held.entry(sim).or_default().workspace_bytes = bytes;
        }
        self.reserve(&held);

        let runs = ledger.active_runs().map(|(_, run)| run);
        let busy = runs.filter(|run| run.is_prefetching || !run.open.is_empty());
        let busy = BTreeSet::from_iter(busy.map(|run| run.sim));
        let priority = |sim: &SimId| ledger.simulations.get(sim).map(|it| it.definition.priority);
        let foremost = busy.iter().filter_map(priority).max();
        let busy_at = |sim| self.busy_at.get(sim).filter(|_| !busy.contains(sim)).copied();
        self.busy_at = held.keys().map(|sim| (*sim, busy_at(sim).unwrap_or(now))).collect();
        let idle = self.busy_at.iter().filter(|(sim, _)| !busy.contains(sim));
        let mut idle = Vec::from_iter(idle.map(|(sim, &since)| (priority(sim), since, *sim)));
        idle.sort_unstable();

        let (pool, capacity) = (&cx.pool, cx.pool.capacity_bytes());
        let has_refused_batch = pool.take_refused_batch();
        for (priority, since, sim) in idle {
            // An idle simulation makes room for the cache only if a busy one has its priority.
            let is_crowded = pool.total_bytes() > capacity - capacity / EVICTION_SLACK_DIVISOR;
            let is_full = pool.available_bytes() == 0 || pool.crowded_bytes(0).is_some();
            let is_in_the_way = is_full || has_refused_batch || is_crowded && foremost >= priority;
            if is_in_the_way || now >= since + IDLE_SIMULATION_TIMEOUT {
                cx.observations.evict(ledger, sim);
                cx.kernels.evict(sim);
                held.remove(&sim);
                self.reserve(&held);
            }
        }
        // If that was not enough, busy simulations lose what only saves them time.
        let mut busy = Vec::from_iter(busy);
        busy.sort_by_key(priority);
        for sim in busy {
            if let Some(own) = held.get_mut(&sim).filter(|_| pool.is_overcommitted()) {
                cx.observations.evict_fixed_totals(ledger, sim);
                cx.kernels.release_workspaces(sim);
                (own.totals_bytes, own.workspace_bytes) = (0, 0);
                self.reserve(&held);
            }
        }
    }

    fn reserve(&mut self, held: &BTreeMap<SimId, Held>) {
        self.rows.resize(held.values().map(|it| it.row_bytes).sum());
        self.totals.resize(held.values().map(|it| it.totals_bytes).sum());
        self.kernels.resize(held.values().map(|it| it.workspace_bytes).sum());
    }
}
