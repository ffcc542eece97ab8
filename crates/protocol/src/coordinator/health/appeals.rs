//! Undoes a verdict of slowness as soon as a direct test contradicts it.
//!
//! A link and a disk can be tested by a trial, and a stopped process shows even when it is idle. A
//! node that passes its test gets its former speed back. It does so only once in
//! [`MAX_QUARANTINE`], because some faults show only under work. A slow processor always does.

use std::collections::BTreeMap;

use super::load::{DISK, LINK, PROCESSOR};
use super::settings::MAX_QUARANTINE;
use crate::{NodeId, Time};

#[derive(Default)]
pub struct Appeals(BTreeMap<NodeId, Appeal>);

struct Appeal {
    opened_at: Time,
    resource: usize,
    /// The node's speed before the verdict, until it has that again.
    speed: Option<f64>,
}

impl Appeals {
    /// Notes that a node of this `speed` is being blamed for `resource`.
    pub fn open(&mut self, node: NodeId, speed: f64, resource: usize, now: Time) {
        let is_relapse = self.0.get(&node).is_some_and(|it| now < it.opened_at + MAX_QUARANTINE);
        if resource != PROCESSOR && !is_relapse {
            self.0.insert(node, Appeal { opened_at: now, resource, speed: Some(speed) });
        }
    }

    /// Whether a trial that the node passes ends its quarantine.
    pub fn awaits_trial(&self, node: NodeId) -> bool {
        self.0
            .get(&node)
            .is_some_and(|it| it.speed.is_some() && [LINK, DISK].contains(&it.resource))
    }

    /// Ends the appeal of a node that is healthy again, and returns its former speed.
    pub fn grant(&mut self, node: NodeId) -> Option<f64> {
        self.0.get_mut(&node)?.speed.take()
    }

    pub fn forget(&mut self, node: NodeId) {
        self.0.remove(&node);
    }
}
