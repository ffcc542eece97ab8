//! The hottest loop: one observation's values, times separable weights, added to a box of cells.
//!
//! Along x the box's lanes are contiguous. They are covered by whole cache lines, with a weight
//! of zero on the lanes that stick out. Each line's weights and values stay in two registers
//! while it is added to every row of the box.

use std::ops::Range;

use stratus_grid::Margin;

use super::Word;
use super::lanes::{ROUNDER, SMALL};

/// The lanes in a cache line.
pub(super) const LINE_LANES: usize = 8;
type Line<T> = [T; LINE_LANES];

/// The totals of a region.
pub(super) struct Target<'a> {
    pub ring: &'a mut [i64],
    pub planes: &'a [usize],
    pub row_lanes: usize,
    pub extent: [i64; 3],
    pub headroom: &'a mut f64,
}

pub(super) struct Spreader {
    /// One over each field's quantum. Being powers of two, they can be applied before the
    /// weights without changing a bit.
    scales: Vec<f64>,
    /// For each lane of a row of the box, and a line more at each end: its cell along x (one past
    /// the last, if it sticks out), and its field.
    cell_of: Vec<u16>,
    field_of: Vec<u16>,
    /// For each row of the box that is in the region: its first lane, and its weight.
    rows: Vec<(usize, f64)>,
}

impl Spreader {
    /// `None` unless every quantum is a power of two.
    pub fn new(quanta: &[f64], reach: Margin) -> Option<Spreader> {
        if quanta.is_empty() || quanta.iter().any(|quantum| quantum.to_bits() << 12 != 0) {
            return None;
        }
        let (fields, width) = (quanta.len(), 2 * reach[2] as usize + 1);
        let inner =
            (0..width * fields).map(|lane| ((lane / fields) as u16, (lane % fields) as u16));
        let rim = [(width as u16, 0); LINE_LANES];
        let (cell_of, field_of) = rim.into_iter().chain(inner).chain(rim).unzip();
        let scales = quanta.iter().map(|quantum| 1.0 / quantum).collect();
        Some(Spreader { scales, cell_of, field_of, rows: Vec::new() })
    }

    /// Adds a spread around `centre`, which counts from the region's first cell. Does nothing and
    /// returns false if a product might not be finite and small, or a sum might overflow.
    pub fn add(
        &mut self,
        target: Target<'_>,
        centre: [i64; 3],
        values: &[Word],
        weights: [&[Word]; 3],
    ) -> bool {
        add(self, target, centre, values, weights)
    }
}

/// The part of a box of `width` cells around `centre` that lies in `0..extent`, and where the
/// whole box starts.
#[inline(always)]
fn clip(centre: i64, width: usize, extent: i64) -> (Range<i64>, i64) {
    let first = centre - width as i64 / 2;
    (first.max(0)..(first + width as i64).min(extent), first)
}

#[inline(always)]
fn read(word: &Word) -> f64 {
    f64::from_le_bytes(*word)
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn add<'a>(
    spreader: &mut Spreader,
    target: Target<'a>,
    centre: [i64; 3],
    values: &[Word],
    weights: [&[Word]; 3],
) -> bool {
    let Spreader { scales, cell_of, field_of, rows } = spreader;
    // Sums bound as well as maxima do, and they keep a NaN.
    let [gz, gy, gx] = weights.map(|along| along.iter().map(|w| read(w).abs()).sum::<f64>());
    let size: f64 = values.iter().zip(&*scales).map(|(v, scale)| (read(v) * scale).abs()).sum();
    let bound = ((gz * gy) * gx) * (size + 1.0) + 1.0;
    if !(bound < SMALL && bound < *target.headroom) {
        return false;
    }
    *target.headroom -= bound;

    let [(zs, first_z), (ys, first_y), (xs, first_x)] =
        std::array::from_fn(|axis| clip(centre[axis], weights[axis].len(), target.extent[axis]));
    rows.clear();
    for z in zs {
        let (plane, gz) = (target.planes[z as usize], read(&weights[0][(z - first_z) as usize]));
        rows.extend(ys.clone().map(|y| {
            (plane + y as usize * target.row_lanes, gz * read(&weights[1][(y - first_y) as usize]))
        }));
    }
    let fields = scales.len() as i64;
    let lanes = (xs.start * fields) as usize / LINE_LANES * LINE_LANES..(xs.end * fields) as usize;
    for lane in lanes.clone().step_by(LINE_LANES) {
        let at = (lane as i64 - first_x * fields + LINE_LANES as i64) as usize;
        let (cells, fields) = (&cell_of[at..][..LINE_LANES], &field_of[at..][..LINE_LANES]);
        let gx: Line<f64> = std::array::from_fn(|n| match lane + n < lanes.end {
            true => weights[2].get(usize::from(cells[n])).map_or(0.0, read),
            false => 0.0,
        });
        let scaled: Line<f64> = std::array::from_fn(|n| {
            read(&values[usize::from(fields[n])]) * scales[usize::from(fields[n])]
        });
        for &(row, gzy) in rows.iter() {
            let line = &mut target.ring[row + lane..][..LINE_LANES];
            for n in 0..LINE_LANES {
                let rounded = ((gzy * gx[n]) * scaled[n] + ROUNDER).to_bits();
                line[n] = line[n].wrapping_add(rounded.wrapping_sub(ROUNDER.to_bits()) as i64);
            }
        }
    }
    true
}
