//! Keeps each entry in two racks, where the voters of one are a majority.
//!
//! Two racks with no third place cannot both have fewer than half of the votes. The larger could then
//! commit by itself, and its loss would take entries that were confirmed. So the leader counts no
//! acknowledgment until a voter of another rack has the entry too. It waits only for voters that are
//! ready, so the larger rack goes on when the other is lost.
//!
//! Quorums are unchanged: this only delays a commit. If the larger rack is lost, the rest cannot know
//! that it did not go on without them, so they wait for an operator.

use std::collections::BTreeSet;

use crate::quorum::can_commit;
use crate::types::{Membership, VoterId};

/// Whether an entry that some voters have `stored` waits for no voter in a second rack. The `excused`
/// voters are never waited for.
pub(crate) fn is_satisfied(
    membership: &Membership,
    stored: impl Fn(&VoterId) -> bool,
    excused: &BTreeSet<VoterId>,
) -> bool {
    let rack_of = |id: &VoterId| membership.get_node(id)?.rack.as_ref();
    membership.get_joint_config().iter().all(|voters| {
        let decides = |&rack: &_| can_commit(membership, voters, |id| rack_of(id) == Some(rack));
        let Some(large) = voters.iter().filter_map(rack_of).find(decides) else { return true };
        let mut others = voters.iter().filter(|id| rack_of(id).is_some_and(|it| it != large));
        others.clone().any(&stored) || others.all(|id| excused.contains(id))
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::location::Location;
    use crate::model::nowhere;

    /// Each character of `racks` is a voter's label, or a space for none.
    fn is_satisfied_by(racks: &str, stored: &[u64], excused: &[u64]) -> bool {
        let id = |serial| VoterId { term: 1, serial };
        let locate = |it: char| Location { rack: (it != ' ').then(|| it.into()), ..nowhere() };
        let membership =
            Membership::from(BTreeMap::from_iter((0..).map(id).zip(racks.chars().map(locate))));
        let excused = excused.iter().copied().map(id).collect();
        is_satisfied(&membership, |it| stored.contains(&it.serial), &excused)
    }

    #[test]
    fn a_rack_with_most_votes_waits_for_one_ready_voter_of_another() {
        assert!(!is_satisfied_by("aaabb", &[0, 1, 2], &[]));
        assert!(!is_satisfied_by("aaabb", &[0, 1, 2], &[3]));
        assert!(is_satisfied_by("aaabb", &[0, 1, 2], &[3, 4]));
        assert!(is_satisfied_by("aaabb", &[0, 1, 4], &[]));
    }

    #[test]
    fn nothing_waits_where_no_rack_has_most_votes_or_no_second_is_known() {
        for racks in ["aabbc", "aaaaa", "aaa  ", "     "] {
            assert!(is_satisfied_by(racks, &[0, 1], &[]), "{racks:?}");
        }
    }
}
