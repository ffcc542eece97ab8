//! Exact sums over the observations whose nearest cell is in the region.

use super::error::FoldError;
use super::lanes::quanta;
use super::vectors::{LINE_LANES, Vectors, is_power_of_two};
use crate::Statistic;
use crate::wasm::abi::Word;

/// This many values below 2^51 cannot overflow an i64.
const MAX_RECENT: usize = 1 << 11;

pub(super) struct Statistics {
    quanta: Vec<f64>,
    /// Their inverses and then zeros, if they are powers of two and fit a cache line.
    scales: Option<[f64; LINE_LANES]>,
    /// Each statistic is the sum of its two parts.
    earlier: Vec<i128>,
    recent: [i64; LINE_LANES],
    recent_count: usize,
}

impl Statistics {
    pub fn new(declared: &[Statistic]) -> Statistics {
        let quanta = Vec::from_iter(declared.iter().map(|statistic| statistic.quantum));
        let quick = quanta.len() <= LINE_LANES && quanta.iter().copied().all(is_power_of_two);
        let scales = std::array::from_fn(|n| quanta.get(n).map_or(0.0, |quantum| 1.0 / quantum));
        let (earlier, recent) = (vec![0; quanta.len()], [0; LINE_LANES]);
        Statistics { quanta, scales: quick.then_some(scales), earlier, recent, recent_count: 0 }
    }

    pub fn clear(&mut self) {
        self.carry();
        self.earlier.fill(0);
    }

    /// A refusal fails the step, so it does not matter that some of the values were added.
    #[inline(always)]
    pub fn add<const N: usize>(
        &mut self,
        v: impl Vectors<N>,
        values: &[Word],
    ) -> Result<(), FoldError> {
        let Some(scales) = &self.scales else { return self.add_from(0, values) };
        for (index, scales) in scales.as_chunks().0.iter().enumerate() {
            let scaled = v.multiply(v.part(v.table(values), index), v.load(scales));
            if !v.are_small(scaled) {
                self.add_from(index * N, values)?;
                break;
            }
            v.accumulate(&mut self.recent.as_chunks_mut().0[index], scaled);
            if values.len() <= (index + 1) * N {
                break;
            }
        }
        self.recent_count += 1;
        if self.recent_count == MAX_RECENT {
            self.carry();
        }
        Ok(())
    }

    /// The careful way, for the values from `first` on.
    #[inline(never)]
    pub fn add_from(&mut self, first: usize, values: &[Word]) -> Result<(), FoldError> {
        for (index, &word) in values.iter().enumerate().skip(first) {
            let value = f64::from_le_bytes(word);
            let addend =
                quanta(value / self.quanta[index]).ok_or(FoldError::Statistic(index, value));
            self.earlier[index] += i128::from(addend?);
        }
        Ok(())
    }

    #[cold]
    fn carry(&mut self) {
        self.earlier = self.sums().collect();
        (self.recent, self.recent_count) = ([0; LINE_LANES], 0);
    }

    /// In quanta.
    pub fn sums(&self) -> impl Iterator<Item = i128> {
        let recent = self.recent.into_iter().chain(std::iter::repeat(0));
        self.earlier.iter().zip(recent).map(|(earlier, recent)| earlier + i128::from(recent))
    }
}
