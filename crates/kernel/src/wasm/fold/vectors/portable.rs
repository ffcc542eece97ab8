//! Vectors in plain Rust, for the compiler to make what it can of.

use std::array::from_fn;
use std::ops::Range;

use super::operations::{Index, Vectors, round_small};
use crate::wasm::abi::Word;

const N: usize = 4;

#[derive(Clone, Copy)]
pub struct Portable;

impl Vectors<N> for Portable {
    type Floats = [f64; N];
    type Mask = [u64; N];
    type Table<'a> = &'a [Word];

    #[inline(always)]
    fn table(self, words: &[Word]) -> &[Word] {
        words
    }

    #[inline(always)]
    fn bound<const TABLES: usize>(self, tables: [&[Word]; TABLES]) -> f64 {
        let mut most = 0;
        for table in tables {
            for &word in table {
                most = most.max(i64::from_le_bytes(word) & i64::MAX);
            }
        }
        f64::from_bits(most as u64)
    }

    #[inline(always)]
    fn pick(self, table: &[Word], indices: &[Index; N]) -> [f64; N] {
        from_fn(|n| f64::from_le_bytes(*table.get(indices[n].word()).unwrap_or(&[0; 8])))
    }

    #[inline(always)]
    fn multiply(self, a: [f64; N], b: [f64; N]) -> [f64; N] {
        from_fn(|n| a[n] * b[n])
    }

    #[inline(always)]
    fn splat(self, value: f64) -> [f64; N] {
        [value; N]
    }

    #[inline(always)]
    fn load(self, values: &[f64; N]) -> [f64; N] {
        *values
    }

    #[inline(always)]
    fn accumulate(self, lanes: &mut [i64; N], values: [f64; N]) {
        *lanes = from_fn(|n| lanes[n].wrapping_add(round_small(values[n])));
    }

    #[inline(always)]
    fn mask(self, indices: &[Index; N], range: Range<Index>) -> [u64; N] {
        from_fn(|n| if range.contains(&indices[n]) { u64::MAX } else { 0 })
    }

    #[inline(always)]
    fn multiply_where(self, mask: [u64; N], words: &[Word; N], by: [f64; N]) -> [f64; N] {
        from_fn(|n| f64::from_bits(u64::from_le_bytes(words[n]) & mask[n]) * by[n])
    }

    #[inline(always)]
    fn add_squares(self, sums: [f64; N], values: [f64; N]) -> [f64; N] {
        from_fn(|n| sums[n] + values[n] * values[n])
    }

    #[inline(always)]
    fn total<const VECTORS: usize>(self, vectors: [[f64; N]; VECTORS]) -> f64 {
        let sums: [f64; N] = from_fn(|n| vectors.iter().map(|vector| vector[n]).sum());
        sums.iter().sum()
    }
}
