//! What a user defines of a simulation.

use serde::{Deserialize, Serialize};
use stratus_grid::{Grid, RowFormat};
use stratus_kernel::Model;
use stratus_planner::{Capacity, Problem};

use crate::StoredModule;
use crate::formats::gauges::without_gauges;

/// The definition of a simulation. Only its retention and its readers can change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Definition {
    /// The grid.
    pub grid: Grid,
    /// How many of the grid's three axes the user sees.
    pub dimensions: usize,
    /// The model. In the ledger, the model's module and source lines are empty.
    #[serde(with = "crate::formats::model")]
    pub model: Model,
    /// Identifies the model's module where the module itself is absent: in the ledger, and in a
    /// fork that keeps its parent's model.
    pub stored_module: Option<StoredModule>,
    /// At least this many iterations before the newest stay readable; [`FOR_EVER`](crate::FOR_EVER)
    /// keeps them all. The owner can change this number.
    pub retention: u64,
    /// Every commit that is a multiple of this is kept like a tagged commit.
    #[serde(with = "crate::since_format_9")]
    pub keep_every: Option<u64>,
    /// Whether two machines compute every block before each commit. It is off by default, because it
    /// takes up to twice the processor time (journal 9601). Turn it on where no wrong commit may be made.
    #[serde(default, with = "crate::since_format_11")]
    pub verifies_all: bool,
    /// A simulation of higher priority computes first.
    pub priority: i32,
    /// The user who may change the simulation, and whose quotas it counts against.
    pub owner: String,
    /// The other users who may read the simulation.
    pub readers: Vec<String>,
    /// Whatever clients want to record about the simulation.
    pub attributes: String,
}

impl Definition {
    /// The layout of the simulation's observations.
    pub fn row_format(&self) -> RowFormat {
        self.model.row_format(self.grid)
    }

    pub(crate) fn is_readable_by(&self, user: &str) -> bool {
        self.owner == user || self.readers.iter().any(|it| it == user || it == crate::EVERYONE)
    }

    /// Whether both have the same model, apart from its seed.
    pub(super) fn has_model_of(&self, other: &Definition) -> bool {
        let compared = |model| Model { seed: 0, ..without_gauges(model) };
        self.stored_module == other.stored_module && compared(&self.model) == compared(&other.model)
    }

    /// The planner's problem for the simulation `name`, with no observations and no plan before.
    pub fn problem<'a>(&self, name: &str, nodes: &'a [Capacity]) -> Problem<'a> {
        let fold = |hash: u64, byte: u8| (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3);
        Problem {
            grid: self.grid,
            cell_bytes: self.cell_bytes(),
            reach: self.model.reach.emit,
            halo: self.model.reach.halo(),
            overlap: self.model.overlap(),
            divisible: self.model.is_divisible() && !self.verifies_all,
            ordered: self.model.ordered,
            seed: name.bytes().fold(0, fold),
            nodes,
            samples: &[],
            measurements: &[],
            previous: None,
            min_gain: 1.0,
            is_tiny: false,
            memory: Default::default(),
            resources: Default::default(),
        }
    }

    /// The size of one copy of the state.
    pub fn state_bytes(&self) -> u64 {
        self.grid.whole().volume() as u64 * self.cell_bytes() as u64
    }

    /// The size of a cell, for plans and budgets.
    pub fn cell_bytes(&self) -> usize {
        self.model.state.bytes()
    }
}
