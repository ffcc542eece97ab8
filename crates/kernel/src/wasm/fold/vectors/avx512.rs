//! Vectors of a whole cache line, which round in one instruction.

use std::arch::x86_64::*;
use std::ops::Range;

use super::operations::{Index, Vectors};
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
    fn bound<const TABLES: usize>(self, tables: [__m512i; TABLES]) -> f64 {
        // SAFETY: `self` proves the instructions.
        unsafe {
            let (mut most, size) = (_mm512_setzero_si512(), _mm512_set1_epi64(i64::MAX));
            for table in tables {
                most = _mm512_max_epu64(most, _mm512_and_si512(table, size));
            }
            f64::from_bits(_mm512_reduce_max_epu64(most))
        }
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
}
