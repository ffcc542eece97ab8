//! Every set of machines that may be one rack, by labels and names together.
//!
//! A rack may have all the machines with one label, and unlabelled ones besides: either those within
//! any third of the machines that are consecutive by name, or those that are that close to a machine
//! with the label. Copies, votes and the status are all judged against these sets.
//!
//! When a machine leaves, those on either side of it become closer by name. So copies and votes are
//! placed for the [outlook](Outlook::Soon) in which the machines that are down or draining have left.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use stratus_planner::Location;

use crate::Member;

/// With fewer racks, one of them has half of the votes.
pub(super) const MIN_RACKS: u32 = 3;

/// Where a machine stands in the order of names.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    pub(super) rank: u32,
    /// How many machines are enrolled.
    pub(super) machines: u32,
    /// How many of the machines before this one are down or draining.
    pub(super) leaving_before: u32,
    pub(super) is_leaving: bool,
    /// The labels of the neighbours of a machine that has none.
    pub(super) near_racks: Vec<u32>,
}

/// Which machines are taken to have left.
#[derive(Clone, Copy, Debug)]
pub(super) enum Outlook {
    Now,
    /// The machine of this rank.
    Without(u32),
    /// Those that are down or draining, but only about a quarter of a rack of them between any two
    /// machines. If a great many drain, the first and last that stay would otherwise get all the data.
    Soon,
}

impl Standing {
    pub(super) const NONE: Standing =
        Standing { rank: 0, machines: 0, leaving_before: 0, is_leaving: false, near_racks: vec![] };

    /// How many consecutive machines may be a rack.
    pub(super) fn rack_size(&self, outlook: Outlook) -> u32 {
        let left = u32::from(matches!(outlook, Outlook::Without(_)));
        (self.machines.saturating_sub(left) / MIN_RACKS).max(1)
    }

    /// A number of machines, on the scale of [`Location::place`].
    pub(super) fn places(&self, machines: u32) -> u32 {
        let width = u64::from(machines) * u64::from(Location::RACK_WIDTH);
        (width / u64::from(self.rack_size(Outlook::Now))) as u32
    }

    /// How many of the machines between this one and a `later` one have left.
    pub(super) fn left_between(&self, later: &Standing, outlook: Outlook) -> u32 {
        match outlook {
            Outlook::Now => 0,
            Outlook::Without(rank) => u32::from(self.rank < rank && rank < later.rank),
            Outlook::Soon => {
                let through = self.leaving_before + u32::from(self.is_leaving);
                later.leaving_before.saturating_sub(through).min(1 + self.rack_size(outlook) / 4)
            }
        }
    }

    /// Whether `other` is in the third of the machines that begins with this one.
    pub(super) fn reaches(&self, other: &Standing, outlook: Outlook) -> bool {
        let width = self.rack_size(outlook) + self.left_between(other, outlook);
        other.rank.checked_sub(self.rank).is_some_and(|distance| distance < width)
    }
}

/// A set of machines that may fail together.
#[derive(Clone, Copy)]
pub(super) struct Rack<'a> {
    pub label: Option<u32>,
    /// The first of its unlabelled machines. With none, it has the label's neighbours.
    first: Option<&'a Standing>,
    outlook: Outlook,
}

impl Rack<'_> {
    pub fn contains(&self, member: &Member) -> bool {
        match (member.location.rack, self.first) {
            (Some(label), _) => self.label == Some(label),
            (None, Some(first)) => first.reaches(&member.standing, self.outlook),
            (None, None) => self.label.is_some_and(|it| member.standing.near_racks.contains(&it)),
        }
    }

    pub fn count(&self, members: &[&Member]) -> usize {
        members.iter().filter(|it| self.contains(it)).count()
    }
}

/// Racks such that whichever of `members` may fail together are in one of them.
pub(super) fn possible_racks<'a>(
    members: &[&'a Member],
    outlook: Outlook,
) -> impl Iterator<Item = Rack<'a>> {
    let own = members.iter().flat_map(|it| it.location.rack.iter().chain(&it.standing.near_racks));
    let mut labels = SmallVec::<[_; 8]>::from_iter(own.copied().map(Some));
    labels.sort_unstable();
    labels.dedup();
    if labels.is_empty() {
        labels.push(None);
    }
    labels.into_iter().flat_map(move |label| {
        let unlabelled = members.iter().filter(|it| it.location.rack.is_none());
        let firsts = unlabelled.map(|it| Some(&it.standing)).chain(label.map(|_| None));
        firsts.map(move |first| Rack { label, first, outlook })
    })
}

/// The most of `members` that one rack may have.
pub(super) fn most_in_one_rack(members: &[&Member], outlook: Outlook) -> usize {
    possible_racks(members, outlook).map(|rack| rack.count(members)).max().unwrap_or(0)
}
