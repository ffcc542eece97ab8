//! Ends what clients have left behind: leases, forks that were never completed, and drafts.
//!
//! Each lasts for a time from when this leader first saw it, so a change of leader only prolongs it.

use std::collections::BTreeMap;

use super::eviction::is_stored;
use super::settings::{DRAFT_TIMEOUT, LEASE_TIMEOUT, WAITER_TIMEOUT};
use crate::ledger::{Decision, Simulation};
use crate::{Index, Iteration, Ledger, SimId, StateId, Time};

#[derive(Default)]
pub(super) struct Lapses {
    /// Each lease's last renewal, and when this leader first saw it.
    leases: BTreeMap<(SimId, Iteration), (Index, Time)>,
    /// When this leader first saw each entry that last added to a draft.
    drafts: BTreeMap<Index, Time>,
    /// Since when each commit that forks wait for has had all its copies.
    copied_for_forks: BTreeMap<StateId, Time>,
}

impl Lapses {
    /// `sims` must include every simulation that has a lease or an unconfirmed draft.
    pub fn review(&mut self, ledger: &Ledger, sims: &[&Simulation], now: Time) -> Vec<Decision> {
        let mut decisions = self.end_abandoned_forks(ledger, sims, now);
        decisions.extend(self.lapse_drafts(sims, now));
        decisions.extend(self.end_leases(ledger, sims, now));
        decisions
    }

    /// When this leader first saw a lease's last renewal.
    pub fn renewed_at(&self, sim: SimId, iteration: Iteration) -> Option<Time> {
        self.leases.get(&(sim, iteration)).map(|&(_, seen_at)| seen_at)
    }

    /// A fork is made as soon as its commit has all its copies. If its client has gone, readers of
    /// that commit would keep it waiting, and every later anchor with it.
    fn end_abandoned_forks(
        &mut self,
        ledger: &Ledger,
        sims: &[&Simulation],
        now: Time,
    ) -> Vec<Decision> {
        let (before, mut decisions) = (std::mem::take(&mut self.copied_for_forks), Vec::new());
        for (sim, &k) in sims.iter().flat_map(|sim| sim.forking.iter().map(move |k| (sim, k))) {
            let state = sim.state(k);
            if ledger.has_copies(state, ledger.copies_wanted()) {
                let since = before.get(&state).copied().unwrap_or(now);
                self.copied_for_forks.insert(state, since);
                let is_over = now >= since + WAITER_TIMEOUT;
                decisions.extend(is_over.then_some(Decision::EndForking(sim.id, k)));
            }
        }
        decisions
    }

    /// A client that is killed cannot drop its pieces, and nobody else may know their id.
    fn lapse_drafts(&mut self, sims: &[&Simulation], now: Time) -> Vec<Decision> {
        let (before, mut decisions) = (std::mem::take(&mut self.drafts), Vec::new());
        for sim in sims {
            for (id, changed_at) in sim.unconfirmed_drafts() {
                let since = before.get(&changed_at).copied().unwrap_or(now);
                self.drafts.insert(changed_at, since);
                let is_over = now >= since + DRAFT_TIMEOUT;
                decisions.extend(is_over.then(|| Decision::LapseDraft(sim.id, id.clone())));
            }
        }
        decisions
    }

    fn end_leases(&mut self, ledger: &Ledger, sims: &[&Simulation], now: Time) -> Vec<Decision> {
        let (before, mut decisions) = (std::mem::take(&mut self.leases), Vec::new());
        for sim in sims {
            for (&k, lease) in &sim.leases {
                let known = before.get(&(sim.id, k)).filter(|it| it.0 == lease.renewed);
                let since = known.map_or(now, |it| it.1);
                self.leases.insert((sim.id, k), (lease.renewed, since));
                let is_awaited_by_fork = sim.forking.contains(&k)
                    && !is_stored(ledger, sim, k)
                    && ledger.check_kept(sim, k).is_ok();
                let is_over = now >= since + LEASE_TIMEOUT && !is_awaited_by_fork;
                // A reader who waits for a replay renews the lease every few seconds.
                let is_deserted = now >= since + WAITER_TIMEOUT
                    && lease.wants_replay
                    && !(is_stored(ledger, sim, k) || sim.forking.contains(&k));
                decisions.extend(is_deserted.then_some(Decision::Evict(sim.id, k)));
                decisions.extend(is_over.then_some(Decision::EndLease(sim.id, k)));
            }
        }
        decisions
    }
}
