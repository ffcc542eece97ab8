//! Chooses the best voters among machines whose racks are [guessed by name](super::possible_racks).
//!
//! Thirds overlap, so a machine that is taken first can cost two others their seats. But of the
//! machines that are alike, the first by name that fits leaves the most room for those after it. So
//! each seat has only two candidates: one that stays, and one that does not.

use itertools::Itertools;
use stratus_planner::NodeId;

use super::possible_racks::Outlook;
use super::votes::{MAX_VOTERS, rack_limit};
use crate::{Ledger, Member};

/// How many of some voters stay, and then how many they are.
type Merit = (usize, usize);

impl Ledger {
    /// The best voters among `ranked`, if they are better than `chosen`. Of sets that are equally good,
    /// it gives the one with the first of `ranked`.
    pub(super) fn better_voters_by_name(
        &self,
        chosen: &[NodeId],
        ranked: &[&Member],
    ) -> Option<Vec<NodeId>> {
        let so_far = merit(&Vec::from_iter(chosen.iter().map(|&it| self.member(it))));
        (so_far < (MAX_VOTERS, MAX_VOTERS)).then_some(())?;
        let machines = Vec::from_iter(ranked.iter().unique_by(|it| it.machine_id).copied());
        let best = self.best_merit(&[], &machines).filter(|&best| best > so_far)?;
        let mut voters = Vec::new();
        for (at, &member) in machines.iter().enumerate() {
            voters.push(member);
            if voters.len() > best.1 || self.best_merit(&voters, &machines[at + 1..]) != Some(best)
            {
                voters.pop();
            }
        }
        Some(voters.iter().map(|it| it.id).collect())
    }

    /// The best that `voters` can become with some of `free`, unless a third is sure to have most votes.
    fn best_merit(&self, voters: &[&Member], free: &[&Member]) -> Option<Merit> {
        let by_name = Vec::from_iter(free.iter().copied().sorted_by_key(|it| it.standing.rank));
        let limits = rack_limit(0)..=rack_limit(MAX_VOTERS);
        limits.filter_map(|per_third| self.complete_voters(voters, &by_name, per_third)).max()
    }

    fn complete_voters(
        &self,
        voters: &[&Member],
        by_name: &[&Member],
        per_third: usize,
    ) -> Option<Merit> {
        let fit = |voters: &[&Member], limit| self.most_in_one_rack(voters, Outlook::Now) <= limit;
        let with = |at: usize| [voters, &[by_name[at]]].concat();
        let larger = [true, false].into_iter().filter(|_| voters.len() < MAX_VOTERS).map(|stays| {
            let mut alike = by_name.iter().positions(|it| it.may_vote() == stays);
            let at = alike.find(|&at| fit(&with(at), per_third))?;
            self.complete_voters(&with(at), &by_name[at + 1..], per_third)
        });
        larger.fold(fit(voters, rack_limit(voters.len())).then(|| merit(voters)), Option::max)
    }
}

fn merit(voters: &[&Member]) -> Merit {
    (voters.iter().filter(|it| it.may_vote()).count(), voters.len())
}
