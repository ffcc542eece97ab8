//! Computes a tile of a pass, in batches of elements that stay in the processor's cache.

use std::array::from_fn;
use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use stratus_grid::{Cells, Grid, Region};
use stratus_kernel::{Failure, Input, Kernel, Outcome, add_words};

use crate::copy::{Loop, copy_input, copy_line, runs};
use crate::recipe::MEMBER;
use crate::{Product, Store};

/// The size of a batch's records, unless one cell's members need more.
const BATCH_BYTES: usize = 64 << 10;

/// Some cells of a store.
#[derive(Clone, Debug)]
pub struct Part {
    pub(crate) cells: Cells,
    pub(crate) cell_bytes: usize,
    pub(crate) skipped: usize,
}

/// All that a tile reads.
pub type Parts = BTreeMap<Store, Vec<Part>>;

impl Part {
    /// Cells that lack their first `skipped` bytes, and may lack later ones.
    pub fn new(cells: Cells, skipped: usize) -> Part {
        Part { cell_bytes: cells.cell_bytes(), cells, skipped }
    }
}

/// A tile that is being computed.
struct Tile<'a> {
    product: &'a Product,
    number: usize,
    kernel: &'a dyn Kernel,
    parts: &'a Parts,
}

impl Product {
    /// The results of the elements in `region` of a pass that is no total. `kernel` runs the pass's
    /// model, and `parts` has all that they [read](Product::reads).
    pub fn compute(
        &self,
        (number, region): (usize, Region),
        kernel: &dyn Kernel,
        parts: &Parts,
    ) -> Result<Cells, Failure> {
        let (pass, tile) =
            (&self.recipe.passes[number], Tile { product: self, number, kernel, parts });
        let (record_bytes, element_bytes) = (pass.model.state.bytes(), pass.element_bytes());
        let (members, cell_bytes) = (pass.shape[MEMBER], pass.cell_bytes());
        let mut results = vec![0; region.volume() * cell_bytes];
        for batch in tile.batches(region, members) {
            let records = Bytes::from(tile.run(batch, 0..members)?.cells);
            let count = (batch.extent()[2] * members) as usize;
            for (first, row) in batch.rows().zip(records.chunks(count * record_bytes)) {
                let row = &row[record_bytes - element_bytes..];
                let to = &mut results[region.index_of(first) * cell_bytes..];
                for word in (0..element_bytes).step_by(4) {
                    let line = Loop(count, record_bytes, element_bytes);
                    copy_line::<4>(&row[word..], &mut to[word..], line);
                }
            }
        }
        Ok(Cells::new(region, results))
    }

    /// The same for a total: what these elements add to its sums. Sums are added word by word.
    pub fn sum(
        &self,
        (number, region): (usize, Region),
        kernel: &dyn Kernel,
        parts: &Parts,
    ) -> Result<Vec<i128>, Failure> {
        let (pass, tile) =
            (&self.recipe.passes[number], Tile { product: self, number, kernel, parts });
        let [by_level, by_member] = pass.total.expect("only a total has sums");
        let (mut words, members) = (vec![0; pass.sum_words()], pass.result_shape()[MEMBER]);
        for (place, sums) in (0..).zip(words.chunks_mut(pass.model.statistic_words())) {
            let (level, member) = (place / members, place % members);
            let region = if by_level { region.plane(level) } else { region };
            let members = if by_member { member..member + 1 } else { 0..pass.shape[MEMBER] };
            for batch in tile.batches(region, members.len() as u32) {
                let more = tile.run(batch, members.clone())?.statistics;
                add_words(sums, more);
            }
        }
        Ok(words)
    }

    /// The result of a total, from the sums of all its elements. A sum that overflows is missing.
    pub fn round(&self, number: usize, words: &[i128]) -> Cells {
        let pass = &self.recipe.passes[number];
        let values = words.chunks(pass.model.statistic_words());
        let values = values.flat_map(|it| pass.model.statistic_values(it));
        let values = values.map(|it| if it.abs() < f64::MAX { it } else { f64::NAN });
        Cells::new(pass.result_region(), Vec::from_iter(values.flat_map(f64::to_le_bytes)))
    }
}

impl Tile<'_> {
    /// Divides `region` into boxes whose records are about [`BATCH_BYTES`], with long rows.
    fn batches(&self, region: Region, members: u32) -> impl Iterator<Item = Region> + use<> {
        let record_bytes = self.product.recipe.passes[self.number].model.state.bytes();
        let (mut room, mut size) = (BATCH_BYTES / record_bytes / members as usize, [0; 3]);
        for axis in (0..3).rev() {
            let length = region.extent()[axis] as usize;
            size[axis] = length.div_ceil(length.div_ceil(room.max(1)));
            room /= length;
        }
        let starts = move |axis: usize| (region.low[axis]..region.high[axis]).step_by(size[axis]);
        let rows = starts(0).flat_map(move |z| starts(1).map(move |y| (z, y)));
        rows.flat_map(move |(z, y)| starts(2).map(move |x| [z, y, x])).map(move |low| {
            let high = from_fn(|axis| region.high[axis].min(low[axis] + size[axis] as u32));
            Region { low, high }
        })
    }

    /// Runs the model on these elements, as the cells of a grid with one row.
    fn run(&self, batch: Region, members: Range<u32>) -> Result<Outcome, Failure> {
        let (pass, places) =
            (&self.product.recipe.passes[self.number], &self.product.places[self.number]);
        let (count, record_bytes) = (batch.volume() * members.len(), pass.model.state.bytes());
        let grid = &Grid::new([1, 1, count as u32], [false; 3]).expect("a batch is small");
        let indices = |input: &crate::Input, axis: usize, step| {
            let (walk, picks) = (pass.walk_along(axis), &input.picks[axis]);
            let elements =
                if axis == MEMBER { members.clone() } else { batch.low[axis]..batch.high[axis] };
            runs(elements.map(|it| picks.at(walk.within(walk.position(it, step), picks.count()))))
        };
        let mut inputs =
            Vec::from_iter(pass.inputs.iter().map(|it| from_fn(|n| indices(it, n, 0))));
        let (region, mut records, mut step) = (grid.whole(), vec![0; count * record_bytes], 0);
        loop {
            let fields = places.iter().zip(pass.model.state.offsets());
            for ((input, runs), (place, (_, offset))) in
                pass.inputs.iter().zip(&mut inputs).zip(fields)
            {
                if let Some(walk) = pass.walk.filter(|_| step > 0) {
                    runs[walk.axis] = indices(input, walk.axis, step);
                }
                let source = (&self.parts[&place.store][..], place);
                copy_input(source, runs, &mut records[offset..], record_bytes);
            }
            step += 1;
            let (iteration, state) = (step.into(), &[Cells::new(region, records)]);
            let (observations, statistics) = (&[][..], &[][..]);
            let input =
                Input { grid, region, iteration, substep: 0, state, observations, statistics };
            let outcome = self.kernel.step(&input, &[])?;
            if step == pass.steps() {
                return Ok(outcome);
            }
            records = Bytes::from(outcome.cells).into();
        }
    }
}
