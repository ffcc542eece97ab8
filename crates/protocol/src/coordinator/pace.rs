//! How fast each node is, from what its work has cost it.
//!
//! For its processor, its disk and its link, the question is the same: how long would this node
//! take over a typical node's share, compared with what holds up a typical node? So a node that
//! has shed work is still known to be slow, and a slow disk that nobody waits for is left alone.

use std::collections::BTreeMap;
use std::time::Duration;

use stratus_planner::NodeId;

use super::mix::{discount, median};
use super::speed::{Company, Speed};
use crate::ledger::{Cause, Presence, Run};
use crate::message::Report;
use crate::{Activity, Ledger, Time};

/// Costs are compared over a few iterations, within these limits; but never over less than one,
/// whose phases cost differently.
const WINDOW: [Duration; 2] = [Duration::from_millis(400), Duration::from_secs(1)];
/// An observation is taken to cost as much as this many cells, until `mix` finds otherwise.
const CELLS_PER_OBSERVATION: u64 = 6;
/// Each revision may make a plan, so they are this many commits apart unless one is pressing.
const REVISION_GAP: u64 = 10;
/// Where shares are thin, only a speed below this is told from the usual.
const THIN_TELLING: f64 = 0.15;
const SPEEDS: [f64; 2] = [0.05, 1.5];
/// A takeover slows the nodes that take over and those that feed them. To judge them meanwhile
/// would lead to further takeovers, so the cluster gets this long to settle.
const SETTLING: (u64, Duration) = (6, Duration::from_secs(30));
/// A write-off is a guess, which comparing corrects. But two nodes cannot be compared, nor any
/// while several runs share them; so it lapses once its node has worked for this long without.
const WRITE_OFF: Duration = Duration::from_secs(60);
/// A process whose timers are this late, and this many times later than is usual, is being stopped.
const STUTTER_S: f64 = 0.02;
const STUTTER_RATIO: f64 = 2.5;

#[derive(Default)]
pub(super) struct Pace {
    next_review: Time,
    /// No costs are compared until the runs have reached this sum of commits, or this time.
    disturbed_until: (u64, Time),
    /// The sum of commits at the last revision that changed a speed.
    revised: Option<u64>,
    nodes: BTreeMap<NodeId, Gait>,
    /// Whether an iteration was open at the last review.
    was_under_way: bool,
}

struct Gait {
    /// The report that began the present window, and when it came.
    mark: (Report, Time),
    /// What the planner is told.
    speed: Speed,
    /// While that is only a write-off: how much longer it holds.
    written_off_for: Option<Duration>,
    stutters: bool,
    load: f64,
}

/// What a node did in one window.
struct Effort {
    /// For the processor, the disk and the link: the work done a second.
    work: [f64; 3],
    /// And the time that a unit of it took.
    cost: [f64; 3],
    /// The part of its processor's work that was observations.
    mix: f64,
    /// False if it was also moving blocks or observations, which slows everything else.
    is_steady: bool,
}

impl Pace {
    pub fn speed(&self, node: NodeId) -> f64 {
        self.nodes.get(&node).map_or(1.0, |gait| gait.speed.get())
    }

    /// Whether the others would do better to take over its work than to wait for it.
    pub fn is_slow(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|gait| gait.speed.collapsed || gait.stutters)
    }

    pub fn stutters(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|gait| gait.stutters)
    }

    pub fn load(&self, node: NodeId) -> f64 {
        self.nodes.get(&node).map_or(0.0, |gait| gait.load)
    }

    /// A node has held everybody up, so its next try is with a small share.
    pub fn write_off(&mut self, node: NodeId) {
        if let Some(gait) = self.nodes.get_mut(&node) {
            (gait.speed, gait.written_off_for) = (Speed::at(SPEEDS[0]), Some(WRITE_OFF));
        }
    }

    /// A node has come or gone.
    pub fn disturb(&mut self, ledger: &Ledger, now: Time) {
        if ledger.is_under_way() {
            self.disturbed_until = (ledger.commits + SETTLING.0, now + SETTLING.1);
            self.nodes.values_mut().for_each(|gait| gait.speed.suspicion = None);
        }
    }

    /// A cycle begins with every node fetching from every other, which says little of any.
    fn await_first_commit(&mut self, ledger: &Ledger, now: Time) {
        let are_batches_new =
            |run: &Run| ledger.simulations[&run.sim].cohorts.contains_key(&(run.done + 1));
        if !std::mem::replace(&mut self.was_under_way, ledger.is_under_way()) {
            let is_cycle_ahead = ledger.active_runs().any(|(_, run)| are_batches_new(run));
            self.disturbed_until = (ledger.commits + u64::from(is_cycle_ahead), now + SETTLING.1);
        }
    }

    pub fn review<'a>(
        &mut self,
        ledger: &Ledger,
        reports: impl Iterator<Item = &'a (Report, Time)> + Clone,
        iteration: Duration,
        now: Time,
    ) {
        self.await_first_commit(ledger, now);
        let usual_lag_s = median(reports.clone().map(|(report, _)| report.usage.lag_s.into()));
        let is_due = now >= self.next_review;
        let mut efforts = Vec::new();
        for latest @ (report, _) in reports {
            let node = report.from.0;
            let gait = self.nodes.entry(node).or_insert_with(|| Gait::new(latest));
            if gait.mark.0.from != report.from {
                *gait = Gait::new(latest);
            }
            // A node that was found slow has to get well clear of the line, or it would flap.
            let was_slow =
                gait.stutters || ledger.member(node).presence == Presence::Late(Cause::Slow);
            let line_s = STUTTER_S.max(usual_lag_s * STUTTER_RATIO);
            gait.stutters =
                f64::from(report.usage.lag_s) > if was_slow { line_s / 2.0 } else { line_s };
            // Once its open work has been taken over, it can come back to a smaller share.
            gait.speed.collapsed &= ledger.member(node).works();
            let effort = is_due.then(|| gait.close_window(latest)).flatten();
            let is_telling = !gait.stutters || ledger.member(node).works();
            efforts.extend(effort.filter(|_| is_telling).map(|effort| (node, effort)));
        }
        if is_due {
            let window = (iteration * 3).clamp(WINDOW[0], WINDOW[1]).max(iteration);
            self.next_review = now + window;
            self.nodes.retain(|&node, _| ledger.member(node).is_alive());
            self.forgive(ledger, window);
        }
        // The steps of different models cannot be compared.
        let active = ledger.active_runs().filter(|(_, run)| !run.open.is_empty());
        let is_settled = ledger.commits >= self.disturbed_until.0 || now >= self.disturbed_until.1;
        if efforts.len() >= 3 && active.count() == 1 && is_settled {
            for resource in 0..3 {
                discount(efforts.iter_mut().map(|(_, e)| (e.mix, &mut e.cost[resource])));
            }
            self.compare(&efforts, ledger.is_spread_thin());
            self.revise(ledger.commits);
        }
    }

    fn forgive(&mut self, ledger: &Ledger, window: Duration) {
        let is_under_way = ledger.is_under_way();
        for (&node, gait) in &mut self.nodes {
            let is_working = is_under_way && ledger.member(node).works();
            if let Some(left) = gait.written_off_for.filter(|_| is_working) {
                gait.written_off_for = left.checked_sub(window);
                if gait.written_off_for.is_none() {
                    gait.speed = Speed::default();
                }
            }
        }
    }

    fn revise(&mut self, commits: u64) {
        let noise = median(self.nodes.values().filter_map(|gait| gait.speed.noise()));
        let company = Company { nodes: self.nodes.len(), noise };
        let is_soon = self.revised.is_some_and(|last| commits.abs_diff(last) < REVISION_GAP);
        if is_soon && !self.nodes.values().any(|gait| gait.speed.is_pressing(company)) {
            return;
        }
        for (node, gait) in &mut self.nodes {
            if gait.speed.revise(company) {
                tracing::info!(node = node.0, speed = gait.speed.get(), "a new speed");
                self.revised = Some(commits);
            }
        }
    }

    fn compare(&mut self, efforts: &[(NodeId, Effort)], is_thin: bool) {
        let typical = |of: fn(&Effort) -> [f64; 3]| {
            [0, 1, 2].map(|resource| median(efforts.iter().map(|(_, effort)| of(effort)[resource])))
        };
        let (work, cost) = (typical(|effort| effort.work), typical(|effort| effort.cost));
        let busy = |cost: [f64; 3]| (0..3).map(|r| work[r] * cost[r]).fold(0.0, f64::max);
        let speed = |effort: &Effort| {
            let (own, usual) = (busy(effort.cost), busy(cost));
            // Whatever leaves a node idle half of the time is not what the others are waiting for.
            let speed = if own.max(usual) > 0.5 { usual / own } else { 1.0 };
            // The time of a small write or answer is mostly waiting, and says little of its bytes.
            let speed = if is_thin && speed > THIN_TELLING { 1.0 } else { speed };
            speed.clamp(SPEEDS[0], SPEEDS[1])
        };
        // Machines break one at a time. Many that slow at once are all waiting for something else.
        let collapsing = |(node, effort): &&(NodeId, Effort)| {
            self.nodes[node].speed.is_collapse(speed(effort), true)
        };
        if efforts.iter().filter(collapsing).count() > 1 + efforts.len() / 16 {
            return self.nodes.values_mut().for_each(|gait| gait.speed.suspicion = None);
        }
        for (node, effort) in efforts {
            let gait = self.nodes.get_mut(node).expect("its gait gave this effort");
            gait.speed.learn(speed(effort), effort.is_steady);
            gait.written_off_for.take_if(|_| effort.is_steady && gait.speed.noise().is_some());
        }
    }
}

impl Gait {
    fn new(mark: &(Report, Time)) -> Gait {
        let (speed, written_off_for, stutters, load) = Default::default();
        Gait { mark: mark.clone(), speed, written_off_for, stutters, load }
    }

    /// Its effort since the mark, if it has finished enough to tell.
    fn close_window(&mut self, latest: &(Report, Time)) -> Option<Effort> {
        let ((old, then), (new, now)) = (&self.mark, latest);
        let seconds = Some((*now - *then).as_secs_f64()).filter(|&seconds| seconds > 0.0)?;
        // A report that was given up on can still arrive, after a later one.
        let since = |count: fn(&Report) -> u64| count(new).saturating_sub(count(old)) as f64;
        let cells = since(|r| r.counters.cells + CELLS_PER_OBSERVATION * r.counters.observations);
        let flushed = since(|r| r.counters.flushed_bytes);
        let received = since(|r| r.counters.halo_bytes + r.counters.copy_bytes);
        let moved = since(|r| r.counters.observation_bytes + r.counters.migrated_bytes);
        let flush_s = new.counters.flush_s - old.counters.flush_s;
        self.load = ((new.usage.computing_s - old.usage.computing_s) / seconds).clamp(0.0, 1.0);
        let is_working = new.activity != Activity::Idle;
        // A disk that has finished nothing in a whole window has told enough.
        let is_telling = cells > 0.0 && flushed > 0.0 || flush_s > seconds * 0.9;
        if is_working && !is_telling && seconds < 10.0 {
            return None;
        }
        let effort = Effort {
            work: [cells, flushed, received].map(|work| work / seconds),
            cost: [
                (new.usage.stepping_s - old.usage.stepping_s) / cells.max(1.0),
                flush_s / flushed.max(1.0),
                new.usage.link_s_per_byte.into(),
            ],
            mix: 1.0 - since(|r| r.counters.cells) / cells.max(1.0),
            is_steady: cells > 0.0 && flushed > 0.0 && moved < received / 5.0,
        };
        self.mark = latest.clone();
        (is_working || cells > 0.0).then_some(effort)
    }
}
