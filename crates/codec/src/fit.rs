//! Fits a field's predictor to a sample of a tile, by least squares. The predictor is stored with
//! the tile, so this file is not part of the format.

use std::array::from_fn;

use crate::number::Number;
use crate::predict::{MAX_PAST, ORDER, Past, Predictor, ResidualWidth, guess};

pub const SAMPLES: usize = 64;

/// A change gets no weight if newer changes explain all but this fraction of it.
const MIN_PIVOT: f64 = 1e-13;

/// If the plain fit needs at most this many bits for each value, the robust fit is not tried.
const GOOD_BITS: i16 = 4;

type Column<T> = [T; SAMPLES];

/// The sampled values of one field: now, and then in each iteration before.
struct Sample<const N: usize>([Column<[u8; N]>; MAX_PAST + 1]);

/// The predictor for `field` of `fields`, with weights for `order` changes, after the bits that the
/// sample takes with it.
#[inline(always)]
pub fn fit<T: Number<N>, const N: usize>(
    values: &[u8],
    past: Past,
    (field, fields): (usize, usize),
    order: usize,
) -> (i16, Predictor<N>) {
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
    let mut changes = sample.changes::<T>();
    let plain = sample.with_weights::<T>(least_squares(&changes, order));
    if plain.0 <= GOOD_BITS * SAMPLES as i16 {
        return plain;
    }
    normalise(&mut changes);
    let robust = sample.with_weights::<T>(least_squares(&changes, order));
    if plain.0 <= robust.0 { plain } else { robust }
}

impl<const N: usize> Sample<N> {
    /// The change to predict, and then the earlier ones. Those that are not finite count as zero.
    #[inline(always)]
    fn changes<T: Number<N>>(&self) -> [Column<f64>; MAX_PAST] {
        let mut changes = [[0.0; SAMPLES]; MAX_PAST];
        for (column, pair) in changes.iter_mut().zip(self.0.windows(2)) {
            for (n, out) in column.iter_mut().enumerate() {
                let change: f64 = T::change(pair[0][n], pair[1][n]).into();
                *out = if change.is_finite() { change } else { 0.0 };
            }
        }
        changes
    }

    /// The predictor with these weights and the best residual width, and the bits that the sample
    /// would take with it.
    #[inline(always)]
    fn with_weights<T: Number<N>>(&self, weights: [f64; ORDER]) -> (i16, Predictor<N>) {
        let weights = weights.map(T::weight_bytes);
        let (mut lengths, mut scales) = ([0; SAMPLES], [0; SAMPLES]);
        let [now, a, b, c, d, e] = &self.0;
        for n in 0..SAMPLES {
            let guess = guess::<T, N, ORDER>([a[n], b[n], c[n], d[n], e[n]], weights);
            let mut residual = [0; 8];
            residual[..N].copy_from_slice(&T::residual(now[n], guess));
            lengths[n] = 64 - u64::from_le_bytes(residual).leading_zeros() as i16;
            scales[n] = T::scale(guess.value).into();
        }
        let (bits, residual_width) = best_width(&lengths, &scales);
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
fn best_width(lengths: &Column<i16>, scales: &Column<i16>) -> (i16, ResidualWidth) {
    let (mut length_sum, mut error_sum, mut normal) = (0, 0, 0);
    for (&length, &scale) in lengths.iter().zip(scales) {
        let is_normal = scale < u8::MAX.into();
        length_sum += length;
        error_sum += if is_normal { i32::from(length + scale) } else { 0 };
        normal += i32::from(is_normal);
    }
    let (length, error) = (length_sum / SAMPLES as i16, (error_sum / normal.max(1)) as i16);
    let relative = [0, length - 1, length, length + 1].map(|width| (0, width.max(0)));
    let absolute = ((error - 7).max(1)..(error + 2).min(256)).map(|width| (width, 0));
    let mut best = (i16::MAX, ResidualWidth::default());
    for (absolute, relative) in relative.into_iter().chain(absolute) {
        let mut bits = 0;
        for (&length, &scale) in lengths.iter().zip(scales) {
            let width = (absolute - scale).max(relative).min(64);
            bits += width + (2 * (length - width)).max(1);
        }
        if bits < best.0 {
            best = (bits, ResidualWidth { absolute: absolute as u8, relative: relative as u8 });
        }
    }
    best
}
