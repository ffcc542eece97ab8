//! The nodes that this node has recently failed to reach.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use stratus_planner::NodeId;

use super::settings::{MIN_UNREACHABLE_TIME, SILENCE_BEFORE_ERROR, SUSPICION_TIMEOUT};
use crate::{LinkError, Time};

#[derive(Default)]
pub(crate) struct SuspectPeers(RefCell<BTreeMap<NodeId, Suspect>>);

struct Suspect {
    /// The times of the first and the last of its consecutive failures.
    first: Time,
    last: Time,
    /// Set while the link counts as failed, and is probed. It counts the forwarders that failed.
    detour: Option<usize>,
}

impl Suspect {
    fn is_current(&self, now: Time) -> bool {
        self.detour.is_some() || now < self.last + SUSPICION_TIMEOUT
    }
}

impl SuspectPeers {
    /// Records the result of a request to a node, which the leader hears if it `is_running`.
    /// Returns whether the link now counts as failed, which it does until [`Self::end_probe`]. A
    /// success does not end that, because small messages may pass where large ones do not.
    pub(super) fn note(
        &self,
        node: NodeId,
        error: Option<LinkError>,
        is_running: bool,
        now: Time,
    ) -> bool {
        let mut suspects = self.0.borrow_mut();
        let earlier = suspects.get(&node).filter(|it| it.is_current(now));
        if earlier.is_some_and(|it| it.detour.is_some()) {
            return false;
        }
        let Some(error) = error else {
            suspects.remove(&node);
            return false;
        };
        let began =
            if error == LinkError::Silent { now.saturating_sub(SILENCE_BEFORE_ERROR) } else { now };
        let first = if is_running { earlier.map_or(began, |it| it.first.min(began)) } else { now };
        let has_failed = now >= first + MIN_UNREACHABLE_TIME;
        suspects.insert(node, Suspect { first, last: now, detour: has_failed.then_some(0) });
        has_failed
    }

    /// Ends a link's failure, because it `is_mended` or because the other node had stopped.
    pub(super) fn end_probe(&self, node: NodeId, is_mended: bool, now: Time) {
        let mut suspects = self.0.borrow_mut();
        match is_mended {
            true => suspects.remove(&node),
            false => suspects.insert(node, Suspect { first: now, last: now, detour: None }),
        };
    }

    /// If the link to `node` has failed, the turn of the member that forwards its requests.
    pub(super) fn detour(&self, node: NodeId) -> Option<usize> {
        self.0.borrow().get(&node)?.detour
    }

    /// Moves on to the next forwarder, once for all the requests that failed in this `turn`.
    pub(super) fn end_detour(&self, node: NodeId, turn: usize) {
        let mut suspects = self.0.borrow_mut();
        if let Some(suspect) = suspects.get_mut(&node).filter(|it| it.detour == Some(turn)) {
            suspect.detour = Some(turn + 1);
        }
    }

    pub fn has(&self, node: NodeId, now: Time) -> bool {
        self.0.borrow().get(&node).is_some_and(|it| it.is_current(now))
    }

    /// The nodes to report to the leader as unreachable, and for how long each has been failing.
    pub fn unreachable(&self, now: Time) -> Vec<(NodeId, Duration)> {
        let mut suspects = self.0.borrow_mut();
        suspects.retain(|_, it| it.is_current(now));
        let unreachable = suspects.iter().filter(|(_, it)| it.detour.is_some());
        unreachable.map(|(&node, it)| (node, now - it.first)).collect()
    }
}
