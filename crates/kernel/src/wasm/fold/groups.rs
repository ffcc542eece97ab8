//! A few spreads of one cell, laid out so that they can be folded together.
//!
//! A vector holds one field of several cells. So a vector of weights is computed once and serves
//! every field, and a vector of totals is read and written once for the whole group. Each field has
//! its own arithmetic, so any quantum, `Min` and `Max` are quick here too.

use super::sums::Footprint;
use super::vectors::{Divisor, LINE_LANES, ROUNDER, Vectors, is_power_of_two};
use crate::Fold;
use crate::model::MAX_REACH;
use crate::wasm::abi::Word;
use crate::wasm::abi::record::ABSENT;

/// One vector of weights for each of this many spreads fits in registers.
pub(super) const MAX_SPREADS: usize = 8;
/// The most cells that a spread may reach at one x.
pub(super) const MAX_FACE: usize = 1096;
pub(super) const MAX_FIELDS: usize = 64;
/// With this scale, an extreme of up to 2^251 passes the check that a sum's value must pass.
const EXTREME_SCALE: f64 = f64::from_bits((1023 - 200) << 52);

/// The part of a spread that falls in the region. Its fixed size puts every spread of a group at
/// a constant offset, and its arrays have room for vectors that stick out.
#[repr(C, align(64))]
struct Spread {
    /// The products of the weights along z and y.
    face: [Word; MAX_FACE + LINE_LANES],
    along_x: [Word; 2 * MAX_REACH as usize + LINE_LANES],
    values: [Word; MAX_FIELDS],
}

impl Spread {
    const EMPTY: Spread = Spread { face: [[0; 8]; _], along_x: [[0; 8]; _], values: [[0; 8]; _] };
}

pub(super) struct Group {
    spreads: Box<[Spread; MAX_SPREADS]>,
    folds: Vec<Fold>,
    /// The cells within reach along each axis.
    widths: [usize; 3],
    /// Each value is multiplied by its field's factor first. That negates a `Min`, and applies a
    /// quantum that is a power of two, which does not change a bit of the result.
    factors: [f64; MAX_FIELDS],
    /// What turns each field's value into quanta.
    scales: [f64; MAX_FIELDS],
    /// The sums with such a quantum, the other sums, and the other fields.
    scaled: Vec<usize>,
    divided: Vec<(usize, Divisor)>,
    pub extremes: Vec<usize>,
}

impl Group {
    pub fn new(folds: &[Fold], widths: [usize; 3]) -> Group {
        let (mut scaled, mut divided, mut extremes) = (Vec::new(), Vec::new(), Vec::new());
        let (mut factors, mut scales) = ([1.0; MAX_FIELDS], [EXTREME_SCALE; MAX_FIELDS]);
        for (field, &fold) in folds.iter().enumerate() {
            let Fold::Sum(quantum) = fold else {
                factors[field] = if fold == Fold::Min { -1.0 } else { 1.0 };
                extremes.push(field);
                continue;
            };
            scales[field] = 1.0 / quantum;
            if is_power_of_two(quantum) {
                factors[field] = scales[field];
                scaled.push(field);
            } else {
                divided.push((field, Divisor::new(quantum)));
            }
        }
        let spreads = Box::new([Spread::EMPTY; MAX_SPREADS]);
        Group { spreads, folds: folds.to_vec(), widths, factors, scales, scaled, divided, extremes }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.spreads)
    }

    /// Takes in some spreads, given each one's values and then its weights. Returns at least what
    /// they add to any lane. That is not finite if a weight is not, or a value that is not absent.
    #[inline(always)]
    pub fn load<const N: usize>(
        &mut self,
        v: impl Vectors<N>,
        footprint: &Footprint,
        records: &[&[Word]],
    ) -> f64 {
        let (fields, [planes, rows, cells]) = (self.folds.len(), &footprint.kept);
        let (y, x) = (fields + self.widths[0], fields + self.widths[0] + self.widths[1]);
        let (z, y, x) = (fields + planes.start, y + rows.start, x + cells.start);
        let (planes, rows, cells) = (planes.len(), rows.len(), cells.len());
        let (mut value, mut weights) = (v.splat(1.0), [v.splat(1e-30); 3]);
        for (words, spread) in records.iter().zip(&mut *self.spreads) {
            let (values, along_z) = (v.table(&words[..fields]), &words[z..][..planes]);
            for part in 0..v.parts(fields) {
                let values = v.part(values, part);
                let (factors, scales) = (self.factors.as_chunks().0, self.scales.as_chunks().0);
                value = v.larger(value, v.multiply(values, v.load(&scales[part])));
                let values = v.multiply(values, v.load(&factors[part]));
                v.store(vector_at(&mut spread.values, part * N), values);
            }
            let (along_y, along_x) = (v.table(&words[y..][..rows]), v.table(&words[x..][..cells]));
            for part in 0..v.parts(cells) {
                v.store(vector_at(&mut spread.along_x, part * N), v.part(along_x, part));
            }
            weights[0] = v.larger_in(weights[0], v.table(along_z));
            weights[1] = v.larger_in(weights[1], along_y);
            weights[2] = v.larger_in(weights[2], along_x);
            // A row's vectors stick out into the next row, which overwrites them.
            for (plane, &gz) in along_z.iter().enumerate() {
                let row = &mut spread.face[plane * rows..][..v.parts(rows) * N];
                for (part, vector) in row.as_chunks_mut().0.iter_mut().enumerate() {
                    v.store(vector, v.multiply(splat(v, gz), v.part(along_y, part)));
                }
            }
        }
        let weight = v.largest(weights[0]) * v.largest(weights[1]) * v.largest(weights[2]);
        let mut value = v.largest(value);
        if value.is_nan() {
            value = self.largest_present(records);
        }
        // The margins cover the rounding of these few operations, and of each addend.
        (weight * value * 1.001 + 1.0) * records.len() as f64
    }

    #[inline(never)]
    fn largest_present(&self, records: &[&[Word]]) -> f64 {
        let mut most = 1.0_f64.to_bits();
        for words in records {
            for ((fold, scale), &word) in self.folds.iter().zip(&self.scales).zip(*words) {
                if matches!(fold, Fold::Sum(_)) || u64::from_le_bytes(word) != ABSENT {
                    most = most.max((f64::from_le_bytes(word) * scale).abs().to_bits());
                }
            }
        }
        f64::from_bits(most)
    }

    /// Folds the first `vectors` of the face at each of `cells`, into totals that are laid out by
    /// x, vector and field.
    #[inline(always)]
    pub fn fold_across<const N: usize, const COUNT: usize, V: Vectors<N>>(
        &self,
        v: V,
        (cells, vectors): (usize, usize),
        totals: &mut [Word],
    ) {
        let stride = self.folds.len() * N;
        let mut totals = totals[..cells * vectors * stride].as_mut_ptr();
        for x in 0..cells {
            for index in 0..vectors {
                let mut weights = [v.splat(0.0); COUNT];
                for (weight, Spread { face, along_x, .. }) in weights.iter_mut().zip(&*self.spreads)
                {
                    let gzy = v.load_words(&face.as_chunks().0[index]);
                    *weight = v.multiply(gzy, splat(v, along_x[x]));
                }
                // SAFETY: the totals of every turn were checked.
                unsafe { self.fold(v, weights, totals, N) };
                totals = totals.wrapping_add(stride);
            }
        }
    }

    /// Folds one `row` of the face, into totals that are laid out by field, `stride` apart, and x.
    /// It clears the extremes in a vector after `cells`.
    #[inline(always)]
    pub fn fold_along<const N: usize, const COUNT: usize, V: Vectors<N>>(
        &self,
        v: V,
        (cells, row): (usize, usize),
        totals: &mut [Word],
        stride: usize,
    ) {
        let totals = &mut totals[..self.folds.len().saturating_sub(1) * stride + cells + N];
        for index in 0..cells.div_ceil(N) {
            let mut weights = [v.splat(0.0); COUNT];
            for (weight, Spread { face, along_x, .. }) in weights.iter_mut().zip(&*self.spreads) {
                let gx = v.load_words(&along_x.as_chunks().0[index]);
                *weight = v.multiply(splat(v, face[row]), gx);
            }
            // SAFETY: the last field's last vector was checked.
            unsafe { self.fold(v, weights, totals.as_mut_ptr().add(index * N), stride) };
        }
        // The last vector sticks out with weights of zero, which only a sum ignores.
        for field in &self.extremes {
            *vector_at(totals, field * stride + cells) = [[0; 8]; N];
        }
    }

    /// Folds each field's values, by `weights`, into a vector of totals. Zero means that nothing
    /// has arrived: see [`merge`](super::vectors::merge).
    ///
    /// # Safety
    ///
    /// For each field there must be a vector to write, at `totals + field * stride`.
    #[inline(always)]
    unsafe fn fold<const N: usize, const COUNT: usize, V: Vectors<N>>(
        &self,
        v: V,
        weights: [V::Floats; COUNT],
        totals: *mut Word,
        stride: usize,
    ) {
        // SAFETY: the caller's promise. Only one of these references exists at a time.
        let totals = |field: usize| unsafe { &mut *totals.add(field * stride).cast::<[Word; N]>() };
        if self.scaled.len() == self.folds.len() {
            for field in 0..self.scaled.len().min(MAX_FIELDS) {
                add_rounded(v, totals(field), self.products(v, weights, field));
            }
            return;
        }
        for &field in &self.scaled {
            add_rounded(v, totals(field), self.products(v, weights, field));
        }
        for &(field, divisor) in &self.divided {
            let mut quotients = self.products(v, weights, field);
            for quotient in &mut quotients {
                *quotient = v.divide(*quotient, divisor);
            }
            add_rounded(v, totals(field), quotients);
        }
        for &field in &self.extremes {
            let (totals, none) = (totals(field), v.splat(f64::NEG_INFINITY));
            let mut most = v.add_bits(v.load_words(totals), none);
            for &product in &self.products(v, weights, field) {
                most = v.greater(most, product);
            }
            v.store(totals, v.subtract_bits(most, none));
        }
    }

    #[inline(always)]
    fn products<const N: usize, const COUNT: usize, V: Vectors<N>>(
        &self,
        v: V,
        mut weights: [V::Floats; COUNT],
        field: usize,
    ) -> [V::Floats; COUNT] {
        for (weight, spread) in weights.iter_mut().zip(&*self.spreads) {
            *weight = v.multiply(*weight, splat(v, spread.values[field]));
        }
        weights
    }
}

/// Adding [`ROUNDER`] leaves the nearest integer in the bits of a float, on top of the rounder's
/// own. Every second addend is subtracted from the rounder instead, so that those bits cancel.
#[inline(always)]
fn add_rounded<const N: usize, const COUNT: usize, V: Vectors<N>>(
    v: V,
    totals: &mut [Word; N],
    addends: [V::Floats; COUNT],
) {
    let (rounder, mut sums) = (v.splat(ROUNDER), v.load_words(totals));
    for (n, &addend) in addends.iter().enumerate() {
        sums = match n % 2 {
            0 => v.add_bits(sums, v.add(rounder, addend)),
            _ => v.subtract_bits(sums, v.subtract(rounder, addend)),
        };
    }
    v.store(totals, if COUNT % 2 == 1 { v.subtract_bits(sums, rounder) } else { sums });
}

#[inline(always)]
fn splat<const N: usize, V: Vectors<N>>(v: V, word: Word) -> V::Floats {
    v.splat(f64::from_le_bytes(word))
}

#[inline(always)]
pub(super) fn vector_at<T, const N: usize>(lanes: &mut [T], first: usize) -> &mut [T; N] {
    (&mut lanes[first..first + N]).try_into().expect("that is how many were taken")
}
