//! The links between running nodes that have failed.
//!
//! Nodes go on probing their failed links, so the links of excluded nodes count too. That is how the
//! end which many links have in common is found, even if each of its neighbours was blamed first.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::NodeId;

#[derive(Default)]
pub struct FailedLinks(BTreeMap<NodeId, BTreeMap<NodeId, Duration>>);

impl FailedLinks {
    pub fn add(&mut self, [a, b]: [NodeId; 2], lasted: Duration) {
        for (end, other) in [(a, b), (b, a)] {
            let known = self.0.entry(end).or_default().entry(other).or_default();
            *known = lasted.max(*known);
        }
    }

    pub fn count(&self, node: NodeId) -> usize {
        self.0.get(&node).map_or(0, BTreeMap::len)
    }

    /// The other ends of the failed links of `node`, and for how long each link has failed.
    pub fn of(&self, node: NodeId) -> impl Iterator<Item = (NodeId, Duration)> {
        self.0.get(&node).into_iter().flatten().map(|(&other, &lasted)| (other, lasted))
    }

    pub fn separate(&self, a: NodeId, b: NodeId) -> bool {
        self.0.get(&a).is_some_and(|links| links.contains_key(&b))
    }
}
