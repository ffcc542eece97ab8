//! Whom to blame when working nodes cannot reach each other.
//!
//! A broken link stays broken, and benching one of its ends mends it. A congested network drops
//! links here and there, and benching anybody adds to its load.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{NodeId, Time};

/// The more links there are, the longer the worst of the healthy ones stalls.
const PATIENCE_PER_MEMBER: Duration = Duration::from_millis(15);
/// This many recent quarrels with no node in common look like congestion. Then a quarrel has to
/// last this much longer to count.
const SCATTERED: usize = 3;
const RECENT: Duration = Duration::from_secs(60);
const CONGESTION_PATIENCE: Duration = Duration::from_secs(15);

/// One node has been failing to reach another.
pub(super) struct Quarrel {
    pub between: [NodeId; 2],
    pub lasted: Duration,
}

#[derive(Default)]
pub(super) struct Quarrels {
    /// The parties to recent quarrels that share no node, and when each was last party to any.
    parties: BTreeMap<NodeId, Time>,
}

impl Quarrels {
    /// The node with the most quarrels that have lasted; of several, the one most often late.
    pub fn culprit(
        &mut self,
        quarrels: &[Quarrel],
        members: usize,
        times_late: impl Fn(NodeId) -> u32,
        now: Time,
    ) -> Option<NodeId> {
        self.note(quarrels, now);
        let is_congested = self.parties.len() >= 2 * SCATTERED;
        let patience =
            PATIENCE_PER_MEMBER * members as u32 + CONGESTION_PATIENCE * u32::from(is_congested);
        let mut counts = BTreeMap::<NodeId, usize>::new();
        for node in quarrels.iter().filter(|it| it.lasted >= patience).flat_map(|it| it.between) {
            *counts.entry(node).or_default() += 1;
        }
        let worst = counts.into_iter().max_by_key(|&(node, count)| (count, times_late(node), node));
        worst.map(|(node, _)| node)
    }

    fn note(&mut self, quarrels: &[Quarrel], now: Time) {
        self.parties.retain(|_, last| now < *last + RECENT);
        for Quarrel { between, .. } in quarrels {
            let is_apart = between.iter().all(|node| !self.parties.contains_key(node));
            for &node in between {
                if is_apart || self.parties.contains_key(&node) {
                    self.parties.insert(node, now);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OFTEN_LATE: u32 = 0;

    fn quarrels(pairs: &[[u32; 2]], lasted_s: u64) -> Vec<Quarrel> {
        let lasted = Duration::from_secs(lasted_s);
        pairs.iter().map(|pair| Quarrel { between: pair.map(NodeId), lasted }).collect()
    }

    fn blamed(pairs: &[[u32; 2]], lasted_s: u64, members: usize) -> Option<u32> {
        let (quarrels, record) =
            (quarrels(pairs, lasted_s), |it| u32::from(it == NodeId(OFTEN_LATE)));
        Quarrels::default().culprit(&quarrels, members, record, Time::ZERO).map(|node| node.0)
    }

    #[test]
    fn links_that_fail_one_after_another_are_congestion_until_that_is_forgotten() {
        let mut known = Quarrels::default();
        let mut blames = |pair, now| known.culprit(&quarrels(&[pair], 4), 16, |_| 0, now).is_some();
        let verdicts = [[1, 2], [3, 4], [5, 6], [1, 7]].map(|pair| blames(pair, Time::ZERO));
        assert_eq!(verdicts, [true, true, false, false]);
        assert!(blames([1, 7], RECENT));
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
        assert!(blamed(&scattered, 20, 16).is_some());
    }

    #[test]
    fn one_stall_among_the_links_of_a_large_cluster_benches_nobody() {
        assert_eq!(blamed(&[[1, 2]], 4, 400), None);
        assert!(blamed(&[[1, 2]], 7, 400).is_some());
    }
}
