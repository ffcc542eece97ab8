//! After a layer is repartitioned, gives each share to the node that already has most of it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::tiling::{Tiler, WorkUnit};

/// Swaps whole shares between workers with the same speed and `base`, which keeps the balance.
pub fn remap_to_minimize_migration(tiler: &Tiler<'_>, units: &mut [WorkUnit], base: &[f64]) {
    let workers = tiler.workers;
    let mut common_cells = BTreeMap::<(usize, usize), usize>::new();
    for unit in units.iter().filter(|unit| unit.shard == 0) {
        for (worker_index, cells) in tiler.previous_runners(unit) {
            let share = unit.worker_index.expect("every unit has a worker");
            *common_cells.entry((share, worker_index)).or_default() += cells;
        }
    }
    let mut claims: Vec<_> = common_cells.into_iter().collect();
    claims.sort_by_key(|&(_, cells)| Reverse(cells));

    // A share is identified by the worker that the bisection gave it to.
    let mut worker_of: Vec<usize> = (0..workers.len()).collect();
    let (mut share_of, mut is_settled) = (worker_of.clone(), vec![false; workers.len()]);
    for ((share, worker_index), _) in claims {
        let displaced = share_of[worker_index];
        let is_alike = (workers.speed(share), base[share])
            == (workers.speed(worker_index), base[worker_index]);
        if is_alike && !is_settled[share] && !is_settled[displaced] {
            share_of.swap(worker_index, worker_of[share]);
            worker_of.swap(share, displaced);
            is_settled[share] = true;
        }
    }
    units
        .iter_mut()
        .for_each(|unit| unit.worker_index = unit.worker_index.map(|share| worker_of[share]));
}
