//! Every set of machines that may be one rack.
//!
//! Where [labels count](super::labels), a rack is all the machines with one label. Elsewhere it may be
//! any third of the machines that are consecutive by name. Copies, votes and the status are all judged
//! against these sets.
//!
//! When a machine leaves, those on either side of it become closer by name. So copies and votes are
//! placed for the [outlook](Outlook::Soon) in which the machines that are down or draining have left.

use serde::{Deserialize, Serialize};
use stratus_planner::Location;

use crate::{Format, Ledger, Member};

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
    #[serde(with = "crate::only_format_10")]
    pub(crate) near_racks: Vec<u32>,
}

/// Which machines are taken to have left.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Outlook {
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
    pub(crate) fn reaches(&self, other: &Standing, outlook: Outlook) -> bool {
        let width = self.rack_size(outlook) + self.left_between(other, outlook);
        other.rank.checked_sub(self.rank).is_some_and(|distance| distance < width)
    }
}

/// A set of machines that may fail together.
#[derive(Clone, Copy)]
pub(super) enum Rack<'a> {
    Labelled(u32),
    /// The third of the machines that begins with this one.
    Third(&'a Standing, Outlook),
}

impl Rack<'_> {
    pub fn contains(self, member: &Member) -> bool {
        match self {
            Rack::Labelled(label) => member.location.rack == Some(label),
            Rack::Third(first, outlook) => {
                !member.is_witness && first.reaches(&member.standing, outlook)
            }
        }
    }
}

/// Racks such that whichever of `members` may fail together are in one of them.
pub(super) fn possible_racks<'a>(
    members: &[&'a Member],
    outlook: Outlook,
) -> impl Iterator<Item = Rack<'a>> {
    members.iter().enumerate().filter_map(move |(at, member)| match member.location.rack {
        Some(label) if members[..at].iter().any(|it| it.location.rack == Some(label)) => None,
        Some(label) => Some(Rack::Labelled(label)),
        None => Some(Rack::Third(&member.standing, outlook)),
    })
}

impl Ledger {
    /// The most of `members` that one rack may have.
    pub(super) fn most_in_one_rack(&self, members: &[&Member], outlook: Outlook) -> usize {
        if self.format() < Format::V11 {
            return Self::most_in_a_partly_labelled_rack(members, outlook);
        }
        let count = |rack: Rack<'_>| members.iter().filter(|it| rack.contains(it)).count();
        possible_racks(members, outlook).map(count).max().unwrap_or(0)
    }
}
