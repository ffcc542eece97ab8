//! How long to wait for a report before its node's work is taken over.
//!
//! No fixed time suits every network. A takeover of a node that was about to report adds load,
//! which delays more reports; so the leader learns from the silences that ended by themselves.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{NodeId, Time};

/// A takeover costs about an iteration, so a report may be overdue by that long, within these
/// limits, and by a multiple of what is now usual on top.
const LEAST_GRACE: Duration = Duration::from_millis(300);
const MOST_GRACE: Duration = Duration::from_secs(5);
const GRACE_IN_USUAL_DELAYS: u32 = 3;
/// A silence that two nodes have come back from is waited out, with this margin, for this long.
const GRACE_IN_LAPSES: u32 = 2;
const LAPSE_MEMORY: Duration = Duration::from_secs(30);
/// This many nodes, or a twentieth of a larger cluster, are unlikely to fall silent together.
const LEAST_CROWD: usize = 12;
const REVIEW_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Patience {
    /// How late reports have been since the last review, and the usual delay from earlier ones.
    delays: Vec<Duration>,
    usual_delay: Duration,
    next_review: Time,
    /// Each node's longest recent delay that was worth noting, and when it ended.
    lapses: BTreeMap<NodeId, (Duration, Time)>,
    /// The second longest of those: one node's says something of that node, not of the network.
    shared_lapse: Duration,
}

impl Patience {
    pub fn heard(&mut self, node: NodeId, delay: Duration, now: Time) {
        self.delays.push(delay);
        // No grace would have outlasted a longer one, so it teaches nothing.
        if (LEAST_GRACE / GRACE_IN_LAPSES..MOST_GRACE).contains(&delay) {
            let lapse = self.lapses.entry(node).or_default();
            *lapse = (delay, now).max(*lapse);
            self.weigh_lapses(now);
        }
    }

    pub fn review(&mut self, now: Time) {
        if now < self.next_review {
            return;
        }
        self.next_review = now + REVIEW_PERIOD;
        // A high quantile, but one that a few slow nodes cannot set.
        self.delays.sort_unstable();
        let high = self.delays.get(self.delays.len() * 9 / 10).copied().unwrap_or_default();
        self.usual_delay = high.max(self.usual_delay * 3 / 4);
        self.delays.clear();
        self.weigh_lapses(now);
    }

    /// By how much a report may be overdue, when an iteration takes this long.
    pub fn grace(&self, iteration: Duration) -> Duration {
        let usual = iteration.max(LEAST_GRACE) + self.usual_delay * GRACE_IN_USUAL_DELAYS;
        usual.max(self.shared_lapse * GRACE_IN_LAPSES).min(MOST_GRACE)
    }

    fn weigh_lapses(&mut self, now: Time) {
        self.lapses.retain(|_, (_, ended)| now < *ended + LAPSE_MEMORY);
        self.shared_lapse = nth_longest(self.lapses.values().map(|lapse| lapse.0).collect(), 2);
    }
}

/// By how much a whole crowd of nodes is overdue. Machines fail a few at a time, so their reports
/// are more likely queued here; if not, they are found down a little later.
pub(super) fn backlog(overdue: Vec<Duration>, members: usize) -> Duration {
    nth_longest(overdue, LEAST_CROWD.max(members / 20))
}

/// Counted from 1. Zero if there are too few.
fn nth_longest(mut times: Vec<Duration>, nth: usize) -> Duration {
    times.len().checked_sub(nth).map_or(Duration::ZERO, |at| *times.select_nth_unstable(at).1)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// A cluster of 100 whose reports are all on time, but for these nodes' and delays.
    fn after(lapses: &[(u32, Duration)]) -> Patience {
        let mut patience = Patience::default();
        (0..100).for_each(|node| patience.heard(NodeId(node), Duration::ZERO, Time::ZERO));
        lapses.iter().for_each(|&(node, delay)| patience.heard(NodeId(node), delay, Time::ZERO));
        patience.review(Time::ZERO);
        patience
    }

    #[test]
    fn a_silence_that_two_nodes_came_back_from_is_waited_out_until_it_is_forgotten() {
        let mut patience = after(&[(1, SECOND), (2, SECOND * 2)]);
        assert!(patience.grace(Duration::ZERO) > SECOND);
        patience.review(LAPSE_MEMORY);
        assert_eq!(patience.grace(Duration::ZERO), LEAST_GRACE);
    }

    #[test]
    fn one_node_that_keeps_stalling_buys_itself_no_patience() {
        assert_eq!(after(&[(1, SECOND), (1, SECOND * 2)]).grace(Duration::ZERO), LEAST_GRACE);
    }

    #[test]
    fn long_pauses_do_not_delay_the_next_takeover() {
        assert_eq!(after(&[(1, SECOND * 9), (2, SECOND * 9)]).grace(Duration::ZERO), LEAST_GRACE);
    }

    #[test]
    fn only_a_crowd_of_overdue_nodes_is_excused() {
        assert_eq!(backlog(vec![SECOND; LEAST_CROWD - 1], 100), Duration::ZERO);
        assert_eq!(backlog(vec![SECOND; LEAST_CROWD], 100), SECOND);
        assert_eq!(backlog(vec![SECOND; LEAST_CROWD], 1000), Duration::ZERO);
    }

    #[test]
    fn a_node_that_fell_silent_before_the_crowd_is_excused_no_more_than_they_are() {
        let overdue = [vec![SECOND * 8], vec![SECOND; LEAST_CROWD]].concat();
        assert_eq!(backlog(overdue, 100), SECOND);
    }
}
