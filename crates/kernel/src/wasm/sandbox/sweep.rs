//! One step's calls of the module: it stages observations for the trigger, and patches of cells for
//! the aggregate.

use std::ops::Range;

use stratus_grid::{Origin, Region};

use super::fold::{MAX_PATCH_CELLS, name_aggregate, name_observation};
use super::instance::{Instance, Stop};
use super::plane_ring::PlaneRing;
use crate::wasm::abi::{ABSOLUTE_VERSION, MAX_ITEMS, slot};
use crate::wasm::finite::FiniteCheck;
use crate::wasm::formula::{self, StencilStep};
use crate::wasm::span::around;
use crate::{Failure, Input, Model, Observations};

/// One step in progress.
pub(super) struct Sweep<'a> {
    model: &'a Model,
    pub instance: &'a mut Instance,
    finite: &'a FiniteCheck,
    input: &'a Input<'a>,
    window: PlaneRing<'a>,
    /// The addresses of a call's items, and of the cells that it makes.
    items: usize,
    output: usize,
    row_bytes: usize,
    /// How many items have been written for the next call of `trigger`.
    staged: usize,
    pub diagnoses: Option<&'a mut Vec<u8>>,
    /// For each row of the region, whether an observation has reached it; and the z and y of the
    /// observation that was marked last.
    reached: Vec<bool>,
    marked: Option<[i64; 2]>,
}

impl<'a> Sweep<'a> {
    pub fn start(
        model: &'a Model,
        instance: &'a mut Instance,
        finite: &'a FiniteCheck,
        input: &'a Input<'a>,
    ) -> Result<Sweep<'a>, Failure> {
        let row_bytes = Origin::BYTES + model.observation.bytes();
        let totals_bytes = (MAX_PATCH_CELLS + 1) * model.transition.len() * 8;
        let items = instance.free;
        let output = (items + totals_bytes.max(MAX_ITEMS * row_bytes)).next_multiple_of(64);
        let output_bytes =
            (MAX_PATCH_CELLS * model.state.bytes()).max(MAX_ITEMS * model.diagnosis_bytes());
        let window = PlaneRing::new(model, input, output + output_bytes);
        instance.reserve(window.end())?;
        instance.set(slot::ITERATION, [input.iteration as i64]);
        instance.set(slot::SUBSTEP, [input.substep.into()]);
        let statistics = (0..model.statistics.len()).map(|index| input.statistic_bits(index));
        instance.set(slot::STATISTICS, statistics);
        instance.set(slot::SHAPE, input.grid.shape().map(i64::from));
        let edges = around(input.grid, &input.grid.whole(), [u32::MAX; 3]);
        instance.set(slot::FIRST_INDEX, edges.iter().map(|axis| axis.start));
        instance.set(slot::LAST_INDEX, edges.iter().map(|axis| axis.end - 1));
        instance.set(slot::REGION_LOW, input.region.low.map(i64::from));
        instance.set(slot::REGION_HIGH, input.region.high.map(i64::from));
        instance.set(slot::ITEMS, [items as i64]);
        instance.set(slot::WINDOW_ROW_BYTES, [window.row_bytes() as i64]);
        Ok(Sweep {
            model,
            instance,
            finite,
            input,
            window,
            items,
            output,
            row_bytes,
            staged: 0,
            diagnoses: None,
            reached: vec![false; input.region.extent()[..2].iter().map(|&n| n as usize).product()],
            marked: None,
        })
    }

    /// Gives the module the address of the cell at `y` and `x` in each plane near `z`.
    fn set_plane_table(&mut self, [z, y, x]: [i64; 3], reach: u32) {
        let (planes, offset) =
            (z - i64::from(reach)..=z + i64::from(reach), self.window.offset_of([y, x]));
        let planes = planes.map(|z| self.window.origin_of(z) + offset);
        self.instance.set(slot::PLANES - reach as usize, planes);
    }

    /// Triggers the observations whose nearest cell the region sees in plane `z`.
    pub fn trigger_plane(&mut self, z: i64) -> Result<(), Failure> {
        let Input { grid, region, observations, .. } = *self.input;
        let (span, shape) = (around(grid, &region, self.model.reach.emit), grid.shape());
        if !span[0].contains(&z) {
            return Ok(());
        }
        let has_rows =
            |it: &Observations| !it.rows_in_plane(z.rem_euclid(shape[0].into()) as u32).is_empty();
        if self.model.reach.read != [0; 3] && observations.iter().any(has_rows) {
            self.window.advance(z, self.instance.parts().0);
        }
        self.set_plane_table([z, 0, 0], self.model.reach.read[0]);
        self.instance.set(slot::FIRST, [z]);
        for run in observations {
            for (cell, rows) in run.in_plane(z.rem_euclid(shape[0].into()) as u32) {
                for y in images(cell[1], &span[1], shape[1]) {
                    self.mark_reached([z, y]);
                    for x in images(cell[2], &span[2], shape[2]) {
                        self.stage([z, y, x], run.bytes_of(rows.clone()))?;
                    }
                }
            }
        }
        self.trigger_staged()
    }

    /// Notes the rows that an observation at this z and y can emit to.
    #[inline(always)]
    fn mark_reached(&mut self, at: [i64; 2]) {
        if self.marked.replace(at) == Some(at) {
            return;
        }
        let (low, extent) = (self.input.region.low, self.input.region.extent());
        let [planes, rows] = [0, 1].map(|axis| {
            let (centre, reach) =
                (at[axis] - i64::from(low[axis]), i64::from(self.model.reach.emit[axis]));
            (centre - reach).max(0) as usize..(centre + reach + 1).min(extent[axis].into()) as usize
        });
        planes.for_each(|z| self.reached[z * extent[1] as usize..][rows.clone()].fill(true));
    }

    /// Makes items of rows that share a nearest cell, and triggers them whenever there are enough.
    #[inline(always)]
    fn stage(&mut self, cell @ [_, y, x]: [i64; 3], mut rows: &[u8]) -> Result<(), Failure> {
        let (size, header) = (self.row_bytes, (x << 32 | y & 0xffff_ffff).to_le_bytes());
        while !rows.is_empty() {
            let taken;
            (taken, rows) = rows.split_at(rows.len().min((MAX_ITEMS - self.staged) * size));
            let (memory, collector) = self.instance.parts();
            collector.add_items(cell, taken.chunks(size).map(Origin::of));
            let items = &mut memory[self.items + self.staged * size..][..taken.len()];
            items.copy_from_slice(taken);
            for item in items.chunks_mut(size) {
                item[..Origin::BYTES].copy_from_slice(&header);
                self.staged += 1;
            }
            if self.staged == MAX_ITEMS {
                self.trigger_staged()?;
            }
        }
        Ok(())
    }

    #[inline(never)]
    fn trigger_staged(&mut self) -> Result<(), Failure> {
        if self.staged == 0 {
            return Ok(());
        }
        let count = std::mem::take(&mut self.staged);
        let triggered = match &mut self.diagnoses {
            Some(diagnoses) => self.instance.diagnose(count, self.output).map(|()| {
                let (memory, collector) = self.instance.parts();
                let records =
                    memory[self.output..].chunks(self.model.diagnosis_bytes() - Origin::BYTES);
                for (item, record) in records.take(count).enumerate() {
                    diagnoses.extend(collector.origin(item).to_bytes().iter().chain(record));
                }
            }),
            None => self.instance.trigger(count),
        };
        let collector = self.instance.parts().1;
        let name = |item| format!("the trigger of {}", name_observation(collector.origin(item)));
        triggered.map_err(|stop| blame(stop, name))?;
        collector.clear_items();
        Ok(())
    }

    /// Aggregates a plane with the formula. A shard may have totals for any row.
    pub fn aggregate_rows(
        &mut self,
        z: u32,
        has_shards: bool,
        rows: &mut StencilStep<'_>,
        cells: &mut Vec<u8>,
    ) -> Result<(), formula::Stop> {
        let (region, bytes) = (self.input.region, self.instance.bytes());
        let height = region.extent()[1] as usize;
        let reached = &mut self.reached[(z - region.low[0]) as usize * height..][..height];
        reached.iter_mut().for_each(|is_reached| *is_reached |= has_shards);
        let collector = self.instance.parts().1;
        let mut deliver =
            |patch: &Region, out: &mut [_]| collector.deliver(patch, out.as_flattened_mut(), 0, 0);
        rows.aggregate((z, reached), &mut deliver, cells, bytes)
    }

    pub fn aggregate_plane(&mut self, z: u32, cells: &mut Vec<u8>) -> Result<(), Failure> {
        let triggered = i64::from(z) + i64::from(self.model.reach.emit[0]);
        self.window.advance(triggered, self.instance.parts().0);
        self.instance.set(slot::OUTPUT, [self.output as i64]);
        let Region { low, high } = self.input.region;
        let width = MAX_PATCH_CELLS.min((high[2] - low[2]) as usize);
        let height = MAX_PATCH_CELLS / width;
        for y in (low[1]..high[1]).step_by(height) {
            for x in (low[2]..high[2]).step_by(width) {
                let end = [z + 1, high[1].min(y + height as u32), high[2].min(x + width as u32)];
                self.aggregate_patch(Region { low: [z, y, x], high: end }, cells)?;
            }
        }
        Ok(())
    }

    fn aggregate_patch(&mut self, patch: Region, cells: &mut Vec<u8>) -> Result<(), Failure> {
        let lists = self.window.end().next_multiple_of(8);
        let patch_bytes = patch.volume() * self.model.state.bytes();
        let list_bytes = self.instance.parts().1.list_bytes(&patch);
        self.instance.reserve(lists + list_bytes)?;
        let (memory, collector) = self.instance.parts();
        collector.deliver(&patch, memory, self.items, lists);
        self.instance.set(slot::FIRST, patch.low.map(i64::from));
        let (extent, [z, y, x]) = match self.instance.version {
            ABSOLUTE_VERSION => (patch.high, [patch.low[0], 0, 0]),
            _ => (patch.extent(), patch.low),
        };
        self.instance.set(slot::EXTENT, extent.map(i64::from));
        self.set_plane_table([z, y, x].map(i64::from), self.model.reach.neighbours[0]);
        let name = |index| name_aggregate(self.model, &patch, index);
        self.instance.aggregate(patch).map_err(|stop| blame(stop, name))?;

        let start = cells.len();
        cells.extend_from_slice(&self.instance.parts().0[self.output..][..patch_bytes]);
        let made = &mut cells[start..];
        if !self.finite.passes(made) {
            let (index, what) = first_not_finite(self.model, made);
            return Err(Failure::certain(format!("{} {what}", name(index))));
        }
        Ok(())
    }
}

/// The images in `span` of an `index` on an axis of this `length`. Only a periodic axis can have
/// more than one.
#[inline(always)]
fn images(index: u32, span: &Range<i64>, length: u32) -> impl Iterator<Item = i64> {
    let first = span.start + (i64::from(index) - span.start).rem_euclid(length.into());
    (first..span.end).step_by(length as usize)
}

fn blame(stop: Stop, name: impl FnOnce(usize) -> String) -> Failure {
    match stop {
        Stop::Refused(failure) => failure,
        Stop::At(item, failure) => {
            Failure { message: format!("{} {}", name(item), failure.message), ..failure }
        }
    }
}

fn first_not_finite(model: &Model, cells: &mut [u8]) -> (usize, String) {
    let (index, offset) = model.state.normalise(cells).expect("a value is not finite");
    let field = model.state.field_at(offset);
    let value = field.dtype.read(&cells[index * model.state.bytes() + offset..]);
    let number = model.state.variables().partition_point(|it| it.bytes.end <= offset);
    let lines = model.source.assignments.get(number).map_or("", String::as_str);
    let what = format!("left `{}` as {value}, which is not finite\n{lines}", field.name);
    (index, what.trim_end().to_owned())
}
