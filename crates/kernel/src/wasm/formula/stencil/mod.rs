//! Computes the formula of an aggregate that reads other cells, along whole rows.
//!
//! Each field that the formula reads is unpacked once into a [`window`] of rows, which repeat the
//! grid's edge beyond it. A neighbour is then the same row, or another, at a constant offset, so the
//! program reads it with one vector load and no clamping.
//!
//! The totals come from the sandbox's sweep, so any trigger will do. A row that no observation can
//! reach does not ask for them.

mod packing;
mod window;

use std::ops::Range;
use std::sync::Arc;

use stratus_grid::{Cell, Region};

use super::graph::{Id, Node, Source, ZERO};
use super::lift::{self, lift_aggregate};
use super::operation::Operation;
use super::program::{Column, Program};
use super::simd::{self, Instructions, Simd, vectorised, with_simd};
use super::{Obstacle, Part, Stop, slot_value};
use crate::wasm::Pool;
use crate::wasm::abi::Word;
use crate::wasm::lane::{LINE_LANES, add_rounded};
use crate::wasm::sandbox::MAX_PATCH_CELLS;
use crate::wasm::span::{Piece, check_input, pieces};
use crate::wasm::watchdog::{Pacer, Safepoint};
use crate::{Failure, Fold, Input, Model, exact};
use packing::Packer;
use window::Window;

/// The most cells that are computed at once. Their results stay in the first-level cache.
const STRIP_CELLS: usize = 512;

/// The extra line keeps strips from sharing the cache's sets.
#[derive(Clone)]
#[repr(C, align(64))]
struct Strip([u64; STRIP_CELLS + LINE_LANES]);

/// Writes a patch's totals, cell by cell, and clears them.
pub(in crate::wasm) type Deliver<'a> = dyn FnMut(&Region, &mut [Word]) + 'a;

pub(in crate::wasm) struct Stencil {
    model: Arc<Model>,
    cell_bytes: usize,
    program: Program,
    /// How many of the program's rows are in windows. Each later row has a strip.
    window_rows: usize,
    /// Which strip has each new field, and the values of each statistic.
    fields: Vec<usize>,
    statistics: Vec<(usize, usize)>,
    pub(super) instructions: Instructions,
    packer: Packer,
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
        let refuse = |reason| Part::Aggregate.obstacle(reason);
        let lift::Aggregate { mut graph, fields, statistics, fails } =
            lift_aggregate(model).map_err(refuse)?;
        // A result gets a row only if it is an operation whose value varies along x.
        let x = graph.add(Node::Input(Source::Index(2)));
        let (zeros, varies) = (graph.binary(Operation::And, x, ZERO), graph.varying());
        let mut in_row = |id: Id| match (graph.node(id), varies[id.0 as usize]) {
            (Node::Apply(..), true) => id,
            (_, true) => graph.binary(Operation::Or, id, id),
            (_, false) => graph.binary(Operation::Or, id, zeros),
        };
        let counted = statistics.iter().flat_map(|values| values.iter().copied().enumerate());
        let counted = counted.filter(|&(_, id)| id != ZERO);
        let counted = Vec::from_iter(counted.map(|(number, id)| (number, in_row(id))));
        let fields = Vec::from_iter(fields.into_iter().map(in_row));
        let results = Vec::from_iter(fields.iter().copied().chain(counted.iter().map(|it| it.1)));
        let program = Program::for_rows(&graph, &results, fails, &model.state).map_err(refuse)?;
        let window_rows = program.row_sources().filter_map(Source::field).count();
        let strip = |id| program.row(id) - window_rows;
        Ok(Stencil {
            window_rows,
            cell_bytes: model.state.bytes(),
            model: model.clone(),
            fields: fields.iter().map(|&id| strip(id)).collect(),
            statistics: counted.iter().map(|&(number, id)| (number, strip(id))).collect(),
            program,
            instructions: Instructions::choose()?,
            packer: Packer::new(&model.state),
            safepoint,
            idle: Pool::default(),
        })
    }

    /// Starts a step.
    pub fn begin<'a>(&'a self, input: &'a Input<'a>) -> Result<StencilStep<'a>, Failure> {
        let Stencil { model, program, .. } = self;
        check_input(model, input)?;
        let (windows, window_bytes) = Window::for_sources(model, input, program.row_sources());
        let strips = program.row_count() - self.window_rows;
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
            rows: vec![std::ptr::null_mut(); program.row_count()],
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
    /// Appends plane `z` to `cells`. `reached` says which of its rows may have totals, and
    /// `other_bytes` is the rest of the step's memory.
    pub fn aggregate(
        &mut self,
        plane: (u32, &[bool]),
        deliver: &mut Deliver<'_>,
        cells: &mut Vec<u8>,
        other_bytes: usize,
    ) -> Result<(), Stop> {
        let bytes = other_bytes + self.bytes();
        with_simd!(self.stencil.instructions, |s| {
            vectorised!(s, self.aggregate_with(s, plane, deliver, cells, bytes))
        })
    }

    #[inline(always)]
    fn aggregate_with<const N: usize>(
        &mut self,
        s: impl Simd<N>,
        (z, reached): (u32, &[bool]),
        deliver: &mut Deliver<'_>,
        cells: &mut Vec<u8>,
        memory_bytes: usize,
    ) -> Result<(), Stop> {
        let (Region { low, high }, stencil) = (self.input.region, self.stencil);
        let (width, mut unpaced) = ((high[2] - low[2]) as usize, 0);
        stencil.program.set_index(&mut self.workspace.columns, 0, z);
        for (y, &is_reached) in (low[1]..high[1]).zip(reached) {
            let bytes = aligned(&mut self.workspace.windows);
            for window in &mut self.windows {
                window.advance(s, [z, y], &self.pieces, bytes);
            }
            stencil.program.set_index(&mut self.workspace.columns, 1, y);
            for start in (0..width).step_by(STRIP_CELLS) {
                let (columns, x) = (start..width.min(start + STRIP_CELLS), low[2] + start as u32);
                if is_reached || !self.are_totals_empty || self.indexed_from != Some(x) {
                    self.fill_strips([z, y, x], columns.len(), is_reached.then_some(&mut *deliver));
                }
                unpaced += columns.len();
                self.compute(s, columns, cells).ok_or(Stop::UNUSUAL)?;
                if unpaced >= STRIP_CELLS {
                    unpaced = 0;
                    self.pacer.pause(memory_bytes).map_err(Stop::Cancelled)?;
                }
            }
        }
        Ok(())
    }

    /// Fills the inputs that are not in a window, for `count` cells from `first` on.
    #[inline(never)]
    fn fill_strips(
        &mut self,
        first @ [z, y, x]: Cell,
        count: usize,
        deliver: Option<&mut Deliver<'_>>,
    ) {
        let (Workspace { strips, totals, .. }, fields) =
            (&mut self.workspace, &self.stencil.model.transition);
        let sources = || self.stencil.program.row_sources().skip(self.stencil.window_rows).zip(0..);
        for (source, place) in sources() {
            match source {
                Source::Index(_) if self.indexed_from != Some(x) => {
                    let lanes = strips[place].0[..count].iter_mut().enumerate();
                    lanes.for_each(|(number, lane)| *lane = u64::from(x) + number as u64);
                }
                Source::Total(field) if deliver.is_none() && !self.are_totals_empty => {
                    strips[place].0.fill(empty_total(fields[field].fold).to_bits());
                }
                _ => {}
            }
        }
        (self.indexed_from, self.are_totals_empty) = (Some(x), deliver.is_none());
        let Some(deliver) = deliver else { return };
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
    }

    /// Computes some columns of the current row, and appends them to `cells`. Returns `None` if a cell
    /// fails.
    #[inline(always)]
    fn compute<const N: usize>(
        &mut self,
        s: impl Simd<N>,
        lanes: Range<usize>,
        cells: &mut Vec<u8>,
    ) -> Option<()> {
        let Stencil { model, program, fields, statistics, packer, .. } = self.stencil;
        let Workspace { columns, windows, strips, .. } = &mut self.workspace;
        let (rings, mut rows) = (aligned(windows).as_mut_ptr(), &mut self.rows[..]);
        for window in &self.windows {
            rows = window.point(rings, lanes.start, rows);
        }
        for (row, strip) in rows.iter_mut().zip(&mut *strips) {
            *row = strip.0.as_mut_ptr().cast();
        }
        assert!(lanes.len() <= STRIP_CELLS);
        let (start, bytes) = (cells.len(), lanes.len() * self.stencil.cell_bytes);
        let new = cells.as_ptr().wrapping_add(start + bytes);
        let old = |end: usize| self.windows.get(self.ends[end])?.upcoming(lanes.start);
        let upcoming = [old(0).unwrap_or(new), old(1).unwrap_or(new), new];
        // SAFETY: a window's rows span the region and the offsets that read them, and each result
        // has a strip of its own.
        unsafe { program.run_rows(s, columns, &self.rows, lanes.len(), &upcoming) }?;
        let row = |strip: usize| &strips[strip].0[..lanes.len()];
        packer.pack(s, |field| row(fields[field]), lanes.len(), cells).then_some(())?;
        for &(number, values) in statistics {
            let (statistic, place) = model.statistic_places().nth(number)?;
            match &mut self.statistics[place] {
                [quanta] => add_rounded(quanta, statistic.quantum, row(values))?,
                words => exact::add_all(words, row(values))?,
            }
        }
        Some(())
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
