//! Fits a field's predictor to a sample of a tile, by least squares. The predictor is stored with
//! the tile, so this file is not part of the format.

use std::array::from_fn;

use fearless_simd::prelude::*;
use fearless_simd::u8x64;

use crate::number::{Number, VECTOR_BYTES};
use crate::predict::{MAX_PAST, ORDER, Past, Predictor, ResidualWidth, guess, width};

/// A sample of values of `N` bytes fills `N` vectors.
const SAMPLES: usize = VECTOR_BYTES;

/// A change gets no weight if newer changes explain all but this fraction of it.
const MIN_PIVOT: f64 = 1e-13;

/// If the plain fit needs at most this many bits for each value, the robust fit is not tried.
const GOOD_BITS: i16 = 4;

/// How often a fit for the sieve is repeated, with less weight for the cells that the last one missed.
const REWEIGHTINGS: usize = 2;

type Column<T> = [T; SAMPLES];

/// The sampled values of one field: now, and then in each iteration before.
struct Sample<const N: usize>([Column<[u8; N]>; MAX_PAST + 1]);

/// The code that a predictor is for.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// Only this one needs a width.
    Golomb,
    /// The widest of eight residuals counts, so plain least squares is best.
    Bundles,
    /// As many residuals as possible should be within one unit.
    Sieve,
}

/// The predictor for `field` of `fields`, with weights for `order` changes.
#[inline(always)]
pub fn fit<S: Simd, T: Number<N>, const N: usize>(
    simd: S,
    values: &[u8],
    past: Past,
    (field, fields): (usize, usize),
    order: usize,
    purpose: Purpose,
) -> Predictor<N> {
    let cells = values.len() / N / fields;
    // One cell from each stretch of the tile, at offsets that do not line up with its rows.
    let places: Column<usize> = from_fn(|n| (n * cells + n * 39 % 64 * cells / 64) / SAMPLES);
    let mut sample = Sample([[[0; N]; SAMPLES]; MAX_PAST + 1]);
    for (column, bytes) in sample.0.iter_mut().zip([values].into_iter().chain(past)) {
        for (value, cell) in column.iter_mut().zip(&places) {
            *value = bytes.as_chunks().0[cell * fields + field];
        }
    }
    // Plain least squares is best if errors are alike, but a few large changes can mislead it.
    let mut changes = sample.changes::<S, T>(simd);
    let mut weights = least_squares(&changes, order);
    for _ in (0..REWEIGHTINGS).filter(|_| purpose == Purpose::Sieve) {
        weights = least_squares(&sample.reweighted::<T>(&changes, weights), order);
    }
    if purpose != Purpose::Golomb {
        return Predictor { weights: weights.map(T::weight_bytes), residual_width: <_>::default() };
    }
    let plain = sample.with_weights::<S, T>(simd, weights);
    if plain.0 <= GOOD_BITS * SAMPLES as i16 {
        return plain.1;
    }
    normalise(&mut changes);
    let robust = sample.with_weights::<S, T>(simd, least_squares(&changes, order));
    if plain.0 <= robust.0 { plain.1 } else { robust.1 }
}

impl<const N: usize> Sample<N> {
    #[inline(always)]
    fn vector<S: Simd>(&self, simd: S, age: usize, index: usize) -> u8x64<S> {
        u8x64::load_array(simd, self.0[age].as_flattened().as_chunks().0[index])
    }

    /// The change to predict, and then the earlier ones. Those that are not finite count as zero.
    #[inline(always)]
    fn changes<S: Simd, T: Number<N>>(&self, simd: S) -> [Column<f64>; MAX_PAST] {
        let mut changes = [[0.0; SAMPLES]; MAX_PAST];
        for (age, column) in changes.iter_mut().enumerate() {
            for (n, outs) in column.chunks_exact_mut(VECTOR_BYTES / N).enumerate() {
                let bytes =
                    T::change(self.vector(simd, age, n), self.vector(simd, age + 1, n)).to_bytes();
                for (out, &change) in outs.iter_mut().zip(bytes.as_chunks().0) {
                    *out = if T::float(change).is_finite() { T::float(change) } else { 0.0 };
                }
            }
        }
        changes
    }

    /// The `changes`, each over the error that `weights` leave in its cell, and a unit in the last place.
    #[inline(always)]
    fn reweighted<T: Number<N>>(
        &self,
        changes: &[Column<f64>; MAX_PAST],
        weights: [f64; ORDER],
    ) -> [Column<f64>; MAX_PAST] {
        let mut scaled = *changes;
        for n in 0..SAMPLES {
            let mut error = changes[0][n];
            for age in 0..ORDER {
                error -= weights[age] * changes[age + 1][n];
            }
            let size = error.abs() + T::float(self.0[0][n]).abs() * f64::from(f32::EPSILON);
            let scale = if size > f64::from(f32::MIN_POSITIVE) { 1.0 / size } else { 0.0 };
            for column in &mut scaled {
                column[n] *= scale;
            }
        }
        scaled
    }

    /// The predictor with these weights and the best residual width, and the bits that the sample
    /// would take with it.
    #[inline(always)]
    fn with_weights<S: Simd, T: Number<N>>(
        &self,
        simd: S,
        weights: [f64; ORDER],
    ) -> (i16, Predictor<N>) {
        let weights = weights.map(T::weight_bytes);
        let mut repeated = [[0; VECTOR_BYTES]; ORDER];
        for (bytes, weight) in repeated.iter_mut().zip(weights) {
            bytes.as_chunks_mut().0.fill(weight);
        }
        let [mut residuals, mut words] = [[[0u32; VECTOR_BYTES / 4]; N]; 2];
        for n in 0..N {
            let guess = guess::<S, T, N, ORDER>(
                #[inline(always)]
                |age| self.vector(simd, age + 1, n),
                #[inline(always)]
                |age| u8x64::load_array(simd, repeated[age]),
            );
            residuals[n] = T::residuals(self.vector(simd, 0, n), guess).into();
            words[n] = T::exponents(guess.values).into();
        }
        let (mut lengths, mut exponents) = ([0; SAMPLES], [0; SAMPLES]);
        for (n, residual) in residuals.as_flattened().chunks_exact(N / 4).enumerate() {
            let residual = residual.iter().rev().fold(0, |high, &low| high << 32 | u64::from(low));
            lengths[n] = 64 - residual.leading_zeros() as i16;
            exponents[n] = words.as_flattened()[n * N / 4] as i16;
        }
        let (bits, residual_width) = best_width(&lengths, &exponents);
        (bits, Predictor { weights, residual_width })
    }
}

/// Scales each cell's changes, so that the largest is 1.
#[inline(always)]
fn normalise(changes: &mut [Column<f64>; MAX_PAST]) {
    for n in 0..SAMPLES {
        let larger =
            |most: f64, it: &Column<f64>| if it[n].abs() > most { it[n].abs() } else { most };
        let scale = 1.0 / changes.iter().fold(f64::MIN_POSITIVE, larger);
        changes.iter_mut().for_each(|column| column[n] *= scale);
    }
}

/// Solves the normal equations by Gaussian elimination.
#[inline(always)]
fn least_squares([next, earlier @ ..]: &[Column<f64>; MAX_PAST], order: usize) -> [f64; ORDER] {
    let mut rows = [[0.0; ORDER + 1]; ORDER];
    for i in 0..order {
        for k in i..order {
            rows[i][k] = dot(&earlier[i], &earlier[k]);
        }
        rows[i][ORDER] = dot(&earlier[i], next);
    }
    let mut inverses: [f64; ORDER] = from_fn(|i| rows[i][i] * MIN_PIVOT);
    for i in 0..ORDER {
        let pivot = rows[i];
        inverses[i] = if pivot[i] > inverses[i] { 1.0 / pivot[i] } else { 0.0 };
        for (r, row) in rows.iter_mut().enumerate().skip(i + 1) {
            (r..=ORDER).for_each(|k| row[k] -= pivot[r] * inverses[i] * pivot[k]);
        }
    }
    let mut weights = [0.0; ORDER];
    for i in (0..ORDER).rev() {
        let known: f64 = (i + 1..ORDER).map(|k| rows[i][k] * weights[k]).sum();
        weights[i] = (rows[i][ORDER] - known) * inverses[i];
    }
    weights
}

#[inline(always)]
fn dot(a: &Column<f64>, b: &Column<f64>) -> f64 {
    let mut sums = [0.0; 8];
    for (a, b) in a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0) {
        (0..8).for_each(|lane| sums[lane] += a[lane] * b[lane]);
    }
    sums.iter().sum()
}

/// Tries widths near the mean error, as relative and as absolute errors. Returns the fewest bits,
/// and the width that gives them.
#[inline(always)]
fn best_width(lengths: &Column<i16>, exponents: &Column<i16>) -> (i16, ResidualWidth) {
    let (mut length_sum, mut error_sum, mut normal) = (0, 0, 0);
    for (&length, &exponent) in lengths.iter().zip(exponents) {
        length_sum += i32::from(length);
        error_sum += if exponent > 0 { i32::from(length + exponent) } else { 0 };
        normal += i32::from(exponent > 0);
    }
    let (length, error) = (length_sum / SAMPLES as i32, error_sum / normal.max(1));
    let relative = [0, length - 1, length, length + 1].map(|width| (0, width.max(0)));
    let absolute = (error - 7..error + 2).filter(|&width| width > 0).map(|width| (width, 0));
    let mut best = (i16::MAX, ResidualWidth::default());
    for (absolute, relative) in relative.into_iter().chain(absolute) {
        let mut bits = 0;
        for (&length, &exponent) in lengths.iter().zip(exponents) {
            let width = width(absolute, relative, exponent.into()).min(64) as i16;
            bits += width + (2 * (length - width)).max(1);
        }
        if bits < best.0 {
            best = (bits, ResidualWidth { absolute: absolute as u16, relative: relative as u8 });
        }
    }
    best
}
