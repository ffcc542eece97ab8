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
mod groups;
mod instance;
mod interpolation;
mod plane_ring;
mod sweep;
mod tiles;

use std::collections::VecDeque;
use std::sync::Arc;

use wasmtime::Module;

use super::Pool;
use super::finite::FiniteCheck;
use super::formula::{Stencil, StencilStep};
use super::shard::{Shard, ShardWriter};
use super::span::check_input_within;
use super::watchdog::{Safepoint, watch};
use crate::{Failure, Input, Model, NewCells, Outcome, PhaseTimes, Totals, add_words};
use arena::ArenaSize;
use groups::Group;
use instance::Instance;
use sweep::{Purpose, Sweep};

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

/// What a sweep found.
struct Swept {
    /// The first plane that it did not finish.
    end: u32,
    /// The statistics of the planes that it finished.
    statistics: Vec<i128>,
    /// The most that its open lists held.
    list_bytes: usize,
    diagnoses: Vec<u8>,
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

    /// Whether some of the input's batches emit less far than the model may.
    pub fn has_shorter_reach(&self, input: &Input<'_>) -> bool {
        input.observations.iter().any(|it| it.reach(self.model.reach.emit) != self.model.reach.emit)
    }

    /// Returns the words of the statistics.
    pub fn step(
        &self,
        input: &Input<'_>,
        shards: &[Totals],
        cells: &mut NewCells<'_>,
    ) -> Result<Vec<i128>, Failure> {
        let shards = shards.iter().map(|totals| Shard::parse(&self.model, &input.region, totals));
        let shards = shards.collect::<Result<Vec<_>, _>>()?;
        if self.model.ordered {
            let Outcome { cells: whole, statistics } = self.step_in_tiles(input)?;
            cells.put_whole(whole);
            return Ok(statistics);
        }
        let mut fill = |stencil| {
            self.arena.retry(|arena_bytes| self.fill(input, &shards, arena_bytes, stencil, cells))
        };
        let by_formula = self.stencil.as_ref().map(|it| fill(Some(it)));
        match by_formula.transpose()?.flatten() {
            Some(statistics) => Ok(statistics),
            None => Ok(fill(None)?.expect("no formula was used")),
        }
    }

    /// Computes the cells, and returns the statistics. Returns `None` if the formula met a cell that
    /// fails, which only the module can explain.
    pub fn fill(
        &self,
        input: &Input<'_>,
        shards: &[Shard<'_>],
        arena_bytes: usize,
        stencil: Option<&Stencil>,
        cells: &mut NewCells<'_>,
    ) -> Result<Option<Vec<i128>>, Failure> {
        cells.begin(input.region.volume() * self.model.state.bytes());
        let (mut rows, mut needs_module) = (stencil.map(|it| it.begin(input)).transpose()?, false);
        let swept = self.sweep(input, arena_bytes, Purpose::Step, |sweep, z| {
            let aggregate = || {
                sweep.instance.parts().1.complete(z, shards)?;
                let Some(rows) = &mut rows else { return sweep.aggregate_plane(z, cells) };
                sweep.aggregate_rows(z, !shards.is_empty(), rows, cells).or_else(|stop| {
                    needs_module = stop.allow_sandbox().map(|()| true)?;
                    Err(Failure::uncertain("this step needs the module"))
                })
            };
            PhaseTimes::on(|spent| &mut spent.aggregate, aggregate)
        });
        if needs_module {
            return Ok(None);
        }
        let mut statistics = swept?.statistics;
        add_words(&mut statistics, rows.map(StencilStep::finish).unwrap_or_default());
        for shard in shards {
            add_words(&mut statistics, (0..).map(|index| shard.statistic(index)));
        }
        Ok(Some(statistics))
    }

    pub fn totals(&self, input: &Input<'_>) -> Result<Totals, Failure> {
        self.arena.retry(|arena_bytes| {
            let mut writer = ShardWriter::new(&self.model, &input.region)?;
            let swept = self.sweep(input, arena_bytes, Purpose::Step, |sweep, z| {
                sweep.instance.parts().1.export(z, &mut writer);
                Ok(())
            })?;
            Ok(writer.finish(&swept.statistics))
        })
    }

    pub fn diagnose(&self, input: &Input<'_>) -> Result<Vec<u8>, Failure> {
        assert!(!self.model.diagnostics.0.is_empty(), "the model has no diagnostics");
        self.arena.retry(|arena_bytes| {
            Ok(self.sweep(input, arena_bytes, Purpose::Diagnosis, |_, _| Ok(()))?.diagnoses)
        })
    }

    /// Calls `finish` for each plane of the region, in order, once all its transitions are in.
    fn sweep(
        &self,
        input: &Input<'_>,
        arena_bytes: usize,
        purpose: Purpose,
        mut finish: impl FnMut(&mut Sweep<'_>, u32) -> Result<(), Failure>,
    ) -> Result<Swept, Failure> {
        let Sandbox { model, finite, .. } = self;
        let is_diagnosis = purpose == Purpose::Diagnosis;
        let margin = if is_diagnosis { model.reach.read } else { model.reach.halo() };
        check_input_within(model, input, margin)?;
        let mut instance = self.take_instance()?;
        instance.allow_arena(arena_bytes);
        let _watched = watch();
        let groups = Group::all(model, input, is_diagnosis);
        let mut sweep = Sweep::start(model, &mut instance, finite, input, &groups, purpose)?;
        sweep.instance.parts().1.begin(input.region)?;
        let (lag, mut end) = (sweep.lag, input.region.low[0]);
        // The statistics of a plane's observations count once that plane is finished.
        let (mut statistics, mut waiting) = (vec![0; model.statistic_words()], VecDeque::new());
        for z in i64::from(end) - lag..i64::from(input.region.high[0]) + lag {
            PhaseTimes::on(|spent| &mut spent.trigger, || sweep.trigger_plane(z))?;
            if sweep.is_full() {
                break;
            }
            if z >= end.into() {
                waiting.push_back(sweep.instance.parts().1.take_statistics());
            }
            if z - lag == i64::from(end) {
                finish(&mut sweep, end)?;
                add_words(&mut statistics, sweep.instance.parts().1.take_statistics());
                add_words(&mut statistics, waiting.pop_front().unwrap_or_default());
                end += 1;
            }
        }
        let Sweep { list_bytes, diagnoses, .. } = sweep;
        self.put_back(instance);
        Ok(Swept { end, statistics, list_bytes, diagnoses })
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
