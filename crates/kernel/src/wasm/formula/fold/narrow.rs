//! Folds one spread at a time into totals of 32 bits, for a group of three or four rounded sums.
//!
//! Two cells then fit a vector of four lanes. They share one multiplication for their weights, one
//! addition and one store, so a row takes about a quarter fewer operations than in [`rows`](super::rows).
//! The totals wrap around, so [`bounds`](super::super::bounds) must have shown that each fits.

use super::super::ahead::Ahead;
use super::super::simd::{Narrow, QUAD};
use super::super::spreads::ALONG_Z;
use super::{Folder, Layer};

/// A cell's four totals take this many lanes of the ring.
const CELL_LANES: usize = QUAD / 2;

pub static MODE: std::sync::LazyLock<usize> =
    std::sync::LazyLock::new(|| std::env::var("K_NARROW").map_or(1, |it| it.parse().unwrap()));

/// Adds each layer's spreads, up to the first whose `y` is `end_y` or more, to one group's totals. `W`
/// cells are within reach along x.
#[inline(always)]
pub(super) fn add_rows<const W: usize>(
    s: impl Narrow,
    folder: &mut Folder<'_>,
    number: usize,
    layers: &mut [Layer<'_>],
    end_y: usize,
) {
    // With a constant number of rows, their loop is unrolled.
    match folder.widths[1] {
        height if height == W && *MODE == 2 => {
            add_layers::<W, true>(s, folder, number, layers, [W, end_y])
        }
        height if height == W => add_layers::<W, false>(s, folder, number, layers, [W, end_y]),
        height => add_layers::<W, false>(s, folder, number, layers, [height, end_y]),
    }
}

#[inline(always)]
fn add_layers<const W: usize, const ALIGNED: bool>(
    s: impl Narrow,
    folder: &mut Folder<'_>,
    number: usize,
    layers: &mut [Layer<'_>],
    [height, end_y]: [usize; 2],
) {
    let (first_value, along_y) = (folder.groups[number].first_value, ALONG_Z + folder.widths[0]);
    let ((target, rows), mut ahead) = (folder.ring.target(number), folder.ahead);
    let pairs = W / 2 + usize::from(ALIGNED);
    for layer in layers.iter_mut().filter(|layer| layer.list.has_values[number]) {
        let (Layer { list, dz, plane, .. }, mut left) = (*layer, layer.list.places);
        while let [place, later @ ..] = left
            && place.y() < end_y
        {
            left = later;
            ahead.iter_mut().for_each(Ahead::advance);
            // SAFETY: the record has these words, and the ring has room for a spread at any place.
            unsafe {
                let record = list.record(*place);
                let skipped = if ALIGNED { place.x() % 2 } else { 0 };
                let (values, mut along_x) = (record.add(first_value), [s.splat(0.0); W]);
                for (pair, weights) in along_x[..pairs].iter_mut().enumerate() {
                    *weights = if ALIGNED {
                        let (a, b) = (
                            ((2 * pair).wrapping_sub(skipped) & 7) as u64,
                            (2 * pair + 1 - skipped) as u64 & 7,
                        );
                        s.pick(record, &[a, a, b, b])
                    } else {
                        s.each_twice(record.add(2 * pair))
                    };
                }
                // The compiler would otherwise multiply scalars, and then need shuffles to repeat them.
                let along_z = s.in_order(s.repeat::<1>(record.add(ALONG_Z + dz)));
                let last = s.in_order(s.repeat::<1>(record.add(W - 1)));
                let halves =
                    [s.in_order(s.repeat::<2>(values)), s.in_order(s.repeat::<2>(values.add(2)))];
                let all = s.load(values);
                let first = target.lanes.add(plane + (place.x() - skipped) * CELL_LANES);
                for (dy, &row) in
                    rows.get_unchecked(place.y()..place.y() + height).iter().enumerate()
                {
                    let face = s.multiply(along_z, s.repeat::<1>(record.add(along_y + dy)));
                    for (pair, &weights) in along_x[..pairs].iter().enumerate() {
                        let weights = s.multiply(face, weights);
                        let (front, back) =
                            (s.multiply(weights, halves[0]), s.multiply(weights, halves[1]));
                        s.add_to_two_cells(first.add(row + 2 * pair * CELL_LANES), front, back);
                    }
                    if !ALIGNED {
                        s.add_to_cell(
                            first.add(row + (W - 1) * CELL_LANES),
                            s.multiply(s.multiply(face, last), all),
                        );
                    }
                }
            }
        }
        layer.added = list.places.len() - left.len();
    }
    folder.ahead = ahead;
}
