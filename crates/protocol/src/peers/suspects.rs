//! The nodes that this node has recently failed to reach.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use stratus_planner::NodeId;

use super::settings::{MAX_FAILURE_AGE, MIN_UNREACHABLE_TIME, SUSPICION_TIMEOUT};
use crate::{LinkError, Time};

/// For each suspect node, the times of the first and the last of its consecutive failures.
#[derive(Default)]
pub(crate) struct SuspectPeers(RefCell<BTreeMap<NodeId, (Time, Time)>>);

impl SuspectPeers {
    pub fn note(&self, node: NodeId, error: Option<LinkError>, now: Time) {
        let mut suspects = self.0.borrow_mut();
        let Some(error) = error else {
            suspects.remove(&node);
            return;
        };
        // A silent connection had already failed some time before the error was reported.
        let began =
            if error == LinkError::Silent { now.saturating_sub(MAX_FAILURE_AGE) } else { now };
        let earlier = suspects.get(&node).filter(|&&(_, last)| now < last + SUSPICION_TIMEOUT);
        let first = earlier.map_or(began, |&(first, _)| first);
        suspects.insert(node, (first, now));
    }

    pub fn has(&self, node: NodeId, now: Time) -> bool {
        self.0.borrow().get(&node).is_some_and(|&(_, last)| now < last + SUSPICION_TIMEOUT)
    }

    /// The nodes to report to the leader as unreachable, and for how long each has been failing.
    pub fn unreachable(&self, now: Time) -> Vec<(NodeId, Duration)> {
        let mut suspects = self.0.borrow_mut();
        suspects.retain(|_, &mut (_, last)| now < last + SUSPICION_TIMEOUT);
        let serious = |&(first, last): &(Time, Time)| {
            last >= first + MIN_UNREACHABLE_TIME && now < last + MAX_FAILURE_AGE
        };
        let unreachable = suspects.iter().filter(|(_, times)| serious(times));
        unreachable.map(|(&node, &(first, _))| (node, now - first)).collect()
    }
}
