//! The few operations on a cache line of lanes that a spread needs, in two forms that give the
//! same bits: one in plain Rust for the compiler to vectorise, and one for AVX-512, which can
//! permute and round in one instruction each.

use std::array::from_fn;

use super::Word;

/// The lanes in a cache line.
pub(super) const LINE_LANES: usize = 8;
pub(super) type Line<T> = [T; LINE_LANES];

/// Adding this rounds a number below [`SMALL`] to an integer, ties to even, and leaves that
/// integer in the low bits. Unlike a conversion, it vectorises on every processor.
const ROUNDER: f64 = (3_u64 << 51) as f64;
pub(super) const SMALL: f64 = (1_u64 << 51) as f64;

/// The integer nearest to `value`, which is less than [`SMALL`] in size.
#[inline(always)]
pub(super) fn round_small(value: f64) -> i64 {
    (value + ROUNDER).to_bits().wrapping_sub(ROUNDER.to_bits()) as i64
}

/// Holding one proves that the processor has its instructions.
pub(super) trait Vectors: Copy {
    type Floats: Copy;

    /// The largest absolute value, or a NaN if there is one.
    fn largest(self, words: &[Word]) -> f64;

    /// The word at each index; zero for an index beyond the end.
    fn pick(self, words: &[Word], indices: &Line<u64>) -> Self::Floats;

    fn multiply(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;

    fn splat(self, value: f64) -> Self::Floats;

    fn load(self, values: &Line<f64>) -> Self::Floats;

    /// Rounds values that are less than [`SMALL`] in size, and adds them.
    fn accumulate(self, lanes: &mut Line<i64>, values: Self::Floats);
}

#[derive(Clone, Copy)]
pub(super) struct Portable;

impl Vectors for Portable {
    type Floats = Line<f64>;

    #[inline(always)]
    fn largest(self, words: &[Word]) -> f64 {
        let sizes = words.iter().map(|&word| i64::from_le_bytes(word) & i64::MAX);
        f64::from_bits(sizes.fold(0, i64::max) as u64)
    }

    #[inline(always)]
    fn pick(self, words: &[Word], indices: &Line<u64>) -> Line<f64> {
        from_fn(|n| f64::from_le_bytes(*words.get(indices[n] as usize).unwrap_or(&[0; 8])))
    }

    #[inline(always)]
    fn multiply(self, a: Line<f64>, b: Line<f64>) -> Line<f64> {
        from_fn(|n| a[n] * b[n])
    }

    #[inline(always)]
    fn splat(self, value: f64) -> Line<f64> {
        [value; LINE_LANES]
    }

    #[inline(always)]
    fn load(self, values: &Line<f64>) -> Line<f64> {
        *values
    }

    #[inline(always)]
    fn accumulate(self, lanes: &mut Line<i64>, values: Line<f64>) {
        *lanes = from_fn(|n| lanes[n].wrapping_add(round_small(values[n])));
    }
}

#[cfg(target_arch = "x86_64")]
pub(super) use avx512::Avx512;

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;

    use super::{LINE_LANES, Line, Portable, Vectors, Word};

    #[derive(Clone, Copy)]
    pub(in super::super) struct Avx512(());

    impl Avx512 {
        pub fn detect() -> Option<Avx512> {
            let found = is_x86_feature_detected!("avx512f")
                && is_x86_feature_detected!("avx512dq")
                && is_x86_feature_detected!("avx512vl");
            found.then_some(Avx512(()))
        }

        /// Up to a line of words, with zeros after them.
        #[inline(always)]
        fn first(self, words: &[Word]) -> __m512i {
            let mask = ((1_u32 << words.len().min(LINE_LANES)) - 1) as u8;
            // SAFETY: `self` proves the instruction, and the mask covers only the slice.
            unsafe { _mm512_maskz_loadu_epi64(mask, words.as_ptr().cast()) }
        }
    }

    impl Vectors for Avx512 {
        type Floats = __m512d;

        #[inline(always)]
        fn largest(self, words: &[Word]) -> f64 {
            // SAFETY: `self` proves the instructions.
            unsafe {
                let (mut most, size) = (_mm512_setzero_si512(), _mm512_set1_epi64(i64::MAX));
                for line in words.chunks(LINE_LANES) {
                    most = _mm512_max_epi64(most, _mm512_and_si512(self.first(line), size));
                }
                f64::from_bits(_mm512_reduce_max_epi64(most) as u64)
            }
        }

        #[inline(always)]
        fn pick(self, words: &[Word], indices: &Line<u64>) -> __m512d {
            if words.len() > LINE_LANES {
                return self.load(&Portable.pick(words, indices));
            }
            // SAFETY: `self` proves the instructions, and `indices` is a whole vector.
            unsafe {
                let indices = _mm512_loadu_epi64(indices.as_ptr().cast());
                let within = _mm512_cmplt_epu64_mask(indices, _mm512_set1_epi64(LINE_LANES as i64));
                _mm512_maskz_permutexvar_pd(within, indices, _mm512_castsi512_pd(self.first(words)))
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
        fn load(self, values: &Line<f64>) -> __m512d {
            // SAFETY: `self` proves the instruction, and `values` is a whole vector.
            unsafe { _mm512_loadu_pd(values.as_ptr()) }
        }

        #[inline(always)]
        fn accumulate(self, lanes: &mut Line<i64>, values: __m512d) {
            // SAFETY: `self` proves the instructions, and `lanes` is a whole vector.
            unsafe {
                let sums = _mm512_add_epi64(
                    _mm512_loadu_epi64(lanes.as_ptr()),
                    _mm512_cvtpd_epi64(values),
                );
                _mm512_storeu_epi64(lanes.as_mut_ptr(), sums);
            }
        }
    }

    #[cfg(test)]
    proptest::proptest! {
        /// A processor without AVX-512 never uses it, so has nothing to compare.
        #[test]
        fn it_agrees_with_the_portable_form(
            halves in proptest::collection::vec(-1_i64 << 52..1 << 52, 0..20),
            shift in 0..52,
            indices in proptest::array::uniform8(0..24_u64),
        ) {
            fn outcome(v: impl Vectors, words: &[Word], indices: &Line<u64>) -> (f64, Line<i64>) {
                let mut lanes = [i64::MAX; LINE_LANES];
                v.accumulate(&mut lanes, v.multiply(v.pick(words, indices), v.splat(0.5)));
                (v.largest(words), lanes)
            }
            let words = Vec::from_iter(halves.iter().map(|n| ((n >> shift) as f64).to_le_bytes()));
            if let Some(wide) = Avx512::detect() {
                assert_eq!(outcome(wide, &words, &indices), outcome(Portable, &words, &indices));
            }
        }
    }
}
