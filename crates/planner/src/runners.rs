//! Assigns each unit's runner. Cold units are balanced by bulk first, and then hot units fill every
//! node to the same amount of work.

use std::collections::BTreeMap;

use stratus_grid::Block;

use crate::balance::balance_greedily;
use crate::layer::{Layer, loads};
use crate::tiling::{Cuts, Tiler, WorkUnit};

/// The part of its hot work that a node may give up in order to keep its cold blocks.
const HOT_LEEWAY: f64 = 0.25;

/// Assigns a worker to every unit, starting from the previous plan. The result is in key order.
/// Each worker has its `twin_work` to do as well.
pub fn assign_runners(
    tiler: &mut Tiler<'_>,
    inherited: Vec<WorkUnit>,
    cuts: Cuts,
    twin_work: &[f64],
) -> Vec<WorkUnit> {
    let units = if inherited.is_empty() { vec![tiler.unit(Block::ROOT, None)] } else { inherited };
    tiler.estimate(&units);
    let units = tiler.refine(gather_cooled(tiler, units), cuts);
    let units = tiler.shard(units);
    let tiler = &*tiler;

    let (hot, cold): (Vec<_>, Vec<_>) = units.into_iter().partition(|p| tiler.is_hot(p));
    let (work, bulk) = (|unit: &WorkUnit| tiler.work(unit), |unit: &WorkUnit| tiler.bulk(unit));
    let nothing = vec![0.0; tiler.workers.len()];
    let calm_layer = Layer::new(tiler, bulk, &cold, &nothing).on_few(&loads(&hot, work, &nothing));
    // With twins a cold block is costly to move, so the hot ones make up for small differences.
    let mean_hot = hot.iter().map(work).sum::<f64>() / tiler.workers.len() as f64;
    let leeway = if twin_work == nothing { 0.0 } else { HOT_LEEWAY * mean_hot };
    let mut units = tiler.merge(calm_layer.with_leeway(leeway).share(cold));
    let base = loads(&units, work, twin_work);
    units.extend(Layer::new(tiler, work, &hot, &base).share(hot));
    units.sort_by_key(WorkUnit::place);
    let mut units = tiler.merge(units);
    balance_greedily(tiler, &mut units, twin_work);
    units
}

/// Unassigns small blocks that have become cold and can merge, since they are spread over many
/// nodes. Small blocks that cannot merge keep their workers.
fn gather_cooled(tiler: &Tiler<'_>, mut units: Vec<WorkUnit>) -> Vec<WorkUnit> {
    let is_crumb = |p: &&mut WorkUnit| !tiler.is_hot(p) && tiler.state(p) < tiler.tolerance() / 2.0;
    let crumbs = units.iter_mut().filter(is_crumb);
    let worker_indices: BTreeMap<Block, _> =
        crumbs.map(|unit| (unit.block, unit.worker_index.take())).collect();
    let mut units = tiler.merge(units);
    for unit in &mut units {
        unit.worker_index = worker_indices.get(&unit.block).copied().unwrap_or(unit.worker_index);
    }
    units
}
