//! What a page of a simulation's history must list.

use stratus_grid::Digest;
use stratus_protocol::ledger::{Ack, CommitRecord, Simulation};
use stratus_protocol::{Iteration, Page};

use crate::World;

impl World {
    /// Whether `page` has every batch from the sequence `from` to its end, and no other. A last
    /// page may lack the newest batches, which its node may not have heard of.
    pub(super) fn lists_batches(
        &self,
        sim: &Simulation,
        from: u64,
        page: &Page<(String, Ack)>,
    ) -> bool {
        let mut all = Vec::from_iter(self.oracle.batches(sim.id).clone());
        all.retain(|(_, ack)| (from..page.next.unwrap_or(u64::MAX)).contains(&ack.sequence));
        all.sort_by_key(|(_, ack)| ack.sequence);
        all.starts_with(&page.items) && (page.next.is_none() || all.len() == page.items.len())
    }

    /// Whether `page` has consecutive commits from `from` on, with the reference's digests.
    pub(super) fn lists_commits(
        &self,
        sim: &Simulation,
        from: Iteration,
        page: &Page<(Iteration, CommitRecord)>,
    ) -> bool {
        let first = from.max(sim.base.iteration);
        let is_right = |((iteration, commit), expected): (&(Iteration, CommitRecord), u64)| {
            let cells = &self.oracle.states[&sim.state(expected)];
            let takes_part = |ack: &&Ack| {
                let first = ack.first_iteration;
                (first..=sim.definition.last_iteration(first)).contains(&expected)
            };
            let mut inputs = self.oracle.batches(sim.id).values().filter(takes_part);
            *iteration == expected
                && commit.summary.digest == Digest::of(&sim.definition.grid, cells)
                && inputs.all(|ack| commit.sequences.contains(&ack.sequence))
        };
        page.items.iter().zip(first..).all(is_right)
            && page.next.is_none_or(|next| next == first + page.items.len() as u64)
    }
}
