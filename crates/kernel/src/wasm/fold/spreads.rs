//! The hot loop for a spread: a value for each field, and weights along each axis.

use super::sums::{Footprint, MAX_VECTORS, Strip, Sums, Target};
use super::vectors::{SMALL, Vectors};
use crate::wasm::abi::Word;

/// The cube of the largest weight is a cheap bound, but far too high if one axis has larger weights
/// than the others. Above this many quanta, each axis's largest weight is used instead.
const LOOSE_BOUND: f64 = (1_u64 << 40) as f64;

/// The part of a spread that falls in the region.
struct Spread<'a, Table> {
    values: Table,
    planes: &'a [usize],
    along_z: &'a [Word],
    along_y: &'a [Word],
    along_x: Table,
}

impl Sums {
    /// Adds a spread, given its values and then its weights, or returns false and does nothing.
    #[inline(always)]
    pub fn add_spread<const N: usize>(
        &self,
        v: impl Vectors<N>,
        target: &mut Target<'_>,
        footprint: &Footprint,
        words: &[Word],
    ) -> bool {
        let (values, weights) = words.split_at(self.scales.len());
        let (along_z, weights) = weights.split_at(self.widths[0]);
        let (along_y, along_x) = weights.split_at(self.widths[1]);
        let [planes, rows, cells] = footprint.kept.clone();
        // Without the cells beyond the region, the padding after each row stays zero.
        let (values, along_x) = (v.table(values), v.table(&along_x[..cells.end]));
        // From zero, AVX2 would make a subnormal number, on which arithmetic is slow.
        let least = v.splat(1e-90);
        let (z, y) = (v.larger_in(least, v.table(along_z)), v.larger_in(least, v.table(along_y)));
        let weight = v.largest(v.larger_in(v.larger(z, y), along_x));
        let value = v.largest(v.larger_in(least, values)) * self.largest_scale + 1.0;
        let mut bound = weight * weight * weight * value + 1.0;
        if bound > LOOSE_BOUND {
            let x = v.larger_in(least, along_x);
            bound = v.largest(z) * v.largest(y) * v.largest(x) * value + 1.0;
        }
        if !(bound < SMALL && bound < *target.headroom) {
            return false;
        }
        *target.headroom -= bound;

        let (along_z, along_y) = (&along_z[planes], &along_y[rows]);
        let planes = &target.planes[footprint.first[0]..][..along_z.len()];
        let spread = Spread { values, planes, along_z, along_y, along_x };
        let mut next = Some(self.first_strip::<N>(footprint, target.row_lanes));
        while let Some(strip) = next {
            match strip.vectors {
                1 => self.spread_strip::<N, 1, _>(v, &spread, strip, target),
                2 => self.spread_strip::<N, 2, _>(v, &spread, strip, target),
                3 => self.spread_strip::<N, 3, _>(v, &spread, strip, target),
                _ => self.spread_strip::<N, MAX_VECTORS, _>(v, &spread, strip, target),
            }
            next = strip.next::<N>();
        }
        true
    }

    /// The strip's weights along x and its values stay in registers while it is added to each row.
    #[inline(always)]
    fn spread_strip<const N: usize, const VECTORS: usize, V: Vectors<N>>(
        &self,
        v: V,
        spread: &Spread<'_, V::Table<'_>>,
        strip: Strip,
        target: &mut Target<'_>,
    ) {
        let cells = strip.of::<_, N, VECTORS>(&self.lane_map.cells);
        let fields = strip.of::<_, N, VECTORS>(&self.lane_map.fields);
        let scales = strip.of::<_, N, VECTORS>(&self.lane_map.scales);
        let (mut gx, mut scaled) = ([v.splat(0.0); VECTORS], [v.splat(0.0); VECTORS]);
        for n in 0..VECTORS {
            gx[n] = v.pick(spread.along_x, &cells[n]);
            scaled[n] = v.multiply(v.pick(spread.values, &fields[n]), v.load(&scales[n]));
        }
        let row_lanes = target.row_lanes;
        let span = spread.along_y.len().saturating_sub(1) * row_lanes + VECTORS * N;
        for (plane, &gz) in spread.planes.iter().zip(spread.along_z) {
            let rows = target.ring[plane + strip.first_lane..][..span].as_mut_ptr();
            let gz = v.splat(f64::from_le_bytes(gz));
            for (y, &gy) in spread.along_y.iter().enumerate() {
                // SAFETY: `span` was checked, and it ends with the last row's vectors.
                let row: &mut [[i64; N]; VECTORS] = unsafe { &mut *rows.add(y * row_lanes).cast() };
                let gzy = v.multiply(gz, v.splat(f64::from_le_bytes(gy)));
                for n in 0..VECTORS {
                    v.accumulate(&mut row[n], v.multiply(v.multiply(gzy, gx[n]), scaled[n]));
                }
            }
        }
    }
}
