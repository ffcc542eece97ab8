//! A client that keeps changing its mind: it runs, sends batches and cancels, with no pause.

use stratus_protocol::ledger::{CallerId, Simulation};
use stratus_protocol::{Iteration, Request, SimId};

use crate::World;
use crate::workload::{MAX_BATCHES, MAX_ITERATIONS};

/// Longer than the widest window.
const LONG_RUN: Iteration = 60;
/// The client's calls, which bound the reference's work.
const MAX_CALLS: u32 = 120;

#[derive(Clone, Copy)]
struct Impatient {
    caller: CallerId,
    calls_left: u32,
    sim: Option<SimId>,
}

impl World {
    pub(crate) fn start_impatient_client(&mut self) {
        let caller = self.clients.new_caller();
        self.go_on_impatiently(Impatient { caller, calls_left: MAX_CALLS, sim: None });
    }

    fn go_on_impatiently(&mut self, mut client: Impatient) {
        if !self.clients.active || client.calls_left == 0 {
            return;
        }
        let all = &self.ledger().simulations;
        let usable = all.values().filter(|it| it.committed.is_some() && it.failure.is_none());
        let usable = Vec::from_iter(usable.map(|it| it.id));
        client.sim = client.sim.filter(|it| usable.contains(it)).or_else(|| self.pick(usable));
        let Some(sim) = client.sim.map(|id| self.ledger().simulations[&id].clone()) else {
            let pause = self.between(80..640);
            return self.after(pause, move |world| world.go_on_impatiently(client));
        };
        client.calls_left -= 1;
        let request = self.impatient_request(&sim);
        // It looks at the first commits of a long run, and waits for the end of a short one.
        let newest = sim.committed.unwrap_or(0);
        let awaited = match request {
            Request::Run { until, .. } if until >= newest + LONG_RUN => newest + self.rng.u64(..16),
            Request::Run { until, .. } => until,
            _ => 0,
        };
        let next = move |world: &mut World, _| world.go_on_impatiently(client);
        let wait = move |world: &mut World, reply| match awaited > newest {
            true => {
                world.persist(Request::Wait { sim: sim.id, iteration: awaited }, 1, Box::new(next))
            }
            false => next(world, reply),
        };
        self.persist_as(Some(client.caller), request, 3, Box::new(wait));
    }

    fn impatient_request(&mut self, sim: &Simulation) -> Request {
        let (id, newest) = (sim.id, sim.committed.unwrap_or(0));
        let batches = self.oracle.batches(id);
        if newest >= MAX_ITERATIONS || batches.len() >= MAX_BATCHES {
            return Request::Delete { sim: id };
        }
        let next_input =
            batches.values().map(|it| it.first_iteration).filter(|&k| k > newest).min();
        match (self.rng.u32(..8), next_input) {
            (0..3, _) => Request::Cancel { sim: id },
            (3..5, _) => self.new_batch(sim, 4),
            (5..7, Some(until)) => Request::Run { sim: id, until },
            _ => Request::Run { sim: id, until: newest + LONG_RUN },
        }
    }
}
