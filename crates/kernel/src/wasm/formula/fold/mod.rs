//! Adds [spreads](super::spreads) to the totals in the [ring](super::ring).
//!
//! A transition is `((wz * wy) * wx) * value`. A lone spread is added by [`rows`]. Where a row of
//! cells has more spreads than cells, totals stay in registers that [`slide`] along it, or in a
//! [`window`] if there are too few registers.

mod face;
mod rows;
mod slide;
mod window;

use std::ops::Range;

use super::ahead::Ahead;
use super::column::Line;
use super::groups::{Group, Kind};
use super::ring::{Ring, Target};
use super::simd::{Simd, vectorised};
use super::spreads::List;
use crate::wasm::lane::LINE_LANES;
use face::{Face, Row};
use window::{Bundle, Window};

/// Starting and ending a slide costs about as much as it saves on this many spreads.
const SPREADS_WORTH_A_SLIDE: usize = 8;

/// The loops for one [`Kind`] of group, with `F` lanes in a cell and `W` cells within reach along x.
/// These are const parameters, so that totals and weights stay in registers.
#[derive(Clone, Copy)]
struct Form<const KIND: usize, const F: usize, const W: usize>;

/// Evaluates `body` with `form` bound to the [`Form`] of a group.
macro_rules! with_form {
    ($group:expr, $width:expr, |$form:ident| $body:expr) => {
        with_form!(@kinds [Sum, DividedSum, Extreme, Exact], [1, 3, 5, 7], $group, $width, |$form| $body)
    };
    // For loops that do not use `W`.
    ($group:expr, |$form:ident| $body:expr) => {
        with_form!(@kinds [Sum, DividedSum, Extreme, Exact], [1], $group, 1, |$form| $body)
    };
    (@kinds [$($kind:ident),*], $ws:tt, $group:expr, $width:expr, |$form:ident| $body:expr) => {
        match $group.kind {
            $(Kind::$kind => with_form!(@lanes $kind, [1, 2, 4], $ws, $group, $width, |$form| $body),)*
        }
    };
    (@lanes $kind:ident, [$($f:literal),*], $ws:tt, $group:expr, $width:expr, |$form:ident| $body:expr) => {
        match $group.lanes {
            $($f => with_form!(@widths $kind, $f, $ws, $width, |$form| $body),)*
            _ => unreachable!("a cell has 1, 2 or 4 lanes"),
        }
    };
    (@widths $kind:ident, $f:literal, [$($w:literal),*], $width:expr, |$form:ident| $body:expr) => {
        match $width {
            $($w => {
                let $form = Form::<{ Kind::$kind as usize }, $f, $w>;
                $body
            })*
            _ => unreachable!("a row of a spread fits in a line"),
        }
    };
}

impl<const KIND: usize, const F: usize, const W: usize> Form<KIND, F, W> {
    const KIND: Kind = Kind::ALL[KIND];

    /// Combines totals with the values of one transition, unless they are exact sums.
    #[inline(always)]
    fn combine<const N: usize, S: Simd<N>>(
        s: S,
        totals: S::Vector,
        values: S::Vector,
        [quantum, inverse]: [S::Vector; 2],
    ) -> S::Vector {
        match Self::KIND {
            Kind::Extreme => s.greater(totals, values),
            Kind::DividedSum => s.accumulate(totals, s.divide(values, quantum, inverse)),
            _ => s.accumulate(totals, values),
        }
    }

    /// Adds values to the `high` and `low` of exact sums, and returns what must be spilled, if any.
    #[inline(always)]
    fn add_exactly<const N: usize, S: Simd<N>>(
        s: S,
        [high, low]: &mut [S::Vector; 2],
        values: S::Vector,
    ) -> Option<[u64; N]> {
        let (error, rest);
        [*high, error] = s.two_sum(*high, values);
        if let Some(sum) = s.exact_sum(*low, error) {
            *low = sum;
            return None;
        }
        [*low, rest] = s.two_sum(*low, error);
        Some(s.lanes(rest))
    }

    /// Adds them to a vector of the target's lanes, which must exist.
    #[inline(always)]
    unsafe fn add_exactly_at<const N: usize, S: Simd<N>>(
        s: S,
        target: &mut Target<'_>,
        lane: usize,
        values: S::Vector,
    ) {
        // SAFETY: the caller's guarantee.
        unsafe {
            let (high, low) = (target.lanes.add(lane), target.lanes.add(lane + target.to_low));
            let mut sums = [s.load(high), s.load(low)];
            let rest = Self::add_exactly(s, &mut sums, values);
            s.store(high, sums[0]);
            s.store(low, sums[1]);
            if let Some(rest) = rest {
                target.spill_all(lane, &rest);
            }
        }
    }

    /// Merges more totals into a vector of the target's lanes, which must exist.
    #[inline(always)]
    unsafe fn merge_at<const N: usize, S: Simd<N>>(
        s: S,
        target: &mut Target<'_>,
        lane: usize,
        more: S::Vector,
    ) {
        // SAFETY: the caller's guarantee.
        unsafe {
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

    /// Converts totals to the ring's lanes, or back.
    #[inline(always)]
    fn coded<const N: usize, S: Simd<N>>(s: S, totals: S::Vector) -> S::Vector {
        match Self::KIND {
            Kind::Extreme => s.xor(totals, s.splat(f64::NEG_INFINITY)),
            _ => totals,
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

/// The memory in which one thread folds runs of spreads.
#[derive(Default)]
pub(super) struct Memory {
    /// The totals that have left a slide's registers, and then the `low` of each if they are exact sums.
    passed: Vec<Line>,
    window: Window,
}

/// Folds some groups of fields into a ring that has been begun with them.
pub(super) struct Folder<'a> {
    pub groups: &'a [Group],
    /// The cells within reach along each axis.
    pub widths: [usize; 3],
    pub ring: &'a mut Ring,
    /// `None` in a dense region, whose cells are few.
    pub ahead: Option<Ahead>,
    pub runs: &'a mut Memory,
}

/// One plane of some spreads, and where it goes.
#[derive(Clone, Copy)]
pub(super) struct Layer<'a> {
    list: List<'a>,
    dz: usize,
    /// The start of a plane of the ring.
    plane: usize,
    /// How many of the spreads have just been added.
    added: usize,
}

impl Folder<'_> {
    /// Plane `dz` of some spreads, which goes to the region's plane `z`.
    pub fn layer<'a>(&self, list: List<'a>, dz: usize, z: usize) -> Layer<'a> {
        Layer { list, dz, plane: self.ring.plane(z), added: 0 }
    }

    /// Adds the spreads whose `y` is below `end_y`, and removes them from their layers. They must come
    /// first there.
    pub fn add_layers<const N: usize>(
        &mut self,
        s: impl Simd<N>,
        layers: &mut [Layer<'_>],
        end_y: usize,
    ) {
        (0..self.groups.len()).for_each(|number| self.add_rows(s, number, layers, end_y));
        for layer in layers {
            layer.list = layer.list.part(std::mem::take(&mut layer.added)..);
        }
    }

    /// Adds the `planes` of some spreads to the region's planes from `z` on.
    pub fn add<const N: usize, S: Simd<N>>(
        &mut self,
        s: S,
        list: List<'_>,
        planes: Range<usize>,
        z: usize,
    ) {
        let [depth, height, width] = self.widths;
        for number in (0..self.groups.len()).filter(|&number| list.has_values[number]) {
            let can_slide = S::IS_X86 && depth.max(height) <= LINE_LANES;
            let (mut added, mut seen) = (0, 0);
            while can_slide && seen < list.places.len() {
                let count = vectorised!(s, list.part(seen..).first_run(width));
                let cells = list.places[seen].cells_to(list.places[seen + count - 1]);
                if count >= cells + SPREADS_WORTH_A_SLIDE {
                    self.add_singly(s, number, list.part(added..seen), planes.clone(), z);
                    added = seen + count;
                    self.add_run(s, number, list.part(seen..added), planes.clone(), z);
                }
                seen += count;
            }
            self.add_singly(s, number, list.part(added..), planes.clone(), z);
        }
    }

    /// The same for one group, a spread at a time.
    fn add_singly<const N: usize>(
        &mut self,
        s: impl Simd<N>,
        number: usize,
        list: List<'_>,
        planes: Range<usize>,
        z: usize,
    ) {
        for (dz, z) in planes.zip(z..).take_while(|_| !list.places.is_empty()) {
            self.add_rows(s, number, &mut [self.layer(list, dz, z)], usize::MAX);
        }
    }

    #[inline(never)]
    fn add_rows<const N: usize>(
        &mut self,
        s: impl Simd<N>,
        number: usize,
        layers: &mut [Layer<'_>],
        end_y: usize,
    ) {
        with_form!(self.groups[number], self.widths[2], |it| {
            vectorised!(s, it.add_rows(s, self, number, layers, end_y))
        });
    }

    /// Adds the `planes` of a run of spreads in one row, which are in the order of x.
    #[inline(never)]
    fn add_run<const N: usize>(
        &mut self,
        s: impl Simd<N>,
        number: usize,
        run: List<'_>,
        planes: Range<usize>,
        z: usize,
    ) {
        let ([depth, height, width], group) = (self.widths, &self.groups[number]);
        let face = Face::new::<N>(self.ring, run.places[0].y(), height, planes, z);
        self.runs.window.bundles.clear();
        for rows in face.vectors::<N>() {
            // Every odd square leaves one row, which is not worth a vector.
            if rows.len() <= N / 4 {
                for &row in rows {
                    with_form!(group, width, |it| vectorised!(
                        s,
                        it.add_to_row(s, self, number, run, row)
                    ));
                }
            } else if const { N == LINE_LANES } {
                with_form!(group, width, |it| vectorised!(s, it.slide(s, self, number, run, rows)));
            } else {
                self.runs.window.bundles.push(Bundle::new(rows, depth));
            }
        }
        if const { N < LINE_LANES } && !self.runs.window.bundles.is_empty() {
            with_form!(group, |it| vectorised!(s, it.add_through_window(s, self, number, run)));
        }
    }
}
