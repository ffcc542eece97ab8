//! What the two floats of an exact sum cannot hold.
//!
//! A crowded cell often gets weights that differ in size by over 2^50, so a spill starts as a third
//! float. Only what that cannot hold goes to a long accumulator.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::exact::{SparseSum, two_sum};

/// Few lanes have a third float, so this many are tested together.
const SCANNED_LANES: usize = 32;

/// Indexed by the lane of a sum's `high` in the [ring](super::ring).
#[derive(Default)]
pub(super) struct Spills {
    /// Lanes past the end are zero.
    thirds: Vec<f64>,
    /// How many of those are not zero.
    count: usize,
    rests: BTreeMap<usize, SparseSum>,
}

impl Spills {
    pub fn clear(&mut self) {
        self.thirds.clear();
        self.rests.clear();
        self.count = 0;
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.count == 0 && self.rests.is_empty()
    }

    pub fn bytes(&self) -> usize {
        const REST_BYTES: usize = 128;
        size_of::<f64>() * self.thirds.capacity() + REST_BYTES * self.rests.len()
    }

    /// A value that is not finite is ignored, since the trigger's bounds then end the step.
    #[inline(always)]
    pub fn add(&mut self, lane: usize, bits: u64) {
        if bits << 1 != 0 {
            self.add_nonzero(lane, f64::from_bits(bits));
        }
    }

    #[cold]
    #[inline(never)]
    fn add_nonzero(&mut self, lane: usize, value: f64) {
        let (third, rest) = two_sum(self.take_third(lane), value);
        if third.is_finite() && rest.is_finite() {
            self.thirds.resize(self.thirds.len().max(lane + 1), 0.0);
            self.thirds[lane] = third;
            self.count += usize::from(third != 0.0);
            if rest != 0.0 {
                self.rests.entry(lane).or_default().add(rest);
            }
        }
    }

    #[inline(always)]
    fn take_third(&mut self, lane: usize) -> f64 {
        let third = self.thirds.get_mut(lane).map_or(0.0, std::mem::take);
        self.count -= usize::from(third != 0.0);
        third
    }

    /// Empties a lane, and returns floats that add up to it.
    pub fn take(&mut self, lane: usize) -> impl Iterator<Item = f64> + use<> {
        let rest = self.rests.remove(&lane).into_iter().flat_map(SparseSum::into_terms);
        rest.chain([self.take_third(lane)])
    }

    /// Empties some `lanes` into their `highs` and `lows`, so that one addition of those two gives the
    /// correctly rounded sum.
    #[inline(never)]
    pub fn round(&mut self, lanes: Range<usize>, highs: &mut [u64], lows: &mut [u64]) {
        let rests = Vec::from_iter(self.rests.extract_if(lanes.clone(), |_, _| true));
        for (lane, mut sum) in rests {
            let (high, low) = (&mut highs[lane - lanes.start], &mut lows[lane - lanes.start]);
            for part in [f64::from_bits(*high), f64::from_bits(*low), self.take_third(lane)] {
                sum.add(part);
            }
            (*high, *low) = (sum.round().to_bits(), 0);
        }
        let known = lanes.start.min(self.thirds.len())..lanes.end.min(self.thirds.len());
        for (number, thirds) in self.thirds[known].chunks_mut(SCANNED_LANES).enumerate() {
            if thirds.iter().fold(0, |any, third| any | third.to_bits()) == 0 {
                continue;
            }
            for (lane, third) in (number * SCANNED_LANES..).zip(thirds).filter(|it| *it.1 != 0.0) {
                let [high, low] = [highs[lane], lows[lane]].map(f64::from_bits);
                (highs[lane], lows[lane]) =
                    (sum_of_three(high, low, std::mem::take(third)).to_bits(), 0);
                self.count -= 1;
            }
        }
    }
}

/// The correctly rounded sum. (Boldo and Melquiond 2008, "Emulation of FMA and correctly rounded sums:
/// proved algorithms using rounding to odd".)
fn sum_of_three(a: f64, b: f64, c: f64) -> f64 {
    let (partial, first_error) = two_sum(b, c);
    let (sum, second_error) = two_sum(a, partial);
    let (error, lost) = two_sum(first_error, second_error);
    sum + match lost {
        _ if lost == 0.0 || error.to_bits() & 1 == 1 => error,
        ..0.0 => error.next_down(),
        _ => error.next_up(),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Few bits, at distances that make ties and break them.
    fn term() -> impl Strategy<Value = f64> {
        let exponent = prop::sample::select(&[0, -1, -52, -53, -54, -105, -106, -107, -200]);
        (-3..4, 0..2, exponent).prop_map(|(whole, last, exponent)| {
            libm::ldexp(f64::from(whole) + f64::from(last) * f64::EPSILON, exponent)
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn three_floats_are_rounded_as_their_exact_sum_is(a in term(), b in term(), c in term()) {
            let mut exact = SparseSum::default();
            [a, b, c].into_iter().for_each(|term| exact.add(term));
            prop_assert_eq!(sum_of_three(a, b, c).to_bits(), exact.round().to_bits());
        }
    }
}
