//! Vectors in plain Rust, for the compiler to make what it can of.

use std::array::from_fn;
use std::ops::Range;

use super::operations::{Divisor, Index, SMALL, Vectors, merge, round_small};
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
    fn larger(self, most: [f64; N], values: [f64; N]) -> [f64; N] {
        from_fn(|n| f64::from_bits(most[n].to_bits().max(values[n].abs().to_bits())))
    }

    #[inline(always)]
    fn largest(self, most: [f64; N]) -> f64 {
        f64::from_bits(most.iter().fold(0, |bits, size| size.to_bits().max(bits)))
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

    #[inline(always)]
    fn load_words(self, words: &[Word; N]) -> [f64; N] {
        words.map(f64::from_le_bytes)
    }

    #[inline(always)]
    fn parts(self, length: usize) -> usize {
        length.div_ceil(N)
    }

    #[inline(always)]
    fn part(self, table: &[Word], index: usize) -> [f64; N] {
        from_fn(|n| f64::from_le_bytes(*table.get(index * N + n).unwrap_or(&[0; 8])))
    }

    #[inline(always)]
    fn larger_in(self, mut most: [f64; N], table: &[Word]) -> [f64; N] {
        for word in table {
            most[0] = f64::from_bits(most[0].to_bits().max(u64::from_le_bytes(*word) << 1 >> 1));
        }
        most
    }

    #[inline(always)]
    fn store(self, words: &mut [Word; N], values: [f64; N]) {
        *words = values.map(f64::to_le_bytes);
    }

    #[inline(always)]
    fn add(self, a: [f64; N], b: [f64; N]) -> [f64; N] {
        from_fn(|n| a[n] + b[n])
    }

    #[inline(always)]
    fn subtract(self, a: [f64; N], b: [f64; N]) -> [f64; N] {
        from_fn(|n| a[n] - b[n])
    }

    #[inline(always)]
    fn add_bits(self, a: [f64; N], b: [f64; N]) -> [f64; N] {
        from_fn(|n| f64::from_bits(a[n].to_bits().wrapping_add(b[n].to_bits())))
    }

    #[inline(always)]
    fn subtract_bits(self, a: [f64; N], b: [f64; N]) -> [f64; N] {
        from_fn(|n| f64::from_bits(a[n].to_bits().wrapping_sub(b[n].to_bits())))
    }

    #[inline(always)]
    fn divide(self, values: [f64; N], by: Divisor) -> [f64; N] {
        values.map(|value| value / by.quantum)
    }

    #[inline(always)]
    fn greater(self, a: [f64; N], b: [f64; N]) -> [f64; N] {
        from_fn(|n| if b[n] >= a[n] && b[n].total_cmp(&a[n]).is_gt() { b[n] } else { a[n] })
    }

    #[inline(always)]
    fn are_small(self, values: [f64; N]) -> bool {
        values.iter().fold(true, |all, value| all & (value.abs() < SMALL))
    }

    #[inline(always)]
    fn transpose(self, rows: [[f64; N]; N]) -> [[f64; N]; N] {
        from_fn(|column| from_fn(|row| rows[row][column]))
    }

    #[inline(always)]
    fn accumulate_bits(self, lanes: &mut [i64; N], values: [f64; N]) {
        *lanes = from_fn(|n| lanes[n].wrapping_add(values[n].to_bits() as i64));
    }

    #[inline(always)]
    fn merge(self, lanes: &mut [i64; N], totals: [f64; N], extremes: &[i64; N]) {
        *lanes = from_fn(|n| merge(lanes[n], totals[n].to_bits() as i64, extremes[n] != 0));
    }
}
