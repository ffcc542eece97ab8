//! Three voters of one rack that share two votes.
//!
//! Racks of 4, 1 and 1 machines have four voters, and no failure to spare once a small rack is lost.
//! A third voter of the large rack mends that, but the rack would be a majority of the five, and its
//! loss could take commits. So the membership marks the three as a *trio*, which is no quorum by
//! itself. Every quorum is still a majority, and each entry is also outside the rack.
//!
//! The voter that was silent when the trio began is its *reserve*, and counts only as a fourth vote.
//! Any two quorums then share two voters, as they did among four. So three voters can restart, and
//! the reserve with two more disks has no commit that the others lack.
//!
//! Marks take effect only in a set of five voters with three in the trio. A leader never changes the
//! trio or the reserve of the present voters, so both begin and end in a joint change.

use std::collections::BTreeSet;

pub(crate) use crate::location::Mark;
use crate::types::{Membership, VoterId};

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Trio {
    pub voters: BTreeSet<VoterId>,
    pub reserve: Option<VoterId>,
}

impl Trio {
    /// The trio of `voters`, if they have these marks.
    pub fn among(
        voters: &BTreeSet<VoterId>,
        mark_of: impl Fn(&VoterId) -> Option<Mark> + Copy,
    ) -> Option<Self> {
        let with = |mark| voters.iter().copied().filter(move |id| mark_of(id) == Some(mark));
        let trio = Self { voters: with(Mark::Trio).collect(), reserve: with(Mark::Reserve).next() };
        ((trio.voters.len(), voters.len()) == (3, 5)).then_some(trio)
    }

    /// The trio of one of the sets of `membership`.
    pub fn of(membership: &Membership, voters: &BTreeSet<VoterId>) -> Option<Self> {
        Self::among(voters, |id| membership.get_node(id)?.mark)
    }

    pub fn marks(&self) -> impl Iterator<Item = (VoterId, Mark)> {
        let reserve = self.reserve.map(|id| (id, Mark::Reserve));
        self.voters.iter().map(|&id| (id, Mark::Trio)).chain(reserve)
    }

    /// Whether a `majority` of the five voters is a quorum.
    pub fn accepts(&self, majority: &BTreeSet<VoterId>) -> bool {
        *majority != self.voters
            && majority.iter().filter(|&&id| Some(id) != self.reserve).count() >= 3
    }
}
