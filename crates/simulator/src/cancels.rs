//! A client that keeps changing its mind: it runs, sends batches and cancels, with hardly a pause.
//!
//! Only a small state on quick machines has dozens of iterations open at once, and only there can
//! several calls pass before a node has tidied up after the first.

use std::time::Duration;

use stratus_grid::Grid;
use stratus_kernel::Reach;
use stratus_protocol::{Iteration, Request, SimId};

use crate::world::HardwareProfile;
use crate::{World, model};

/// Long enough for the window to become wide.
const LONG_RUN: Iteration = 120;
const CALLS: u32 = 100;
/// The most events in one of the client's pauses.
const MAX_PAUSE_EVENTS: u32 = 300;

impl World {
    /// A phase of a random run, with a simulation of its own.
    pub(crate) fn cancel_in_quick_succession(&mut self) {
        self.until("all run", |it| it.hosts().iter().all(|&host| it.is_ready(host)));
        let mut definition = model::random_definition(&mut self.rng);
        (definition.grid, definition.retention) =
            (Grid::new([1, 4, 8], [false; 3]).expect("it is small"), 0);
        definition.model.reach = Reach { emit: [0; 3], read: [0; 3], neighbours: [0, 0, 1] };
        definition.model.lifetime = Some(3);
        let (sim, usual) = (self.create(definition), self.pace);
        self.pace = HardwareProfile {
            message: Duration::from_micros(50 << self.rng.u32(..3)),
            flush: Duration::from_micros(300 << self.rng.u32(..3)),
            cell: Duration::from_nanos(100 << self.rng.u32(..5)),
            disk_bytes: usual.disk_bytes.max(1 << 24),
            ..usual
        };
        for _ in 0..CALLS {
            self.hinder_briefly();
            self.call_impatiently(sim);
        }
        self.heal();
        self.until("its requests have ended", |it| it.clients.are_idle());
        drop(self.call(Request::Delete { sim }));
        self.pace = usual;
    }

    /// A stalled disk keeps records that would have been released, and a slow clock delays the release.
    fn hinder_briefly(&mut self) {
        let host = self.pick(self.hosts()).expect("some host is left");
        match self.rng.u32(..40) {
            0 => self.elect(),
            1..5 => {
                self.set_disk_hung(host, true);
                let stall = self.between(5..160);
                self.after(stall, move |world| world.set_disk_hung(host, false));
            }
            5..8 => {
                let rate = [0.1, 0.3, 1.0][self.rng.usize(..3)];
                self.disturb_clock(host, Duration::ZERO, rate);
            }
            _ => {}
        }
    }

    fn call_impatiently(&mut self, id: SimId) {
        let sim = self.ledger().simulations[&id].clone();
        let newest = sim.committed.unwrap_or(0);
        let firsts = self.oracle.batches(id).values().map(|it| it.first_iteration);
        let last_input = firsts.max().filter(|&k| k > newest);
        let is_running = sim.until > newest;
        let request = match (is_running, last_input, self.rng.u32(..8)) {
            (true, Some(_), _) | (_, _, 0) | (false, None, 1..3) => Request::Cancel { sim: id },
            (true, None, _) | (false, None, 3..6) => self.new_batch(&sim, 4),
            (false, Some(until), _) => return self.run_and_watch(id, until, until),
            (false, None, _) => {
                let watched = newest + self.rng.u64(..LONG_RUN / 2);
                return self.run_and_watch(id, newest + LONG_RUN, watched);
            }
        };
        match self.one_in(4) {
            true => self.persist(request, 3, Box::new(|_, _| {})),
            false => drop(self.call(request)),
        }
        let most = if is_running || self.one_in(8) { MAX_PAUSE_EVENTS } else { 0 };
        (0..self.rng.u32(..=most)).for_each(|_| self.step());
    }

    /// Starts a run, and waits for the commit `watched`, unless an earlier cancel stops it first.
    fn run_and_watch(&mut self, id: SimId, until: Iteration, watched: Iteration) {
        drop(self.call(Request::Run { sim: id, until }));
        self.until("it has come that far", |it| {
            let sim = &it.ledger().simulations[&id];
            sim.committed >= Some(watched.min(sim.until))
        });
    }
}
