//! The hot loop for a box: a value for each field of every cell within reach.

use std::array::from_fn;
use std::ops::Range;

use super::Word;
use super::sums::{Centre, MOST_LINES, Meaning, Sums, Target, clip};
use super::vectors::{LINE_LANES, Line, SMALL, Vectors};
use crate::wasm::abi::record::BOX_PADDING_WORDS;

// A cache line that sticks out of the first or the last row is still read whole.
const _: () = assert!(BOX_PADDING_WORDS >= LINE_LANES - 1);

impl Sums {
    /// Adds the part of a box that lies in the region, or returns false and changes nothing.
    ///
    /// Checking the values first would mean reading them twice. So it measures them as it adds
    /// them, and in the rare case that they prove too large it takes them back.
    #[inline(always)]
    pub fn add_box(
        &self,
        v: impl Vectors,
        target: &mut Target<'_>,
        centre: Centre,
        words: &[Word],
    ) -> bool {
        if *target.headroom < SMALL {
            return false;
        }
        let bound = self.sweep_box::<false>(v, target, centre, words).sqrt() + 1.0;
        // The root is not exact, but is far better than a factor of two.
        if 2.0 * bound < SMALL {
            *target.headroom -= bound;
            return true;
        }
        self.take_back(v, target, centre, words);
        false
    }

    #[cold]
    fn take_back(&self, v: impl Vectors, target: &mut Target<'_>, centre: Centre, words: &[Word]) {
        self.sweep_box::<true>(v, target, centre, words);
    }

    /// Returns the sum of the squares of the values, in quanta.
    #[inline(always)]
    fn sweep_box<const UNDO: bool>(
        &self,
        v: impl Vectors,
        target: &mut Target<'_>,
        centre: Centre,
        words: &[Word],
    ) -> f64 {
        let (fields, widths) = (self.scales.len(), self.reach.map(|cells| 2 * cells as usize + 1));
        let first: [i64; 3] = from_fn(|axis| centre[axis] - self.reach[axis]);
        let [planes, rows, cells] =
            from_fn(|axis| clip(first[axis], widths[axis], target.extent[axis]));
        let skipped = |axis: usize, index: usize| (index as i64 - first[axis]) as usize;
        let row_words = widths[2] * fields;
        let first_row = skipped(0, planes.start) * widths[1] + skipped(1, rows.start);
        let mut lines =
            cells.start * fields / LINE_LANES..(cells.end * fields).div_ceil(LINE_LANES);
        let mut squares = 0.0;
        while !lines.is_empty() {
            let lane = lines.start * LINE_LANES;
            let meaning = ((lane + LINE_LANES) as i64 - first[2] * fields as i64) as usize;
            let strip = Strip {
                planes: &target.planes[planes.clone()],
                rows: rows.len(),
                first_lane: rows.start * target.row_lanes + lane,
                row_lanes: target.row_lanes,
                meanings: &self.meanings[meaning..],
                cells: skipped(2, cells.start)..skipped(2, cells.end),
                words: &words[BOX_PADDING_WORDS + first_row * row_words + meaning - LINE_LANES..],
                row_words,
                plane_words: widths[1] * row_words,
            };
            squares += match lines.len() {
                1 => strip.add::<1, UNDO>(v, target.ring),
                2 => strip.add::<2, UNDO>(v, target.ring),
                3 => strip.add::<3, UNDO>(v, target.ring),
                _ => strip.add::<MOST_LINES, UNDO>(v, target.ring),
            };
            lines.start += MOST_LINES;
        }
        squares
    }
}

/// A few cache lines of every row of a box.
struct Strip<'a> {
    planes: &'a [usize],
    rows: usize,
    /// From the start of a plane.
    first_lane: usize,
    row_lanes: usize,
    /// From the first line's on.
    meanings: &'a [Meaning],
    /// Those of a row that are in the region. The module need not have written the others.
    cells: Range<usize>,
    /// From the one for the first lane on.
    words: &'a [Word],
    row_words: usize,
    plane_words: usize,
}

impl Strip<'_> {
    #[inline(always)]
    fn add<const LINES: usize, const UNDO: bool>(self, v: impl Vectors, ring: &mut [i64]) -> f64 {
        let meanings = &self.meanings[..=(LINES - 1) * LINE_LANES];
        let (mut masks, mut scales) = ([v.mask(&[0; _], 0..0); LINES], [v.splat(0.0); LINES]);
        for n in 0..LINES {
            let Meaning { cell, scale, .. } = &meanings[n * LINE_LANES];
            (masks[n], scales[n]) = (v.mask(cell, self.cells.clone()), v.load(scale));
        }
        let span = |stride: usize| self.rows.saturating_sub(1) * stride + LINES * LINE_LANES;
        let mut squares = [v.splat(0.0); LINES];
        for (z, plane) in self.planes.iter().enumerate() {
            let lanes = ring[plane + self.first_lane..][..span(self.row_lanes)].as_mut_ptr();
            let words = self.words[z * self.plane_words..][..span(self.row_words)].as_ptr();
            for y in 0..self.rows {
                // SAFETY: both spans were checked, and they end with the last row's lines.
                let (row, values): (&mut [Line<i64>; LINES], &[Line<Word>; LINES]) = unsafe {
                    let row = &mut *lanes.add(y * self.row_lanes).cast();
                    (row, &*words.add(y * self.row_words).cast())
                };
                for n in 0..LINES {
                    let scaled = v.multiply_where(masks[n], &values[n], scales[n]);
                    squares[n] = v.add_squares(squares[n], scaled);
                    if UNDO {
                        let mut added = [0; LINE_LANES];
                        v.accumulate(&mut added, scaled);
                        row[n] = from_fn(|lane| row[n][lane].wrapping_sub(added[lane]));
                    } else {
                        v.accumulate(&mut row[n], scaled);
                    }
                }
            }
        }
        v.total(squares)
    }
}
