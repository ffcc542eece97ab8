//! The run that every cluster must equal: one process, the whole grid, no blocks and no halos. It
//! uses the sandbox for all but stencils, so it also checks the fast path that nodes take.
//!
//! Standard input has a [`Job`] as one line of JSON, then the packed cells, then each batch's
//! rows, then each assignment's cells. Standard output gets a [`Report`] line for each iteration,
//! then the packed cells, then the watched cells of each iteration.

use std::io::{self, BufRead, Read, Write};

use anyhow::ensure;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratus_grid::{Cells, Digest, Grid};
use stratus_kernel::{BatchReach, Input, Model, Observations};

#[derive(Deserialize)]
struct Job {
    model: Model,
    grid: Grid,
    /// The iteration of the input cells.
    start: u64,
    until: u64,
    /// The statistics of the iteration `start`.
    statistics: Vec<f64>,
    /// A statistic's position, and the value below which it ends the run.
    stop: Option<(usize, f64)>,
    batches: Vec<Batch>,
    assignments: Vec<Assignment>,
    /// Whether to end with the diagnoses of the last iteration.
    diagnoses: bool,
    /// The cells that probes need, by their positions in C order.
    watched: Vec<usize>,
}

#[derive(Deserialize)]
struct Batch {
    first_iteration: u64,
    /// The batch's own lifetime, if it has one.
    lifetime: Option<u64>,
    reach: Option<BatchReach>,
    rows: usize,
}

/// New values for some bytes of every cell, which one iteration reads.
#[derive(Deserialize)]
struct Assignment {
    iteration: u64,
    /// The offset in a cell of each assigned byte.
    offsets: Vec<usize>,
}

impl Assignment {
    fn apply(&self, values: &[u8], cells: &Cells) -> Cells {
        let mut bytes = cells.bytes().to_vec();
        let records = values.chunks_exact(self.offsets.len());
        for (cell, record) in bytes.chunks_exact_mut(cells.cell_bytes()).zip(records) {
            self.offsets.iter().zip(record).for_each(|(&offset, &byte)| cell[offset] = byte);
        }
        Cells::new(cells.region(), bytes)
    }
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Report {
    /// The state's digest, and the statistics.
    Step { digest: String, statistics: Vec<f64>, is_last: bool },
    /// The model failed. This is the last output.
    Failure(String),
}

pub fn run() -> anyhow::Result<()> {
    let (mut input, mut output) = (io::stdin().lock(), io::stdout().lock());
    let mut line = String::new();
    input.read_line(&mut line)?;
    let Job {
        model,
        grid,
        start,
        until,
        mut statistics,
        stop,
        batches,
        assignments,
        diagnoses,
        watched,
    } = serde_json::from_str(&line)?;
    let region = grid.whole();
    let mut cells = Cells::new(region, take(&mut input, region.volume() * model.state.bytes())?);
    let format = model.row_format(grid);
    let rows = batches.iter().map(|batch| {
        let rows = take(&mut input, batch.rows * format.row_bytes())?;
        Ok(Observations::sort(format, &[rows]).with_reach(batch.reach))
    });
    let rows = rows.collect::<anyhow::Result<Vec<_>>>()?;
    let assigned =
        assignments.iter().map(|it| take(&mut input, region.volume() * it.offsets.len()));
    let assigned = assigned.collect::<anyhow::Result<Vec<_>>>()?;

    let kernel = match stratus_kernel::load_reference(&model) {
        Ok(kernel) => kernel,
        Err(failure) => return report(&mut output, &Report::Failure(failure.message)),
    };
    let mut diagnosed = Ok(Vec::new());
    let (cell_bytes, mut samples) = (model.state.bytes(), Vec::new());
    for iteration in start + 1..=until {
        for (assignment, values) in assignments.iter().zip(&assigned) {
            if assignment.iteration == iteration {
                cells = assignment.apply(values, &cells);
            }
        }
        let live = batches.iter().zip(&rows).filter(|(batch, _)| {
            let age = iteration.checked_sub(batch.first_iteration);
            age.is_some_and(|age| {
                batch.lifetime.or(model.lifetime).is_none_or(|lifetime| age < lifetime)
            })
        });
        let observations = &Vec::from_iter(live.map(|(_, rows)| rows.clone()));
        let state = &[cells];
        let step = Input {
            grid: &grid,
            region,
            iteration,
            substep: 0,
            state,
            observations,
            statistics: &statistics,
        };
        let outcome = match kernel.step(&step, &[]) {
            Ok(outcome) => outcome,
            Err(failure) => return report(&mut output, &Report::Failure(failure.message)),
        };
        if let Some(message) = model.statistic_overflow(&outcome.statistics) {
            let message = format!("in iteration {iteration}, {message}");
            return report(&mut output, &Report::Failure(message));
        }
        let digest = Digest::of(&grid, &outcome.cells).to_string();
        let values = model.statistic_values(&outcome.statistics);
        let is_last = iteration == until || stop.is_some_and(|(at, below)| values[at] < below);
        if is_last && diagnoses {
            diagnosed = kernel.diagnose(&step);
        }
        (cells, statistics) = (outcome.cells, values);
        samples
            .extend(watched.iter().flat_map(|it| &cells.bytes()[it * cell_bytes..][..cell_bytes]));
        report(&mut output, &Report::Step { digest, statistics: statistics.clone(), is_last })?;
        if is_last {
            break;
        }
    }
    output.write_all(cells.bytes())?;
    output.write_all(&samples)?;
    output.write_all(&diagnosed?)?;
    Ok(output.flush()?)
}

/// Exactly `length` bytes.
pub fn take(input: &mut impl Read, length: usize) -> anyhow::Result<Bytes> {
    let mut bytes = Vec::new();
    bytes.try_reserve_exact(length)?;
    input.take(length as u64).read_to_end(&mut bytes)?;
    ensure!(bytes.len() == length, "the input ended early");
    Ok(bytes.into())
}

fn report(output: &mut impl Write, report: &Report) -> anyhow::Result<()> {
    Ok(writeln!(output, "{}", serde_json::to_string(report)?)?)
}
