//! How votes are divided among [racks](super::racks), so that a majority outlasts any one.
//!
//! A label has at most two votes, and fewer than half. No [possible rack](super::possible_racks) has
//! over half. Votes also move apart by name until no third of the machines has half, and no quarter
//! has three.

use std::cmp::max_by_key;
use std::collections::BTreeSet;

use itertools::Itertools;
use stratus_planner::{Location, NodeId};

use super::possible_racks::{MIN_RACKS, Outlook, most_in_one_rack, possible_racks};
use super::seats_by_name;
use super::voter_search::{self, Limits};
use crate::{Ledger, Member};

/// Six voters can restart together without two, seven cannot split evenly, and more would slow every
/// entry.
pub(super) const MAX_VOTERS: usize = 7;

/// The most of so many `voters` that a possible rack may have.
pub(super) fn rack_limit(voters: usize) -> usize {
    (voters / 2).max(2)
}

impl Ledger {
    /// How many voters suit the machines with a member that `counts`: one for each, up to seven, as
    /// far as their racks allow.
    pub fn voters_for(&self, counts: impl Fn(&Member) -> bool) -> usize {
        self.seats(self.votes_per_rack(), counts).max(2)
    }

    /// How many voters keep their votes however long they are silent. With two, an entry is on two
    /// disks. With four it is on three, as five machines that `count` promise.
    pub fn min_voters(&self, counts: impl Fn(&Member) -> bool) -> usize {
        if self.has_machines(5, counts) { 4 } else { 2 }
    }

    /// The most votes that one label may have. There is no limit if none keeps every rack below half.
    /// Five machines keep four voters even if a rack then has half, or two lost disks could lose the log.
    pub fn votes_per_rack(&self) -> usize {
        let is_large = self.has_enrolled(5);
        let suits = |&limit: &usize| is_large || 2 * limit < self.seats(limit, |_| true);
        [2, 1].into_iter().find(suits).unwrap_or(MAX_VOTERS)
    }

    fn seats(&self, per_rack: usize, counts: impl Fn(&Member) -> bool) -> usize {
        let mut listed = Vec::from_iter(self.members.iter().filter(|it| counts(it)));
        listed.sort_by_key(|it| !it.is_staying());
        self.fill_seats(&listed, per_rack).len()
    }

    /// The first of `ranked` that may vote together, unless others fill more seats. No label has more
    /// than `per_rack` of them, and no possible rack has most of them.
    pub fn fill_seats(&self, ranked: &[&Member], per_rack: usize) -> Vec<NodeId> {
        let fill = |order: &[&Member]| {
            let most = self.first_voters(order, per_rack, MAX_VOTERS / 2);
            if self.is_lopsided(&most) { self.first_voters(order, per_rack, 2) } else { most }
        };
        let best = fill(ranked);
        if ranked.iter().all(|it| it.location.rack.is_none()) {
            let chosen = Vec::from_iter(best.iter().map(|&it| self.member(it)));
            let better = seats_by_name::improve(&chosen, ranked);
            return better.map_or(best, |voters| voters.iter().map(|it| it.id).collect());
        }
        if best.len() == MAX_VOTERS || ranked.iter().all(|it| it.location.rack.is_some()) {
            return best;
        }
        // A machine with no label takes a seat from every rack that it may be in.
        let mut packed = ranked.to_vec();
        packed.sort_by_key(|it| (!it.is_staying(), it.location.rack.is_none(), it.standing.rank));
        // The order in which `voters_for` counts, so that no ranking fills fewer seats than that.
        let mut listed = ranked.to_vec();
        listed.sort_by_key(|it| (!it.is_staying(), it.id));
        let others = [packed, listed].map(|order| fill(&order));
        let staying = self.count_staying(&others[1]);
        let best = others.into_iter().fold(best, |best, it| max_by_key(it, best, Vec::len));
        self.larger_choice(ranked, per_rack, (best.len(), staying)).unwrap_or(best)
    }

    fn count_staying(&self, nodes: &[NodeId]) -> usize {
        nodes.iter().filter(|&&it| self.member(it).is_staying()).count()
    }

    /// The most of `ranked` that may vote together, if they are more than `chosen` and `staying` of
    /// them stay. With partial labels no order is sure to find them, so they are [searched for](voter_search).
    fn larger_choice(
        &self,
        ranked: &[&Member],
        per_label: usize,
        (chosen, staying): (usize, usize),
    ) -> Option<Vec<NodeId>> {
        let has_labels = ranked.iter().any(|it| it.location.rack.is_some());
        has_labels.then_some(())?;
        let machines = Vec::from_iter(ranked.iter().unique_by(|it| it.machine_id).copied());
        (chosen + 1..=MAX_VOTERS).rev().find_map(|size| {
            let limits = Limits { size, staying, per_label, per_rack: rack_limit(size) };
            voter_search::find(&machines, limits)
        })
    }

    fn first_voters(&self, order: &[&Member], per_label: usize, per_rack: usize) -> Vec<NodeId> {
        let mut voters = Vec::new();
        for member in order {
            if voters.len() < MAX_VOTERS && self.may_vote_beside(member.id, &voters, per_label) {
                voters.push(member.id);
                if self.most_votes(&voters, Outlook::Now) > per_rack {
                    voters.pop();
                }
            }
        }
        voters
    }

    /// Whether one rack may have over two of `voters` and over half, so that its loss would take the log.
    pub fn is_lopsided(&self, voters: &[NodeId]) -> bool {
        self.is_lopsided_in(voters, Outlook::Now)
    }

    /// The first of `free` that may be the third voter of its rack, if just three of `chosen` run,
    /// so that one more failure would stop them. The consensus layer lets such a trio share two votes.
    pub fn third_of_a_rack(&self, chosen: &[NodeId], free: &[NodeId]) -> Option<NodeId> {
        let (running, down): (Vec<_>, Vec<_>) =
            chosen.iter().partition(|&&it| self.member(it).is_alive());
        let mut free =
            free.iter().copied().take_while(|_| running.len() == 3 && chosen.len() < MAX_VOTERS);
        free.find(|&new| {
            !self.shares_machine(new, chosen)
                && down
                    .iter()
                    .any(|&silent| self.has_trio(&[&running[..], &[new, silent]].concat()))
                && (down.len() == 1 || !self.is_lopsided(&[chosen, &[new]].concat()))
        })
    }

    /// Whether `voters` are five, of which just one set of three may be in one rack.
    pub fn has_trio(&self, voters: &[NodeId]) -> bool {
        let members = Vec::from_iter(voters.iter().map(|&it| self.member(it)));
        voters.len() == 5 && Self::racks_among(&members).iter().map(BTreeSet::len).eq([3])
    }

    fn is_lopsided_in(&self, voters: &[NodeId], outlook: Outlook) -> bool {
        self.most_votes(voters, outlook) > rack_limit(voters.len())
    }

    fn most_votes(&self, voters: &[NodeId], outlook: Outlook) -> usize {
        most_in_one_rack(&Vec::from_iter(voters.iter().map(|&it| self.member(it))), outlook)
    }

    /// The names of each three or more machines of `members` that may be in one rack.
    pub fn racks_among(members: &[&Member]) -> BTreeSet<BTreeSet<String>> {
        let names = possible_racks(members, Outlook::Now).map(|rack| {
            let inside = members.iter().filter(|it| rack.contains(it));
            BTreeSet::from_iter(inside.map(|it| it.machine.clone()))
        });
        names.filter(|it| it.len() > 2).collect()
    }

    /// Whether labels count now, and will not once `node` has left.
    pub fn has_the_third_label(&self, node: NodeId) -> bool {
        let others = self.members.iter().filter(|it| it.id != node);
        let labels = BTreeSet::from_iter(others.flat_map(|it| it.location.rack));
        self.member(node).location.rack.is_some() && labels.len() < MIN_RACKS as usize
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
        let changes = changes.filter(|it| !self.is_lopsided(it) || self.is_lopsided(voters));
        changes.min_by_key(|it| self.crowding(it)).filter(|it| self.crowding(it).0 < excess)
    }

    /// By how much half of the voters, and any three, are too close. The last number is least when
    /// they are evenly spaced, which leaves the most room for the cluster to grow.
    fn crowding(&self, voters: &[NodeId]) -> ([u64; 2], u64) {
        let mut members = Vec::from_iter(voters.iter().map(|&it| self.member(it)));
        members.sort_by_key(|it| it.standing.rank);
        let span = |group: &[&Member]| {
            let (first, last) = (&group[0].standing, &group[group.len() - 1].standing);
            let distance = last.rank - first.rank - first.left_between(last, Outlook::Soon);
            u64::from(first.places(distance))
        };
        let is_guessed = |group: &&[&Member]| group.iter().any(|it| it.location.rack.is_none());
        let excess = |count: usize, width: u64| {
            let groups = members.windows(count).filter(is_guessed);
            groups.map(|group| width.saturating_sub(span(group)).pow(2)).sum()
        };
        let (half, width) = (voters.len().div_ceil(2).max(2), u64::from(Location::RACK_WIDTH));
        let closeness = members.windows(2).map(|pair| width * width / (1 + span(pair))).sum();
        ([excess(half, width), excess(3, width * 3 / 4)], closeness)
    }

    /// Whether the ready voters are where `leader` will leave them, as far as racks decide that.
    pub fn are_votes_spread(&self, leader: Option<NodeId>) -> bool {
        let voters = Vec::from_iter(self.ready_voters().map(|it| it.id));
        let has_choice = self.voters_for(Member::is_staying) >= self.min_voters(|_| true);
        let per_rack = if has_choice { self.votes_per_rack() } else { MAX_VOTERS };
        (1..voters.len()).all(|at| self.may_vote_beside(voters[at], &voters[..at], per_rack))
            && !self.can_spread_votes(&voters, leader)
    }

    /// Whether one rack would come to have most of the ready voters in `outlook`, and some can move.
    pub(super) fn must_votes_move(&self, outlook: Outlook) -> bool {
        let voters = Vec::from_iter(self.ready_voters().map(|it| it.id));
        self.is_lopsided_in(&voters, outlook)
            && !self.is_lopsided(&voters)
            && self.can_spread_votes(&voters, None)
    }

    fn can_spread_votes(&self, voters: &[NodeId], leader: Option<NodeId>) -> bool {
        let working = self.members.iter().filter(|it| it.is_schedulable()).map(|it| it.id);
        self.spread_votes(voters, &Vec::from_iter(working), leader).is_some()
    }

    pub(super) fn ready_voters(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|it| it.is_alive() && self.voters.contains(&it.address))
    }
}
