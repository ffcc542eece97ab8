//! From what was seen to the figures of the result line. Those that the benchmark also reports have
//! the same names, and `bench/README.md` defines them.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use stratus_protocol::Counters;

use crate::Options;
use crate::cluster::{Cluster, ProcessId};
use crate::costs::Flow;
use crate::log::LEADER;

type Timer = (&'static str, fn(&Counters) -> f64);

const TIMERS: [Timer; 8] = [
    ("commit_wait", |it| it.commit_wait_s),
    ("computing", |it| it.computing_s),
    ("copy_wait", |it| it.copy_wait_s),
    ("flush", |it| it.flush_s),
    ("flush_wait", |it| it.flush_wait_s),
    ("halo_wait", |it| it.halo_wait_s),
    ("other", |it| it.other_s),
    ("step", |it| it.step_s),
];

/// What a scenario came to.
#[derive(Debug, Serialize)]
#[allow(missing_docs, reason = "the benchmark defines the fields that have no comment")]
pub struct Figures {
    pub options: Options,
    /// The slowest cycle under the scenario.
    #[serde(flatten)]
    pub slowest: Cycle,
    /// The cycle without faults that came first, if the scenario has one.
    pub calm_cycle_s: Option<f64>,
    /// What the fault added to that, in its median iterations.
    pub cost_in_iterations: Option<f64>,
    /// The time of each cycle under the scenario.
    pub each_cycle_s: Vec<f64>,
    pub reads: Option<Reads>,
}

/// One cycle.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "the benchmark defines the fields that have no comment")]
pub struct Cycle {
    pub cycle_s: f64,
    /// The ingest as it was, and then the same work with every core always busy.
    pub perfect_s: f64,
    pub median_iteration_s: f64,
    pub slowest_iteration_s: f64,
    pub iterations_ms: Vec<u64>,
    pub time_s: Times,
    /// After the first commit, the share of the time in which the mean core did nothing.
    pub idle_share: f64,
    pub work_max_over_mean: f64,
    /// The same for all processor time, traffic included.
    pub busy_max_over_mean: f64,
    pub leader_cores: f64,
    pub plans: usize,
    /// In gigabytes.
    gb: BTreeMap<Flow, f64>,
}

/// The first three follow each other and make up the cycle.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "the benchmark defines the fields")]
pub struct Times {
    pub ingest: f64,
    pub first_iteration: f64,
    pub other_iterations: f64,
    pub mean_node: BTreeMap<&'static str, f64>,
    pub worst_node: BTreeMap<&'static str, f64>,
}

/// The readers' latency.
#[derive(Debug, Serialize)]
#[allow(missing_docs, reason = "the benchmark defines the fields")]
pub struct Reads {
    pub count: usize,
    pub median_s: f64,
    pub slowest_1_percent_s: f64,
    pub slowest_s: f64,
}

/// Every meter, at one moment.
pub(super) struct Reading {
    time_s: f64,
    counters: Vec<Option<(ProcessId, Counters)>>,
    busy_s: Vec<f64>,
    work_s: f64,
    flows: BTreeMap<Flow, f64>,
    plans: usize,
}

impl Reading {
    pub fn of(cluster: &Cluster) -> Reading {
        let processes = cluster.processes.iter().map(Option::as_ref);
        Reading {
            time_s: cluster.now.as_secs_f64(),
            counters: processes.map(|it| it.map(|it| (it.id, *it.counters))).collect(),
            busy_s: cluster.machines.iter().map(|machine| machine.busy_s).collect(),
            work_s: cluster.machines.iter().map(|machine| machine.work_s).sum(),
            flows: cluster.flows.clone(),
            plans: cluster.voters.plans,
        }
    }

    /// The machine, other than the leader's, that has spent the most time in steps since this.
    pub fn busiest_since(&self, cluster: &Cluster) -> usize {
        let now = Reading::of(cluster);
        let steps = self.growth(&now, |it| it.step_s).filter(|&(machine, _)| machine != LEADER);
        steps.max_by(|a, b| a.1.total_cmp(&b.1)).expect("there are followers").0
    }

    /// By how much a timer has grown, on each machine whose node has run throughout.
    fn growth(
        &self,
        to: &Reading,
        timer: fn(&Counters) -> f64,
    ) -> impl Iterator<Item = (usize, f64)> {
        self.counters.iter().zip(&to.counters).enumerate().filter_map(move |(machine, pair)| {
            let (Some((id, before)), Some((same, after))) = pair else { return None };
            (id == same).then(|| (machine, timer(after) - timer(before)))
        })
    }

    fn busy_until(&self, to: &Reading) -> Vec<f64> {
        self.busy_s.iter().zip(&to.busy_s).map(|(before, after)| after - before).collect()
    }
}

impl Cycle {
    pub(super) fn new([start, ingested, first, end]: &[Reading; 4], commits: &[Duration]) -> Cycle {
        let spent = |from: &Reading, timer| Vec::from_iter(from.growth(end, timer).map(|it| it.1));
        let each = |of: fn(&[f64]) -> f64| {
            TIMERS.iter().map(|&(name, timer)| (name, of(&spent(start, timer)))).collect()
        };
        let time_s = Times {
            ingest: ingested.time_s - start.time_s,
            first_iteration: first.time_s - ingested.time_s,
            other_iterations: end.time_s - first.time_s,
            mean_node: each(mean),
            worst_node: each(max),
        };
        let iterations = Vec::from_iter(commits.windows(2).map(|pair| pair[1] - pair[0]));
        let (steps, busy) = (spent(first, |it| it.step_s), first.busy_until(end));
        let cycle_s = end.time_s - start.time_s;
        let flow = |(&flow, bytes)| (flow, (bytes - start.flows.get(&flow).unwrap_or(&0.0)) / 1e9);
        Cycle {
            cycle_s,
            perfect_s: time_s.ingest + (end.work_s - ingested.work_s) / busy.len() as f64,
            median_iteration_s: quantile_s(&iterations, 0.5),
            slowest_iteration_s: quantile_s(&iterations, 1.0),
            iterations_ms: iterations.iter().map(|time| time.as_millis() as u64).collect(),
            idle_share: 1.0 - mean(&busy) / time_s.other_iterations,
            work_max_over_mean: max(&steps) / mean(&steps),
            busy_max_over_mean: max(&busy) / mean(&busy),
            leader_cores: start.busy_until(end)[LEADER] / cycle_s,
            plans: end.plans - start.plans,
            gb: end.flows.iter().map(flow).collect(),
            time_s,
        }
    }
}

impl Figures {
    /// If `is_compared`, the first of `cycles` had no faults.
    pub(super) fn new(
        options: &Options,
        mut cycles: Vec<Cycle>,
        is_compared: bool,
        reads: Vec<Duration>,
    ) -> Figures {
        let calm = is_compared.then(|| cycles.remove(0));
        let slowest = cycles.iter().max_by(|a, b| a.cycle_s.total_cmp(&b.cycle_s));
        let slowest = slowest.expect("there is at least one cycle").clone();
        let cost = |calm: &Cycle| (slowest.cycle_s - calm.cycle_s) / calm.median_iteration_s;
        Figures {
            options: options.clone(),
            calm_cycle_s: calm.as_ref().map(|calm| calm.cycle_s),
            cost_in_iterations: calm.as_ref().map(cost),
            each_cycle_s: cycles.iter().map(|cycle| cycle.cycle_s).collect(),
            reads: (!reads.is_empty()).then(|| Reads {
                count: reads.len(),
                median_s: quantile_s(&reads, 0.5),
                slowest_1_percent_s: quantile_s(&reads, 0.99),
                slowest_s: quantile_s(&reads, 1.0),
            }),
            slowest,
        }
    }
}

fn mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}

fn max(values: &[f64]) -> f64 {
    values.iter().copied().fold(0.0, f64::max)
}

fn quantile_s(times: &[Duration], share: f64) -> f64 {
    let rank = ((times.len() - 1) as f64 * share).ceil() as usize;
    times.to_vec().select_nth_unstable(rank).1.as_secs_f64()
}
