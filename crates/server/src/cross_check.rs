//! Single steps of small regions, which the Python client compares with plain Python's.
//!
//! Standard input has a [`Job`] as one line of JSON. Then, for each trial, come the packed cells of
//! each part of its state, and its rows. Standard output gets a line for each trial: its statistics
//! in quanta and its diagnoses, followed by the region's packed cells; or `null` if the model failed.

use std::io::{self, BufRead, Write};

use serde::Deserialize;
use stratus_grid::{Cells, Grid, Region};
use stratus_kernel::{BatchReach, Input, Model, Observations};

use crate::reference::take;

#[derive(Deserialize)]
struct Job {
    model: Model,
    grid: Grid,
    /// The statistics that every trial reads.
    statistics: Vec<f64>,
    trials: Vec<Trial>,
}

#[derive(Deserialize)]
struct Trial {
    iteration: u64,
    region: Region,
    /// Boxes that cover the region and its halo.
    state: Vec<Region>,
    rows: usize,
    reach: Option<BatchReach>,
}

pub fn run() -> anyhow::Result<()> {
    let (mut input, mut output) = (io::stdin().lock(), io::stdout().lock());
    let mut line = String::new();
    input.read_line(&mut line)?;
    let Job { model, grid, statistics, trials } = serde_json::from_str(&line)?;
    let format = model.row_format(grid);
    let kernel = stratus_kernel::load(&model);
    for Trial { iteration, region, state, rows, reach } in trials {
        let state = state.into_iter().map(|part| {
            Ok(Cells::new(part, take(&mut input, part.volume() * model.state.bytes())?))
        });
        let state = &state.collect::<anyhow::Result<Vec<_>>>()?;
        let rows = take(&mut input, rows * format.row_bytes())?;
        let observations = &[Observations::sort(format, &[rows]).with_reach(reach)];
        let step = Input {
            grid: &grid,
            region,
            iteration,
            substep: 0,
            state,
            observations,
            statistics: &statistics,
        };
        match kernel.as_ref().ok().and_then(|kernel| kernel.step(&step, &[]).ok()) {
            Some(outcome) => {
                let diagnoser = kernel.as_ref().ok().filter(|_| !model.diagnostics.0.is_empty());
                let diagnoses = diagnoser.map(|it| it.diagnose(&step)).transpose()?;
                let line =
                    (model.statistic_values(&outcome.statistics), diagnoses.unwrap_or_default());
                writeln!(output, "{}", serde_json::to_string(&line)?)?;
                output.write_all(outcome.cells.bytes())?;
            }
            None => writeln!(output, "null")?,
        }
    }
    Ok(output.flush()?)
}
