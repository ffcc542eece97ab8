//! A small block within a step, with all its inputs, so that any node can compute it from one message.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::rc::Rc;

use bytes::Bytes;
use stratus_grid::{Block, Cells, Digest, Region};
use stratus_kernel::{BatchReach, Failure, Input, Kernel, NewCells, Observations, PhaseTimes};

use super::Worker;
use super::settings::{EXCERPT_BYTES, MAX_EXCERPT_BYTES, MIN_EXCERPT_DIVISOR};
use crate::ledger::{Definition, Summary};
use crate::message::Excerpt;
use crate::{Account, Iteration, Priority, Turn};

/// A block within `block` that is cheap to send and to compute. Each iteration gets another.
pub(super) fn choose(
    definition: &Definition,
    block: Block,
    rows: &[Observations],
    iteration: Iteration,
) -> Option<Block> {
    let (grid, reach, whole) =
        (&definition.grid, definition.model.reach, definition.grid.region(block));
    let around = |region: &Region, margin| -> usize {
        grid.surroundings(region, margin).iter().map(Region::volume).sum()
    };
    let row_bytes =
        rows.iter().map(Observations::count).sum::<usize>() * definition.row_format().row_bytes();
    let density = row_bytes as f64 / around(&whole, reach.emit) as f64;
    let input_bytes = |region: &Region| {
        around(region, reach.halo()) * definition.cell_bytes()
            + (density * around(region, reach.emit) as f64) as usize
    };
    let mut turns = BuildHasherDefault::<DefaultHasher>::new().hash_one((block, iteration));
    let (mut part, mut region) = (block, whole);
    while region.volume() > 1
        && (region.volume() * MIN_EXCERPT_DIVISOR > whole.volume()
            || input_bytes(&region) > EXCERPT_BYTES)
    {
        let mut halves = part.halves();
        halves.rotate_left((turns & 1) as usize);
        part = halves.into_iter().find(|&it| !grid.region(it).is_empty())?;
        (region, turns) = (grid.region(part), turns >> 1);
    }
    (input_bytes(&region) <= MAX_EXCERPT_BYTES).then_some(part)
}

/// The size and the reach of each set of rows that reach `region`, and its excerpt's body.
pub(super) fn cut(
    definition: &Definition,
    region: Region,
    state: &[Cells],
    observations: &[Observations],
) -> (Vec<(usize, Option<BatchReach>)>, Bytes) {
    let (grid, reach, mut body) = (&definition.grid, definition.model.reach, Vec::new());
    for part in grid.surroundings(&region, reach.halo()) {
        body.extend_from_slice(Cells::assemble(part, definition.cell_bytes(), state).bytes());
    }
    let (reached, mut sets) = (grid.surroundings(&region, reach.emit), Vec::new());
    for set in observations {
        let start = body.len();
        for part in &reached {
            let cells = (part.low[0]..part.high[0]).flat_map(|z| set.in_plane(z));
            for (_, rows) in cells.filter(|&(cell, _)| part.contains(cell)) {
                body.extend_from_slice(set.bytes_of(rows));
            }
        }
        sets.push((body.len() - start, set.batch_reach()));
    }
    (sets, body.into())
}

/// Takes a step, and keeps only the digest of its cells and its statistics.
pub(super) fn summarize(kernel: &dyn Kernel, input: &Input) -> Result<Summary, Failure> {
    let mut cells = NewCells::default();
    let statistics = kernel.step_into(input, &[], &mut cells)?;
    Ok(Summary { digest: Digest::of(input.grid, &cells.into_cells(input.region)), statistics })
}

/// What every sound machine gets for the same step. `None` if this one lacked time or memory.
pub(super) fn compared(outcome: Result<Summary, Failure>) -> Option<Summary> {
    outcome.map_or_else(|failure| failure.certain.then_some(Summary::FAILURE), Some)
}

/// Computes an excerpt.
pub(crate) async fn compute(cx: &Rc<Worker>, excerpt: Excerpt, mut body: Bytes) -> Option<Summary> {
    let Excerpt { id, priority, statistics, sets } = excerpt;
    let definition = cx.ledger().simulations.get(&id.sim)?.definition.clone();
    let kernel = cx.kernels.get(id.sim, &definition).await.ok()?;
    let (grid, format) = (definition.grid, definition.row_format());
    let region = Some(grid.region(id.block)).filter(|it| !it.is_empty())?;
    let mut take = |bytes| (bytes <= body.len()).then(|| body.split_to(bytes));
    let cells =
        |part: Region| Some(Cells::new(part, take(part.volume() * definition.cell_bytes())?));
    let state = grid.surroundings(&region, definition.model.reach.halo()).into_iter().map(cells);
    let state: Vec<Cells> = state.collect::<Option<_>>()?;
    let sets = sets.into_iter().map(|(bytes, reach)| Some((take(bytes)?, reach)));
    let sets: Vec<_> = sets.collect::<Option<_>>()?;
    let step = move || {
        let sort = |(rows, reach)| Observations::sort(format, &[rows]).with_reach(reach);
        let observations = &Vec::from_iter(sets.into_iter().map(sort));
        let (grid, state, statistics, iteration) = (&grid, &state, &statistics, id.iteration);
        let input = Input { grid, region, iteration, substep: 0, state, observations, statistics };
        // The kernel's clock is reset, or the next step on this thread would be charged.
        (compared(summarize(&*kernel, &input)), PhaseTimes::take()).0
    };
    let (class, account) = (-i64::from(priority), Account::of(&definition, Some(id.sim)));
    let priority =
        Priority::Step { class, replay: false, iteration: 0, turn: Turn::Border, account };
    let timed = cx.rt.compute(priority, step).await;
    cx.meter.ran_job(timed.cpu, cx.config.threads);
    timed.value.filter(|_| timed.is_sound)
}
