//! The order of a step's work. Planes are triggered one after another, and the totals of a plane are
//! complete once every plane within reach of it has been triggered.
//!
//! What waits between planes is whichever is smaller. In a dense region, spreads are folded at once,
//! and the ring holds the totals of all the planes within reach. In a sparse region the spreads wait.
//! They are folded into one *band* of rows at a time, just before that band is aggregated, so the
//! totals never leave the first-level cache.

use std::ops::Range;

use stratus_grid::Cells;

use super::ahead::Ahead;
use super::fold::{self, Folder};
use super::groups::Group;
use super::merger::{self, Merger};
use super::plan::Plan;
use super::ring::{MAX_TOTAL, Ring, Shape};
use super::simd::Simd;
use super::spreads::{Place, Spreads};
use super::state::OldState;
use super::trigger::{Plane, Triggerer};
use super::{Formulas, Stop};
use crate::wasm::span::{Images, around, check_input};
use crate::wasm::watchdog::Pacer;
use crate::{Input, PhaseTimes};

/// A region is sparse if none of its planes has more than one spread in this many cells.
const SPARSE_CELLS: usize = 6;
/// The size of a band's totals.
const BAND_BYTES: usize = 24 << 10;
/// In a dense region, spreads are folded once this many wait.
const DENSE_SPREADS: usize = 512;

/// The memory in which one thread triggers and folds.
pub(super) struct Memory {
    pub triggerer: Triggerer,
    ring: Ring,
    /// For each plane that waits, the spreads of each call of `emit.spread`.
    waiting: Vec<Vec<Spreads>>,
    runs: fold::Memory,
    merged: merger::Memory,
}

/// Some rows of a plane, whose totals are complete. Indices count from the region's first cell.
pub(super) struct Band<'a> {
    pub z: usize,
    pub ys: Range<usize>,
    pub ring: &'a mut Ring,
    /// Where the next band's fold starts to prefetch.
    pub ahead: &'a mut Option<Ahead>,
    pub pacer: &'a mut Pacer,
    pub memory_bytes: usize,
}

/// Must reach a safepoint, and empty the band's totals unless it fails.
pub(super) type Finish<'a> = dyn FnMut(&mut Band<'_>) -> Result<(), Stop> + 'a;

/// One step in progress.
pub(super) struct Sweep<'a> {
    plan: &'a Plan,
    input: &'a Input<'a>,
    state: OldState<'a>,
    images: Images,
    merger: Merger<'a>,
    /// The planes that can have observations. On a periodic axis they run past the grid's edge.
    observed: Range<i64>,
    /// The rows in a band, if the region is sparse.
    band_rows: Option<usize>,
    /// How many planes have been triggered. The first is as far before the region as spreads reach.
    triggered: usize,
    /// For each of the last planes, the most quanta that its observations add to a total.
    bounds: Vec<f64>,
    triggerer: &'a mut Triggerer,
    waiting: &'a mut [Vec<Spreads>],
    folder: Folder<'a>,
    pacer: Pacer,
    /// The step's memory, apart from the ring and the spreads.
    pub other_bytes: usize,
}

impl Memory {
    pub fn new(plan: &Plan, triggerer: Triggerer) -> Memory {
        let spreads = |_| plan.trigger.spreads.iter().map(|_| Spreads::default()).collect();
        let waiting = (0..plan.widths[0]).map(spreads).collect();
        Memory {
            triggerer,
            ring: Ring::default(),
            waiting,
            runs: <_>::default(),
            merged: <_>::default(),
        }
    }

    pub fn bytes(&self) -> usize {
        bytes(&self.ring, &self.waiting) + self.merged.bytes()
    }
}

fn bytes(ring: &Ring, waiting: &[Vec<Spreads>]) -> usize {
    ring.bytes() + waiting.iter().map(|plane| spread_bytes(plane)).sum::<usize>()
}

fn spread_bytes(plane: &[Spreads]) -> usize {
    plane.iter().map(Spreads::bytes).sum()
}

/// The rows in a band, or `None` if the region is dense.
fn band_rows(plan: &Plan, input: &Input<'_>, groups: &[Group], most_rows: usize) -> Option<usize> {
    let [_, ny, nx] = input.region.extent().map(|length| length as usize);
    let most = most_rows * plan.trigger.spreads.len();
    let lanes = |it: &Group| it.lanes * it.segments();
    let row_bytes = 8 * nx * groups.iter().map(lanes).sum::<usize>().max(1);
    (most * SPARSE_CELLS <= ny * nx && most < Place::MAX_RECORDS)
        .then(|| (BAND_BYTES / row_bytes).max(1))
}

impl<'a> Sweep<'a> {
    /// Starts a step that folds `groups`, which are the first of the plan's.
    pub fn begin(
        Formulas { model, plan, safepoint, .. }: &'a Formulas,
        input: &'a Input<'a>,
        Memory { triggerer, ring, waiting, runs, merged }: &'a mut Memory,
        groups: &'a [Group],
    ) -> Result<Sweep<'a>, Stop> {
        check_input(model, input).or(Err(Stop::UNUSUAL))?;
        let (region, widths @ [depth, height, _]) = (input.region, plan.widths);
        let images = Images::new(input.grid, &region, model.reach.emit).ok_or(Stop::UNUSUAL)?;
        let [observed, ..] = around(input.grid, &region, model.reach.emit);
        let merger = Merger::new(input, model.reach.emit, merged);
        let band_rows = band_rows(plan, input, groups, merger.most_rows());
        let open = band_rows.map_or([depth, usize::MAX], |rows| [1, rows + height - 1]);
        let shape = Shape::new(&region, height, groups, open).ok_or(Stop::UNUSUAL)?;
        let mut pacer = Pacer::new(*safepoint);
        let other_bytes = OldState::copied_bytes(model, input);
        pacer.pause(shape.bytes() + other_bytes).map_err(Stop::Cancelled)?;
        ring.begin(shape);

        Ok(Sweep {
            plan,
            input,
            state: OldState::new(model, input),
            images,
            merger,
            observed,
            band_rows,
            triggered: 0,
            bounds: vec![0.0; depth],
            triggerer,
            waiting,
            folder: Folder { groups, widths, ring, ahead: None, runs },
            pacer,
            other_bytes,
        })
    }

    /// The largest piece of the old cells, which may be a copy.
    pub fn old(&self) -> &Cells {
        &self.state.main
    }

    /// Gives `finish` each band of the region's plane `z`. Planes must come in order.
    pub fn complete<const N: usize>(
        &mut self,
        s: impl Simd<N>,
        z: usize,
        finish: &mut Finish<'_>,
    ) -> Result<(), Stop> {
        while self.triggered < z + self.plan.widths[0] {
            PhaseTimes::on(|spent| &mut spent.trigger, || self.trigger_next(s))?;
        }
        PhaseTimes::on(|spent| &mut spent.aggregate, || self.finish_bands(s, z, finish))
    }

    fn trigger_next<const N: usize>(&mut self, s: impl Simd<N>) -> Result<(), Stop> {
        let (plan, region, number) = (self.plan, self.input.region, self.triggered);
        let (depth, is_dense) = (plan.widths[0], self.band_rows.is_none());
        let z = i64::from(region.low[0]) + number as i64 - depth as i64 / 2;
        let all_bytes = self.other_bytes + bytes(self.folder.ring, self.waiting);
        let waiting = &mut self.waiting[if is_dense { 0 } else { number % depth }];
        let other_bytes = all_bytes + self.merger.memory.bytes() - spread_bytes(waiting);
        waiting.iter_mut().for_each(Spreads::clear);
        (self.triggered, self.bounds[number % depth]) = (number + 1, 0.0);
        if !self.observed.contains(&z) {
            return Ok(());
        }

        // Plane `dz` of these spreads is the region's plane `number + dz - (depth - 1)`.
        let end = region.extent()[0] as usize + depth - 1 - number;
        let planes = (depth - 1).saturating_sub(number)..end.min(depth);
        let (groups, folder, pacer) = (self.folder.groups, &mut self.folder, &mut self.pacer);
        let mut fold = |waiting: &mut [Spreads], least: usize| {
            for (spread, spreads) in plan.trigger.spreads.iter().zip(waiting) {
                if is_dense && spreads.count() >= least {
                    let first = number.saturating_sub(depth - 1);
                    folder.add(s, spreads.all(&spread.has_values), planes.clone(), first);
                    spreads.clear();
                }
            }
        };
        let plane = Plane { plan, state: &self.state, images: &self.images, region, z, groups };
        let rows =
            self.merger.plane(z.rem_euclid(self.input.grid.shape()[0].into()) as u32, is_dense);
        self.bounds[number % depth] =
            self.triggerer.trigger_plane(s, rows, &plane, waiting, |waiting| {
                fold(waiting, DENSE_SPREADS);
                pacer.pause(other_bytes + spread_bytes(waiting)).map_err(Stop::Cancelled)
            })?;
        fold(waiting, 1);
        // Only on a periodic axis can the places be out of order.
        waiting.iter_mut().for_each(|spreads| spreads.places.sort_by_key(|place| place.y()));
        (self.bounds.iter().sum::<f64>() < MAX_TOTAL).then_some(()).ok_or(Stop::UNUSUAL)
    }

    fn finish_bands<const N: usize>(
        &mut self,
        s: impl Simd<N>,
        z: usize,
        finish: &mut Finish<'_>,
    ) -> Result<(), Stop> {
        let ([depth, height, _], region) = (self.plan.widths, self.input.region);
        let (ny, mut layers) = (region.extent()[1] as usize, Vec::new());
        for dz in (0..depth).filter(|_| self.band_rows.is_some()) {
            let waiting = self.waiting[(z + depth - 1 - dz) % depth].iter();
            let waiting = waiting.zip(&self.plan.trigger.spreads);
            let lists = waiting.map(|(spreads, spread)| spreads.all(&spread.has_values));
            layers.extend(lists.map(|list| self.folder.layer(list, dz, z)));
        }
        let (rows, memory_bytes) = (
            self.band_rows.unwrap_or(ny),
            self.other_bytes + bytes(self.folder.ring, self.waiting),
        );
        for ys in (0..ny).step_by(rows).map(|y| y..ny.min(y + rows)) {
            self.folder.add_layers(s, &mut layers, ys.end + height - 1);
            let (Folder { ring, ahead, .. }, pacer) = (&mut self.folder, &mut self.pacer);
            finish(&mut Band { z, ys, ring, ahead, pacer, memory_bytes })?;
        }
        self.folder.ahead.take_if(|_| self.band_rows.is_none());
        Ok(())
    }
}
