//! Totals that come from the sandbox's sweep, as floats. So any trigger will do for a stencil. A row
//! that no observation can reach does not ask for them.

use stratus_grid::{Dtype, Region};

use super::super::graph::{Graph, Id, Node, Source};
use super::super::rows::Access;
use super::{Patch, STRIP_CELLS, Supplier, TotalsFormat};
use crate::wasm::abi::MAX_PATCH_CELLS;
use crate::wasm::abi::Word;
use crate::{Fold, Model};

/// Writes a patch's totals, cell by cell, and clears them.
pub(in crate::wasm) type Deliver<'a> = dyn FnMut(&Region, &mut [Word]) + 'a;

/// One row, in which a cell has a float for each of this many fields.
pub(super) struct Floats(pub usize);

impl TotalsFormat for Floats {
    fn row_count(&self) -> usize {
        1
    }

    fn total(&self, graph: &mut Graph, field: usize) -> Id {
        graph.add(Node::Input(Source::Total(field)))
    }

    fn access(&self, field: usize) -> Access {
        Access { row: 0, item_bytes: 8 * self.0, offset: 8 * field, dtype: Dtype::F8 }
    }
}

/// A strip of the totals of cells that have received nothing, and a strip for those that are delivered.
pub(super) fn new_strips(model: &Model) -> [Vec<Word>; 2] {
    let empty = model.transition.iter().map(|field| match field.fold {
        Fold::Min => f64::INFINITY,
        Fold::Max => f64::NEG_INFINITY,
        _ => 0.0,
    });
    let empty = Vec::from_iter(empty.map(f64::to_le_bytes)).repeat(STRIP_CELLS);
    [empty.clone(), empty]
}

/// The totals of one plane.
pub(super) struct Delivered<'a, 'b> {
    pub plane: Region,
    /// Which of its rows may have any.
    pub reached: &'a [bool],
    pub deliver: &'a mut Deliver<'b>,
    pub strips: &'a mut [Vec<Word>; 2],
}

// SAFETY: each strip has the totals of `STRIP_CELLS` cells.
unsafe impl Supplier for Delivered<'_, '_> {
    fn supply(&mut self, Patch { ys, xs }: &mut Patch, rows: &mut [*mut u8], _: &mut [usize]) {
        let row = ys.start;
        ys.end = row + 1;
        let ([z, y, x], strip) = (self.plane.low, &mut self.strips[usize::from(self.reached[row])]);
        let (y, fields) = (y + row as u32, strip.len() / STRIP_CELLS);
        for start in xs.clone().step_by(MAX_PATCH_CELLS).take_while(|_| self.reached[row]) {
            let end = xs.end.min(start + MAX_PATCH_CELLS);
            let (low, high) = ([z, y, x + start as u32], [z + 1, y + 1, x + end as u32]);
            (self.deliver)(&Region { low, high }, &mut strip[(start - xs.start) * fields..]);
        }
        rows[0] = strip.as_mut_ptr().cast();
    }
}
