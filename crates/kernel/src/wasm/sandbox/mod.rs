//! The general path: a step that runs the module in wasmtime.
//!
//! The module's trigger writes what it emits to a log, and the host [folds](fold) the log into
//! totals. A step sweeps along z. Triggering the observations of plane z completes the totals of the
//! plane that is one reach behind, so that plane is aggregated and its space is reused. Only a few
//! planes of state and of totals exist at once, and they stay in the processor's cache.
//!
//! If the aggregate has a formula, a [`Stencil`] computes each plane in place of the module.

mod arena;
mod fold;
mod instance;
mod interpolation;
mod plane_ring;

use std::ops::Range;
use std::sync::Arc;

use stratus_grid::{Cells, Origin, Region};
use wasmtime::Module;

use super::Pool;
use super::abi::{ABSOLUTE_VERSION, MAX_ITEMS, slot};
use super::finite::FiniteCheck;
use super::formula::{self, Stencil, StencilStep};
use super::shard::{Shard, ShardWriter};
use super::span::{around, check_input};
use super::watchdog::{Safepoint, watch};
use crate::{Failure, Input, Model, Observations, Outcome, PartSink, PhaseTimes, Totals};
use arena::ArenaSize;
pub(super) use fold::MAX_PATCH_CELLS;
use fold::{name_aggregate, name_observation};
use instance::{Instance, Stop};
use plane_ring::PlaneRing;

/// An instance that a step has made larger than this is dropped afterwards.
const MAX_IDLE_BYTES: usize = 256 << 20;

/// A compiled module, and its idle instances.
pub(super) struct Sandbox {
    model: Arc<Model>,
    module: Module,
    safepoint: Safepoint,
    finite: FiniteCheck,
    idle: Pool<Instance>,
    arena: Arc<ArenaSize>,
    pub stencil: Option<Stencil>,
}

impl Sandbox {
    /// Fails if the module cannot be instantiated.
    pub fn new(
        model: Arc<Model>,
        module: Module,
        safepoint: Safepoint,
    ) -> Result<Sandbox, Failure> {
        let (finite, idle) = (FiniteCheck::new(&model.state), Pool::default());
        let arena = Arc::default();
        let instance = Instance::new(&model, &module, safepoint, &arena)?;
        idle.put(instance.bytes(), instance);
        Ok(Sandbox { model, module, safepoint, finite, idle, arena, stencil: None })
    }

    pub fn memory_bytes(&self) -> usize {
        let stencil = self.stencil.as_ref().map_or(0, |stencil| stencil.idle.bytes());
        self.idle.bytes() + stencil
    }

    pub fn release_workspaces(&self) {
        self.idle.clear();
        self.stencil.iter().for_each(|stencil| stencil.idle.clear());
    }

    /// `finished` holds the first planes of the new state, which `sink` has already been given.
    /// They replace the sandbox's own planes. So the outcome agrees with what `sink` saw, even for
    /// a hand-written module that differs from its formulas.
    pub fn step(
        &self,
        input: &Input<'_>,
        shards: &[Totals],
        finished: &[u8],
        sink: PartSink<'_>,
    ) -> Result<Outcome, Failure> {
        let shards = shards.iter().map(|totals| Shard::parse(&self.model, &input.region, totals));
        let shards = shards.collect::<Result<Vec<_>, _>>()?;
        let mut cells = Vec::with_capacity(input.region.volume() * self.model.state.bytes());
        cells.extend_from_slice(finished);
        // A step that is taken again keeps the planes that `sink` has been given.
        let mut fill = |stencil| {
            self.arena.retry(|arena_bytes| {
                self.fill(input, &shards, arena_bytes, stencil, &mut cells, sink)
            })
        };
        let by_formula = self.stencil.as_ref().map(|it| fill(Some(it)));
        let statistics = match by_formula.transpose()?.flatten() {
            Some(statistics) => statistics,
            None => fill(None)?.expect("no formula was used"),
        };
        Ok(Outcome { cells: Cells::new(input.region, cells), statistics })
    }

    /// Appends the planes that `cells` lacks, and returns the statistics. Returns `None` if the
    /// formula met a cell that fails, which only the module can explain.
    pub fn fill(
        &self,
        input: &Input<'_>,
        shards: &[Shard<'_>],
        arena_bytes: usize,
        stencil: Option<&Stencil>,
        cells: &mut Vec<u8>,
        sink: PartSink<'_>,
    ) -> Result<Option<Vec<i128>>, Failure> {
        let plane_bytes =
            input.region.plane(input.region.low[0]).volume() * self.model.state.bytes();
        let (mut rows, mut needs_module) = (stencil.map(|it| it.begin(input)).transpose()?, false);
        let swept = self.sweep(input, shards, arena_bytes, None, |sweep, z| {
            let start = cells.len();
            let aggregate = || {
                sweep.instance.parts().1.complete(z, shards)?;
                let Some(rows) = &mut rows else { return sweep.aggregate_plane(z, cells) };
                sweep.aggregate_rows(z, !shards.is_empty(), rows, cells).or_else(|stop| {
                    needs_module = stop.into_cells().map(|_| true)?;
                    Err(Failure::uncertain("this step needs the module"))
                })
            };
            let aggregated = PhaseTimes::on(|spent| &mut spent.aggregate, aggregate);
            match aggregated.is_ok() && start == (z - input.region.low[0]) as usize * plane_bytes {
                true => sink(input.region.plane(z), cells),
                false => cells.truncate(start),
            }
            aggregated
        });
        if needs_module {
            return Ok(None);
        }
        let mut statistics = swept?;
        let of_cells = rows.map(StencilStep::finish).unwrap_or_default();
        statistics.iter_mut().zip(of_cells).for_each(|(word, more)| *word += more);
        Ok(Some(statistics))
    }

    pub fn totals(&self, input: &Input<'_>) -> Result<Totals, Failure> {
        self.arena.retry(|arena_bytes| {
            let mut writer = ShardWriter::new(&self.model, &input.region)?;
            let statistics = self.sweep(input, &[], arena_bytes, None, |sweep, z| {
                sweep.instance.parts().1.export(z, &mut writer);
                Ok(())
            })?;
            Ok(writer.finish(&statistics))
        })
    }

    pub fn diagnose(&self, input: &Input<'_>) -> Result<Vec<u8>, Failure> {
        assert!(!self.model.diagnostics.0.is_empty(), "the model has no diagnostics");
        self.arena.retry(|arena_bytes| {
            let mut diagnoses = Vec::new();
            self.sweep(input, &[], arena_bytes, Some(&mut diagnoses), |_, _| Ok(()))?;
            Ok(diagnoses)
        })
    }

    /// Calls `finish` for each plane of the region, in order, once all its transitions are in.
    /// Returns the statistics, including those of `shards`. With `diagnoses`, it calls the module's
    /// `diagnose` in place of its `trigger`.
    fn sweep(
        &self,
        input: &Input<'_>,
        shards: &[Shard<'_>],
        arena_bytes: usize,
        diagnoses: Option<&mut Vec<u8>>,
        mut finish: impl FnMut(&mut Sweep<'_>, u32) -> Result<(), Failure>,
    ) -> Result<Vec<i128>, Failure> {
        let Sandbox { model, finite, .. } = self;
        check_input(model, input)?;
        let mut instance = self.take_instance()?;
        instance.allow_arena(arena_bytes);
        let _watched = watch();
        let mut sweep = Sweep::start(model, &mut instance, finite, input)?;
        sweep.diagnoses = diagnoses;
        sweep.instance.parts().1.begin(input.region)?;
        let lag = i64::from(model.reach.emit[0]);
        let planes = i64::from(input.region.low[0])..i64::from(input.region.high[0]);
        for z in planes.start - lag..planes.end + lag {
            PhaseTimes::on(|spent| &mut spent.trigger, || sweep.trigger_plane(z))?;
            if planes.contains(&(z - lag)) {
                finish(&mut sweep, (z - lag) as u32)?;
            }
        }
        let statistics = instance.parts().1.statistics(shards);
        self.put_back(instance);
        Ok(statistics)
    }

    fn take_instance(&self) -> Result<Instance, Failure> {
        let Sandbox { model, module, safepoint, idle, arena, .. } = self;
        let new = || {
            safepoint(false, model.module.len())?;
            Instance::new(model, module, *safepoint, arena)
        };
        idle.take().map_or_else(new, Ok)
    }

    fn put_back(&self, mut instance: Instance) {
        instance.measure();
        if instance.bytes() <= MAX_IDLE_BYTES {
            self.idle.put(instance.bytes(), instance);
        }
    }
}

/// One step in progress.
struct Sweep<'a> {
    model: &'a Model,
    instance: &'a mut Instance,
    finite: &'a FiniteCheck,
    input: &'a Input<'a>,
    window: PlaneRing<'a>,
    /// The addresses of a call's items, and of the cells that it makes.
    items: usize,
    output: usize,
    row_bytes: usize,
    /// How many items have been written for the next call of `trigger`.
    staged: usize,
    diagnoses: Option<&'a mut Vec<u8>>,
    /// For each row of the region, whether an observation has reached it; and the z and y of the
    /// observation that was marked last.
    reached: Vec<bool>,
    marked: Option<[i64; 2]>,
}

impl<'a> Sweep<'a> {
    fn start(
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
    fn trigger_plane(&mut self, z: i64) -> Result<(), Failure> {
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
    fn aggregate_rows(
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

    fn aggregate_plane(&mut self, z: u32, cells: &mut Vec<u8>) -> Result<(), Failure> {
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
