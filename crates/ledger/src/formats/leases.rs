//! How leases held back expiry in entries of format 7: until their commits had third copies. How they
//! ended in format 9: when their spans passed their share of the disks. And how format 10 told a pin
//! from a read.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::data::disk_space::MAX_COPIES;
use crate::data::lease::Hold;
use crate::{Format, Iteration, Lease, Ledger, SimId, Simulation};

impl Lease {
    /// Whether some reader had pinned the commit, and had not released it.
    pub(super) fn has_pinning_reader(&self) -> bool {
        self.has_anonymous_pin || !self.readers.is_empty()
    }

    /// Notes who holds the lease. A read left the pins as they were.
    pub(crate) fn hold_in_format_10(&mut self, hold: Hold) {
        self.is_prolonged = false;
        let is_listed = self.list(hold.reader());
        self.has_anonymous_pin |= !is_listed && matches!(hold, Hold::Pin(_));
        if self.has_anonymous_pin {
            self.readers.clear();
        }
    }
}

impl Ledger {
    /// Notes that a lease would have ended, but for a node that may have been unable to renew it.
    pub(crate) fn prolong_lease(&mut self, sim: SimId, iteration: Iteration) {
        let sim = self.simulations.get_mut(&sim);
        if let Some(lease) = sim.and_then(|it| it.leases.get_mut(&iteration)) {
            lease.is_prolonged = true;
        }
    }

    /// Takes the spans of format 10 out of the reservation.
    pub(super) fn unreserve_spans(&mut self) {
        for id in Vec::from_iter(self.simulations.keys().copied()) {
            let sim = self.simulations.get_mut(&id).expect("it was just listed");
            sim.leased_spans.gives_way = !sim.leased_spans.ends.is_empty();
            sim.leased_spans.is_counted = sim.leased_spans.gives_way;
            for lease in sim.leases.values_mut() {
                (lease.is_prolonged, lease.has_anonymous_pin) = (false, false);
            }
            sim.recount();
        }
        self.count_leased_parcels();
    }

    /// The leases that ended as an anchor expired. Exempt readers kept theirs longest, and then
    /// those who had read most recently.
    pub(crate) fn leases_without_room(&self, sim: &Simulation) -> Vec<Iteration> {
        if self.format() != Format::V9 || sim.leased_spans.ends.is_empty() {
            return Vec::new();
        }
        let own_bytes = |start| if sim.is_pinned(start) { 0 } else { sim.commit_bytes() };
        let mut bytes = BTreeMap::from_iter(sim.leased_spans.starts().map(|k| (k, own_bytes(k))));
        for (parcel, start) in sim.leased_parcels() {
            *bytes.entry(start).or_default() += self.parcels.get(&parcel).map_or(0, |it| it.bytes);
        }
        let mut spans =
            Vec::from_iter(sim.leased_spans.ends.iter().map(|(&start, &end)| start..=end));
        spans.sort_by_cached_key(|span| {
            let leases = sim.leases.range(span.clone());
            Reverse(leases.map(|(_, lease)| (!lease.is_ordinary(), lease.renewed)).max())
        });
        let mut room = self.room_for_spans(sim, self.enrolled_bytes()) / MAX_COPIES;
        spans.retain(|span| room.checked_sub(bytes[span.start()]).map(|it| room = it).is_none());
        spans.into_iter().flat_map(|span| sim.leases.range(span).map(|(&k, _)| k)).collect()
    }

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
