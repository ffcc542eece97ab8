//! Days on machines of one core, where bytes take that core from the steps. Each plan and each relief is
//! told what the earlier ones have made the nodes measure (journal 12401).

use stratus_planner::{
    BlockLoad, Budget, Capacity, NodePace, NodeResources, Plan, Problem, Resources,
    observation_shares, plan, relieve,
};

use crate::figures::block_costs_s;
use crate::twins::{STORM, halo_share, twinned};
use crate::unsteady::factor;
use crate::weather::{Random, Shape, Weather, nodes};

const MACHINES: usize = 200;
const ITERATIONS: u64 = 50;
const WINDOW: u64 = 6;
const LINK_BYTES_PER_S: f64 = 58e6;
const RECORD_CELL_BYTES: f64 = 1.8;
/// The processor time of a byte at each end of its link.
const BYTE_S: f64 = 15e-9;
/// The part of a core that its host and the messages leave.
const CORE: f64 = 0.7;

struct Day {
    nodes: Vec<Capacity>,
    plan: Plan,
    /// The cores that each node's steps have had.
    cores: Vec<f64>,
    budget: Budget,
    random: Random,
}

#[derive(Debug)]
struct Cycle {
    twinned: f64,
    bytes: f64,
    moved_bytes: f64,
}

impl Day {
    fn new() -> Day {
        let (nodes, loaded) = (nodes(MACHINES), Weather::real_load(MACHINES, Shape::Nothing, 1));
        let plan = plan(&loaded.problem(&nodes)).expect("there is no plan yet");
        Day {
            nodes,
            plan,
            cores: vec![1.0; MACHINES],
            budget: Budget::default(),
            random: Random(1),
        }
    }

    fn links(&self) -> Vec<NodeResources> {
        let link = |(it, &cores): (&Capacity, &f64)| NodeResources {
            node: it.node,
            link_bytes_per_s: LINK_BYTES_PER_S,
            link_cores: 2.0,
            has_wire: true,
            cores,
            max_cells: 1e9,
        };
        self.nodes.iter().zip(&self.cores).map(link).collect()
    }

    fn cycle(&mut self, weather: &Weather) -> Cycle {
        self.nodes.iter_mut().for_each(|it| it.speed = factor(&mut self.random, 0.2).min(1.35));
        let resources =
            Resources { nodes: &self.links(), record_cell_bytes: RECORD_CELL_BYTES, ..STORM };
        let problem =
            Problem { resources, previous: Some(&self.plan), ..weather.problem(&self.nodes) };
        self.plan = plan(&problem).unwrap_or(self.plan.clone());
        let blocks = self.blocks(weather);
        let (mut fetched, mut moved_bytes) = (vec![0.0; MACHINES], 0.0);
        let mut bytes = 0.0;
        for opened in WINDOW..ITERATIONS + WINDOW {
            let steady_bytes = self.steady_bytes(weather);
            bytes += steady_bytes;
            let work_s = self.work_s(&blocks);
            // An iteration takes as long as the mean node's steps and bytes.
            let traffic_s = 2.0 * BYTE_S * steady_bytes / MACHINES as f64;
            let iteration_s = (work_s.iter().sum::<f64>() / MACHINES as f64 + traffic_s) / CORE;
            for (at, fetched) in fetched.iter_mut().enumerate() {
                let busy_s = work_s[at] + traffic_s + BYTE_S * std::mem::take(fetched);
                self.cores[at] = CORE * (work_s[at] / busy_s).max(0.1);
            }
            self.budget.earn(iteration_s, MACHINES);
            let (paces, unopened) = (self.paces(&work_s), opened.min(ITERATIONS) + 1..=ITERATIONS);
            for it in relieve(&self.plan, &blocks, &paces, unopened, &mut self.budget) {
                let bytes = blocks[it.position].moved_bytes;
                it.assignment.nodes[..2].iter().for_each(|end| fetched[end.0 as usize] += bytes);
                moved_bytes += bytes;
                self.plan.assignments[it.position] = it.assignment;
            }
        }
        let twinned = twinned(weather, &self.plan, |_| true);
        Cycle { twinned, bytes: bytes + moved_bytes, moved_bytes }
    }

    fn blocks(&self, weather: &Weather) -> Vec<BlockLoad> {
        let shares =
            observation_shares(&weather.problem(&self.nodes), &self.plan).expect("it has rows");
        let load = |((block, share), work): ((_, f32), f64)| {
            let row_bytes = f64::from(share) * MACHINES as f64 * 750e3 * 32.0;
            let moved_bytes = row_bytes + 14.0 * weather.grid.region(block).volume() as f64;
            BlockLoad { work, memory_bytes: 0.0, moved_bytes, movable_from: 1 }
        };
        shares.into_iter().zip(block_costs_s(&self.plan, weather)).map(load).collect()
    }

    /// The halos and records of one iteration.
    fn steady_bytes(&self, weather: &Weather) -> f64 {
        let records = (1.0 - twinned(weather, &self.plan, |_| true)) * RECORD_CELL_BYTES;
        let halos = halo_share(weather, &self.plan) * STORM.halo_cell_bytes;
        (records + halos) * weather.grid.whole().volume() as f64
    }

    /// Each node's steps in one iteration.
    fn work_s(&self, blocks: &[BlockLoad]) -> Vec<f64> {
        let mut work_s = vec![0.0; MACHINES];
        for (it, block) in self.plan.assignments.iter().zip(blocks) {
            let steppers = &it.nodes[..=usize::from(it.has_twin)];
            steppers.iter().for_each(|node| work_s[node.0 as usize] += block.work);
        }
        work_s
    }

    /// The machines are equal, but their speeds and paces are measured with the noise of shared hosts.
    fn paces(&mut self, work_s: &[f64]) -> Vec<NodePace> {
        let links = self.links();
        let pace = |(at, link): (usize, NodeResources)| NodePace {
            capacity: self.nodes[at],
            work_per_s: link.cores * factor(&mut self.random, 0.2),
            backlog: 3.0 * work_s[at],
            link_bytes_per_s: LINK_BYTES_PER_S,
            byte_s: link.byte_s(1),
            spare_bytes: 0.0,
            is_disk_behind: false,
        };
        links.into_iter().enumerate().map(pace).collect()
    }
}

#[test]
fn bytes_that_take_processor_time_do_not_lead_to_more_bytes() {
    let mut day = Day::new();
    let cycles = [0, 1, 2].map(|it| day.cycle(&Weather::real_load(MACHINES, Shape::Storm(it), 1)));
    println!("{cycles:.3?}");
    for it in &cycles {
        assert!(it.twinned > 0.95 && it.bytes < 1.1 * cycles[0].bytes, "{cycles:?}");
        assert!(it.moved_bytes < 0.25 * it.bytes, "{cycles:?}");
    }
}
