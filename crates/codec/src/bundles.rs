//! Packs signed 32-bit residuals in *bundles*: eight of one field, which all get the width of the
//! widest. Eight values of `w` bits take `w` bytes, so no bits are carried from bundle to bundle.
//!
//! A *set* is eight vectors of 16 words, and each lane of it is a bundle, as in SIMD-BP128 (Lemire and
//! Boytsov, 2015). Up to eight sets share a header. For each lane it has one byte, with the least width
//! and the bits that the others exceed it by, and then those excesses as a bundle. A bundle is stored in
//! *digits* of up to eight bits of each value: the lowest digits of a set's bundles, then the next.

use std::array::from_fn;

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i32x16, u32x16};

use crate::lanes::{join_words, split_words};

pub type Set<S> = [u32x16<S>; 8];

const LANES: usize = 16;
/// The most sets that share a header.
pub const MAX_SETS: usize = 8;
/// Those of the header, and four for each set.
const MAX_DIGITS: usize = 1 + 4 * MAX_SETS;
/// The most that a header and its sets take, and room for storing the last digit as a whole word.
pub const MAX_PACKED_BYTES: usize = LANES + MAX_DIGITS * LANES * 8 + 8;

/// The digits of the sets that share a header, with their unused bytes.
#[repr(align(64))]
pub struct Digits {
    /// Two halves of 64 bytes, with a word of eight bytes for each lane.
    words: [[u8; 8 * LANES]; MAX_DIGITS],
    /// How many bytes of each word are used.
    sizes: [[u32; LANES]; MAX_DIGITS],
}

impl Default for Digits {
    fn default() -> Digits {
        Digits { words: [[0; _]; _], sizes: [[0; _]; _] }
    }
}

impl Digits {
    /// Packs some `sets`, which `make` gives by their number and must be inlined. Returns their size.
    #[inline(always)]
    pub fn pack<S: Simd>(
        &mut self,
        simd: S,
        sets: usize,
        mut make: impl FnMut(usize) -> Set<S>,
        out: &mut [u8; MAX_PACKED_BYTES],
    ) -> usize {
        let (mut widths, mut count) = ([u32x16::splat(simd, 0); MAX_SETS], 1);
        for (number, width) in widths[..sets].iter_mut().enumerate() {
            let (mut set, mut changes) = (make(number), u32x16::splat(simd, 0));
            for values in set {
                changes |= values ^ (values + values);
            }
            *width = bit_length(changes);
            self.put(count, set, width.min(8));
            let mut left = *width;
            count += 1;
            while left.simd_gt(8).any_true() {
                set = [
                    set[0] >> 8,
                    set[1] >> 8,
                    set[2] >> 8,
                    set[3] >> 8,
                    set[4] >> 8,
                    set[5] >> 8,
                    set[6] >> 8,
                    set[7] >> 8,
                ];
                left = left.max(8) - 8;
                self.put(count, set, left.min(8));
                count += 1;
            }
        }
        for number in sets..MAX_SETS {
            widths[number] = widths[0];
        }
        let (mut least, mut excesses) = (u32x16::splat(simd, 31), u32x16::splat(simd, 0));
        for width in widths {
            least = least.min(width);
        }
        for width in &mut widths {
            *width -= least;
            excesses |= *width;
        }
        let excess_bits = bit_length(excesses);
        self.put(0, widths, excess_bits);
        let (header, out) = out.split_at_mut(LANES);
        for (byte, lane) in header.iter_mut().zip((least | excess_bits << 5).to_array()) {
            *byte = lane as u8;
        }
        LANES + join_words(simd, &self.words[..count], &self.sizes, out)
    }

    /// Joins the lowest `bits` of a set's values, the first value lowest.
    #[inline(always)]
    fn put<S: Simd>(&mut self, index: usize, set: Set<S>, bits: u32x16<S>) {
        let mask = (u32x16::splat(bits.simd, 1) << bits) - 1;
        let (mut low, mut high) = (set[3] & mask, set[7] & mask);
        for n in [2, 1, 0] {
            (low, high) = (low << bits | set[n] & mask, high << bits | set[n + 4] & mask);
        }
        // A shift by 32 differs between processors, so it is made in two.
        let (half, rest) = (bits + bits, u32x16::splat(bits.simd, 16) - bits - bits);
        let (first, second) = (low | high << half << half).interleave(high >> rest >> rest);
        let halves = self.words[index].as_chunks_mut().0;
        first.to_bytes().store_array(&mut halves[0]);
        second.to_bytes().store_array(&mut halves[1]);
        bits.store_array(&mut self.sizes[index]);
    }

    /// The inverse of [`Digits::pack`]. `bytes` must go on for 136 bytes after the sets.
    #[inline(always)]
    pub fn unpack<S: Simd>(
        &mut self,
        simd: S,
        bytes: &[u8],
        sets: usize,
        mut take: impl FnMut(usize, Set<S>),
    ) -> Option<usize> {
        let (header, bytes) = bytes.split_first_chunk::<LANES>()?;
        let header = u32x16::load_array(simd, from_fn(|lane| header[lane].into()));
        (header >> 5).store_array(&mut self.sizes[0]);
        let header_bytes = split_words(simd, bytes, &self.sizes[..1], &mut self.words)?;
        let mut widths = self.get(simd, 0);

        let (mut ends, mut count) = ([0; MAX_SETS], 0);
        for (width, end) in widths.iter_mut().zip(&mut ends).take(sets) {
            *width = (*width + (header & 31)).min(32);
            let mut left = *width;
            loop {
                left.min(8).store_array(&mut self.sizes[count]);
                (count, left) = (count + 1, left - left.min(8));
                if left.simd_eq(0).all_true() {
                    break;
                }
            }
            *end = count;
        }
        let rest = bytes.get(header_bytes..)?;
        let size = split_words(simd, rest, &self.sizes[..count], &mut self.words)?;

        let mut first = 0;
        for (number, (width, end)) in widths.into_iter().zip(ends).enumerate().take(sets) {
            let mut set = self.get(simd, first);
            for index in first + 1..end {
                for (values, digit) in set.iter_mut().zip(self.get(simd, index)) {
                    *values |= digit << (8 * (index - first) as u32);
                }
            }
            let unused = ((u32x16::splat(simd, 32) - width) & 31).bitcast::<i32x16<S>>();
            for values in &mut set {
                *values = (values.bitcast::<i32x16<S>>() << unused >> unused).bitcast();
            }
            take(number, set);
            first = end;
        }
        Some(LANES + header_bytes + size)
    }

    /// The inverse of [`Digits::put`]. The unused bytes of a word do not matter.
    #[inline(always)]
    fn get<S: Simd>(&self, simd: S, index: usize) -> Set<S> {
        let (bits, halves) =
            (u32x16::load_array(simd, self.sizes[index]), self.words[index].as_chunks::<64>().0);
        let first = u32x16::from_bytes(SimdFrom::simd_from(simd, halves[0]));
        let (mut low, upper) =
            first.deinterleave(u32x16::from_bytes(SimdFrom::simd_from(simd, halves[1])));
        let (half, rest) = (bits + bits, u32x16::splat(simd, 16) - bits - bits);
        let mut high = low >> half >> half | upper << rest << rest;
        let mask = (u32x16::splat(simd, 1) << bits) - 1;
        let mut set = [mask; 8];
        for n in 0..4 {
            (set[n], set[n + 4]) = (low & mask, high & mask);
            (low, high) = (low >> bits, high >> bits);
        }
        set
    }
}

/// The number of bits up to the leading one, from the exponent of a float: AVX2 cannot count zeros.
/// The bit after the leading one is cleared, so that no rounding changes the exponent.
#[inline(always)]
fn bit_length<S: Simd>(lanes: u32x16<S>) -> u32x16<S> {
    let floats: f32x16<S> = (lanes & !(lanes >> 1)).bitcast::<i32x16<S>>().to_float();
    (floats.bitcast::<u32x16<S>>() >> 23).max(126).min(126 + 32) - 126
}
