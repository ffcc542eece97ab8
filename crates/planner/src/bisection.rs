//! Weighted recursive bisection: gives each node one contiguous range of work units.
//!
//! The units and the nodes are halved together, recursively. Within the tolerance, each cut is at
//! the shallowest branch of the block tree, so that a range is as close to one box as possible.

use crate::tiling::{Tiler, WorkUnit};

/// A node that can take more work.
#[derive(Clone, Copy)]
pub struct Recipient {
    pub worker_index: usize,
    pub speed: f64,
    /// The weight that the node already has.
    pub load: f64,
}

/// The parameters of one bisection. A node's level is its weight divided by its speed.
pub struct Bisection<'a, W> {
    pub tiler: &'a Tiler<'a>,
    pub weight: W,
    /// The level that no node should pass.
    pub limit: f64,
}

impl<W: Fn(&WorkUnit) -> f64> Bisection<'_, W> {
    /// Assigns the units of `pool`, which is in key order, to `recipients`, and outputs them.
    pub fn run(
        &self,
        mut pool: Vec<WorkUnit>,
        recipients: &[Recipient],
        assigned: &mut Vec<WorkUnit>,
    ) {
        if recipients.len() == 1 || pool.is_empty() {
            let worker_index = Some(recipients[0].worker_index);
            return assigned.extend(pool.into_iter().map(|unit| WorkUnit { worker_index, ..unit }));
        }
        let (first, second) = recipients.split_at(self.divide_recipients(&pool, recipients));
        let cut = self.cut(&mut pool, first, second);
        let rest = pool.split_off(cut);
        self.run(pool, first, assigned);
        self.run(rest, second, assigned);
    }

    /// The prefix sums of the units' weights, from zero to the total.
    fn running_weights(&self, pool: &[WorkUnit]) -> Vec<f64> {
        let sums = pool.iter().scan(0.0, |sum, unit| {
            *sum += (self.weight)(unit);
            Some(*sum)
        });
        std::iter::once(0.0).chain(sums).collect()
    }

    /// How many recipients to assign to the units before the pool's shallowest central cut.
    fn divide_recipients(&self, pool: &[WorkUnit], recipients: &[Recipient]) -> usize {
        let before = self.running_weights(pool);
        let total = before[pool.len()];
        let fork = shallowest(pool, &before, 0.25 * total, 0.75 * total);
        let (mut left, level) =
            (fork.map_or(total / 2.0, |at| before[at]), level(recipients, total));
        let filled = recipients.iter().take_while(|recipient| {
            let room = room(&[**recipient], level);
            left -= room;
            left > -room / 2.0
        });
        filled.count().clamp(1, recipients.len() - 1)
    }

    /// Where to cut the pool between two groups of recipients. Splits units if no cut is balanced.
    fn cut(&self, pool: &mut Vec<WorkUnit>, first: &[Recipient], second: &[Recipient]) -> usize {
        loop {
            let before = self.running_weights(pool);
            let total = before[pool.len()];
            let even = level(first.iter().chain(second), total);
            let slack = (self.limit - even).max(self.tiler.tolerance() / 2.0);
            // A group keeps half of the slack for the cuts within it.
            let most = |group: &[Recipient]| room(group, even + slack / group.len().min(2) as f64);
            if let Some(cut) = shallowest(pool, &before, total - most(second), most(first)) {
                return cut;
            }
            let fair = room(first, even);
            let across = before.partition_point(|&sum| sum <= fair).clamp(1, pool.len()) - 1;
            let worst = |at: usize| level(first, before[at]).max(level(second, total - before[at]));
            let divisible = (0.0..total).contains(&fair)
                && (self.weight)(&pool[across]) > self.tiler.tolerance() / 4.0;
            match divisible.then(|| self.tiler.halves(&pool[across])).flatten() {
                Some(halves) => drop(pool.splice(across..=across, halves)),
                None => return across + usize::from(worst(across + 1) < worst(across)),
            }
        }
    }
}

/// The cut at the shallowest fork that leaves between `least` and `most` weight before it.
fn shallowest(pool: &[WorkUnit], before: &[f64], least: f64, most: f64) -> Option<usize> {
    let cuts = before.partition_point(|&sum| sum < least)..before.partition_point(|&s| s <= most);
    let middle = (least + most) / 2.0;
    let depth = |at: usize| match at.checked_sub(1).zip(pool.get(at)) {
        Some((last, next)) => pool[last].fork_depth(next),
        None => u32::MAX,
    };
    cuts.min_by(|&a, &b| {
        let off = |at: usize| (before[at] - middle).abs();
        depth(a).cmp(&depth(b)).then(off(a).total_cmp(&off(b)))
    })
}

/// The level that `group` would reach if it shared `added` more weight evenly.
fn level<'a>(group: impl IntoIterator<Item = &'a Recipient>, added: f64) -> f64 {
    let sum =
        |(load, speed), recipient: &Recipient| (load + recipient.load, speed + recipient.speed);
    let (load, speed) = group.into_iter().fold((added, 0.0), sum);
    load / speed
}

/// The weight that would bring a group to `level`.
pub fn room(group: &[Recipient], level: f64) -> f64 {
    group.iter().map(|recipient| level * recipient.speed - recipient.load).sum()
}
