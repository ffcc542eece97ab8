//! Folds the spreads of one row of cells together, in the order of x, with the few registers of AVX2.
//!
//! As in a [slide](super::slide), a vector holds one field at one x of several rows of the face. But the
//! totals within reach do not fit the registers. They wait in a *window* in the first-level cache, and
//! each is read and written once for all the spreads of a cell (journal 10300).

use std::mem::MaybeUninit;
use std::ops::Range;

use super::super::column::Line;
use super::super::groups::Kind;
use super::super::ring::Target;
use super::super::simd::{QUAD, Simd};
use super::super::spreads::{ALONG_Z, List};
use super::face::Row;
use super::{Folder, Form, spill};
use crate::wasm::lane::LINE_LANES;

/// The most spreads that are added together. Each takes two of the sixteen registers.
const MAX_TOGETHER: usize = 6;
/// A bundle has at least two of the face's rows.
const MAX_BUNDLES: usize = LINE_LANES * LINE_LANES / 2;

/// The memory of one thread's window.
#[derive(Default)]
pub(super) struct Window {
    /// The rows that the next run is added to.
    pub bundles: Vec<Bundle>,
    /// For each bundle, a vector for each lane of each cell, and then the `low` of each if they are exact
    /// sums. Lanes are coded as in the ring, and all are empty between runs.
    totals: Vec<Line>,
    /// Each value of the spreads that are being added, as a whole vector. In an array on the stack, they
    /// would take the weights' registers.
    values: Vec<Line>,
}

/// Some rows in a line, which share a vector.
pub(super) struct Bundle {
    /// The words of a record with the weight that they share, and with the first of the others.
    words: [usize; 2],
    /// The vector's lanes beyond the `count` go to the ring's spare row.
    rows: [Row; QUAD],
    count: usize,
}

impl Bundle {
    /// Two to four rows of spreads that have this many planes.
    #[inline(always)]
    pub fn new(rows: &[Row], depth: usize) -> Bundle {
        let spare = Row { lane: Target::OUTSIDE as u32, ..Row::default() };
        let [z, y] = [ALONG_Z + usize::from(rows[0].dz), ALONG_Z + depth + usize::from(rows[0].dy)];
        Bundle {
            words: if rows[0].dz == rows[1].dz { [z, y] } else { [y, z] },
            rows: std::array::from_fn(|n| rows.get(n).copied().unwrap_or(spare)),
            count: rows.len(),
        }
    }
}

/// One run in progress.
struct Run<'a, V> {
    bundles: &'a [Bundle],
    totals: *mut u64,
    values: *mut u64,
    target: Target<'a>,
    record_words: usize,
    first_value: usize,
    quantum: [V; 2],
}

impl<const KIND: usize, const F: usize, const W: usize> Form<KIND, F, W> {
    /// The cells of the window: those within any reach, and earlier ones that share a vector of the ring
    /// with the first of them.
    const WINDOW_CELLS: usize = (LINE_LANES - 2 + QUAD / F).next_power_of_two();
    /// The lanes in the window from an exact sum's `high` to its `low`.
    const TO_LOW: usize = Self::WINDOW_CELLS * F * QUAD;
    /// The lanes in the window from one bundle to the next.
    const BUNDLE_LANES: usize =
        Self::TO_LOW * if matches!(Self::KIND, Kind::Exact) { 2 } else { 1 };

    /// Adds a run of spreads to one group's totals in the window's bundles. Their records must be
    /// consecutive. The reach is the folder's, so one `W` serves for all.
    #[inline(always)]
    pub(super) fn add_through_window<const N: usize, S: Simd<N>>(
        self,
        s: S,
        folder: &mut Folder<'_>,
        number: usize,
        list: List<'_>,
    ) {
        let (Window { bundles, totals, values }, width) =
            (&mut folder.runs.window, folder.widths[2]);
        assert!(N == QUAD && bundles.len() <= MAX_BUNDLES && width < LINE_LANES);
        let lines = bundles.len() * Self::BUNDLE_LANES / LINE_LANES;
        totals.resize(totals.len().max(lines), Line::ZEROS);
        values.resize(MAX_TOGETHER * QUAD * N / LINE_LANES, Line::ZEROS);
        let (own, step, group) = (folder.ring.own_cells(), N / F, &folder.groups[number]);
        let run = &mut Run {
            bundles,
            totals: totals.as_mut_ptr().cast(),
            values: values.as_mut_ptr().cast(),
            target: folder.ring.target(number).0,
            record_words: list.record_words,
            first_value: group.first_value,
            quantum: group.quantum(s),
        };
        // The window has the cells from `first` to `end`.
        let (mut first, mut end) = (list.places[0].x().max(own.start) / step * step, 0);
        let mut left = list.places;
        // SAFETY: the records have these words, the window has each bundle, and a row of the ring has
        // spare cells up to the end of a vector.
        unsafe {
            loop {
                while left.first().map_or(first < end, |next| first + step <= next.x()) {
                    Self::pass(s, run, first);
                    first += step;
                }
                let Some(&place) = left.first() else { return };
                let (x, record, next_cell) = (place.x(), list.record(place), place.end_of_cell(0));
                // The count cannot be predicted, so only the `match` branches on it.
                let count = match left.first_chunk::<MAX_TOGETHER>() {
                    Some(some) => some.iter().filter(|&&it| it < next_cell).count(),
                    None => left.partition_point(|&it| it < next_cell),
                };
                end = own.end.min(x + width);
                let cells = own.start.max(x)..end;
                match count {
                    1 => Self::add_together::<N, 1, S>(s, run, record, x, cells),
                    2 => Self::add_together::<N, 2, S>(s, run, record, x, cells),
                    3 => Self::add_together::<N, 3, S>(s, run, record, x, cells),
                    4 => Self::add_together::<N, 4, S>(s, run, record, x, cells),
                    5 => Self::add_together::<N, 5, S>(s, run, record, x, cells),
                    _ => Self::add_together::<N, MAX_TOGETHER, S>(s, run, record, x, cells),
                }
                left = &left[count..];
            }
        }
    }

    /// Adds the `K` spreads from `first` on, which all start at `x`, to these `cells` of the window.
    #[inline(always)]
    unsafe fn add_together<const N: usize, const K: usize, S: Simd<N>>(
        s: S,
        run: &mut Run<'_, S::Vector>,
        first: *const u64,
        x: usize,
        cells: Range<usize>,
    ) {
        let Run { bundles, totals, values, record_words, first_value, .. } = *run;
        let records: [_; K] = std::array::from_fn(|n| first.wrapping_add(n * record_words));
        let mut faces = [const { MaybeUninit::<[S::Vector; K]>::uninit() }; MAX_BUNDLES];
        let mut along_x = [s.splat(0.0); K];
        // SAFETY: the caller guarantees that the memory is valid. Each bundle's faces are written first.
        unsafe {
            for (faces, &Bundle { words: [shared, others], .. }) in faces.iter_mut().zip(bundles) {
                let mut found = along_x;
                for n in 0..K {
                    let shared = s.repeat::<1>(records[n].add(shared));
                    found[n] = s.multiply(shared, s.load(records[n].add(others)));
                }
                faces.write(found);
            }
            for field in 0..F {
                for (n, record) in records.iter().enumerate() {
                    let value = s.repeat::<1>(record.add(first_value + field));
                    s.store(values.add((field * K + n) * N), value);
                }
            }
            for cell in cells {
                for n in 0..K {
                    along_x[n] = s.repeat::<1>(records[n].add(cell - x));
                }
                let mut lanes = totals.add(cell % Self::WINDOW_CELLS * F * N);
                for (faces, bundle) in faces.iter().zip(bundles) {
                    let mut weights = faces.assume_init();
                    for n in 0..K {
                        weights[n] = s.multiply(weights[n], along_x[n]);
                    }
                    Self::add_to_cell(s, run, (bundle, cell, lanes), weights);
                    lanes = lanes.add(Self::BUNDLE_LANES);
                }
            }
        }
    }

    /// Adds the run's values, times their spreads' `weights`, to a bundle's `lanes` for one cell.
    #[inline(always)]
    unsafe fn add_to_cell<const N: usize, const K: usize, S: Simd<N>>(
        s: S,
        run: &mut Run<'_, S::Vector>,
        (bundle, cell, lanes): (&Bundle, usize, *mut u64),
        weights: [S::Vector; K],
    ) {
        // SAFETY: the caller guarantees that the memory is valid.
        unsafe {
            for field in 0..F {
                let (high, values) = (lanes.add(field * N), run.values.add(field * K * N));
                let mut sums = [Self::coded(s, s.load(high)); 2];
                if Self::KIND == Kind::Exact {
                    sums[1] = s.load(high.add(Self::TO_LOW));
                }
                for (n, &weights) in weights.iter().enumerate() {
                    let values = s.multiply(weights, s.load(values.add(n * N)));
                    if Self::KIND != Kind::Exact {
                        sums[0] = s.in_order(Self::combine(s, sums[0], values, run.quantum));
                    } else if let Some(rests) = Self::add_exactly(s, &mut sums, values) {
                        let rows = &bundle.rows[..bundle.count];
                        spill(&mut run.target, cell * F + field, rows, &rests);
                    }
                }
                s.store(high, Self::coded(s, sums[0]));
                if Self::KIND == Kind::Exact {
                    s.store(high.add(Self::TO_LOW), sums[1]);
                }
            }
        }
    }

    /// Moves the cells of one vector of the ring, from `cell` on, out of the window.
    #[inline(always)]
    unsafe fn pass<const N: usize, S: Simd<N>>(s: S, run: &mut Run<'_, S::Vector>, cell: usize) {
        // A constant would make the stores a call of `memset`, which is slow to start.
        let (zeros, mut vectors) = (s.in_order(s.splat(0.0)), [s.splat(0.0); N]);
        // SAFETY: the caller guarantees that the memory is valid.
        unsafe {
            let mut lanes = run.totals.add(cell % Self::WINDOW_CELLS * F * N);
            for bundle in run.bundles {
                for _ in 0..Self::BUNDLE_LANES / Self::TO_LOW {
                    for (n, vector) in vectors.iter_mut().enumerate() {
                        *vector = Self::coded(s, s.load(lanes.add(n * N)));
                        s.store(lanes.add(n * N), zeros);
                    }
                    // An exact sum in the spare row could spill.
                    let count = if Self::KIND == Kind::Exact { bundle.count } else { N };
                    for (row, &more) in bundle.rows[..count].iter().zip(&s.transpose(vectors)) {
                        Self::merge_at(s, &mut run.target, row.lane as usize + cell * F, more);
                    }
                    lanes = lanes.wrapping_add(Self::TO_LOW);
                }
            }
        }
    }
}
