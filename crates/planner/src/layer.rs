//! Assigns one layer, the cold units or the hot units. A node keeps its units unless overloaded.

use crate::bisection::{Bisection, Recipient, room};
use crate::remap::remap_to_minimize_migration;
use crate::tiling::{Tiler, WorkUnit};

/// A node below this fraction of its share gets more units, even if no other node is overloaded.
pub const MIN_LEVEL: f64 = 0.75;
/// The smallest part of a layer that is worth the extra neighbours that it brings a node.
const SCRAP_LEVEL: f64 = 0.3;
/// The largest fraction of the state that one plan moves only to defragment.
const MAX_TIDYING: f64 = 0.015;
/// If more than this fraction of a layer must move, small shares are repartitioned from scratch.
const MAX_MENDED: f64 = 0.2;

/// Each worker's load: its `base` plus the weight of its units.
pub fn loads(units: &[WorkUnit], weight: impl Fn(&WorkUnit) -> f64, base: &[f64]) -> Vec<f64> {
    let mut loads = base.to_vec();
    for unit in units {
        unit.worker_index.into_iter().for_each(|worker_index| loads[worker_index] += weight(unit));
    }
    loads
}

/// One layer's weights and workers. A node's level is its weight divided by its speed.
pub struct Layer<'a, W> {
    tiler: &'a Tiler<'a>,
    weight: W,
    /// The load that each worker already has.
    base: &'a [f64],
    /// The level that nodes are filled to.
    even: f64,
    /// Each worker's work in the other layer, if only some of the workers take part in this layer.
    elsewhere: Option<Vec<f64>>,
    /// By how much more than the tolerance a node may stay above its level.
    leeway: f64,
}

impl<'a, W: Fn(&WorkUnit) -> f64> Layer<'a, W> {
    /// A layer that brings every node to the same level.
    pub fn new(tiler: &'a Tiler<'a>, weight: W, units: &[WorkUnit], base: &'a [f64]) -> Self {
        let total = base.iter().copied().chain(units.iter().map(&weight)).sum::<f64>();
        Layer { tiler, weight, base, even: total / base.len() as f64, elsewhere: None, leeway: 0.0 }
    }

    /// Where shares are small, gives whole shares to some nodes and nothing to the others.
    pub fn on_few(self, elsewhere: &[f64]) -> Self {
        let rise = self.tiler.granularity.smallness * (1.0 - self.even).max(0.0);
        let elsewhere = (rise > self.tiler.tolerance()).then(|| elsewhere.to_vec());
        Layer { even: self.even + rise, elsewhere, ..self }
    }

    /// Lets nodes keep up to `leeway` more than their shares.
    pub fn with_leeway(self, leeway: f64) -> Self {
        Layer { leeway, ..self }
    }

    /// Assigns a worker to each of `units`, and keeps them in key order.
    pub fn share(&self, units: Vec<WorkUnit>) -> Vec<WorkUnit> {
        let (even, tolerance, homes) = (self.even, self.tiler.tolerance(), self.homes(&units));
        // Hysteresis: a node sheds at a higher level than it is filled to, so plans stay stable.
        let limit = even + self.leeway + 1.5 * tolerance;
        let mut units = self.shed(units, limit, even + tolerance / 2.0);
        let is_afresh = self.needs_full_repartition(&units);
        if is_afresh {
            units.iter_mut().for_each(|unit| unit.worker_index = None);
        }
        self.unassign_remainders(&mut units);
        self.defragment(&mut units);
        let mut loads = self.loads(&units);
        self.adopt(&mut units, &mut loads, even + tolerance);

        let (mut assigned, pool): (Vec<_>, Vec<_>) =
            units.into_iter().partition(|p| p.worker_index.is_some());
        let pool = self.tiler.merge(pool);
        let mut recipients = self.recipients(&loads, pool.iter().map(&self.weight).sum());
        recipients.sort_by_key(|recipient| (homes[recipient.worker_index], recipient.worker_index));
        let bisection =
            Bisection { tiler: self.tiler, weight: &self.weight, limit: even + tolerance };
        bisection.run(pool, &recipients, &mut assigned);
        assigned.sort_by_key(WorkUnit::place);
        if is_afresh {
            remap_to_minimize_migration(self.tiler, &mut assigned, self.base);
        }
        assigned
    }

    fn loads(&self, units: &[WorkUnit]) -> Vec<f64> {
        loads(units, &self.weight, self.base)
    }

    /// Whether to repartition the whole layer. Incremental moves scatter blocks, and with small
    /// shares the added neighbours soon cost more than moving the whole layer once.
    fn needs_full_repartition(&self, units: &[WorkUnit]) -> bool {
        let (workers, loads) = (self.tiler.workers, self.loads(units));
        let total: f64 = units.iter().map(&self.weight).sum();
        let free: f64 = units.iter().filter(|p| p.worker_index.is_none()).map(&self.weight).sum();
        let is_thin = |&worker_index: &usize| {
            loads[worker_index] < MIN_LEVEL * self.even * workers.speed(worker_index)
        };
        let thin = (0..workers.len())
            .filter(is_thin)
            .map(|worker_index| loads[worker_index] - self.base[worker_index]);
        // About half of the underfilled nodes' units would have to move to fill the other half.
        self.tiler.granularity.smallness * free.max(thin.sum::<f64>() / 2.0) > MAX_MENDED * total
    }

    /// Unassigns the units of workers that have less than `SCRAP_LEVEL` of this layer.
    fn unassign_remainders(&self, units: &mut [WorkUnit]) {
        let (workers, loads) = (self.tiler.workers, self.loads(units));
        let least = self.elsewhere.as_ref().map_or(0.0, |_| SCRAP_LEVEL * self.even);
        for unit in units {
            unit.worker_index.take_if(|&mut worker_index| {
                loads[worker_index] < least * workers.speed(worker_index)
            });
        }
    }

    /// Each worker's home: the first key of its heaviest contiguous range of units.
    fn homes(&self, units: &[WorkUnit]) -> Vec<u64> {
        let mut homes = vec![(0.0, u64::MAX); self.tiler.workers.len()];
        for stretch in units.chunk_by(|one, next| one.worker_index == next.worker_index) {
            let weight: f64 = stretch.iter().map(&self.weight).sum();
            if let Some(worker_index) =
                stretch[0].worker_index.filter(|&worker_index| weight > homes[worker_index].0)
            {
                homes[worker_index] = (weight, stretch[0].place().0);
            }
        }
        homes.into_iter().map(|(_, key)| key).collect()
    }

    /// Reduces each node that is above `limit` to `target`. It first unassigns the units that it has
    /// taken over, which need one more holder in any case, and then the outlying ones.
    fn shed(&self, units: Vec<WorkUnit>, limit: f64, target: f64) -> Vec<WorkUnit> {
        let (workers, loads, homes) = (self.tiler.workers, self.loads(&units), self.homes(&units));
        let (mut kept, mut crowded) = (Vec::new(), vec![Vec::new(); workers.len()]);
        for unit in units {
            match unit
                .worker_index
                .filter(|&worker_index| loads[worker_index] > limit * workers.speed(worker_index))
            {
                Some(worker_index) => crowded[worker_index].push(unit),
                None => kept.push(unit),
            }
        }
        for (worker_index, mut own) in crowded.into_iter().enumerate() {
            let distance = |unit: &WorkUnit| unit.place().0.abs_diff(homes[worker_index]);
            own.sort_by_cached_key(|unit| (self.tiler.has_lost_its_runner(unit), distance(unit)));
            let mut excess = loads[worker_index] - target * workers.speed(worker_index);
            while let Some(unit) = own.pop_if(|_| excess > 0.0) {
                let weight = (self.weight)(&unit);
                let too_much = weight > excess + self.tiler.tolerance();
                if let Some(halves) = too_much.then(|| self.tiler.halves(&unit)).flatten() {
                    excess += halves.iter().map(&self.weight).sum::<f64>() - weight;
                    own.extend(halves);
                } else {
                    excess -= weight;
                    kept.push(WorkUnit { worker_index: None, ..unit });
                }
            }
            kept.append(&mut own);
        }
        kept.sort_by_key(WorkUnit::place);
        kept
    }

    /// Unassigns the smallest ranges that are far from their nodes' homes, since they add halo and
    /// neighbours. It frees at most half of the weight that must move anyway.
    fn defragment(&self, units: &mut [WorkUnit]) {
        let homes = self.homes(units);
        let weight = |stretch: &[WorkUnit]| stretch.iter().map(&self.weight).sum::<f64>();
        let (mut budget, mut strays) = (0.0_f64, Vec::new());
        for stretch in units.chunk_by_mut(|one, next| one.worker_index == next.worker_index) {
            match stretch[0].worker_index {
                None => budget += weight(stretch),
                Some(worker_index) if homes[worker_index] == stretch[0].place().0 => {}
                Some(_) => strays.push((weight(stretch), stretch)),
            }
        }
        budget = (budget / 2.0).min(MAX_TIDYING * homes.len() as f64);
        strays.sort_by(|a, b| a.0.total_cmp(&b.0));
        for (weight, stretch) in strays {
            budget -= weight;
            if budget >= 0.0 {
                stretch.iter_mut().for_each(|unit| unit.worker_index = None);
            }
        }
    }

    /// Extends each range over the unassigned units at its ends, while its node is within `limit`.
    fn adopt(&self, units: &mut [WorkUnit], loads: &mut [f64], limit: f64) {
        let forwards = (1..units.len()).map(|at| (at - 1, at));
        for (from, to) in forwards.clone().chain(forwards.rev().map(|(low, high)| (high, low))) {
            let (Some(worker_index), None) = (units[from].worker_index, units[to].worker_index)
            else {
                continue;
            };
            let load = loads[worker_index] + (self.weight)(&units[to]);
            if load <= limit * self.tiler.workers.speed(worker_index) {
                (loads[worker_index], units[to].worker_index) = (load, Some(worker_index));
            }
        }
    }

    /// The least loaded nodes that can take `weight`. Few are used, since each gains a new range.
    fn recipients(&self, loads: &[f64], weight: f64) -> Vec<Recipient> {
        let recipient = |(worker_index, &load)| Recipient {
            worker_index,
            speed: self.tiler.workers.speed(worker_index),
            load,
        };
        let mut recipients: Vec<Recipient> = loads.iter().enumerate().map(recipient).collect();
        let least = MIN_LEVEL * self.even;
        // If only some nodes take part in this layer, fill those before adding another node.
        let turn =
            |recipient: &Recipient| match self.elsewhere.as_ref().filter(|_| recipient.load == 0.0)
            {
                Some(elsewhere) => (least, elsewhere[recipient.worker_index] / recipient.speed),
                None => (recipient.load / recipient.speed, 0.0),
            };
        recipients.sort_by(|a, b| turn(a).partial_cmp(&turn(b)).expect("loads are finite"));
        let (mut left, full) = (weight, self.even + self.tiler.tolerance() / 2.0);
        let needed = recipients.iter().take_while(|recipient| {
            let is_hungry = self.elsewhere.is_none() && recipient.load < least * recipient.speed;
            let needed = left > 0.0 || is_hungry;
            left -= room(&[**recipient], full);
            needed
        });
        recipients.truncate(needed.count().max(1));
        recipients
    }
}
