//! The order in which a simulation's lost commits are replayed. It has one replay at a time.
//!
//! A replay costs a plan and a move of blocks, so one *turn* goes through all the commits of a queue
//! that are computed from the same source. Repairs and requests have a queue each, and take turns.
//!
//! Oldest first is cheapest, since each replay then goes on from the last. But readers of old
//! commits could keep a newer one waiting for ever. So each queue is served in rounds: the commits
//! that are wanted when a round begins, oldest first. Later ones wait for the next round.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Iteration, SimId};

/// A lost commit that has to be computed again. It can be in both queues. If it is in neither, its
/// reader seems to have gone, and it waits until both are empty.
#[derive(Clone, Copy)]
pub(super) struct Wanted {
    pub iteration: Iteration,
    /// The newest readable commit before it.
    pub source: Iteration,
    /// The priority of a replay that ends here.
    pub priority: i32,
    pub is_durable: bool,
    /// Whether a client may be waiting for it.
    pub is_requested: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Queue {
    Repairs,
    Requests,
    Deserted,
}

impl Wanted {
    pub fn is_pressing(&self) -> bool {
        self.is_durable || self.is_requested
    }

    fn is_in(&self, queue: Queue) -> bool {
        match queue {
            Queue::Repairs => self.is_durable,
            Queue::Requests => self.is_requested,
            Queue::Deserted => !self.is_pressing(),
        }
    }
}

#[derive(Default)]
pub(super) struct ReplayRounds(BTreeMap<SimId, Rounds>);

#[derive(Default)]
struct Rounds {
    /// The commits that are left in each queue's round.
    left: BTreeMap<Queue, BTreeSet<Iteration>>,
    was_last_repair: bool,
    /// The source of the last turn.
    source: Option<Iteration>,
}

impl ReplayRounds {
    /// Begins a turn, and returns its commits. They ascend, as `wanted` must. `fitting` says how many
    /// of some commits one turn may make, which is at least one.
    pub fn next(
        &mut self,
        sim: SimId,
        wanted: &[Wanted],
        fitting: impl Fn(&[Wanted]) -> usize,
    ) -> Vec<Wanted> {
        let mut rounds = self.0.remove(&sim).unwrap_or_default();
        let mut order = [Queue::Repairs, Queue::Requests, Queue::Deserted];
        order[..2].rotate_left(rounds.was_last_repair.into());
        let Some(queue) = order.into_iter().find(|&queue| wanted.iter().any(|it| it.is_in(queue)))
        else {
            return Vec::new();
        };
        let queued = Vec::from_iter(wanted.iter().copied().filter(|it| it.is_in(queue)));
        let left = rounds.left.entry(queue).or_default();
        let start =
            queued.iter().position(|it| left.contains(&it.iteration)).unwrap_or_else(|| {
                *left = queued.iter().map(|it| it.iteration).collect();
                0
            });
        let first = queued[start];
        let is_alike = |it: &Wanted| (it.source, it.priority) == (first.source, first.priority);
        let mut turn = Vec::from_iter(queued.into_iter().skip(start).take_while(is_alike));
        turn.truncate(fitting(&turn));
        left.retain(|&k| turn.last().is_some_and(|last| k > last.iteration));
        (rounds.was_last_repair, rounds.source) = (queue == Queue::Repairs, Some(first.source));
        self.0.insert(sim, rounds);
        turn
    }

    /// The commit from which the running replay began. If this leader did not start it, the turn
    /// counts from `done`.
    pub fn source_of_turn(&mut self, sim: SimId, done: Iteration) -> Iteration {
        *self.0.entry(sim).or_default().source.get_or_insert(done)
    }

    /// Ends the rounds of all other simulations.
    pub fn retain(&mut self, goes_on: impl Fn(SimId) -> bool) {
        self.0.retain(|&sim, _| goes_on(sim));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIM: SimId = SimId(1);

    fn request(iteration: Iteration) -> Wanted {
        let source = iteration / 50 * 50;
        Wanted { iteration, source, priority: 0, is_durable: false, is_requested: true }
    }

    fn repair(iteration: Iteration) -> Wanted {
        Wanted { is_durable: true, is_requested: false, ..request(iteration) }
    }

    fn next(rounds: &mut ReplayRounds, wanted: &[Wanted]) -> Vec<Iteration> {
        rounds.next(SIM, wanted, |_| 3).iter().map(|it| it.iteration).collect()
    }

    fn all_turns(wanted: &[Wanted]) -> Vec<Vec<Iteration>> {
        let (mut rounds, mut wanted) = (ReplayRounds::default(), wanted.to_vec());
        let turns = std::iter::from_fn(|| {
            let turn = next(&mut rounds, &wanted);
            wanted.retain(|it| !turn.contains(&it.iteration));
            (!turn.is_empty()).then_some(turn)
        });
        turns.collect()
    }

    #[test]
    fn an_older_commit_that_is_wanted_later_waits_for_the_next_round() {
        let mut rounds = ReplayRounds::default();
        assert_eq!(next(&mut rounds, &[70, 190].map(request)), [70]);
        assert_eq!(next(&mut rounds, &[10, 70, 190].map(request)), [190]);
        assert_eq!(next(&mut rounds, &[10, 70, 295].map(request)), [10]);
        assert!(next(&mut rounds, &[]).is_empty());
        assert!(rounds.0.is_empty());
    }

    #[test]
    fn durable_and_leased_commits_take_turns() {
        let wanted = [request(1), request(52), request(103), repair(428), repair(537)];
        assert_eq!(all_turns(&wanted), [[428], [1], [537], [52], [103]]);
    }

    #[test]
    fn a_turn_has_the_commits_of_one_source_and_one_priority() {
        let urgent = Wanted { priority: 1, ..request(30) };
        let wanted = [request(1), request(20), urgent, request(40), request(51)];
        assert_eq!(all_turns(&wanted), [vec![1, 20], vec![30], vec![40], vec![51]]);
    }

    #[test]
    fn commits_that_do_not_fit_in_a_turn_stay_in_its_round() {
        let (mut rounds, wanted) = (ReplayRounds::default(), [1, 2, 3, 4].map(request));
        assert_eq!([(); 2].map(|_| next(&mut rounds, &wanted)), [vec![1, 2, 3], vec![4]]);
    }

    #[test]
    fn a_deserted_commit_comes_last() {
        let deserted = Wanted { is_requested: false, ..request(1) };
        assert_eq!(all_turns(&[deserted, request(60), request(110)]), [[60], [110], [1]]);
    }
}
