//! Aligned arrays of lanes.

use super::simd::Simd;
use crate::wasm::lane::LINE_LANES;

/// The items that are computed together. With 64, a trigger's columns and the totals that it adds
/// to would not fit the first-level cache.
pub(super) const LANES: usize = 32;

/// One cache line.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub(super) struct Line([u64; LINE_LANES]);

impl Line {
    pub const ZEROS: Line = Line([0; _]);
}

/// One value of each item.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub(super) struct Column(pub [u64; LANES]);

impl Column {
    pub const ZEROS: Column = Column([0; LANES]);

    #[inline(always)]
    pub fn float(&self, lane: usize) -> f64 {
        f64::from_bits(self.0[lane])
    }

    /// The `index`th vector.
    #[inline(always)]
    pub fn get<const N: usize, S: Simd<N>>(&self, s: S, index: usize) -> S::Vector {
        // SAFETY: the chunk is a whole vector.
        unsafe { s.load(self.0.as_chunks::<N>().0[index].as_ptr()) }
    }

    #[inline(always)]
    pub fn set<const N: usize, S: Simd<N>>(&mut self, s: S, index: usize, vector: S::Vector) {
        // SAFETY: the chunk is a whole vector.
        unsafe { s.store(self.0.as_chunks_mut::<N>().0[index].as_mut_ptr(), vector) }
    }
}

/// The addresses of some columns, which may repeat.
#[inline(always)]
pub(super) fn addresses<const COUNT: usize>(
    columns: &mut [Column],
    numbers: &[usize; COUNT],
) -> [*mut u64; COUNT] {
    let mut found = [columns.as_mut_ptr().cast::<u64>(); COUNT];
    for n in 0..COUNT {
        assert!(numbers[n] < columns.len());
        found[n] = found[n].wrapping_add(numbers[n] * LANES);
    }
    found
}
