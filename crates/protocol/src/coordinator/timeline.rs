//! Keeps each node's recent counters of time, so that the status can say where an iteration's went.

use std::array::from_fn;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use stratus_planner::NodeId;

use super::settings::{MAX_EXPLAINED_NODES, MAX_TIME_SAMPLES, QUIET_S, TIME_SAMPLE_PERIOD};
use crate::{Counters, NodeTime, SimId, Time};

/// The seconds so far of computing, of waiting for the link and for the disk, and of silence.
type Spent = [f64; 4];

#[derive(Default)]
pub(super) struct Timeline {
    samples: BTreeMap<NodeId, VecDeque<(Time, Spent)>>,
    /// The simulations whose slowest iteration waits for the reports that cover it.
    pub unexplained: BTreeSet<SimId>,
}

impl Timeline {
    pub fn record(&mut self, node: NodeId, counters: &Counters, now: Time) {
        let samples = self.samples.entry(node).or_default();
        let (at, [.., silent_s]) = samples.back().copied().unwrap_or((now, [0.0; 4]));
        let gap_s = Some((now - at).as_secs_f64()).filter(|&it| it > QUIET_S).unwrap_or(0.0);
        let link_s = counters.halo_wait_s + counters.copy_wait_s;
        let spent = [counters.computing_s, link_s, counters.flush_wait_s, silent_s + gap_s];
        // The newest sample is replaced if it adds little to the one before.
        let adds_little = |it: &(Time, Spent)| it.1 == spent || at - it.0 < TIME_SAMPLE_PERIOD;
        if samples.iter().nth_back(1).is_some_and(adds_little) {
            samples.pop_back();
        } else if samples.len() == MAX_TIME_SAMPLES {
            // The older half is thinned, so that a long stall stays covered.
            let mut position = 0..;
            samples.retain(|_| {
                position.next().is_some_and(|it| it >= MAX_TIME_SAMPLES / 2 || it % 2 == 0)
            });
        }
        samples.push_back((now, spent));
    }

    /// How the nodes that were busiest with their own work spent `span`.
    pub fn explain(
        &self,
        span: &Range<Time>,
        nodes: impl Iterator<Item = NodeId>,
    ) -> Vec<NodeTime> {
        let time_of = |node| {
            let samples = self.samples.get(&node)?;
            let (before, after) = (spent_by(samples, span.start)?, spent_by(samples, span.end)?);
            // A node that fell silent long before had no part in the iteration.
            samples
                .back()
                .filter(|it| span.start.saturating_sub(it.0).as_secs_f64() < 2.0 * QUIET_S)?;
            // A node counts its silence as whatever it was doing, so the silence is taken first.
            let mut left_s = (span.end - span.start).as_secs_f64();
            let [silent_s, computing_s, disk_s, link_s] = [3, 0, 2, 1].map(|kind| {
                let part_s = (after[kind] - before[kind]).max(0.0).min(left_s);
                left_s -= part_s;
                part_s
            });
            Some(NodeTime { node, computing_s, link_s, disk_s, silent_s, waiting_s: left_s })
        };
        let own_s = |it: &NodeTime| it.silent_s + it.computing_s + it.disk_s + it.link_s / 2.0;
        let mut times = Vec::from_iter(nodes.filter_map(time_of));
        times.sort_by(|a, b| own_s(b).total_cmp(&own_s(a)));
        times.truncate(MAX_EXPLAINED_NODES);
        times
    }
}

/// The counters at `moment`, interpolated. `None` if the samples begin later.
fn spent_by(samples: &VecDeque<(Time, Spent)>, moment: Time) -> Option<Spent> {
    let next = samples.partition_point(|it| it.0 <= moment);
    let (start, mut before) = samples[next.checked_sub(1)?];
    let since_s = (moment - start).as_secs_f64();
    let Some(&(end, after)) = samples.get(next) else {
        before[3] += since_s;
        return Some(before);
    };
    let share = since_s / (end - start).as_secs_f64();
    Some(from_fn(|kind| before[kind] + share * (after[kind] - before[kind])))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_span_is_divided_by_the_reports_around_it_and_a_silent_node_comes_first() {
        let (mut timeline, at) = (Timeline::default(), Time::from_millis);
        timeline.record(NodeId(1), &Counters::default(), at(0));
        for report in 0..9 {
            let (computing_s, flush_wait_s) = (report as f64 / 16.0, report as f64 / 8.0);
            let counters = Counters { computing_s, flush_wait_s, ..Counters::default() };
            timeline.record(NodeId(0), &counters, at(250 * report));
        }
        let times = timeline.explain(&(at(125)..at(1125)), (0..3).map(NodeId));
        let parts =
            |it: &NodeTime| (it.node.0, it.silent_s, it.computing_s, it.disk_s, it.waiting_s);
        assert_eq!(
            Vec::from_iter(times.iter().map(parts)),
            [(1, 1.0, 0.0, 0.0, 0.0), (0, 0.0, 0.25, 0.5, 0.25)]
        );
    }
}
