//! A client that keeps making models fail, and setting batches aside so that they go on.

use std::time::Duration;

use stratus_protocol::ledger::{Ack, CallerId, Simulation};
use stratus_protocol::{Iteration, Name, Request, SimId};

use crate::model::{ENDLESS, POISON, with_last_value};
use crate::{HostId, World};

/// The most batches that one simulation sets aside, which bounds the reference's work.
const MAX_SET_ASIDE: usize = 12;

impl World {
    pub(crate) fn run_bad_batch_client(&mut self, caller: CallerId) {
        let pause = self.between(5..640);
        self.after(pause, move |world| {
            if world.clients.active {
                let ids: Vec<SimId> = world.ledger().simulations.keys().copied().collect();
                let sim = world.pick(ids).map(|id| world.ledger().simulations[&id].clone());
                let request = sim.map_or(Request::Sync, |sim| world.spoil_or_mend(&sim));
                let next = move |world: &mut World, _| world.run_bad_batch_client(caller);
                world.persist_as(Some(caller), request, 3, Box::new(next));
            }
        });
    }

    fn spoil_or_mend(&mut self, sim: &Simulation) -> Request {
        if sim.failure.is_some() {
            return if self.one_in(4) { self.new_probe(sim) } else { self.setting_aside(sim) };
        }
        let has_bad = self.oracle.batches(sim.id).iter().any(|(id, ack)| {
            self.is_bad(id) && !sim.succession.set_aside.0.contains_key(&ack.sequence)
        });
        if !has_bad && sim.succession.set_aside.0.len() < MAX_SET_ASIDE && self.one_in(3) {
            self.send_a_bad_batch_among_good_ones(sim);
        }
        Request::Run { sim: sim.id, until: self.random_goal(sim) }
    }

    /// Batches that reach one node together, with one booking, share a parcel.
    fn send_a_bad_batch_among_good_ones(&mut self, sim: &Simulation) {
        let (host, bad) =
            (self.pick(self.holders()).expect("some host is left"), self.rng.u32(..4));
        let mut shared = None;
        for number in 0..4 {
            let mut batch = self.new_batch(sim, 8);
            if let Request::Observe { rows, booking, .. } = &mut batch {
                *booking = *shared.get_or_insert(*booking);
                if number == bad {
                    *rows = with_last_value(rows.to_vec(), POISON).into();
                }
            }
            self.call_and_forget(host, batch, Duration::from_secs(5));
        }
    }

    /// Sets aside some batches of the next iteration: most bad ones, and a few that have taken part.
    fn setting_aside(&mut self, sim: &Simulation) -> Request {
        let next = sim.committed.unwrap_or(0) + 1;
        let takes_part = |(_, ack): &(&String, &Ack)| self.oracle.takes_part(sim, ack, next);
        let live = self.oracle.batches(sim.id).iter().filter(takes_part);
        let mut ids = Vec::from_iter(live.map(|(id, _)| id.clone()));
        ids.retain(|id| self.is_bad(id) != self.one_in(5));
        if self.rng.bool() {
            self.pause_a_holder(sim, next);
        }
        Request::SetAside { sim: sim.id, ids }
    }

    /// Pauses a holder of a shared parcel, so that the next run finds its ledger behind.
    fn pause_a_holder(&mut self, sim: &Simulation, iteration: Iteration) {
        let shared = sim.live(iteration).flat_map(|it| it.1).filter(|it| it.sequences.len() > 1);
        let holders = shared.flat_map(|it| self.ledger().holders(Name::Parcel(it.parcel)));
        let hosts = Vec::from_iter(holders.map(|node| HostId::of(self.ledger().member(node))));
        if let Some(host) = self.pick(hosts) {
            self.set_paused(host, true);
            let pause = self.between(160..2560);
            // Once the clients have stopped, healing resumes it, and a later pause is another fault.
            self.after(pause, move |world| {
                if world.clients.active {
                    world.set_paused(host, false);
                }
            });
        }
    }

    fn is_bad(&self, id: &String) -> bool {
        let last = self.oracle.rows.get(id).and_then(|rows| rows.last_chunk().copied());
        last.is_some_and(|value| [POISON, ENDLESS].contains(&u32::from_le_bytes(value)))
    }
}
