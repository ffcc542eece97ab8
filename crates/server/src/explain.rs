//! Tells the Python client whether a model takes the fast path.
//!
//! Standard input has a model as JSON. Standard output gets its
//! [`Obstacle`](stratus_kernel::Obstacle) as JSON, or `null` if it has none.

use std::io;

pub fn run() -> anyhow::Result<()> {
    let model = serde_json::from_reader(io::stdin().lock())?;
    Ok(serde_json::to_writer(io::stdout(), &stratus_kernel::load_formulas(&model).err())?)
}
