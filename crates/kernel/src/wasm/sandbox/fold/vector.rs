//! Checks and folds eight values at once. The loops have no branch, so the compiler vectorises them.
//!
//! `PLAIN` promises that every field is a sum whose quantum is a power of two.

use std::array::from_fn;

use crate::Fold;
use crate::wasm::abi::Word;
use crate::wasm::abi::record::ABSENT;
use crate::wasm::lane::{LINE_LANES, SMALL, rank, round_small};

/// The fold of each lane in one vector of a row.
#[derive(Clone, Copy)]
pub(super) struct VectorFolds {
    /// All ones for a sum, and all ones for a `Min` or a `Max`.
    sums: [u64; LINE_LANES],
    extremes: [u64; LINE_LANES],
    /// All ones for an exact sum, which is not folded here.
    pub exact: [u64; LINE_LANES],
    /// The sign bit for a `Min`.
    signs: [u64; LINE_LANES],
    quanta: [f64; LINE_LANES],
    inverses: [f64; LINE_LANES],
}

pub(super) type Vector = [Word; LINE_LANES];

impl VectorFolds {
    /// The vectors of a row that starts at a cell. After these, the pattern repeats.
    pub fn pattern(folds: &[Fold]) -> Vec<VectorFolds> {
        let quantum = |fold| if let Fold::Sum(quantum) = fold { Some(quantum) } else { None };
        let vector = |index: usize| {
            let folds: [Fold; _] = from_fn(|n| folds[(index * LINE_LANES + n) % folds.len()]);
            let quanta = folds.map(|fold| quantum(fold).unwrap_or(1.0));
            VectorFolds {
                sums: folds.map(|fold| quantum(fold).map_or(0, |_| u64::MAX)),
                extremes: folds.map(|fold| all_ones_if(matches!(fold, Fold::Min | Fold::Max))),
                exact: folds.map(|fold| all_ones_if(fold == Fold::Exact)),
                signs: folds.map(|fold| u64::from(fold == Fold::Min) << 63),
                quanta,
                inverses: quanta.map(f64::recip),
            }
        };
        (0..folds.len()).map(vector).collect()
    }

    /// The same, but the lanes from `count` on ignore their values.
    #[inline(always)]
    pub fn first(mut self, count: usize) -> VectorFolds {
        for n in 0..LINE_LANES {
            self.sums[n] &= all_ones_if(n < count);
            self.extremes[n] &= all_ones_if(n < count);
            self.exact[n] &= all_ones_if(n < count);
        }
        self
    }

    /// The same, but the extremes that are absent from `values` ignore their values.
    #[inline(always)]
    pub fn given(mut self, values: Option<&Vector>) -> VectorFolds {
        let Some(values) = values else { return self };
        for (mask, &value) in self.extremes.iter_mut().zip(values) {
            *mask &= all_ones_if(u64::from_le_bytes(value) != ABSENT);
        }
        self
    }

    /// Makes a lane of `faults` negative if its value is not finite, or is a large addend.
    #[inline(always)]
    pub fn check<const PLAIN: bool>(&self, faults: &mut [i64; LINE_LANES], values: Vector) {
        for n in 0..LINE_LANES {
            let bits = u64::from_le_bytes(values[n]);
            // Half the limit covers the rounding of the inverse.
            let quanta = f64::from_bits(bits & self.sums[n]) * self.inverses[n];
            faults[n] |= reaches(quanta.to_bits(), SMALL / 2.0);
        }
        for n in 0..if PLAIN { 0 } else { LINE_LANES } {
            let bits = u64::from_le_bytes(values[n]);
            let given = bits & self.extremes[n];
            faults[n] |= reaches(given, f64::INFINITY);
        }
    }

    /// Folds values that have passed the check into lanes whose sums are not [large](is_large).
    /// Makes a lane of `large` negative if its sum has become large.
    #[inline(always)]
    pub fn fold<const PLAIN: bool>(
        &self,
        lanes: &mut [i64; LINE_LANES],
        large: &mut [i64; LINE_LANES],
        values: Vector,
    ) {
        let mut new = *lanes;
        for n in 0..LINE_LANES {
            let value = f64::from_bits(u64::from_le_bytes(values[n]) & self.sums[n]);
            let quanta = if PLAIN { value * self.inverses[n] } else { value / self.quanta[n] };
            new[n] = new[n].wrapping_add(round_small(quanta));
            large[n] |= (new[n] ^ new[n] << 1) & self.sums[n] as i64;
        }
        for n in 0..if PLAIN { 0 } else { LINE_LANES } {
            let bits = u64::from_le_bytes(values[n]);
            let candidate = rank(f64::from_bits(bits ^ self.signs[n])) as u64 & self.extremes[n];
            new[n] = (new[n] as u64).max(candidate) as i64;
        }
        *lanes = new;
    }
}

/// Whether a sum has reached 2^62, so that later addends must be checked for overflow.
pub(super) fn is_large(sum: i64) -> bool {
    sum ^ sum << 1 < 0
}

/// `(face * weight) * value` in each lane.
#[inline(always)]
pub(super) fn weigh(face: f64, weights: &Vector, values: &Vector) -> Vector {
    let mut products = [[0; 8]; LINE_LANES];
    for n in 0..LINE_LANES {
        let (weight, value) = (f64::from_le_bytes(weights[n]), f64::from_le_bytes(values[n]));
        products[n] = ((face * weight) * value).to_le_bytes();
    }
    products
}

#[inline(always)]
fn all_ones_if(condition: bool) -> u64 {
    u64::from(condition).wrapping_neg()
}

/// Negative if the float with these bits is a NaN, or has a magnitude of at least `limit`.
#[inline(always)]
pub(super) fn reaches(bits: u64, limit: f64) -> i64 {
    (limit.to_bits() - 1).wrapping_sub(bits << 1 >> 1) as i64
}
