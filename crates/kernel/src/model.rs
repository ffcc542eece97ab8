//! A compiled model: what the engine has to know about it, and its code.

use std::array::from_fn;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratus_grid::{Margin, Schema};

/// How far a model looks and acts, in cells along each axis.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// From an observation's nearest cell to the cells that its trigger emits to.
    pub emit: Margin,
    /// From an observation's nearest cell to the cells that its trigger reads.
    pub read: Margin,
    /// From a cell to the cells that its aggregate reads.
    pub neighbours: Margin,
}

impl Reach {
    /// How far beyond a block its step reads the old state.
    pub fn halo(&self) -> Margin {
        from_fn(|axis| (self.emit[axis] + self.read[axis]).max(self.neighbours[axis]))
    }
}

/// An exact sum over an iteration's observations, recorded with its commit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Statistic {
    /// What the model calls it.
    pub name: String,
    /// It is counted in multiples of this.
    pub quantum: f64,
}

/// A model, compiled.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Model {
    /// A cell's fields.
    pub state: Schema,
    /// An observation's fields, of which the first three are z, y and x.
    pub observation: Schema,
    /// How far it looks and acts.
    pub reach: Reach,
    /// The number of iterations that a batch takes part in; `None` for all that follow.
    pub lifetime: Option<u64>,
    /// Whether its fold depends on the order of transitions. If not, a block's observations can
    /// be divided among nodes.
    pub ordered: bool,
    /// The statistics that it declares.
    pub statistics: Vec<Statistic>,
    /// The WebAssembly module.
    pub module: Bytes,
}
