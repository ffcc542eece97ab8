//! The few operations on a cache line of lanes that spreads and boxes need, in two forms that
//! give the same bits: one in plain Rust for the compiler to vectorise, and one for AVX-512, which
//! can permute and round in one instruction each, but takes only tables that fit a register.

use std::array::from_fn;
use std::ops::Range;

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

    /// A choice of lanes.
    type Mask: Copy;

    /// Some words, ready to be picked from.
    type Table<'a>: Copy;

    fn table(self, words: &[Word]) -> Self::Table<'_>;

    /// The largest absolute value, or a NaN if there is one.
    fn largest<const N: usize>(self, tables: [Self::Table<'_>; N]) -> f64;

    /// The word at each index that is below `end`, and zero for the others.
    fn pick(self, table: Self::Table<'_>, indices: &Line<u64>, end: usize) -> Self::Floats;

    fn multiply(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;

    fn splat(self, value: f64) -> Self::Floats;

    fn load(self, values: &Line<f64>) -> Self::Floats;

    /// Rounds values that are less than [`SMALL`] in size, and adds them.
    fn accumulate(self, lanes: &mut Line<i64>, values: Self::Floats);

    /// The lanes whose index lies in `range`.
    fn mask(self, indices: &Line<u64>, range: Range<usize>) -> Self::Mask;

    /// The product in the chosen lanes, and zero in the others, whatever their words hold.
    fn multiply_where(self, mask: Self::Mask, words: &Line<Word>, by: Self::Floats)
    -> Self::Floats;

    /// Its last bit differs between the forms, so it may only choose between equal ways to fold.
    fn add_squares(self, sums: Self::Floats, values: Self::Floats) -> Self::Floats;

    /// The sum of all the lanes, with the same caution.
    fn total<const N: usize>(self, lines: [Self::Floats; N]) -> f64;
}

#[derive(Clone, Copy)]
pub(super) struct Portable;

impl Vectors for Portable {
    type Floats = Line<f64>;
    type Mask = Line<u64>;
    type Table<'a> = &'a [Word];

    #[inline(always)]
    fn table(self, words: &[Word]) -> &[Word] {
        words
    }

    #[inline(always)]
    fn largest<const N: usize>(self, tables: [&[Word]; N]) -> f64 {
        let mut most = 0;
        for table in tables {
            most = table
                .iter()
                .fold(most, |most, &word| most.max(i64::from_le_bytes(word) & i64::MAX));
        }
        f64::from_bits(most as u64)
    }

    #[inline(always)]
    fn pick(self, table: &[Word], indices: &Line<u64>, end: usize) -> Line<f64> {
        let table = &table[..end];
        from_fn(|n| f64::from_le_bytes(*table.get(indices[n] as usize).unwrap_or(&[0; 8])))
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

    #[inline(always)]
    fn mask(self, indices: &Line<u64>, range: Range<usize>) -> Line<u64> {
        from_fn(|n| if range.contains(&(indices[n] as usize)) { u64::MAX } else { 0 })
    }

    #[inline(always)]
    fn multiply_where(self, mask: Line<u64>, words: &Line<Word>, by: Line<f64>) -> Line<f64> {
        from_fn(|n| f64::from_bits(u64::from_le_bytes(words[n]) & mask[n]) * by[n])
    }

    #[inline(always)]
    fn add_squares(self, sums: Line<f64>, values: Line<f64>) -> Line<f64> {
        from_fn(|n| sums[n] + values[n] * values[n])
    }

    #[inline(always)]
    fn total<const N: usize>(self, lines: [Line<f64>; N]) -> f64 {
        let sums: Line<f64> = from_fn(|n| lines.iter().map(|line| line[n]).sum());
        sums.iter().sum()
    }
}

#[cfg(target_arch = "x86_64")]
pub(super) use avx512::Avx512;

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;
    use std::ops::Range;

    use super::{LINE_LANES, Line, Vectors, Word};

    #[derive(Clone, Copy)]
    pub(in super::super) struct Avx512(());

    impl Avx512 {
        /// For tables of up to `words`.
        pub fn detect(words: usize) -> Option<Avx512> {
            let found = words <= LINE_LANES
                && is_x86_feature_detected!("avx512f")
                && is_x86_feature_detected!("avx512dq")
                && is_x86_feature_detected!("avx512vl");
            found.then_some(Avx512(()))
        }
    }

    impl Vectors for Avx512 {
        type Floats = __m512d;
        type Mask = __mmask8;
        type Table<'a> = __m512i;

        #[inline(always)]
        fn table(self, words: &[Word]) -> __m512i {
            assert!(words.len() <= LINE_LANES);
            // SAFETY: `self` proves the instruction, and the mask covers only the slice.
            unsafe {
                _mm512_maskz_loadu_epi64(((1_u32 << words.len()) - 1) as u8, words.as_ptr().cast())
            }
        }

        #[inline(always)]
        fn largest<const N: usize>(self, tables: [__m512i; N]) -> f64 {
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
        fn pick(self, table: __m512i, indices: &Line<u64>, end: usize) -> __m512d {
            // SAFETY: `self` proves the instructions, and `indices` is a whole vector.
            unsafe {
                let indices = _mm512_loadu_epi64(indices.as_ptr().cast());
                let within = _mm512_cmplt_epu64_mask(indices, _mm512_set1_epi64(end as i64));
                _mm512_maskz_permutexvar_pd(within, indices, _mm512_castsi512_pd(table))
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

        #[inline(always)]
        fn mask(self, indices: &Line<u64>, range: Range<usize>) -> __mmask8 {
            // SAFETY: `self` proves the instructions, and `indices` is a whole vector.
            unsafe {
                let indices = _mm512_loadu_epi64(indices.as_ptr().cast());
                let beyond = _mm512_sub_epi64(indices, _mm512_set1_epi64(range.start as i64));
                _mm512_cmplt_epu64_mask(beyond, _mm512_set1_epi64(range.len() as i64))
            }
        }

        #[inline(always)]
        fn multiply_where(self, mask: __mmask8, words: &Line<Word>, by: __m512d) -> __m512d {
            // SAFETY: `self` proves the instructions, and `words` is a whole vector.
            unsafe { _mm512_maskz_mul_pd(mask, _mm512_loadu_pd(words.as_ptr().cast()), by) }
        }

        #[inline(always)]
        fn add_squares(self, sums: __m512d, values: __m512d) -> __m512d {
            // SAFETY: `self` proves the instruction.
            unsafe { _mm512_fmadd_pd(values, values, sums) }
        }

        #[inline(always)]
        fn total<const N: usize>(self, lines: [__m512d; N]) -> f64 {
            // SAFETY: `self` proves the instructions.
            unsafe {
                let mut sums = _mm512_setzero_pd();
                for line in lines {
                    sums = _mm512_add_pd(sums, line);
                }
                _mm512_reduce_add_pd(sums)
            }
        }
    }

    #[cfg(test)]
    proptest::proptest! {
        /// A processor without AVX-512 never uses it, so has nothing to compare.
        #[test]
        fn it_agrees_with_the_portable_form(
            halves in proptest::collection::vec(-1_i64 << 52..1 << 52, 0..=8),
            shift in 0..52,
            indices in proptest::array::uniform8(0..12_u64),
        ) {
            fn outcome(v: impl Vectors, words: &[Word], indices: &Line<u64>) -> (f64, Line<i64>) {
                let mut lanes = [i64::MAX; LINE_LANES];
                v.accumulate(&mut lanes, v.multiply(v.pick(v.table(words), indices, words.len()), v.splat(0.5)));
                (v.largest([v.table(words)]), lanes)
            }
            let words = Vec::from_iter(halves.iter().map(|n| ((n >> shift) as f64).to_le_bytes()));
            if let Some(wide) = Avx512::detect(words.len()) {
                assert_eq!(outcome(wide, &words, &indices), outcome(super::Portable, &words, &indices));
            }
        }
    }
}
