//! Which parts of which blocks each step of a plan reads.
//!
//! Finding them for thousands of blocks takes tens of milliseconds. They depend only on how the
//! grid is divided, so they outlast every move, takeover and change of health (journal 9401).

use stratus_grid::{Block, Region};
use stratus_planner::Plan;

use crate::ledger::Definition;

/// A block's position in the plan, and a box of its cells.
pub(super) type Part = (u32, Region);

pub(super) struct HaloMap {
    blocks: Vec<Block>,
    /// What the step of each block reads.
    parts: Vec<Box<[Part]>>,
}

impl HaloMap {
    pub fn new(definition: &Definition, plan: &Plan) -> HaloMap {
        let parts = plan.blocks().map(|block| parts_read(definition, plan, block)).collect();
        HaloMap { blocks: plan.blocks().collect(), parts }
    }

    pub fn is_for(&self, plan: &Plan) -> bool {
        plan.blocks().eq(self.blocks.iter().copied())
    }

    /// What the step of the block at `position` reads, its own cells included.
    pub fn at(&self, position: usize) -> &[Part] {
        &self.parts[position]
    }

    /// The same for `block`, if the plan has it.
    pub fn of(&self, block: Block) -> Option<&[Part]> {
        Some(self.at(self.blocks.binary_search(&block).ok()?))
    }
}

/// What a step of `block` reads from a state that has the blocks of `plan`.
pub(super) fn parts_read(definition: &Definition, plan: &Plan, block: Block) -> Box<[Part]> {
    let grid = &definition.grid;
    let halo = grid.surroundings(&grid.region(block), definition.model.reach.halo());
    let parts = halo.iter().flat_map(|it| grid.overlaps(&plan.assignments, |a| a.block, it));
    let mut parts = Vec::from_iter(parts.map(|(position, part)| (position as u32, part)));
    parts.sort_by_key(|&(position, _)| position);
    parts.into()
}
