//! A hash of cells that does not depend on how they are divided into blocks.

use std::fmt;
use std::iter::Sum;
use std::ops::Add;

use fearless_simd::{Level, dispatch, prelude::*, u32x16, u64x8};
use serde::{Deserialize, Serialize};

use crate::{Cells, Grid, Region};

const STEP: u64 = 0x9e37_79b9_7f4a_7c15;
/// The words that are hashed together.
const LANES: usize = 8;
/// A hash is one long chain of operations, so this many vectors go through it side by side.
const CHAINS: usize = 4;

/// The sum, modulo 2^64, of a hash of every word of the state and its place.
///
/// Take the whole state in C order as little-endian words: of 64 bits if a cell's size is a
/// multiple of 8, otherwise of 32. Word number `n` adds `splitmix64(word + (n + 1) * STEP)`.
/// The digests of disjoint regions therefore add up to the digest of their union, and any
/// change to one word changes the digest. It detects faults; it does not resist forgery.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub u64);

impl Digest {
    /// The digest of `cells`, a part of `grid`.
    pub fn of(grid: &Grid, cells: &Cells) -> Digest {
        Digest::of_part(grid, &cells.region(), cells.bytes())
    }

    /// Likewise, for the `bytes` of a `region` that is not empty.
    pub fn of_part(grid: &Grid, region: &Region, bytes: &[u8]) -> Digest {
        Digest::of_run(grid, region, bytes.len() / region.volume().max(1), 0, bytes)
    }

    /// Likewise, for some consecutive cells of `region`, whose `bytes` begin at `offset` in it.
    pub fn of_run(
        grid: &Grid,
        region: &Region,
        cell_bytes: usize,
        offset: usize,
        bytes: &[u8],
    ) -> Digest {
        if bytes.is_empty() {
            return Digest(0);
        }
        let (whole, cells) = (&grid.whole(), (cell_bytes, offset / cell_bytes, bytes));
        Digest(dispatch!(Level::new(), simd => hash_rows(simd, whole, region, cells)))
    }
}

#[inline(always)]
fn hash_rows<S: Simd>(
    simd: S,
    whole: &Region,
    region: &Region,
    (cell_bytes, first, mut bytes): (usize, usize, &[u8]),
) -> u64 {
    let word_bytes = if cell_bytes.is_multiple_of(8) { 8 } else { 4 };
    let cell_step = ((cell_bytes / word_bytes) as u64).wrapping_mul(STEP);
    let (mut sums, [_, ny, nx]) =
        (u64x8::splat(simd, 0), region.extent().map(|length| length as usize));
    let (mut z, mut y, mut x) = (first / nx / ny, first / nx % ny, first % nx);
    while !bytes.is_empty() {
        let cell = [region.low[0] + z as u32, region.low[1] + y as u32, region.low[2] + x as u32];
        let (place, run) = ((whole.index_of(cell) as u64).wrapping_mul(cell_step), bytes);
        let run = &run[..run.len().min((nx - x) * cell_bytes)];
        match word_bytes {
            8 => add_run(simd, &mut sums, run, place, u64::from_le_bytes),
            _ => add_run(simd, &mut sums, run, place, |word| u32::from_le_bytes(word).into()),
        }
        bytes = &bytes[run.len()..];
        (z, y, x) = if y + 1 < ny { (z, y + 1, 0) } else { (z + 1, 0, 0) };
    }
    <[u64; LANES]>::from(sums).into_iter().fold(0, u64::wrapping_add)
}

/// Adds the hashes of a row's words to partial sums. `place` is that of the word before them.
#[inline(always)]
fn add_run<S: Simd, const B: usize>(
    simd: S,
    sums: &mut u64x8<S>,
    run: &[u8],
    place: u64,
    read: impl Fn([u8; B]) -> u64 + Copy,
) {
    let numbers = u64x8::simd_from(simd, [1, 2, 3, 4, 5, 6, 7, 8]);
    let (words, mut places) = (run.as_chunks::<B>().0, numbers * STEP + place);
    let (vectors, rest) = words.as_chunks::<LANES>();
    let (groups, singles) = vectors.as_chunks::<CHAINS>();
    for group in groups {
        add_vectors(simd, (sums, &mut places), group, read);
    }
    let (pairs, singles) = singles.as_chunks::<2>();
    if let [pair] = pairs {
        add_vectors(simd, (sums, &mut places), pair, read);
    }
    if let &[single] = singles {
        add_vectors(simd, (sums, &mut places), &[single], read);
    }
    if rest.is_empty() {
        return;
    }
    // The words that are left go in the last lanes of a vector.
    let skipped = LANES - rest.len();
    let last = words.last_chunk::<LANES>().copied().unwrap_or_else(|| {
        let mut last = [[0; B]; LANES];
        last[skipped..].copy_from_slice(rest);
        last
    });
    places -= STEP.wrapping_mul(skipped as u64);
    let [hashes] = mix(simd, [u64x8::simd_from(simd, last.map(read)) + places]);
    *sums = numbers.simd_gt(skipped as u64).select(*sums + hashes, *sums);
}

#[inline(always)]
fn add_vectors<S: Simd, const B: usize, const N: usize>(
    simd: S,
    (sums, places): (&mut u64x8<S>, &mut u64x8<S>),
    vectors: &[[[u8; B]; LANES]; N],
    read: impl Fn([u8; B]) -> u64 + Copy,
) {
    let mut words = [*places; N];
    for (words, vector) in words.iter_mut().zip(vectors) {
        *words = u64x8::simd_from(simd, vector.map(read)) + *places;
        *places += STEP.wrapping_mul(LANES as u64);
    }
    for hashes in mix(simd, words) {
        *sums += hashes;
    }
}

#[inline(always)]
fn mix<S: Simd, const N: usize>(simd: S, mut hashes: [u64x8<S>; N]) -> [u64x8<S>; N] {
    shift_in(&mut hashes, 30);
    for hash in &mut hashes {
        *hash = multiply(simd, *hash, 0xbf58_476d_1ce4_e5b9);
    }
    shift_in(&mut hashes, 27);
    for hash in &mut hashes {
        *hash = multiply(simd, *hash, 0x94d0_49bb_1331_11eb);
    }
    shift_in(&mut hashes, 31);
    hashes
}

#[inline(always)]
fn shift_in<S: Simd, const N: usize>(hashes: &mut [u64x8<S>; N], bits: u32) {
    for hash in hashes {
        *hash ^= *hash >> bits;
    }
}

/// AVX2 multiplies only halves of words. An upper half is multiplied where it is, which saves a shuffle.
#[inline(always)]
fn multiply<S: Simd>(simd: S, words: u64x8<S>, factor: u64) -> u64x8<S> {
    #[cfg(target_arch = "x86_64")]
    if matches!(simd.level(), Level::Avx2(_)) {
        let factors: u32x16<S> = u64x8::splat(simd, factor << 32).bitcast();
        let upper: u64x8<S> = (words.bitcast::<u32x16<S>>() * factors).bitcast();
        return (words & u64::from(u32::MAX)) * factor + upper;
    }
    words * u64x8::splat(simd, factor)
}

impl Add for Digest {
    type Output = Digest;

    fn add(self, other: Digest) -> Digest {
        Digest(self.0.wrapping_add(other.0))
    }
}

impl Sum for Digest {
    fn sum<I: Iterator<Item = Digest>>(digests: I) -> Digest {
        digests.fold(Digest::default(), Add::add)
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_of_every_length_have_the_digest_of_the_definition() {
        let splitmix64 = |z: u64| {
            let z = (z ^ z >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            let z = (z ^ z >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
            Digest(z ^ z >> 31)
        };
        for (cell_bytes, word_bytes) in [(4, 4), (8, 8), (12, 4), (16, 8)] {
            for grid in (1..75).map(|width| Grid::new([2, 3, width], [false; 3]).unwrap()) {
                let count = grid.whole().volume() as u64 * cell_bytes;
                let bytes = Vec::from_iter((0..count).map(|n| splitmix64(n).0 as u8));
                let hashes = bytes.chunks(word_bytes).zip(1..).map(|(bytes, number)| {
                    let word = bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
                    splitmix64(STEP.wrapping_mul(number).wrapping_add(word))
                });
                let (whole, expected, size) = (grid.whole(), hashes.sum(), cell_bytes as usize);
                assert_eq!(Digest::of_part(&grid, &whole, &bytes), expected);
                #[cfg(target_arch = "x86_64")]
                if let Some(simd) = Level::new().as_avx2() {
                    let hash = || hash_rows(simd, &whole, &whole, (size, 0, &bytes));
                    assert_eq!(Digest(simd.vectorize(hash)), expected);
                }
                let runs = bytes.chunks(11 * size).zip((0..).step_by(11 * size));
                let runs = runs.map(|(run, at)| Digest::of_run(&grid, &whole, size, at, run));
                assert_eq!(runs.sum::<Digest>(), expected);
            }
        }
    }
}
