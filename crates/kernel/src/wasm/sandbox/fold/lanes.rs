//! The totals of a model whose transitions are not ordered: one [lane](crate::wasm::lane) for each
//! field of each cell.
//!
//! A sum's lane holds its exact value modulo 2^64, and the rare carries are counted separately. So
//! a total overflows only if its *final* value does not fit, in any order and for any shards.

use std::array::from_fn;
use std::collections::BTreeMap;

use stratus_grid::{Cell, Region};

use super::error::{FoldError, MAX_TOTALS_BYTES, too_many_totals};
use super::vector::VectorFolds;
use crate::wasm::abi::Word;
use crate::wasm::abi::record::ABSENT;
use crate::wasm::lane::{LINE_LANES, is_power_of_two, rank, round, unrank};
use crate::wasm::shard::{Shard, ShardWriter};
use crate::{Failure, Fold, Model};

/// Cells are aggregated in patches whose totals fit the first-level cache.
pub(in crate::wasm) const MAX_PATCH_CELLS: usize = 256;

pub(super) struct Lanes {
    folds: Vec<Fold>,
    pattern: Vec<VectorFolds>,
    /// Whether every field is a sum whose quantum is a power of two.
    pub is_plain: bool,
    /// For each lane of a patch: a sum's quantum, 1 for a `Max`, or -1 for a `Min`.
    patch_factors: Vec<f64>,
    /// For each lane of a patch, whether it is a `Min` or a `Max`.
    patch_extremes: Vec<bool>,
    region: Region,
    /// Up to `depth` open planes. Every lane is zero between steps.
    ring: Vec<i64>,
    depth: usize,
    row_lanes: usize,
    /// Where each of the region's planes starts in the ring.
    planes: Vec<usize>,
    carries: BTreeMap<(Cell, usize), i64>,
}

impl Lanes {
    pub fn new(model: &Model) -> Lanes {
        let folds = Vec::from_iter(model.transition.iter().map(|field| field.fold));
        let factors = folds.iter().map(|fold| match *fold {
            Fold::Sum(quantum) => quantum,
            Fold::Min => -1.0,
            _ => 1.0,
        });
        let extremes = folds.iter().map(|fold| !matches!(fold, Fold::Sum(_)));
        Lanes {
            pattern: VectorFolds::pattern(&folds),
            is_plain: folds.iter().all(|fold| matches!(*fold, Fold::Sum(q) if is_power_of_two(q))),
            patch_factors: Vec::from_iter(factors).repeat(MAX_PATCH_CELLS),
            patch_extremes: Vec::from_iter(extremes).repeat(MAX_PATCH_CELLS),
            folds,
            region: Region { low: [0; 3], high: [0; 3] },
            ring: Vec::new(),
            depth: 2 * model.reach.emit[0] as usize + 1,
            row_lanes: 0,
            planes: Vec::new(),
            carries: BTreeMap::new(),
        }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.ring)
    }

    pub fn begin(&mut self, region: Region) -> Result<(), Failure> {
        let [nz, ny, nx] = region.extent().map(|length| length as usize);
        // An odd number of cache lines in a row, and in a plane, avoids conflict misses.
        let row_lines = (nx * self.folds.len()).div_ceil(LINE_LANES) | 1;
        let (plane_lanes, depth) = (((ny * row_lines) | 1) * LINE_LANES, self.depth.min(nz));
        // The last vector of the last row may extend past that row.
        let lanes = depth * plane_lanes + LINE_LANES;
        if lanes > MAX_TOTALS_BYTES / 8 {
            return Err(too_many_totals());
        }
        if self.ring.len() < lanes {
            self.ring = vec![0; lanes];
        }
        self.planes.clear();
        self.planes.extend((0..nz).map(|z| z % depth * plane_lanes));
        (self.region, self.row_lanes) = (region, row_lines * LINE_LANES);
        self.carries.clear();
        Ok(())
    }

    /// The first lane of a cell that is counted from the region's first cell.
    #[inline(always)]
    fn lane_at(&self, [z, y, x]: [usize; 3]) -> usize {
        self.planes[z] + y * self.row_lanes + x * self.folds.len()
    }

    fn first_lane(&self, cell: Cell) -> usize {
        self.lane_at(from_fn(|axis| (cell[axis] - self.region.low[axis]) as usize))
    }

    /// Folds `count` values into the cells from `first` on along x. `values` must extend to the
    /// end of its last vector, and `PLAIN` must equal `is_plain`.
    #[inline(always)]
    pub fn add_row<const PLAIN: bool>(
        &mut self,
        first: [usize; 3],
        values: &[Word],
        count: usize,
    ) -> Result<(), FoldError> {
        let (first_lane, vectors) = (self.lane_at(first), count.div_ceil(LINE_LANES));
        let mut turn = 0;
        for (index, vector) in values.as_chunks().0[..vectors].iter().enumerate() {
            let start = index * LINE_LANES;
            let lanes = self.ring[first_lane + start..].first_chunk_mut().expect("it is padded");
            if !self.pattern[turn].fold::<PLAIN>(lanes, vector, count - start) {
                self.add_singly(first, start, &values[start..count.min(start + LINE_LANES)])?;
            }
            turn = if turn + 1 < self.pattern.len() { turn + 1 } else { 0 };
        }
        Ok(())
    }

    /// Folds values one at a time, starting `skipped` lanes after the first lane of cell `first`.
    #[inline(never)]
    pub fn add_singly(
        &mut self,
        first: [usize; 3],
        skipped: usize,
        values: &[Word],
    ) -> Result<(), FoldError> {
        for (index, &word) in (skipped..).zip(values) {
            let (field, value) = (index % self.folds.len(), f64::from_le_bytes(word));
            let addend = match self.folds[field] {
                Fold::Sum(quantum) => round(value / quantum),
                _ if value.to_bits() == ABSENT => continue,
                Fold::Min => value.is_finite().then(|| rank(-value)),
                _ => value.is_finite().then(|| rank(value)),
            };
            self.combine(first, index, addend.ok_or(FoldError::Value(field, value))?);
        }
        Ok(())
    }

    /// Folds `addend` into the lane that is `index` after the first lane of cell `first`.
    #[inline(always)]
    fn combine(&mut self, first: [usize; 3], index: usize, addend: i64) {
        let (fields, lane) = (self.folds.len(), self.lane_at(first) + index);
        let (lane, has_wrapped) = (&mut self.ring[lane], &mut false);
        (*lane, *has_wrapped) = match self.folds[index % fields] {
            Fold::Sum(_) => lane.overflowing_add(addend),
            _ => ((*lane as u64).max(addend as u64) as i64, false),
        };
        if *has_wrapped {
            let offset = [first[0], first[1], first[2] + index / fields];
            let cell = from_fn(|axis| self.region.low[axis] + offset[axis] as u32);
            *self.carries.entry((cell, index % fields)).or_default() += addend.signum();
        }
    }

    /// Adds a shard's totals for plane `z`.
    pub fn import(&mut self, z: u32, shard: &Shard<'_>) {
        for (y, row) in self.region.plane(z).rows().enumerate() {
            for (index, addend) in shard.row(row).enumerate() {
                self.combine([(z - self.region.low[0]) as usize, y, 0], index, addend);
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
        let used = self.region.extent()[2] as usize * self.folds.len();
        for row in self.region.plane(z).rows() {
            let first = self.first_lane(row);
            writer.add_row(&self.ring[first..][..used]);
            self.ring[first..][..used].fill(0);
        }
        let carries = self.carries.range(([z, 0, 0], 0)..([z + 1, 0, 0], 0));
        carries.for_each(|(&place, &carry)| writer.add_carry(place, carry));
    }

    /// Writes the totals of `patch` as f64, and clears them.
    pub fn deliver(&mut self, patch: &Region, out: &mut [Word]) {
        let used = patch.extent()[2] as usize * self.folds.len();
        let (first, rows) = (self.first_lane(patch.low), patch.extent()[1] as usize);
        if used > 0 {
            let (factors, extremes) = (&self.patch_factors[..used], &self.patch_extremes[..used]);
            let out = &mut out[..rows * used];
            deliver_rows(&mut self.ring[first..], self.row_lanes, factors, extremes, out);
        }
    }
}

/// Equals `lane as f64`, but vectorises without AVX-512. Each half is put exactly into the low bits
/// of a float, and only the last addition rounds.
#[inline(always)]
fn to_float(lane: i64) -> f64 {
    const LOW: u64 = ((1_u64 << 52) as f64).to_bits();
    const HIGH: u64 = ((1_u128 << 84) as f64).to_bits();
    const BIASES: f64 = ((1_u128 << 84) + (1 << 63) + (1 << 52)) as f64;
    let unsigned = (lane ^ i64::MIN) as u64;
    (f64::from_bits(HIGH | unsigned >> 32) - BIASES) + f64::from_bits(LOW | unsigned & 0xffff_ffff)
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn deliver_rows(
    ring: &mut [i64],
    row_lanes: usize,
    factors: &[f64],
    extremes: &[bool],
    out: &mut [Word],
) {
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
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::TransitionField;

    fn lanes_for(folds: &[Fold]) -> Lanes {
        let json = include_str!("../../../../tests/specimens/storm.json");
        let mut model: Model = serde_json::from_str(json).unwrap();
        let field = |&fold| TransitionField { name: String::new(), fold };
        model.transition = folds.iter().map(field).collect();
        let mut lanes = Lanes::new(&model);
        lanes.begin(Region { low: [0; 3], high: [1, 1, 9] }).unwrap();
        lanes
    }

    fn fold() -> impl Strategy<Value = Fold> {
        let sums = [1.0, 0.25, 1.0 / f64::from(1 << 24), 0.1, 3.0].map(Fold::Sum);
        prop::sample::select([&sums[..], &[Fold::Min, Fold::Max]].concat())
    }

    /// Halves make ties and zeros of both signs. Large values make sums wrap.
    fn value() -> impl Strategy<Value = f64> {
        let unusual = vec![f64::NAN, f64::from_bits(ABSENT), f64::INFINITY];
        let large = vec![-3e15, 2e15, (i64::MAX as f64).next_down(), i64::MIN as f64 + 1024.0];
        prop_oneof![
            100 => -2.0..2.0,
            100 => (-5..6).prop_map(|halves| f64::from(halves) / -2.0),
            4 => prop::sample::select(large),
            1 => prop::sample::select(unusual),
        ]
    }

    proptest! {
        #[test]
        fn a_lane_becomes_the_nearest_float(lane: i64, shift in 0..64) {
            assert_eq!(to_float(lane >> shift).to_bits(), ((lane >> shift) as f64).to_bits());
        }

        #[test]
        fn rows_give_the_same_totals_and_failures_as_single_values(
            folds in prop_oneof![Just(vec![Fold::Sum(1.0)]), prop::collection::vec(fold(), 1..7)],
            rows in prop::collection::vec((0..4_usize, 1..6_usize, [value(), value(), value()]), 1..30),
        ) {
            let (mut by_rows, mut singly) = (lanes_for(&folds), lanes_for(&folds));
            for (x, cells, values) in rows {
                let (count, words) = (cells * folds.len(), values.map(f64::to_le_bytes).repeat(16));
                let found = match by_rows.is_plain {
                    true => by_rows.add_row::<true>([0, 0, x], &words, count),
                    false => by_rows.add_row::<false>([0, 0, x], &words, count),
                };
                let expected = singly.add_singly([0, 0, x], 0, &words[..count]);
                prop_assert_eq!(format!("{found:?}"), format!("{expected:?}"));
                prop_assert_eq!((&by_rows.ring, &by_rows.carries), (&singly.ring, &singly.carries));
            }
        }
    }
}
