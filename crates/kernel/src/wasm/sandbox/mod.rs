//! The general path: a step that runs the module in wasmtime.
//!
//! The module's trigger writes what it emits to a log, and the host [folds](fold) the log into
//! totals. A step sweeps along z. Triggering the observations of plane z completes the totals of the
//! plane that is one reach behind, so that plane is aggregated and its space is reused. Only a few
//! planes of state and of totals exist at once, and they stay in the processor's cache.

mod arena;
mod fold;
mod instance;
mod interpolation;
mod plane_ring;
mod probe;

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use stratus_grid::{Cells, Origin, Region};
use wasmtime::Module;

use super::Pool;
use super::abi::{MAX_ITEMS, slot};
use super::finite::FiniteCheck;
use super::prefetch::prefetch;
use super::shard::{Shard, ShardWriter};
use super::span::{around, check_input};
use super::watchdog::{Safepoint, watch};
use crate::{Failure, Input, Model, Outcome, PartSink, PhaseTimes, Reach, Totals};
use arena::ArenaSize;
use fold::{MAX_PATCH_CELLS, name_observation};
use instance::{Instance, Stop};
use plane_ring::PlaneRing;

/// How far ahead rows are prefetched. That is more than one call's rows, so they arrive in time.
const LEAD_BYTES: usize = 4096;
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
        Ok(Sandbox { model, module, safepoint, finite, idle, arena })
    }

    pub fn model(&self) -> &Model {
        &self.model
    }

    pub fn memory_bytes(&self) -> usize {
        self.idle.bytes()
    }

    pub fn release_workspaces(&self) {
        self.idle.clear();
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
        let (mut cells, mut finished) = (Vec::new(), Cow::Borrowed(finished));
        let mut given_bytes = 0;
        let statistics = self.arena.retry(|arena_bytes| {
            if given_bytes > finished.len() {
                cells.truncate(given_bytes);
                finished = std::mem::take(&mut cells).into();
            }
            cells = Vec::with_capacity(input.region.volume() * self.model.state.bytes());
            self.sweep(input, &shards, arena_bytes, |sweep, z| {
                let start = cells.len();
                let aggregate = || {
                    sweep.instance.parts().1.complete(z, &shards)?;
                    sweep.aggregate_plane(z, &mut cells)
                };
                PhaseTimes::on(|spent| &mut spent.aggregate, aggregate)?;
                match finished.get(start..cells.len()) {
                    Some(plane) => cells[start..].copy_from_slice(plane),
                    None => sink(input.region.plane(z), &cells),
                }
                given_bytes = cells.len();
                Ok(())
            })
        })?;
        Ok(Outcome { cells: Cells::new(input.region, cells), statistics })
    }

    pub fn totals(&self, input: &Input<'_>) -> Result<Totals, Failure> {
        self.arena.retry(|arena_bytes| {
            let mut writer = ShardWriter::new(&self.model, &input.region)?;
            let statistics = self.sweep(input, &[], arena_bytes, |sweep, z| {
                sweep.instance.parts().1.export(z, &mut writer);
                Ok(())
            })?;
            Ok(writer.finish(&statistics))
        })
    }

    /// Calls `finish` for each plane of the region, in order, once all its transitions are in.
    /// Returns the statistics, including those of `shards`.
    fn sweep(
        &self,
        input: &Input<'_>,
        shards: &[Shard<'_>],
        arena_bytes: usize,
        mut finish: impl FnMut(&mut Sweep<'_>, u32) -> Result<(), Failure>,
    ) -> Result<Vec<i128>, Failure> {
        let Sandbox { model, finite, .. } = self;
        check_input(model, input)?;
        let mut instance = self.take_instance()?;
        instance.allow_arena(arena_bytes);
        let _watched = watch();
        let mut sweep = Sweep::start(model, model.reach, &mut instance, finite, input)?;
        sweep.instance.parts().1.begin(input.region)?;
        let lag = i64::from(model.reach.emit[0]);
        let planes = i64::from(input.region.low[0])..i64::from(input.region.high[0]);
        for z in planes.start - lag..planes.end + lag {
            sweep.window.advance(z, sweep.instance.parts().0);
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
}

impl<'a> Sweep<'a> {
    /// The window holds the state within the halo of `reach`.
    fn start(
        model: &'a Model,
        reach: Reach,
        instance: &'a mut Instance,
        finite: &'a FiniteCheck,
        input: &'a Input<'a>,
    ) -> Result<Sweep<'a>, Failure> {
        let row_bytes = Origin::BYTES + model.observation.bytes();
        let totals_bytes = (MAX_PATCH_CELLS + 1) * model.transition.len() * 8;
        let items = instance.free;
        let output = (items + totals_bytes.max(MAX_ITEMS * row_bytes)).next_multiple_of(64);
        let ring = output + MAX_PATCH_CELLS * model.state.bytes();
        let window = PlaneRing::new(model, reach, input, ring);
        instance.reserve(window.end())?;
        instance.set(slot::ITERATION, [input.iteration as i64]);
        instance.set(slot::SHAPE, input.grid.shape().map(i64::from));
        let edges = around(input.grid, &input.grid.whole(), [u32::MAX; 3]);
        instance.set(slot::FIRST_INDEX, edges.iter().map(|axis| axis.start));
        instance.set(slot::LAST_INDEX, edges.iter().map(|axis| axis.end - 1));
        instance.set(slot::REGION_LOW, input.region.low.map(i64::from));
        instance.set(slot::REGION_HIGH, input.region.high.map(i64::from));
        instance.set(slot::ITEMS, [items as i64]);
        instance.set(slot::WINDOW_ROW_BYTES, [window.row_bytes() as i64]);
        Ok(Sweep { model, instance, finite, input, window, items, output, row_bytes, staged: 0 })
    }

    fn set_plane_table(&mut self, z: i64, reach: u32) {
        let planes =
            (z - i64::from(reach)..=z + i64::from(reach)).map(|z| self.window.origin_of(z));
        self.instance.set(slot::PLANES - reach as usize, planes);
    }

    /// Triggers the observations whose nearest cell the region sees in plane `z`.
    fn trigger_plane(&mut self, z: i64) -> Result<(), Failure> {
        let Input { grid, region, observations, .. } = *self.input;
        let (span, shape) = (around(grid, &region, self.model.reach.emit), grid.shape());
        if !span[0].contains(&z) {
            return Ok(());
        }
        self.set_plane_table(z, self.model.reach.read[0]);
        self.instance.set(slot::FIRST, [z]);
        for run in observations {
            for (cell, rows) in run.in_plane(z.rem_euclid(shape[0].into()) as u32) {
                for y in images(cell[1], &span[1], shape[1]) {
                    for x in images(cell[2], &span[2], shape[2]) {
                        self.stage([z, y, x], run.bytes_of(rows.clone()))?;
                    }
                }
            }
        }
        self.trigger_staged()
    }

    /// Makes items of rows that share a nearest cell, and triggers them whenever there are enough.
    #[inline(always)]
    fn stage(&mut self, cell @ [_, y, x]: [i64; 3], mut rows: &[u8]) -> Result<(), Failure> {
        let (size, header) = (self.row_bytes, (x << 32 | y & 0xffff_ffff).to_le_bytes());
        prefetch(rows.as_ptr().wrapping_add(LEAD_BYTES), rows.len());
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
        let triggered = self.instance.trigger(std::mem::take(&mut self.staged));
        let collector = self.instance.parts().1;
        let name = |item| format!("the trigger of {}", name_observation(collector.origin(item)));
        triggered.map_err(|stop| blame(stop, name))?;
        collector.clear_items();
        Ok(())
    }

    fn aggregate_plane(&mut self, z: u32, cells: &mut Vec<u8>) -> Result<(), Failure> {
        self.set_plane_table(z.into(), self.model.reach.neighbours[0]);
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
        let list_bytes = self.instance.parts().1.list_bytes(&patch);
        self.instance.reserve(lists + list_bytes)?;
        let (memory, collector) = self.instance.parts();
        collector.deliver(&patch, memory, self.items, lists);
        self.instance.set(slot::FIRST, patch.low.map(i64::from));
        self.instance.set(slot::END, patch.high.map(i64::from));
        let name = |index: usize| {
            let (index, width) = (index.min(patch.volume() - 1) as u32, patch.extent()[2]);
            let [z, y, x] = patch.low;
            format!(
                "the aggregate of cell {}",
                self.model.source.place([z, y + index / width, x + index % width])
            )
        };
        // The memory for the new cells is not in the cache, and is fetched while the module runs.
        let patch_bytes = patch.volume() * self.model.state.bytes();
        prefetch(cells.as_ptr_range().end, patch_bytes);
        self.instance.aggregate(patch.volume()).map_err(|stop| blame(stop, name))?;

        let made = &self.instance.parts().0[self.output..];
        let made = &made[..patch_bytes];
        if !self.finite.passes(made) {
            let (index, what) = first_not_finite(self.model, made);
            return Err(Failure::certain(format!("{} {what}", name(index))));
        }
        cells.extend_from_slice(made);
        Ok(())
    }
}

/// The images in `span` of an `index` on an axis of this `length`. Only a periodic axis can have
/// more than one.
#[inline(always)]
fn images(index: u32, span: &Range<i64>, length: u32) -> impl Iterator<Item = i64> {
    let (mut next, length, end) = (i64::from(index), i64::from(length), span.end);
    if !(span.start..span.start + length).contains(&next) {
        next = span.start + (next - span.start).rem_euclid(length);
    }
    std::iter::from_fn(move || {
        next += length;
        Some(next - length).filter(|&image| image < end)
    })
}

fn blame(stop: Stop, name: impl FnOnce(usize) -> String) -> Failure {
    match stop {
        Stop::Refused(failure) => failure,
        Stop::At(item, failure) => {
            Failure { message: format!("{} {}", name(item), failure.message), ..failure }
        }
    }
}

fn first_not_finite(model: &Model, cells: &[u8]) -> (usize, String) {
    let mut found = cells.chunks(model.state.bytes()).enumerate().flat_map(|(index, cell)| {
        model.state.offsets().enumerate().filter_map(move |(number, (field, offset))| {
            let value = Some(field.dtype.read(&cell[offset..])).filter(|v| !v.is_finite())?;
            let lines = model.source.assignments.get(number).map_or("", String::as_str);
            let what = format!("left `{}` as {value}, which is not finite\n{lines}", field.name);
            Some((index, what.trim_end().to_owned()))
        })
    });
    found.next().expect("a value is not finite")
}
