//! Vectors of a whole cache line, which hold the totals of two cells.

use std::arch::x86_64::{_mm512_castpd_si512 as bits, _mm512_castsi512_pd as floats, *};

use super::{Avx2, QUAD, Simd};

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
    unsafe fn load_four(self, first: *const u8, stride: usize) -> __m512 {
        // SAFETY: the processor has the instructions, and the caller guarantees the memory.
        unsafe {
            if stride == 16 {
                return _mm512_loadu_ps(first.cast());
            }
            let mut all = _mm512_castps128_ps512(_mm_loadu_ps(first.cast()));
            all = _mm512_insertf32x4::<1>(all, _mm_loadu_ps(first.add(stride).cast()));
            all = _mm512_insertf32x4::<2>(all, _mm_loadu_ps(first.add(2 * stride).cast()));
            _mm512_insertf32x4::<3>(all, _mm_loadu_ps(first.add(3 * stride).cast()))
        }
    }

    /// # Safety
    ///
    /// It writes what `load_four` reads.
    #[inline(always)]
    unsafe fn store_four(self, first: *mut u8, stride: usize, all: __m512) {
        // SAFETY: the processor has the instructions, and the caller guarantees the memory.
        unsafe {
            if stride == 16 {
                return _mm512_storeu_ps(first.cast(), all);
            }
            _mm_storeu_ps(first.cast(), _mm512_castps512_ps128(all));
            _mm_storeu_ps(first.add(stride).cast(), _mm512_extractf32x4_ps::<1>(all));
            _mm_storeu_ps(first.add(2 * stride).cast(), _mm512_extractf32x4_ps::<2>(all));
            _mm_storeu_ps(first.add(3 * stride).cast(), _mm512_extractf32x4_ps::<3>(all));
        }
    }
}

impl Simd<8> for Avx512 {
    type Vector = __m512d;

    intrinsics! {
        subtract(a, b) => _mm512_sub_pd(a, b);
        multiply(a, b) => _mm512_mul_pd(a, b);
        divide(a, b) => _mm512_div_pd(a, b);
        and(a, b) => _mm512_and_pd(a, b);
        xor(a, b) => _mm512_xor_pd(a, b);
        greater_halves(a, b) => floats(_mm512_max_epu32(bits(a), bits(b)));
        narrow(a, b) => _mm512_castps_pd(_mm512_insertf32x8::<1>(
            _mm512_castps256_ps512(_mm512_cvtpd_ps(a)),
            _mm512_cvtpd_ps(b),
        ));
        choose(choice, a, b) => _mm512_mask_blend_pd(_mm512_movepi64_mask(bits(choice)), b, a);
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
    unsafe fn for_each_field(self, words: *const u64) -> __m512d {
        // SAFETY: the processor has the instructions, and the caller guarantees the memory.
        unsafe { _mm512_broadcast_f64x2(_mm_loadu_pd(words.cast())) }
    }

    #[inline(always)]
    unsafe fn load_records(self, first: *const u8, stride: usize) -> [__m512d; QUAD] {
        // SAFETY: the processor has the instructions, and the caller guarantees the memory.
        unsafe {
            let (low, high) =
                (self.load_four(first, stride), self.load_four(first.add(4 * stride), stride));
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
    unsafe fn store_records(self, first: *mut u8, stride: usize, [a, b, c, d]: [__m512d; QUAD]) {
        // SAFETY: the processor has the instructions, and the caller guarantees the memory.
        unsafe {
            let front = _mm512_castps256_ps512(_mm512_cvtpd_ps(a));
            let back = _mm512_castps256_ps512(_mm512_cvtpd_ps(c));
            let front = _mm512_insertf32x8::<1>(front, _mm512_cvtpd_ps(b));
            let back = _mm512_insertf32x8::<1>(back, _mm512_cvtpd_ps(d));
            let low = _mm512_setr_epi32(0, 8, 16, 24, 1, 9, 17, 25, 2, 10, 18, 26, 3, 11, 19, 27);
            let high = _mm512_add_epi32(low, _mm512_set1_epi32(4));
            for (first, places) in [(first, low), (first.add(4 * stride), high)] {
                self.store_four(first, stride, _mm512_permutex2var_ps(front, places, back));
            }
        }
    }

    /// Three rounds of separating the even words of two rows from the odd ones.
    #[inline(always)]
    fn permute(self, vectors: &[__m512d], numbers: __m512d) -> __m512d {
        // SAFETY: `self` exists only if the processor has the instructions.
        unsafe {
            let mut words = _mm512_permutexvar_epi32(bits(numbers), bits(vectors[0]));
            for (index, &vector) in (1..).zip(&vectors[1..]) {
                let is_here = _mm512_cmpge_epu32_mask(bits(numbers), _mm512_set1_epi32(16 * index));
                words = _mm512_mask_permutexvar_epi32(words, is_here, bits(numbers), bits(vector));
            }
            floats(words)
        }
    }

    #[inline(always)]
    fn transpose(self, mut rows: [__m512d; 8]) -> [__m512d; 8] {
        // SAFETY: `self` exists only if the processor has the instructions.
        unsafe {
            let even = _mm512_setr_epi64(0, 2, 4, 6, 8, 10, 12, 14);
            let odd = _mm512_setr_epi64(1, 3, 5, 7, 9, 11, 13, 15);
            for _ in 0..3 {
                let before = rows;
                for n in 0..4 {
                    rows[n] = _mm512_permutex2var_pd(before[2 * n], even, before[2 * n + 1]);
                    rows[n + 4] = _mm512_permutex2var_pd(before[2 * n], odd, before[2 * n + 1]);
                }
            }
            rows
        }
    }

    #[inline(always)]
    fn fields_apart(self, [a, b, c, d]: [__m512d; QUAD]) -> [__m512d; QUAD] {
        // SAFETY: `self` exists only if the processor has the instructions.
        unsafe {
            use _mm512_shuffle_f64x2 as pick;
            let (low_ab, low_cd) = (pick::<0x44>(a, b), pick::<0x44>(c, d));
            let (high_ab, high_cd) = (pick::<0xee>(a, b), pick::<0xee>(c, d));
            let (first, second) = (pick::<0x88>(low_ab, low_cd), pick::<0xdd>(low_ab, low_cd));
            [first, second, pick::<0x88>(high_ab, high_cd), pick::<0xdd>(high_ab, high_cd)]
        }
    }
}
