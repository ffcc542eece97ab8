//! Checksums that find a bit which has flipped while cells were in memory.
//!
//! A step reads all of its own block, but only the faces of its neighbours. So a margin divides
//! each axis in three, and a seal has a sum for each of the 27 zones. A plain sum costs far less
//! than a [digest](crate::Digest), and any change to one word changes it.

use std::array::from_fn;
use std::ops::Range;

use fearless_simd::{Level, dispatch, prelude::*, u8x16, u32x4};

use crate::{Cell, Cells, Margin, Region};

/// Shorter runs are summed without the loop for wide vectors, which is slow to start and to end.
const MIN_LONG_RUN_BYTES: usize = 256;

/// The sum, modulo 2^32, of the words of `bytes`, whose length is a multiple of 4.
pub fn checksum(bytes: &[u8]) -> u32 {
    dispatch!(Level::new(), _ => sum_words(bytes))
}

#[inline(always)]
fn sum_words(bytes: &[u8]) -> u32 {
    bytes.as_chunks().0.iter().fold(0, |sum, &word| sum.wrapping_add(u32::from_le_bytes(word)))
}

/// The checksum of the same `columns` of each of `rows`.
fn sum_columns(rows: &[u8], row_bytes: usize, columns: Range<usize>) -> u32 {
    if columns.is_empty() {
        return 0;
    } else if columns.len() == row_bytes {
        return checksum(rows);
    }
    if columns.len() >= MIN_LONG_RUN_BYTES {
        let runs = rows.chunks(row_bytes).map(|row| &row[columns.clone()]);
        return runs.map(checksum).fold(0, u32::wrapping_add);
    }
    let rest = columns.end - columns.len() % 16;
    let quads = dispatch!(Level::new(), simd => {
        let (mut sums, mut at) = (u32x4::splat(simd, 0), columns.start);
        while at + 48 <= rest {
            sums += sum_down::<_, 3>(simd, rows, row_bytes, at);
            at += 48;
        }
        while at < rest {
            sums += sum_down::<_, 1>(simd, rows, row_bytes, at);
            at += 16;
        }
        <[u32; 4]>::from(sums)
    });
    let words = (rest..columns.end).step_by(4).flat_map(|at| rows[at..].chunks(row_bytes));
    words.map(|it| sum_words(&it[..4])).chain(quads).fold(0, u32::wrapping_add)
}

/// Sums `N` vectors at `offset` in each of `rows`. Each row may miss the cache, and the loop is so
/// short that many of those waits overlap.
#[inline(always)]
fn sum_down<S: Simd, const N: usize>(
    simd: S,
    rows: &[u8],
    row_bytes: usize,
    offset: usize,
) -> u32x4<S> {
    let mut sums = u32x4::splat(simd, 0);
    for row in rows.chunks_exact(row_bytes) {
        for vector in row[offset..][..16 * N].as_chunks::<16>().0 {
            sums += u8x16::simd_from(simd, *vector).bitcast::<u32x4<S>>();
        }
    }
    sums
}

/// The checksum of the cells of `part` that have these `numbers` in its C order.
fn sum_part(cells: &Cells, part: Region, mut numbers: Range<usize>) -> u32 {
    let (region, cell_bytes, mut sum) = (cells.region(), cells.cell_bytes(), 0u32);
    let row_bytes = region.extent()[2] as usize * cell_bytes;
    while !numbers.is_empty() {
        let [z, y, x] = part.cell_at(numbers.start);
        // A part of one row, or whole rows of one plane.
        let width = numbers.len().min((part.high[2] - x) as usize);
        let most_rows = if x == part.low[2] { (part.high[1] - y) as usize } else { 1 };
        let count = most_rows.min(numbers.len() / width);
        let start = region.index_of([z, y, region.low[2]]) * cell_bytes;
        let (rows, first) =
            (&cells.bytes()[start..][..count * row_bytes], (x - region.low[2]) as usize);
        let columns = first * cell_bytes..(first + width) * cell_bytes;
        sum = sum.wrapping_add(sum_columns(rows, row_bytes, columns));
        numbers.start += count * width;
    }
    sum
}

/// The checksums of some cells, which are taken in C order.
#[derive(Clone, Debug)]
pub struct Seal {
    /// Where the zones of each axis begin and end.
    cuts: [[u32; 4]; 3],
    sums: [[[u32; 3]; 3]; 3],
    cell_bytes: usize,
    done_bytes: usize,
}

impl Seal {
    /// Begins the seal of `region`, of which other steps read the cells within `margin` of a face.
    pub fn new(region: Region, cell_bytes: usize, margin: Margin) -> Seal {
        let cuts = from_fn(|axis| {
            let (low, high) = (region.low[axis], region.high[axis]);
            let inner = low.saturating_add(margin[axis]).min(high);
            [low, inner, high.saturating_sub(margin[axis]).max(inner), high]
        });
        Seal { cuts, sums: Default::default(), cell_bytes, done_bytes: 0 }
    }

    /// Adds the next cells.
    pub fn add(&mut self, mut bytes: &[u8]) {
        let [zs, ys, xs] = self.cuts.map(|cuts| cuts.map(|cut| (cut - cuts[0]) as usize));
        let [_, left_end, right_start, row_bytes] = xs.map(|cut| cut * self.cell_bytes);
        let zone = |cuts: [usize; 4], at: usize| cuts[1..].partition_point(|&cut| cut <= at);
        while !bytes.is_empty() {
            let (row, start) = (self.done_bytes / row_bytes, self.done_bytes % row_bytes);
            let (z_zone, y) = (zone(zs, row / ys[3]), row % ys[3]);
            // A part of one row, or whole rows that lie in the same zones.
            let rows = (ys[zone(ys, y) + 1] - y).min(bytes.len() / row_bytes);
            let run_bytes = (row_bytes - start).min(bytes.len());
            let part;
            (part, bytes) = bytes.split_at(run_bytes * if start == 0 { rows.max(1) } else { 1 });
            let [a, b] = [left_end, right_start].map(|it| it.saturating_sub(start).min(run_bytes));
            let all = checksum(part);
            let [left, right] = [0..a, b..run_bytes].map(|it| sum_columns(part, run_bytes, it));
            let sums = &mut self.sums[z_zone][zone(ys, y)];
            let added = [left, all.wrapping_sub(left).wrapping_sub(right), right];
            *sums = from_fn(|x_zone| sums[x_zone].wrapping_add(added[x_zone]));
            self.done_bytes += part.len();
        }
    }

    /// The zones that meet `part`, as one box, and their checksum.
    fn cover(&self, part: Region) -> (Region, u32) {
        let zones: [Range<usize>; 3] = from_fn(|axis| {
            let cuts = &self.cuts[axis];
            cuts[1..].partition_point(|&cut| cut <= part.low[axis])
                ..cuts.partition_point(|&cut| cut < part.high[axis])
        });
        let low = from_fn(|axis| self.cuts[axis][zones[axis].start]);
        let high = from_fn(|axis| self.cuts[axis][zones[axis].end]);
        let [zs, ys, xs] = zones;
        let rows = self.sums[zs].iter().flat_map(|plane| &plane[ys.clone()]);
        let sums = rows.flat_map(|row| &row[xs.clone()]);
        (Region { low, high }, sums.copied().fold(0, u32::wrapping_add))
    }
}

/// A comparison of some cells with their seal, which can follow a sweep while the cells are in the
/// processor's cache.
pub struct SealCheck {
    cells: Cells,
    covered: Region,
    /// How many of those cells have been summed, in C order.
    done: usize,
    /// What the others must sum to.
    expected: u32,
}

impl SealCheck {
    /// A check that covers `part`. `None` if the cells have no seal, or are not in `part`.
    pub fn new(cells: &Cells, part: Region) -> Option<SealCheck> {
        let (covered, expected) = cells.seal()?.cover(part.intersect(&cells.region())?);
        Some(SealCheck { cells: cells.clone(), covered, done: 0, expected })
    }

    /// Where all the cells are, of which it checks some.
    pub fn region(&self) -> Region {
        self.cells.region()
    }

    /// Sums the cells that come before `end` in C order.
    pub fn advance(&mut self, end: Cell) {
        let count = self.covered.count_before(end);
        if count > self.done {
            let sum = sum_part(&self.cells, self.covered, self.done..count);
            (self.done, self.expected) = (count, self.expected.wrapping_sub(sum));
        }
    }

    /// Sums the rest, and returns whether the cells are as they were sealed.
    pub fn finish(mut self) -> bool {
        self.advance([u32::MAX; 3]);
        self.expected == 0
    }
}

impl Cells {
    /// Whether the cells of `part` are as they were sealed, if they were.
    pub fn is_intact(&self, part: Region) -> bool {
        SealCheck::new(self, part).is_none_or(SealCheck::finish)
    }

    /// A copy of the cells of `part`, unless a bit has flipped since they were sealed. The copy is
    /// summed in their place, since it is in one piece and in the processor's cache.
    pub fn copy_if_intact(&self, part: Region) -> Option<Cells> {
        let mut bytes = Vec::with_capacity(part.volume() * self.cell_bytes());
        self.append_to(part, &mut bytes);
        let is_intact = self.seal().is_none_or(|seal| {
            let (covered, expected) = seal.cover(part);
            let others = covered.uncovered_by([part]).into_iter();
            let sums = others.map(|other| sum_part(self, other, 0..other.volume()));
            sums.fold(checksum(&bytes), u32::wrapping_add) == expected
        });
        is_intact.then(|| Cells::new(part, bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_check_fails_for_each_flipped_bit_that_it_covers_and_never_otherwise() {
        let mut state = 1u64;
        let mut below = |end: u32| {
            state = state.wrapping_mul(0x5851_f42d_4c95_7f2d).wrapping_add(1);
            (state >> 33) as u32 % end
        };
        for _ in 0..3000 {
            let (low, margin) = ([5; 3].map(&mut below), [4, 4, 30].map(&mut below));
            let extent = [6, 7, 90].map(|most| 1 + below(most));
            let region = Region { low, high: from_fn(|axis| low[axis] + extent[axis]) };
            let cell_bytes = 4 * (1 + below(5) as usize);
            let mut bytes = vec![0; region.volume() * cell_bytes];
            bytes.fill_with(|| below(256) as u8);
            let mut seal = Seal::new(region, cell_bytes, margin);
            bytes.chunks(cell_bytes * (1 + below(400) as usize)).for_each(|it| seal.add(it));

            let low = from_fn(|axis| low[axis] + below(extent[axis]));
            let high = from_fn(|axis| low[axis] + 1 + below(region.high[axis] - low[axis]));
            let part = Region { low, high };
            let mut ends = [(); 20].map(|()| region.high.map(|high| below(high + 2)));
            ends.sort_unstable();
            let is_intact = |bytes: &[u8]| {
                let cells = Cells::new(region, bytes.to_vec()).with_seal(seal.clone());
                let mut check = SealCheck::new(&cells, part).unwrap();
                ends.iter().for_each(|&end| check.advance(end));
                let is_intact = check.finish();
                assert_eq!(cells.copy_if_intact(part), is_intact.then(|| cells.cut(part, None)));
                is_intact
            };
            assert!(is_intact(&bytes));
            let cell = from_fn(|axis| low[axis] + below(part.extent()[axis]));
            let place = region.index_of(cell) * cell_bytes + below(cell_bytes as u32) as usize;
            bytes[place] ^= 1 << below(8);
            assert!(!is_intact(&bytes));
        }
    }

    #[test]
    fn a_face_is_checked_without_the_middle() {
        let region = Region { low: [0, 10, 20], high: [9, 30, 50] };
        let face = Region { low: [0, 15, 47], high: [9, 20, 50] };
        let (covered, _) = Seal::new(region, 4, [3; 3]).cover(face);
        assert_eq!(covered, Region { low: [0, 13, 47], high: [9, 27, 50] });
    }
}
