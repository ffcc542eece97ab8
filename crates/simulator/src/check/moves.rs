//! The batches that move up when a cancel or a failure lets iterations start anew.

use stratus_protocol::ledger::{Ack, Simulation};
use stratus_protocol::{Ledger, SimId};

use super::{Batches, Oracle, Promise};

/// Whether the newest entry has let iterations of `sim` start anew. It must, if `sim` has stopped.
pub(super) fn starts_anew(ledger: &Ledger, sim: &Simulation) -> bool {
    let Some(newest) = sim.committed else { return false };
    let has_stopped = sim.until <= newest || sim.failure.is_some();
    let how = format_args!("{} has stopped at {newest}, and started {}", sim.name, sim.started);
    Promise::Acknowledged.require(!has_stopped || sim.started == newest, how);
    sim.started == newest && ledger.last_abandonment(sim.id) == Some(ledger.index)
}

impl Oracle {
    /// Moves each batch that was neither booked nor inherited up to the next iteration of `sim`.
    /// Returns whether any has moved.
    pub(super) fn move_up(&mut self, sim: &Simulation, batches: &mut Batches) -> bool {
        let (origin, count) = (&self.origins[&sim.id], self.moved.len());
        let inherited = origin.origin.map_or(0, |_| origin.next_sequence);
        for (id, ack) in batches.iter_mut().filter(|(_, it)| it.sequence >= inherited) {
            if self.bookings[id].at.is_none() && ack.first_iteration > sim.started + 1 {
                self.moved.insert((sim.id, ack.sequence), ack.first_iteration);
                ack.first_iteration = sim.started + 1;
            }
        }
        self.moved.len() > count
    }

    /// An acknowledgment as it is now, if it is as it was before it moved. Otherwise it is unchanged.
    pub(super) fn after_move(&self, sim: SimId, id: &str, ack: Ack) -> Ack {
        let has_moved = self.moved.get(&(sim, ack.sequence)) == Some(&ack.first_iteration);
        let now = self.batches(sim).get(id).filter(|_| has_moved);
        now.map_or(ack, |now| Ack { first_iteration: now.first_iteration, ..ack })
    }
}
