//! The hot loop for a box: a value for each field of every cell within reach.

use std::array::from_fn;

use super::sums::{Footprint, MAX_VECTORS, Strip, Sums, Target};
use super::vectors::{Index, LINE_LANES, SMALL, Vectors};
use crate::wasm::abi::Word;
use crate::wasm::abi::record::BOX_PADDING_WORDS;

// A vector that sticks out of the first or the last row is still read whole.
const _: () = assert!(BOX_PADDING_WORDS >= LINE_LANES - 1);

impl Sums {
    /// Adds the part of a box that lies in the region, or returns false and changes nothing.
    ///
    /// Checking the values first would mean reading them twice. So it measures them as it adds
    /// them, and in the rare case that they prove too large it takes them back.
    #[inline(always)]
    pub fn add_box<const N: usize>(
        &self,
        v: impl Vectors<N>,
        target: &mut Target<'_>,
        footprint: &Footprint,
        words: &[Word],
    ) -> bool {
        if *target.headroom < SMALL {
            return false;
        }
        let bound = self.sweep_box::<N, false>(v, target, footprint, words).sqrt() + 1.0;
        // The root is not exact, but is far better than a factor of two.
        if 2.0 * bound < SMALL {
            *target.headroom -= bound;
            return true;
        }
        self.take_back(v, target, footprint, words);
        false
    }

    #[cold]
    fn take_back<const N: usize>(
        &self,
        v: impl Vectors<N>,
        target: &mut Target<'_>,
        footprint: &Footprint,
        words: &[Word],
    ) {
        self.sweep_box::<N, true>(v, target, footprint, words);
    }

    /// Returns the sum of the squares of the values, in quanta.
    #[inline(always)]
    fn sweep_box<const N: usize, const UNDO: bool>(
        &self,
        v: impl Vectors<N>,
        target: &mut Target<'_>,
        footprint: &Footprint,
        words: &[Word],
    ) -> f64 {
        let mut next = Some(self.first_strip::<N>(footprint, target.row_lanes));
        let mut squares = 0.0;
        while let Some(strip) = next {
            let part = (footprint, strip, words);
            squares += match strip.vectors {
                1 => self.box_strip::<N, 1, UNDO>(v, target, part),
                2 => self.box_strip::<N, 2, UNDO>(v, target, part),
                3 => self.box_strip::<N, 3, UNDO>(v, target, part),
                _ => self.box_strip::<N, MAX_VECTORS, UNDO>(v, target, part),
            };
            next = strip.next::<N>();
        }
        squares
    }

    #[inline(always)]
    fn box_strip<const N: usize, const VECTORS: usize, const UNDO: bool>(
        &self,
        v: impl Vectors<N>,
        target: &mut Target<'_>,
        (footprint, strip, words): (&Footprint, Strip, &[Word]),
    ) -> f64 {
        let [planes, rows, cells] = footprint.kept.clone();
        // The module need not have written the cells that are beyond the region.
        let cells = Index::new(cells.start)..Index::new(cells.end);
        let mut masks = [v.mask(&[cells.end; N], cells.clone()); VECTORS];
        let mut scales = [v.splat(0.0); VECTORS];
        for n in 0..VECTORS {
            masks[n] = v.mask(&strip.of::<_, N, VECTORS>(&self.lane_map.cells)[n], cells.clone());
            scales[n] = v.load(&strip.of::<_, N, VECTORS>(&self.lane_map.scales)[n]);
        }
        let (row_words, row_lanes) = (self.widths[2] * self.scales.len(), target.row_lanes);
        let first_word = BOX_PADDING_WORDS + rows.start * row_words + strip.meaning - LINE_LANES;
        let span = |stride: usize| rows.len().saturating_sub(1) * stride + VECTORS * N;
        let mut squares = [v.splat(0.0); VECTORS];
        for (z, plane) in planes.zip(&target.planes[footprint.first[0]..]) {
            let lanes = target.ring[plane + strip.first_lane..][..span(row_lanes)].as_mut_ptr();
            let words = &words[first_word + z * self.widths[1] * row_words..][..span(row_words)];
            for y in 0..rows.len() {
                // SAFETY: both spans were checked, and they end with the last row's vectors.
                let (row, values): (&mut [[i64; N]; VECTORS], &[[Word; N]; VECTORS]) = unsafe {
                    let row = &mut *lanes.add(y * row_lanes).cast();
                    (row, &*words.as_ptr().add(y * row_words).cast())
                };
                for n in 0..VECTORS {
                    let scaled = v.multiply_where(masks[n], &values[n], scales[n]);
                    squares[n] = v.add_squares(squares[n], scaled);
                    if UNDO {
                        let mut added = [0; N];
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
