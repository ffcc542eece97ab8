//! The final greedy refinement of runner assignments, over both layers together.

use crate::layer::MIN_LEVEL;
use crate::tiling::{Tiler, WorkUnit};

/// How many of the most loaded nodes are searched for a unit that an underloaded node can take.
const MAX_REFUSALS: usize = 16;

/// Moves single units from the most loaded node to the least loaded. This gives work to a node that
/// has just joined or recovered, and evens out units that could not be split.
pub fn balance_greedily(tiler: &Tiler<'_>, units: &mut [WorkUnit], twin_work: &[f64]) {
    let workers = tiler.workers;
    let mut own = vec![Vec::new(); workers.len()];
    let mut loads = Vec::from_iter(twin_work.iter().map(|&work| [work, 0.0]));
    let size = |unit: &WorkUnit| [tiler.work(unit), tiler.state(unit)];
    let add = |load: [f64; 2], by: [f64; 2], sign: f64| [0, 1].map(|i| load[i] + sign * by[i]);
    for (index, unit) in units.iter().enumerate() {
        let worker_index = unit.worker_index.expect("both layers have workers");
        own[worker_index].push(index);
        loads[worker_index] = add(loads[worker_index], size(unit), 1.0);
    }
    let even = loads.iter().map(|load| load[0]).sum::<f64>() / workers.len() as f64;
    let (mut fed, mut refusals) = (vec![false; workers.len()], vec![0; workers.len()]);
    let mut open: Vec<usize> = (0..workers.len()).collect();
    for _ in 0..units.len() {
        let level =
            |worker_index: usize| loads[worker_index][0] / even / workers.speed(worker_index);
        open.sort_by(|&a, &b| level(a).total_cmp(&level(b)));
        let [recipient, .., giver] = open[..] else { break };
        let crowded = level(giver) > 1.0 + 1.5 * tiler.tolerance();
        if !crowded && level(recipient) >= if fed[recipient] { 1.0 } else { MIN_LEVEL } {
            break;
        }
        let after = |index: usize| add(loads[recipient], size(&units[index]), 1.0);
        let fits = |&(_, &index): &(usize, &usize)| {
            let [work, state] = after(index).map(|load| load / workers.speed(recipient));
            work / even < level(giver) - 0.01
                && (state <= 1.1 * tiler.granularity.max_state || size(&units[index])[1] < 0.02)
        };
        // Choose the unit that leaves both nodes closest to their shares of work and state.
        let strain = |index: usize| {
            let left = add(loads[giver], size(&units[index]), -1.0);
            let squares = |load: [f64; 2], worker_index| {
                (load[0].powi(2) + load[1].powi(2)) / workers.speed(worker_index)
            };
            squares(left, giver) + squares(after(index), recipient)
        };
        let best = own[giver].iter().enumerate().filter(fits);
        match best.min_by(|a, b| strain(*a.1).total_cmp(&strain(*b.1))) {
            Some((at, &index)) => {
                (loads[recipient], loads[giver]) =
                    (after(index), add(loads[giver], size(&units[index]), -1.0));
                units[index].worker_index = Some(recipient);
                own[giver].swap_remove(at);
                own[recipient].push(index);
                fed[recipient] = true;
            }
            None => {
                refusals[recipient] += usize::from(!crowded);
                let asks_on = level(recipient) < MIN_LEVEL && refusals[recipient] < MAX_REFUSALS;
                open.retain(|&worker_index| {
                    worker_index != if crowded || asks_on { giver } else { recipient }
                });
            }
        }
    }
}
