//! The totals of a model whose transitions are not ordered: one [lane](crate::wasm::lane) for each
//! field of each cell.
//!
//! A sum's lane holds its exact value modulo 2^64, and the rare carries are counted separately. So
//! a total overflows only if its *final* value does not fit, in any order and for any shards.

#[cfg(test)]
mod tests;

use std::array::from_fn;
use std::collections::BTreeMap;

use stratus_grid::{Cell, Region};

use super::error::{FoldError, MAX_TOTALS_BYTES, too_many_totals};
use super::exact_lanes::{ExactLanes, MAX_PAIRED};
use super::vector::{Vector, VectorFolds, is_large, reaches};
use crate::wasm::abi::{MAX_PATCH_CELLS, Word, record::ABSENT};
use crate::wasm::lane::{LINE_LANES, is_power_of_two, rank, round, unrank};
use crate::wasm::shard::{Shard, ShardWriter};
use crate::{Failure, Fold, Model};

pub(super) struct Lanes {
    folds: Vec<Fold>,
    pattern: Vec<VectorFolds>,
    /// Whether every field is a sum whose quantum is a power of two.
    pub is_plain: bool,
    /// For each lane of a patch: a sum's quantum, 1 for a `Max`, or -1 for a `Min`.
    patch_factors: Vec<f64>,
    /// For each lane of a patch, whether it is a `Min` or a `Max`.
    patch_extremes: Vec<bool>,
    patch_exact: Vec<bool>,
    region: Region,
    /// Up to `depth` open planes. Every lane is zero between steps.
    ring: Vec<i64>,
    depth: usize,
    row_lanes: usize,
    /// Where each of the region's planes starts in the ring.
    planes: Vec<usize>,
    /// Whether any sum of this step has been large. Values are then added one at a time.
    has_large_sum: bool,
    carries: BTreeMap<(Cell, usize), i64>,
    /// How many fields are exact sums. Their totals are in `exact`, and not in the ring.
    exact_fields: usize,
    exact: ExactLanes,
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
        let exact = folds.iter().map(|&fold| fold == Fold::Exact);
        Lanes {
            pattern: VectorFolds::pattern(&folds),
            is_plain: folds.iter().all(|fold| matches!(*fold, Fold::Sum(q) if is_power_of_two(q))),
            patch_factors: Vec::from_iter(factors).repeat(MAX_PATCH_CELLS),
            patch_extremes: Vec::from_iter(extremes).repeat(MAX_PATCH_CELLS),
            patch_exact: Vec::from_iter(exact).repeat(MAX_PATCH_CELLS),
            exact_fields: folds.iter().filter(|&&fold| fold == Fold::Exact).count(),
            exact: ExactLanes::default(),
            folds,
            region: Region { low: [0; 3], high: [0; 3] },
            ring: Vec::new(),
            depth: 2 * model.reach.emit[0] as usize + 1,
            row_lanes: 0,
            planes: Vec::new(),
            has_large_sum: false,
            carries: BTreeMap::new(),
        }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.ring) + self.exact.bytes()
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
        if self.exact_fields > 0 {
            self.exact.reserve(lanes);
        }
        if self.ring.len() < lanes && self.exact_fields < self.folds.len() {
            self.ring = vec![0; lanes];
        }
        self.planes.clear();
        self.planes.extend((0..nz).map(|z| z % depth * plane_lanes));
        (self.region, self.row_lanes) = (region, row_lines * LINE_LANES);
        self.carries.clear();
        self.has_large_sum = false;
        Ok(())
    }

    /// The first lane of a cell that is counted from the region's first cell.
    #[inline(always)]
    fn lane_at(&self, [z, y, x]: [usize; 3]) -> usize {
        self.planes[z] + y * self.row_lanes + x * self.folds.len()
    }

    fn offset_of(&self, cell: Cell) -> [usize; 3] {
        from_fn(|axis| (cell[axis] - self.region.low[axis]) as usize)
    }

    fn first_lane(&self, cell: Cell) -> usize {
        self.lane_at(self.offset_of(cell))
    }

    /// Folds a box of transitions that starts at cell `first`. It has `planes` times `rows` rows of
    /// `count` values. `vector(z, y, lane)` returns a row's values from `lane` on, of which those
    /// past the row's end are ignored. `PLAIN` must equal `is_plain`. A spread has the same
    /// `factors` in each row, and those say which values are absent.
    #[inline(always)]
    pub fn add_box<const PLAIN: bool>(
        &mut self,
        first: [usize; 3],
        [planes, rows, count]: [usize; 3],
        factors: Option<&[Word]>,
        vector: impl Fn(usize, usize, usize) -> Vector,
    ) -> Result<(), FoldError> {
        if !PLAIN && self.exact_fields > 0 {
            self.add_exact_box(first, [planes, rows, count], &vector)?;
            if self.exact_fields == self.folds.len() {
                return Ok(());
            }
        }
        let strips = || (0..count).step_by(LINE_LANES).zip(self.pattern.iter().cycle());
        let is_box = factors.is_none();
        let factors = |lane: usize| factors?[lane..].first_chunk::<LINE_LANES>();
        let (mut faults, mut large) = ([0; LINE_LANES], [0; LINE_LANES]);
        for (lane, folds) in strips() {
            let folds = folds.first(count - lane).given(factors(lane));
            for z in 0..planes {
                for y in 0..rows {
                    let values = vector(z, y, lane);
                    folds.given(is_box.then_some(&values)).check::<PLAIN>(&mut faults, values);
                }
            }
        }
        if self.has_large_sum || faults.iter().fold(0, |all, bits| all | bits) < 0 {
            for (z, y) in (0..planes).flat_map(|z| (0..rows).map(move |y| (z, y))) {
                for lane in (0..count).step_by(LINE_LANES) {
                    let values = &mut vector(z, y, lane)[..LINE_LANES.min(count - lane)];
                    for (value, &factor) in
                        values.iter_mut().zip(factors(lane).into_iter().flatten())
                    {
                        *value = if u64::from_le_bytes(factor) == ABSENT { factor } else { *value };
                    }
                    self.add_to_ring([first[0] + z, first[1] + y, first[2]], lane, values)?;
                }
            }
            return Ok(());
        }
        let (ring, row_lanes) = (&mut self.ring[..], self.row_lanes);
        let corner = first[1] * row_lanes + first[2] * self.folds.len();
        for (lane, folds) in strips() {
            let folds = folds.first(count - lane).given(factors(lane));
            for (z, plane) in self.planes[first[0]..][..planes].iter().enumerate() {
                for y in 0..rows {
                    let lanes = ring[plane + corner + y * row_lanes + lane..].first_chunk_mut();
                    let (lanes, values) = (lanes.expect("it is padded"), vector(z, y, lane));
                    folds.given(is_box.then_some(&values)).fold::<PLAIN>(lanes, &mut large, values);
                }
            }
        }
        self.has_large_sum = large.iter().fold(0, |all, bits| all | bits) < 0;
        Ok(())
    }

    #[inline(always)]
    fn add_exact_box(
        &mut self,
        first: [usize; 3],
        [planes, rows, count]: [usize; 3],
        vector: &impl Fn(usize, usize, usize) -> Vector,
    ) -> Result<(), FoldError> {
        let (fields, row_lanes) = (self.folds.len(), self.row_lanes);
        let corner = first[1] * row_lanes + first[2] * fields;
        // Among many other fields, most lanes of a vector would be idle.
        if 2 * self.exact_fields <= fields {
            let exact = (0..fields).filter(|&field| self.folds[field] == Fold::Exact);
            for lane in exact.flat_map(|field| (field..count).step_by(fields)) {
                for (z, plane) in self.planes[first[0]..][..planes].iter().enumerate() {
                    let values = (0..rows).map(|y| f64::from_le_bytes(vector(z, y, lane)[0]));
                    let added = self.exact.add_spaced(plane + corner + lane, row_lanes, values);
                    added.map_err(|value| FoldError::Value(lane % fields, value))?;
                }
            }
            return Ok(());
        }
        for (lane, folds) in (0..count).step_by(LINE_LANES).zip(self.pattern.iter().cycle()) {
            let (mask, mut large) = (folds.first(count - lane).exact, [0; LINE_LANES]);
            for z in 0..planes {
                for y in 0..rows {
                    let values = vector(z, y, lane);
                    for n in 0..LINE_LANES {
                        large[n] |= reaches(u64::from_le_bytes(values[n]) & mask[n], MAX_PAIRED);
                    }
                }
            }
            // The compiler vectorises the loop above only if its lanes are stored.
            let has_large = std::hint::black_box(large).iter().fold(0, |all, bits| all | bits) < 0;
            for (z, plane) in self.planes[first[0]..][..planes].iter().enumerate() {
                for y in 0..rows {
                    let start = plane + corner + y * row_lanes + lane;
                    if !has_large {
                        self.exact.add_vector(start, &mask, vector(z, y, lane));
                        continue;
                    }
                    let added = self.exact.add_each(start, mask, vector(z, y, lane));
                    added.map_err(|(n, value)| FoldError::Value((lane + n) % fields, value))?;
                }
            }
        }
        Ok(())
    }

    /// Folds one transition, a value at a time.
    pub fn add_singly(&mut self, cell: [usize; 3], values: &[Word]) -> Result<(), FoldError> {
        let first = self.lane_at(cell);
        for field in (0..self.folds.len()).filter(|&field| self.folds[field] == Fold::Exact) {
            let value = f64::from_le_bytes(values[field]);
            self.exact.add(first + field, value).ok_or(FoldError::Value(field, value))?;
        }
        self.add_to_ring(cell, 0, values)
    }

    /// Folds all but exact sums, a value at a time, starting `skipped` lanes after the first lane
    /// of cell `first`.
    #[inline(never)]
    fn add_to_ring(
        &mut self,
        first: [usize; 3],
        skipped: usize,
        values: &[Word],
    ) -> Result<(), FoldError> {
        for (index, &word) in (skipped..).zip(values) {
            let (field, value) = (index % self.folds.len(), f64::from_le_bytes(word));
            let addend = match self.folds[field] {
                Fold::Sum(quantum) => round(value / quantum),
                Fold::Exact => continue,
                _ if value.to_bits() == ABSENT => continue,
                Fold::Min => value.is_finite().then(|| rank(-value)),
                _ => value.is_finite().then(|| rank(value)),
            };
            self.combine(first, index, addend.ok_or(FoldError::Value(field, value))?);
        }
        Ok(())
    }

    /// Folds `addend` into the lane that is `index` after the first lane of cell `first`. For
    /// an exact sum, it has the bits of a finite float.
    #[inline(always)]
    fn combine(&mut self, first: [usize; 3], index: usize, addend: i64) {
        let (fields, lane) = (self.folds.len(), self.lane_at(first) + index);
        if self.folds[index % fields] == Fold::Exact {
            return self.exact.add(lane, f64::from_bits(addend as u64)).unwrap_or_default();
        }
        let lane = &mut self.ring[lane];
        let Fold::Sum(_) = self.folds[index % fields] else {
            return *lane = (*lane as u64).max(addend as u64) as i64;
        };
        let (sum, has_wrapped) = lane.overflowing_add(addend);
        *lane = sum;
        self.has_large_sum |= is_large(sum);
        if has_wrapped {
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
        for (place @ (cell, field), carry) in shard.carries().filter(|((at, _), _)| at[0] == z) {
            match self.folds[field] {
                Fold::Exact => self.combine(self.offset_of(cell), field, carry),
                _ => *self.carries.entry(place).or_default() += carry,
            }
        }
    }

    /// Closes plane `z`. Fails with the first cell and field whose total does not fit.
    pub fn complete(&mut self, z: u32) -> Result<(), (Cell, usize)> {
        let fields = self.folds.len();
        for row @ [_, y, x] in self.region.plane(z).rows().take_while(|_| self.exact_fields > 0) {
            let first = self.first_lane(row);
            let place =
                |at: usize| ([z, y, x + ((at - first) / fields) as u32], (at - first) % fields);
            let lanes = first..first + self.region.extent()[2] as usize * fields;
            self.exact.complete(lanes).map_err(place)?;
        }
        let mut carries = self.carries.range(([z, 0, 0], 0)..([z + 1, 0, 0], 0));
        carries.find(|(_, carry)| **carry != 0).map_or(Ok(()), |(&place, _)| Err(place))
    }

    /// Moves plane `z` into a shard's totals.
    pub fn export(&mut self, z: u32, writer: &mut ShardWriter) {
        let fields = self.folds.len();
        let mut lanes = vec![0; self.region.extent()[2] as usize * fields];
        for row @ [_, y, x] in self.region.plane(z).rows() {
            let first = self.first_lane(row);
            for (index, (lane, fold)) in lanes.iter_mut().zip(self.folds.iter().cycle()).enumerate()
            {
                if *fold != Fold::Exact {
                    *lane = std::mem::take(&mut self.ring[first + index]);
                    continue;
                }
                let (leading, others) = self.exact.take_terms(first + index);
                let place = || ([z, y, x + (index / fields) as u32], index % fields);
                others.for_each(|term| writer.add_carry(place(), term.to_bits() as i64));
                *lane = leading.to_bits() as i64;
            }
            writer.add_row(&lanes);
        }
        let carries = self.carries.range(([z, 0, 0], 0)..([z + 1, 0, 0], 0));
        carries.for_each(|(&place, &carry)| writer.add_carry(place, carry));
    }

    /// Writes the totals of `patch` as f64, and clears them.
    pub fn deliver(&mut self, patch: &Region, out: &mut [Word]) {
        let used = patch.extent()[2] as usize * self.folds.len();
        let (first, rows) = (self.first_lane(patch.low), patch.extent()[1] as usize);
        let out = &mut out[..rows * used];
        if self.exact_fields < self.folds.len() {
            let (factors, extremes) = (&self.patch_factors[..used], &self.patch_extremes[..used]);
            deliver_rows(&mut self.ring[first..], self.row_lanes, factors, extremes, out);
        }
        for y in 0..if self.exact_fields > 0 { rows } else { 0 } {
            let start = first + y * self.row_lanes;
            let words = out[y * used..][..used].iter_mut().zip(&self.patch_exact);
            for ((word, &is_exact), total) in words.zip(self.exact.take(start..start + used)) {
                *word = if is_exact { total.to_le_bytes() } else { *word };
            }
        }
    }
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
        let meanings = factors.iter().zip(extremes);
        for ((word, lane), (factor, &is_extreme)) in out.iter_mut().zip(lanes).zip(meanings) {
            let lane = std::mem::take(lane);
            *word = (if is_extreme { unrank(lane) } else { lane as f64 } * factor).to_le_bytes();
        }
    }
}
