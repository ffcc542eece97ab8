//! The run that every cluster must equal: one process, the whole grid, no blocks and no halos. It
//! always uses the sandbox, so it also checks the fast path that nodes take.
//!
//! Standard input has a [`Job`] as one line of JSON, then the packed cells, then each batch's
//! rows. Standard output gets a [`Report`] line for each iteration, then the packed cells.

use std::collections::BTreeSet;
use std::io::{self, BufRead, Read, Write};

use anyhow::ensure;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratus_grid::{Cells, Digest, Grid, RowFormat};
use stratus_kernel::{Input, LargeSums, Model, Observations};

#[derive(Deserialize)]
struct Job {
    model: Model,
    grid: Grid,
    /// The iteration of the input cells.
    start: u64,
    until: u64,
    batches: Vec<Batch>,
}

#[derive(Deserialize)]
struct Batch {
    first_iteration: u64,
    rows: usize,
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Report {
    /// The state's digest, and the statistics in quanta.
    Step { digest: String, statistics: Vec<i128> },
    /// The model failed. This is the last output.
    Failure(String),
}

pub fn run() -> anyhow::Result<()> {
    let (mut input, mut output) = (io::stdin().lock(), io::stdout().lock());
    let mut line = String::new();
    input.read_line(&mut line)?;
    let Job { model, grid, start, until, batches } = serde_json::from_str(&line)?;
    let region = grid.whole();
    let mut cells = Cells::new(region, take(&mut input, region.volume() * model.state.bytes())?);
    let format = RowFormat::new(grid, &model.observation);
    let rows = batches.iter().map(|batch| {
        Ok(Observations::sort(format, &[take(&mut input, batch.rows * format.row_bytes())?]))
    });
    let rows = rows.collect::<anyhow::Result<Vec<_>>>()?;

    let kernel = match stratus_kernel::load_sandbox(&model) {
        Ok(kernel) => kernel,
        Err(failure) => return report(&mut output, &Report::Failure(failure.message)),
    };
    let step = |iteration: u64, cells: &Cells, large_sums: &LargeSums| {
        let live = batches.iter().zip(&rows).filter(|(batch, _)| {
            let age = iteration.checked_sub(batch.first_iteration);
            age.is_some_and(|age| model.lifetime.is_none_or(|lifetime| age < lifetime))
        });
        let observations = &Vec::from_iter(live.map(|(_, rows)| rows.clone()));
        let (state, in_doubt) = (std::slice::from_ref(cells), &large_sums.in_doubt(&model));
        kernel.step(&Input { grid: &grid, region, iteration, state, observations, in_doubt }, &[])
    };
    let firsts = batches.iter().map(|batch| batch.first_iteration);
    let mut earlier = BTreeSet::from_iter(firsts.filter(|&first| first <= start));
    let mut large_sums = LargeSums::default();
    for iteration in start + 1..=until {
        let outcome = match step(iteration, &cells, &large_sums) {
            Ok(outcome) => outcome,
            Err(failure) => return report(&mut output, &Report::Failure(failure.message)),
        };
        while let Some(loss) = large_sums.find_loss(&model, &outcome.statistics) {
            // A cluster remembers large values from before the start. The batches of that time
            // can show them again.
            let Some(first) = earlier.pop_last() else {
                let message = format!("in iteration {iteration}, {loss}");
                return report(&mut output, &Report::Failure(message));
            };
            if let Ok(past) = step(first, &cells, &large_sums) {
                large_sums.recall(&model, first, &past.statistics);
            }
        }
        large_sums.note(&model, iteration, &outcome.statistics);
        let digest = Digest::of(&grid, &outcome.cells).to_string();
        report(&mut output, &Report::Step { digest, statistics: outcome.statistics })?;
        cells = outcome.cells;
    }
    output.write_all(cells.bytes())?;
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
