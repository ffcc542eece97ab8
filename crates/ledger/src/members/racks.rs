//! The rule that lets any one rack be lost: no [possible rack](super::possible_racks) has all of a
//! value's holders.
//!
//! Uploads, repair, drains, expiry and the release of surplus copies all ask
//! [`Ledger::copies_to_make`], so data that is stored in one rack moves as if it had lost a copy.
//! Before format 9 all members have one location, and the rule asks for nothing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;
use stratus_planner::{Location, MachineId, NodeId, Zone};

use super::labels::number_labels;
use super::possible_racks::Outlook;
use crate::{Format, Holders, Ledger, Member, Placement, Standing};

impl Ledger {
    /// How many more copies a new value needs before it may be confirmed. That is all that
    /// [are to be made](Self::copies_to_make), but for one in a [room that is out](super::rooms).
    pub fn copies_lacking(&self, holders: &[NodeId], wanted: usize) -> usize {
        match self.copies_to_make(holders, wanted) {
            1 if holders.len() >= wanted && self.is_a_room_out() => 0,
            lacking => lacking,
        }
    }

    /// How many more copies a value needs, to be on `wanted` machines and in more than one rack.
    /// `holders` are on different machines.
    pub(super) fn copies_to_make(&self, holders: &[NodeId], wanted: usize) -> usize {
        let lacks_a_rack = || match self.format() >= Format::V10 {
            true => !self.spans_racks(holders, Outlook::Now) || self.can_spread(holders),
            false => !self.suffice(holders, wanted, Member::is_staying),
        };
        match wanted.saturating_sub(holders.len()) {
            0 if wanted > 1 && !self.spans_racks(holders, Outlook::Soon) => lacks_a_rack().into(),
            lacking => lacking,
        }
    }

    /// Whether there are `wanted` of `holders`, in two racks unless no member that `may_help` is in a
    /// second.
    pub(super) fn suffice(
        &self,
        holders: &[NodeId],
        wanted: usize,
        may_help: impl Fn(&Member) -> bool,
    ) -> bool {
        let helps =
            |it: &Member| may_help(it) && self.spans_racks_with(it.id, holders, Outlook::Now);
        holders.len() >= wanted
            && (wanted < 2
                || self.spans_racks(holders, Outlook::Now)
                || !self.members.holders().any(helps))
    }

    /// Whether a copy on some working node would keep `holders` apart when other machines have left.
    pub(super) fn can_spread(&self, holders: &[NodeId]) -> bool {
        let mut working = self.members.iter().filter(|it| it.is_schedulable());
        working.any(|it| self.spans_racks_with(it.id, holders, Outlook::Soon))
    }

    /// Whether `holders` lack no copy without the nodes that are draining.
    pub fn are_enough(&self, holders: &[NodeId], wanted: usize) -> bool {
        self.copies_lacking(&self.non_draining(holders), wanted) == 0
    }

    /// Whether a value on `holders` may take the place of older data. A room that is out is no excuse,
    /// since it may have that data.
    pub(crate) fn may_replace(&self, holders: &[NodeId], wanted: usize) -> bool {
        match self.format() >= Format::V12 {
            true => self.stay_enough(holders, wanted),
            false => self.are_enough(holders, wanted),
        }
    }

    /// Whether `holders` will be enough when a silent room is back too, so that other copies may go.
    pub(super) fn stay_enough(&self, holders: &[NodeId], wanted: usize) -> bool {
        self.copies_to_make(&self.non_draining(holders), wanted) == 0
    }

    /// Whether no rack may have all of `nodes`.
    pub(super) fn spans_racks(&self, nodes: &[NodeId], outlook: Outlook) -> bool {
        let members = SmallVec::<[_; 8]>::from_iter(nodes.iter().map(|&node| self.member(node)));
        if self.format() < Format::V10 {
            return members.iter().any(|a| members.iter().any(|b| a.location.is_apart(b.location)));
        }
        self.most_in_one_rack(&members, outlook) < members.len()
    }

    pub(super) fn spans_racks_with(
        &self,
        node: NodeId,
        others: &[NodeId],
        outlook: Outlook,
    ) -> bool {
        self.spans_racks(&Holders::from_iter(others.iter().copied().chain([node])), outlook)
    }

    /// If one rack may have all of `holders`, the first of `candidates` in another.
    pub fn first_in_second_rack(
        &self,
        holders: &[NodeId],
        candidates: impl Iterator<Item = NodeId> + Clone,
    ) -> Option<NodeId> {
        let first = |outlook| {
            (!holders.is_empty() && !self.spans_racks(holders, outlook))
                .then(|| candidates.clone().find(|&it| self.spans_racks_with(it, holders, outlook)))
        };
        first(Outlook::Soon)?.or_else(|| first(Outlook::Now)?)
    }

    /// Whether a block on these machines may be committed: they are two, and not under one label while
    /// a node elsewhere can work. Plans heed names too, but a takeover does not wait for a new plan on
    /// a guess, since the block can be recomputed from data that does span racks.
    pub fn may_commit_on(&self, holders: impl IntoIterator<Item = NodeId>) -> bool {
        let mut locations = holders.into_iter().map(|it| self.member(it).location).peekable();
        let Some(first) = locations.next().filter(|_| locations.peek().is_some()) else {
            return false;
        };
        let mut working = self.members.iter().filter(|it| it.is_schedulable());
        locations.any(|it| !it.shares_rack(first))
            || working.all(|it| it.location.shares_rack(first))
    }

    /// Whether every block [may be committed](Self::may_commit_on) where it is placed.
    pub fn is_workable(&self, placement: &Placement) -> bool {
        let mut positions = 0..placement.plan.assignments.len();
        positions.all(|position| self.may_commit_on(placement.active_holders(position)))
    }

    /// Works out the members' locations and their ring again, after a change of machines or labels,
    /// or of those that are down or draining.
    pub(crate) fn locate_members(&mut self) {
        if self.format() >= Format::V9 {
            let locations = locations(self.members.as_slice(), self.format());
            self.members.set_locations(|member| locations[&member.machine_id].clone());
            self.members.set_ring(ring(self.members.as_slice()));
        }
    }
}

/// Whether labels put all of `members` in one rack.
pub fn is_one_rack<'a>(mut members: impl Iterator<Item = &'a Member>) -> bool {
    members.next().is_none_or(|first| members.all(|it| it.location.shares_rack(first.location)))
}

fn locations(members: &[Member], format: Format) -> BTreeMap<MachineId, (Location, Standing)> {
    let staying = members.iter().filter(|it| it.is_staying()).map(|it| it.machine_id);
    let staying = BTreeSet::from_iter(staying);
    // A machine has the label that was last given to any of its nodes.
    let mut members = Vec::from_iter(members);
    members.sort_by_key(|it| (it.rack.is_some(), it.incarnation));
    let machines = BTreeMap::from_iter(members.into_iter().map(|it| (it.machine_id, it)));
    let (witnesses, mut machines): (Vec<_>, Vec<_>) =
        machines.into_values().partition(|it| it.is_witness);
    machines.sort_by_cached_key(|it| (natural_key(&it.machine), &it.machine));

    let numbers = number_labels(&machines, format);
    let (mut all, mut leaving_before) = (Vec::new(), 0);
    for (member, rank) in machines.iter().zip(0..) {
        let (machines, is_leaving) = (machines.len() as u32, !staying.contains(&member.machine_id));
        let standing = Standing { rank, machines, leaving_before, is_leaving, near_racks: vec![] };
        leaving_before += u32::from(is_leaving);
        let rack = member.rack.as_deref().and_then(|label| numbers.get(label).copied());
        all.push((Location { rack, place: standing.places(rank) }, standing));
    }
    if format < Format::V11 {
        Ledger::note_near_racks(&mut all);
    }
    // Witnesses stand after the last name, so that they change no third.
    let rank = machines.len() as u32;
    let last = Standing { rank, machines: rank, leaving_before, ..Standing::NONE };
    for witness in &witnesses {
        let room = witness.rack.as_deref().and_then(|label| numbers.get(label).copied());
        let is_alike =
            |it: &&Member| it.id == witness.id || it.rack.is_some() && it.rack == witness.rack;
        let own = numbers.len() + witnesses.iter().take_while(|it| !is_alike(it)).count();
        let location = Location { rack: room.or(Some(own as u32)), place: last.places(rank) };
        all.push((location, last.clone()));
    }
    machines.iter().chain(&witnesses).map(|it| it.machine_id).zip(all).collect()
}

/// Orders names with their numbers by value, so that `n9` precedes `n10`. Stored logs depend on this
/// order, so it must not change with a library's version.
fn natural_key(name: &str) -> Vec<(usize, &[u8])> {
    let runs = name.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit());
    runs.map(|run| {
        let digits = &run[run.iter().take_while(|&&byte| byte == b'0').count()..];
        (if run[0].is_ascii_digit() { digits.len() } else { usize::MAX }, digits)
    })
    .collect()
}

/// An order in which each zone's members are evenly spaced. Neighbours are then in different racks
/// where sizes allow, and a search for another rack ends at each of its members equally often.
fn ring(members: &[Member]) -> Vec<NodeId> {
    let mut zones = BTreeMap::<Zone, Vec<&Member>>::new();
    let holders = members.iter().filter(|it| !it.is_witness);
    holders.for_each(|it| zones.entry(it.location.zone()).or_default().push(it));
    let mut zones = Vec::from_iter(zones.into_values());
    zones.iter_mut().for_each(|zone| zone.sort_by_key(|it| it.location.place));
    // The largest zone is dealt among all the others together, which would otherwise form clumps.
    let largest = (0..zones.len()).min_by_key(|&at| Reverse(zones[at].len()));
    let largest = largest.map(|at| zones.remove(at)).unwrap_or_default();
    interleave(vec![largest, interleave(zones)]).into_iter().map(|it| it.id).collect()
}

fn interleave<T>(groups: Vec<Vec<T>>) -> Vec<T> {
    let mut all = Vec::new();
    for group in groups {
        let count = group.len() as u64;
        all.extend(group.into_iter().zip(0u64..).map(|(it, rank)| ((rank << 32) / count, it)));
    }
    all.sort_by_key(|&(angle, _)| angle);
    all.into_iter().map(|(_, it)| it).collect()
}
