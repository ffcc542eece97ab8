//! Adds some observations to kept totals, or subtracts them. Rounded sums are integers, so the result has
//! the bits of a fold of all the live observations.
//!
//! The rows are few, so each goes straight to the cells that it reaches, and no other cell is touched.

use super::super::groups::Kind;
use super::super::merger::{self, Merger};
use super::super::plan::Plan;
use super::super::ring::{MAX_TOTAL, SPARE_CELLS};
use super::super::simd::{Simd, vectorised};
use super::super::spreads::{ALONG_Z, List, Place, Spreads};
use super::super::state::OldState;
use super::super::trigger::{Plane, Triggerer};
use super::super::{Formulas, Stop};
use super::Kept;
use crate::Input;
use crate::wasm::lane::{LINE_LANES, round_small};
use crate::wasm::span::{Images, around, check_input};
use crate::wasm::watchdog::Pacer;

/// Adds the input's observations to `kept`, times a `sign` of 1 or -1. After an error, `kept` is of no use.
pub(in super::super) fn apply<const N: usize>(
    s: impl Simd<N>,
    Formulas { model, plan, safepoint, .. }: &Formulas,
    triggerer: &mut Triggerer,
    (input, sign): (&Input<'_>, f64),
    kept: &mut Kept,
) -> Result<(), Stop> {
    check_input(model, input).or(Err(Stop::UNUSUAL))?;
    let (region, reach, groups) = (input.region, model.reach.emit, &plan.groups[..]);
    let images = &Images::new(input.grid, &region, reach).ok_or(Stop::UNUSUAL)?;
    let (mut pacer, bytes) =
        (Pacer::new(*safepoint), OldState::copied_bytes(model, input) + kept.bytes());
    pacer.pause(bytes).map_err(Stop::Cancelled)?;
    let (state, memory) = (&OldState::new(model, input), &mut merger::Memory::default());
    let mut merger = Merger::new(input, reach, memory);
    let mut waiting = Vec::from_iter(plan.trigger.spreads.iter().map(|_| Spreads::default()));
    let (extent, mut bound) = (region.extent().map(|length| length as usize), 0.0);
    kept.pad(region.volume());
    for z in around(input.grid, &region, reach)[0].clone() {
        let first_plane = z - i64::from(region.low[0]) - i64::from(reach[0]);
        let mut add = |waiting: &mut [Spreads]| {
            for (spread, spreads) in plan.trigger.spreads.iter().zip(waiting) {
                let list = spreads.all(&spread.has_values);
                let fits =
                    vectorised!(s, add_spreads(plan, (extent, first_plane), (list, sign), kept));
                fits.then_some(()).ok_or(Stop::UNUSUAL)?;
                spreads.clear();
            }
            pacer.pause(bytes).map_err(Stop::Cancelled)
        };
        let rows = merger.plane(z.rem_euclid(input.grid.shape()[0].into()) as u32, false);
        let plane = Plane { plan, state, images, region, z, groups };
        bound += triggerer.trigger_plane(s, rows, &plane, &mut waiting, &mut add)?;
        add(&mut waiting)?;
    }
    (bound < MAX_TOTAL).then_some(()).ok_or(Stop::UNUSUAL)
}

/// Of `width` indices from `first` on: the offset and the index of each that is below `length`.
#[inline(always)]
fn clipped(first: i64, width: usize, length: usize) -> impl Iterator<Item = (usize, usize)> {
    let indices = first.max(0)..(first + width as i64).min(length as i64);
    indices.map(move |index| ((index - first) as usize, index as usize))
}

/// Adds spreads that start in one plane of a region. Returns false if a total no longer fits.
#[inline(always)]
fn add_spreads(
    plan: &Plan,
    ([nz, ny, nx], first_plane): ([usize; 3], i64),
    (list, sign): (List<'_>, f64),
    kept: &mut Kept,
) -> bool {
    let ([depth, height, width], mut field, mut all_fit) = (plan.widths, 0, true);
    for (group, &has_values) in plan.groups.iter().zip(list.has_values).skip(plan.varying) {
        for (lane, &quantum) in group.units[..group.fields.len()].iter().enumerate() {
            let places = if has_values { list.places } else { &[] };
            // In a sparse region, each of these rows is in a line that is not in the cache.
            for [y, x] in places.iter().map(|&place| corner(place, height)) {
                for (_, z) in clipped(first_plane, depth, nz) {
                    for (_, y) in clipped(y, height, ny) {
                        kept.prefetch(field, (z * ny + y) * nx + x.max(0) as usize);
                    }
                }
            }
            for &place in places {
                let words = list.words(place);
                let (word, [y, x]) = (|n: usize| f64::from_bits(words[n]), corner(place, height));
                // Rounding to even is symmetric, so the sign may come first.
                let (value, mut along_x) =
                    (sign * word(group.first_value + lane), [0.0; LINE_LANES]);
                along_x
                    .iter_mut()
                    .zip(clipped(x, width, nx))
                    .for_each(|(it, (dx, _))| *it = word(dx));
                for (dz, z) in clipped(first_plane, depth, nz) {
                    for (dy, y) in clipped(y, height, ny) {
                        let face = word(ALONG_Z + dz) * word(ALONG_Z + depth + dy);
                        let mut values = along_x.map(|weight| (face * weight) * value);
                        if group.kind == Kind::DividedSum {
                            values = values.map(|it| it / quantum);
                        }
                        let first = (z * ny + y) * nx + x.max(0) as usize;
                        all_fit &= kept.add((field, quantum), first, values.map(round_small));
                    }
                }
            }
            field += 1;
        }
    }
    all_fit
}

/// The y and x of a spread's first cell, counted from the region's.
#[inline(always)]
fn corner(place: Place, height: usize) -> [i64; 2] {
    [place.y() as i64 - (height as i64 - 1), place.x() as i64 - SPARE_CELLS as i64]
}
