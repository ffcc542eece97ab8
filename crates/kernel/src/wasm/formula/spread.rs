//! The innermost loops, which add spreads to the totals in the [ring](super::ring).
//!
//! A transition is `((wz * wy) * wx) * value`, rounded to a whole number of quanta. Observations
//! that reach the same vectors are added together, so the totals are loaded and stored once for
//! all of them. Their count is a const parameter, so that their values stay in registers.

use super::plan::Kind;
use super::program::LANES;
use super::ring::{EXTREME_MASK, Line};
use super::simd::Simd;
use crate::wasm::lane::LINE_LANES;

/// One group's spreads for a column of observations, laid out by observation.
pub(super) struct Spreads {
    /// The weights along x from the start of a vector, and then padding. The last line is there
    /// because a load may extend into the line that follows an observation's.
    pub along_x: [Line; LANES + 1],
    /// A vector of the group's values. They are in quanta, except for a [`Kind::DividedSum`].
    pub values: [Line; LANES],
    /// Whether no weight is negative.
    pub are_positive: bool,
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
    /// The numbers of the columns that hold `wz * wy`, from the first row that is in the region.
    pub face: *const usize,
    /// The rows within reach, which is the stride of `face`.
    pub height: usize,
    /// These three point to the first observation's lane or line.
    pub columns: *const u64,
    pub along_x: *const u64,
    pub values: *const u64,
}

#[cold]
fn cold_path() {}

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
        let Spreads { are_positive, kind, quantum, .. } = *spreads;
        // SAFETY: the caller's guarantee.
        unsafe {
            match (kind, span) {
                (Kind::Quad, 3) => self.add_quads::<N, 3, S>(s, count, are_positive),
                (Kind::Quad, 5) if S::CELLS == 1 => {
                    self.add_quads::<N, 5, S>(s, count, are_positive)
                }
                (Kind::Quad, 1) => self.add_quads::<N, 1, S>(s, count, are_positive),
                (Kind::Quad, 2) => self.add_quads::<N, 2, S>(s, count, are_positive),
                (Kind::Quad, 4) => self.add_quads::<N, 4, S>(s, count, are_positive),
                (Kind::Quad, 6) if S::CELLS == 1 => {
                    self.add_quads::<N, 6, S>(s, count, are_positive)
                }
                (Kind::Quad, 7) if S::CELLS == 1 => {
                    self.add_quads::<N, 7, S>(s, count, are_positive)
                }
                (Kind::Quad, _) => unreachable!("a row of a spread fits in a line"),
                (Kind::Sum, _) => self.add_singles(s, count, Kind::Sum, quantum),
                (Kind::DividedSum, _) => self.add_singles(s, count, Kind::DividedSum, quantum),
                (Kind::Extreme, _) => self.add_singles(s, count, Kind::Extreme, quantum),
            }
        }
    }

    /// The address of the first observation's `wz * wy` for a row. The other observations follow.
    #[inline(always)]
    unsafe fn face(self, z: usize, y: usize) -> *const u64 {
        // SAFETY: the caller's guarantee.
        unsafe { self.columns.add(*self.face.add(z * self.height + y) * LANES) }
    }

    /// Divides `count` so that no call is left with very few observations.
    #[inline(always)]
    unsafe fn add_quads<const N: usize, const SPAN: usize, S: Simd<N>>(
        self,
        s: S,
        count: usize,
        are_positive: bool,
    ) -> usize {
        // SAFETY: the caller's guarantee.
        unsafe {
            match count {
                1 => self.add_one::<N, SPAN, S>(s),
                2 => self.add_plainly::<N, SPAN, 2, S>(s),
                _ if S::BRACKETS && are_positive => match count {
                    3 => self.add_bracketed::<N, SPAN, 3, S>(s),
                    4 => self.add_bracketed::<N, SPAN, 4, S>(s),
                    5 => self.add_bracketed::<N, SPAN, 5, S>(s),
                    6 => self.add_bracketed::<N, SPAN, 6, S>(s),
                    7 => self.add_bracketed::<N, SPAN, 7, S>(s),
                    9 => self.add_bracketed::<N, SPAN, 9, S>(s),
                    8 | 13..=16 => self.add_bracketed::<N, SPAN, 8, S>(s),
                    10 => self.add_bracketed::<N, SPAN, 10, S>(s),
                    11 => self.add_bracketed::<N, SPAN, 11, S>(s),
                    _ => self.add_bracketed::<N, SPAN, 12, S>(s),
                },
                3 => self.add_plainly::<N, SPAN, 3, S>(s),
                4 | 7 | 8 => self.add_plainly::<N, SPAN, 4, S>(s),
                5 | 9 | 10 => self.add_plainly::<N, SPAN, 5, S>(s),
                _ => self.add_plainly::<N, SPAN, 6, S>(s),
            }
        }
    }

    #[inline(always)]
    unsafe fn add_one<const N: usize, const SPAN: usize, S: Simd<N>>(self, s: S) -> usize {
        // SAFETY: the caller's guarantee.
        unsafe {
            let (value, mut along_x) = (s.load(self.values), [s.splat(0.0); SPAN]);
            for (n, weights) in along_x.iter_mut().enumerate() {
                *weights = s.for_each_field(self.along_x.add(n * S::CELLS));
            }
            for (z, plane) in self.planes.iter().enumerate() {
                for y in 0..self.rows {
                    let row = self.totals.add(plane + y * self.row_lanes);
                    let face = s.splat(*self.face(z, y).cast());
                    for (n, &weights) in along_x.iter().enumerate() {
                        let addend = s.multiply(s.multiply(face, weights), value);
                        s.store(row.add(n * N), s.accumulate(s.load(row.add(n * N)), addend));
                    }
                }
            }
        }
        1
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
                1 => self.add_lines::<N, 1, S>(s, kind, quantum),
                2 => self.add_lines::<N, 2, S>(s, kind, quantum),
                3 => self.add_lines::<N, 3, S>(s, kind, quantum),
                4 | 7 | 8 => self.add_lines::<N, 4, S>(s, kind, quantum),
                5 | 9 | 10 => self.add_lines::<N, 5, S>(s, kind, quantum),
                _ => self.add_lines::<N, 6, S>(s, kind, quantum),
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
                        let (row, face) =
                            (self.totals.add(plane + y * self.row_lanes + lane), self.face(z, y));
                        let mut total = s.load(row);
                        if kind == Kind::Extreme {
                            total = s.xor(total, mask);
                        }
                        for item in 0..COUNT {
                            let weights =
                                s.multiply(s.splat(*face.add(item).cast()), along_x[item]);
                            let value = s.multiply(weights, values[item]);
                            total = match kind {
                                Kind::Extreme => s.greater(total, value),
                                Kind::DividedSum => s.accumulate(total, s.divide(value, quantum)),
                                _ => s.accumulate(total, value),
                            };
                        }
                        s.store(
                            row,
                            if kind == Kind::Extreme { s.xor(total, mask) } else { total },
                        );
                    }
                }
            }
        }
        COUNT
    }

    /// Writes each observation's weights for one row.
    #[inline(always)]
    unsafe fn weigh<const N: usize, const SPAN: usize, const COUNT: usize, S: Simd<N>>(
        self,
        s: S,
        face: *const u64,
        weights: *mut [Line; COUNT],
    ) {
        // SAFETY: the caller's guarantee.
        unsafe {
            for item in 0..COUNT {
                let face = s.splat(*face.add(item).cast());
                for part in 0..(SPAN * S::CELLS).div_ceil(N) {
                    let lane = item * LINE_LANES + part * N;
                    s.store(
                        weights.cast::<u64>().add(lane),
                        s.multiply(face, s.load(self.along_x.add(lane))),
                    );
                }
            }
            // Forces the weights through memory. A load repeats a weight for each field at no cost,
            // but from a register that would take a shuffle.
            std::arch::asm!("/* {} */", in(reg) weights, options(nostack, preserves_flags));
        }
    }

    #[inline(always)]
    unsafe fn add_plainly<const N: usize, const SPAN: usize, const COUNT: usize, S: Simd<N>>(
        self,
        s: S,
    ) -> usize {
        let mut weights = std::mem::MaybeUninit::<[Line; COUNT]>::uninit();
        let weights = weights.as_mut_ptr();
        // SAFETY: the caller's guarantee, and `weigh` writes the weights that are read.
        unsafe {
            let mut values = [s.splat(0.0); COUNT];
            for (item, value) in values.iter_mut().enumerate() {
                *value = s.load(self.values.add(item * LINE_LANES));
            }
            for (z, plane) in self.planes.iter().enumerate() {
                for y in 0..self.rows {
                    self.weigh::<N, SPAN, COUNT, S>(s, self.face(z, y), weights);
                    let row = self.totals.add(plane + y * self.row_lanes);
                    for n in 0..SPAN {
                        let mut total = s.load(row.add(n * N));
                        for (item, &value) in values.iter().enumerate() {
                            let weight = s.for_each_field(
                                weights.cast::<u64>().add(item * LINE_LANES + n * S::CELLS),
                            );
                            total = s.accumulate(total, s.multiply(weight, value));
                        }
                        s.store(row.add(n * N), total);
                    }
                }
            }
        }
        COUNT
    }

    /// Adds with fused multiply-adds, which is valid only if no weight is negative.
    ///
    /// A lane's magnitude makes an addition round to whole quanta. So one fused multiply-add rounds
    /// and adds a transition. But it rounds once where the model rounds twice, which can differ at
    /// a tie. So each sum is computed twice: with values just below the true ones, and with values
    /// just above. Rounding is monotonic, so if both sums are equal, both are exact. Otherwise the
    /// row is added again without fusing.
    #[inline(always)]
    unsafe fn add_bracketed<const N: usize, const SPAN: usize, const COUNT: usize, S: Simd<N>>(
        self,
        s: S,
    ) -> usize {
        let mut weights = std::mem::MaybeUninit::<[Line; COUNT]>::uninit();
        let weights = weights.as_mut_ptr();
        // SAFETY: the caller's guarantee, and `weigh` writes the weights that are read.
        unsafe {
            let (mut below, mut above) = ([s.splat(0.0); COUNT], [s.splat(0.0); COUNT]);
            for item in 0..COUNT {
                let value = s.load(self.values.add(item * LINE_LANES));
                let (size, margin) =
                    (s.and(value, s.splat(f64::from_bits(!0 >> 1))), s.splat(2.0 * f64::EPSILON));
                below[item] = s.subtract_product(value, size, margin);
                above[item] = s.add_product(value, size, margin);
            }
            for (z, plane) in self.planes.iter().enumerate() {
                for y in 0..self.rows {
                    self.weigh::<N, SPAN, COUNT, S>(s, self.face(z, y), weights);
                    let row = self.totals.add(plane + y * self.row_lanes);
                    let mut low = [s.splat(0.0); SPAN];
                    for (n, total) in low.iter_mut().enumerate() {
                        *total = s.load(row.add(n * N));
                    }
                    let (mut high, mut gap) = (low, s.splat(0.0));
                    for item in 0..COUNT {
                        for n in 0..SPAN {
                            let weight = s.for_each_field(
                                weights.cast::<u64>().add(item * LINE_LANES + n * S::CELLS),
                            );
                            low[n] = s.add_product(low[n], weight, below[item]);
                            high[n] = s.add_product(high[n], weight, above[item]);
                        }
                    }
                    for n in 0..SPAN {
                        gap = s.or(gap, s.xor(low[n], high[n]));
                    }
                    if s.lanes_set(gap) == 0 {
                        for (n, &total) in low.iter().enumerate() {
                            s.store(row.add(n * N), total);
                        }
                        continue;
                    }
                    cold_path();
                    for item in 0..std::hint::black_box(COUNT) {
                        let value = s.load(self.values.add(item * LINE_LANES));
                        for n in 0..SPAN {
                            let weight = s.for_each_field(
                                weights.cast::<u64>().add(item * LINE_LANES + n * S::CELLS),
                            );
                            s.store(
                                row.add(n * N),
                                s.accumulate(s.load(row.add(n * N)), s.multiply(weight, value)),
                            );
                        }
                    }
                }
            }
        }
        COUNT
    }
}
