//! The consequences of an entry: first commits, finished replays, expiry, and unused checkpoints.
//!
//! They are computed only for the simulations that the entry changed, and for the active ones.

use std::collections::BTreeSet;

use crate::{Iteration, Ledger, Run, SimId, Simulation, StateId};

impl Ledger {
    pub(crate) fn settle(&mut self) {
        self.unsettled().into_iter().for_each(|id| self.expire_predecessors(id));
        let unsettled = self.unsettled();
        let mut owners = unsettled.clone();
        for &id in &unsettled {
            self.runs.remove_if(id, |run| run.replay_to == Some(run.done));
            if self.simulations.contains_key(&id) {
                self.finish_loading(id);
                self.expire(id);
                self.trim_spans(id);
                self.count_unarchived(id);
                self.reserve_records(id);
                owners.extend(self.update_fork_base(id));
            }
            self.review_place_in_queue(id);
            self.mark_settled(id);
        }
        // A later simulation's expiry may have made room, and an idle cluster logs no further entry.
        for &id in &unsettled {
            if self.simulations.get(&id).is_some_and(|sim| self.awaits_quota(sim)) {
                self.reserve_records(id);
                self.mark_settled(id);
            }
        }
        self.allot_checkpoints();
        for id in self.end_leases_for_room() {
            if self.simulations.contains_key(&id) {
                owners.extend(self.update_fork_base(id));
            }
            owners.insert(id);
            self.mark_settled(id);
        }
        self.runs.mark_settled();
        // This comes last, because a new fork may keep a commit that its parent has just released.
        owners.into_iter().for_each(|id| self.drop_unused_checkpoints(id));
    }

    fn mark_settled(&mut self, id: SimId) {
        let is_active = self.simulations.get(&id).is_some_and(|sim| self.has_work(sim));
        self.simulations.mark_settled(id, self.index, is_active);
    }

    /// The simulations that are active, or that the entry being applied has changed so far.
    pub(crate) fn unsettled(&self) -> BTreeSet<SimId> {
        &self.simulations.unsettled() | self.runs.touched()
    }

    /// Whether a simulation has iterations to compute, or waits for copies to be made.
    fn has_work(&self, sim: &Simulation) -> bool {
        let is_due = |run: &Run| run.replay_to.is_some() || run.done < self.goal(run);
        let is_busy = |run: &Run| run.is_prefetching || !run.open.is_empty();
        self.is_all_declared(sim)
            || sim.oldest() < sim.oldest_due()
            || self.runs_of(sim.id).any(|(_, run)| is_due(run) || is_busy(run))
    }

    /// The commits that a simulation keeps on disk.
    fn kept_states(&self, id: SimId) -> BTreeSet<StateId> {
        let Some(sim) = self.simulations.get(&id) else { return BTreeSet::new() };
        let leased = sim.leases.iter().filter(|(_, it)| it.keeps_copies()).map(|(&k, _)| k);
        let passing = leased.chain(self.runs_of(id).map(|(_, run)| run.done));
        sim.durable_commits().chain(sim.committed).chain(passing).map(|k| sim.state(k)).collect()
    }

    /// Updates whether the fork `id` keeps its first commit, which is stored under the id of the
    /// simulation that computed it. Returns that id if the fork has just stopped keeping the
    /// commit.
    fn update_fork_base(&mut self, id: SimId) -> Option<SimId> {
        let base = Some(self.simulations[&id].base).filter(|base| base.sim != id)?;
        if self.kept_states(id).contains(&base) {
            self.fork_bases.insert((base, id));
            return None;
        }
        self.fork_bases.remove(&(base, id)).then_some(base.sim)
    }

    /// Releases a deleted fork's first checkpoint, which is then dropped unless something else
    /// keeps it.
    pub(crate) fn release_fork_base(&mut self, deleted: &Simulation) {
        if self.fork_bases.remove(&(deleted.base, deleted.id)) {
            self.simulations.touch(deleted.base.sim);
        }
    }

    /// Whether a fork keeps `state` as its first commit.
    pub fn is_kept_by_a_fork(&self, state: StateId) -> bool {
        is_fork_base(&self.fork_bases, state)
    }

    fn drop_unused_checkpoints(&mut self, sim: SimId) {
        let (kept, state) = (self.kept_states(sim), |iteration| StateId { sim, iteration });
        let is_unused = |&state: &StateId, _: &mut _| {
            !kept.contains(&state) && !is_fork_base(&self.fork_bases, state)
        };
        for (state, _) in self.checkpoints.extract_if(state(0)..=state(Iteration::MAX), is_unused) {
            self.recomputed.remove(&state);
        }
    }
}

fn is_fork_base(fork_bases: &BTreeSet<(StateId, SimId)>, state: StateId) -> bool {
    fork_bases.range((state, SimId(0))..=(state, SimId(u64::MAX))).next().is_some()
}
