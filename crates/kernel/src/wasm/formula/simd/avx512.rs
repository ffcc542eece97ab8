//! Vectors of a whole cache line.

use std::arch::asm;
use std::arch::x86_64::{_mm512_castpd_si512 as bits, _mm512_castsi512_pd as floats, *};

use super::{Avx2, QUAD, Simd};

const DOWN: i32 = _MM_FROUND_TO_NEG_INF | _MM_FROUND_NO_EXC;
const UP: i32 = _MM_FROUND_TO_POS_INF | _MM_FROUND_NO_EXC;

#[derive(Clone, Copy)]
pub struct Avx512(());

impl Avx512 {
    pub fn detect() -> Option<Avx512> {
        let found = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl");
        Avx2::detect().filter(|_| found).map(|_| Avx512(()))
    }

    /// # Safety
    ///
    /// It reads four float32 from each of four records.
    #[inline(always)]
    unsafe fn load_four(self, addresses: &[u64], offset: usize) -> __m512 {
        let at = |n: usize| std::ptr::with_exposed_provenance(addresses[n] as usize + offset);
        // SAFETY: the processor has the instructions, and the caller guarantees the memory.
        unsafe {
            let mut all = _mm512_castps128_ps512(_mm_loadu_ps(at(0)));
            all = _mm512_insertf32x4::<1>(all, _mm_loadu_ps(at(1)));
            all = _mm512_insertf32x4::<2>(all, _mm_loadu_ps(at(2)));
            _mm512_insertf32x4::<3>(all, _mm_loadu_ps(at(3)))
        }
    }
}

impl Simd<8> for Avx512 {
    type Vector = __m512d;

    intrinsics! {
        subtract(a, b) => _mm512_sub_pd(a, b);
        multiply(a, b) => _mm512_mul_pd(a, b);
        add(a, b) => _mm512_add_pd(a, b);
        floor(a) => _mm512_roundscale_pd::<DOWN>(a);
        lesser(a, b) => _mm512_min_pd(a, b);
        add_integers(a, b) => floats(_mm512_add_epi64(bits(a), bits(b)));
        divide(a, b, inverse) => {
            let near = _mm512_mul_pd(a, inverse);
            _mm512_fmadd_pd(_mm512_fnmadd_pd(near, b, a), inverse, near)
        };
        or(a, b) => _mm512_or_pd(a, b);
        xor(a, b) => _mm512_xor_pd(a, b);
        // The constant selects the maximum, with its own sign.
        greater(a, b) => _mm512_range_pd::<0b01_01>(a, b);
        accumulate(totals, values) => {
            floats(_mm512_add_epi64(bits(totals), _mm512_cvtpd_epi64(values)))
        };
    }

    #[inline(always)]
    fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        #[inline(never)]
        #[target_feature(enable = "avx512f,avx512dq,avx512vl,avx2,fma")]
        fn enter<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        // SAFETY: `self` exists only if the processor has the features.
        unsafe { enter(work) }
    }

    #[inline(always)]
    fn in_order(self, vector: __m512d) -> __m512d {
        #[inline]
        #[target_feature(enable = "avx512f")]
        fn pass(mut vector: __m512d) -> __m512d {
            // SAFETY: it has no instruction.
            unsafe {
                asm!("/* {} */", inout(zmm_reg) vector, options(nomem, nostack, preserves_flags))
            };
            vector
        }
        // SAFETY: `self` exists only if the processor has the features.
        unsafe { pass(vector) }
    }

    #[inline(always)]
    unsafe fn repeat<const COUNT: usize>(self, words: *const u64) -> __m512d {
        // SAFETY: the processor has the instructions, and the caller guarantees the memory.
        unsafe {
            match COUNT {
                1 => _mm512_set1_pd(*words.cast()),
                2 => _mm512_broadcast_f64x2(_mm_loadu_pd(words.cast())),
                _ => _mm512_broadcast_f64x4(_mm256_loadu_pd(words.cast())),
            }
        }
    }

    #[inline(always)]
    unsafe fn pick(self, words: *const u64, numbers: &[u64; 8]) -> __m512d {
        // SAFETY: the processor has the instructions, and the caller guarantees the memory.
        unsafe { _mm512_permutexvar_pd(bits(self.load(numbers.as_ptr())), self.load(words)) }
    }

    #[inline(always)]
    unsafe fn load_quads(self, addresses: &[u64], offset: usize) -> __m512d {
        let at = |n: usize| std::ptr::with_exposed_provenance(addresses[n] as usize + offset);
        // SAFETY: the processor has the instructions, and the caller guarantees the memory.
        unsafe { _mm512_cvtps_pd(_mm256_loadu2_m128(at(1), at(0))) }
    }

    #[inline(always)]
    unsafe fn load_records(self, addresses: &[u64; 8], offset: usize) -> [__m512d; QUAD] {
        // SAFETY: the processor has the instructions, and the caller guarantees the memory.
        unsafe {
            let (low, high) =
                (self.load_four(addresses, offset), self.load_four(&addresses[4..], offset));
            let places =
                _mm512_setr_epi32(0, 4, 8, 12, 16, 20, 24, 28, 1, 5, 9, 13, 17, 21, 25, 29);
            let front = _mm512_permutex2var_ps(low, places, high);
            let back =
                _mm512_permutex2var_ps(low, _mm512_add_epi32(places, _mm512_set1_epi32(2)), high);
            [
                _mm512_cvtps_pd(_mm512_castps512_ps256(front)),
                _mm512_cvtps_pd(_mm512_extractf32x8_ps::<1>(front)),
                _mm512_cvtps_pd(_mm512_castps512_ps256(back)),
                _mm512_cvtps_pd(_mm512_extractf32x8_ps::<1>(back)),
            ]
        }
    }

    #[inline(always)]
    fn two_sum(self, a: __m512d, b: __m512d) -> [__m512d; 2] {
        // Sorting the two by magnitude allows Dekker's FastTwoSum, which has half the additions.
        // SAFETY: `self` exists only if the processor has the instructions.
        let (larger, smaller) =
            unsafe { (_mm512_range_pd::<0b01_11>(a, b), _mm512_range_pd::<0b01_10>(a, b)) };
        let sum = self.add(a, b);
        [sum, self.subtract(smaller, self.subtract(sum, larger))]
    }

    #[inline(always)]
    fn exact_sum(self, a: __m512d, b: __m512d) -> Option<__m512d> {
        // SAFETY: `self` exists only if the processor has the instructions.
        unsafe {
            let up = _mm512_add_round_pd::<UP>(a, b);
            let down = _mm512_add_round_pd::<DOWN>(a, b);
            (_mm512_cmpneq_pd_mask(up, down) == 0).then_some(up)
        }
    }

    #[inline(always)]
    fn signs(self, vector: __m512d) -> u64 {
        // SAFETY: `self` exists only if the processor has the instructions.
        unsafe { _mm512_movepi64_mask(bits(vector)).into() }
    }

    #[inline(always)]
    fn is_zero(self, vector: __m512d) -> bool {
        // SAFETY: `self` exists only if the processor has the instructions.
        unsafe { _mm512_test_epi64_mask(bits(vector), _mm512_set1_epi64(i64::MAX)) == 0 }
    }

    #[inline(always)]
    fn transpose(self, rows: [__m512d; 8]) -> [__m512d; 8] {
        let mut now = rows;
        // SAFETY: `self` exists only if the processor has the instructions.
        unsafe {
            for n in 0..4 {
                now[n] = _mm512_unpacklo_pd(rows[2 * n], rows[2 * n + 1]);
                now[n + 4] = _mm512_unpackhi_pd(rows[2 * n], rows[2 * n + 1]);
            }
            for _ in 0..2 {
                let before = now;
                for n in 0..4 {
                    now[n] = _mm512_shuffle_f64x2::<0x88>(before[2 * n], before[2 * n + 1]);
                    now[n + 4] = _mm512_shuffle_f64x2::<0xdd>(before[2 * n], before[2 * n + 1]);
                }
            }
        }
        now
    }

    #[inline(always)]
    fn unzip(self, a: __m512d, b: __m512d) -> [__m512d; 2] {
        // SAFETY: `self` exists only if the processor has the instructions.
        unsafe {
            let even = _mm512_setr_epi64(0, 2, 4, 6, 8, 10, 12, 14);
            let odd = _mm512_setr_epi64(1, 3, 5, 7, 9, 11, 13, 15);
            [_mm512_permutex2var_pd(a, even, b), _mm512_permutex2var_pd(a, odd, b)]
        }
    }
}
