//! Checksums that find a bit which has flipped while cells were in memory.
//!
//! A step reads all of its own block, but only the faces of its neighbours. So a margin divides
//! each axis in three, and a seal has a [checksum] for each of the 27 zones. That costs far less than a
//! [digest](crate::Digest). A reader may want a few cells of the middle, so a seal also has *marks*:
//! the checksums of all the bytes up to some places.

use std::array::from_fn;
use std::ops::Range;

use crate::checksum::Rows;
use crate::{Cell, Cells, Margin, Region, checksum};

/// Marks are about this far apart, or one row if that is longer.
const MARK_BYTES: usize = 32 << 10;

/// The checksum of the cells of `part` that have these `numbers` in its C order.
fn sum_part(cells: &Cells, part: Region, mut numbers: Range<usize>) -> u64 {
    let (region, cell_bytes, mut sum) = (cells.region(), cells.cell_bytes(), 0u64);
    let row_bytes = region.extent()[2] as usize * cell_bytes;
    while !numbers.is_empty() {
        let [z, y, x] = part.cell_at(numbers.start);
        // A part of one row, or whole rows of one plane.
        let width = numbers.len().min((part.high[2] - x) as usize);
        let most_rows = if x == part.low[2] { (part.high[1] - y) as usize } else { 1 };
        let count = most_rows.min(numbers.len() / width);
        let offset = region.index_of([z, y, region.low[2]]) * cell_bytes;
        let (bytes, first) =
            (&cells.bytes()[offset..][..count * row_bytes], (x - region.low[2]) as usize);
        let rows = Rows { bytes, row_bytes, offset, stride: row_bytes };
        sum = sum.wrapping_add(rows.checksum(first * cell_bytes..(first + width) * cell_bytes));
        numbers.start += count * width;
    }
    sum
}

/// The checksums of some cells, which are taken in C order.
#[derive(Clone, Debug)]
pub struct Seal {
    /// Where the zones of each axis begin and end.
    cuts: [[u32; 4]; 3],
    sums: [[[u64; 3]; 3]; 3],
    cell_bytes: usize,
    marks: Vec<Mark>,
    /// What has been added so far.
    done: Mark,
}

/// The checksum of the first so many bytes.
#[derive(Clone, Copy, Debug, Default)]
struct Mark {
    bytes: usize,
    sum: u64,
}

impl Seal {
    /// Begins the seal of `region`, of which other steps read the cells within `margin` of a face.
    pub fn new(region: Region, cell_bytes: usize, margin: Margin) -> Seal {
        let cuts = from_fn(|axis| {
            let (low, high) = (region.low[axis], region.high[axis]);
            let inner = low.saturating_add(margin[axis]).min(high);
            [low, inner, high.saturating_sub(margin[axis]).max(inner), high]
        });
        Seal {
            cuts,
            sums: Default::default(),
            cell_bytes,
            marks: Vec::new(),
            done: Mark::default(),
        }
    }

    /// Adds the next cells.
    pub fn add(&mut self, mut bytes: &[u8]) {
        let [zs, ys, xs] = self.cuts.map(|cuts| cuts.map(|cut| (cut - cuts[0]) as usize));
        let [_, left_end, right_start, row_bytes] = xs.map(|cut| cut * self.cell_bytes);
        let zone = |cuts: [usize; 4], at: usize| cuts[1..].partition_point(|&cut| cut <= at);
        while !bytes.is_empty() {
            let offset = self.done.bytes;
            if offset >= self.marks.last().map_or(0, |it| it.bytes) + MARK_BYTES {
                self.marks.push(self.done);
            }
            let (row, start) = (offset / row_bytes, offset % row_bytes);
            let (z_zone, y) = (zone(zs, row / ys[3]), row % ys[3]);
            // A part of one row, or whole rows that lie in the same zones.
            let rows = (ys[zone(ys, y) + 1] - y).min(bytes.len().min(MARK_BYTES) / row_bytes);
            let run_bytes = (row_bytes - start).min(bytes.len());
            let part;
            (part, bytes) = bytes.split_at(run_bytes * if start == 0 { rows.max(1) } else { 1 });
            let [a, b] = [left_end, right_start].map(|it| it.saturating_sub(start).min(run_bytes));
            let all = checksum(part, offset);
            let rows = Rows { bytes: part, row_bytes: run_bytes, offset, stride: row_bytes };
            let [left, right] = [0..a, b..run_bytes].map(|it| rows.checksum(it));
            let sums = &mut self.sums[z_zone][zone(ys, y)];
            let added = [left, all.wrapping_sub(left).wrapping_sub(right), right];
            *sums = from_fn(|x_zone| sums[x_zone].wrapping_add(added[x_zone]));
            self.done = Mark { bytes: offset + part.len(), sum: self.done.sum.wrapping_add(all) };
        }
    }

    /// The zones that meet `part`, as one box, and their checksum.
    fn cover(&self, part: Region) -> (Region, u64) {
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
        (Region { low, high }, sums.copied().fold(0, u64::wrapping_add))
    }

    /// Pairs of marks that have all of `part` between them, which lies in the sealed `region`.
    fn spans(&self, region: Region, part: Region) -> Vec<[Mark; 2]> {
        let mut spans = Vec::<[Mark; 2]>::new();
        for z in part.low[0]..part.high[0] {
            let corners = [[z, part.low[1], part.low[2]], [z, part.high[1] - 1, part.high[2] - 1]];
            let [before, after] = corners.map(|cell| {
                let offset = region.index_of(cell) * self.cell_bytes;
                self.marks.partition_point(|it| it.bytes <= offset)
            });
            let start = before.checked_sub(1).map_or(Mark::default(), |it| self.marks[it]);
            let joined = spans.pop_if(|[_, end]| start.bytes <= end.bytes);
            let end = self.marks.get(after).copied().unwrap_or(self.done);
            spans.push([joined.map_or(start, |[start, _]| start), end]);
        }
        spans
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
    expected: u64,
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
        let Some((spans, _)) = self.spans_for(part) else {
            return SealCheck::new(self, part).is_none_or(SealCheck::finish);
        };
        spans.iter().all(|[start, end]| {
            let sum = checksum(&self.bytes()[start.bytes..end.bytes], start.bytes);
            start.sum.wrapping_add(sum) == end.sum
        })
    }

    /// How many bytes [`Cells::is_intact`] reads.
    pub fn checked_bytes(&self, part: Region) -> usize {
        self.spans_for(part).map_or_else(|| self.zone_bytes(part), |(_, bytes)| bytes)
    }

    fn zone_bytes(&self, part: Region) -> usize {
        let both = self.seal().zip(part.intersect(&self.region()));
        both.map_or(0, |(seal, part)| seal.cover(part).0.volume() * self.cell_bytes())
    }

    /// The spans that cover `part`, and their size, if that is less than the size of its zones.
    fn spans_for(&self, part: Region) -> Option<(Vec<[Mark; 2]>, usize)> {
        let spans = self.seal()?.spans(self.region(), part.intersect(&self.region())?);
        let bytes = spans.iter().map(|[start, end]| end.bytes - start.bytes).sum();
        (bytes < self.zone_bytes(part)).then_some((spans, bytes))
    }

    /// A copy of the cells of `part`, unless a bit has flipped since they were sealed. The copy is
    /// summed in their place, since it is in the processor's cache.
    pub fn copy_if_intact(&self, part: Region) -> Option<Cells> {
        let (region, cell_bytes) = (self.region(), self.cell_bytes());
        let mut copy = Vec::with_capacity(part.volume() * cell_bytes);
        self.append_to(part, &mut copy);
        let is_intact = self.seal().is_none_or(|seal| {
            let (covered, expected) = seal.cover(part);
            let [row_bytes, stride] = [part, region].map(|it| it.extent()[2] as usize * cell_bytes);
            let planes = copy.chunks(row_bytes * part.extent()[1] as usize).zip(part.low[0]..);
            let copied = planes.map(|(bytes, z)| {
                let offset = region.index_of([z, part.low[1], part.low[2]]) * cell_bytes;
                Rows { bytes, row_bytes, offset, stride }.checksum(0..row_bytes)
            });
            let others = covered.uncovered_by([part]).into_iter();
            let others = others.map(|other| sum_part(self, other, 0..other.volume()));
            copied.chain(others).fold(0, u64::wrapping_add) == expected
        });
        is_intact.then(|| Cells::new(part, copy))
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
                assert_eq!(cells.is_intact(part), is_intact);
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
    fn a_small_box_in_the_middle_is_checked_without_the_rest() {
        let region = Region { low: [0, 10, 20], high: [9, 210, 320] };
        let mut bytes = Vec::from_iter((0..region.volume() as u32).flat_map(u32::to_le_bytes));
        let seal = Cells::new(region, bytes.clone()).sealed([3; 3]).seal().unwrap().clone();
        for y in (13..200).step_by(9) {
            let part = Region { low: [4, y, 100], high: [6, y + 3, 102] };
            let cells = |bytes: &[u8]| Cells::new(region, bytes.to_vec()).with_seal(seal.clone());
            assert!(
                cells(&bytes).is_intact(part) && cells(&bytes).checked_bytes(part) < 8 * MARK_BYTES
            );
            for cell in [part.low, part.high.map(|it| it - 1)] {
                bytes[4 * region.index_of(cell)] ^= 1;
                assert!(!cells(&bytes).is_intact(part));
                bytes[4 * region.index_of(cell)] ^= 1;
            }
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
