//! The order in which a simulation's lost commits are replayed, one at a time.
//!
//! Oldest first is cheapest, since each replay then goes on from the last. But readers of old
//! commits could keep a newer one waiting for ever. So commits are served in rounds: those that are
//! wanted when a round begins, oldest first. Later requests wait for the next round.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Iteration, SimId};

/// The commits that are left in each simulation's round.
#[derive(Default)]
pub(super) struct ReplayRounds(BTreeMap<SimId, BTreeSet<Iteration>>);

impl ReplayRounds {
    /// Which of the `wanted` commits to replay next.
    pub fn next(&mut self, sim: SimId, wanted: BTreeSet<Iteration>) -> Option<Iteration> {
        let left = &self.0.remove(&sim).unwrap_or_default() & &wanted;
        let round = if left.is_empty() { wanted } else { left };
        let first = *round.first()?;
        self.0.insert(sim, round);
        Some(first)
    }

    /// Notes that a commit is being replayed, and so has had its turn.
    pub fn note_replay(&mut self, sim: SimId, iteration: Iteration) {
        self.0.entry(sim).and_modify(|round| round.retain(|&k| k > iteration));
    }

    /// Ends the rounds of all other simulations.
    pub fn retain(&mut self, goes_on: impl Fn(SimId) -> bool) {
        self.0.retain(|&sim, _| goes_on(sim));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_older_commit_that_is_wanted_later_waits_for_the_next_round() {
        let (mut rounds, sim) = (ReplayRounds::default(), SimId(1));
        assert_eq!(rounds.next(sim, [70, 90].into()), Some(70));
        rounds.note_replay(sim, 70);
        assert_eq!(rounds.next(sim, [10, 70, 90].into()), Some(90));
        assert_eq!(rounds.next(sim, [10, 70, 95].into()), Some(10));
        assert_eq!(rounds.next(sim, [].into()), None);
        assert!(rounds.0.is_empty());
    }
}
