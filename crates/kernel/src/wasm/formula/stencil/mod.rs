//! Computes the aggregate's formula along whole rows. An aggregate that reads only its own cell is the
//! smallest stencil.
//!
//! The program reads a cell and its totals where they are, and writes the new cell in place. A field
//! that it also reads in other cells is first unpacked into a [`window`] of rows, which repeat the
//! grid's edge beyond it. A neighbour is then the same row, or another, at a constant offset, so the
//! program reads it with one vector load and no clamping.

mod delivered;
mod formula;
mod window;

use std::ops::Range;
use std::sync::Arc;

use stratus_grid::Cells;

use super::ahead::Ahead;
use super::column::Column;
use super::parts::Part as Addresses;
use super::rows::lead_bytes;
use super::simd::{self, Instructions, Simd, vectorised, with_simd};
use super::state::in_one_piece;
use super::{Obstacle, Part, Stop, slot_value};
use crate::wasm::Pool;
use crate::wasm::abi::Word;
use crate::wasm::finite::FiniteCheck;
use crate::wasm::lane::add_rounded;
use crate::wasm::span::check_input;
use crate::wasm::watchdog::{Pacer, Safepoint};
use crate::{Failure, Input, Model, NewCells, exact};
use delivered::{Deliver, Delivered, Floats};
use formula::Formula;
pub(super) use formula::TotalsFormat;
use window::Window;

/// The most cells that are computed at once. Their results stay in the first-level cache.
pub(super) const STRIP_CELLS: usize = 512;

/// Up to [`STRIP_CELLS`] cells of a plane: whole rows of the region, or a part of one.
pub(super) struct Patch {
    pub ys: Range<usize>,
    pub xs: Range<usize>,
}

impl Patch {
    #[inline(always)]
    pub fn cells(&self) -> usize {
        self.ys.len() * self.xs.len()
    }
}

/// Gives a step the totals of its cells, in order.
///
/// # Safety
///
/// The rows must be valid for the [`TotalsFormat`] that the stencil was made with.
pub(super) unsafe trait Supplier {
    /// Points `rows` at the totals of a patch's first row, and sets the `strides` in bytes to those of
    /// each further row. It may leave out any but the first row of the patch.
    fn supply(&mut self, patch: &mut Patch, rows: &mut [*mut u8], strides: &mut [usize]);

    /// Is called when those have been used.
    fn release<const N: usize>(&mut self, _: impl Simd<N>, _: &Patch) {}
}

pub(in crate::wasm) struct Stencil {
    model: Arc<Model>,
    cell_bytes: usize,
    formula: Formula,
    pub(super) instructions: Instructions,
    finite: FiniteCheck,
    safepoint: Safepoint,
    pub idle: Pool<Workspace>,
}

/// The memory that one thread needs for a step.
pub(in crate::wasm) struct Workspace {
    columns: Vec<Column>,
    window: Vec<u8>,
    /// The x of each cell of a strip, and then its value for each statistic that has a row.
    strips: Vec<[u64; STRIP_CELLS]>,
    delivered: Option<[Vec<Word>; 2]>,
}

/// One step in progress.
pub(in crate::wasm) struct StencilStep<'a> {
    stencil: &'a Stencil,
    input: &'a Input<'a>,
    workspace: Workspace,
    /// Encloses the region, unless the formula reads every field from the window.
    old: Option<(Addresses, Cells)>,
    window: Option<Window<'a>>,
    /// The old cells from the first plane on that the trigger has not read when the aggregate begins.
    /// It is only for prefetching, and need not be valid.
    upcoming: *const u8,
    rows: Vec<*mut u8>,
    /// The bytes from each of the rows to the next in its patch. The window has none.
    strides: Vec<usize>,
    pacer: Pacer,
    statistics: Vec<i128>,
}

impl Stencil {
    /// Prepares the aggregate's formula for the sandbox's totals, or says why it has none. The module
    /// must be valid.
    pub fn new(model: &Arc<Model>, safepoint: Safepoint) -> Result<Stencil, Obstacle> {
        Stencil::for_totals(model, safepoint, &Floats(model.transition.len()))
    }

    /// The same, for totals of any format.
    pub(super) fn for_totals(
        model: &Arc<Model>,
        safepoint: Safepoint,
        format: &dyn TotalsFormat,
    ) -> Result<Stencil, Obstacle> {
        Ok(Stencil {
            formula: Formula::new(model, format).map_err(|it| Part::Aggregate.obstacle(it))?,
            cell_bytes: model.state.bytes(),
            model: model.clone(),
            instructions: Instructions::choose()?,
            finite: FiniteCheck::new(&model.state),
            safepoint,
            idle: Pool::default(),
        })
    }

    /// Starts a step.
    pub fn begin<'a>(&'a self, input: &'a Input<'a>) -> Result<StencilStep<'a>, Failure> {
        check_input(&self.model, input)?;
        self.begin_with(input, input.state)
    }

    /// The same for an input that has been checked. `state` has the region's old cells.
    pub(super) fn begin_with<'a>(
        &'a self,
        input: &'a Input<'a>,
        state: &[Cells],
    ) -> Result<StencilStep<'a>, Failure> {
        let Stencil { model, formula, cell_bytes, .. } = self;
        let window = formula.reads.as_ref().map(|reads| Window::new(reads, input));
        let (window_bytes, reads_old) =
            (window.as_ref().map_or(0, Window::bytes), formula.program.reads_row(formula::OLD));
        let is_copied = reads_old && !state.iter().any(|it| it.region().encloses(&input.region));
        let mut pacer = Pacer::new(self.safepoint);
        let copied_bytes = usize::from(is_copied) * input.region.volume() * cell_bytes;
        pacer.pause(window_bytes + 8 * STRIP_CELLS + copied_bytes)?;
        let mut workspace = self.idle.take().unwrap_or_else(|| Workspace {
            columns: formula.program.new_columns(),
            window: Vec::new(),
            strips: vec![[0; _]; 1 + formula.statistics.len()],
            delivered: None,
        });
        if workspace.window.len() < window_bytes {
            workspace.window = vec![0; window_bytes];
        }
        formula.program.set_slots(&mut workspace.columns, slot_value(input));
        let old = reads_old.then(|| in_one_piece(input.region, *cell_bytes, state));
        let [z, y, x] = input.region.low;
        let unread = |old| Addresses::of(old).address([z + model.reach.halo()[0] + 1, y, x]);
        let mut strides = vec![0; formula.first_window_row()];
        let width = input.region.extent()[2] as usize;
        strides[formula::NEW] = width * cell_bytes;
        strides[formula::UPCOMING] = width * cell_bytes;
        strides[formula::OLD] = old.as_ref().map_or(0, |it| Addresses::of(it).strides[1]);
        strides[formula.totals.end..formula.first_window_row()].fill(8 * width);
        Ok(StencilStep {
            stencil: self,
            input,
            workspace,
            upcoming: std::ptr::without_provenance(old.as_ref().map_or(0, unread)),
            old: old.map(|it| (Addresses::of(&it), it)),
            window,
            rows: vec![std::ptr::null_mut(); formula.row_count()],
            strides,
            pacer,
            statistics: vec![0; model.statistic_words()],
        })
    }
}

impl StencilStep<'_> {
    /// Appends plane `z` to `cells`, with the sandbox's totals. `reached` says which of its rows may
    /// have any, and `other_bytes` is the rest of the step's memory.
    pub fn aggregate(
        &mut self,
        (z, reached): (u32, &[bool]),
        deliver: &mut Deliver<'_>,
        cells: &mut NewCells<'_>,
        other_bytes: usize,
    ) -> Result<(), Stop> {
        let (strips, plane) = (self.workspace.delivered.take(), self.input.region.plane(z));
        let mut strips = strips.unwrap_or_else(|| delivered::new_strips(&self.stencil.model));
        let totals = &mut Delivered { plane, reached, deliver, strips: &mut strips };
        with_simd!(self.stencil.instructions, |s| {
            self.aggregate_rows(s, (z, 0..reached.len()), totals, cells, other_bytes)
        })?;
        self.workspace.delivered = Some(strips);
        Ok(())
    }

    /// Appends some of the region's rows in plane `z` to `cells`.
    pub(super) fn aggregate_rows<const N: usize>(
        &mut self,
        s: impl Simd<N>,
        (z, ys): (u32, Range<usize>),
        totals: &mut impl Supplier,
        cells: &mut NewCells<'_>,
        other_bytes: usize,
    ) -> Result<(), Stop> {
        let (Stencil { formula, finite, .. }, region) = (self.stencil, self.input.region);
        let (width, memory_bytes) =
            ((region.high[2] - region.low[2]) as usize, other_bytes + self.bytes());
        let old = self.old.as_ref().map(|it| it.0);
        let height = (STRIP_CELLS / width).max(1);
        let check = |step: &mut Self, cells: &mut NewCells<'_>| {
            finite.passes(cells.unconfirmed()).then_some(()).ok_or(Stop::UNUSUAL)?;
            cells.confirm();
            step.pacer.pause(memory_bytes).map_err(Stop::Cancelled)
        };
        vectorised!(s, {
            let (mut unchecked, mut patch) = (0, Patch { ys: ys.start..ys.start, xs: 0..width });
            formula.program.set_index(&mut self.workspace.columns, 0, z);
            while patch.xs.end < width || patch.ys.end < ys.end {
                if patch.xs.end == width {
                    patch = Patch { ys: patch.ys.end..ys.end.min(patch.ys.end + height), xs: 0..0 };
                }
                patch.xs = patch.xs.end..width.min(patch.xs.end + STRIP_CELLS);
                if unchecked >= STRIP_CELLS {
                    check(self, cells)?;
                    unchecked = 0;
                }
                let (y, x) = (patch.ys.start as u32, patch.xs.start as u32);
                let first =
                    old.map_or(0, |it| it.address([z, region.low[1] + y, region.low[2] + x]));
                self.rows[formula::OLD] = std::ptr::with_exposed_provenance_mut(first);
                let own = formula.totals.clone();
                totals.supply(&mut patch, &mut self.rows[own.clone()], &mut self.strides[own]);
                self.compute(s, z, &patch, cells).ok_or(Stop::UNUSUAL)?;
                totals.release(s, &patch);
                unchecked += patch.cells();
            }
            check(self, cells)
        })
    }

    /// Computes a patch of plane `z`, and appends it to `cells`. Returns `None` if a cell fails.
    #[inline(always)]
    fn compute<const N: usize>(
        &mut self,
        s: impl Simd<N>,
        z: u32,
        patch @ Patch { ys, xs }: &Patch,
        cells: &mut NewCells<'_>,
    ) -> Option<()> {
        let (formula, bytes) = (&self.stencil.formula, patch.cells() * self.stencil.cell_bytes);
        let (Workspace { columns, window: ring, strips, .. }, rows) =
            (&mut self.workspace, &mut self.rows[..]);
        let x = u64::from(self.input.region.low[2]) + xs.start as u64;
        if formula.reads_x && strips[0][1] != x + 1 {
            strips[0].iter_mut().enumerate().for_each(|(number, lane)| *lane = x + number as u64);
        }
        rows[formula::X] = strips[0].as_mut_ptr().cast();
        for (row, strip) in rows[formula.totals.end..].iter_mut().zip(&mut strips[1..]) {
            *row = strip.as_mut_ptr().cast();
        }
        rows[formula::UPCOMING] = self.upcoming.wrapping_add(cells.offset()).cast_mut();
        let cells = cells.buffer();
        cells.reserve(bytes);
        rows[formula::NEW] = cells.spare_capacity_mut().as_mut_ptr().cast();
        for y in ys.clone().map(|row| self.input.region.low[1] + row as u32) {
            if let Some(window) = &mut self.window {
                window.advance(s, [z, y], ring);
                window.point(ring, xs.start, &mut rows[formula.first_window_row()..]);
                rows[formula::UPCOMING] = window.upcoming(xs.start).cast_mut();
            }
            formula.program.set_index(columns, 1, y);
            // SAFETY: every row has these cells, and the window's also have those around them.
            unsafe { formula.program.run_rows(s, columns, rows, xs.len())? };
            for &row in &formula.moving {
                rows[row] = rows[row].wrapping_add(self.strides[row]);
            }
        }
        // SAFETY: the program has written every field of each new cell.
        unsafe { cells.set_len(cells.len() + bytes) };
        for ((words, quantum), strip) in formula.statistics.iter().zip(&strips[1..]) {
            match &mut self.statistics[words.clone()] {
                [word] if quantum.is_infinite() => {
                    crate::statistics::add_extremes(word, *quantum, &strip[..patch.cells()])?
                }
                [quanta] => add_rounded(quanta, *quantum, &strip[..patch.cells()])?,
                words => exact::add_all(words, &strip[..patch.cells()])?,
            }
        }
        Some(())
    }

    /// What is to be prefetched next, when `cells` have been appended. This many planes of `spreads` are
    /// folded in the whole step.
    #[inline]
    pub(super) fn ahead(&self, cells: &NewCells<'_>, spreads: usize) -> Ahead {
        let (cell_bytes, [first, second]) =
            (self.stencil.cell_bytes, [0, 1].map(|n| cells.next_address(n)));
        let unread = self.upcoming.wrapping_add(cells.offset() + lead_bytes(cell_bytes));
        let old = if self.old.is_some() { unread } else { first };
        Ahead::new([old, first, second], self.input.region.volume() * cell_bytes, spreads)
    }

    #[inline]
    pub(super) fn bytes(&self) -> usize {
        let Workspace { window, strips, delivered, .. } = &self.workspace;
        let totals: usize = delivered.iter().flatten().map(Vec::len).sum();
        window.len() + 8 * totals + size_of_val(&**strips)
    }

    /// Ends the step, and returns the words of its cells' statistics.
    pub fn finish(self) -> Vec<i128> {
        self.stencil.idle.put(self.bytes(), self.workspace);
        self.statistics
    }
}
