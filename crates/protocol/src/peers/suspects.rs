//! The nodes that this one has lately failed to reach.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use stratus_planner::NodeId;

use crate::{LinkError, Time};

/// Other sources are preferred for this long after a failure.
const MEMORY: Duration = Duration::from_secs(10);
/// The leader is told of a node that has been failing for this long, and has failed this recently.
const PERSISTENT: Duration = Duration::from_millis(500);
const FRESH: Duration = Duration::from_secs(2);

/// For each doubted node, when the first and the last of its unbroken failures happened.
#[derive(Default)]
pub(crate) struct SuspectPeers(RefCell<BTreeMap<NodeId, (Time, Time)>>);

impl SuspectPeers {
    pub fn note(&self, node: NodeId, error: Option<LinkError>, now: Time) {
        let mut suspects = self.0.borrow_mut();
        let Some(error) = error else {
            suspects.remove(&node);
            return;
        };
        // Silence has already lasted a while by the time that it is reported.
        let began = if error == LinkError::Silent { now.saturating_sub(FRESH) } else { now };
        let earlier = suspects.get(&node).filter(|&&(_, last)| now < last + MEMORY);
        let first = earlier.map_or(began, |&(first, _)| first);
        suspects.insert(node, (first, now));
    }

    pub fn has(&self, node: NodeId, now: Time) -> bool {
        self.0.borrow().get(&node).is_some_and(|&(_, last)| now < last + MEMORY)
    }

    /// The nodes to complain of, and for how long each has been failing.
    pub fn unreachable(&self, now: Time) -> Vec<(NodeId, Duration)> {
        let mut suspects = self.0.borrow_mut();
        suspects.retain(|_, &mut (_, last)| now < last + MEMORY);
        let serious =
            |&(first, last): &(Time, Time)| last >= first + PERSISTENT && now < last + FRESH;
        let unreachable = suspects.iter().filter(|(_, times)| serious(times));
        unreachable.map(|(&node, &(first, _))| (node, now - first)).collect()
    }
}
