//! Totals that do not depend on order: one i64, a lane, for each field of each cell.
//!
//! Zero means that nothing has arrived. A sum's lane holds its exact value modulo 2^64, and the
//! rare carries out of it are counted aside. So a total overflows if its *final* value does not
//! fit, whatever the order and however the observations were divided.

use std::array::from_fn;
use std::collections::BTreeMap;

use stratus_grid::{Cell, Region};

use super::error::{FoldError, MAX_TOTALS_BYTES, too_many_totals};
use super::mixed_boxes::MixedBoxes;
use super::row_buffer::RowBuffer;
use super::shard::{Shard, ShardWriter};
use super::sums::{Sums, Target};
use super::vectors::{LINE_LANES, SMALL, rank, round_small};
use crate::wasm::abi::Word;
use crate::wasm::abi::record::ABSENT;
use crate::{Failure, Fold, Model};

/// Cells are aggregated in patches whose totals fit the first-level cache.
pub(in crate::wasm) const MAX_PATCH_CELLS: usize = 256;

/// The integer nearest to `scaled`, if it is finite and fits.
#[inline(always)]
pub(super) fn quanta(scaled: f64) -> Option<i64> {
    if scaled.abs() < SMALL {
        return Some(round_small(scaled));
    }
    (scaled.abs() < i64::MAX as f64).then(|| scaled.round_ties_even() as i64)
}

pub(super) struct Lanes {
    folds: Vec<Fold>,
    /// For each lane of a patch, its quantum, or the sign of its extreme.
    patch_factors: Vec<f64>,
    /// Which of those lanes are extremes. Empty if none is.
    patch_extremes: Vec<bool>,
    sums: Option<Sums>,
    mixed_boxes: Option<MixedBoxes>,
    /// Holds spreads that are counted in `headroom`, but are not in the ring yet.
    run: Option<RowBuffer>,
    region: Region,
    /// The open planes, up to `depth` of them. Every row starts a cache line. All zero between
    /// steps.
    ring: Vec<i64>,
    depth: usize,
    row_lanes: usize,
    /// Where each of the region's planes starts in the ring.
    planes: Vec<usize>,
    /// While this is positive no lane can have overflowed, so [`Sums`] need not check.
    headroom: f64,
    carries: BTreeMap<(Cell, usize), i64>,
}

pub(super) struct Quick<'a> {
    pub sums: Option<&'a Sums>,
    pub mixed_boxes: Option<&'a MixedBoxes>,
    pub run: Option<&'a mut RowBuffer>,
}

impl Lanes {
    pub fn new(model: &Model) -> Lanes {
        let folds: Vec<Fold> = model.transition.iter().map(|field| field.fold).collect();
        let quantum =
            |fold: &Fold| if let Fold::Sum(quantum) = *fold { Some(quantum) } else { None };
        let quanta: Option<Vec<f64>> = folds.iter().map(quantum).collect();
        let sign = |fold: &Fold| if *fold == Fold::Min { -1.0 } else { 1.0 };
        let factors = Vec::from_iter(folds.iter().map(|fold| quantum(fold).unwrap_or(sign(fold))));
        let extremes = Vec::from_iter(folds.iter().map(|fold| quantum(fold).is_none()));
        Lanes {
            mixed_boxes: MixedBoxes::new(&folds, model.reach.emit),
            run: RowBuffer::new(&folds, model.reach.emit),
            folds,
            sums: quanta.as_ref().and_then(|quanta| Sums::new(quanta, model.reach.emit)),
            patch_factors: factors.repeat(MAX_PATCH_CELLS),
            patch_extremes: extremes.repeat(if quanta.is_some() { 0 } else { MAX_PATCH_CELLS }),
            region: Region { low: [0; 3], high: [0; 3] },
            ring: Vec::new(),
            depth: 2 * model.reach.emit[0] as usize + 1,
            row_lanes: 0,
            planes: Vec::new(),
            headroom: 0.0,
            carries: BTreeMap::new(),
        }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.ring) + self.run.as_ref().map_or(0, RowBuffer::bytes)
    }

    pub fn begin(&mut self, region: Region) -> Result<(), Failure> {
        let [nz, ny, nx] = region.extent().map(|length| length as usize);
        // An odd number of lines in a row, and in a plane, spreads them over the cache's sets.
        let row_lines = (nx * self.folds.len()).div_ceil(LINE_LANES) | 1;
        let (plane_lanes, depth) = (((ny * row_lines) | 1) * LINE_LANES, self.depth.min(nz));
        // One line more aligns it, and one is for a vector that sticks out of the last row.
        let lanes = depth * plane_lanes + 2 * LINE_LANES;
        if lanes > MAX_TOTALS_BYTES / 8 {
            return Err(too_many_totals());
        }
        if self.ring.len() < lanes {
            self.ring = vec![0; lanes];
        }
        let start = self.ring.as_ptr().addr().wrapping_neg() / 8 % LINE_LANES;
        self.planes.clear();
        self.planes.extend((0..nz).map(|z| start + z % depth * plane_lanes));
        (self.region, self.row_lanes) = (region, row_lines * LINE_LANES);
        self.headroom = (1_u64 << 62) as f64;
        self.carries.clear();
        Ok(())
    }

    #[inline(always)]
    fn first_lane(&self, cell: Cell) -> usize {
        let [z, y, x] = from_fn(|axis| (cell[axis] - self.region.low[axis]) as usize);
        self.planes[z] + y * self.row_lanes + x * self.folds.len()
    }

    /// Folds one transition into a cell of the region.
    #[inline(always)]
    pub fn add(&mut self, cell: Cell, values: impl Iterator<Item = f64>) -> Result<(), FoldError> {
        // A run adds without looking for overflow, so it may not come after a large value.
        self.flush();
        let (first, mut largest) = (self.first_lane(cell), 0);
        let lanes = self.ring[first..].iter_mut().zip(&self.folds).zip(values);
        for (field, ((lane, &fold), value)) in lanes.enumerate() {
            let addend = match fold {
                Fold::Sum(quantum) => quanta(value / quantum),
                _ if value.to_bits() == ABSENT => continue,
                Fold::Min => value.is_finite().then(|| rank(-value)),
                _ => value.is_finite().then(|| rank(value)),
            };
            let addend = addend.ok_or(FoldError::Value(field, value))?;
            largest |= if let Fold::Sum(_) = fold { addend.unsigned_abs() } else { 0 };
            if combine(fold, lane, addend) {
                *self.carries.entry((cell, field)).or_default() += addend.signum();
            }
        }
        self.headroom -= largest as f64;
        Ok(())
    }

    /// The quick ways to fold transitions that the model has.
    #[inline(always)]
    pub fn quick(&mut self) -> (Quick<'_>, Target<'_>) {
        let target = Target {
            ring: &mut self.ring,
            planes: &self.planes,
            row_lanes: self.row_lanes,
            extent: self.region.extent().map(i64::from),
            headroom: &mut self.headroom,
        };
        let (sums, mixed_boxes) = (self.sums.as_ref(), self.mixed_boxes.as_ref());
        (Quick { sums, mixed_boxes, run: self.run.as_mut() }, target)
    }

    /// Brings the ring up to date. It must be, before a plane is closed.
    #[inline(always)]
    pub fn flush(&mut self) {
        if let Some(run) = self.run.as_mut().filter(|run| run.is_open()) {
            run.flush(&mut self.ring);
        }
    }

    /// Adds a shard's totals for plane `z`.
    pub fn import(&mut self, z: u32, shard: &Shard<'_>) {
        let fields = self.folds.len();
        for row in self.region.plane(z).rows() {
            let first = self.first_lane(row);
            let lanes = self.ring[first..].iter_mut().zip(self.folds.iter().cycle());
            for (index, ((lane, &fold), addend)) in lanes.zip(shard.row(row)).enumerate() {
                if combine(fold, lane, addend) {
                    let cell = [z, row[1], row[2] + (index / fields) as u32];
                    *self.carries.entry((cell, index % fields)).or_default() += addend.signum();
                }
            }
        }
        for (place, carry) in shard.carries().filter(|((cell, _), _)| cell[0] == z) {
            *self.carries.entry(place).or_default() += carry;
        }
    }

    /// The first cell and field of plane `z` whose total does not fit.
    pub fn first_overflow(&self, z: u32) -> Option<(Cell, usize)> {
        let mut carries = self.carries.range(([z, 0, 0], 0)..([z + 1, 0, 0], 0));
        carries.find(|(_, carry)| **carry != 0).map(|(&place, _)| place)
    }

    /// Moves plane `z` into a shard's totals.
    pub fn export(&mut self, z: u32, writer: &mut ShardWriter) {
        self.flush();
        let used = self.region.extent()[2] as usize * self.folds.len();
        for row in self.region.plane(z).rows() {
            let first = self.first_lane(row);
            writer.add_row(&self.ring[first..][..used]);
            self.ring[first..][..self.row_lanes].fill(0);
        }
        let carries = self.carries.range(([z, 0, 0], 0)..([z + 1, 0, 0], 0));
        carries.for_each(|(&place, &carry)| writer.add_carry(place, carry));
    }

    /// Writes the totals of `patch` as f64, and clears them.
    pub fn deliver(&mut self, patch: &Region, out: &mut [Word]) {
        let used = patch.extent()[2] as usize * self.folds.len();
        let (first, rows) = (self.first_lane(patch.low), patch.extent()[1] as usize);
        let (ring, out) = (&mut self.ring[first..], &mut out[..rows * used]);
        let factors = &self.patch_factors[..used];
        match &*self.patch_extremes {
            _ if used == 0 => {}
            [] => deliver_sums(ring, self.row_lanes, factors, out),
            extremes => deliver_any(ring, self.row_lanes, (factors, extremes), out),
        }
    }
}

/// Folds `addend` into `lane`, and says whether a sum wrapped round.
#[inline(always)]
fn combine(fold: Fold, lane: &mut i64, addend: i64) -> bool {
    let wrapped;
    (*lane, wrapped) = match fold {
        Fold::Sum(_) => lane.overflowing_add(addend),
        _ => ((*lane as u64).max(addend as u64) as i64, false),
    };
    wrapped
}

#[inline(always)]
fn unrank(rank: i64) -> f64 {
    match rank {
        0 => f64::NEG_INFINITY,
        ..0 => f64::from_bits((rank & i64::MAX) as u64),
        _ => f64::from_bits(!rank as u64),
    }
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn deliver_sums(ring: &mut [i64], row_lanes: usize, quanta: &[f64], out: &mut [Word]) {
    let converts = multiversion::target::target_cfg_f!(target_feature = "avx512dq");
    for (lanes, out) in ring.chunks_mut(row_lanes).zip(out.chunks_mut(quanta.len())) {
        for ((word, quantum), lane) in out.iter_mut().zip(quanta).zip(lanes) {
            let lane = std::mem::take(lane);
            *word = (if converts { lane as f64 } else { to_float(lane) } * quantum).to_le_bytes();
        }
    }
}

/// `lane as f64` in a form that vectorises without AVX-512: each half is put exactly into the low
/// bits of a float, and only the last addition rounds.
#[inline(always)]
fn to_float(lane: i64) -> f64 {
    const LOW: u64 = ((1_u64 << 52) as f64).to_bits();
    const HIGH: u64 = ((1_u128 << 84) as f64).to_bits();
    const BIASES: f64 = ((1_u128 << 84) + (1 << 63) + (1 << 52)) as f64;
    let unsigned = (lane ^ i64::MIN) as u64;
    (f64::from_bits(HIGH | unsigned >> 32) - BIASES) + f64::from_bits(LOW | unsigned & 0xffff_ffff)
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn deliver_any(ring: &mut [i64], row_lanes: usize, lane_map: (&[f64], &[bool]), out: &mut [Word]) {
    let (factors, extremes) = lane_map;
    for (lanes, out) in ring.chunks_mut(row_lanes).zip(out.chunks_mut(factors.len())) {
        for (((word, factor), &is_extreme), lane) in
            out.iter_mut().zip(factors).zip(extremes).zip(lanes)
        {
            let lane = std::mem::take(lane);
            *word = (if is_extreme { unrank(lane) } else { to_float(lane) } * factor).to_le_bytes();
        }
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn a_lane_becomes_the_nearest_float(lane: i64, shift in 0..64) {
        assert_eq!(to_float(lane >> shift).to_bits(), ((lane >> shift) as f64).to_bits());
    }
}
