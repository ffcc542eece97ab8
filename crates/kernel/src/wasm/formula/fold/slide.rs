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
    /// The totals that have left the registers.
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
        passed.resize(passed.len().max(cells * F), Line::ZEROS);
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
        let (ends, passed) = (&folder.slides.ends[..], folder.slides.passed.as_mut_ptr().cast());
        let (first, empty) = (run.record(run.places[0]), [Self::coded(s, s.splat(0.0)); F]);
        let (mut record, mut out, mut totals): (_, *mut u64, _) = (first, passed, [empty; W]);
        // SAFETY: the records and one more have these words, `passed` has a line for each field of each
        // cell, and a row of the ring has room for those cells.
        unsafe {
            let mut face = Self::face(s, record, along_y, [&dzs, &dys]);
            for &end in ends {
                while record < first.add(end as usize) {
                    let (mut weights, next) = ([face; W], record.add(run.record_words));
                    for (dx, weights) in weights.iter_mut().enumerate() {
                        *weights = s.in_order(s.multiply(face, s.repeat::<1>(record.add(dx))));
                    }
                    // Everything else waits for the face, so it is computed one spread ahead.
                    face = s.in_order(Self::face(s, next, along_y, [&dzs, &dys]));
                    for field in 0..F {
                        let value = s.repeat::<1>(record.add(first_value + field));
                        for dx in 0..W {
                            let values = s.multiply(weights[dx], value);
                            let total = Self::combine(s, totals[dx][field], values, quantum);
                            totals[dx][field] = s.in_order(total);
                        }
                    }
                    record = next;
                }
                for &totals in &totals[0] {
                    s.store(out, totals);
                    out = out.add(N);
                }
                for dx in 0..W {
                    totals[dx] = if dx + 1 < W { totals[dx + 1] } else { empty };
                }
            }
            let lanes = folder.ring.target(number).0.lanes.add(run.places[0].x() * F);
            Self::merge(s, passed, ends.len(), lanes, rows);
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

    /// Transposes the `passed` totals of some cells, and merges them into `rows` from `first` on.
    #[inline(always)]
    unsafe fn merge<const N: usize>(
        s: impl Simd<N>,
        passed: *const u64,
        cells: usize,
        first: *mut u64,
        rows: &[Row],
    ) {
        for lane in (0..cells * F).step_by(N) {
            // SAFETY: the caller guarantees that the memory is valid.
            unsafe {
                let mut vectors = [s.splat(0.0); N];
                for (n, vector) in vectors.iter_mut().enumerate() {
                    *vector = s.load(passed.add((lane + n) * N));
                }
                for (n, &more) in s.transpose(vectors).iter().enumerate() {
                    let Some(row) = rows.get(n) else { continue };
                    let lanes = first.add(row.lane as usize + lane);
                    let totals = match Self::KIND {
                        Kind::Extreme => s.greater(Self::coded(s, s.load(lanes)), more),
                        _ => s.add_integers(s.load(lanes), more),
                    };
                    s.store(lanes, Self::coded(s, totals));
                }
            }
        }
    }
}
