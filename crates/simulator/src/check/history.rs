//! What a page of a simulation's history must list.

use std::ops::Range;

use stratus_grid::Digest;
use stratus_protocol::ledger::{Ack, CommitRecord, Simulation};
use stratus_protocol::{Iteration, Page};

use crate::World;

impl World {
    /// Whether `page` has every batch from the first of `known` to the page's end, and no other. A
    /// last page may lack only batches after `known`, which its node had not yet received.
    pub(super) fn lists_batches(
        &self,
        sim: &Simulation,
        known: Range<u64>,
        page: &Page<(String, Ack)>,
    ) -> bool {
        let mut all = Vec::from_iter(self.oracle.batches(sim.id).clone());
        all.retain(|(_, ack)| (known.start..page.next.unwrap_or(u64::MAX)).contains(&ack.sequence));
        all.sort_by_key(|(_, ack)| ack.sequence);
        let is_excused =
            |(_, ack): &(String, Ack)| page.next.is_none() && ack.sequence >= known.end;
        let as_now =
            |(id, ack): &(String, Ack)| (id.clone(), self.oracle.after_move(sim.id, id, *ack));
        let listed = Vec::from_iter(page.items.iter().map(as_now));
        all.strip_prefix(&listed[..]).is_some_and(|unlisted| unlisted.iter().all(is_excused))
    }

    /// Whether `page` has consecutive commits from the first of `known` on, with the reference's
    /// digests. A last page has all of `known`.
    pub(super) fn lists_commits(
        &self,
        sim: &Simulation,
        known: Range<Iteration>,
        page: &Page<(Iteration, CommitRecord)>,
    ) -> bool {
        let first = known.start.max(sim.base.iteration);
        let is_right = |((iteration, commit), expected): (&(Iteration, CommitRecord), u64)| {
            let cells = &self.oracle.states[&sim.state(expected)];
            let takes_part = |ack: &&Ack| self.oracle.takes_part(sim, ack, expected);
            let mut inputs = self.oracle.batches(sim.id).values().filter(takes_part);
            *iteration == expected
                && commit.summary.digest == Digest::of(&sim.definition.grid, cells)
                && inputs.all(|ack| commit.sequences.contains(&ack.sequence))
        };
        let end = first + page.items.len() as u64;
        page.items.iter().zip(first..).all(is_right)
            && page.next.map_or(end >= known.end, |next| next == end)
    }
}
