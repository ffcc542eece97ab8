//! Totals for groups of spreads whose cells follow each other along x.
//!
//! In the ring a cell's fields lie side by side, but a [`Group`] needs them apart. So a *run* has
//! totals of its own, and adds them to the ring when it ends. That costs one *face* for each x:
//! the cells within reach along z and y, each of which is a row of the ring.
//!
//! Vectors lie across a face, as far as it fills them. For its remaining rows they lie along x. A
//! square face with an odd side leaves exactly one row, so a reach of 2 uses 125 lanes of 128.

use stratus_grid::Margin;

use super::groups::{Group, MAX_FACE, MAX_FIELDS, MAX_SPREADS, vector_at};
use super::sums::{Footprint, Target};
use super::vectors::{LINE_LANES, SMALL, Vectors, merge};
use crate::Fold;
use crate::wasm::abi::Word;

/// A run ends once it has moved this far along x, so that it stays in the cache.
const MAX_STEPS: usize = 24;
/// Bounds a run's memory to 8 MiB.
const MAX_LANES: usize = 1 << 20;

pub(super) struct RowBuffer {
    group: Group,
    /// Which of the fields are sums.
    sums: Vec<bool>,
    /// The footprint of its first group, if it has any.
    start: Option<Footprint>,
    /// The end of the cells that it has reached along x, counted from the region's first.
    end: usize,
    /// Where each row of a face lies in the ring.
    rows: Vec<usize>,
    /// The lanes in one of its vectors.
    vector_lanes: usize,
    /// From `first_lane`, which starts a cache line: by x, vector of the face, and field. One more
    /// x is never used. Then from `remainder`: by row, field and x. All zero between runs.
    lanes: Vec<Word>,
    first_lane: usize,
    remainder: usize,
    /// How many x a run can reach, with a vector that sticks out.
    columns: usize,
}

impl RowBuffer {
    /// `None` if the reach is too long.
    pub fn new(folds: &[Fold], reach: Margin) -> Option<RowBuffer> {
        let widths = reach.map(|cells| 2 * cells as usize + 1);
        let (face, columns) = (widths[0] * widths[1], widths[2] + MAX_STEPS + LINE_LANES);
        let (across, along) = (columns * face * folds.len(), LINE_LANES * folds.len() * columns);
        if face > MAX_FACE || !(1..=MAX_FIELDS).contains(&folds.len()) || across + along > MAX_LANES
        {
            return None;
        }
        let lanes = vec![[0; 8]; LINE_LANES + across + along];
        let first_lane = lanes.as_ptr().addr().wrapping_neg() / 8 % LINE_LANES;
        Some(RowBuffer {
            group: Group::new(folds, widths),
            sums: folds.iter().map(|fold| matches!(fold, Fold::Sum(_))).collect(),
            start: None,
            end: 0,
            rows: Vec::new(),
            vector_lanes: LINE_LANES,
            lanes,
            first_lane,
            remainder: first_lane + across,
            columns,
        })
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.lanes) + self.group.bytes()
    }

    #[inline(always)]
    pub fn is_open(&self) -> bool {
        self.start.is_some()
    }

    /// Whether a cell's spreads cost less here than if each is added straight to the ring.
    /// `has` tells whether the cell has at least so many observations.
    #[inline(always)]
    pub fn is_quicker(&self, footprint: &Footprint, has: impl Fn(usize) -> bool) -> bool {
        has(2) && (has(6) || self.leads_to(footprint))
    }

    /// Whether a footprint overlaps the run's last, and lies no further back.
    #[inline(always)]
    fn leads_to(&self, footprint: &Footprint) -> bool {
        self.start.as_ref().is_some_and(|start| {
            start.centre[..2] == footprint.centre[..2]
                && (start.first[2]..self.end).contains(&footprint.first[2])
                && footprint.first[2] + footprint.kept[2].len() >= self.end
        })
    }

    /// Adds up to [`MAX_SPREADS`] spreads of one footprint, or returns false and adds none.
    #[inline(always)]
    pub fn add<const N: usize>(
        &mut self,
        v: impl Vectors<N>,
        target: &mut Target<'_>,
        footprint: &Footprint,
        spreads: &[&[Word]],
    ) -> bool {
        let bound = self.group.load(v, footprint, spreads);
        if !(bound < SMALL && bound < *target.headroom) {
            return false;
        }
        *target.headroom -= bound;
        let Footprint { first, kept, .. } = footprint;
        let has_room = |start: &Footprint| first[2] <= start.first[2] + MAX_STEPS;
        if !(self.leads_to(footprint) && self.start.as_ref().is_some_and(has_room)) {
            if let Some(start) = self.start.replace(footprint.clone()) {
                self.move_whole_vectors(v, target.ring, start.first[2]);
                self.move_lanes(target.ring, start.first[2], self.rows.len() / N * N);
            }
            self.rows.clear();
            for plane in &target.planes[first[0]..][..kept[0].len()] {
                let rows = first[1]..first[1] + kept[1].len();
                self.rows.extend(rows.map(|y| plane + y * target.row_lanes));
            }
            self.vector_lanes = N;
        }
        let steps = self.start.as_ref().map_or(0, |start| first[2] - start.first[2]);
        let cells = kept[2].len();
        self.end = first[2] + cells;
        // With a constant count the weights stay in registers, and no loop ends unpredictably.
        match spreads.len() {
            1 => self.fold::<N, 1, _>(v, steps, cells),
            2 => self.fold::<N, 2, _>(v, steps, cells),
            3 => self.fold::<N, 3, _>(v, steps, cells),
            4 => self.fold::<N, 4, _>(v, steps, cells),
            5 => self.fold::<N, 5, _>(v, steps, cells),
            6 => self.fold::<N, 6, _>(v, steps, cells),
            7 => self.fold::<N, 7, _>(v, steps, cells),
            _ => self.fold::<N, MAX_SPREADS, _>(v, steps, cells),
        }
        true
    }

    /// Folds the group into `cells` faces, which start `steps` after the run's first.
    #[inline(always)]
    fn fold<const N: usize, const COUNT: usize, V: Vectors<N>>(
        &mut self,
        v: V,
        steps: usize,
        cells: usize,
    ) {
        let (fields, vectors) = (self.sums.len(), self.rows.len() / N);
        let faces = &mut self.lanes[self.first_lane + steps * vectors * fields * N..];
        self.group.fold_across::<N, COUNT, V>(v, (cells, vectors), faces);
        for (index, row) in (vectors * N..self.rows.len()).enumerate() {
            let totals = &mut self.lanes[self.remainder + index * fields * self.columns + steps..];
            self.group.fold_along::<N, COUNT, V>(v, (cells, row), totals, self.columns);
        }
    }

    /// Ends the run, and moves what it holds to the ring.
    #[inline(never)]
    pub fn flush(&mut self, ring: &mut [i64]) {
        if let Some(start) = self.start.take() {
            self.move_lanes(ring, start.first[2], 0);
        }
    }

    /// Moves the totals that lie across faces. It adds to whole aligned vectors of the ring, each of
    /// which takes one lane from `N` of the run's.
    #[inline(always)]
    fn move_whole_vectors<const N: usize>(
        &mut self,
        v: impl Vectors<N>,
        ring: &mut [i64],
        first_x: usize,
    ) {
        let (fields, rows) = (self.sums.len(), self.rows.as_chunks::<N>().0);
        let (lanes, face_vectors) =
            (self.lanes[self.first_lane..].as_chunks_mut().0, rows.len() * fields);
        let first_lane = first_x * fields / N * N;
        let (mut x, mut field) = (first_lane / fields, first_lane % fields);
        for lane in (first_lane..self.end * fields).step_by(N) {
            let mut sources = [(self.columns - 1) * face_vectors; N];
            let mut extremes = [0; N];
            for (source, extreme) in sources.iter_mut().zip(&mut extremes) {
                *extreme = if self.sums[field] { 0 } else { -1 };
                if (first_x..self.end).contains(&x) {
                    *source = (x - first_x) * face_vectors + field;
                }
                (x, field) = if field + 1 == fields { (x + 1, 0) } else { (x, field + 1) };
            }
            for (index, rows) in rows.iter().enumerate() {
                let mut block = [v.splat(0.0); N];
                for (vector, source) in block.iter_mut().zip(&sources) {
                    let totals = &mut lanes[source + index * fields];
                    *vector = v.load_words(totals);
                    v.store(totals, v.splat(0.0));
                }
                for (&totals, row) in v.transpose(block).iter().zip(rows) {
                    let lanes = vector_at(ring, row + lane);
                    if self.group.extremes.is_empty() {
                        v.accumulate_bits(lanes, totals);
                    } else {
                        v.merge(lanes, totals, &extremes);
                    }
                }
            }
        }
    }

    /// Moves the totals from row `first_row` of each face on.
    #[inline(never)]
    fn move_lanes(&mut self, ring: &mut [i64], first_x: usize, first_row: usize) {
        let (fields, n) = (self.sums.len(), self.vector_lanes);
        let across = self.rows.len() / n * n;
        for (field, &is_sum) in self.sums.iter().enumerate() {
            for row in first_row..self.rows.len() {
                let (mut source, stride) = match row.checked_sub(across) {
                    Some(row) => (self.remainder + (row * fields + field) * self.columns, 1),
                    None => {
                        let lane = row & (n - 1);
                        (
                            self.first_lane + (row - lane) * fields + field * n + lane,
                            across * fields,
                        )
                    }
                };
                for x in first_x..self.end {
                    let lane = &mut ring[self.rows[row] + x * fields + field];
                    let total = i64::from_le_bytes(std::mem::take(&mut self.lanes[source]));
                    *lane = merge(*lane, total, !is_sum);
                    source += stride;
                }
            }
        }
    }
}
