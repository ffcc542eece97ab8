//! What the planner is told.

use stratus_grid::{Block, Grid, Key, Margin};

use crate::{MachineId, NodeId, Plan};

/// A node that may be given work.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Capacity {
    /// The node.
    pub node: NodeId,
    /// Its machine.
    pub machine: MachineId,
    /// How many steps it runs at once.
    pub threads: u16,
    /// How much it can do, where a typical node can do 1. Above zero.
    pub speed: f64,
}

/// A key taken at even steps through a sorted run of observations.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sample {
    /// The key of one observation's nearest cell.
    pub key: Key,
    /// How many observations it stands for.
    pub weight: f32,
}

/// What a block cost in a recent iteration, all its shards included.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Measurement {
    /// A block that overlaps no other measured block.
    pub block: Block,
    /// Processor time.
    pub cpu_s: f64,
}

/// Everything that a plan depends on.
#[derive(Clone, Copy, Debug)]
pub struct Problem<'a> {
    /// The grid.
    pub grid: Grid,
    /// The size of a cell's state.
    pub cell_bytes: usize,
    /// How far an observation emits. A block also triggers the observations this near to it.
    pub reach: Margin,
    /// How far beyond a block its step reads the state.
    pub halo: Margin,
    /// Whether a block's observations may be divided among nodes.
    pub divisible: bool,
    /// Picks among equal nodes when only some are needed, so that small simulations spread out.
    pub seed: u64,
    /// The nodes to use, in order of id, on at least two machines.
    pub nodes: &'a [Capacity],
    /// Where the live observations are, in key order. About 200 samples a node are enough.
    pub samples: &'a [Sample],
    /// The latest costs with these same observations; empty if there are none yet. They stay
    /// valid across plans, and must be given until newer ones replace them: without them the
    /// planner would undo its correction.
    pub measurements: &'a [Measurement],
    /// The plan in force, which may name nodes that are no longer to be used.
    pub previous: Option<&'a Plan>,
}
