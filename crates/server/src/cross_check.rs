//! Single steps of small regions, which the Python client compares with plain Python's.
//!
//! Standard input has a [`Job`] as one line of JSON. Then, for each trial, come the packed cells of
//! each part of its state, and its rows. Standard output gets a line for each trial: its statistics
//! in quanta, followed by the region's packed cells; or `null` if the model failed.

use std::io::{self, BufRead, Write};

use serde::Deserialize;
use stratus_grid::{Cells, Grid, Region, RowFormat};
use stratus_kernel::{Input, Model, Observations};

use crate::reference::take;

#[derive(Deserialize)]
struct Job {
    model: Model,
    grid: Grid,
    trials: Vec<Trial>,
}

#[derive(Deserialize)]
struct Trial {
    iteration: u64,
    region: Region,
    /// Boxes that cover the region and its halo.
    state: Vec<Region>,
    rows: usize,
}

pub fn run() -> anyhow::Result<()> {
    let (mut input, mut output) = (io::stdin().lock(), io::stdout().lock());
    let mut line = String::new();
    input.read_line(&mut line)?;
    let Job { model, grid, trials } = serde_json::from_str(&line)?;
    let format = RowFormat::new(grid, &model.observation);
    let kernel = stratus_kernel::load(&model);
    for Trial { iteration, region, state, rows } in trials {
        let state = state.into_iter().map(|part| {
            Ok(Cells::new(part, take(&mut input, part.volume() * model.state.bytes())?))
        });
        let state = &state.collect::<anyhow::Result<Vec<_>>>()?;
        let rows = take(&mut input, rows * format.row_bytes())?;
        let observations = &[Observations::sort(format, &[rows])];
        let step = Input { grid: &grid, region, iteration, state, observations, in_doubt: &[] };
        match kernel.as_ref().ok().and_then(|kernel| kernel.step(&step, &[]).ok()) {
            Some(outcome) => {
                writeln!(output, "{}", serde_json::to_string(&outcome.statistics)?)?;
                output.write_all(outcome.cells.bytes())?;
            }
            None => writeln!(output, "null")?,
        }
    }
    Ok(output.flush()?)
}
