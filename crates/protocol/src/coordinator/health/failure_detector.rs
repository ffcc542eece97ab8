//! A heartbeat failure detector with an adaptive timeout.
//!
//! Each report says when the next is due. No fixed timeout suits every network. A timeout that is
//! too short moves work off healthy nodes, which adds load and delays more reports. So the timeout
//! grows with the delays of recent reports.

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
    /// The longest delay of the node's recent reports, and when that report arrived.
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
        // A longer delay exceeds every possible timeout, so raising the timeout would not help.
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

    /// Updates the timeout. The leader itself may have been paused, so each node's report is due later
    /// by up to its `excuse`.
    pub fn review(&mut self, excuse: impl Fn(NodeId) -> Duration, now: Time) {
        for (&node, heartbeat) in &mut self.nodes {
            heartbeat.due = (heartbeat.due + excuse(node)).min(heartbeat.due.max(now));
            if now >= heartbeat.longest_delay.1 + MEMORY {
                heartbeat.longest_delay = (Duration::ZERO, now);
            }
        }
        self.shared_delay = nth_longest(self.nodes.values().map(|it| it.longest_delay.0), 2);
    }

    /// By how much a report may be overdue, when a takeover would cost this much time.
    pub fn timeout(&self, takeover: Duration) -> Duration {
        (self.shared_delay + self.shared_delay.max(takeover).max(MIN_TIMEOUT)).min(MAX_TIMEOUT)
    }

    pub fn overdue(&self, node: NodeId, now: Time) -> Duration {
        self.nodes.get(&node).map_or(Duration::ZERO, |it| now.saturating_sub(it.due))
    }

    pub fn is_closed(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| it.is_closed)
    }

    /// An estimate of the leader's backlog of reports: the time by which at least [`MIN_CROWD`] of
    /// the `working` nodes are all overdue, and more than a lost rack of `rack_size` nodes and
    /// [`max_faults`] explain.
    pub fn backlog(
        &self,
        working: impl Iterator<Item = NodeId>,
        rack_size: usize,
        now: Time,
    ) -> Duration {
        let crowd = (rack_size + max_faults(self.nodes.len()) + 1).max(MIN_CROWD);
        nth_longest(working.map(|node| self.overdue(node, now)), crowd)
    }
}

/// The `nth` longest of `times`, counted from 1, or zero if there are too few.
fn nth_longest(times: impl Iterator<Item = Duration>, nth: usize) -> Duration {
    let mut times: Vec<_> = times.collect();
    times.len().checked_sub(nth).map_or(Duration::ZERO, |at| *times.select_nth_unstable(at).1)
}
