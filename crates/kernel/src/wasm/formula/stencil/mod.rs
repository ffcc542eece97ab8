//! Computes the formula of an aggregate that reads other cells, along whole rows.
//!
//! Each field that the formula reads is unpacked once into a [`window`] of rows, which repeat the
//! grid's edge beyond it. A neighbour is then the same row, or another, at a constant offset, so the
//! program reads it with one vector load and no clamping.
//!
//! The totals come from the ring or from the sandbox's sweep, so any trigger will do. A row that no
//! observation can reach does not ask the sandbox for them.

mod window;

use std::ops::Range;
use std::sync::Arc;

use stratus_grid::{Cell, Region};

use super::graph::Source;
use super::program::Column;
use super::simd::{self, Instructions, QUAD, Simd, vectorised, with_simd};
use super::strips::{Made, STRIP_CELLS, Strip, StripFormula};
use super::sweep::Band;
use super::totals::Reader;
use super::{Obstacle, Stop, slot_value};
use crate::wasm::Pool;
use crate::wasm::abi::Word;
use crate::wasm::sandbox::MAX_PATCH_CELLS;
use crate::wasm::span::{Piece, check_input, pieces};
use crate::wasm::watchdog::{Pacer, Safepoint};
use crate::{Failure, Fold, Input, Model};
use window::Window;

/// Writes a patch's totals, cell by cell, and clears them.
pub(in crate::wasm) type Deliver<'a> = dyn FnMut(&Region, &mut [Word]) + 'a;

pub(in crate::wasm) struct Stencil {
    model: Arc<Model>,
    cell_bytes: usize,
    pub(super) formula: StripFormula,
    /// How many of the program's rows are in windows. Each later row has a strip.
    window_rows: usize,
    pub(super) instructions: Instructions,
    safepoint: Safepoint,
    pub idle: Pool<Workspace>,
}

/// The memory that one thread needs for a step.
pub(in crate::wasm) struct Workspace {
    columns: Vec<Column>,
    windows: Vec<u8>,
    strips: Vec<Strip>,
    totals: Vec<Word>,
}

/// One step in progress.
pub(in crate::wasm) struct StencilStep<'a> {
    stencil: &'a Stencil,
    input: &'a Input<'a>,
    workspace: Workspace,
    pieces: Vec<Piece<'a>>,
    windows: Vec<Window<'a>>,
    /// The windows that are the first and the last to read each cell.
    ends: [usize; 2],
    rows: Vec<*mut u8>,
    /// The first x of the strip that holds indices, and whether the totals' strips are empty.
    indexed_from: Option<u32>,
    are_totals_empty: bool,
    pacer: Pacer,
    statistics: Vec<i128>,
}

impl Stencil {
    /// Prepares the aggregate's formula, or says why it has none. The module must be valid.
    pub fn new(model: &Arc<Model>, safepoint: Safepoint) -> Result<Stencil, Obstacle> {
        let formula = StripFormula::new(model)?;
        Ok(Stencil {
            window_rows: formula.program.row_sources().filter_map(Source::field).count(),
            cell_bytes: model.state.bytes(),
            model: model.clone(),
            formula,
            instructions: Instructions::choose()?,
            safepoint,
            idle: Pool::default(),
        })
    }

    /// Starts a step.
    pub fn begin<'a>(&'a self, input: &'a Input<'a>) -> Result<StencilStep<'a>, Failure> {
        let (model, program) = (&self.model, &self.formula.program);
        check_input(model, input)?;
        let (windows, window_bytes) = Window::for_sources(model, input, program.row_sources());
        let strips = program.row_count() + 1 - self.window_rows;
        let mut pacer = Pacer::new(self.safepoint);
        pacer.pause(window_bytes + strips * size_of::<Strip>())?;
        let mut workspace = self.idle.take().unwrap_or_else(|| Workspace {
            columns: program.new_columns(),
            totals: vec![[0; 8]; MAX_PATCH_CELLS * model.transition.len()],
            strips: vec![Strip([0; _]); strips],
            windows: Vec::new(),
        });
        if workspace.windows.len() < window_bytes + align_of::<Strip>() {
            workspace.windows = vec![0; window_bytes + align_of::<Strip>()];
        }
        program.set_slots(&mut workspace.columns, slot_value(input));
        let (numbers, lag) = (|| 0..windows.len(), |&it: &usize| windows[it].last_lag());
        Ok(StencilStep {
            stencil: self,
            input,
            workspace,
            pieces: pieces(input, model.reach.neighbours),
            ends: [numbers().max_by_key(lag), numbers().min_by_key(lag)].map(|it| it.unwrap_or(0)),
            windows,
            rows: vec![std::ptr::null_mut(); program.row_count() + 1],
            indexed_from: None,
            are_totals_empty: false,
            pacer,
            statistics: vec![0; model.statistic_words()],
        })
    }
}

/// The bytes from the first that starts a cache line.
fn aligned(bytes: &mut [u8]) -> &mut [u8] {
    let skipped = bytes.as_ptr().addr().wrapping_neg() % align_of::<Strip>();
    &mut bytes[skipped..]
}

impl StencilStep<'_> {
    /// Appends plane `z` to `cells`, with the sandbox's totals. `reached` says which of its rows may
    /// have any, and `other_bytes` is the rest of the step's memory.
    pub fn aggregate(
        &mut self,
        (z, reached): (u32, &[bool]),
        deliver: &mut Deliver<'_>,
        cells: &mut Vec<u8>,
        other_bytes: usize,
    ) -> Result<(), Stop> {
        let (low, mut statistics) = (self.input.region.low, std::mem::take(&mut self.statistics));
        let fill = &mut |step: &mut Self, y: usize, xs: Range<usize>| {
            if reached[y] || !step.are_totals_empty {
                let first = [z, low[1] + y as u32, low[2] + xs.start as u32];
                step.fill_totals(first, xs.len(), reached[y].then_some(&mut *deliver));
            }
        };
        let (rows, made) =
            ((z, 0..reached.len()), &mut Made { cells, statistics: &mut statistics });
        let outcome = with_simd!(self.stencil.instructions, |s| {
            self.aggregate_rows(s, rows, fill, made, other_bytes)
        });
        self.statistics = statistics;
        outcome
    }

    /// Aggregates a band, with the ring's totals. They go to the rows with these `numbers`.
    pub(super) fn run<const N: usize>(
        &mut self,
        s: impl Simd<N>,
        band: &mut Band<'_>,
        (totals, numbers): (&mut Reader<'_>, &[[usize; QUAD]]),
        made: &mut Made<'_>,
    ) -> Result<(), Stop> {
        let (z, other_bytes) = (self.input.region.low[0] + band.z as u32, band.memory_bytes);
        let ys = band.ys.clone();
        let fill = &mut |step: &mut Self, y: usize, xs: Range<usize>| {
            if !numbers.is_empty() {
                // SAFETY: the rows of totals are strips.
                vectorised!(s, unsafe {
                    totals.take(s, band, &[y..y + 1, xs], numbers, &step.rows)
                })
            }
        };
        self.aggregate_rows(s, (z, ys), fill, made, other_bytes)
    }

    /// Aggregates some of the region's rows in plane `z`. `fill` fills the strips of totals for some
    /// cells of one of those rows.
    fn aggregate_rows<const N: usize>(
        &mut self,
        s: impl Simd<N>,
        (z, ys): (u32, Range<usize>),
        fill: &mut dyn FnMut(&mut Self, usize, Range<usize>),
        made: &mut Made<'_>,
        other_bytes: usize,
    ) -> Result<(), Stop> {
        let (Region { low, high }, program) = (self.input.region, &self.stencil.formula.program);
        let (width, mut unpaced) = ((high[2] - low[2]) as usize, 0);
        let memory_bytes = other_bytes + self.bytes();
        self.pacer.pause(memory_bytes).map_err(Stop::Cancelled)?;
        self.point_at_strips();
        vectorised!(s, {
            program.set_index(&mut self.workspace.columns, 0, z);
            for (row, y) in ys.map(|row| (row, low[1] + row as u32)) {
                let bytes = aligned(&mut self.workspace.windows);
                for window in &mut self.windows {
                    window.advance(s, [z, y], &self.pieces, bytes);
                }
                program.set_index(&mut self.workspace.columns, 1, y);
                for start in (0..width).step_by(STRIP_CELLS) {
                    let (xs, x) = (start..width.min(start + STRIP_CELLS), low[2] + start as u32);
                    if self.indexed_from != Some(x) {
                        self.fill_indices(x, xs.len());
                    }
                    fill(self, row, xs.clone());
                    unpaced += xs.len();
                    self.compute(s, xs, made).ok_or(Stop::UNUSUAL)?;
                    if unpaced >= STRIP_CELLS {
                        unpaced = 0;
                        self.pacer.pause(memory_bytes).map_err(Stop::Cancelled)?;
                    }
                }
            }
            Ok(())
        })
    }

    /// Must follow each use of the strips that is not through `rows`.
    fn point_at_strips(&mut self) {
        let rows = self.rows[self.stencil.window_rows..].iter_mut();
        for (row, strip) in rows.zip(&mut self.workspace.strips) {
            *row = strip.0.as_mut_ptr().cast();
        }
    }

    #[inline(always)]
    fn fill_indices(&mut self, first_x: u32, count: usize) {
        if let Some(row) = self.stencil.formula.row(Source::Index(2)) {
            let Strip(lanes) = &mut self.workspace.strips[row - self.stencil.window_rows];
            for (number, lane) in lanes[..count].iter_mut().enumerate() {
                *lane = u64::from(first_x) + number as u64;
            }
            self.point_at_strips();
        }
        self.indexed_from = Some(first_x);
    }

    /// Fills the strips of totals from the sandbox, for `count` cells from `first` on.
    #[inline(never)]
    fn fill_totals(
        &mut self,
        first @ [z, y, x]: Cell,
        count: usize,
        deliver: Option<&mut Deliver<'_>>,
    ) {
        let (Workspace { strips, totals, .. }, fields) =
            (&mut self.workspace, &self.stencil.model.transition);
        let program = &self.stencil.formula.program;
        let sources = || program.row_sources().skip(self.stencil.window_rows).zip(0..);
        for (source, place) in sources() {
            if let (Source::Total(field), None) = (source, &deliver) {
                strips[place].0.fill(empty_total(fields[field].fold).to_bits());
            }
        }
        self.are_totals_empty = deliver.is_none();
        let Some(deliver) = deliver else { return self.point_at_strips() };
        for start in (0..count).step_by(MAX_PATCH_CELLS) {
            let end = count.min(start + MAX_PATCH_CELLS);
            let low = [z, y, first[2] + start as u32];
            deliver(&Region { low, high: [z + 1, y + 1, x + end as u32] }, totals);
            for (source, place) in sources() {
                let Source::Total(field) = source else { continue };
                let cells = totals.chunks_exact(fields.len());
                for (lane, cell) in strips[place].0[start..end].iter_mut().zip(cells) {
                    *lane = u64::from_le_bytes(cell[field]);
                }
            }
        }
        self.point_at_strips();
    }

    /// Computes some columns of the current row, and adds them to `made`. Returns `None` if a cell
    /// fails.
    #[inline(always)]
    fn compute<const N: usize>(
        &mut self,
        s: impl Simd<N>,
        lanes: Range<usize>,
        made: &mut Made<'_>,
    ) -> Option<()> {
        let Workspace { columns, windows, .. } = &mut self.workspace;
        let (rings, mut rows) = (aligned(windows).as_mut_ptr(), &mut self.rows[..]);
        for window in &self.windows {
            rows = window.point(rings, lanes.start, rows);
        }
        assert!(lanes.len() <= STRIP_CELLS);
        let new = made.cells.as_ptr_range().end.wrapping_add(lanes.len() * self.stencil.cell_bytes);
        let old = |end: usize| self.windows.get(self.ends[end])?.upcoming(lanes.start);
        let upcoming = [old(0).unwrap_or(new), old(1).unwrap_or(new), new];
        // SAFETY: a window's rows span the region and the offsets that read them, and each result
        // has a strip of its own.
        unsafe { self.stencil.formula.run(s, columns, (&self.rows, lanes.len()), &upcoming, made) }
    }

    fn bytes(&self) -> usize {
        let Workspace { windows, strips, totals, .. } = &self.workspace;
        windows.len() + size_of_val(&**strips) + size_of_val(&**totals)
    }

    /// Ends the step, and returns the words of its cells' statistics.
    pub fn finish(self) -> Vec<i128> {
        self.stencil.idle.put(self.bytes(), self.workspace);
        self.statistics
    }
}

/// The total of a cell that has received nothing.
fn empty_total(fold: Fold) -> f64 {
    match fold {
        Fold::Min => f64::INFINITY,
        Fold::Max => f64::NEG_INFINITY,
        _ => 0.0,
    }
}
