//! Checks that new cells are finite. The bits of a NaN differ between processors, so a NaN may reach
//! only a field that declares missing values, and is given fixed bits there.

use stratus_grid::{Dtype, Schema};

/// The cells that one vectorised loop checks.
const CHUNK_CELLS: usize = 512;

pub(super) struct FiniteCheck {
    /// For each 32-bit word of a chunk, the exponent bits that it holds.
    exponents: Vec<u32>,
    /// Whether those are all the same, so that they need not be read.
    is_uniform: bool,
    state: Schema,
}

/// The exponent bits in eight bytes of values. A value is finite unless it has all of its own.
fn exponent_bits(dtype: Dtype) -> u64 {
    match dtype {
        Dtype::F4 => 0x7f80_0000_7f80_0000,
        Dtype::F8 => 0x7ff0_0000_0000_0000,
        Dtype::I4 | Dtype::I8 => 0,
    }
}

impl FiniteCheck {
    pub fn new(state: &Schema) -> FiniteCheck {
        let cell = state.0.iter().flat_map(|field| {
            let bits = exponent_bits(field.dtype);
            [bits as u32, (bits >> 32) as u32].into_iter().take(field.dtype.bytes() / 4)
        });
        let exponents = Vec::from_iter(cell).repeat(CHUNK_CELLS);
        let is_uniform = exponents.iter().all(|&bits| bits == exponents[0]);
        FiniteCheck { exponents, is_uniform, state: state.clone() }
    }

    /// Whether every value is finite or missing. Missing values are normalised.
    pub fn passes(&self, cells: &mut [u8]) -> bool {
        let mut chunks = cells.chunks_mut(4 * self.exponents.len());
        chunks.all(|chunk| all_finite(chunk, self) || self.state.normalise(chunk).is_none())
    }
}

/// It also says no for the very largest float64.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn all_finite(cells: &[u8], check: &FiniteCheck) -> bool {
    let FiniteCheck { exponents, is_uniform, .. } = check;
    let words = cells.as_chunks().0.iter().map(|&word| u32::from_le_bytes(word));
    let largest = match (is_uniform, exponents[0]) {
        (true, bits) => words.fold(0, |most, word| (word & bits).max(most)),
        _ => words.zip(exponents).fold(0, |most, (word, &bits)| (word & bits).max(most)),
    };
    largest < exponent_bits(Dtype::F4) as u32
}
