//! What a relief is told of a run's work: what each block costs, and what each node has yet to do.

use std::collections::BTreeMap;
use std::sync::Arc;

use stratus_grid::Block;
use stratus_planner::{Assignment, BlockLoad, Measurement, NodeId, Plan, fit_scales};

use super::footprint::lone_block_bytes;
use super::receipts::Receipts;
use super::settings::{MOVED_STATES, MOVED_TWIN_STATES, ROW_COST_DRIFT};
use super::view::RunView;
use crate::Iteration;

/// The [`Plan::observation_percent`] that the `steps` of a whole iteration show, if that of `plan` is
/// far from it. With a wrong one, a node that has dense blocks seems to have another speed.
pub(super) fn corrected_percent(
    view: &RunView,
    (plan, row_shares): (&Plan, &[(Block, f32)]),
    steps: &[Measurement],
) -> Option<u16> {
    steps.iter().map(|it| it.block).eq(row_shares.iter().map(|it| it.0)).then_some(())?;
    let (definition, rows) = (&view.sim().definition, view.live_rows(view.run.done) as f64);
    let terms = |(step, &(block, share)): (&Measurement, &(Block, f32))| {
        ([f64::from(share) * rows, definition.grid.region(block).volume() as f64], step.cpu_s)
    };
    let steps = Vec::from_iter(steps.iter().zip(row_shares).map(terms));
    let row_cells = definition.problem("", &[]).observation_cells(plan);
    let [row_s, cell_s] = fit_scales(steps.iter().copied(), [row_cells, 1.0]);
    let factor = row_s / cell_s / row_cells;
    let percent = ((f64::from(plan.observation_percent) * factor).round() as u16).max(1);
    let is_near = (1.0 / ROW_COST_DRIFT..ROW_COST_DRIFT).contains(&factor);
    (factor.is_normal() && !is_near && percent != plan.observation_percent).then_some(percent)
}

/// The loads of the blocks of `plan`, where the unit of work is a cell. `None` unless some iterations
/// are open, and they and `row_shares` have these blocks.
pub(super) fn block_loads(
    view: &RunView,
    (plan, row_shares): (&Plan, &[(Block, f32)]),
    row_cells: f64,
) -> Option<Vec<BlockLoad>> {
    let RunView { ledger, run, .. } = *view;
    (plan.blocks().eq(row_shares.iter().map(|it| it.0)) && !run.open.is_empty()).then_some(())?;
    let (definition, all_rows) = (&view.sim().definition, view.live_rows(run.opened()) as f64);
    let (row_bytes, cell_bytes) = (definition.row_format().row_bytes(), definition.cell_bytes());
    let load = |(&(block, share), it): (&(Block, f32), &Assignment)| {
        let region = definition.grid.region(block);
        let (cells, rows) = (region.volume() as f64, f64::from(share) * all_rows);
        let states = if it.has_twin { MOVED_TWIN_STATES } else { MOVED_STATES };
        let moved_bytes = rows * row_bytes as f64 + states * cells * cell_bytes as f64;
        let (work, memory_bytes) =
            (cells + row_cells * rows, lone_block_bytes(definition, region, rows));
        BlockLoad { work, memory_bytes, moved_bytes, movable_from: run.done + 1 }
    };
    let mut blocks = Vec::from_iter(row_shares.iter().zip(&plan.assignments).map(load));
    // A block moves only in iterations that are placed as the next would be.
    let absent = ledger.place(run.open[0].plan.clone(), 0).absent;
    for (iteration, placement) in (run.done + 1..).zip(&run.open) {
        placement.plan.has_blocks_of(plan).then_some(())?;
        let has_returned = placement.absent.iter().any(|it| !absent.contains(it));
        if has_returned || !std::ptr::eq(Arc::as_ptr(&placement.plan), plan) {
            for (position, (load, new)) in blocks.iter_mut().zip(&plan.assignments).enumerate() {
                let holders = new.nodes.iter().copied().filter(|it| !absent.contains(it)).take(2);
                if has_returned || !placement.active_holders(position).eq(holders) {
                    load.movable_from = iteration + 1 + u64::from(!has_returned);
                }
            }
        }
    }
    Some(blocks)
}

/// Each node's work in the open iterations that it has not computed yet. Work that waits for a disk
/// does not count, since moving some of it would not bring the commit sooner.
pub(super) fn backlogs(
    view: &RunView,
    blocks: &[BlockLoad],
    receipts: &BTreeMap<Iteration, Receipts>,
) -> BTreeMap<NodeId, f64> {
    let mut backlogs = BTreeMap::<NodeId, f64>::new();
    for (iteration, placement) in (view.run.done + 1..).zip(&view.run.open) {
        let mut assigned = BTreeMap::<NodeId, (u32, f64)>::new();
        for (position, load) in blocks.iter().enumerate() {
            for node in placement.steppers(position) {
                let (steps, work) = assigned.entry(node).or_default();
                (*steps, *work) = (*steps + 1, *work + load.work);
            }
        }
        for (node, (steps, work)) in assigned {
            let taken = receipts.get(&iteration).map_or(0, |it| it.steps_of(node));
            let left = f64::from(steps.saturating_sub(taken)) / f64::from(steps);
            *backlogs.entry(node).or_default() += left * work;
        }
    }
    backlogs
}
