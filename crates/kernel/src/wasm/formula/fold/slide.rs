//! Folds the spreads of one row of cells together, in the order of x.
//!
//! They all reach the same rows of totals, their *face*. A vector holds one field at one x of several
//! of those rows. So no lane is padding, one weight serves every field, and the totals within reach
//! stay in registers. Moving on by a cell stores the totals that are then out of reach.

use std::ops::Range;

use super::super::groups::Kind;
use super::super::ring::{Line, Ring, Target};
use super::super::simd::{Simd, vectorised};
use super::super::spreads::{ALONG_Z, List};
use super::{Folder, Form};
use crate::wasm::lane::LINE_LANES;

/// A row that spreads reach: the numbers of its weights, and its first lane in the ring.
#[derive(Clone, Copy, Default)]
pub(super) struct Row {
    dz: u16,
    dy: u16,
    lane: u32,
}

/// The rows of a face that lie in the region.
pub(super) struct Face {
    rows: [Row; LINE_LANES * LINE_LANES],
    count: usize,
}

/// The memory in which one thread slides.
#[derive(Default)]
pub(in super::super) struct Memory {
    /// For each cell of a run, the words up to the end of its last record. It is zero if it has none.
    ends: Vec<u32>,
    /// The totals that have left the registers, and then the `low` of each if they are exact sums.
    passed: Vec<Line>,
}

impl Face {
    /// The face of spreads at `y`, whose `planes` go to the region's planes from `z` on.
    #[inline(always)]
    pub fn new(ring: &Ring, y: usize, height: usize, planes: Range<usize>, z: usize) -> Face {
        let mut face = Face { rows: [Row::default(); _], count: 0 };
        for (dz, plane) in planes.zip(z..).map(|(dz, z)| (dz as u16, ring.plane(z))) {
            for (dy, &row) in (0..).zip(&ring.rows()[y..][..height]) {
                face.rows[face.count] = Row { dz, dy, lane: (plane + row) as u32 };
                face.count += usize::from(row != Target::OUTSIDE);
            }
        }
        face
    }
}

impl<const KIND: usize, const F: usize, const W: usize> Form<KIND, F, W> {
    /// Adds a run of spreads to one group's totals. Their records must be consecutive.
    pub(super) fn add_run<const N: usize>(
        self,
        s: impl Simd<N>,
        folder: &mut Folder<'_>,
        number: usize,
        run: List<'_>,
        face: &Face,
    ) {
        let (Memory { ends, passed }, first) = (&mut *folder.slides, run.places[0]);
        let cells = (first.cells_to(run.places[run.places.len() - 1]) + W).next_multiple_of(N / F);
        ends.clear();
        ends.resize(cells, 0);
        let (ends, mut end) = (&mut ends[..], 0);
        for &place in run.places {
            end += run.record_words as u32;
            ends[first.cells_to(place)] = end;
        }
        passed.resize(passed.len().max(2 * cells * F), Line::ZEROS);
        // Every odd square leaves one row, which is not worth a vector.
        let left = if face.count % N <= N / 4 { face.count % N } else { 0 };
        let (rows, left) = face.rows[..face.count].split_at(face.count - left);
        rows.chunks(N).for_each(|rows| vectorised!(s, Self::slide(s, folder, number, run, rows)));
        left.iter().for_each(|&row| vectorised!(s, Self::add_to_row(s, folder, number, run, row)));
    }

    /// The same for one row of the face, in memory.
    #[inline(always)]
    fn add_to_row<const N: usize>(
        s: impl Simd<N>,
        folder: &mut Folder<'_>,
        number: usize,
        run: List<'_>,
        Row { dz, dy, lane }: Row,
    ) {
        let (group, along_y) = (&folder.groups[number], ALONG_Z + folder.widths[0]);
        let (quantum, first_value) = (group.quantum(s), group.first_value);
        let mut target = folder.ring.target(number).0;
        for &place in run.places {
            let record = run.record(place);
            // SAFETY: the record has these words, and the ring has room for a spread at any place.
            unsafe {
                let along_z = s.repeat::<1>(record.add(ALONG_Z + usize::from(dz)));
                let face =
                    s.multiply(along_z, s.repeat::<1>(record.add(along_y + usize::from(dy))));
                let factors = &Self::factors(s, record, first_value, place.x());
                Self::add_row(s, &mut target, lane as usize, factors, face, quantum);
            }
        }
    }

    /// The same for up to `N` rows, in registers.
    #[inline(always)]
    fn slide<const N: usize>(
        s: impl Simd<N>,
        folder: &mut Folder<'_>,
        number: usize,
        run: List<'_>,
        rows: &[Row],
    ) {
        let (group, along_y) = (&folder.groups[number], ALONG_Z + folder.widths[0]);
        let (quantum, first_value) = (group.quantum(s), group.first_value);
        let (mut dzs, mut dys) = ([0; N], [0; N]);
        for lane in 0..N {
            let row = rows[lane.min(rows.len() - 1)];
            (dzs[lane], dys[lane]) = (row.dz.into(), row.dy.into());
        }
        let (ends, passed) =
            (&folder.slides.ends[..], folder.slides.passed.as_mut_ptr().cast::<u64>());
        let (first, to_low) = (run.record(run.places[0]), ends.len() * F * N);
        let (mut target, first_lane) = (folder.ring.target(number).0, run.places[0].x() * F);
        // An exact sum takes two registers, so fewer fields fit.
        let fields = if Self::KIND == Kind::Exact { F.min(N / 4) } else { F };
        let empty = [[Self::coded(s, s.splat(0.0)); 2]; F];
        // SAFETY: the records and one more have these words, `passed` has two lines for each field of
        // each cell, and a row of the ring has room for those cells.
        unsafe {
            for skipped in (0..F / fields).map(|part| part * fields) {
                let (mut record, mut totals) = (first, [empty; W]);
                let mut face = Self::face(s, record, along_y, [&dzs, &dys]);
                for (cell, &end) in ends.iter().enumerate() {
                    let lane = cell * F + skipped;
                    while record < first.add(end as usize) {
                        let (mut weights, next) = ([face; W], record.add(run.record_words));
                        for (dx, weights) in weights.iter_mut().enumerate() {
                            *weights = s.in_order(s.multiply(face, s.repeat::<1>(record.add(dx))));
                        }
                        // Everything else waits for the face, so it is computed one spread ahead.
                        face = s.in_order(Self::face(s, next, along_y, [&dzs, &dys]));
                        for field in 0..fields {
                            let value = s.repeat::<1>(record.add(first_value + skipped + field));
                            let rests =
                                Self::add_field(s, &mut totals, field, (weights, value), quantum);
                            if let Some(rests) = rests {
                                Self::spill(&mut target, first_lane + lane + field, rows, &rests);
                            }
                        }
                        record = next;
                    }
                    for (field, &[high, low]) in totals[0][..fields].iter().enumerate() {
                        s.store(passed.add((lane + field) * N), high);
                        if Self::KIND == Kind::Exact {
                            s.store(passed.add((lane + field) * N + to_low), low);
                        }
                    }
                    for dx in 0..W {
                        totals[dx] = if dx + 1 < W { totals[dx + 1] } else { empty };
                    }
                }
            }
            let lanes = first_lane..first_lane + ends.len() * F;
            Self::merge(s, passed, &mut target, rows, lanes.clone());
            if Self::KIND == Kind::Exact {
                Self::merge(s, passed.add(to_low), &mut target, rows, lanes);
            }
        }
    }

    /// Adds one field of a spread to the totals within its reach. Returns what must be spilled, if any.
    #[inline(always)]
    fn add_field<const N: usize, S: Simd<N>>(
        s: S,
        totals: &mut [[[S::Vector; 2]; F]; W],
        field: usize,
        (weights, value): ([S::Vector; W], S::Vector),
        quantum: [S::Vector; 2],
    ) -> Option<[[u64; N]; W]> {
        let (mut rests, mut any_rest) = (weights, s.splat(0.0));
        for dx in 0..W {
            let (values, total) = (s.multiply(weights[dx], value), &mut totals[dx][field]);
            if Self::KIND == Kind::Exact {
                rests[dx] = Self::add_exactly(s, total, values);
                any_rest = s.or(any_rest, rests[dx]);
            } else {
                total[0] = s.in_order(Self::combine(s, total[0], values, quantum));
            }
        }
        if Self::KIND != Kind::Exact || s.is_zero(any_rest) {
            return None;
        }
        let mut lanes = [[0; N]; W];
        for dx in 0..W {
            lanes[dx] = s.lanes(rests[dx]);
        }
        Some(lanes)
    }

    /// Spills one field of the cells from lane `first` on, in each of `rows`.
    #[cold]
    #[inline(never)]
    fn spill<const N: usize>(
        target: &mut Target<'_>,
        first: usize,
        rows: &[Row],
        rests: &[[u64; N]],
    ) {
        for (dx, rests) in rests.iter().enumerate() {
            for (row, &rest) in rows.iter().zip(rests) {
                target.spill(row.lane as usize + first + dx * F, rest);
            }
        }
    }

    /// `wz * wy` for the rows with these numbers of weights.
    #[inline(always)]
    unsafe fn face<const N: usize, S: Simd<N>>(
        s: S,
        record: *const u64,
        along_y: usize,
        [dzs, dys]: [&[u64; N]; 2],
    ) -> S::Vector {
        // SAFETY: the caller guarantees that the memory is valid.
        unsafe { s.multiply(s.pick(record.add(ALONG_Z), dzs), s.pick(record.add(along_y), dys)) }
    }

    /// Transposes the `passed` totals, and merges them into these `lanes` of `rows`.
    #[inline(always)]
    unsafe fn merge<const N: usize>(
        s: impl Simd<N>,
        passed: *const u64,
        target: &mut Target<'_>,
        rows: &[Row],
        lanes: Range<usize>,
    ) {
        for done in (0..lanes.len() / N).map(|vector| vector * N) {
            // SAFETY: the caller guarantees that the memory is valid.
            unsafe {
                let mut vectors = [s.splat(0.0); N];
                for (n, vector) in vectors.iter_mut().enumerate() {
                    *vector = s.load(passed.add((done + n) * N));
                }
                for (n, &more) in s.transpose(vectors).iter().enumerate() {
                    let Some(row) = rows.get(n) else { continue };
                    let lane = row.lane as usize + lanes.start + done;
                    let (place, stored) = (target.lanes.add(lane), s.load(target.lanes.add(lane)));
                    match Self::KIND {
                        Kind::Exact => {
                            let rest = Self::add_exactly_at(s, target, lane, more);
                            if !s.is_zero(rest) {
                                target.spill_all(lane, &s.lanes(rest));
                            }
                        }
                        Kind::Extreme => {
                            s.store(place, Self::coded(s, s.greater(Self::coded(s, stored), more)))
                        }
                        _ => s.store(place, s.add_integers(stored, more)),
                    }
                }
            }
        }
    }
}
