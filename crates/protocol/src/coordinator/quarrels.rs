//! Whom to blame when working nodes cannot reach each other.
//!
//! A broken link stays broken, and benching one of its ends mends it. A congested network drops
//! links here and there, and benching anybody adds to its load.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::NodeId;

/// The more links there are, the longer the worst of the healthy ones stalls.
const PATIENCE_PER_MEMBER: Duration = Duration::from_millis(15);
/// This many quarrels with no node in common look like congestion, until they have lasted so long.
const SCATTERED: usize = 3;
const CONGESTION_PATIENCE: Duration = Duration::from_secs(10);

/// One node has been failing to reach another.
pub(super) struct Quarrel {
    pub between: [NodeId; 2],
    pub lasted: Duration,
}

/// The node with the most quarrels that have lasted; of several, the one most often late before.
pub(super) fn culprit(
    quarrels: Vec<Quarrel>,
    members: usize,
    times_late: impl Fn(NodeId) -> u32,
) -> Option<NodeId> {
    let congestion = if are_scattered(&quarrels) { CONGESTION_PATIENCE } else { Duration::ZERO };
    let patience = congestion + PATIENCE_PER_MEMBER * members as u32;
    let mut counts = BTreeMap::<NodeId, usize>::new();
    for node in quarrels.iter().filter(|it| it.lasted >= patience).flat_map(|it| it.between) {
        *counts.entry(node).or_default() += 1;
    }
    counts
        .into_iter()
        .max_by_key(|&(node, count)| (count, times_late(node), node))
        .map(|(node, _)| node)
}

fn are_scattered(quarrels: &[Quarrel]) -> bool {
    let mut parties = BTreeSet::new();
    for quarrel in quarrels {
        if quarrel.between.iter().all(|node| !parties.contains(node)) {
            parties.extend(quarrel.between);
        }
    }
    parties.len() >= 2 * SCATTERED
}

#[cfg(test)]
mod tests {
    use super::*;

    const OFTEN_LATE: u32 = 0;

    fn blamed(pairs: &[[u32; 2]], lasted_s: u64, members: usize) -> Option<u32> {
        let lasted = Duration::from_secs(lasted_s);
        let quarrels = pairs.iter().map(|pair| Quarrel { between: pair.map(NodeId), lasted });
        culprit(quarrels.collect(), members, |node| u32::from(node.0 == OFTEN_LATE))
            .map(|node| node.0)
    }

    #[test]
    fn the_node_that_nobody_reaches_is_blamed_at_once() {
        assert_eq!(blamed(&[[1, 2], [3, 2], [4, 2], [2, 5]], 1, 16), Some(2));
    }

    #[test]
    fn of_two_that_quarrel_the_one_with_a_record_is_blamed() {
        assert_eq!(blamed(&[[OFTEN_LATE, 7]], 1, 16), Some(OFTEN_LATE));
    }

    #[test]
    fn scattered_quarrels_are_blamed_on_somebody_only_once_they_have_lasted() {
        let scattered = [[1, 2], [3, 4], [5, 6]];
        assert_eq!(blamed(&scattered, 4, 16), None);
        assert!(blamed(&scattered, 12, 16).is_some());
    }

    #[test]
    fn one_stall_among_the_links_of_a_large_cluster_benches_nobody() {
        assert_eq!(blamed(&[[1, 2]], 4, 400), None);
        assert!(blamed(&[[1, 2]], 7, 400).is_some());
    }
}
