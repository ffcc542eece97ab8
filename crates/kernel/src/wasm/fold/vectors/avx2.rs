//! Vectors of half a cache line, for the many servers that have nothing wider.

use std::arch::x86_64::*;
use std::mem::transmute;
use std::ops::Range;

use super::operations::{Divisor, Index, LINE_LANES, ROUNDER, SMALL, Vectors};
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
    fn larger(self, most: __m256d, values: __m256d) -> __m256d {
        // SAFETY: `self` proves the instructions.
        unsafe {
            let sizes = _mm256_castpd_si256(_mm256_andnot_pd(_mm256_set1_pd(-0.0), values));
            _mm256_castsi256_pd(_mm256_max_epi32(_mm256_castpd_si256(most), sizes))
        }
    }

    #[inline(always)]
    fn largest(self, most: __m256d) -> f64 {
        // SAFETY: `self` proves the instructions.
        unsafe {
            let most = _mm256_castpd_si256(most);
            let most =
                _mm_max_epi32(_mm256_castsi256_si128(most), _mm256_extracti128_si256::<1>(most));
            let most = _mm_max_epi32(most, _mm_shuffle_epi32::<0b01_00_11_10>(most));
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

    #[inline(always)]
    fn load_words(self, words: &[Word; N]) -> __m256d {
        // SAFETY: `self` proves the instruction, and `words` is a whole vector.
        unsafe { _mm256_loadu_pd(words.as_ptr().cast()) }
    }

    #[inline(always)]
    fn parts(self, _: usize) -> usize {
        2
    }

    #[inline(always)]
    fn part(self, table: [__m256i; 2], index: usize) -> __m256d {
        // SAFETY: `self` proves the instruction.
        unsafe { _mm256_castsi256_pd(table[index]) }
    }

    #[inline(always)]
    fn larger_in(self, most: __m256d, table: [__m256i; 2]) -> __m256d {
        self.larger(self.larger(most, self.part(table, 0)), self.part(table, 1))
    }

    #[inline(always)]
    fn store(self, words: &mut [Word; N], values: __m256d) {
        // SAFETY: `self` proves the instruction, and `words` is a whole vector.
        unsafe { _mm256_storeu_pd(words.as_mut_ptr().cast(), values) }
    }

    #[inline(always)]
    fn add(self, a: __m256d, b: __m256d) -> __m256d {
        // SAFETY: `self` proves the instruction.
        unsafe { _mm256_add_pd(a, b) }
    }

    #[inline(always)]
    fn subtract(self, a: __m256d, b: __m256d) -> __m256d {
        // SAFETY: `self` proves the instruction.
        unsafe { _mm256_sub_pd(a, b) }
    }

    #[inline(always)]
    fn add_bits(self, a: __m256d, b: __m256d) -> __m256d {
        // SAFETY: `self` proves the instructions.
        unsafe {
            _mm256_castsi256_pd(_mm256_add_epi64(_mm256_castpd_si256(a), _mm256_castpd_si256(b)))
        }
    }

    #[inline(always)]
    fn subtract_bits(self, a: __m256d, b: __m256d) -> __m256d {
        // SAFETY: `self` proves the instructions.
        unsafe {
            _mm256_castsi256_pd(_mm256_sub_epi64(_mm256_castpd_si256(a), _mm256_castpd_si256(b)))
        }
    }

    #[inline(always)]
    fn divide(self, values: __m256d, by: Divisor) -> __m256d {
        // SAFETY: `self` proves the instructions.
        unsafe {
            let (inverse, rest) = (self.splat(by.inverse), self.splat(by.inverse_rest));
            let near = _mm256_fmadd_pd(values, inverse, _mm256_mul_pd(values, rest));
            _mm256_fmadd_pd(_mm256_fnmadd_pd(near, self.splat(by.quantum), values), inverse, near)
        }
    }

    /// Of two equal numbers it keeps the bits that both have, which decides between zeros.
    #[inline(always)]
    fn greater(self, a: __m256d, b: __m256d) -> __m256d {
        // SAFETY: `self` proves the instructions.
        unsafe {
            _mm256_and_pd(_mm256_max_pd(b, a), _mm256_or_pd(b, _mm256_cmp_pd::<_CMP_NEQ_UQ>(a, b)))
        }
    }

    #[inline(always)]
    fn are_small(self, values: __m256d) -> bool {
        // SAFETY: `self` proves the instructions.
        unsafe {
            let sizes = _mm256_andnot_pd(self.splat(-0.0), values);
            _mm256_movemask_pd(_mm256_cmp_pd::<_CMP_NLT_UQ>(sizes, self.splat(SMALL))) == 0
        }
    }

    #[inline(always)]
    fn transpose(self, [a, b, c, d]: [__m256d; N]) -> [__m256d; N] {
        // SAFETY: `self` proves the instructions.
        unsafe {
            let (even_ab, odd_ab) = (_mm256_unpacklo_pd(a, b), _mm256_unpackhi_pd(a, b));
            let (even_cd, odd_cd) = (_mm256_unpacklo_pd(c, d), _mm256_unpackhi_pd(c, d));
            [
                _mm256_permute2f128_pd::<0x20>(even_ab, even_cd),
                _mm256_permute2f128_pd::<0x20>(odd_ab, odd_cd),
                _mm256_permute2f128_pd::<0x31>(even_ab, even_cd),
                _mm256_permute2f128_pd::<0x31>(odd_ab, odd_cd),
            ]
        }
    }

    #[inline(always)]
    fn accumulate_bits(self, lanes: &mut [i64; N], values: __m256d) {
        // SAFETY: `self` proves the instructions, and `lanes` is a whole vector.
        unsafe {
            let sums = self.add_bits(_mm256_loadu_pd(lanes.as_ptr().cast()), values);
            _mm256_storeu_pd(lanes.as_mut_ptr().cast(), sums);
        }
    }

    /// It can compare only signed integers, so it does that with the top bits flipped.
    #[inline(always)]
    fn merge(self, lanes: &mut [i64; N], totals: __m256d, extremes: &[i64; N]) {
        // SAFETY: `self` proves the instructions, and both arrays are whole vectors.
        unsafe {
            let (zero, top) = (_mm256_setzero_si256(), _mm256_set1_epi64x(i64::MIN));
            let bits = _mm256_castpd_si256(self.add_bits(totals, self.splat(f64::NEG_INFINITY)));
            let rival =
                _mm256_xor_si256(bits, _mm256_srli_epi64::<1>(_mm256_cmpgt_epi64(zero, bits)));
            let (before, totals) =
                (_mm256_loadu_si256(lanes.as_ptr().cast()), _mm256_castpd_si256(totals));
            let extremes = _mm256_loadu_si256(extremes.as_ptr().cast());
            let given = _mm256_andnot_si256(_mm256_cmpeq_epi64(totals, zero), extremes);
            let wins =
                _mm256_and_si256(given, _mm256_cmpgt_epi64(rival, _mm256_xor_si256(before, top)));
            let sums = _mm256_add_epi64(before, _mm256_andnot_si256(extremes, totals));
            let after = _mm256_blendv_epi8(sums, _mm256_xor_si256(rival, top), wins);
            _mm256_storeu_si256(lanes.as_mut_ptr().cast(), after);
        }
    }
}
