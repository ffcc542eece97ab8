//! Finds the few machines of a large cluster whose cores are taken from them in bursts.
//!
//! Such a machine is no straggler, because it recovers within seconds. A smaller share does not help
//! either, because all nodes wait for its halos while it stalls. So each node has an account of the time
//! that it has lost while the others were idle. The account shrinks by what leaving the node out would
//! cost, which is its share of the time. A node whose account has grown too large gets no work for a
//! while (journal 10400).

use std::collections::BTreeMap;
use std::time::Duration;

use super::load::{Load, PROCESSOR, UnitCosts, median};
use super::settings::{
    MAX_QUARANTINE, MID_CYCLE_STARVATION, MIN_TIMEOUT, STARVED_ITERATIONS, STARVED_RATIO,
    STRAGGLER_RATIO,
};
use crate::{NodeId, Time};

#[derive(Default)]
pub struct Starvation {
    nodes: BTreeMap<NodeId, Account>,
    costs: UnitCosts,
}

#[derive(Default)]
struct Account {
    /// The node's totals when the present interval began.
    start: Load,
    latest: Load,
    /// Whether `latest` has yet to be counted.
    is_new: bool,
    /// The time that it has lost. The unit is what moving its blocks between two cycles would cost.
    lost: f64,
    excluded_until: Time,
}

impl Starvation {
    /// Takes in a node's `total` load, [with its delays](Load::with_delays). A step's processor time is
    /// known only when it ends, so an interval has some steps that have ended, unless it has none.
    pub fn heard(&mut self, node: NodeId, total: Load, iteration: Duration) {
        let it = self.nodes.entry(node).or_insert(Account { start: total, ..Account::default() });
        let latest = total.since(&it.start).on(PROCESSOR);
        let is_long =
            latest.elapsed_s >= MIN_TIMEOUT.max(STARVED_ITERATIONS * iteration).as_secs_f64();
        if is_long && (latest.work[PROCESSOR] > 0.0 || !latest.is_in_use()) {
            (it.start, it.latest, it.is_new) = (total, latest, true);
        }
    }

    pub fn forget(&mut self, node: NodeId) {
        self.nodes.remove(&node);
    }

    /// Adds the latest intervals to the accounts of the nodes for which `works` is true. Moving a
    /// node's blocks now would take `takeover`, and between two cycles it costs half as much.
    pub fn count(&mut self, works: impl Fn(NodeId) -> bool, takeover: Duration) {
        let working = self.nodes.iter().filter(|(node, _)| works(**node));
        let loads = Vec::from_iter(working.map(|(_, it)| it.latest));
        self.costs.update(loads.iter());
        let typical = median(loads.iter().map(Load::utilization).collect());
        let unit_s = (takeover / 2).max(MIN_TIMEOUT).as_secs_f64();
        let excess = |load: &Load| {
            let (own, explained) = (load.utilization(), self.costs.expected(load).max(typical));
            (own > (STARVED_RATIO * explained).max(1.0 / STRAGGLER_RATIO))
                .then_some(own - explained)
        };
        // The others wait once, however many nodes are starved at that time.
        let at_once = loads.iter().filter_map(excess).count() as f64;
        for (&node, it) in &mut self.nodes {
            if !std::mem::take(&mut it.is_new) || !works(node) {
                continue;
            }
            let elapsed = it.latest.elapsed_s / unit_s;
            it.lost = (it.lost - elapsed / loads.len() as f64).max(0.0);
            if let Some(excess) = excess(&it.latest) {
                // One stall is never enough, however long it is.
                it.lost += (excess * elapsed).min(1.0) / at_once;
            }
        }
    }

    /// Excludes the node that has lost most, if that is enough. In mid-cycle it takes more, because the
    /// commits wait for a takeover.
    pub fn exclude_worst(&mut self, is_mid_cycle: bool, now: Time) -> Option<NodeId> {
        let limit = if is_mid_cycle { MID_CYCLE_STARVATION } else { 1.0 };
        let over = self.nodes.iter_mut().filter(|(_, it)| it.lost > limit);
        let (&node, it) = over.max_by(|a, b| a.1.lost.total_cmp(&b.1.lost))?;
        (it.lost, it.excluded_until) = (0.0, now + MAX_QUARANTINE);
        Some(node)
    }

    pub fn is_excluded(&self, node: NodeId, now: Time) -> bool {
        self.nodes.get(&node).is_some_and(|it| now < it.excluded_until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    /// A second's share with steps to take, and their processor time.
    type Second = (f64, f64);
    const IDLE: Second = (0.3, 0.3);
    const STALLED: Second = (1.0, 0.1);

    /// Whether node 0 of twenty is excluded after its `own` seconds, between cycles and in mid-cycle.
    fn verdicts(own: &[Second], others: Second, takeover: Duration) -> [bool; 2] {
        [false, true].map(|is_mid_cycle| {
            let (mut it, mut totals) = (Starvation::default(), [Load::default(); 20]);
            for &own in [IDLE].iter().chain(own) {
                for (node, total) in (0..).zip(&mut totals) {
                    let (busy_s, cpu_s) = if node == 0 { own } else { others };
                    total.elapsed_s += 1.0;
                    total.busy_s[PROCESSOR] += busy_s;
                    total.work[PROCESSOR] += cpu_s;
                    it.heard(NodeId(node), *total, SECOND / 10);
                }
                it.count(|_| true, takeover);
            }
            let excluded = it.exclude_worst(is_mid_cycle, Time::ZERO);
            assert_eq!(it.exclude_worst(false, Time::ZERO).filter(|it| it.0 > 0), None);
            assert!(!it.is_excluded(NodeId(0), MAX_QUARANTINE));
            excluded == Some(NodeId(0)) && it.is_excluded(NodeId(0), Time::ZERO)
        })
    }

    #[test]
    fn stalls_add_up_until_they_have_cost_more_than_moving_the_blocks() {
        let after = |own: &[Second], takeover| verdicts(own, IDLE, takeover);
        assert_eq!(after(&[STALLED], Duration::ZERO), [false; 2]);
        assert_eq!(after(&[STALLED, IDLE, IDLE, STALLED], Duration::ZERO), [true, false]);
        assert_eq!(after(&[STALLED; 20], Duration::ZERO), [true; 2]);
        assert_eq!(after(&[STALLED; 2], 4 * SECOND), [false; 2]);
        let seldom = [&[STALLED][..], &[IDLE; 9]].concat().repeat(5);
        assert_eq!(after(&seldom, Duration::ZERO), [false; 2], "its cores are worth more");
    }

    #[test]
    fn nodes_that_stall_at_the_same_time_share_the_blame() {
        let left_out = |stalling: u32, stalls: usize| {
            let (mut it, mut totals) = (Starvation::default(), [Load::default(); 400]);
            for second in [IDLE, STALLED].repeat(stalls) {
                for (node, total) in (0..).zip(&mut totals) {
                    let (busy_s, cpu_s) = if node < stalling { second } else { IDLE };
                    total.elapsed_s += 1.0;
                    total.busy_s[PROCESSOR] += busy_s;
                    total.work[PROCESSOR] += cpu_s;
                    it.heard(NodeId(node), *total, SECOND / 10);
                }
                it.count(|_| true, SECOND);
            }
            std::iter::from_fn(|| it.exclude_worst(false, Time::ZERO)).count()
        };
        assert_eq!([left_out(1, 3), left_out(10, 3), left_out(10, 15)], [1, 0, 10]);
    }

    #[test]
    fn a_node_is_not_starved_if_its_work_or_the_other_nodes_explain_its_time() {
        let is_starved = |own: &[Second], others| verdicts(&own.repeat(9), others, SECOND)[0];
        assert!(is_starved(&[STALLED], IDLE));
        assert!(!is_starved(&[STALLED], (0.8, 0.8)), "the others are busy");
        assert!(!is_starved(&[(1.0, 0.9)], IDLE), "its steps are costly");
        assert!(!is_starved(&[(1.0, 0.0), (1.0, 0.0), (1.0, 3.0)], IDLE), "its steps are long");
        assert!(!is_starved(&[(0.9, 0.3)], (0.3, 0.1)), "all share their cores");
        assert!(!is_starved(&[(0.3, 0.03)], (0.03, 0.03)), "nobody waits for it");
    }
}
