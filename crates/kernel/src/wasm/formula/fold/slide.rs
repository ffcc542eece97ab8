//! Folds the spreads of one row of cells together, in the order of x.
//!
//! They all reach the same rows of totals, their *face*. A vector holds one field at one x of several
//! of those rows. So no lane is padding, one weight serves every field, and the totals within reach
//! stay in registers. Moving on by a cell stores the totals that are then out of reach.

use std::ops::Range;

use super::super::column::Line;
use super::super::groups::Kind;
use super::super::ring::Target;
use super::super::simd::{Simd, vectorised};
use super::super::spreads::{ALONG_Z, List};
use super::face::{Face, Row, can_pick};
use super::{Folder, Form};
use crate::wasm::lane::LINE_LANES;

/// The memory in which one thread slides.
#[derive(Default)]
pub(in super::super) struct Memory {
    /// The totals that have left the registers, and then the `low` of each if they are exact sums.
    passed: Vec<Line>,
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
        let (passed, lines) = (&mut folder.slides.passed, 2 * Self::cells::<N>(run) * F);
        passed.resize(passed.len().max(lines), Line::ZEROS);
        for rows in face.vectors::<N>() {
            // Every odd square leaves one row, which is not worth a vector.
            if rows.len() > N / 4 {
                vectorised!(s, Self::slide(s, folder, number, run, rows));
                continue;
            }
            rows.iter()
                .for_each(|&row| vectorised!(s, Self::add_to_row(s, folder, number, run, row)));
        }
    }

    /// The cells that a run reaches along x, up to the end of a vector.
    #[inline(always)]
    fn cells<const N: usize>(List { places, .. }: List<'_>) -> usize {
        (places[0].cells_to(places[places.len() - 1]) + W).next_multiple_of(N / F)
    }

    /// Adds a run to one row of the face.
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
        // The totals stay in registers for as long as the spreads reach the same ones.
        let (mut open, mut totals) = (None::<*mut u64>, [s.splat(0.0); W]);
        let totals = &mut totals[..(W * F).div_ceil(N)];
        for &place in run.places {
            let record = run.record(place);
            // SAFETY: the record has these words, and the ring has room for a spread at any place.
            unsafe {
                let along_z = s.repeat::<1>(record.add(ALONG_Z + usize::from(dz)));
                let face =
                    s.multiply(along_z, s.repeat::<1>(record.add(along_y + usize::from(dy))));
                let factors = &Self::factors(s, record, first_value, place.x());
                if Self::KIND == Kind::Exact {
                    Self::add_row(s, &mut target, lane as usize, factors, face, quantum);
                    continue;
                }
                let first = target.lanes.add(lane as usize + factors.first);
                if open != Some(first) {
                    Self::close(s, open.replace(first), totals);
                    for (n, total) in totals.iter_mut().enumerate() {
                        *total = Self::coded(s, s.load(first.add(n * N)));
                    }
                }
                for (n, total) in totals.iter_mut().enumerate() {
                    *total = Self::combine(s, *total, factors.transitions(s, face, n), quantum);
                }
            }
        }
        // SAFETY: the totals were read from there.
        unsafe { Self::close(s, open, totals) };
    }

    /// Writes totals back to the lanes that are `open`.
    #[inline(always)]
    unsafe fn close<const N: usize, S: Simd<N>>(
        s: S,
        open: Option<*mut u64>,
        totals: &[S::Vector],
    ) {
        let Some(first) = open else { return };
        for (n, &total) in totals.iter().enumerate() {
            // SAFETY: the caller guarantees that the memory is valid.
            unsafe { s.store(first.add(n * N), Self::coded(s, total)) };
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
        let [z, y] = [ALONG_Z + dzs[0] as usize, along_y + dys[0] as usize];
        let words = match can_pick::<N>() {
            true => [ALONG_Z, along_y],
            false if dzs[0] == dzs[1] => [z, y],
            false => [y, z],
        };
        let (cells, passed) =
            (Self::cells::<N>(run), folder.slides.passed.as_mut_ptr().cast::<u64>());
        let (first, to_low, own) = (run.places[0], cells * F * N, folder.ring.own_cells());
        let mut target = folder.ring.target(number).0;
        let fields = Self::fields_at_once::<N>();
        let empty = [[Self::coded(s, s.splat(0.0)); 2]; F];
        // SAFETY: the records and one more have these words, `passed` has two lines for each field of
        // each cell, and a row of the ring has room for those cells.
        unsafe {
            for skipped in (0..F / fields).map(|part| part * fields) {
                let (mut record, mut left) = (run.record(first), run.places);
                let mut face = Self::face(s, record, words, [&dzs, &dys]);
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
                                face = s.in_order(Self::face(s, record, words, [&dzs, &dys]));
                                let factors = (now, spread, spread.add(first_value + skipped));
                                let spill = |lane, rests: &_| Self::spill(&mut target, x * F + skipped + lane, rows, rests);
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

    /// How many fields' totals fit the registers. An exact sum takes two, and AVX2 has half as many.
    const fn fields_at_once<const N: usize>() -> usize {
        let most = if matches!(Self::KIND, Kind::Exact) { N / 4 } else { N / 2 };
        if F < most { F } else { most }
    }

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
        let (fields, mut factors, mut weights) =
            (Self::fields_at_once::<N>(), [face; F], [face; W]);
        // With enough registers, all the weights come first, so that nothing waits for them.
        let early = if N == LINE_LANES { W } else { 0 };
        // SAFETY: the caller guarantees that the memory is valid.
        unsafe {
            for (dx, weights) in weights[..early].iter_mut().enumerate() {
                *weights = s.in_order(s.multiply(face, s.repeat::<1>(along_x.add(dx))));
            }
            for (field, factor) in factors[..fields].iter_mut().enumerate() {
                *factor = s.repeat::<1>(values.add(field));
            }
            for dx in 0..W {
                if !dxs.contains(&dx) {
                    continue;
                }
                if dx >= early {
                    weights[dx] = s.in_order(s.multiply(face, s.repeat::<1>(along_x.add(dx))));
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

    /// Spills one lane of each of `rows`.
    #[cold]
    #[inline(never)]
    fn spill(target: &mut Target<'_>, lane: usize, rows: &[Row], rests: &[u64]) {
        for (row, &rest) in rows.iter().zip(rests) {
            target.spill(row.lane as usize + lane, rest);
        }
    }

    /// `wz * wy` for the rows with these numbers of weights, which count from two words of the record.
    /// For rows in a line, those words have the weight that they share, and the first of the others.
    #[inline(always)]
    unsafe fn face<const N: usize, S: Simd<N>>(
        s: S,
        record: *const u64,
        [first, second]: [usize; 2],
        [dzs, dys]: [&[u64; N]; 2],
    ) -> S::Vector {
        // SAFETY: the caller guarantees that the memory is valid.
        unsafe {
            match can_pick::<N>() {
                true => s.multiply(s.pick(record.add(first), dzs), s.pick(record.add(second), dys)),
                false => s.multiply(s.repeat::<1>(record.add(first)), s.load(record.add(second))),
            }
        }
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
                    let lane = row.lane as usize + lanes.start + done;
                    let (place, stored) = (target.lanes.add(lane), s.load(target.lanes.add(lane)));
                    match Self::KIND {
                        Kind::Exact => Self::add_exactly_at(s, target, lane, more),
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
