//! One step's calls of the module: it stages observations for the trigger, and patches of cells for
//! the aggregate.

use std::array::from_fn;

use stratus_grid::{Cell, Margin, Origin, Region};

use super::fold::{MAX_LIST_BYTES, name_aggregate, name_observation};
use super::groups::{Group, have_fewer_cells};
use super::instance::{Instance, Stop};
use super::plane_ring::PlaneRing;
use crate::wasm::abi::{ABSOLUTE_VERSION, MAX_ITEMS, MAX_PATCH_CELLS, slot};
use crate::wasm::finite::FiniteCheck;
use crate::wasm::formula::{self, StencilStep};
use crate::wasm::span::around;
use crate::{Failure, Input, Model, NewCells, Reach};

/// A patch of several cells has at most this much in its lists, so that they stay in the cache.
const MAX_PATCH_LIST_BYTES: usize = 256 << 10;
/// Making a window and a call for one cell takes about as long as copying this much.
const OWN_WINDOW_OVERHEAD_BYTES: usize = 32 << 10;
/// A window for one cell stays in the cache, so it is filled this many times as fast as a ring.
const OWN_WINDOW_SPEEDUP: usize = 4;

/// What a sweep is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Step,
    /// A step that stops early if its lists grow too long.
    Tile,
    /// Calling the module's `diagnose` in place of its `trigger`.
    Diagnosis,
}

/// One step in progress.
pub(super) struct Sweep<'a> {
    model: &'a Model,
    pub instance: &'a mut Instance,
    finite: &'a FiniteCheck,
    input: &'a Input<'a>,
    groups: &'a [Group<'a>],
    purpose: Purpose,
    /// How many planes aggregating runs behind triggering.
    pub lag: i64,
    window: PlaneRing<'a>,
    /// Set if a few observations are scattered over a wide halo. The state around each is then
    /// copied to this address, and `window` serves only the aggregate.
    own_window: Option<usize>,
    /// The reach of the staged items.
    reach: Margin,
    /// The most that the open lists have held.
    pub list_bytes: usize,
    /// The addresses of a call's items, and of the cells that it makes.
    items: usize,
    output: usize,
    row_bytes: usize,
    /// How many items have been written for the next call of `trigger`.
    staged: usize,
    pub diagnoses: Vec<u8>,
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
        groups: &'a [Group<'a>],
        purpose: Purpose,
    ) -> Result<Sweep<'a>, Failure> {
        let row_bytes = Origin::BYTES + model.observation.bytes();
        let totals_bytes = (MAX_PATCH_CELLS + 1) * model.transition.len() * 8;
        let items = instance.free;
        let output = (items + totals_bytes.max(MAX_ITEMS * row_bytes)).next_multiple_of(64);
        let output_bytes =
            (MAX_PATCH_CELLS * model.state.bytes()).max(MAX_ITEMS * model.diagnosis_bytes());
        let widest = |axis: usize| groups.iter().map(|it| it.reach[axis]).max().unwrap_or(0);
        let reach = match purpose {
            Purpose::Diagnosis => Reach { emit: [0; 3], neighbours: [0; 3], ..model.reach },
            _ => Reach { emit: from_fn(widest), ..model.reach },
        };
        let (window, own_window) = windows(model, reach, input, groups, output + output_bytes);
        instance.reserve(window.end())?;
        instance.set(slot::ITERATION, [input.iteration as i64]);
        instance.set(slot::SUBSTEP, [input.substep.into()]);
        let statistics = (0..model.statistics.len()).map(|index| input.statistic_bits(index));
        instance.set(slot::STATISTICS, statistics);
        instance.set(slot::SHAPE, input.grid.shape().map(i64::from));
        let edges = around(input.grid, &input.grid.whole(), [u32::MAX; 3]);
        instance.set(slot::FIRST_INDEX, edges.iter().map(|axis| axis.start));
        instance.set(slot::LAST_INDEX, edges.iter().map(|axis| axis.end - 1));
        // Two images of an observation that reach the same cell must number its transitions alike.
        let is_lapped = |axis: usize| 2 * reach.emit[axis] >= input.grid.shape()[axis];
        let skips_none =
            |axis: usize| model.ordered && input.grid.periodic()[axis] && is_lapped(axis);
        let kept = around(input.grid, &input.region, from_fn(|it| u32::from(skips_none(it)) << 30));
        instance.set(slot::REGION_LOW, kept.iter().map(|axis| axis.start));
        instance.set(slot::REGION_HIGH, kept.iter().map(|axis| axis.end));
        instance.set(slot::ITEMS, [items as i64]);
        instance.set_reach(model.reach.emit);
        Ok(Sweep {
            model,
            instance,
            finite,
            input,
            groups,
            purpose,
            lag: reach.emit[0].into(),
            window,
            own_window,
            reach: model.reach.emit,
            list_bytes: 0,
            items,
            output,
            row_bytes,
            staged: 0,
            diagnoses: Vec::new(),
            reached: vec![false; input.region.extent()[..2].iter().map(|&n| n as usize).product()],
            marked: None,
        })
    }

    /// Whether the sweep has stopped triggering, so that its open planes cannot be finished.
    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.list_bytes > MAX_LIST_BYTES && self.purpose == Purpose::Tile
    }

    /// Triggers the observations whose nearest cell the region sees in plane `z`.
    pub fn trigger_plane(&mut self, z: i64) -> Result<(), Failure> {
        self.instance.set(slot::FIRST, [z]);
        // Where the module's window is centred.
        let mut shown = None;
        for group in self.groups {
            if self.reach != group.reach {
                self.trigger_staged()?;
                (self.reach, self.marked) = (group.reach, None);
                self.instance.set_reach(group.reach);
            }
            let row_bytes = self.row_bytes;
            let mut take = |cell, seen_at @ [_, y, _]: [i64; 3], rows| {
                if shown.is_none_or(|it| self.own_window.is_some() && it != seen_at) {
                    self.show(cell, *shown.insert(seen_at))?;
                }
                self.mark_reached([z, y]);
                self.stage(seen_at, rows)
            };
            match &group.kinds {
                None => group.visit_plane(z, take)?,
                Some(kinds) => group.visit_plane(z, |cell, seen_at, rows| {
                    let mut rows = rows.chunks(row_bytes).filter(|row| kinds.selects(row));
                    rows.try_for_each(|row| take(cell, seen_at, row))
                })?,
            }
        }
        self.trigger_staged()
    }

    /// Lets the next triggers read the state around `cell`.
    #[inline(never)]
    fn show(&mut self, cell: Cell, [z, y, x]: [i64; 3]) -> Result<(), Failure> {
        self.trigger_staged()?;
        let read = self.model.reach.read;
        let Some(address) = self.own_window else {
            self.window.advance(z, self.instance.parts().0);
            self.instance.set_window(&self.window, [z, 0, 0], read[0]);
            return Ok(());
        };
        let region = Region { low: cell, high: cell.map(|index| index + 1) };
        let reach = Reach { emit: [0; 3], read, neighbours: [0; 3] };
        let mut window =
            PlaneRing::new(self.model, reach, &Input { region, ..*self.input }, address);
        let [k, j, i] = cell.map(i64::from);
        window.advance(k, self.instance.parts().0);
        self.instance.set_window(&window, [k, j - y, i - x], read[0]);
        Ok(())
    }

    /// Notes the rows that an observation at this z and y can emit to.
    #[inline(always)]
    fn mark_reached(&mut self, at: [i64; 2]) {
        if self.marked.replace(at) == Some(at) {
            return;
        }
        let (low, extent) = (self.input.region.low, self.input.region.extent());
        let [planes, rows] = [0, 1].map(|axis| {
            let (centre, reach) = (at[axis] - i64::from(low[axis]), i64::from(self.reach[axis]));
            (centre - reach).max(0) as usize..(centre + reach + 1).min(extent[axis].into()) as usize
        });
        planes.for_each(|z| self.reached[z * extent[1] as usize..][rows.clone()].fill(true));
    }

    /// Makes items of rows that share a nearest cell, and triggers them whenever there are enough.
    #[inline(always)]
    fn stage(&mut self, cell @ [_, y, x]: [i64; 3], mut rows: &[u8]) -> Result<(), Failure> {
        let (size, header) = (self.row_bytes, (x << 32 | y & 0xffff_ffff).to_le_bytes());
        while !rows.is_empty() && !self.is_full() {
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
        let triggered = match self.purpose {
            Purpose::Diagnosis => self.instance.diagnose(count, self.output).map(|()| {
                let (memory, collector) = self.instance.parts();
                let records =
                    memory[self.output..].chunks(self.model.diagnosis_bytes() - Origin::BYTES);
                for (item, record) in records.take(count).enumerate() {
                    self.diagnoses.extend(collector.origin(item).to_bytes().iter().chain(record));
                }
            }),
            _ => self.instance.trigger(count),
        };
        let collector = self.instance.parts().1;
        let name = |item| format!("the trigger of {}", name_observation(collector.origin(item)));
        triggered.map_err(|stop| blame(stop, name))?;
        collector.clear_items();
        self.list_bytes = self.list_bytes.max(collector.open_list_bytes());
        Ok(())
    }

    /// Aggregates a plane with the formula. A shard may have totals for any row.
    pub fn aggregate_rows(
        &mut self,
        z: u32,
        has_shards: bool,
        rows: &mut StencilStep<'_>,
        cells: &mut NewCells<'_>,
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

    pub fn aggregate_plane(&mut self, z: u32, cells: &mut NewCells<'_>) -> Result<(), Failure> {
        let ahead = if self.own_window.is_some() { 0 } else { self.lag };
        self.window.advance(i64::from(z) + ahead, self.instance.parts().0);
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

    fn aggregate_patch(&mut self, patch: Region, cells: &mut NewCells<'_>) -> Result<(), Failure> {
        let lists = self.window.end().next_multiple_of(8);
        let patch_bytes = patch.volume() * self.model.state.bytes();
        let list_bytes = self.instance.parts().1.list_bytes(&patch);
        if list_bytes > MAX_PATCH_LIST_BYTES && patch.volume() > 1 {
            let (axis, mut first, mut second) =
                (if patch.extent()[1] > 1 { 1 } else { 2 }, patch, patch);
            first.high[axis] = patch.low[axis] + patch.extent()[axis] / 2;
            second.low[axis] = first.high[axis];
            return [first, second].into_iter().try_for_each(|it| self.aggregate_patch(it, cells));
        }
        self.instance.reserve(lists + list_bytes)?;
        let (memory, collector) = self.instance.parts();
        collector.deliver(&patch, memory, self.items, lists);
        self.instance.set(slot::FIRST, patch.low.map(i64::from));
        let (extent, [z, y, x]) = match self.instance.version {
            ABSOLUTE_VERSION => (patch.high, [patch.low[0], 0, 0]),
            _ => (patch.extent(), patch.low),
        };
        self.instance.set(slot::EXTENT, extent.map(i64::from));
        self.instance.set_window(
            &self.window,
            [z, y, x].map(i64::from),
            self.model.reach.neighbours[0],
        );
        let name = |index| name_aggregate(self.model, &patch, index);
        self.instance.aggregate(patch).map_err(|stop| blame(stop, name))?;

        cells.buffer().extend_from_slice(&self.instance.parts().0[self.output..][..patch_bytes]);
        let made = cells.unconfirmed();
        if !self.finite.passes(made) {
            let (index, what) = first_not_finite(self.model, made);
            return Err(Failure::certain(format!("{} {what}", name(index))));
        }
        cells.confirm();
        Ok(())
    }
}

/// The ring of a sweep, and the address of each observation's own window if that is cheaper than a
/// ring over the whole halo. They start at `address`.
fn windows<'a>(
    model: &Model,
    reach: Reach,
    input: &Input<'a>,
    groups: &[Group<'_>],
    address: usize,
) -> (PlaneRing<'a>, Option<usize>) {
    let bytes_within = |margin| {
        let sides =
            around(input.grid, &input.region, margin).map(|it| (it.end - it.start) as usize);
        sides.iter().product::<usize>() * model.state.bytes()
    };
    let own_cells: usize = reach.read.iter().map(|&it| 2 * it as usize + 1).product();
    let own_bytes = own_cells * model.state.bytes();
    let saved_bytes = bytes_within(reach.halo()) - bytes_within(reach.neighbours);
    let limit = OWN_WINDOW_SPEEDUP * saved_bytes / (own_bytes + OWN_WINDOW_OVERHEAD_BYTES);
    let row_bytes = Origin::BYTES + model.observation.bytes();
    if own_bytes >= saved_bytes || !have_fewer_cells(groups, row_bytes, limit) {
        return (PlaneRing::new(model, reach, input, address), None);
    }
    let reach = Reach { emit: [0; 3], read: [0; 3], ..reach };
    (PlaneRing::new(model, reach, input, (address + own_bytes).next_multiple_of(64)), Some(address))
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
