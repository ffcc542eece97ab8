//! Packs fields into cells, and sums cells for `python/stratus/client/box_sums.py`.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::buffers::{Contiguous, Strided};

/// Every field is written to this many bytes of cells before the next ones, which then stay in the
/// first cache.
const TILE_BYTES: usize = 16 << 10;
/// A tile has at least this many cells, so that it uses whole cache lines of each field.
const MIN_TILE_CELLS: usize = 16;

/// Writes `fields`, which have the axes z, y, x and member, side by side into `cells`.
#[pyfunction]
pub fn pack(
    py: Python<'_>,
    cells: &Bound<'_, PyAny>,
    fields: Vec<Bound<'_, PyAny>>,
) -> PyResult<()> {
    let fields = fields.iter().map(Strided::of).collect::<PyResult<Vec<_>>>()?;
    let mut cells = Contiguous::of(cells)?;
    let cells = cells.bytes_mut()?;
    let [nz, ny, nx, _] = fields.first().map_or([0; 4], Strided::shape);
    let cell_bytes: usize = fields.iter().map(Strided::cell_bytes).sum();
    let fits = fields.iter().all(|it| it.shape()[..3] == [nz, ny, nx]);
    if !fits || cells.is_empty() || cells.len() != nz * ny * nx * cell_bytes {
        return Err(PyValueError::new_err("the fields do not fill the cells"));
    }
    py.detach(|| interleave(&fields, cells));
    Ok(())
}

/// As [`pack`], for fields that are known to fill the cells.
pub fn interleave(fields: &[Strided], cells: &mut [u8]) {
    let [_, ny, nx, _] = fields[0].shape();
    let cell_bytes: usize = fields.iter().map(Strided::cell_bytes).sum();
    let tile_cells = (TILE_BYTES / cell_bytes).max(MIN_TILE_CELLS);
    for (row, cells) in cells.chunks_mut(nx * cell_bytes).enumerate() {
        for (tile, cells) in cells.chunks_mut(tile_cells * cell_bytes).enumerate() {
            let (first, mut offset) = ([row / ny, row % ny, tile * tile_cells], 0);
            for field in fields {
                field.copy_run(first, &mut cells[offset..], cell_bytes);
                offset += field.cell_bytes();
            }
        }
    }
}

/// The sum of each part of a box, in C order. The parts lie between the `cuts` of each axis, which
/// count words along x. Each word is multiplied by a random odd factor for each of its coordinates.
#[pyfunction]
pub fn weighted_sums(
    py: Python<'_>,
    cells: &Bound<'_, PyAny>,
    cuts: [Vec<usize>; 3],
) -> PyResult<Vec<u64>> {
    let cells = Contiguous::of(cells)?;
    let sides = cuts.each_ref().map(|it| it[0]..it[it.len() - 1]);
    let [row_bytes, bytes] =
        [2, 0].map(|n| 4 * sides[n..].iter().map(|it| it.len()).product::<usize>());
    if cells.bytes().len() != bytes {
        return Err(PyValueError::new_err("the cells do not fill the box"));
    }
    let mut rows = cells.bytes().chunks(row_bytes);
    let parts = |axis: usize| cuts[axis].windows(2).map(|it| it[0]..it[1]);
    Ok(py.detach(|| {
        let by_x = Vec::from_iter(sides[2].clone().map(|x| factor(2, x)));
        let mut sums = vec![0u64; parts(0).len() * parts(1).len() * parts(2).len()];
        for (levels, sums) in parts(0).zip(sums.chunks_mut(parts(1).len() * parts(2).len())) {
            for z in levels {
                for (lines, sums) in parts(1).zip(sums.chunks_mut(parts(2).len())) {
                    for (y, row) in lines.zip(&mut rows) {
                        let weight = factor(0, z).wrapping_mul(factor(1, y));
                        add_row(row, weight, (&cuts[2], &by_x), sums);
                    }
                }
            }
        }
        sums
    }))
}

fn add_row(row: &[u8], weight: u64, (cuts, factors): (&[usize], &[u64]), sums: &mut [u64]) {
    for (part, sum) in cuts.windows(2).zip(sums) {
        let (low, high) = (part[0] - cuts[0], part[1] - cuts[0]);
        let terms = words(&row[4 * low..4 * high]).zip(&factors[low..high]);
        let own =
            terms.fold(0u64, |sum, (word, it)| sum.wrapping_add(it.wrapping_mul(word.into())));
        *sum = sum.wrapping_add(own.wrapping_mul(weight));
    }
}

fn words(bytes: &[u8]) -> impl Iterator<Item = u32> {
    bytes.as_chunks().0.iter().map(|&word| u32::from_le_bytes(word))
}

/// SplitMix64 of a coordinate.
fn factor(axis: u64, coordinate: usize) -> u64 {
    let mut bits = (coordinate as u64 * 3 + axis + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    for (shift, factor) in [(30, 0xbf58_476d_1ce4_e5b9), (27, 0x94d0_49bb_1331_11eb), (31, 1)] {
        bits = (bits ^ (bits >> shift)).wrapping_mul(factor);
    }
    bits | 1
}
