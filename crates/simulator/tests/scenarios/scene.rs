//! A healthy cluster with one simulation in it, from which each scenario starts.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use fastrand::Rng;
use stratus_grid::{Dtype, Field, Grid, Schema};
use stratus_kernel::{Fold, Reach};
use stratus_protocol::ledger::{Ack, Definition, Fork, Member, Run, Simulation};
use stratus_protocol::{Iteration, NodeId, Request, SimId};
use stratus_simulator::{HostId, World, model};

pub const SECOND: Duration = Duration::from_secs(1);

pub struct Scene {
    pub world: World,
    pub sim: SimId,
    rng: Rng,
}

/// Runs `scenario` for several seeds, each with different network, disk and processor speeds.
/// `STRATUS_SEEDS` is how many seeds to run, and `STRATUS_FIRST_SEED` where to start.
pub fn each_seed(scenario: impl Fn(u64)) {
    let setting = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let first: u64 = setting("STRATUS_FIRST_SEED", 0);
    let mut failed = Vec::from_iter(first..first + setting("STRATUS_SEEDS", 6));
    failed.retain(|&seed| {
        println!("seed {seed}");
        catch_unwind(AssertUnwindSafe(|| scenario(seed))).is_err()
    });
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}

/// The hosts that received a request whose description contains `request`, once for each request.
pub fn receivers<'a>(trace: &'a [String], request: &str) -> Vec<&'a str> {
    let lines = trace.iter().filter(|line| line.contains(request));
    lines.filter_map(|line| Some(line.split_once(" < Ticket")?.0)).collect()
}

impl Scene {
    pub const STATE_BYTES: u64 = 24 * 24 * 8;
    /// What the ledger counts for a copy of the module: its file, and a page of the disk.
    pub const MODULE_BYTES: u64 = 12 + 4096;

    pub fn new(seed: u64, machines: usize, adjust: impl Fn(&mut Definition)) -> Scene {
        Scene::with_disk(seed, machines, 1 << 30, adjust)
    }

    pub fn with_disk(
        seed: u64,
        machines: usize,
        disk_bytes: u64,
        adjust: impl Fn(&mut Definition),
    ) -> Scene {
        let mut world = World::new(seed);
        world.set_budgets(1 << 30, disk_bytes);
        Scene::in_world(world, seed, machines, adjust)
    }

    pub fn in_world(
        mut world: World,
        seed: u64,
        machines: usize,
        adjust: impl Fn(&mut Definition),
    ) -> Scene {
        let mut rng = Rng::with_seed(seed);
        world.found(0..machines);
        world.until("the cluster has formed", |world| {
            world.ledger().voters.len() == machines.min(world.ledger().voters_for(|_| true))
                && world.hosts().iter().all(|&it| world.is_ready(it))
        });
        let mut definition = model::random_definition(&mut rng);
        (definition.grid, definition.retention) =
            (Grid::new([1, 24, 24], [false, true, false]).unwrap(), 0);
        let model = &mut definition.model;
        model.state = Schema(vec![Field::new("value", Dtype::I8)]);
        model.reach = Reach { emit: [0, 1, 1], read: [0, 1, 1], neighbours: [0, 1, 1] };
        (model.ordered, model.transition[0].fold, model.lifetime) = (false, Fold::Sum(1.0), None);
        adjust(&mut definition);
        Scene { sim: world.create(definition), world, rng }
    }

    pub fn simulation(&self) -> &Simulation {
        &self.world.ledger().simulations[&self.sim]
    }

    pub fn head(&self) -> &Run {
        self.world.ledger().head(self.sim).unwrap().1
    }

    pub fn member(&self, host: HostId) -> Member {
        let members = self.world.ledger().members.iter();
        members.rev().find(|member| member.address == host.address()).unwrap().clone()
    }

    pub fn host_of(&self, node: NodeId) -> HostId {
        HostId::at(self.world.ledger().member(node).address)
    }

    pub fn follower(&self) -> HostId {
        self.world.hosts().into_iter().find(|&host| Some(host) != self.world.leader()).unwrap()
    }

    pub fn last_follower(&self) -> HostId {
        self.world.hosts().into_iter().rfind(|&host| Some(host) != self.world.leader()).unwrap()
    }

    /// There is one only among eight or more nodes, or if two share a machine.
    pub fn non_voter(&self) -> HostId {
        let is_voter = |host: &HostId| self.world.ledger().voters.contains(&host.address());
        self.world.hosts().into_iter().rfind(|host| !is_voter(host)).unwrap()
    }

    pub fn stored_bytes_but(&self, left_out: HostId) -> u64 {
        let others = self.world.hosts().into_iter().filter(|&host| host != left_out);
        others.map(|host| self.world.stored_bytes(host)).sum()
    }

    pub fn rows(&mut self, count: usize) -> Vec<u8> {
        let grid = self.simulation().definition.grid;
        model::random_rows(&mut self.rng, &grid, count)
    }

    pub fn observe(&mut self, id: &str) -> Ack {
        let rows = self.rows(30);
        self.world.observe(self.sim, id, rows).unwrap()
    }

    /// Waits until the ledger has none of the simulation's batch ids.
    pub fn await_sealing(&mut self) {
        let sim = self.sim;
        self.world.until("it seals", |it| it.ledger().simulations[&sim].recent_batches.is_empty());
    }

    /// Sends so many observations at one point that the planner shards their block.
    pub fn observe_a_crowd(&mut self) {
        let rows = self.rows(1).repeat(20_000);
        self.world.observe(self.sim, "crowd", rows).unwrap();
    }

    /// Starts a run, and returns as soon as an iteration is open.
    pub fn start_running(&mut self, until: Iteration) {
        let sim = self.sim;
        self.world.call(Request::Run { sim, until }).unwrap();
        self.world.until("it opens", |it| !it.ledger().head(sim).unwrap().1.open.is_empty());
    }

    pub fn fork(&self, iteration: Iteration) -> Fork {
        let (parent, definition) = (self.sim, (*self.simulation().definition).clone());
        let (name, without) = ("fork".into(), Vec::new());
        Fork { parent, iteration, name, without, later_batches: false, definition }
    }
}
