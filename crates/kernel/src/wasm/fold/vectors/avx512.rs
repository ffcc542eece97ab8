//! Vectors of a whole cache line, which round in one instruction.

use std::arch::x86_64::*;
use std::ops::Range;

use super::operations::{Divisor, Index, SMALL, Vectors};
use crate::wasm::abi::Word;

const N: usize = 8;

#[derive(Clone, Copy)]
pub struct Avx512(());

impl Avx512 {
    pub fn detect() -> Option<Avx512> {
        let found = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("bmi2");
        found.then_some(Avx512(()))
    }
}

impl Vectors<N> for Avx512 {
    type Floats = __m512d;
    type Mask = __mmask8;
    type Table<'a> = __m512i;

    #[inline(always)]
    fn table(self, words: &[Word]) -> __m512i {
        // SAFETY: `self` proves the instructions, and the mask covers no more than the slice.
        unsafe {
            let mask = _bzhi_u32(u32::MAX, words.len() as u32) as u8;
            _mm512_maskz_loadu_epi64(mask, words.as_ptr().cast())
        }
    }

    #[inline(always)]
    fn larger(self, most: __m512d, values: __m512d) -> __m512d {
        // SAFETY: `self` proves the instructions.
        unsafe {
            let sizes = _mm512_castpd_si512(_mm512_abs_pd(values));
            _mm512_castsi512_pd(_mm512_max_epu64(_mm512_castpd_si512(most), sizes))
        }
    }

    #[inline(always)]
    fn largest(self, most: __m512d) -> f64 {
        // SAFETY: `self` proves the instructions.
        unsafe { f64::from_bits(_mm512_reduce_max_epu64(_mm512_castpd_si512(most))) }
    }

    #[inline(always)]
    fn pick(self, table: __m512i, indices: &[Index; N]) -> __m512d {
        // SAFETY: `self` proves the instructions, and `indices` is a whole vector.
        unsafe {
            let indices = _mm512_loadu_epi32(indices.as_ptr().cast());
            _mm512_castsi512_pd(_mm512_permutexvar_epi32(indices, table))
        }
    }

    #[inline(always)]
    fn multiply(self, a: __m512d, b: __m512d) -> __m512d {
        // SAFETY: `self` proves the instruction.
        unsafe { _mm512_mul_pd(a, b) }
    }

    #[inline(always)]
    fn splat(self, value: f64) -> __m512d {
        // SAFETY: `self` proves the instruction.
        unsafe { _mm512_set1_pd(value) }
    }

    #[inline(always)]
    fn load(self, values: &[f64; N]) -> __m512d {
        // SAFETY: `self` proves the instruction, and `values` is a whole vector.
        unsafe { _mm512_loadu_pd(values.as_ptr()) }
    }

    #[inline(always)]
    fn accumulate(self, lanes: &mut [i64; N], values: __m512d) {
        // SAFETY: `self` proves the instructions, and `lanes` is a whole vector.
        unsafe {
            let before = _mm512_loadu_epi64(lanes.as_ptr());
            let sums = _mm512_add_epi64(before, _mm512_cvtpd_epi64(values));
            _mm512_storeu_epi64(lanes.as_mut_ptr(), sums);
        }
    }

    #[inline(always)]
    fn mask(self, indices: &[Index; N], range: Range<Index>) -> __mmask8 {
        // SAFETY: `self` proves the instructions, and `indices` is a whole vector.
        unsafe {
            let indices = _mm512_loadu_epi64(indices.as_ptr().cast());
            let from = _mm512_cmpge_epi64_mask(indices, _mm512_set1_epi64(range.start.0));
            _mm512_mask_cmplt_epi64_mask(from, indices, _mm512_set1_epi64(range.end.0))
        }
    }

    #[inline(always)]
    fn multiply_where(self, mask: __mmask8, words: &[Word; N], by: __m512d) -> __m512d {
        // SAFETY: `self` proves the instructions, and `words` is a whole vector.
        unsafe { _mm512_maskz_mul_pd(mask, _mm512_loadu_pd(words.as_ptr().cast()), by) }
    }

    #[inline(always)]
    fn add_squares(self, sums: __m512d, values: __m512d) -> __m512d {
        // SAFETY: `self` proves the instruction.
        unsafe { _mm512_fmadd_pd(values, values, sums) }
    }

    #[inline(always)]
    fn total<const VECTORS: usize>(self, vectors: [__m512d; VECTORS]) -> f64 {
        // SAFETY: `self` proves the instructions.
        unsafe {
            let mut sums = _mm512_setzero_pd();
            for vector in vectors {
                sums = _mm512_add_pd(sums, vector);
            }
            _mm512_reduce_add_pd(sums)
        }
    }

    #[inline(always)]
    fn load_words(self, words: &[Word; N]) -> __m512d {
        // SAFETY: `self` proves the instruction, and `words` is a whole vector.
        unsafe { _mm512_loadu_pd(words.as_ptr().cast()) }
    }

    #[inline(always)]
    fn parts(self, _: usize) -> usize {
        1
    }

    #[inline(always)]
    fn part(self, table: __m512i, _: usize) -> __m512d {
        // SAFETY: `self` proves the instruction.
        unsafe { _mm512_castsi512_pd(table) }
    }

    #[inline(always)]
    fn larger_in(self, most: __m512d, table: __m512i) -> __m512d {
        self.larger(most, self.part(table, 0))
    }

    #[inline(always)]
    fn store(self, words: &mut [Word; N], values: __m512d) {
        // SAFETY: `self` proves the instruction, and `words` is a whole vector.
        unsafe { _mm512_storeu_pd(words.as_mut_ptr().cast(), values) }
    }

    #[inline(always)]
    fn add(self, a: __m512d, b: __m512d) -> __m512d {
        // SAFETY: `self` proves the instruction.
        unsafe { _mm512_add_pd(a, b) }
    }

    #[inline(always)]
    fn subtract(self, a: __m512d, b: __m512d) -> __m512d {
        // SAFETY: `self` proves the instruction.
        unsafe { _mm512_sub_pd(a, b) }
    }

    #[inline(always)]
    fn add_bits(self, a: __m512d, b: __m512d) -> __m512d {
        // SAFETY: `self` proves the instructions.
        unsafe {
            _mm512_castsi512_pd(_mm512_add_epi64(_mm512_castpd_si512(a), _mm512_castpd_si512(b)))
        }
    }

    #[inline(always)]
    fn subtract_bits(self, a: __m512d, b: __m512d) -> __m512d {
        // SAFETY: `self` proves the instructions.
        unsafe {
            _mm512_castsi512_pd(_mm512_sub_epi64(_mm512_castpd_si512(a), _mm512_castpd_si512(b)))
        }
    }

    #[inline(always)]
    fn divide(self, values: __m512d, by: Divisor) -> __m512d {
        // SAFETY: `self` proves the instructions.
        unsafe {
            let (inverse, rest) = (self.splat(by.inverse), self.splat(by.inverse_rest));
            let near = _mm512_fmadd_pd(values, inverse, _mm512_mul_pd(values, rest));
            _mm512_fmadd_pd(_mm512_fnmadd_pd(near, self.splat(by.quantum), values), inverse, near)
        }
    }

    /// Of two equal numbers it keeps the bits that both have, which decides between zeros.
    #[inline(always)]
    fn greater(self, a: __m512d, b: __m512d) -> __m512d {
        // SAFETY: `self` proves the instructions.
        unsafe {
            _mm512_mask_and_pd(_mm512_max_pd(b, a), _mm512_cmp_pd_mask::<_CMP_EQ_OQ>(a, b), a, b)
        }
    }

    #[inline(always)]
    fn are_small(self, values: __m512d) -> bool {
        // SAFETY: `self` proves the instructions.
        unsafe { _mm512_cmp_pd_mask::<_CMP_NLT_UQ>(_mm512_abs_pd(values), self.splat(SMALL)) == 0 }
    }

    /// Three rounds of separating the even words of two rows from the odd ones.
    #[inline(always)]
    fn transpose(self, mut rows: [__m512d; N]) -> [__m512d; N] {
        // SAFETY: `self` proves the instructions.
        unsafe {
            let even = _mm512_setr_epi64(0, 2, 4, 6, 8, 10, 12, 14);
            let odd = _mm512_setr_epi64(1, 3, 5, 7, 9, 11, 13, 15);
            for _ in 0..3 {
                let before = rows;
                for n in 0..N / 2 {
                    rows[n] = _mm512_permutex2var_pd(before[2 * n], even, before[2 * n + 1]);
                    rows[n + N / 2] = _mm512_permutex2var_pd(before[2 * n], odd, before[2 * n + 1]);
                }
            }
            rows
        }
    }

    #[inline(always)]
    fn accumulate_bits(self, lanes: &mut [i64; N], values: __m512d) {
        // SAFETY: `self` proves the instructions, and `lanes` is a whole vector.
        unsafe {
            let sums = self.add_bits(_mm512_loadu_pd(lanes.as_ptr().cast()), values);
            _mm512_storeu_pd(lanes.as_mut_ptr().cast(), sums);
        }
    }

    #[inline(always)]
    fn merge(self, lanes: &mut [i64; N], totals: __m512d, extremes: &[i64; N]) {
        // SAFETY: `self` proves the instructions, and both arrays are whole vectors.
        unsafe {
            let bits = _mm512_castpd_si512(self.add_bits(totals, self.splat(f64::NEG_INFINITY)));
            let flips = _mm512_or_si512(_mm512_srai_epi64::<63>(bits), _mm512_set1_epi64(i64::MIN));
            let (before, totals) =
                (_mm512_loadu_epi64(lanes.as_ptr()), _mm512_castpd_si512(totals));
            let chosen = _mm512_test_epi64_mask(totals, _mm512_loadu_epi64(extremes.as_ptr()));
            let (sums, ranks) = (_mm512_add_epi64(before, totals), _mm512_xor_si512(bits, flips));
            _mm512_storeu_epi64(
                lanes.as_mut_ptr(),
                _mm512_mask_max_epu64(sums, chosen, before, ranks),
            );
        }
    }
}
