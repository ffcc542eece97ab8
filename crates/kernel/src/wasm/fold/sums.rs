//! The hot loops, for a model whose every field is a sum with a power of two as its quantum.
//!
//! They check a whole record at once, and add without looking for overflow. What they cannot
//! vouch for they leave to [`Lanes::add`](super::lanes::Lanes::add), which gives the same bits.

use std::array::from_fn;
use std::ops::Range;

use stratus_grid::Margin;

use super::Word;
use super::vectors::{LINE_LANES, Line, SMALL, Vectors, round_small};

/// So many lines' weights and values fit in registers.
const MOST_LINES: usize = 4;

/// The open totals of a region, as one observation sees them.
pub(super) struct Target<'a> {
    pub ring: &'a mut [i64],
    /// Where each plane starts. Like `row_lanes`, these are multiples of a line.
    pub planes: &'a [usize],
    pub row_lanes: usize,
    pub extent: [i64; 3],
    /// The observation's nearest cell, counted from the region's first.
    pub centre: [i64; 3],
    pub headroom: &'a mut f64,
}

pub(super) struct Sums {
    reach: [i64; 3],
    /// One over each field's quantum. Being powers of two, they can be applied before the
    /// weights without changing a bit.
    scales: Vec<f64>,
    largest_scale: f64,
    /// For each lane of a row of a spread, and a line more at each end: its cell along x, its
    /// field, and that field's scale.
    cell_of: Vec<u64>,
    field_of: Vec<u64>,
    scale_of: Vec<f64>,
}

impl Sums {
    /// `None` unless every quantum is a power of two.
    pub fn new(quanta: &[f64], reach: Margin) -> Option<Sums> {
        if quanta.is_empty() || quanta.iter().any(|quantum| quantum.to_bits() << 12 != 0) {
            return None;
        }
        let scales: Vec<f64> = quanta.iter().map(|quantum| 1.0 / quantum).collect();
        let (fields, width) = (scales.len() as u64, 2 * u64::from(reach[2]) + 1);
        let rim = [(width, 0); LINE_LANES];
        let row = (0..width * fields).map(|lane| (lane / fields, lane % fields));
        let (cell_of, field_of): (_, Vec<_>) = rim.into_iter().chain(row).chain(rim).unzip();
        Some(Sums {
            reach: reach.map(i64::from),
            largest_scale: scales.iter().copied().fold(0.0, f64::max),
            scale_of: field_of.iter().map(|&field| scales[field as usize]).collect(),
            scales,
            cell_of,
            field_of,
        })
    }

    /// Adds a spread, given its values and then its weights, or returns false and does nothing.
    ///
    /// Along x the box's lanes are contiguous. They are covered by whole cache lines, with a
    /// weight of zero on the lanes that stick out. Those lines' weights and values stay in
    /// registers while they are added to every row of the box.
    #[inline(always)]
    pub fn spread<V: Vectors>(&self, v: V, target: &mut Target<'_>, words: &[Word]) -> bool {
        let (values, weights) = words.split_at(self.scales.len());
        let (weight, value) = (v.largest(weights), v.largest(values) * self.largest_scale);
        let bound = weight * weight * weight * (value + 1.0) + 1.0;
        if !(bound < SMALL && bound < *target.headroom) {
            return false;
        }
        *target.headroom -= bound;

        let (along_z, weights) = weights.split_at(2 * self.reach[0] as usize + 1);
        let (along_y, along_x) = weights.split_at(2 * self.reach[1] as usize + 1);
        let (planes, along_z) = self.clip(target, 0, along_z);
        let (rows, along_y) = self.clip(target, 1, along_y);
        let (cells, _) = self.clip(target, 2, along_x);
        let (fields, first_cell) = (self.scales.len(), target.centre[2] - self.reach[2]);
        // Without the cells beyond the region, the padding after each row stays zero.
        let along_x = &along_x[..(cells.end as i64 - first_cell) as usize];
        let mut lines =
            cells.start * fields / LINE_LANES..(cells.end * fields).div_ceil(LINE_LANES);
        while !lines.is_empty() {
            let lane = lines.start * LINE_LANES;
            let strip = Strip {
                planes: &target.planes[planes.clone()],
                first_lane: rows.start * target.row_lanes + lane,
                row_lanes: target.row_lanes,
                table_index: ((lane + LINE_LANES) as i64 - first_cell * fields as i64) as usize,
                weights: [along_z, along_y, along_x],
                values,
            };
            match lines.len() {
                1 => self.add_strip::<V, 1>(v, target.ring, strip),
                2 => self.add_strip::<V, 2>(v, target.ring, strip),
                3 => self.add_strip::<V, 3>(v, target.ring, strip),
                _ => self.add_strip::<V, MOST_LINES>(v, target.ring, strip),
            }
            lines.start += MOST_LINES;
        }
        true
    }

    /// The indices along one axis that are both within reach and in the region, and their weights.
    #[inline(always)]
    fn clip<'a>(
        &self,
        target: &Target<'_>,
        axis: usize,
        weights: &'a [Word],
    ) -> (Range<usize>, &'a [Word]) {
        let first = target.centre[axis] - self.reach[axis];
        let (start, end) = (first.max(0), (first + weights.len() as i64).min(target.extent[axis]));
        (start as usize..end as usize, &weights[(start - first) as usize..(end - first) as usize])
    }

    #[inline(always)]
    fn add_strip<V: Vectors, const LINES: usize>(&self, v: V, ring: &mut [i64], strip: Strip<'_>) {
        #[inline(always)]
        fn lines<T, const LINES: usize>(table: &[T], first: usize) -> &[Line<T>; LINES] {
            table[first..].as_chunks().0.first_chunk().expect("the table has a rim")
        }
        let Strip { weights: [along_z, along_y, along_x], table_index, .. } = strip;
        let cells = lines::<_, LINES>(&self.cell_of, table_index);
        let fields = lines::<_, LINES>(&self.field_of, table_index);
        let scales = lines::<_, LINES>(&self.scale_of, table_index);
        let (mut gx, mut scaled) = ([v.splat(0.0); LINES], [v.splat(0.0); LINES]);
        for n in 0..LINES {
            gx[n] = v.pick(along_x, &cells[n]);
            scaled[n] = v.multiply(v.pick(strip.values, &fields[n]), v.load(&scales[n]));
        }
        let span = along_y.len().saturating_sub(1) * strip.row_lanes + LINES * LINE_LANES;
        for (plane, &gz) in strip.planes.iter().zip(along_z) {
            let rows = ring[plane + strip.first_lane..][..span].as_mut_ptr();
            let gz = v.splat(f64::from_le_bytes(gz));
            for (y, &gy) in along_y.iter().enumerate() {
                // SAFETY: `span` was checked, and it ends with the last row's lines.
                let row: &mut [Line<i64>; LINES] =
                    unsafe { &mut *rows.add(y * strip.row_lanes).cast() };
                let gzy = v.multiply(gz, v.splat(f64::from_le_bytes(gy)));
                for n in 0..LINES {
                    v.accumulate(&mut row[n], v.multiply(v.multiply(gzy, gx[n]), scaled[n]));
                }
            }
        }
    }

    /// Adds the records of single transitions at the start of `log` that have the header
    /// `header`, for as long as it can vouch for them. Returns the rest of the log.
    #[inline(always)]
    pub fn points<'a>(&self, target: &mut Target<'_>, header: Word, log: &'a [Word]) -> &'a [Word] {
        match self.scales.len() {
            1 => self.points_of::<1>(target, header, log),
            2 => self.points_of::<2>(target, header, log),
            3 => self.points_of::<3>(target, header, log),
            4 => self.points_of::<4>(target, header, log),
            5 => self.points_of::<5>(target, header, log),
            6 => self.points_of::<6>(target, header, log),
            7 => self.points_of::<7>(target, header, log),
            8 => self.points_of::<8>(target, header, log),
            _ => log,
        }
    }

    #[inline(always)]
    fn points_of<'a, const FIELDS: usize>(
        &self,
        target: &mut Target<'_>,
        header: Word,
        mut log: &'a [Word],
    ) -> &'a [Word] {
        if *target.headroom < (log.len() / (2 + FIELDS)) as f64 * SMALL {
            return log;
        }
        let scales: [f64; FIELDS] = from_fn(|field| self.scales[field]);
        let (mut sizes, before) = ([0.0; FIELDS], log.len());
        while let [first, packed, rest @ ..] = log
            && let Some((values, rest)) = rest.split_first_chunk::<FIELDS>()
            && *first == header
        {
            let offset = super::unpack_offset(*packed);
            let scaled: [f64; FIELDS] = from_fn(|n| f64::from_le_bytes(values[n]) * scales[n]);
            let small = scaled.iter().fold(true, |all, value| all & (value.abs() < SMALL));
            if !small || offset[0].abs() > self.reach[0] {
                break;
            }
            let [z, y, x] = from_fn(|axis| (target.centre[axis] + offset[axis]) as usize);
            if let Some(plane) = target.planes.get(z)
                && y < target.extent[1] as usize
                && x < target.extent[2] as usize
            {
                let lanes = &mut target.ring[plane + y * target.row_lanes + x * FIELDS..][..FIELDS];
                for n in 0..FIELDS {
                    lanes[n] = lanes[n].wrapping_add(round_small(scaled[n]));
                    sizes[n] += scaled[n].abs();
                }
            }
            log = rest;
        }
        *target.headroom -= sizes.into_iter().fold(0.0, f64::max) + (before - log.len()) as f64;
        log
    }
}

/// A few cache lines of every row of a spread.
#[derive(Clone, Copy)]
struct Strip<'a> {
    planes: &'a [usize],
    /// From the start of a plane.
    first_lane: usize,
    row_lanes: usize,
    /// Where the first lane is in the tables of [`Sums`].
    table_index: usize,
    weights: [&'a [Word]; 3],
    values: &'a [Word],
}
