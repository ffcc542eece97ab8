//! The memory of the ledger itself, which every node has whole. The smallest node sets its limits.

use super::settings::{
    LEDGER_COPIES, LEDGER_MEMORY_DIVISOR, MEMORY_PER_PARCEL, MEMORY_PER_SIMULATION,
    MIN_LEDGER_LIMIT_BYTES, MIN_REFUSED_BYTES, PARCELS_MEMORY_DIVISOR, SMALL_PARCEL_BYTES,
};
use crate::{Definition, Error, Format, Ledger, Simulation};

impl Ledger {
    /// About how much memory a voter takes for the simulations' metadata. Any node may become one.
    pub fn memory_bytes(&self) -> u64 {
        memory_of(self.simulations.ledger_bytes(), self.simulations.len())
    }

    /// How much metadata the smallest member has the memory for.
    pub(crate) fn max_ledger_bytes(&self) -> u64 {
        match self.format() >= Format::V10 {
            true => (self.min_memory_bytes() / LEDGER_MEMORY_DIVISOR).max(MIN_LEDGER_LIMIT_BYTES),
            false => u64::MAX,
        }
    }

    /// An error if the smallest member has no memory for a simulation that changes from `old` to
    /// `new`. Of what runs will add, it counts only readings.
    ///
    /// Unlike a quota, this exempts nobody. But exempt simulations keep their quarter even if ordinary
    /// ones hold more than the rest, as they can once a smaller member has joined.
    pub(crate) fn check_memory_for_metadata(
        &self,
        old: Option<&Simulation>,
        new: &Simulation,
    ) -> Result<(), Error> {
        let coming = |sim: &Simulation| {
            sim.kept_reading_bytes(u64::MAX).saturating_sub(sim.unsealed_reading_bytes() as u64)
        };
        let memory = |sim: &Simulation| memory_of(sim.present_ledger_bytes(1) + coming(sim), 1);
        let held = self.memory_bytes() + memory_of(self.simulations.values().map(coming).sum(), 0);
        let wanted = (held + memory(new)).saturating_sub(old.map_or(0, memory));
        let most = self.max_ledger_bytes().saturating_mul(LEDGER_COPIES);
        let ordinary = self.simulations.values().filter(|it| !self.is_exempt(&it.definition));
        let excess = || ordinary.map(memory).sum::<u64>().saturating_sub(most - most / 4);
        if wanted <= most
            || self.is_exempt(&new.definition) && wanted.saturating_sub(excess()) <= most
        {
            return Ok(());
        }
        Err(Error::TooLarge(format!(
            "this would bring the simulations' metadata to {:.1} MB of each node's memory, and the \
             smallest node has {:.1} MB for it; delete a simulation, use shorter attributes or \
             smaller probes, or give that node more memory",
            wanted as f64 / 1e6,
            most as f64 / 1e6
        )))
    }

    /// An error if the smallest member has no memory to list another small parcel. Disks and quotas
    /// limit the number of larger parcels.
    ///
    /// The last quarter is for simulations with a priority. Of the rest, an owner may hold only as
    /// much as stays free, so each user who takes all that is allowed leaves some to the next.
    pub(crate) fn check_memory_for_parcel(&self, of: &Definition, rows: u64) -> Result<(), Error> {
        if of.parcel_bytes(rows) >= SMALL_PARCEL_BYTES || self.format() < Format::V9 {
            return Ok(());
        }
        let room = (self.min_memory_bytes() / PARCELS_MEMORY_DIVISOR).max(MIN_REFUSED_BYTES);
        let (most, all) = ((room / MEMORY_PER_PARCEL) as usize, self.parcels.len());
        let has_reserve = of.priority > 0 && all >= most && self.format() >= Format::V10;
        if has_reserve && self.parcels_of(|it| it.priority > 0) < most / 4 {
            return Ok(());
        }
        let is_own = |it: &Definition| it.owner == of.owner && it.priority <= 0;
        let most = if of.priority > 0 { most } else { most - most / 4 };
        let free = most.saturating_sub(all);
        let has_share = of.priority <= 0 && self.format() >= Format::V10;
        if free > 0 && (!has_share || all < free || self.parcels_of(is_own) < free) {
            return Ok(());
        }
        Err(Error::Busy(format!(
            "the smallest node has memory for {most} small batches that were sent alone, {free} \
             more would fit, and no user may hold more than that; run simulations until some \
             expire, send batches of over {} KiB, or give it more memory",
            SMALL_PARCEL_BYTES >> 10
        )))
    }

    /// How many parcels are listed by the simulations that `count`.
    fn parcels_of(&self, counts: impl Fn(&Definition) -> bool) -> usize {
        let sims = self.simulations.values().filter(|it| counts(&it.definition));
        let cohorts = sims.flat_map(|it| it.cohorts.values());
        cohorts.map(Vec::len).sum()
    }
}

/// The memory of `count` simulations that are charged for `bytes`. A fixed part of each one's charge
/// is only reserved, and covers all the copies of an idle simulation's small fields.
fn memory_of(bytes: u64, count: usize) -> u64 {
    let fixed_bytes = bytes.min(count as u64 * MEMORY_PER_SIMULATION);
    fixed_bytes + (bytes - fixed_bytes) * LEDGER_COPIES
}
