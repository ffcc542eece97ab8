//! Folds eight values into eight lanes at once. The loops have no branch, so the compiler
//! vectorises them.

use std::array::from_fn;

use crate::Fold;
use crate::wasm::abi::Word;
use crate::wasm::abi::record::ABSENT;
use crate::wasm::lane::{LINE_LANES, SMALL, rank, round_small};

/// The fold of each lane in one vector of a row.
pub(super) struct VectorFolds {
    /// All ones for a sum, and zero for a `Min` or a `Max`.
    sums: [u64; LINE_LANES],
    /// The sign bit for a `Min`.
    signs: [u64; LINE_LANES],
    quanta: [f64; LINE_LANES],
    inverses: [f64; LINE_LANES],
}

/// Element `n` is all ones in its first `n` lanes.
static MASKS: [[u64; LINE_LANES]; LINE_LANES + 1] = {
    let (mut masks, mut index) = ([[0; LINE_LANES]; LINE_LANES + 1], 0);
    while index < LINE_LANES * (LINE_LANES + 1) {
        let (count, lane) = (index / LINE_LANES, index % LINE_LANES);
        masks[count][lane] = if lane < count { u64::MAX } else { 0 };
        index += 1;
    }
    masks
};

impl VectorFolds {
    /// The vectors of a row that starts at a cell. After these, the pattern repeats.
    pub fn pattern(folds: &[Fold]) -> Vec<VectorFolds> {
        let quantum = |fold| if let Fold::Sum(quantum) = fold { Some(quantum) } else { None };
        let vector = |index: usize| {
            let folds: [Fold; _] = from_fn(|n| folds[(index * LINE_LANES + n) % folds.len()]);
            let quanta = folds.map(|fold| quantum(fold).unwrap_or(1.0));
            VectorFolds {
                sums: folds.map(|fold| quantum(fold).map_or(0, |_| u64::MAX)),
                signs: folds.map(|fold| u64::from(fold == Fold::Min) << 63),
                quanta,
                inverses: quanta.map(f64::recip),
            }
        };
        (0..folds.len()).map(vector).collect()
    }

    /// Folds the first `count` values. If one is large or not finite, or if a sum would overflow,
    /// it changes nothing and returns false.
    ///
    /// `PLAIN` promises that every field is a sum whose quantum is a power of two.
    #[inline(always)]
    pub fn fold<const PLAIN: bool>(
        &self,
        lanes: &mut [i64; LINE_LANES],
        values: &[Word; LINE_LANES],
        count: usize,
    ) -> bool {
        let (mask, old) = (&MASKS[count.min(LINE_LANES)], *lanes);
        // Only the sign bit of `faults` has a meaning.
        let (mut new, mut faults) = ([0; LINE_LANES], [0; LINE_LANES]);
        for n in 0..LINE_LANES {
            let is_sum = if PLAIN { mask[n] } else { mask[n] & self.sums[n] };
            let value = f64::from_bits(u64::from_le_bytes(values[n]) & is_sum);
            let scaled = if PLAIN { value * self.inverses[n] } else { value / self.quanta[n] };
            let addend = round_small(scaled);
            new[n] = old[n].wrapping_add(addend);
            faults[n] = reaches(scaled.to_bits(), SMALL) | (old[n] ^ new[n]) & (addend ^ new[n]);
        }
        for n in 0..if PLAIN { 0 } else { LINE_LANES } {
            let bits = u64::from_le_bytes(values[n]);
            let is_given = mask[n] & !self.sums[n] & u64::from(bits != ABSENT).wrapping_neg();
            let candidate = rank(f64::from_bits(bits ^ self.signs[n])) as u64 & is_given;
            new[n] = (new[n] as u64).max(candidate) as i64;
            faults[n] |= reaches(bits & is_given, f64::INFINITY);
        }
        let is_folded = faults.iter().fold(0, |all, bits| all | bits) >= 0;
        if is_folded {
            *lanes = new;
        }
        is_folded
    }
}

/// Negative if the float with these bits is a NaN, or has a magnitude of at least `limit`.
#[inline(always)]
fn reaches(bits: u64, limit: f64) -> i64 {
    (limit.to_bits() - 1).wrapping_sub(bits << 1 >> 1) as i64
}
