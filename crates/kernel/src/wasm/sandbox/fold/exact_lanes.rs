//! The totals of exact sums, indexed as the other [lanes](super::lanes) are.
//!
//! A total is `high + low + spill`. Adding a value to `high` leaves a rounding error, which Knuth's
//! TwoSum finds and which is added to `low` in the same way. What that leaves goes to `spill`, a
//! long accumulator. Only values that differ in size by about 2^50 need one, so most additions take
//! a dozen vector instructions. The three parts depend on the order of the values, and their sum
//! does not. (Collange et al. 2015, "Numerical reproducibility for the parallel reduction".)

use std::ops::Range;

use super::vector::Vector;
use crate::exact::{SparseSum, two_sum};
use crate::wasm::lane::LINE_LANES;

/// Larger values go straight to the spill, so `high` never overflows.
pub(super) const MAX_PAIRED: f64 = 1e270;

#[derive(Default)]
pub(super) struct ExactLanes {
    /// Every lane is zero between steps.
    high: Vec<f64>,
    low: Vec<f64>,
    /// Empty until some lane spills.
    spills: Vec<Option<Box<SparseSum>>>,
    spill_bytes: usize,
}

impl ExactLanes {
    pub fn bytes(&self) -> usize {
        2 * size_of_val(&*self.high) + size_of_val(&*self.spills) + self.spill_bytes
    }

    pub fn reserve(&mut self, lanes: usize) {
        if self.high.len() < lanes {
            *self = ExactLanes { high: vec![0.0; lanes], low: vec![0.0; lanes], ..<_>::default() };
        }
    }

    /// Adds the values whose `mask` is all ones to the lanes from `first` on. They must be smaller
    /// than [`MAX_PAIRED`].
    #[inline(always)]
    pub fn add_vector(&mut self, first: usize, mask: &[u64; LINE_LANES], values: Vector) {
        let high: &mut [f64; LINE_LANES] = self.high[first..].first_chunk_mut().expect("padded");
        let low: &mut [f64; LINE_LANES] = self.low[first..].first_chunk_mut().expect("padded");
        let (mut highs, mut lows, mut rests) = (*high, *low, [0.0; LINE_LANES]);
        for n in 0..LINE_LANES {
            let value = f64::from_bits(u64::from_le_bytes(values[n]) & mask[n]);
            let error;
            (highs[n], error) = two_sum(highs[n], value);
            (lows[n], rests[n]) = two_sum(lows[n], error);
        }
        (*high, *low) = (highs, lows);
        if rests.iter().fold(0, |all, rest| all | rest.to_bits()) << 1 != 0 {
            self.spill(first, rests);
        }
    }

    /// The same for any values. If one is not finite, returns its place in the vector, and the value.
    #[inline(never)]
    pub fn add_each(
        &mut self,
        first: usize,
        mask: [u64; LINE_LANES],
        values: Vector,
    ) -> Result<(), (usize, f64)> {
        (0..LINE_LANES).filter(|&n| mask[n] != 0).try_for_each(|n| {
            let value = f64::from_le_bytes(values[n]);
            self.add(first + n, value).ok_or((n, value))
        })
    }

    /// Adds values to lanes that are `step` apart. Returns the first that is not finite.
    #[inline(always)]
    pub fn add_spaced(
        &mut self,
        mut lane: usize,
        step: usize,
        values: impl Iterator<Item = f64>,
    ) -> Result<(), f64> {
        for value in values {
            self.add(lane, value).ok_or(value)?;
            lane += step;
        }
        Ok(())
    }

    /// Adds one value, unless it is not finite.
    #[inline(always)]
    pub fn add(&mut self, lane: usize, value: f64) -> Option<()> {
        if value.is_nan() || value.abs() >= MAX_PAIRED {
            return value.is_finite().then(|| self.spill(lane, [value]));
        }
        let (high, error) = two_sum(self.high[lane], value);
        let (low, rest) = two_sum(self.low[lane], error);
        (self.high[lane], self.low[lane]) = (high, low);
        if rest != 0.0 {
            self.spill(lane, [rest]);
        }
        Some(())
    }

    #[inline(never)]
    fn spill<const N: usize>(&mut self, first: usize, rests: [f64; N]) {
        self.spills.resize_with(self.high.len(), || None);
        for (n, rest) in rests.into_iter().enumerate().filter(|&(_, rest)| rest != 0.0) {
            let spill = &mut self.spills[first + n];
            self.spill_bytes -= spill.as_deref().map_or(0, SparseSum::bytes);
            let spill = spill.get_or_insert_default();
            spill.add(rest);
            self.spill_bytes += spill.bytes();
        }
    }

    fn take_spill(&mut self, lane: usize) -> Option<Box<SparseSum>> {
        let spill = self.spills.get_mut(lane)?.take()?;
        self.spill_bytes -= spill.bytes();
        Some(spill)
    }

    /// Rounds the lanes that have spilled, which then take no more values. Returns the first whose
    /// total is too large for a float.
    pub fn complete(&mut self, lanes: Range<usize>) -> Result<(), usize> {
        for lane in if self.spill_bytes > 0 { lanes } else { 0..0 } {
            let Some(mut sum) = self.take_spill(lane) else { continue };
            sum.add(self.high[lane]);
            sum.add(std::mem::take(&mut self.low[lane]));
            self.high[lane] = Some(sum.round()).filter(|it| it.is_finite()).ok_or(lane)?;
        }
        Ok(())
    }

    /// Empties the completed `lanes`, and returns their totals. One addition rounds correctly.
    #[inline(always)]
    pub fn take(&mut self, lanes: Range<usize>) -> impl Iterator<Item = f64> {
        let parts = self.high[lanes.clone()].iter_mut().zip(&mut self.low[lanes]);
        parts.map(|(high, low)| std::mem::take(high) + std::mem::take(low))
    }

    /// Empties a lane. Returns a float, and any further floats that its total needs.
    pub fn take_terms(&mut self, lane: usize) -> (f64, impl Iterator<Item = f64> + use<>) {
        let low = Some(std::mem::take(&mut self.low[lane])).filter(|&low| low != 0.0);
        let spilled = self.take_spill(lane).into_iter().flat_map(|sum| sum.into_terms());
        (std::mem::take(&mut self.high[lane]), low.into_iter().chain(spilled))
    }
}
