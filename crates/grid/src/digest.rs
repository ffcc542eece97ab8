//! A hash of cells that does not depend on how they are divided into blocks.

use std::fmt;
use std::iter::Sum;
use std::ops::Add;

use serde::{Deserialize, Serialize};

use crate::{Cells, Grid, Region};

const STEP: u64 = 0x9e37_79b9_7f4a_7c15;

/// The sum, modulo 2^64, of a hash of every word of the state and its place.
///
/// Take the whole state in C order as little-endian words: of 64 bits if a cell's size is a
/// multiple of 8, otherwise of 32. Word number `n` adds `splitmix64(word + (n + 1) * STEP)`.
/// The digests of disjoint regions therefore add up to the digest of their union, and any
/// change to one word changes the digest. It detects faults; it does not resist forgery.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest(pub u64);

impl Digest {
    /// The digest of `cells`, a part of `grid`.
    pub fn of(grid: &Grid, cells: &Cells) -> Digest {
        Digest::of_part(grid, &cells.region(), cells.bytes())
    }

    /// Likewise, for the `bytes` of a `region` that is not empty.
    pub fn of_part(grid: &Grid, region: &Region, bytes: &[u8]) -> Digest {
        Digest(if bytes.is_empty() { 0 } else { hash_rows(&grid.whole(), region, bytes) })
    }
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn hash_rows(whole: &Region, region: &Region, bytes: &[u8]) -> u64 {
    let cell_bytes = bytes.len() / region.volume();
    let word_bytes = if cell_bytes.is_multiple_of(8) { 8 } else { 4 };
    let cell_step = ((cell_bytes / word_bytes) as u64).wrapping_mul(STEP);
    let mut sum = 0_u64;
    for (first, run) in region.rows().zip(bytes.chunks(region.extent()[2] as usize * cell_bytes)) {
        let place = (whole.index_of(first) as u64).wrapping_mul(cell_step);
        sum = sum.wrapping_add(hash_run(run, word_bytes, place));
    }
    sum
}

#[inline(always)]
fn hash_run(run: &[u8], word_bytes: usize, place: u64) -> u64 {
    let hashes = match word_bytes {
        8 => run.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word)).fold((place, 0), mix),
        _ => {
            let words = run.as_chunks().0.iter().map(|&word| u32::from_le_bytes(word).into());
            words.fold((place, 0), mix)
        }
    };
    hashes.1
}

#[inline(always)]
fn mix((place, sum): (u64, u64), word: u64) -> (u64, u64) {
    let place = place.wrapping_add(STEP);
    let hash = word.wrapping_add(place);
    let hash = (hash ^ hash >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let hash = (hash ^ hash >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    (place, sum.wrapping_add(hash ^ hash >> 31))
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
