//! How votes are divided among [racks](super::racks), so that a majority outlasts any one.
//!
//! A labelled rack has at most two votes, and fewer than half. Without labels every seat is filled,
//! and votes move apart by name until no third of the machines has half, and no quarter has three.

use std::collections::{BTreeMap, BTreeSet};

use stratus_planner::{Location, NodeId};

use crate::{Ledger, Member};

/// Six voters can restart together without two, seven cannot split evenly, and more would slow every
/// entry.
const MAX_VOTERS: usize = 7;

impl Ledger {
    /// How many voters suit the machines with a member that `counts`: one for each, up to seven, as
    /// far as their racks allow.
    pub fn voters_for(&self, counts: impl Fn(&Member) -> bool) -> usize {
        self.seats(self.votes_per_rack(), counts).max(2)
    }

    /// How many voters keep their votes however long they are silent. With two, an entry is on two
    /// disks. With four it is on three, as five machines that `count` promise if their racks allow.
    pub fn min_voters(&self, counts: impl Fn(&Member) -> bool) -> usize {
        if self.has_machines(5, counts) && self.voters_for(|_| true) >= 4 { 4 } else { 2 }
    }

    /// The most votes that one label may have. There is no limit if none keeps every rack below half.
    /// Five machines keep four voters even if a rack then has half, or two lost disks could lose the log.
    pub fn votes_per_rack(&self) -> usize {
        let seats = |limit| self.seats(limit, Member::counts_toward_size);
        let is_large = self.has_machines(5, Member::counts_toward_size);
        let suits = |&limit: &usize| 2 * limit < seats(limit) || is_large && seats(limit) >= 4;
        [2, 1].into_iter().find(suits).unwrap_or(MAX_VOTERS)
    }

    fn seats(&self, per_rack: usize, counts: impl Fn(&Member) -> bool) -> usize {
        let (mut machines, mut racks) = (BTreeSet::new(), BTreeMap::new());
        let mut has_room =
            |rack| *racks.entry(rack).and_modify(|n| *n += 1).or_insert(0) < per_rack;
        let firsts = self.members.iter().filter(|it| counts(it) && machines.insert(it.machine_id));
        firsts.filter(|it| it.location.rack.is_none_or(&mut has_room)).take(MAX_VOTERS).count()
    }

    /// Whether the machine of `node` has none of `voters`, and its rack fewer than `per_rack`.
    pub fn may_vote_beside(&self, node: NodeId, voters: &[NodeId], per_rack: usize) -> bool {
        let location = self.member(node).location;
        let neighbours =
            voters.iter().filter(|&&it| self.member(it).location.shares_rack(location));
        !self.shares_machine(node, voters) && neighbours.count() < per_rack
    }

    /// `voters` with one of them replaced from `free`, if that leaves them less crowded by name. The
    /// `leader` stays.
    pub fn spread_votes(
        &self,
        voters: &[NodeId],
        free: &[NodeId],
        leader: Option<NodeId>,
    ) -> Option<Vec<NodeId>> {
        let (excess, _) = Some(self.crowding(voters)).filter(|&(excess, _)| excess != [0; 2])?;
        let per_rack = self.votes_per_rack();
        let changes = voters.iter().filter(|&&old| Some(old) != leader).flat_map(|old| {
            let rest = Vec::from_iter(voters.iter().copied().filter(|it| it != old));
            let allowed = free.iter().filter(|&&new| self.may_vote_beside(new, &rest, per_rack));
            Vec::from_iter(allowed.map(|&new| [&rest[..], &[new]].concat()))
        });
        changes.min_by_key(|it| self.crowding(it)).filter(|it| self.crowding(it).0 < excess)
    }

    /// By how much half of the voters, and any three, are too close. The last number is least when
    /// they are evenly spaced, which leaves the most room for the cluster to grow.
    fn crowding(&self, voters: &[NodeId]) -> ([u64; 2], u64) {
        let mut locations = Vec::from_iter(voters.iter().map(|&it| self.member(it).location));
        locations.sort_by_key(|it| it.place);
        let span = |group: &[Location]| u64::from(group[group.len() - 1].place - group[0].place);
        let is_guessed = |group: &&[Location]| group.iter().any(|it| it.rack.is_none());
        let excess = |count: usize, width: u64| {
            let groups = locations.windows(count).filter(is_guessed);
            groups.map(|group| width.saturating_sub(span(group)).pow(2)).sum()
        };
        let (half, width) = (voters.len().div_ceil(2).max(2), u64::from(Location::RACK_WIDTH));
        let closeness = locations.windows(2).map(|pair| width * width / (1 + span(pair))).sum();
        ([excess(half, width), excess(3, width * 3 / 4)], closeness)
    }

    /// Whether the ready voters are where `leader` will leave them, as far as racks decide that.
    pub fn are_votes_spread(&self, leader: Option<NodeId>) -> bool {
        let voters = Vec::from_iter(self.ready_voters().map(|it| it.id));
        let working = self.members.iter().filter(|it| it.is_schedulable()).map(|it| it.id);
        let has_choice = self.voters_for(Member::is_staying) >= self.min_voters(|_| true);
        let per_rack = if has_choice { self.votes_per_rack() } else { MAX_VOTERS };
        (1..voters.len()).all(|at| self.may_vote_beside(voters[at], &voters[..at], per_rack))
            && self.spread_votes(&voters, &Vec::from_iter(working), leader).is_none()
    }

    pub(super) fn ready_voters(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|it| it.is_alive() && self.voters.contains(&it.address))
    }
}
