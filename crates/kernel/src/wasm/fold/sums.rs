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
pub(super) const MOST_LINES: usize = 4;
/// Bounds the table of meanings.
const MOST_ROW_LANES: usize = 4096;

/// The open totals of a region.
pub(super) struct Target<'a> {
    pub ring: &'a mut [i64],
    /// Where each plane starts. Like `row_lanes`, these are multiples of a line.
    pub planes: &'a [usize],
    pub row_lanes: usize,
    pub extent: [i64; 3],
    pub headroom: &'a mut f64,
}

/// An observation's nearest cell, counted from the region's first.
pub(super) type Centre = [i64; 3];

/// What each lane of a cache line stands for, in a row of a spread or a box.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(super) struct Meaning {
    /// Along x, from the start of the row; beyond its end, for a lane that sticks out.
    pub cell: Line<u64>,
    field: Line<u64>,
    pub scale: Line<f64>,
}

pub(super) struct Sums {
    pub reach: [i64; 3],
    /// One over each field's quantum. Being powers of two, they can be applied before the
    /// weights without changing a bit.
    pub scales: Vec<f64>,
    largest_scale: f64,
    /// For each place where a line can start, from a line before a row of a spread to its end.
    pub meanings: Vec<Meaning>,
}

impl Sums {
    /// `None` unless every quantum is a power of two.
    pub fn new(quanta: &[f64], reach: Margin) -> Option<Sums> {
        let lanes = quanta.len() * (2 * reach[2] as usize + 1);
        let exact = quanta.iter().all(|quantum| quantum.to_bits() << 12 == 0);
        if !(exact && (1..=MOST_ROW_LANES).contains(&lanes)) {
            return None;
        }
        let scales: Vec<f64> = quanta.iter().map(|quantum| 1.0 / quantum).collect();
        let (fields, width) = (scales.len() as u64, 2 * u64::from(reach[2]) + 1);
        let meaning = |start: u64| {
            let lanes: Line<u64> = from_fn(|n| (start + n as u64).wrapping_sub(LINE_LANES as u64));
            let field = lanes.map(|lane| lane % fields);
            let scale = field.map(|field| scales[field as usize]);
            Meaning { cell: lanes.map(|lane| (lane / fields).min(width)), field, scale }
        };
        Some(Sums {
            reach: reach.map(i64::from),
            largest_scale: scales.iter().copied().fold(0.0, f64::max),
            meanings: (0..width * fields + LINE_LANES as u64).map(meaning).collect(),
            scales,
        })
    }

    /// Adds a spread, given its values and then its weights, or returns false and does nothing.
    ///
    /// Along x the box's lanes are contiguous. They are covered by whole cache lines, with a
    /// weight of zero on the lanes that stick out. Those lines' weights and values stay in
    /// registers while they are added to every row of the box.
    #[inline(always)]
    pub fn spread<V: Vectors>(
        &self,
        v: V,
        target: &mut Target<'_>,
        centre: Centre,
        words: &[Word],
    ) -> bool {
        let fields = self.scales.len();
        let (values, weights) = words.split_at(fields);
        let (along_z, weights) = weights.split_at(2 * self.reach[0] as usize + 1);
        let (along_y, along_x) = weights.split_at(2 * self.reach[1] as usize + 1);
        let (values, gx) = (v.table(values), v.table(along_x));
        let weight = v.largest([v.table(along_z), v.table(along_y), gx]);
        let bound =
            weight * weight * weight * (v.largest([values]) * self.largest_scale + 1.0) + 1.0;
        if !(bound < SMALL && bound < *target.headroom) {
            return false;
        }
        *target.headroom -= bound;

        let first: [i64; 3] = from_fn(|axis| centre[axis] - self.reach[axis]);
        let (planes, along_z) = clip_weights(first[0], along_z, target.extent[0]);
        let (rows, along_y) = clip_weights(first[1], along_y, target.extent[1]);
        let cells = clip(first[2], along_x.len(), target.extent[2]);
        let mut lines =
            cells.start * fields / LINE_LANES..(cells.end * fields).div_ceil(LINE_LANES);
        while !lines.is_empty() {
            let lane = lines.start * LINE_LANES;
            let strip = Strip::<V> {
                planes: &target.planes[planes.clone()],
                first_lane: rows.start * target.row_lanes + lane,
                row_lanes: target.row_lanes,
                meanings: &self.meanings
                    [((lane + LINE_LANES) as i64 - first[2] * fields as i64) as usize..],
                along_z,
                along_y,
                // Without the cells beyond the region, the padding after each row stays zero.
                along_x: (gx, (cells.end as i64 - first[2]) as usize),
                values: (values, fields),
            };
            match lines.len() {
                1 => strip.add::<1>(v, target.ring),
                2 => strip.add::<2>(v, target.ring),
                3 => strip.add::<3>(v, target.ring),
                _ => strip.add::<MOST_LINES>(v, target.ring),
            }
            lines.start += MOST_LINES;
        }
        true
    }

    /// Adds the records of single transitions at the start of `log` that share a header,
    /// for as long as it can vouch for them. Returns the rest of the log.
    #[inline(always)]
    pub fn points<'a>(
        &self,
        target: &mut Target<'_>,
        centre: Centre,
        log: &'a [Word],
    ) -> &'a [Word] {
        match self.scales.len() {
            1 => self.points_of::<1>(target, centre, log),
            2 => self.points_of::<2>(target, centre, log),
            3 => self.points_of::<3>(target, centre, log),
            4 => self.points_of::<4>(target, centre, log),
            5 => self.points_of::<5>(target, centre, log),
            6 => self.points_of::<6>(target, centre, log),
            7 => self.points_of::<7>(target, centre, log),
            8 => self.points_of::<8>(target, centre, log),
            _ => log,
        }
    }

    #[inline(always)]
    fn points_of<'a, const FIELDS: usize>(
        &self,
        target: &mut Target<'_>,
        centre: Centre,
        mut log: &'a [Word],
    ) -> &'a [Word] {
        if *target.headroom < (log.len() / (2 + FIELDS)) as f64 * SMALL {
            return log;
        }
        let scales: [f64; FIELDS] = from_fn(|field| self.scales[field]);
        let (mut sizes, before, header) = ([0.0; FIELDS], log.len(), log[0]);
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
            let [z, y, x] = from_fn(|axis| (centre[axis] + offset[axis]) as usize);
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

/// Of `count` indices from `first` on, those in `0..extent`.
#[inline(always)]
pub(super) fn clip(first: i64, count: usize, extent: i64) -> Range<usize> {
    first.max(0) as usize..(first + count as i64).min(extent) as usize
}

/// Likewise for the indices of `weights`, with the weights that are left.
#[inline(always)]
fn clip_weights(first: i64, weights: &[Word], extent: i64) -> (Range<usize>, &[Word]) {
    let Range { start, end } = clip(first, weights.len(), extent);
    (start..end, &weights[(start as i64 - first) as usize..(end as i64 - first) as usize])
}

/// A few cache lines of every row of a spread.
struct Strip<'a, V: Vectors> {
    planes: &'a [usize],
    /// From the start of a plane.
    first_lane: usize,
    row_lanes: usize,
    /// From the first line's on.
    meanings: &'a [Meaning],
    along_z: &'a [Word],
    along_y: &'a [Word],
    /// Each with the number of its words that count.
    along_x: (V::Table<'a>, usize),
    values: (V::Table<'a>, usize),
}

impl<V: Vectors> Strip<'_, V> {
    #[inline(always)]
    fn add<const LINES: usize>(self, v: V, ring: &mut [i64]) {
        let meanings = &self.meanings[..=(LINES - 1) * LINE_LANES];
        let (mut gx, mut scaled) = ([v.splat(0.0); LINES], [v.splat(0.0); LINES]);
        for n in 0..LINES {
            let Meaning { cell, field, scale } = &meanings[n * LINE_LANES];
            gx[n] = v.pick(self.along_x.0, cell, self.along_x.1);
            scaled[n] = v.multiply(v.pick(self.values.0, field, self.values.1), v.load(scale));
        }
        let span = self.along_y.len().saturating_sub(1) * self.row_lanes + LINES * LINE_LANES;
        for (plane, &gz) in self.planes.iter().zip(self.along_z) {
            let rows = ring[plane + self.first_lane..][..span].as_mut_ptr();
            let gz = v.splat(f64::from_le_bytes(gz));
            for (y, &gy) in self.along_y.iter().enumerate() {
                // SAFETY: `span` was checked, and it ends with the last row's lines.
                let row: &mut [Line<i64>; LINES] =
                    unsafe { &mut *rows.add(y * self.row_lanes).cast() };
                let gzy = v.multiply(gz, v.splat(f64::from_le_bytes(gy)));
                for n in 0..LINES {
                    v.accumulate(&mut row[n], v.multiply(v.multiply(gzy, gx[n]), scaled[n]));
                }
            }
        }
    }
}
