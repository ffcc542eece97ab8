//! Lets the simulator run a full-size job with almost none of its data.

use serde::{Deserialize, Serialize};

/// What a simulation's data stands for. Plans, budgets and quotas go by the full size.
///
/// Clients cannot set this. The simulator gives its cells no fields, and its batches few rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scale {
    /// The size of a cell beyond its fields.
    pub omitted_cell_bytes: usize,
    /// How many observations each row stands for.
    pub observations_per_row: u32,
}

impl Scale {
    /// All the data is there.
    pub const ACTUAL: Scale = Scale { omitted_cell_bytes: 0, observations_per_row: 1 };
}
