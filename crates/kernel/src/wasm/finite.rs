//! Checks that new cells are finite. The bits of a NaN differ between processors, so no NaN may
//! reach the state.

use stratus_grid::{Dtype, Schema};

/// The cells that one vectorised loop checks.
const CHUNK_CELLS: usize = 256;

pub(super) struct FiniteCheck {
    /// For each 32-bit word of a chunk, the exponent bits that it holds.
    exponents: Vec<u32>,
}

impl FiniteCheck {
    pub fn new(state: &Schema) -> FiniteCheck {
        let cell = state.0.iter().flat_map(|field| match field.dtype {
            Dtype::F4 => &[0x7f80_0000][..],
            Dtype::F8 => &[0, 0x7ff0_0000],
            Dtype::I4 => &[0],
            Dtype::I8 => &[0, 0],
        });
        FiniteCheck { exponents: Vec::from_iter(cell.copied()).repeat(CHUNK_CELLS) }
    }

    pub fn passes(&self, cells: &[u8]) -> bool {
        cells.chunks(4 * self.exponents.len()).all(|chunk| all_finite(chunk, &self.exponents))
    }
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn all_finite(cells: &[u8], exponents: &[u32]) -> bool {
    let words = cells.as_chunks().0.iter().map(|&word| u32::from_le_bytes(word));
    !words
        .zip(exponents)
        .fold(false, |found, (word, &bits)| found | (bits != 0) & (!word & bits == 0))
}
