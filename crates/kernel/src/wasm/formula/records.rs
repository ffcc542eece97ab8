//! Moves the fields of packed records to columns.

use stratus_grid::{Dtype, Schema};

use super::column::{Column, LANES, addresses};
use super::simd::{QUAD, Simd};

/// Which column each field of a record goes to.
pub(super) struct Layout {
    pub stride: usize,
    /// For each run of four float32 fields: its offset, and the four columns.
    pub quads: Vec<(usize, [usize; QUAD])>,
    /// For each other field: its offset, its type and its column.
    pub singles: Vec<(usize, Dtype, usize)>,
}

impl Layout {
    /// The layout of records that have `lead_bytes` before their fields. `column` maps a field's
    /// number to its column.
    pub fn new(schema: &Schema, lead_bytes: usize, column: impl Fn(usize) -> usize) -> Layout {
        let (mut quads, mut singles) = (Vec::new(), Vec::new());
        let mut fields = schema.offsets().enumerate();
        while let Some((number, (field, offset))) = fields.next() {
            let quad = schema.0.get(number..number + QUAD);
            if quad.is_some_and(|quad| quad.iter().all(|field| field.dtype == Dtype::F4)) {
                quads.push((lead_bytes + offset, std::array::from_fn(|n| column(number + n))));
                fields.nth(QUAD - 2);
            } else {
                singles.push((lead_bytes + offset, field.dtype, column(number)));
            }
        }
        Layout { stride: lead_bytes + schema.bytes(), quads, singles }
    }

    /// Loads records into the first `vectors` of each column.
    ///
    /// # Safety
    ///
    /// Those vectors of `records` must have the addresses of records.
    #[inline(always)]
    pub unsafe fn load<const N: usize>(
        &self,
        s: impl Simd<N>,
        records: &Column,
        vectors: usize,
        columns: &mut [Column],
    ) {
        let records = &records.0.as_chunks::<N>().0[..vectors.min(LANES / N)];
        for (offset, places) in &self.quads {
            let columns = addresses(columns, places);
            for (index, records) in records.iter().enumerate() {
                // SAFETY: each of the records has these fields, and a column has this vector.
                unsafe {
                    let fields = s.load_records(records, *offset);
                    for field in 0..QUAD {
                        s.store(columns[field].add(index * N), fields[field]);
                    }
                }
            }
        }
        for &(offset, dtype, column) in &self.singles {
            for (records, words) in records.iter().zip(columns[column].0.as_chunks_mut::<N>().0) {
                for (word, &record) in words.iter_mut().zip(records) {
                    // SAFETY: each of the records has this field.
                    *word = unsafe {
                        let field =
                            std::ptr::with_exposed_provenance::<u8>(record as usize + offset);
                        match dtype {
                            Dtype::F4 => f64::from(f32::from_le_bytes(*field.cast())).to_bits(),
                            Dtype::I4 => u32::from_le_bytes(*field.cast()).into(),
                            Dtype::F8 | Dtype::I8 => u64::from_le_bytes(*field.cast()),
                        }
                    };
                }
            }
        }
    }
}
