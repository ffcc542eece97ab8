//! Folds the spreads of one row of cells together, in the order of x, with the registers of AVX-512.
//!
//! They all reach the same rows of totals, their *face*. A vector holds one field at one x of several
//! of those rows. So no lane is padding, one weight serves every field, and the totals within reach
//! stay in registers. Moving on by a cell stores the totals that are then out of reach.

use std::ops::Range;

use super::super::column::Line;
use super::super::groups::Kind;
use super::super::ring::Target;
use super::super::simd::Simd;
use super::super::spreads::{ALONG_Z, List};
use super::face::Row;
use super::{Folder, Form, spill};

impl<const KIND: usize, const F: usize, const W: usize> Form<KIND, F, W> {
    /// The cells that a run reaches along x, up to the end of a vector.
    #[inline(always)]
    fn cells<const N: usize>(List { places, .. }: List<'_>) -> usize {
        (places[0].cells_to(places[places.len() - 1]) + W).next_multiple_of(N / F)
    }

    /// Adds a run of spreads to one group's totals in up to `N` rows. Their records must be consecutive.
    #[inline(always)]
    pub(super) fn slide<const N: usize>(
        self,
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
        let (cells, passed) = (Self::cells::<N>(run), &mut folder.runs.passed);
        passed.resize(passed.len().max(2 * cells * F), Line::ZEROS);
        let passed = passed.as_mut_ptr().cast::<u64>();
        let (first, to_low, own) = (run.places[0], cells * F * N, folder.ring.own_cells());
        let mut target = folder.ring.target(number).0;
        let fields = Self::FIELDS_AT_ONCE;
        let empty = [[Self::coded(s, s.splat(0.0)); 2]; F];
        // SAFETY: the records and one more have these words, `passed` has two lines for each field of
        // each cell, and a row of the ring has room for those cells.
        unsafe {
            for skipped in (0..F / fields).map(|part| part * fields) {
                let (mut record, mut left) = (run.record(first), run.places);
                let mut face = Self::face(s, record, along_y, [&dzs, &dys]);
                let mut totals = [empty; W];
                for cell in 0..cells {
                    let (x, end) = (first.x() + cell, first.end_of_cell(cell));
                    let reached = own.start.saturating_sub(x)..own.end.saturating_sub(x).min(W);
                    macro_rules! add_spreads {
                        ($dxs:expr) => {
                            while let [place, later @ ..] = left && *place < end {
                                let (spread, now) = (record, face);
                                (record, left) = (record.add(run.record_words), later);
                                // Everything else waits for the face, so it is computed one spread ahead.
                                face = s.in_order(Self::face(s, record, along_y, [&dzs, &dys]));
                                let factors = (now, spread, spread.add(first_value + skipped));
                                let spill = |lane, rests: &_| spill(&mut target, x * F + skipped + lane, rows, rests);
                                Self::add_spread(s, &mut totals, factors, $dxs, quantum, spill);
                            }
                        };
                    }
                    // Away from the region's edges, the loop has no tests.
                    match reached == (0..W) {
                        true => add_spreads!(&(0..W)),
                        false => add_spreads!(&reached),
                    }
                    for (lane, &[high, low]) in (cell * F + skipped..).zip(&totals[0][..fields]) {
                        s.store(passed.add(lane * N), high);
                        if Self::KIND == Kind::Exact {
                            s.store(passed.add(lane * N + to_low), low);
                        }
                    }
                    for dx in 0..W {
                        totals[dx] = if dx + 1 < W { totals[dx + 1] } else { empty };
                    }
                }
            }
            let before = own.start.saturating_sub(first.x()) * F / N * N;
            let lanes = first.x() * F + before..own.end.min(first.x() + cells) * F;
            Self::merge(s, passed.add(before * N), &mut target, rows, lanes.clone());
            if Self::KIND == Kind::Exact {
                Self::merge(s, passed.add(before * N + to_low), &mut target, rows, lanes);
            }
        }
    }

    /// How many fields' totals fit the registers. An exact sum takes two.
    const FIELDS_AT_ONCE: usize = if matches!(Self::KIND, Kind::Exact) && F > 2 { 2 } else { F };

    /// Adds a spread to the totals of the cells `dxs`, for the fields from `values` on. `spill` takes a
    /// lane, and what each row must spill there.
    #[inline(always)]
    unsafe fn add_spread<const N: usize, S: Simd<N>>(
        s: S,
        totals: &mut [[[S::Vector; 2]; F]; W],
        (face, along_x, values): (S::Vector, *const u64, *const u64),
        dxs: &Range<usize>,
        quantum: [S::Vector; 2],
        mut spill: impl FnMut(usize, &[u64]),
    ) {
        let (fields, mut factors, mut weights) = (Self::FIELDS_AT_ONCE, [face; F], [face; W]);
        // SAFETY: the caller guarantees that the memory is valid.
        unsafe {
            // All the weights come first, so that nothing waits for them.
            for (dx, weights) in weights.iter_mut().enumerate() {
                *weights = s.in_order(s.multiply(face, s.repeat::<1>(along_x.add(dx))));
            }
            for (field, factor) in factors[..fields].iter_mut().enumerate() {
                *factor = s.repeat::<1>(values.add(field));
            }
            for dx in 0..W {
                if !dxs.contains(&dx) {
                    continue;
                }
                for field in 0..fields {
                    let (values, total) =
                        (s.multiply(weights[dx], factors[field]), &mut totals[dx][field]);
                    if Self::KIND == Kind::Exact {
                        if let Some(rest) = Self::add_exactly(s, total, values) {
                            spill(dx * F + field, &rest);
                        }
                    } else {
                        total[0] = s.in_order(Self::combine(s, total[0], values, quantum));
                    }
                }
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
        for done in (0..lanes.len().div_ceil(N)).map(|vector| vector * N) {
            // SAFETY: the caller guarantees that the memory is valid.
            unsafe {
                let mut vectors = [s.splat(0.0); N];
                for (n, vector) in vectors.iter_mut().enumerate() {
                    *vector = s.load(passed.add((done + n) * N));
                }
                for (n, &more) in s.transpose(vectors).iter().enumerate() {
                    let Some(row) = rows.get(n) else { continue };
                    Self::merge_at(s, target, row.lane as usize + lanes.start + done, more);
                }
            }
        }
    }
}
