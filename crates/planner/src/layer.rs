//! Shares out the calm pieces, or the hot ones. A node keeps what it has unless that is too much.

use crate::bisection::{Bisection, Recipient, room};
use crate::remap::remap_to_minimize_migration;
use crate::tiling::{Tiler, WorkUnit};

/// A node with less of its share than this is given pieces even if no other node has too many.
pub const MIN_LEVEL: f64 = 0.75;
/// Less than this is not worth a second territory and its neighbours.
const SCRAP_LEVEL: f64 = 0.3;
/// The most state, as a part of all, that one plan moves only to keep neighbours together.
const MAX_TIDYING: f64 = 0.015;
/// If more of a layer than this must move, small shares are cut afresh.
const MAX_MENDED: f64 = 0.2;

/// `base`, and the weight of each seat's pieces.
pub fn loads(units: &[WorkUnit], weight: impl Fn(&WorkUnit) -> f64, base: &[f64]) -> Vec<f64> {
    let mut loads = base.to_vec();
    for unit in units {
        unit.worker_index.into_iter().for_each(|worker_index| loads[worker_index] += weight(unit));
    }
    loads
}

/// What is to be balanced, and among whom. A node's level is its weight over its speed.
pub struct Layer<'a, W> {
    tiler: &'a Tiler<'a>,
    weight: W,
    /// What each seat carries already.
    base: &'a [f64],
    /// The level that nodes are filled to.
    even: f64,
    /// If the layer is for only some of the nodes: each seat's work in the other layer.
    elsewhere: Option<Vec<f64>>,
}

impl<'a, W: Fn(&WorkUnit) -> f64> Layer<'a, W> {
    /// A layer that brings every node to the same level.
    pub fn new(tiler: &'a Tiler<'a>, weight: W, units: &[WorkUnit], base: &'a [f64]) -> Self {
        let total = base.iter().copied().chain(units.iter().map(&weight)).sum::<f64>();
        Layer { tiler, weight, base, even: total / base.len() as f64, elsewhere: None }
    }

    /// Where shares are small, gives whole shares to some nodes and nothing to the others.
    pub fn on_few(self, elsewhere: &[f64]) -> Self {
        let rise = self.tiler.granularity.smallness * (1.0 - self.even).max(0.0);
        let elsewhere = (rise > self.tiler.tolerance()).then(|| elsewhere.to_vec());
        Layer { even: self.even + rise, elsewhere, ..self }
    }

    /// Seats `units`, which are in key order and stay so.
    pub fn share(&self, units: Vec<WorkUnit>) -> Vec<WorkUnit> {
        let (even, tolerance, homes) = (self.even, self.tiler.tolerance(), self.homes(&units));
        // The gap between the level that sheds and the level that fills keeps plans still.
        let mut units = self.shed(units, even + 1.5 * tolerance, even + tolerance / 2.0);
        let is_afresh = self.needs_full_repartition(&units);
        if is_afresh {
            units.iter_mut().for_each(|unit| unit.worker_index = None);
        }
        self.unassign_remainders(&mut units);
        self.defragment(&mut units);
        let mut loads = self.loads(&units);
        self.adopt(&mut units, &mut loads, even + tolerance);

        let (mut seated, pool): (Vec<_>, Vec<_>) =
            units.into_iter().partition(|p| p.worker_index.is_some());
        let pool = self.tiler.merge(pool);
        let mut recipients = self.recipients(&loads, pool.iter().map(&self.weight).sum());
        recipients.sort_by_key(|recipient| (homes[recipient.worker_index], recipient.worker_index));
        let bisection =
            Bisection { tiler: self.tiler, weight: &self.weight, limit: even + tolerance };
        bisection.run(pool, &recipients, &mut seated);
        seated.sort_by_key(WorkUnit::place);
        if is_afresh {
            remap_to_minimize_migration(self.tiler, &mut seated, self.base);
        }
        seated
    }

    fn loads(&self, units: &[WorkUnit]) -> Vec<f64> {
        loads(units, &self.weight, self.base)
    }

    /// Mending scatters what it moves, and with small shares the neighbours that this adds cost
    /// more in every iteration than moving all of the layer does once.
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
        // Of what lies thinly, about half would have to move to fill up the rest.
        self.tiler.granularity.smallness * free.max(thin.sum::<f64>() / 2.0) > MAX_MENDED * total
    }

    /// Frees the little of this layer that lies with the other layer's nodes.
    fn unassign_remainders(&self, units: &mut [WorkUnit]) {
        let (workers, loads) = (self.tiler.workers, self.loads(units));
        let least = self.elsewhere.as_ref().map_or(0.0, |_| SCRAP_LEVEL * self.even);
        for unit in units {
            unit.worker_index.take_if(|&mut worker_index| {
                loads[worker_index] < least * workers.speed(worker_index)
            });
        }
    }

    /// For each seat, the key at which its heaviest stretch starts.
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

    /// Brings each node that is above `limit` down to `target`, outlying pieces first.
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
            own.sort_by_key(|unit| unit.place().0.abs_diff(homes[worker_index]));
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

    /// Every move leaves small stretches far from their nodes' homes, which add halo and
    /// neighbours. Frees the smallest, but only up to half the weight that must move anyway.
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

    /// Lets each stretch grow over the free pieces at its ends, while its node is within `limit`.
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

    /// The emptiest nodes: as few as can take `weight`, because each gains a stretch.
    fn recipients(&self, loads: &[f64], weight: f64) -> Vec<Recipient> {
        let recipient = |(worker_index, &load)| Recipient {
            worker_index,
            speed: self.tiler.workers.speed(worker_index),
            load,
        };
        let mut recipients: Vec<Recipient> = loads.iter().enumerate().map(recipient).collect();
        let least = MIN_LEVEL * self.even;
        // A node that has no part in a layer for few comes after those whose part is thin.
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
