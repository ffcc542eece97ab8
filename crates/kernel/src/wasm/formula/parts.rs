//! Finds a cell among the parts of a step's input, with no search through the parts.
//!
//! The edges of the parts cut each axis into intervals. Three intervals make a box that lies wholly
//! in one part or in none, and a table has the part for each box.

use std::marker::PhantomData;

use stratus_grid::{Cells, Margin};

use crate::Input;
use crate::wasm::span::pieces;

pub(super) struct Parts<'a> {
    /// Along each axis, where each interval but the first begins.
    cuts: [Vec<u32>; 3],
    /// For each box in C order, a number in `parts`.
    boxes: Vec<u32>,
    /// The first stands for no part.
    parts: Vec<Part>,
    input: PhantomData<&'a [Cells]>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Part {
    /// The address that the grid's first cell would have.
    pub origin: usize,
    /// The bytes from one cell to the next along each axis.
    pub strides: [usize; 3],
}

impl Part {
    pub fn of(cells: &Cells) -> Part {
        let [_, ny, nx] = cells.region().extent().map(|length| length as usize);
        let strides = [ny * nx, nx, 1].map(|count| count * cells.cell_bytes());
        let first = Part { origin: 0, strides }.address(cells.region().low);
        Part { origin: cells.bytes().as_ptr().expose_provenance().wrapping_sub(first), strides }
    }

    #[inline(always)]
    pub fn address(&self, [z, y, x]: [u32; 3]) -> usize {
        let [plane, row, cell] = self.strides;
        self.origin.wrapping_add(z as usize * plane + y as usize * row + x as usize * cell)
    }
}

impl<'a> Parts<'a> {
    /// The cells of the input that lie within `margin` of its region.
    pub fn new(input: &Input<'a>, margin: Margin) -> Parts<'a> {
        let pieces = pieces(input, margin);
        let cuts = [0, 1, 2].map(|axis| {
            let edges = pieces.iter().flat_map(|it| [it.region.low[axis], it.region.high[axis]]);
            let mut cuts = Vec::from_iter(edges);
            cuts.sort_unstable();
            cuts.dedup();
            cuts
        });
        let boxes = vec![0; cuts.iter().map(|cuts| cuts.len() + 1).product()];
        let mut all = Parts { cuts, boxes, parts: vec![Part::default()], input: PhantomData };
        for (number, piece) in (1..).zip(&pieces) {
            let [zs, ys, xs] = [0, 1, 2].map(|axis| {
                all.interval(axis, piece.region.low[axis])
                    ..all.interval(axis, piece.region.high[axis])
            });
            for (z, y) in zs.flat_map(|z| ys.clone().map(move |y| (z, y))) {
                let first = all.first_box(z, y);
                all.boxes[first..][xs.clone()].fill(number);
            }
            all.parts.push(Part::of(piece.cells));
        }
        all
    }

    #[inline(always)]
    fn interval(&self, axis: usize, index: u32) -> usize {
        self.cuts[axis].partition_point(|&cut| cut <= index)
    }

    #[inline(always)]
    fn first_box(&self, z: usize, y: usize) -> usize {
        (z * (self.cuts[1].len() + 1) + y) * (self.cuts[2].len() + 1)
    }

    /// The addresses of the eight cells that have two given indices along each axis, in C order.
    /// `None` if one of them is in no part.
    #[inline(always)]
    pub fn cube(&self, indices @ [zs, ys, xs]: [[u32; 2]; 3]) -> Option<[usize; 8]> {
        let mut intervals = [[0; 2]; 3];
        for axis in 0..3 {
            let [low, high] = indices[axis];
            let first = self.interval(axis, low);
            intervals[axis] = match high > low {
                true => [first, first + usize::from(self.cuts[axis].get(first) == Some(&high))],
                false => [first, self.interval(axis, high)],
            };
        }
        let (mut addresses, mut are_found) = ([0; 8], true);
        for (n, address) in addresses.iter_mut().enumerate() {
            let (z, y, x) = (n / 4, n / 2 % 2, n % 2);
            let part =
                self.boxes[self.first_box(intervals[0][z], intervals[1][y]) + intervals[2][x]];
            *address = self.parts[part as usize].address([zs[z], ys[y], xs[x]]);
            are_found &= part > 0;
        }
        are_found.then_some(addresses)
    }
}
