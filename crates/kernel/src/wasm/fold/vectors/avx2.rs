//! Vectors of half a cache line, for the many servers that have nothing wider.

use std::arch::x86_64::*;
use std::mem::transmute;
use std::ops::Range;

use super::operations::{Index, LINE_LANES, ROUNDER, Vectors};
use crate::wasm::abi::Word;

const N: usize = 4;

/// From `LINE_LANES - n` on, the mask that loads `n` words.
static STAIR: [[i64; LINE_LANES]; 2] = [[-1; LINE_LANES], [0; LINE_LANES]];

#[derive(Clone, Copy)]
pub struct Avx2(());

impl Avx2 {
    pub fn detect() -> Option<Avx2> {
        (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")).then_some(Avx2(()))
    }
}

impl Vectors<N> for Avx2 {
    type Floats = __m256d;
    type Mask = __m256d;
    type Table<'a> = [__m256i; 2];

    #[inline(always)]
    fn table(self, words: &[Word]) -> [__m256i; 2] {
        let masks = STAIR.as_flattened()[LINE_LANES.saturating_sub(words.len())..].as_ptr();
        let words = words.as_ptr().cast::<i64>();
        // SAFETY: `self` proves the instructions. A line of masks is left, and they cover no more
        // than the slice.
        unsafe {
            let (low, high) = (masks.cast(), masks.add(N).cast());
            let low = _mm256_maskload_epi64(words, _mm256_loadu_si256(low));
            [low, _mm256_maskload_epi64(words.wrapping_add(N), _mm256_loadu_si256(high))]
        }
    }

    /// There is no maximum of 64-bit integers, so it compares only their upper halves.
    #[inline(always)]
    fn bound<const TABLES: usize>(self, tables: [[__m256i; 2]; TABLES]) -> f64 {
        // SAFETY: `self` proves the instructions.
        unsafe {
            // From zero it would make a subnormal number, on which arithmetic is slow.
            let mut most = _mm256_set1_epi32((1e-90_f64.to_bits() >> 32) as i32);
            let size = _mm256_set1_epi32(i32::MAX);
            for [low, high] in tables {
                let (low, high) = (_mm256_castsi256_ps(low), _mm256_castsi256_ps(high));
                let uppers = _mm256_castps_si256(_mm256_shuffle_ps::<0b11_01_11_01>(low, high));
                most = _mm256_max_epi32(most, _mm256_and_si256(uppers, size));
            }
            let most =
                _mm_max_epi32(_mm256_castsi256_si128(most), _mm256_extracti128_si256::<1>(most));
            let most = _mm_max_epi32(most, _mm_shuffle_epi32::<0b01_00_11_10>(most));
            let most = _mm_max_epi32(most, _mm_shuffle_epi32::<0b10_11_00_01>(most));
            _mm_cvtsd_f64(_mm_castsi128_pd(_mm_or_si128(most, _mm_set1_epi64x(u32::MAX.into()))))
        }
    }

    #[inline(always)]
    fn pick(self, [low, high]: [__m256i; 2], indices: &[Index; N]) -> __m256d {
        // SAFETY: `self` proves the instructions, and `indices` is a whole vector.
        unsafe {
            let indices = _mm256_loadu_si256(indices.as_ptr().cast());
            _mm256_blendv_pd(
                _mm256_castsi256_pd(_mm256_permutevar8x32_epi32(low, indices)),
                _mm256_castsi256_pd(_mm256_permutevar8x32_epi32(high, indices)),
                _mm256_castsi256_pd(_mm256_slli_epi32::<28>(indices)),
            )
        }
    }

    #[inline(always)]
    fn multiply(self, a: __m256d, b: __m256d) -> __m256d {
        // SAFETY: `self` proves the instruction.
        unsafe { _mm256_mul_pd(a, b) }
    }

    #[inline(always)]
    fn splat(self, value: f64) -> __m256d {
        // SAFETY: `self` proves the instruction.
        unsafe { _mm256_set1_pd(value) }
    }

    #[inline(always)]
    fn load(self, values: &[f64; N]) -> __m256d {
        // SAFETY: `self` proves the instruction, and `values` is a whole vector.
        unsafe { _mm256_loadu_pd(values.as_ptr()) }
    }

    #[inline(always)]
    fn accumulate(self, lanes: &mut [i64; N], values: __m256d) {
        // SAFETY: `self` proves the instructions, and `lanes` is a whole vector.
        unsafe {
            let rounder = _mm256_set1_pd(ROUNDER);
            let rounded = _mm256_castpd_si256(_mm256_add_pd(values, rounder));
            let rounded = _mm256_sub_epi64(rounded, _mm256_castpd_si256(rounder));
            let sums = _mm256_add_epi64(_mm256_loadu_si256(lanes.as_ptr().cast()), rounded);
            _mm256_storeu_si256(lanes.as_mut_ptr().cast(), sums);
        }
    }

    #[inline(always)]
    fn mask(self, indices: &[Index; N], range: Range<Index>) -> __m256d {
        // SAFETY: `self` proves the instructions, and `indices` is a whole vector.
        unsafe {
            let indices = _mm256_loadu_si256(indices.as_ptr().cast());
            let too_low = _mm256_cmpgt_epi64(_mm256_set1_epi64x(range.start.0), indices);
            let below_end = _mm256_cmpgt_epi64(_mm256_set1_epi64x(range.end.0), indices);
            _mm256_castsi256_pd(_mm256_andnot_si256(too_low, below_end))
        }
    }

    #[inline(always)]
    fn multiply_where(self, mask: __m256d, words: &[Word; N], by: __m256d) -> __m256d {
        // SAFETY: `self` proves the instructions, and `words` is a whole vector.
        unsafe { _mm256_mul_pd(_mm256_and_pd(mask, _mm256_loadu_pd(words.as_ptr().cast())), by) }
    }

    #[inline(always)]
    fn add_squares(self, sums: __m256d, values: __m256d) -> __m256d {
        // SAFETY: `self` proves the instruction.
        unsafe { _mm256_fmadd_pd(values, values, sums) }
    }

    #[inline(always)]
    fn total<const VECTORS: usize>(self, vectors: [__m256d; VECTORS]) -> f64 {
        // SAFETY: `self` proves the instructions, and any four lanes are four floats.
        unsafe {
            let mut sums = _mm256_setzero_pd();
            for vector in vectors {
                sums = _mm256_add_pd(sums, vector);
            }
            let [a, b, c, d] = transmute::<__m256d, [f64; N]>(sums);
            (a + c) + (b + d)
        }
    }
}
