//! How fast each node is, from what its work has cost it.
//!
//! For its processor, its disk and its link, the question is the same: how long would this node
//! take over a typical node's share, compared with what holds up a typical node? So a node that
//! has shed work is still known to be slow, and a slow disk that nobody waits for is left alone.

use std::collections::BTreeMap;
use std::time::Duration;

use stratus_planner::NodeId;

use crate::message::Report;
use crate::{Ledger, Time};

/// The least time over which costs are compared.
const WINDOW: Duration = Duration::from_secs(1);
/// An observation is taken to cost as much as this many cells. Every node gets much the same mix
/// of the two, so the figure hardly matters.
const CELLS_PER_OBSERVATION: u64 = 30;
/// Speeds above this are noise. Below the second, a node's latency costs more than its work saves.
const FULL_SPEED: f64 = 0.75;
const USEFUL_SPEED: f64 = 0.3;
/// A process whose timers are this late, and this many times later than is usual, is being stopped.
const STUTTER_S: f64 = 0.02;
const STUTTER_RATIO: f64 = 4.0;

#[derive(Default)]
pub(super) struct Pace {
    next_review: Time,
    nodes: BTreeMap<NodeId, Gait>,
}

struct Gait {
    /// The report that began the present window, and when it came.
    mark: (Report, Time),
    /// Its speed in the last two windows in which it worked. One bad window proves nothing.
    speeds: [f64; 2],
    stutters: bool,
    load: f64,
}

/// For the processor, the disk and the link: the work done a second, and the time that a unit took.
type Effort = [(f64, f64); 3];

impl Pace {
    pub fn speed(&self, node: NodeId) -> f64 {
        let speed = self.nodes.get(&node).map_or(1.0, |gait| gait.speeds[0].max(gait.speeds[1]));
        if speed >= FULL_SPEED { 1.0 } else { ((speed * 10.0).round() / 10.0).max(0.1) }
    }

    pub fn is_slow(&self, node: NodeId) -> bool {
        self.speed(node) < USEFUL_SPEED || self.nodes.get(&node).is_some_and(|gait| gait.stutters)
    }

    pub fn load(&self, node: NodeId) -> f64 {
        self.nodes.get(&node).map_or(0.0, |gait| gait.load)
    }

    pub fn review<'a>(
        &mut self,
        ledger: &Ledger,
        reports: impl Iterator<Item = &'a (Report, Time)> + Clone,
        now: Time,
    ) {
        if now < self.next_review {
            return;
        }
        self.next_review = now + WINDOW;
        let usual_lag_s = median(reports.clone().map(|(report, _)| report.usage.lag_s.into()));
        let mut efforts = Vec::new();
        for latest @ (report, _) in reports {
            let node = report.from.0;
            let fresh =
                || Gait { mark: latest.clone(), speeds: [1.0; 2], stutters: false, load: 0.0 };
            let known = self.nodes.remove(&node).filter(|gait| gait.mark.0.from == report.from);
            let mut gait = known.unwrap_or_else(fresh);
            let lag_s = f64::from(report.usage.lag_s) * if gait.stutters { 2.0 } else { 1.0 };
            gait.stutters = lag_s > STUTTER_S.max(usual_lag_s * STUTTER_RATIO);
            // A node that does no work cannot show its speed, and starts afresh when it is back.
            gait.speeds = if ledger.member(node).works() { gait.speeds } else { [1.0; 2] };
            efforts.extend(gait.close_window(latest).map(|effort| (node, effort)));
            self.nodes.insert(node, gait);
        }
        // The steps of different models cannot be compared.
        if efforts.len() >= 3
            && ledger.runs.values().filter(|run| !run.open.is_empty()).count() == 1
        {
            self.compare(&efforts);
        }
    }

    fn compare(&mut self, efforts: &[(NodeId, Effort)]) {
        let typical = |resource: usize, of: fn(&(f64, f64)) -> f64| {
            median(efforts.iter().map(|(_, effort)| of(&effort[resource])))
        };
        let (work, cost) =
            ([0, 1, 2].map(|r| typical(r, |e| e.0)), [0, 1, 2].map(|r| typical(r, |e| e.1)));
        let busy = |cost: [f64; 3]| (0..3).map(|r| work[r] * cost[r]).fold(0.0, f64::max);
        for (node, effort) in efforts {
            let own = busy(effort.map(|(_, cost)| cost));
            // Whatever leaves a node idle half of the time is not what the others are waiting for.
            let speed = if own > 0.5 { (busy(cost) / own).min(1.0) } else { 1.0 };
            self.nodes.entry(*node).and_modify(|gait| gait.speeds = [speed, gait.speeds[0]]);
        }
    }
}

impl Gait {
    /// Its effort since the mark, if it has finished enough to tell.
    fn close_window(&mut self, latest: &(Report, Time)) -> Option<Effort> {
        let ((old, then), (new, now)) = (&self.mark, latest);
        let (before, after) = (old.counters, new.counters);
        let seconds = Some((*now - *then).as_secs_f64()).filter(|&seconds| seconds > 0.0)?;
        self.load = ((new.usage.computing_s - old.usage.computing_s) / seconds).clamp(0.0, 1.0);
        let cells = after.cells - before.cells
            + CELLS_PER_OBSERVATION * (after.observations - before.observations);
        let flushed = after.flushed_bytes - before.flushed_bytes;
        let received = after.halo_bytes + after.copy_bytes - before.halo_bytes - before.copy_bytes;
        let is_working = new.activity != crate::Activity::Idle;
        if is_working && (cells == 0 || flushed == 0) && seconds < 10.0 {
            return None;
        }
        let rate = |work: u64, took_s: f64| (work as f64 / seconds, took_s / work.max(1) as f64);
        let effort = [
            rate(cells, new.usage.stepping_s - old.usage.stepping_s),
            rate(flushed, after.flush_s - before.flush_s),
            (received as f64 / seconds, new.usage.link_s_per_byte.into()),
        ];
        self.mark = latest.clone();
        (is_working || cells > 0).then_some(effort)
    }
}

fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<f64> = values.collect();
    values.sort_unstable_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
}
