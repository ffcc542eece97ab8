//! A heartbeat failure detector with an adaptive timeout.
//!
//! Each report says when the next is due. No fixed timeout suits every network, and a takeover of a
//! node that was about to report adds load, which delays more reports. So the timeout grows with
//! the delays that nodes have recently come back from.

use std::collections::BTreeMap;
use std::time::Duration;

use super::settings::{MAX_TIMEOUT, MEMORY, MIN_CROWD, MIN_TIMEOUT, max_faults};
use crate::{NodeId, Time};

#[derive(Default)]
pub struct FailureDetector {
    nodes: BTreeMap<NodeId, Heartbeat>,
    /// The second longest recent delay. One node's delay says nothing about the network.
    shared_delay: Duration,
}

#[derive(Default)]
struct Heartbeat {
    due: Time,
    /// Whether the node's connections have closed since its last report.
    is_closed: bool,
    /// Its longest recent delay, and when that ended.
    longest_delay: (Duration, Time),
}

impl FailureDetector {
    /// Waits for a report from `node` by `due`.
    pub fn expect(&mut self, node: NodeId, due: Time) {
        let heartbeat = self.nodes.entry(node).or_default();
        (heartbeat.due, heartbeat.is_closed) = (due, false);
    }

    /// Notes that the expected report has come, and returns its delay.
    pub fn heard(&mut self, node: NodeId, now: Time) -> Duration {
        let Some(heartbeat) = self.nodes.get_mut(&node) else { return Duration::ZERO };
        let delay = now.saturating_sub(heartbeat.due);
        // No timeout would have outlasted a longer delay, so that is not worth waiting for.
        if delay < MAX_TIMEOUT {
            heartbeat.longest_delay = heartbeat.longest_delay.max((delay, now));
        }
        delay
    }

    pub fn closed(&mut self, node: NodeId) {
        self.nodes.entry(node).and_modify(|heartbeat| heartbeat.is_closed = true);
    }

    pub fn forget(&mut self, node: NodeId) {
        self.nodes.remove(&node);
    }

    /// Updates the timeout. The leader was not running for `stalled`, which is no node's fault.
    pub fn review(&mut self, stalled: Duration, now: Time) {
        for heartbeat in self.nodes.values_mut() {
            heartbeat.due = (heartbeat.due + stalled).min(heartbeat.due.max(now));
            if now >= heartbeat.longest_delay.1 + MEMORY {
                heartbeat.longest_delay = (Duration::ZERO, now);
            }
        }
        self.shared_delay = nth_longest(self.nodes.values().map(|it| it.longest_delay.0), 2);
    }

    /// By how much a report may be overdue, when an iteration takes this long.
    pub fn timeout(&self, iteration: Duration) -> Duration {
        (self.shared_delay + self.shared_delay.max(iteration).max(MIN_TIMEOUT)).min(MAX_TIMEOUT)
    }

    pub fn overdue(&self, node: NodeId, now: Time) -> Duration {
        self.nodes.get(&node).map_or(Duration::ZERO, |it| now.saturating_sub(it.due))
    }

    pub fn is_closed(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| it.is_closed)
    }

    /// By how much a whole crowd of the `working` nodes is overdue.
    pub fn backlog(&self, working: impl Iterator<Item = NodeId>, now: Time) -> Duration {
        let crowd = max_faults(self.nodes.len()).max(MIN_CROWD);
        nth_longest(working.map(|node| self.overdue(node, now)), crowd)
    }
}

/// Counted from 1. Zero if there are too few.
fn nth_longest(times: impl Iterator<Item = Duration>, nth: usize) -> Duration {
    let mut times: Vec<_> = times.collect();
    times.len().checked_sub(nth).map_or(Duration::ZERO, |at| *times.select_nth_unstable(at).1)
}
