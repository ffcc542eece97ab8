//! How leases held back expiry in entries of format 7: until their commits had third copies.

use crate::{Format, Iteration, Ledger, Simulation};

impl Ledger {
    /// The leased commits before this iteration needed as many copies as an anchor.
    fn lasting_leases_end(&self, sim: &Simulation) -> Iteration {
        let free = self.usable_bytes().saturating_sub(self.reserved_bytes(0));
        let shared = free / 8 / self.simulations.footprint().state_bytes.max(1);
        let is_full = self.under_disk_pressure() && !self.has_room_beside_full_disks();
        let room = if is_full { 0 } else { shared.max(free / 64 / sim.commit_bytes()) };
        let due = sim.oldest_due();
        sim.leases.range(..due).nth(room as usize).map_or(due, |(&k, _)| k)
    }

    /// The first leased commit before `end` that still needed the oldest anchor.
    pub(crate) fn first_exposed_lease(
        &self,
        sim: &Simulation,
        end: Iteration,
    ) -> Option<Iteration> {
        (self.format() == Format::V7).then_some(())?;
        let lasting_end = self.lasting_leases_end(sim);
        let is_exposed = |&k: &Iteration| {
            !self.is_readable(sim.state(k))
                || k < lasting_end
                    && !self.has_copies(sim.state(k), self.copies_wanted())
                    && !self.is_hoarding(sim, k)
        };
        sim.leases.range(sim.oldest()..end).map(|(&k, _)| k).find(is_exposed)
    }

    /// Whether a leased commit was getting its third copy.
    pub(crate) fn is_copying_a_lease(&self, sim: &Simulation) -> bool {
        let is_copying = |(&k, _)| {
            self.is_readable(sim.state(k)) && !self.has_copies(sim.state(k), self.copies_wanted())
        };
        let lasting = || sim.oldest()..self.lasting_leases_end(sim).max(sim.oldest());
        self.format() == Format::V7 && sim.leases.range(lasting()).any(is_copying)
    }
}
