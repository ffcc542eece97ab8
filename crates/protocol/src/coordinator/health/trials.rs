//! Decides which node's link and disk to test, and keeps the results.
//!
//! An idle link or disk looks healthy, and trying it with a share of the work delays every node. So
//! a doubtful node is given a *trial*, for which nothing waits: it receives, flushes and returns some
//! bytes, and so does a healthy node at the same time. A node that keeps failing gets no work.

use std::collections::BTreeMap;
use std::time::Duration;

use super::settings::{
    MAX_TIMEOUT, MAX_TRIAL_FAILURES, REFERENCE_GROWTH, STRAGGLER_RATIO, TRIAL_PERIOD, TRIAL_SLACK,
};
use crate::{NodeId, Time};

#[derive(Default)]
pub struct Trials {
    nodes: BTreeMap<NodeId, Record>,
    /// About the shortest time that a healthy node has recently needed.
    best_reference: Option<Duration>,
    /// A node's last failure counts only once it has been failing for this long. Trials follow each
    /// other so closely that one stall of its disk would fail them all.
    pub patience: Duration,
}

#[derive(Default)]
struct Record {
    /// Whether the node has shown a sign of a slow link or disk since its last trial.
    is_doubted: bool,
    /// How many trials in a row it has failed.
    failures: u32,
    /// When the first of those ended.
    failing_since: Time,
    next_at: Time,
}

/// How long each of the two nodes took, if it finished in time.
#[derive(Clone, Copy, Debug)]
pub struct TrialTimes {
    pub tested: Option<Duration>,
    pub reference: Option<Duration>,
}

/// For how long a node's trial may last, if that of a healthy node took `reference`.
pub fn trial_timeout(reference: Duration) -> Duration {
    reference.mul_f64(STRAGGLER_RATIO) + TRIAL_SLACK
}

impl Trials {
    pub fn doubt(&mut self, node: NodeId) {
        self.nodes.entry(node).or_default().is_doubted = true;
    }

    pub fn forget(&mut self, node: NodeId) {
        self.nodes.remove(&node);
    }

    /// The node whose trial is the most overdue. `heard_at` is the time of a node's last report, if
    /// it can be tested. A node must have reported since its last trial, so that one pause fails only
    /// one trial.
    pub fn next(&self, heard_at: impl Fn(NodeId) -> Option<Time>) -> Option<NodeId> {
        let is_due = |(node, record): &(&NodeId, &Record)| {
            (record.is_doubted || record.failures > 0) && heard_at(**node) > Some(record.next_at)
        };
        self.nodes.iter().filter(is_due).min_by_key(|(_, it)| it.next_at).map(|(&node, _)| node)
    }

    /// Records a trial. `is_occupied` is whether the node's other duties may have delayed it.
    pub fn ended(&mut self, node: NodeId, times: TrialTimes, is_occupied: bool, now: Time) {
        if let Some(took) = times.reference {
            self.best_reference = Some(self.best_reference.map_or(took, |best| best.min(took)));
        }
        let has_passed = match self.has_failed(node) {
            // The node is idle now, and a healthy node can be so busy that any node keeps up with it.
            true => {
                times.tested.is_some_and(|it| Some(it) <= self.best_reference.map(trial_timeout))
            }
            false => times.tested.is_some() || times.reference.is_none() || is_occupied,
        };
        self.best_reference =
            self.best_reference.map(|best| best.mul_f64(REFERENCE_GROWTH).min(MAX_TIMEOUT));
        let Some(record) = self.nodes.get_mut(&node) else { return };
        let failing_since = if record.failures == 0 { now } else { record.failing_since };
        let is_brief = record.failures < MAX_TRIAL_FAILURES && now < failing_since + self.patience;
        let most = MAX_TRIAL_FAILURES - u32::from(is_brief);
        let failures = if has_passed { 0 } else { most.min(record.failures + 1) };
        let is_settled = failures == 0 || failures == MAX_TRIAL_FAILURES;
        let next_at = now + TRIAL_PERIOD * u32::from(is_settled);
        *record = Record { is_doubted: false, failures, failing_since, next_at };
    }

    pub fn has_failed(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|record| record.failures == MAX_TRIAL_FAILURES)
    }
}
