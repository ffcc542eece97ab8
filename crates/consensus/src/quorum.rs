//! Whose word is enough, when one disk may have forgotten what it promised.
//!
//! Raft is safe because any two majorities share a voter. If that voter is unproven, it may be
//! the one that forgot. So a quorum that leans on unproven voters must be *wide*: it must share
//! two voters with every majority.

use std::collections::{BTreeMap, BTreeSet};

use crate::message::{Position, Report};
use crate::types::{ClusterId, Membership, VoterId};

/// What one voter said to a candidate or a leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Answer {
    /// Yes, from a voter that remembers all it has promised.
    Proven,
    /// Yes, from one that may not.
    Unproven,
    /// Another disk, or none, answers at its address. Being the bad disk that a wide quorum
    /// allows for, it adds to the width, but never to a majority.
    Lost,
    Against,
}

impl Answer {
    pub fn yes(proven: bool) -> Self {
        if proven { Self::Proven } else { Self::Unproven }
    }

    /// Judges what came from the address where voter `id` should be.
    pub fn of(
        report: &Report,
        cluster: ClusterId,
        id: VoterId,
        agrees: impl FnOnce(&Position) -> bool,
    ) -> Self {
        match report.position_of(cluster, id) {
            None => Self::Lost,
            Some(position) if agrees(position) => Self::yes(position.proven),
            Some(_) => Self::Against,
        }
    }
}

pub(crate) fn majority(voters: usize) -> usize {
    voters / 2 + 1
}

/// 1 of 1, 2 of 2, 3 of 3, 3 of 4, 4 of 5. A sole voter has nobody to check it.
pub(crate) fn wide(voters: usize) -> usize {
    (voters + 2 - majority(voters)).min(voters)
}

/// The answers so far. While membership changes there are two sets of voters, and both must agree.
pub(crate) struct Tally<'a> {
    pub membership: &'a Membership,
    pub answers: BTreeMap<VoterId, Answer>,
}

impl Tally<'_> {
    pub fn count(&self, voters: &BTreeSet<VoterId>, kinds: &[Answer]) -> usize {
        let answers = voters.iter().filter_map(|id| self.answers.get(id));
        answers.filter(|answer| kinds.contains(answer)).count()
    }

    fn in_each_set(&self, holds: impl Fn(&BTreeSet<VoterId>) -> bool) -> bool {
        let sets = self.membership.get_joint_config();
        !sets.is_empty() && sets.iter().all(holds)
    }

    /// Safe however many other disks are bad.
    pub fn has_proven_majority(&self) -> bool {
        self.in_each_set(|voters| self.count(voters, &[Answer::Proven]) >= majority(voters.len()))
    }

    pub fn has_quorum(&self) -> bool {
        use Answer::{Lost, Proven, Unproven};
        self.in_each_set(|voters| {
            let (majority, wide) = (majority(voters.len()), wide(voters.len()));
            self.count(voters, &[Proven]) >= majority
                || (self.count(voters, &[Proven, Unproven]) >= majority
                    && self.count(voters, &[Proven, Unproven, Lost]) >= wide)
        })
    }

    /// Whether `enough` of each set have said anything at all.
    pub fn has_heard(&self, enough: fn(usize) -> usize) -> bool {
        self.in_each_set(|voters| {
            voters.iter().filter(|id| self.answers.contains_key(id)).count() >= enough(voters.len())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::Answer::{Against, Lost, Proven, Unproven};
    use super::*;

    fn has_quorum(answers: &[Answer]) -> bool {
        let ids = (0..answers.len() as u64).map(|serial| VoterId { term: 1, serial });
        let nodes = ids.clone().map(|id| (id, ([127, 0, 0, 1], 1).into()));
        let membership = &Membership::from(BTreeMap::from_iter(nodes));
        Tally { membership, answers: ids.zip(answers.iter().copied()).collect() }.has_quorum()
    }

    #[test]
    fn a_wide_quorum_shares_two_voters_with_every_majority() {
        for voters in 2..=9 {
            assert_eq!(wide(voters) + majority(voters) - voters, 2);
        }
    }

    #[test]
    fn an_unproven_voter_does_not_complete_a_bare_majority() {
        assert!(has_quorum(&[Proven, Proven, Against]));
        assert!(!has_quorum(&[Proven, Unproven, Against]));
        assert!(!has_quorum(&[Proven, Proven, Unproven, Against, Against]));
        assert!(has_quorum(&[Unproven, Unproven, Unproven, Unproven, Against]));
    }

    #[test]
    fn a_lost_disk_widens_a_quorum_but_makes_no_majority() {
        assert!(has_quorum(&[Unproven, Unproven, Lost]));
        assert!(has_quorum(&[Unproven, Unproven, Unproven, Lost, Lost]));
        assert!(!has_quorum(&[Proven, Lost, Lost]));
        assert!(!has_quorum(&[Proven, Lost]));
    }
}
