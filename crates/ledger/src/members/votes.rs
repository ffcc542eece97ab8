//! How votes are divided among [racks](super::racks), so that a majority outlasts any one.
//!
//! A label has at most two votes, and fewer than half. No [possible rack](super::possible_racks) has
//! over half. Votes also move apart by name until no third of the machines has half, and no quarter
//! has three. [Two rooms](super::rooms) with no third place have a rule of their own.

use std::collections::BTreeSet;

use stratus_planner::{Location, NodeId};

use super::possible_racks::{MIN_RACKS, Outlook, possible_racks};
use super::rooms::{MAX_ROOM_VOTES, count_racks};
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
        if self.has_voting_machines(5, counts) { 4 } else { 2 }
    }

    /// The most votes that one label may have. There is no limit if none keeps every rack below half.
    /// Five machines keep four voters even if a rack then has half, or two lost disks could lose the log.
    pub fn votes_per_rack(&self) -> usize {
        if self.lacks_a_third_place() {
            return MAX_ROOM_VOTES;
        }
        let is_large =
            self.has_voting_machines(5, |it| it.is_witness || self.counts_toward_size(it));
        let suits = |&limit: &usize| is_large || 2 * limit < self.seats(limit, |_| true);
        [2, 1].into_iter().find(suits).unwrap_or(MAX_VOTERS)
    }

    fn seats(&self, per_rack: usize, counts: impl Fn(&Member) -> bool) -> usize {
        let mut listed = Vec::from_iter(self.members.iter().filter(|it| counts(it)));
        listed.sort_by_key(|it| (!it.may_vote(), !it.is_witness, it.standing.rank));
        self.fill_seats(&listed, per_rack).len()
    }

    /// The first of `ranked` that may vote together, unless others are [better](super::seats_by_name). No
    /// label has more than `per_rack` of them, and no possible rack has most of them.
    pub fn fill_seats(&self, ranked: &[&Member], per_rack: usize) -> Vec<NodeId> {
        if self.lacks_a_third_place() {
            return self.first_voters(ranked, per_rack, MAX_VOTERS);
        }
        let mut first = self.first_voters(ranked, per_rack, MAX_VOTERS / 2);
        if self.is_lopsided(&first) {
            first = self.first_voters(ranked, per_rack, 2);
        }
        // Labelled racks do not overlap, so no other order fills more seats.
        if self.do_labels_count() {
            return first;
        }
        self.better_voters_by_name(&first, ranked).unwrap_or(first)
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
    /// One of two rooms may.
    pub fn is_lopsided(&self, voters: &[NodeId]) -> bool {
        self.is_lopsided_in(voters, Outlook::Now)
    }

    /// The first of `free` that may be the third voter of its rack, if just three of `chosen` run,
    /// so that one more failure would stop them. The consensus layer lets such a trio share two votes.
    pub fn third_of_a_rack(&self, chosen: &[NodeId], free: &[NodeId]) -> Option<NodeId> {
        let (running, down): (Vec<_>, Vec<_>) =
            chosen.iter().partition(|&&it| self.member(it).is_alive());
        let is_needed =
            running.len() == 3 && chosen.len() < MAX_VOTERS && !self.lacks_a_third_place();
        let mut free = free.iter().copied().take_while(|_| is_needed);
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
        self.most_votes(voters, outlook) > rack_limit(voters.len()) && !self.lacks_a_third_place()
    }

    fn most_votes(&self, voters: &[NodeId], outlook: Outlook) -> usize {
        self.most_in_one_rack(&Vec::from_iter(voters.iter().map(|&it| self.member(it))), outlook)
    }

    /// The names of each three or more machines of `members` that may be in one rack.
    pub fn racks_among(members: &[&Member]) -> BTreeSet<BTreeSet<String>> {
        let names = possible_racks(members, Outlook::Now).map(|rack| {
            let inside = members.iter().filter(|it| rack.contains(it));
            BTreeSet::from_iter(inside.map(|it| it.machine.clone()))
        });
        names.filter(|it| it.len() > 2).collect()
    }

    /// Whether labels divide the votes among three places or more, and will not once `node` has left.
    pub fn has_the_third_label(&self, node: NodeId) -> bool {
        let others = self.members.iter().filter(|it| it.id != node);
        let own = self.member(node);
        own.location.rack.is_some()
            && (self.do_labels_count() || !own.is_witness)
            && !self.lacks_a_third_place()
            && count_racks(others) < MIN_RACKS as usize
    }

    /// Whether the machine of `node` has none of `voters`, and its rack fewer than `per_rack`.
    pub fn may_vote_beside(&self, node: NodeId, voters: &[NodeId], per_rack: usize) -> bool {
        let location = self.member(node).location;
        let neighbours =
            voters.iter().filter(|&&it| self.member(it).location.shares_rack(location));
        !self.shares_machine(node, voters) && neighbours.count() < per_rack
    }

    /// `voters` with one of them replaced from `free`, if that leaves them less crowded by name. The
    /// `leader` stays, and so do witnesses.
    pub fn spread_votes(
        &self,
        voters: &[NodeId],
        free: &[NodeId],
        leader: Option<NodeId>,
    ) -> Option<Vec<NodeId>> {
        let (excess, _) = Some(self.crowding(voters)).filter(|&(excess, _)| excess != [0; 2])?;
        let per_rack = self.votes_per_rack();
        let may_go = |&&old: &&NodeId| Some(old) != leader && !self.member(old).is_witness;
        let changes = voters.iter().filter(may_go).flat_map(|old| {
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
        members.retain(|it| !it.is_witness);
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
        let has_choice = self.voters_for(Member::may_vote) >= self.min_voters(|_| true);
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
