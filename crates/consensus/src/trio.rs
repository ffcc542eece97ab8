//! Three voters of one rack that share two votes.
//!
//! Racks of 4, 1 and 1 machines have four voters, and no failure to spare once a small rack is lost.
//! A third voter of the large rack mends that, but the rack would be a majority of the five, and its
//! loss could take commits. So the membership marks the three as a *trio*, which is no quorum by
//! itself. Every quorum is still a majority, and each entry is also outside the rack.
//!
//! Marks take effect only in a set of five voters with three of them. A leader never changes the trio
//! of the present voters, so a trio begins and ends in a joint change, as any other set of voters does.

use std::collections::BTreeSet;

use crate::types::{Membership, VoterId};

/// The trio of `voters`, if these are marked. It is empty if they have none.
pub(crate) fn among(
    voters: &BTreeSet<VoterId>,
    is_marked: impl Fn(&VoterId) -> bool,
) -> BTreeSet<VoterId> {
    let marked = BTreeSet::from_iter(voters.iter().copied().filter(is_marked));
    if (marked.len(), voters.len()) == (3, 5) { marked } else { BTreeSet::new() }
}

/// The trio of one of the sets of `membership`.
pub(crate) fn of(membership: &Membership, voters: &BTreeSet<VoterId>) -> BTreeSet<VoterId> {
    among(voters, |id| membership.get_node(id).is_some_and(|at| at.is_marked))
}
