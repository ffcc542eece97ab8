//! The benchmark's scenarios: cycles that follow each other on one state, and their faults.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use stratus_protocol::{Iteration, Request, SimId};

use crate::clients::Latencies;
use crate::cluster::Cluster;
use crate::figures::{Cycle, Figures, Reading};
use crate::log::LEADER;
use crate::storm::{ITERATIONS, Storm};
use crate::{Costs, Options, Scenario};
use stratus_simulator::HostId;

const NAME: &str = "storm";
const FAULT_ITERATION: Iteration = 25;
const LOSS_ITERATION: Iteration = 47;
const LONG_PAUSE: Duration = Duration::from_secs(60);
/// A slow node is stopped for nine tenths of each such period.
const THROTTLE_PERIOD: Duration = Duration::from_millis(100);
const SLOW_DISK_BYTES_PER_S: f64 = (5 << 20) as f64;
const SLOW_LINK_BYTES_PER_S: f64 = 60e6 / 8.0;
const READERS: usize = 40;
/// The benchmark reads its answer and makes new batches between cycles.
const BETWEEN_CYCLES: Duration = Duration::from_secs(3);

struct Day {
    cluster: Cluster,
    storm: Storm,
    sim: SimId,
    /// The machine that a slow scenario slows. If possible, no sender shares it.
    slow: usize,
    latencies: Latencies,
    cycles: Vec<Cycle>,
}

/// Runs a scenario. The same options and costs give the same figures.
pub fn run(options: &Options, costs: &Costs) -> Figures {
    let mut day = Day::new(options, costs);
    let is_compared = !matches!(options.scenario, Scenario::Calm | Scenario::ForecastDay);
    if is_compared {
        day.cycle(Scenario::Calm);
    }
    day.slow_down(options.scenario);
    let usual_cycles = if options.scenario == Scenario::ForecastDay { 5 } else { 1 };
    (0..options.cycles.unwrap_or(usual_cycles)).for_each(|_| day.cycle(options.scenario));
    Figures::new(options, day.cycles, is_compared, day.latencies.take())
}

impl Day {
    fn new(options: &Options, costs: &Costs) -> Day {
        let mut rng = Rng::with_seed(options.seed);
        let storm = Storm::new(options.load(), &mut rng);
        let mut cluster = Cluster::new(options, costs, storm.grid, rng);
        let senders = cluster.senders(&storm);
        let others = Vec::from_iter((LEADER + 1..options.nodes).filter(|it| !senders.contains(it)));
        let slow = cluster.rng.choice(others).unwrap_or(LEADER + 1);
        await_nodes(&mut cluster);
        let create = Request::Create { name: NAME.into(), definition: storm.definition() };
        cluster.persist(create, |_, _| ());
        cluster.until("it is created", |it| it.ledger().named(NAME).is_some());
        let simulation = cluster.ledger().named(NAME).expect("it was waited for");
        let (sim, pieces) = (simulation.id, cluster.ledger().pieces(simulation).len());
        for piece in 0..pieces {
            cluster.persist(Request::Load { sim, piece, cells: Bytes::new() }, |_, _| ());
        }
        let mut day =
            Day { cluster, storm, sim, slow, latencies: <_>::default(), cycles: Vec::new() };
        day.await_commit(0);
        day
    }

    fn slow_down(&mut self, scenario: Scenario) {
        let machine = &mut self.cluster.machines[self.slow];
        match scenario {
            Scenario::ForecastDay | Scenario::SlowNode => throttle(&mut self.cluster, self.slow),
            Scenario::SlowDisk => machine.disk_bytes_per_s = SLOW_DISK_BYTES_PER_S,
            Scenario::SlowLink => machine.link_bytes_per_s = SLOW_LINK_BYTES_PER_S,
            _ => {}
        }
    }

    fn cycle(&mut self, scenario: Scenario) {
        self.prepare();
        let (sim, number, start) = (self.sim, self.cycles.len(), Reading::of(&self.cluster));
        let is_timed = Rc::new(Cell::new(true));
        if scenario == Scenario::ForecastDay {
            let readers = Readers { sim, storm: self.storm.clone(), is_timed: is_timed.clone() };
            readers.read(&mut self.cluster, 0, self.latencies.clone());
        }
        self.cluster.ingest(sim, &self.storm, number);
        let (ingested, before) = (Reading::of(&self.cluster), number as u64 * ITERATIONS);
        self.cluster.persist(Request::Run { sim, until: before + ITERATIONS }, |_, _| ());
        let (mut first_commit, mut commits) = (None, Vec::new());
        for done in 0..ITERATIONS {
            self.inflict(scenario, done, &start);
            self.await_commit(before + done + 1);
            first_commit.get_or_insert_with(|| Reading::of(&self.cluster));
            commits.push(self.cluster.now);
        }
        is_timed.set(false);
        let first_commit = first_commit.expect("a cycle has iterations");
        let readings = [start, ingested, first_commit, Reading::of(&self.cluster)];
        self.cycles.push(Cycle::new(&readings, &commits));
        self.storm.drift();
    }

    /// A wiped node returns at the last moment, so that the cycle bears the cost of refilling it.
    fn prepare(&mut self) {
        let cluster = &mut self.cluster;
        let start = cluster.now + BETWEEN_CYCLES;
        cluster.until("the next cycle is due", |it| it.now >= start);
        for machine in 0..cluster.machines.len() {
            if cluster.processes[machine].is_none() && !cluster.is_silent(machine) {
                cluster.start(machine);
            }
        }
        await_nodes(cluster);
    }

    /// Does what the scenario does when `done` iterations of a cycle are committed.
    fn inflict(&mut self, scenario: Scenario, done: Iteration, start: &Reading) {
        let cluster = &mut self.cluster;
        match (scenario, done) {
            (Scenario::ForecastDay, FAULT_ITERATION) => cluster.kill(start.busiest_since(cluster)),
            (Scenario::LongPause, FAULT_ITERATION) => {
                cluster.pause(start.busiest_since(cluster), LONG_PAUSE);
            }
            (Scenario::RotatingPause, _) => {
                let machine = cluster.rng.usize(LEADER + 1..cluster.machines.len());
                let time = Duration::from_secs_f64(2.0 * self.cycles[0].median_iteration_s);
                cluster.pause(machine, time);
            }
            (Scenario::LostBlock, LOSS_ITERATION) => {
                let ledger = cluster.ledger();
                let sim = &ledger.simulations[&self.sim];
                let newest = &ledger.checkpoints[&sim.state(sim.committed.unwrap_or(0))];
                let machine = |&node: &_| HostId::at(ledger.member(node).address).0;
                let pairs = newest.all_holders().map(|it| Vec::from_iter(it.iter().map(machine)));
                let pairs = Vec::from_iter(pairs.filter(|pair| !pair.contains(&LEADER)));
                let pair = cluster.rng.choice(pairs).expect("the leader does not hold everything");
                pair.into_iter().take(2).for_each(|machine| cluster.destroy(machine));
            }
            _ => {}
        }
    }

    fn await_commit(&mut self, iteration: Iteration) {
        let is_committed =
            |it: &Cluster| it.ledger().simulations[&self.sim].committed >= Some(iteration);
        self.cluster.until(&format!("iteration {iteration} is committed"), is_committed);
    }
}

/// Forecasters who each look at one window every second, while a cycle's clock runs.
struct Readers {
    sim: SimId,
    storm: Storm,
    is_timed: Rc<Cell<bool>>,
}

impl Readers {
    fn read(self, cluster: &mut Cluster, turn: usize, latencies: Latencies) {
        if self.is_timed.get() {
            let (window, home) = (self.storm.window(&mut cluster.rng), cluster.home(turn, READERS));
            cluster.read(self.sim, home, window, latencies.clone());
            let next = cluster.now + Duration::from_secs(1) / READERS as u32;
            cluster.at(next, move |cluster| self.read(cluster, (turn + 1) % READERS, latencies));
        }
    }
}

fn await_nodes(cluster: &mut Cluster) {
    cluster.until("the nodes are ready", |it| it.processes.iter().flatten().all(|it| it.is_ready));
}

fn throttle(cluster: &mut Cluster, machine: usize) {
    cluster.pause(machine, THROTTLE_PERIOD * 9 / 10);
    cluster.at(cluster.now + THROTTLE_PERIOD, move |cluster| throttle(cluster, machine));
}
