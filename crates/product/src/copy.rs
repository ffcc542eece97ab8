//! Copies one input from its source's cells to a field of a batch's records.

use stratus_grid::Cell;

use crate::Part;
use crate::check::Place;

/// Evenly spaced indices.
#[derive(Clone, Copy)]
pub(crate) struct Run {
    first: u32,
    step: u32,
    count: u32,
}

/// Divides indices into runs, in order.
pub(crate) fn runs(indices: impl Iterator<Item = u32>) -> Vec<Run> {
    let mut runs = Vec::<Run>::new();
    for index in indices {
        match runs.last_mut() {
            Some(run) if run.count == 1 && index >= run.first => {
                (run.step, run.count) = (index - run.first, 2);
            }
            Some(run) if index == run.first + run.count * run.step => run.count += 1,
            _ => runs.push(Run { first: index, step: 0, count: 1 }),
        }
    }
    runs
}

fn indices(runs: &[Run]) -> impl Iterator<Item = u32> {
    runs.iter().flat_map(|run| (0..run.count).map(|n| run.first + n * run.step))
}

/// The values at these indices of z, y, x and members, in C order, go to the start of `records` and
/// of each further `record_bytes`. `parts` must have them all.
pub(crate) fn copy_input(
    (parts, place): (&[Part], &Place),
    [zs, ys, xs, members]: &[Vec<Run>; 4],
    records: &mut [u8],
    record_bytes: usize,
) {
    let element_bytes = indices(members).count() * record_bytes;
    let (mut part, mut written) = (&parts[0], 0);
    for (z, y) in indices(zs).flat_map(|z| indices(ys).map(move |y| (z, y))) {
        for &Run { mut first, step, mut count } in xs {
            while count > 0 {
                let cell = [z, y, first];
                if !part.cells.region().contains(cell) {
                    part = containing(parts, cell);
                }
                let (region, cell_bytes) = (part.cells.region(), part.cell_bytes);
                let here = match step {
                    0 => count,
                    1 => count.min(region.high[2] - first),
                    _ => count.min((region.high[2] - first).div_ceil(step)),
                };
                let mut to = written;
                for run in members {
                    let within = place.offset + run.first as usize * place.stride - part.skipped;
                    let from = &part.cells.bytes()[region.index_of(cell) * cell_bytes + within..];
                    let along_x = Loop(here as usize, step as usize * cell_bytes, element_bytes);
                    let along_members =
                        Loop(run.count as usize, run.step as usize * place.stride, record_bytes);
                    match place.bytes {
                        4 => copy_box::<4>(from, &mut records[to..], along_x, along_members),
                        _ => copy_box::<8>(from, &mut records[to..], along_x, along_members),
                    }
                    to += run.count as usize * record_bytes;
                }
                written += here as usize * element_bytes;
                (first, count) = (first + here * step, count - here);
            }
        }
    }
}

fn containing(parts: &[Part], cell: Cell) -> &Part {
    let found = parts.iter().find(|part| part.cells.region().contains(cell));
    found.expect("a tile is given all that it reads")
}

/// A number of values, and the bytes from one to the next in the source and in the target.
#[derive(Clone, Copy)]
pub(crate) struct Loop(pub usize, pub usize, pub usize);

#[inline(always)]
fn copy_box<const N: usize>(from: &[u8], to: &mut [u8], outer: Loop, inner: Loop) {
    if (outer.1, outer.2) == (inner.0 * inner.1, inner.0 * inner.2) {
        return copy_line::<N>(from, to, Loop(outer.0 * inner.0, inner.1, inner.2));
    }
    let (outer, inner) = if inner.0 < outer.0.min(8) { (inner, outer) } else { (outer, inner) };
    for n in 0..outer.0 {
        copy_line::<N>(&from[n * outer.1..], &mut to[n * outer.2..], inner);
    }
}

/// Copies at least one value of `N` bytes.
#[inline(always)]
pub(crate) fn copy_line<const N: usize>(from: &[u8], to: &mut [u8], line: Loop) {
    let Loop(count, from_stride, to_stride) = line;
    let from = from[..(count - 1) * from_stride + N].as_ptr();
    let to = to[..(count - 1) * to_stride + N].as_mut_ptr();
    for n in 0..count {
        // SAFETY: both slices were just seen to have the last value.
        unsafe { to.add(n * to_stride).copy_from_nonoverlapping(from.add(n * from_stride), N) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_give_back_their_indices() {
        let given = [0, 0, 0, 1, 2, 3, 9, 8, 7, 7, 10, 13, 0, 1];
        assert_eq!(Vec::from_iter(indices(&runs(given.into_iter()))), given);
        assert_eq!(runs((5..500).step_by(3)).len(), 1);
    }
}
