//! The rule that lets any one rack be lost: two of a value's holders must be apart.
//!
//! Two machines are [apart](Location::is_apart) if their rack labels differ. Where a label is missing,
//! or there are fewer than three, any third of the machines that are consecutive by name may be a rack.
//!
//! Uploads, repair, drains, expiry and the release of surplus copies all ask
//! [`Ledger::copies_lacking`], so data that is stored in one rack moves as if it had lost a copy.
//! Before format 9 all members have one location, and the rule asks for nothing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use stratus_planner::{Location, MachineId, NodeId, Zone};

use crate::{Format, Ledger, Member, Placement};

/// With fewer racks, one of them has half of the votes.
const MIN_RACKS: usize = 3;

impl Ledger {
    /// How many more copies a value needs, to be on `wanted` machines and in more than one rack.
    /// `holders` are on different machines. One rack is enough while no node is left in any other.
    pub fn copies_lacking(&self, holders: &[NodeId], wanted: usize) -> usize {
        let would_help = |it: &Member| it.is_staying() && self.is_apart_from_any(it.id, holders);
        match wanted.saturating_sub(holders.len()) {
            0 if wanted > 1 && !self.spans_racks(holders) => {
                usize::from(self.members.iter().any(would_help))
            }
            lacking => lacking,
        }
    }

    /// Whether `holders` lack no copy without the nodes that are draining.
    pub fn are_enough(&self, holders: &[NodeId], wanted: usize) -> bool {
        self.copies_lacking(&self.non_draining(holders), wanted) == 0
    }

    /// Whether some two of `nodes` are apart.
    pub fn spans_racks(&self, nodes: &[NodeId]) -> bool {
        (1..nodes.len()).any(|at| self.is_apart_from_any(nodes[at], &nodes[..at]))
    }

    /// If one rack has all of `holders`, the first of `candidates` in another.
    pub fn first_in_second_rack(
        &self,
        holders: &[NodeId],
        mut candidates: impl Iterator<Item = NodeId>,
    ) -> Option<NodeId> {
        (!holders.is_empty() && !self.spans_racks(holders)).then_some(())?;
        candidates.find(|&node| self.is_apart_from_any(node, holders))
    }

    fn is_apart_from_any(&self, node: NodeId, others: &[NodeId]) -> bool {
        let location = self.member(node).location;
        others.iter().any(|&other| self.member(other).location.is_apart(location))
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

    /// Works out the members' locations and their ring again, after a change of machines or labels.
    pub(crate) fn locate_members(&mut self) {
        if self.format() >= Format::V9 {
            let locations = locations(self.members.as_slice());
            self.members.set_locations(|member| locations[&member.machine_id]);
            self.members.set_ring(ring(self.members.as_slice()));
        }
    }
}

/// Whether labels put all of `members` in one rack.
pub fn is_one_rack<'a>(mut members: impl Iterator<Item = &'a Member>) -> bool {
    members.next().is_none_or(|first| members.all(|it| it.location.shares_rack(first.location)))
}

fn locations(members: &[Member]) -> BTreeMap<MachineId, Location> {
    // A machine has the label that was last given to any of its nodes.
    let mut members = Vec::from_iter(members);
    members.sort_by_key(|it| (it.rack.is_some(), it.incarnation));
    let machines = BTreeMap::from_iter(members.into_iter().map(|it| (it.machine_id, it)));
    let mut machines = Vec::from_iter(machines.into_values());
    machines.sort_by_cached_key(|it| (natural_key(&it.machine), &it.machine));

    let labels = BTreeSet::from_iter(machines.iter().flat_map(|it| it.rack.as_deref()));
    // Too few racks survive no loss, and are not worth fewer voters or a few overloaded machines.
    let has_enough = labels.len() >= MIN_RACKS;
    let numbers = BTreeMap::from_iter(labels.into_iter().filter(|_| has_enough).zip(0..));
    let rack_size = (machines.len() / MIN_RACKS).max(1) as u64;
    let locate = |(member, rank): (&Member, u64)| {
        let rack = member.rack.as_deref().and_then(|label| numbers.get(label).copied());
        let place = (rank * u64::from(Location::RACK_WIDTH) / rack_size) as u32;
        (member.machine_id, Location { rack, place })
    };
    machines.into_iter().zip(0..).map(locate).collect()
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
    members.iter().for_each(|it| zones.entry(it.location.zone()).or_default().push(it));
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
