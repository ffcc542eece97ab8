//! Vectors of half a cache line.

use std::arch::asm;
use std::arch::x86_64::{_mm256_castpd_si256 as bits, _mm256_castsi256_pd as floats, *};
use std::arch::x86_64::{
    _mm256_permute2f128_pd as halves, _mm256_unpackhi_pd as odds, _mm256_unpacklo_pd as evens,
};

use super::{QUAD, Simd};
use crate::wasm::lane::ROUNDER;

#[derive(Clone, Copy)]
pub struct Avx2(());

impl Avx2 {
    pub fn detect() -> Option<Avx2> {
        (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")).then_some(Avx2(()))
    }

    /// Exchanges the two middle pairs of float32.
    #[inline(always)]
    fn cross(self, pairs: __m256) -> __m256 {
        // SAFETY: `self` exists only if the processor has the instructions.
        unsafe { _mm256_castpd_ps(_mm256_permute4x64_pd::<0b11_01_10_00>(_mm256_castps_pd(pairs))) }
    }
}

impl Simd<4> for Avx2 {
    type Vector = __m256d;

    intrinsics! {
        subtract(a, b) => _mm256_sub_pd(a, b);
        multiply(a, b) => _mm256_mul_pd(a, b);
        add(a, b) => _mm256_add_pd(a, b);
        floor(a) => _mm256_floor_pd(a);
        lesser(a, b) => _mm256_min_pd(a, b);
        add_integers(a, b) => floats(_mm256_add_epi64(bits(a), bits(b)));
        divide(a, b, inverse) => {
            let near = _mm256_mul_pd(a, inverse);
            _mm256_fmadd_pd(_mm256_fnmadd_pd(near, b, a), inverse, near)
        };
        or(a, b) => _mm256_or_pd(a, b);
        xor(a, b) => _mm256_xor_pd(a, b);
        // Of two equal numbers this keeps the bits that both have, which prefers 0.0 to -0.0.
        greater(a, b) => _mm256_and_pd(
            _mm256_max_pd(b, a),
            _mm256_or_pd(b, _mm256_cmp_pd::<_CMP_NEQ_UQ>(a, b)),
        );
        accumulate(totals, values) => floats(_mm256_add_epi64(
            bits(totals),
            bits(_mm256_add_pd(values, _mm256_set1_pd(ROUNDER))),
        ));
    }

    #[inline(always)]
    fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        #[inline(never)]
        #[target_feature(enable = "avx2,fma")]
        fn enter<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        // SAFETY: `self` exists only if the processor has the features.
        unsafe { enter(work) }
    }

    #[inline(always)]
    fn in_order(self, vector: __m256d) -> __m256d {
        #[inline]
        #[target_feature(enable = "avx")]
        fn pass(mut vector: __m256d) -> __m256d {
            // SAFETY: it has no instruction.
            unsafe {
                asm!("/* {} */", inout(ymm_reg) vector, options(nomem, nostack, preserves_flags))
            };
            vector
        }
        // SAFETY: `self` exists only if the processor has the features.
        unsafe { pass(vector) }
    }

    #[inline(always)]
    unsafe fn load_records(self, addresses: &[u64; 4], offset: usize) -> [__m256d; QUAD] {
        let at = |n: usize| std::ptr::with_exposed_provenance(addresses[n] as usize + offset);
        // SAFETY: the processor has the instructions, and the caller guarantees the memory.
        unsafe {
            let even = _mm256_loadu2_m128(at(2), at(0));
            let odd = _mm256_loadu2_m128(at(3), at(1));
            let front = self.cross(_mm256_unpacklo_ps(even, odd));
            let back = self.cross(_mm256_unpackhi_ps(even, odd));
            [
                _mm256_cvtps_pd(_mm256_castps256_ps128(front)),
                _mm256_cvtps_pd(_mm256_extractf128_ps::<1>(front)),
                _mm256_cvtps_pd(_mm256_castps256_ps128(back)),
                _mm256_cvtps_pd(_mm256_extractf128_ps::<1>(back)),
            ]
        }
    }

    #[inline(always)]
    unsafe fn load_quads(self, addresses: &[u64], offset: usize) -> __m256d {
        let first = std::ptr::with_exposed_provenance(addresses[0] as usize + offset);
        // SAFETY: the processor has the instructions, and the caller guarantees the memory.
        unsafe { _mm256_cvtps_pd(_mm_loadu_ps(first)) }
    }

    #[inline(always)]
    fn signs(self, vector: __m256d) -> u64 {
        // SAFETY: `self` exists only if the processor has the instructions.
        unsafe { _mm256_movemask_pd(vector) as u64 }
    }

    #[inline(always)]
    fn is_zero(self, vector: __m256d) -> bool {
        // SAFETY: `self` exists only if the processor has the instructions.
        unsafe { _mm256_testz_si256(bits(vector), _mm256_set1_epi64x(i64::MAX)) == 1 }
    }

    #[inline(always)]
    fn transpose(self, [a, b, c, d]: [__m256d; 4]) -> [__m256d; 4] {
        // SAFETY: `self` exists only if the processor has the instructions.
        unsafe {
            let (low_ac, low_bd) = (halves::<0x20>(a, c), halves::<0x20>(b, d));
            let (high_ac, high_bd) = (halves::<0x31>(a, c), halves::<0x31>(b, d));
            [
                evens(low_ac, low_bd),
                odds(low_ac, low_bd),
                evens(high_ac, high_bd),
                odds(high_ac, high_bd),
            ]
        }
    }

    #[inline(always)]
    fn unzip(self, a: __m256d, b: __m256d) -> [__m256d; 2] {
        // SAFETY: `self` exists only if the processor has the instructions.
        unsafe {
            let (low, high) = (halves::<0x20>(a, b), halves::<0x31>(a, b));
            [evens(low, high), odds(low, high)]
        }
    }
}
