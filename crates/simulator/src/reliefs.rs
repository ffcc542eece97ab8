//! A forecast on machines whose speeds keep changing, so that its blocks move within open iterations.
//!
//! The leader relieves a node only where blocks have twins, memory is ample and iterations take a
//! good part of a second. The random clients' simulations seldom meet all three conditions.

use std::time::Duration;

use stratus_grid::Grid;
use stratus_kernel::Reach;
use stratus_protocol::ledger::Definition;
use stratus_protocol::{Iteration, Request, SimId};

use crate::{HostId, Slowness, World, model};

const SIDE: u32 = 20;
const CELL_TIME: Duration = Duration::from_millis(2);
const LINK_BYTES_PER_S: u64 = 300;
const CYCLE: Iteration = 40;
/// The phase ends after this many disturbances, or after `MIN_DISTURBANCES` if a block has moved.
const MAX_DISTURBANCES: u32 = 24;
const MIN_DISTURBANCES: u32 = 10;

impl World {
    /// Gives the machines what reliefs need. It must come before the nodes start.
    pub(crate) fn prepare_for_reliefs(&mut self) {
        self.set_budgets(1 << 30, 1 << 34);
        self.meter_links(&[LINK_BYTES_PER_S]);
    }

    /// A phase of a random run: the forecast and an ordinary run meet slow machines, cancels and lost
    /// leaders. Both may still be under way when it ends.
    pub(crate) fn run_at_changing_speeds(&mut self) {
        self.until("all run", |it| it.hosts().iter().all(|&host| it.is_ready(host)));
        let mut definition = model::random_definition(&mut self.rng);
        definition.grid = Grid::new([1, SIDE, SIDE], [false; 3]).expect("it is small");
        definition.model.reach = Reach { emit: [0, 1, 1], read: [0; 3], neighbours: [0, 0, 1] };
        definition.model.lifetime = Some(CYCLE);
        let other = self.create(Definition { priority: 0, ..definition.clone() });
        let forecast = self.create(Definition { priority: 1, ..definition });
        let usual = std::mem::replace(&mut self.pace.cell, CELL_TIME);
        for count in 0..MAX_DISTURBANCES {
            if count >= MIN_DISTURBANCES && self.has_mark("a block moved in an open iteration") {
                break;
            }
            self.begin_cycle_if_idle(forecast);
            let slow = self.pick(self.hosts()).expect("some host is left");
            let processor = 1 << self.rng.u32(..3);
            self.set_slowness(slow, Slowness { processor, ..Slowness::NONE });
            self.disturb([forecast, other]);
        }
        self.heal();
        self.pace.cell = usual;
    }

    fn begin_cycle_if_idle(&mut self, id: SimId) {
        let sim = self.ledger().simulations[&id].clone();
        if sim.committed >= Some(sim.until) {
            let batch = self.new_batch(&sim, 10);
            self.persist(batch, 3, Box::new(|_, _| {}));
            drop(self.call(Request::Run { sim: id, until: sim.until + CYCLE }));
        }
    }

    /// Lets a few iterations pass, perhaps with a request or a brief fault.
    fn disturb(&mut self, [forecast, other]: [SimId; 2]) {
        let host: HostId = self.pick(self.hosts()).expect("some host is left");
        let until = self.ledger().simulations[&other].until + 4;
        let ignore = Box::new(|_: &mut World, _| {});
        match self.rng.u32(..24) {
            0..2 => self.persist(Request::Cancel { sim: forecast }, 3, ignore),
            2..5 => self.persist(Request::Run { sim: other, until }, 3, ignore),
            5..7 => self.elect(),
            7 => self.kill(host),
            8 => self.set_paused(host, true),
            9 => self.set_disk_hung(host, true),
            _ => {}
        }
        let pause = self.between(640..2560);
        self.pass(pause);
        self.set_paused(host, false);
        self.set_disk_hung(host, false);
        self.start(host);
    }
}
