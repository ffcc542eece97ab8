//! Decides which leased commits stay on disk. The lease of an evicted commit goes on, and a read
//! computes the commit again.

use std::cmp::Reverse;

use super::run_limits::RunLimits;
use crate::ledger::{ANCHOR_INTERVAL, FOR_EVER, Member, Run, Simulation};
use crate::{Iteration, Ledger};

pub(super) fn is_stored(ledger: &Ledger, sim: &Simulation, iteration: Iteration) -> bool {
    ledger.checkpoints.contains_key(&sim.state(iteration))
}

/// The leased commits that take more room or time than they may. Each of them can be recomputed.
pub(super) fn to_evict(ledger: &Ledger, sim: &Simulation) -> Vec<Iteration> {
    if sim.leases.is_empty() {
        return Vec::new();
    }
    let (limits, newest) = (RunLimits::of(ledger, sim), sim.committed.unwrap_or(0));
    let keeping = sim.leases.iter().filter(|(_, lease)| lease.keeps_copies());
    let (mut held, mut waiting): (Vec<_>, Vec<_>) =
        keeping.map(|(&k, _)| k).partition(|&k| is_stored(ledger, sim, k));
    held.sort_by_cached_key(|&k| {
        Reverse((sim.leases[&k].renewed.max(ledger.checkpoints[&sim.state(k)].since), k))
    });
    if !ledger.runs_of(sim.id).any(|(_, run)| is_out_of_disk(ledger, run)) {
        held.drain(..limits.leases(newest, held.iter().copied()).min(held.len()));
        if sim.definition.retention != FOR_EVER {
            held.sort_by_key(|&k| k >= sim.oldest_due());
            held.drain(..limits.expired_leases(newest, held.iter().copied()));
        }
    }
    held.retain(|&k| ledger.can_recompute(sim, k));
    // A lease with no copies keeps its anchor from expiring. Once it is evicted, it keeps only its span.
    let is_unasked = |k| k < sim.oldest_due() && !sim.leases[&k].wants_replay;
    waiting.retain(|&k| {
        !sim.leases[&k].is_evicted && (is_unasked(k) || must_expire_first(ledger, sim, k))
    });
    held.into_iter().chain(waiting).filter(|k| !sim.forking.contains(k)).collect()
}

/// Whether a reader who waits for this leased commit would keep too many expired anchors, or the room
/// of a new one. They expire first, and the commit is then recomputed from its span.
pub(super) fn must_expire_first(ledger: &Ledger, sim: &Simulation, k: Iteration) -> bool {
    (sim.oldest()..sim.oldest_due()).contains(&k)
        && !is_stored(ledger, sim, k)
        && (k < oldest_awaitable(ledger, sim)
            || ledger.is_hoarding(sim, k)
            || ledger.unreserved_copy_bytes() < sim.commit_bytes().into())
}

/// Whether `run` has iterations left, and full disks prevent it from continuing.
pub(super) fn is_out_of_disk(ledger: &Ledger, run: &Run) -> bool {
    run.done < ledger.goal(run)
        && !ledger.has_machines(2, Member::is_schedulable)
        && ledger.under_disk_pressure()
}

/// The oldest commit that a reader may keep waiting for. A waiting reader keeps expired anchors on
/// disk. Under disk pressure one such anchor is allowed. If fewer than two machines can work, none
/// is.
fn oldest_awaitable(ledger: &Ledger, sim: &Simulation) -> Iteration {
    match (ledger.under_disk_pressure(), ledger.has_machines(2, Member::is_schedulable)) {
        (false, _) => 0,
        (true, true) => sim.oldest_due().saturating_sub(ANCHOR_INTERVAL),
        (true, false) => sim.oldest_due(),
    }
}
