//! Folds one spread at a time. A vector holds consecutive cells of a row, with all their lanes.

use super::super::ahead::Ahead;
use super::super::groups::Kind;
use super::super::ring::Target;
use super::super::simd::Simd;
use super::super::spreads::{ALONG_Z, List};
use super::face::Row;
use super::{Folder, Form, Layer};
use crate::wasm::lane::LINE_LANES;

/// What all the rows of a spread share. Only the vectors that a row takes have weights.
pub(super) struct RowFactors<V, const W: usize> {
    along_x: [V; W],
    values: V,
    /// The first vector's lane within a segment.
    pub first: usize,
}

impl<V: Copy, const W: usize> RowFactors<V, W> {
    /// Vector `n` of the row whose `wz * wy` is `face`.
    #[inline(always)]
    pub fn transitions<const N: usize>(&self, s: impl Simd<N, Vector = V>, face: V, n: usize) -> V {
        s.multiply(s.multiply(face, self.along_x[n]), self.values)
    }
}

impl<const KIND: usize, const F: usize, const W: usize> Form<KIND, F, W> {
    /// Adds each layer's spreads, up to the first whose `y` is `end_y` or more, to one group's totals.
    #[inline(always)]
    pub fn add_rows<const N: usize>(
        self,
        s: impl Simd<N>,
        folder: &mut Folder<'_>,
        number: usize,
        layers: &mut [Layer<'_>],
        end_y: usize,
    ) {
        // With a constant number of rows, their loop is unrolled.
        match folder.widths[1] {
            height if height == W => Self::add_layers(s, folder, number, layers, [W, end_y]),
            height => Self::add_layers(s, folder, number, layers, [height, end_y]),
        }
    }

    #[inline(always)]
    fn add_layers<const N: usize>(
        s: impl Simd<N>,
        folder: &mut Folder<'_>,
        number: usize,
        layers: &mut [Layer<'_>],
        [height, end_y]: [usize; 2],
    ) {
        let (group, along_y) = (&folder.groups[number], ALONG_Z + folder.widths[0]);
        let (quantum, first_value) = (group.quantum(s), group.first_value);
        let ((mut target, rows), mut ahead) = (folder.ring.target(number), folder.ahead);
        for layer in layers.iter_mut().filter(|layer| layer.list.has_values[number]) {
            let (Layer { list, dz, plane, .. }, mut left) = (*layer, layer.list.places);
            while let [place, later @ ..] = left
                && place.y() < end_y
            {
                left = later;
                ahead.iter_mut().for_each(Ahead::advance::<N>);
                // SAFETY: the record has these words, and the ring has room for a spread at any place.
                unsafe {
                    let (record, y) = (list.record(*place), place.y());
                    let factors = Self::factors(s, record, first_value, place.x());
                    let along_z = s.in_order(s.repeat::<1>(record.add(ALONG_Z + dz)));
                    let layer = (plane, along_z, record.add(along_y));
                    let rows = rows.get_unchecked(y..y + height);
                    Self::add_layer(s, &mut target, rows, layer, &factors, quantum);
                }
            }
            layer.added = list.places.len() - left.len();
        }
        folder.ahead = ahead;
    }

    /// Adds a run of spreads to one row of their face.
    #[inline(always)]
    pub fn add_to_row<const N: usize>(
        self,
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

    /// Adds one plane of a spread to these `rows` of the ring's `plane`.
    #[inline(always)]
    unsafe fn add_layer<const N: usize, S: Simd<N>>(
        s: S,
        target: &mut Target<'_>,
        rows: &[usize],
        (plane, along_z, along_y): (usize, S::Vector, *const u64),
        factors: &RowFactors<S::Vector, W>,
        quantum: [S::Vector; 2],
    ) {
        // SAFETY: the caller guarantees that the memory is valid.
        unsafe {
            let mut next = s.multiply(along_z, s.repeat::<1>(along_y));
            for (dy, &row) in rows.iter().enumerate() {
                let ahead = s.in_order(s.multiply(along_z, s.repeat::<1>(along_y.add(dy + 1))));
                let face = std::mem::replace(&mut next, ahead);
                if Self::KIND != Kind::Exact || row != Target::OUTSIDE {
                    Self::add_row(s, target, plane + row, factors, face, quantum);
                }
            }
        }
    }

    /// The factors of a spread that starts at cell `x` of a segment.
    ///
    /// # Safety
    ///
    /// The record must have the group's values.
    #[inline(always)]
    pub unsafe fn factors<const N: usize, S: Simd<N>>(
        s: S,
        record: *const u64,
        first_value: usize,
        x: usize,
    ) -> RowFactors<S::Vector, W> {
        // Where a vector has two cells, a row has one to spare. So its vectors can be aligned.
        let (mut along_x, skipped) = ([s.splat(0.0); W], if N == 2 * F { x % 2 } else { 0 });
        for (n, weights) in along_x[..(W * F).div_ceil(N)].iter_mut().enumerate() {
            // Beyond the reach, a zero leaves a sum unchanged, and a NaN leaves an extreme unchanged.
            let [cells, padding] = &(const { &Self::patterns::<N>() })[skipped][n];
            // SAFETY: a record starts with a line of weights, and the array is a whole vector.
            unsafe {
                *weights = if F == 1 { s.load(record.add(n * N)) } else { s.pick(record, cells) };
                if Self::KIND == Kind::Extreme {
                    *weights = s.xor(*weights, s.load(padding.as_ptr()));
                }
            }
        }
        // SAFETY: the caller's guarantee.
        let values = unsafe { s.repeat::<F>(record.add(first_value)) };
        RowFactors { along_x, values, first: (x - skipped) * F }
    }

    /// For each vector of a row that skips no cell, or one: the word of the record that has each
    /// lane's weight, and a NaN in each lane that is beyond the reach.
    const fn patterns<const N: usize>() -> [[[[u64; N]; 2]; W]; 2] {
        let beyond = [[LINE_LANES as u64 - 1; N], [f64::NAN.to_bits(); N]];
        let (mut all, mut index) = ([[beyond; W]; 2], 0);
        while index < 2 * W * N {
            let (skipped, lane) = (index % 2, index / 2);
            if skipped <= lane / F && lane / F < skipped + W {
                let [words, padding] = &mut all[skipped][lane / N];
                (words[lane % N], padding[lane % N]) = ((lane / F - skipped) as u64, 0);
            }
            index += 1;
        }
        all
    }

    /// Adds the row of a spread whose `wz * wy` is `face` to the ring's `row`.
    ///
    /// # Safety
    ///
    /// The target must have those lanes, up to the end of a vector.
    #[inline(always)]
    pub unsafe fn add_row<const N: usize, S: Simd<N>>(
        s: S,
        target: &mut Target<'_>,
        row: usize,
        factors: &RowFactors<S::Vector, W>,
        face: S::Vector,
        quantum: [S::Vector; 2],
    ) {
        let (first, vectors) = (row + factors.first, (W * F).div_ceil(N));
        for n in 0..vectors {
            let values = factors.transitions(s, face, n);
            // SAFETY: the caller's guarantee.
            unsafe {
                let lanes = target.lanes.add(first + n * N);
                if Self::KIND == Kind::Exact {
                    Self::add_exactly_at(s, target, first + n * N, values);
                } else {
                    let totals = Self::combine(s, Self::coded(s, s.load(lanes)), values, quantum);
                    s.store(lanes, Self::coded(s, totals));
                }
            }
        }
    }
}
