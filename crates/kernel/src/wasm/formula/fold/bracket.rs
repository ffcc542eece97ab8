//! The *bracket*: rounding and adding a transition with one fused multiply-add, and proving the result
//! with another.
//!
//! A float near [`ROUNDER`] has a unit of 1 in its last place, so adding a product to it rounds that product
//! to an integer. But the model rounds each product to float64 first, so the two could differ where a
//! transition is almost halfway between two integers. The totals therefore get a value that is just too
//! low, and a checksum gets one that is just too high. Rounding is monotone. So if the totals have grown
//! by as much as the checksum, every transition has the model's bits.
//!
//! That takes two operations where the exact fold takes three. The factors may also be multiplied in any
//! order, which spares a fourth. About one transition in 2^30 fails the proof. Its totals are then folded
//! again by the exact loops, and so is the rest of the step.

use super::super::ahead::Ahead;
use super::super::groups::Kind;
use super::super::simd::Simd;
use super::super::spreads::ALONG_Z;
use super::{Folder, Form, Layer};
use crate::wasm::lane::ROUNDER;

/// The bracket's relative half width. The model's product has three roundings of 2^-53, and so has ours.
const SLACK: f64 = 1.0 / (1_u64 << 50) as f64;

/// A spread *fits* the bracket if no weight is negative, and every factor is below this. A product that
/// underflows on the way is then far too small to round to 1.
pub(in super::super) const MAX_FACTOR: f64 = (1_u128 << 100) as f64;
/// Its transitions must also be below this many quanta. Larger ones would often fail the proof.
pub(in super::super) const MAX_QUANTA: f64 = (1_u64 << 32) as f64;
/// With at most this many of those, a lane of a checksum stays near [`ROUNDER`].
pub(super) const MAX_TERMS: usize = 1 << 18;

/// The vectors of a checksum. They take turns, so that no addition waits for the one before.
const TURNS: usize = 4;

/// The sum of the upper ends of some brackets.
#[derive(Clone, Copy)]
pub(super) struct Checksum<V>([V; TURNS]);

impl<V: Copy> Checksum<V> {
    #[inline(always)]
    pub fn new<const N: usize>(s: impl Simd<N, Vector = V>) -> Self {
        Checksum([s.splat(ROUNDER); TURNS])
    }

    /// Adds `weights * lower` to `totals`, and `weights * upper` to the checksum.
    #[inline(always)]
    pub fn add<const N: usize>(
        &mut self,
        s: impl Simd<N, Vector = V>,
        turn: usize,
        (weights, [lower, upper]): (V, [V; 2]),
        totals: V,
    ) -> V {
        self.0[turn % TURNS] = s.in_order(s.fused(weights, upper, self.0[turn % TURNS]));
        s.in_order(s.fused(weights, lower, totals))
    }

    /// In quanta, modulo 2^64.
    #[inline(always)]
    pub fn quanta<const N: usize>(self, s: impl Simd<N, Vector = V>) -> u64 {
        let [a, b, c, d] = self.0;
        quanta(s, s.add_integers(s.add_integers(a, b), s.add_integers(c, d)), TURNS)
    }
}

/// The sum of the lanes of `count` vectors near [`ROUNDER`], in quanta, given the sum of their bits.
#[inline(always)]
pub(in super::super) fn quanta<const N: usize, S: Simd<N>>(
    s: S,
    bits: S::Vector,
    count: usize,
) -> u64 {
    let offset = ROUNDER.to_bits().wrapping_mul((count * N) as u64);
    s.lanes(bits).into_iter().fold(offset.wrapping_neg(), u64::wrapping_add)
}

/// Values just below and just above these.
#[inline(always)]
pub(super) fn around<const N: usize, S: Simd<N>>(s: S, values: S::Vector) -> [S::Vector; 2] {
    let size = s.magnitude(values);
    [s.fused(size, s.splat(-SLACK), values), s.fused(size, s.splat(SLACK), values)]
}

/// The same in one vector, whose halves have the same values: the lower first.
#[inline(always)]
pub(super) fn around_in_halves<const N: usize, S: Simd<N>>(s: S, values: S::Vector) -> S::Vector {
    let mut slacks = [SLACK.to_bits(); N];
    slacks[..N / 2].fill((-SLACK).to_bits());
    // SAFETY: the array is a whole vector.
    s.fused(s.magnitude(values), unsafe { s.load(slacks.as_ptr()) }, values)
}

impl<const F: usize, const W: usize> Form<{ Kind::Sum as usize }, F, W> {
    /// Like [`Form::add_rows`]. Returns the checksum.
    #[inline(always)]
    pub(super) fn bracket_rows<const N: usize>(
        self,
        s: impl Simd<N>,
        folder: &mut Folder<'_>,
        number: usize,
        layers: &mut [Layer<'_>],
        end_y: usize,
    ) -> u64 {
        // With a constant number of rows, their loop is unrolled.
        match folder.widths[1] {
            height if height == W => {
                Self::bracket::<N, true>(s, folder, number, layers, [W, end_y])
            }
            height => Self::bracket::<N, false>(s, folder, number, layers, [height, end_y]),
        }
    }

    #[inline(always)]
    fn bracket<const N: usize, const IS_UNROLLED: bool>(
        s: impl Simd<N>,
        folder: &mut Folder<'_>,
        number: usize,
        layers: &mut [Layer<'_>],
        [height, end_y]: [usize; 2],
    ) -> u64 {
        let (first_value, along_y) =
            (folder.groups[number].first_value, ALONG_Z + folder.widths[0]);
        let ((target, rows), mut ahead) = (folder.ring.target(number), folder.ahead);
        let (mut checksum, vectors) = (Checksum::new(s), (W * F).div_ceil(N));
        for layer in layers.iter_mut().filter(|layer| layer.list.has_values[number]) {
            let (Layer { list, dz, plane, .. }, mut left) = (*layer, layer.list.places);
            while let [place, later @ ..] = left
                && place.y() < end_y
            {
                left = later;
                ahead.iter_mut().for_each(Ahead::advance);
                // SAFETY: the record has these words, and the ring has room for a spread at any place.
                unsafe {
                    let (record, y) = (list.record(*place), place.y());
                    let factors = Self::factors(s, record, first_value, place.x());
                    let along_z = s.repeat::<1>(record.add(ALONG_Z + dz));
                    let [lower, upper] = around(s, s.multiply(along_z, factors.values));
                    let mut ends = [[lower, upper]; W];
                    for (ends, &along_x) in ends.iter_mut().zip(&factors.along_x).take(vectors) {
                        *ends = [s.multiply(lower, along_x), s.multiply(upper, along_x)];
                    }
                    let first = target.lanes.add(plane + factors.first);
                    for (dy, &row) in rows.get_unchecked(y..y + height).iter().enumerate() {
                        let weight = s.repeat::<1>(record.add(along_y + dy));
                        for (n, &ends) in ends[..vectors].iter().enumerate() {
                            let lanes = first.add(row + n * N);
                            let turn = if IS_UNROLLED { dy * vectors + n } else { n };
                            s.store(lanes, checksum.add(s, turn, (weight, ends), s.load(lanes)));
                        }
                    }
                }
            }
            layer.added = list.places.len() - left.len();
        }
        folder.ahead = ahead;
        checksum.quanta(s)
    }
}
