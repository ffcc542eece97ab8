//! The hot loop for a box, in a model with a `Min`, a `Max` or a quantum that is no power of two.
//!
//! Every lane is folded both as a sum and as an extreme, with an addend that does nothing for the
//! one that it is not. That leaves no branch, so the compiler can vectorise it.

use std::array::from_fn;

use stratus_grid::Margin;

use super::groups::vector_at;
use super::sums::{Footprint, MAX_ROW_LANES, Target};
use super::vectors::{LINE_LANES, SMALL, is_power_of_two, rank, round_small};
use crate::Fold;
use crate::wasm::abi::Word;
use crate::wasm::abi::record::{ABSENT, BOX_PADDING_WORDS};

/// What the lanes of one vector of a row stand for.
#[derive(Clone, Copy)]
struct Meaning {
    /// All ones in the lanes of each kind.
    sums: [u64; LINE_LANES],
    extremes: [u64; LINE_LANES],
    /// The sign bit, in a `Min`'s lanes.
    signs: [u64; LINE_LANES],
    quanta: [f64; LINE_LANES],
    inverses: [f64; LINE_LANES],
}

pub(super) struct MixedBoxes {
    fields: usize,
    /// The cells within reach along each axis.
    widths: [usize; 3],
    row: Vec<Meaning>,
    /// Whether some quantum is no power of two.
    divides: bool,
}

impl MixedBoxes {
    /// `None` if a row is too long.
    pub fn new(folds: &[Fold], reach: Margin) -> Option<MixedBoxes> {
        let (fields, widths) = (folds.len(), reach.map(|cells| 2 * cells as usize + 1));
        if !(1..=MAX_ROW_LANES).contains(&(fields * widths[2])) {
            return None;
        }
        let quantum = |fold| if let Fold::Sum(quantum) = fold { Some(quantum) } else { None };
        let row = (0..fields * widths[2]).step_by(LINE_LANES).map(|first| {
            let folds: [Fold; LINE_LANES] = from_fn(|n| folds[(first + n) % fields]);
            let sums = folds.map(|fold| quantum(fold).map_or(0, |_| u64::MAX));
            let signs = folds.map(|fold| u64::from(fold == Fold::Min) << 63);
            let quanta = folds.map(|fold| quantum(fold).unwrap_or(1.0));
            let (extremes, inverses) = (sums.map(|mask| !mask), quanta.map(f64::recip));
            Meaning { sums, extremes, signs, quanta, inverses }
        });
        let divides = !folds.iter().copied().filter_map(quantum).all(is_power_of_two);
        Some(MixedBoxes { fields, widths, row: row.collect(), divides })
    }

    /// Adds the part of a box that lies in the region, or returns false and changes nothing.
    #[inline(always)]
    pub fn add(&self, target: &mut Target<'_>, footprint: &Footprint, words: &[Word]) -> bool {
        let Footprint { kept: [planes, rows, cells], first, .. } = footprint;
        let (used, row_words) = (cells.len() * self.fields, self.widths[2] * self.fields);
        let words =
            &words[BOX_PADDING_WORDS + rows.start * row_words + cells.start * self.fields..];
        let vector = |z: usize, y: usize, lane: usize| -> &[Word; LINE_LANES] {
            let words = &words[(z * self.widths[1] + y) * row_words + lane..];
            words.first_chunk().expect("a box is padded")
        };
        let vectors = || (0..used).step_by(LINE_LANES).zip(&self.row);

        let mut found = [[0; LINE_LANES]; 2];
        for (lane, meaning) in vectors() {
            let meaning = meaning.first(used - lane);
            for z in planes.clone() {
                for y in 0..rows.len() {
                    meaning.measure(&mut found, vector(z, y, lane));
                }
            }
        }
        let [sizes, faults] = found;
        // The margin covers the rounding of the inverse, and of each addend.
        let bound = f64::from_bits(sizes.into_iter().fold(0, i64::max) as u64) * 1.001 + 1.0;
        if faults.into_iter().fold(0, |all, bits| all | bits) < 0
            || !(bound < SMALL && bound < *target.headroom)
        {
            return false;
        }
        *target.headroom -= bound;

        let corner = first[1] * target.row_lanes + first[2] * self.fields;
        for (lane, meaning) in vectors() {
            let meaning = meaning.first(used - lane);
            for (z, plane) in planes.clone().zip(&target.planes[first[0]..]) {
                for y in 0..rows.len() {
                    let totals =
                        vector_at(target.ring, plane + corner + y * target.row_lanes + lane);
                    match self.divides {
                        true => meaning.fold::<true>(totals, vector(z, y, lane)),
                        false => meaning.fold::<false>(totals, vector(z, y, lane)),
                    }
                }
            }
        }
        true
    }
}

impl Meaning {
    /// With only its first `lanes`. The others are of neither kind, whatever their words hold.
    #[inline(always)]
    fn first(mut self, lanes: usize) -> Meaning {
        for n in 0..LINE_LANES {
            let kept = all_ones_if(n < lanes);
            (self.sums[n], self.extremes[n]) = (self.sums[n] & kept, self.extremes[n] & kept);
        }
        self
    }

    /// Raises `sizes` to the bits of each sum's size in quanta, and sets the sign bit of `faults`
    /// for an extreme that is neither finite nor absent.
    #[inline(always)]
    fn measure(&self, [sizes, faults]: &mut [[i64; LINE_LANES]; 2], words: &[Word; LINE_LANES]) {
        let bits = words.map(u64::from_le_bytes);
        for n in 0..LINE_LANES {
            let size = (f64::from_bits(bits[n] & self.sums[n]) * self.inverses[n]).abs();
            sizes[n] = sizes[n].max(size.to_bits() as i64);
        }
        for n in 0..LINE_LANES {
            let given = if bits[n] == ABSENT { 0 } else { bits[n] & self.extremes[n] };
            // Only an exponent that is all ones carries into the sign.
            faults[n] |= ((given & f64::INFINITY.to_bits()) + (1 << 52)) as i64;
        }
    }

    #[inline(always)]
    fn fold<const DIVIDES: bool>(
        &self,
        totals: &mut [i64; LINE_LANES],
        words: &[Word; LINE_LANES],
    ) {
        let (words, mut lanes) = (*words, *totals);
        for n in 0..LINE_LANES {
            let bits = u64::from_le_bytes(words[n]);
            let value = f64::from_bits(bits & self.sums[n]);
            let scaled = if DIVIDES { value / self.quanta[n] } else { value * self.inverses[n] };
            let is_given = self.extremes[n] & all_ones_if(bits != ABSENT);
            let rival = rank(f64::from_bits(bits ^ self.signs[n])) as u64 & is_given;
            lanes[n] = (lanes[n].wrapping_add(round_small(scaled)) as u64).max(rival) as i64;
        }
        *totals = lanes;
    }
}

#[inline(always)]
fn all_ones_if(condition: bool) -> u64 {
    u64::from(condition).wrapping_neg()
}
