//! The innermost loops, which add spreads to the totals in the [ring](super::ring).
//!
//! A transition is `((wz * wy) * wx) * value`, rounded to a whole number of quanta. Observations
//! that reach the same vectors are added together, so the totals are loaded and stored once for
//! all of them. Their count is a const parameter, so that their values stay in registers.

use super::plan::Kind;
use super::program::{Column, LANES};
use super::ring::{EXTREME_MASK, Line};
use super::simd::Simd;
use crate::wasm::lane::LINE_LANES;

/// One group's spreads for a column of observations.
pub(super) struct Spreads {
    /// The *face*: a column of `wz * wy` for each plane and row within reach, in C order.
    pub face: Vec<Column>,
    /// The weights along x from the start of a vector, and then padding. The last line is there
    /// because a load may extend into the line that follows an observation's.
    pub along_x: [Line; LANES + 1],
    /// A vector of the group's values. They are in quanta, except for a [`Kind::DividedSum`].
    pub values: [Line; LANES],
    pub kind: Kind,
    /// The quantum of a [`Kind::DividedSum`].
    pub quantum: f64,
}

/// The part of some spreads that lies in the region.
#[derive(Clone, Copy)]
pub(super) struct Clipped<'a> {
    /// Adding one of `planes` to this gives the first total in that plane.
    pub totals: *mut u64,
    pub planes: &'a [usize],
    pub rows: usize,
    pub row_lanes: usize,
    /// The rows within reach. The face has this many columns for each plane.
    pub height: usize,
    /// These three point to the first observation's lane or line, in the first clipped row.
    pub face: *const u64,
    pub along_x: *const u64,
    pub values: *const u64,
}

/// Each method adds `SPAN` vectors of every row for `COUNT` observations, and returns `COUNT`. The
/// caller guarantees that the ring has those vectors, and that the spreads have those observations.
impl Clipped<'_> {
    /// Adds the first of `count` observations, as many as fit in registers, and returns how many.
    #[inline(always)]
    pub unsafe fn add<const N: usize, S: Simd<N>>(
        self,
        s: S,
        spreads: &Spreads,
        span: usize,
        count: usize,
    ) -> usize {
        let Spreads { kind, quantum, .. } = *spreads;
        // SAFETY: the caller's guarantee.
        unsafe {
            match (kind, span) {
                (Kind::Quad, 3) => self.add_quads::<N, 3, _>(s, count),
                (Kind::Quad, 5) if N == 4 => self.add_quads::<N, 5, _>(s, count),
                (Kind::Quad, 1) => self.add_quads::<N, 1, _>(s, count),
                (Kind::Quad, 2) => self.add_quads::<N, 2, _>(s, count),
                (Kind::Quad, 4) => self.add_quads::<N, 4, _>(s, count),
                (Kind::Quad, 6) if N == 4 => self.add_quads::<N, 6, _>(s, count),
                (Kind::Quad, 7) if N == 4 => self.add_quads::<N, 7, _>(s, count),
                (Kind::Quad, _) => unreachable!("a row of a spread fits in a line"),
                (Kind::Sum, _) => self.add_singles(s, count, Kind::Sum, quantum),
                (Kind::DividedSum, _) => self.add_singles(s, count, Kind::DividedSum, quantum),
                (Kind::Extreme, _) => self.add_singles(s, count, Kind::Extreme, quantum),
            }
        }
    }

    /// The address of the first observation's `wz * wy` for a row. The other observations follow.
    #[inline(always)]
    fn face(self, z: usize, y: usize) -> *const u64 {
        self.face.wrapping_add((z * self.height + y) * LANES)
    }

    /// Divides `count` so that no call is left with very few observations.
    #[inline(always)]
    unsafe fn add_quads<const N: usize, const SPAN: usize, S: Simd<N>>(
        self,
        s: S,
        count: usize,
    ) -> usize {
        // SAFETY: the caller's guarantee.
        unsafe {
            match count {
                1 => self.add_several::<N, SPAN, 1, _>(s),
                2 => self.add_several::<N, SPAN, 2, _>(s),
                3 => self.add_several::<N, SPAN, 3, _>(s),
                4 => self.add_several::<N, SPAN, 4, _>(s),
                5 | 9 | 10 => self.add_several::<N, SPAN, 5, _>(s),
                7 | 13 | 14 => self.add_several::<N, SPAN, 7, _>(s),
                8 | 15 | 16 => self.add_several::<N, SPAN, 8, _>(s),
                _ => self.add_several::<N, SPAN, 6, _>(s),
            }
        }
    }

    /// `kind` is a constant at each call, so inlining removes the branches on it.
    #[inline(always)]
    unsafe fn add_singles<const N: usize, S: Simd<N>>(
        self,
        s: S,
        count: usize,
        kind: Kind,
        quantum: f64,
    ) -> usize {
        // SAFETY: the caller's guarantee.
        unsafe {
            match count {
                1 => self.add_lines::<N, 1, _>(s, kind, quantum),
                2 => self.add_lines::<N, 2, _>(s, kind, quantum),
                3 => self.add_lines::<N, 3, _>(s, kind, quantum),
                4 | 7 | 8 => self.add_lines::<N, 4, _>(s, kind, quantum),
                5 | 9 | 10 => self.add_lines::<N, 5, _>(s, kind, quantum),
                _ => self.add_lines::<N, 6, _>(s, kind, quantum),
            }
        }
    }

    /// Adds a whole line to each row of a group of one field.
    #[inline(always)]
    unsafe fn add_lines<const N: usize, const COUNT: usize, S: Simd<N>>(
        self,
        s: S,
        kind: Kind,
        quantum: f64,
    ) -> usize {
        let (quantum, mask) = (s.splat(quantum), s.splat(EXTREME_MASK));
        // SAFETY: the caller's guarantee, and a row has a spare line on each side.
        unsafe {
            for lane in (0..LINE_LANES).step_by(N) {
                let (mut values, mut along_x) = ([s.splat(0.0); COUNT], [s.splat(0.0); COUNT]);
                for item in 0..COUNT {
                    values[item] = s.splat(*self.values.add(item * LINE_LANES).cast());
                    along_x[item] = s.load(self.along_x.add(item * LINE_LANES + lane));
                }
                for (z, plane) in self.planes.iter().enumerate() {
                    for y in 0..self.rows {
                        let row = self.totals.add(plane + y * self.row_lanes + lane);
                        let mut total = s.load(row);
                        if kind == Kind::Extreme {
                            total = s.xor(total, mask);
                        }
                        for item in 0..COUNT {
                            let face = s.splat(*self.face(z, y).add(item).cast());
                            let value = s.multiply(s.multiply(face, along_x[item]), values[item]);
                            total = match kind {
                                Kind::Extreme => s.greater(total, value),
                                Kind::DividedSum => s.accumulate(total, s.divide(value, quantum)),
                                _ => s.accumulate(total, value),
                            };
                        }
                        if kind == Kind::Extreme {
                            total = s.xor(total, mask);
                        }
                        s.store(row, total);
                    }
                }
            }
        }
        COUNT
    }

    #[inline(always)]
    unsafe fn add_several<const N: usize, const SPAN: usize, const COUNT: usize, S: Simd<N>>(
        self,
        s: S,
    ) -> usize {
        let mut weights = std::mem::MaybeUninit::<[Line; COUNT]>::uninit();
        let weights = weights.as_mut_ptr().cast::<u64>();
        // SAFETY: the caller's guarantee, and each weight is written before it is read.
        unsafe {
            let mut values = [s.splat(0.0); COUNT];
            for (item, value) in values.iter_mut().enumerate() {
                *value = s.load(self.values.add(item * LINE_LANES));
            }
            for (z, plane) in self.planes.iter().enumerate() {
                for y in 0..self.rows {
                    for item in 0..COUNT {
                        let face = s.splat(*self.face(z, y).add(item).cast());
                        for part in 0..(SPAN * S::CELLS).div_ceil(N) {
                            let lane = item * LINE_LANES + part * N;
                            s.store(
                                weights.add(lane),
                                s.multiply(face, s.load(self.along_x.add(lane))),
                            );
                        }
                    }
                    // Forces the weights through memory. A load repeats a weight for each field at
                    // no cost, but from a register that would take a shuffle.
                    std::arch::asm!("/* {} */", in(reg) weights, options(nostack, preserves_flags));
                    let row = self.totals.add(plane + y * self.row_lanes);
                    for n in 0..SPAN {
                        let mut total = s.load(row.add(n * N));
                        for (item, &value) in values.iter().enumerate() {
                            let lane = item * LINE_LANES + n * S::CELLS;
                            let weight = s.for_each_field(weights.add(lane));
                            total = s.accumulate(total, s.multiply(weight, value));
                        }
                        s.store(row.add(n * N), total);
                    }
                }
            }
        }
        COUNT
    }
}
