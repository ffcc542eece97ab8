//! The order in which a simulation's lost commits are replayed, one at a time.
//!
//! Oldest first is cheapest, since each replay then goes on from the last. But readers of old
//! commits could keep a newer one waiting for ever. So commits are served in rounds: those that are
//! wanted when a round begins, oldest first. Later requests wait for the next round.
//!
//! A round of many readers can still take minutes, while a tag, a fork or an anchor lacks its copies.
//! So such durable commits have rounds of their own, and the two kinds take turns.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Iteration, SimId};

#[derive(Default)]
pub(super) struct ReplayRounds(BTreeMap<SimId, Rounds>);

/// The commits that are left in a simulation's two rounds.
#[derive(Default)]
struct Rounds {
    durable: BTreeSet<Iteration>,
    leased: BTreeSet<Iteration>,
    was_last_durable: bool,
}

impl ReplayRounds {
    /// Which of the `wanted` commits to replay next.
    pub fn next(
        &mut self,
        sim: SimId,
        wanted: impl IntoIterator<Item = Iteration>,
        is_durable: impl Fn(&Iteration) -> bool,
    ) -> Option<Iteration> {
        let (durable, leased) = wanted.into_iter().partition(is_durable);
        let mut rounds = self.0.remove(&sim).unwrap_or_default();
        let durable = first_of(&mut rounds.durable, durable);
        let leased = first_of(&mut rounds.leased, leased);
        let first = if rounds.was_last_durable { leased.or(durable) } else { durable.or(leased) }?;
        self.0.insert(sim, rounds);
        Some(first)
    }

    /// Notes that a commit is being replayed, and so has had its turn.
    pub fn note_replay(&mut self, sim: SimId, iteration: Iteration, is_durable: bool) {
        let Some(rounds) = self.0.get_mut(&sim) else { return };
        let round = if is_durable { &mut rounds.durable } else { &mut rounds.leased };
        round.retain(|&k| k > iteration);
        rounds.was_last_durable = is_durable;
    }

    /// Ends the rounds of all other simulations.
    pub fn retain(&mut self, goes_on: impl Fn(SimId) -> bool) {
        self.0.retain(|&sim, _| goes_on(sim));
    }
}

/// The oldest commit of a round that is still wanted. If there is none, a new round begins.
fn first_of(round: &mut BTreeSet<Iteration>, wanted: BTreeSet<Iteration>) -> Option<Iteration> {
    let left = &*round & &wanted;
    *round = if left.is_empty() { wanted } else { left };
    round.first().copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_older_commit_that_is_wanted_later_waits_for_the_next_round() {
        let (mut rounds, sim) = (ReplayRounds::default(), SimId(1));
        assert_eq!(rounds.next(sim, [70, 90], |_| false), Some(70));
        rounds.note_replay(sim, 70, false);
        assert_eq!(rounds.next(sim, [10, 70, 90], |_| false), Some(90));
        assert_eq!(rounds.next(sim, [10, 70, 95], |_| false), Some(10));
        assert_eq!(rounds.next(sim, [], |_| false), None);
        assert!(rounds.0.is_empty());
    }

    #[test]
    fn durable_and_leased_commits_take_turns() {
        let (mut rounds, sim) = (ReplayRounds::default(), SimId(1));
        let (mut wanted, mut order) = (BTreeSet::from([1, 2, 3, 4, 428, 437]), Vec::new());
        while let Some(k) = rounds.next(sim, wanted.clone(), |&k| k > 400) {
            rounds.note_replay(sim, k, k > 400);
            wanted.remove(&k);
            order.push(k);
        }
        assert_eq!(order, [428, 1, 437, 2, 3, 4]);
    }
}
