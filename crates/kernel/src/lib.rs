//! Runs a model on one block.
//!
//! A step is a pure function: a block's new state depends only on the old state around it and on
//! the observations that can reach it. So any node may take any step, twice if it likes.

mod model;
mod step;

pub use model::{Model, Reach, Statistic};
pub use step::{Failure, Input, Kernel, Outcome, Totals};
