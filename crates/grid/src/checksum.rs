//! A checksum that finds any change to one word, and any two flipped bits.
//!
//! It is the sum, in 64 bits, of each 32-bit word times its weight, which is `2i + 1` for word `i`. A
//! flip adds or takes a power of two times an odd number that no other word has, so two cannot cancel.
//! In 32 bits, two flipped signs always would. The checksums of a value's parts add up to its own.
//!
//! As in Fletcher's checksum, a sum of running sums gives the weights, so no loop multiplies.

use std::array::from_fn;
use std::ops::Range;

use fearless_simd::{Level, dispatch, prelude::*, u8x64, u64x8};

/// Shorter runs are summed without the loop for wide vectors, which is slow to start and to end.
const MIN_LONG_RUN_BYTES: usize = 256;

/// The checksum of `bytes`, which begin at `offset` in their value. That is a multiple of 4.
pub fn checksum(bytes: &[u8], offset: usize) -> u64 {
    dispatch!(Level::new(), simd => sum_run(simd, bytes, offset))
}

/// The same for `items`, each of which has `N` words.
pub fn checksum_of_items<T, const N: usize>(
    items: &[T],
    offset: usize,
    words: impl Fn(&T) -> [u32; N],
) -> u64 {
    dispatch!(Level::new(), _ => sum_groups(items.iter().map(&words), offset, 4 * N))
}

/// Some rows of a value, or a copy of a part of each.
#[derive(Clone, Copy)]
pub(crate) struct Rows<'a> {
    pub bytes: &'a [u8],
    pub row_bytes: usize,
    /// Where the first begins in the value, and how far apart they are there.
    pub offset: usize,
    pub stride: usize,
}

impl Rows<'_> {
    /// The checksum of the same `columns` of each row.
    pub fn checksum(self, columns: Range<usize>) -> u64 {
        match columns.len() {
            0 => 0,
            width if width == self.stride => checksum(self.bytes, self.offset),
            _ => dispatch!(Level::new(), simd => self.sum_columns(simd, columns)),
        }
    }

    #[inline(always)]
    fn sum_columns(self, simd: impl Simd, mut columns: Range<usize>) -> u64 {
        let mut sum = 0u64;
        if columns.len() >= MIN_LONG_RUN_BYTES {
            for (number, row) in self.bytes.chunks_exact(self.row_bytes).enumerate() {
                let offset = self.offset + number * self.stride + columns.start;
                sum = sum.wrapping_add(sum_run(simd, &row[columns.clone()], offset));
            }
            return sum;
        }
        while !columns.is_empty() {
            sum = sum.wrapping_add(match columns.len() {
                48.. => self.sum_down::<12>(&mut columns),
                32.. => self.sum_down::<8>(&mut columns),
                16.. => self.sum_down::<4>(&mut columns),
                8.. => self.sum_down::<2>(&mut columns),
                _ => self.sum_down::<1>(&mut columns),
            });
        }
        sum
    }

    /// Sums the first `N` words of `columns` in each row, and takes them off. Each row may miss the
    /// cache, and the loop is so short that many of those waits overlap.
    #[inline(always)]
    fn sum_down<const N: usize>(self, columns: &mut Range<usize>) -> u64 {
        let at = columns.start;
        columns.start += 4 * N;
        let words = |row: &[u8]| {
            let (words, _) = row[at..][..4 * N].as_chunks();
            from_fn::<_, N, _>(|it| u32::from_le_bytes(words[it]))
        };
        sum_groups(
            self.bytes.chunks_exact(self.row_bytes).map(words),
            self.offset + at,
            self.stride,
        )
    }
}

#[inline(always)]
fn weight(offset: usize) -> u64 {
    offset as u64 / 2 + 1
}

/// The checksum of words that are `stride` bytes apart, given their sum and the sum of its running
/// values. The next would be at `end`.
#[inline(always)]
fn weigh([sum, running]: [u64; 2], end: usize, stride: usize) -> u64 {
    sum.wrapping_mul(weight(end)).wrapping_sub(running.wrapping_mul(stride as u64 / 2))
}

#[inline(always)]
fn sum_run<S: Simd>(simd: S, bytes: &[u8], offset: usize) -> u64 {
    let (vectors, rest) = bytes.as_chunks::<64>();
    // A lane has two words. The sums of the low ones follow from those of the lanes and the high ones.
    let [mut lanes, mut running_lanes, mut highs, mut running_highs] = [u64x8::splat(simd, 0); 4];
    for &vector in vectors {
        let vector: u64x8<S> = u8x64::simd_from(simd, vector).bitcast();
        lanes += vector;
        running_lanes += lanes;
        highs += vector >> 32;
        running_highs += highs;
    }
    let both = <[u64; 8]>::from(lanes - (highs << 32) + highs);
    let running = <[u64; 8]>::from(running_lanes - (running_highs << 32) + running_highs);
    let (end, highs) = (offset + 64 * vectors.len(), <[u64; 8]>::from(highs));
    let mut sum = 0u64;
    for lane in 0..8 {
        let as_if_low = weigh([both[lane], running[lane]], end + 8 * lane, 64);
        sum = sum.wrapping_add(as_if_low).wrapping_add(highs[lane] << 1);
    }
    let (words, last) = rest.as_chunks();
    let last = last.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
    let words = sum_groups(words.iter().map(|&it| [u32::from_le_bytes(it)]), end, 4);
    sum.wrapping_add(words).wrapping_add(last.wrapping_mul(weight(offset + bytes.len() / 4 * 4)))
}

/// The checksum of groups of `N` words, which are `stride` bytes apart from `offset` on.
#[inline(always)]
fn sum_groups<const N: usize>(
    groups: impl ExactSizeIterator<Item = [u32; N]>,
    offset: usize,
    stride: usize,
) -> u64 {
    let (end, mut sums, mut running) = (offset + groups.len() * stride, [0u64; N], [0u64; N]);
    for words in groups {
        for lane in 0..N {
            sums[lane] = sums[lane].wrapping_add(words[lane].into());
            running[lane] = running[lane].wrapping_add(sums[lane]);
        }
    }
    let lanes = (0..N).map(|lane| weigh([sums[lane], running[lane]], end + 4 * lane, stride));
    lanes.fold(0, u64::wrapping_add)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn noise(count: usize) -> Vec<u8> {
        (1..=count as u32)
            .map(|it| (it.wrapping_mul(it).wrapping_mul(0x9e37_79b1) >> 24) as u8)
            .collect()
    }

    #[test]
    fn it_is_the_weighted_sum_for_any_length_and_offset() {
        for (length, first) in (0..400).zip([0, 1, 77, 1 << 33].into_iter().cycle()) {
            let (bytes, mut sum) = (noise(length), 0u64);
            for (at, &byte) in (0u64..).zip(&bytes) {
                let value = u64::from(byte) << (at % 4 * 8);
                sum = sum.wrapping_add(value.wrapping_mul(2 * (first + at / 4) + 1));
            }
            assert_eq!(checksum(&bytes, 4 * first as usize), sum);
        }
    }

    #[test]
    fn no_two_flips_cancel() {
        let (mut bytes, mut changes) = (noise(800), BTreeSet::from([0]));
        let right = checksum(&bytes, 0);
        for bit in 0..8 * bytes.len() {
            bytes[bit / 8] ^= 1 << (bit % 8);
            let change = checksum(&bytes, 0).wrapping_sub(right) as i64;
            assert!(changes.insert(change.unsigned_abs()), "bit {bit} could cancel another");
            bytes[bit / 8] ^= 1 << (bit % 8);
        }
    }
}
