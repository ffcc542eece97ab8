//! Moves fields between packed cells and rows of lanes.
//!
//! A cell of up to four lanes is transposed with vector permutations. The last vector of a row
//! overlaps the one before it, so short rows need no scalar loop.

use std::array::from_fn;

use stratus_grid::{Dtype, Schema};

use super::simd::Simd;
use crate::wasm::finite::{FiniteCheck, exponent_bits};

/// The first byte of each vector that covers `bytes`, which must be at least one vector.
#[inline(always)]
fn vectors<const N: usize>(bytes: usize) -> impl Iterator<Item = usize> {
    (0..bytes.div_ceil(8 * N)).map(move |vector| (vector * 8 * N).min(bytes - 8 * N))
}

/// Copies one field out of packed cells.
pub(super) struct Unpacker {
    offset: usize,
    pub lane_bytes: usize,
    pub cell_bytes: usize,
    /// For each 32-bit word of a vector of lanes, its number in the cells.
    words: [u32; 16],
}

impl Unpacker {
    /// `offset` is the field's place in a cell.
    pub fn new(offset: usize, lane_bytes: usize, cell_bytes: usize) -> Unpacker {
        let source = |byte: usize| byte / lane_bytes * cell_bytes + offset + byte % lane_bytes;
        let words = from_fn(|word| (source(4 * word) / 4) as u32);
        Unpacker { offset, lane_bytes, cell_bytes, words }
    }

    /// Fills `row` from the first of `cells`.
    #[inline(always)]
    pub fn unpack<const N: usize>(&self, s: impl Simd<N>, cells: &[u8], row: &mut [u8]) {
        let has_lanes = |count| row.len() >= 8 * N && self.cell_bytes == count * self.lane_bytes;
        match () {
            () if has_lanes(1) => self.by_vector::<N, 1>(s, cells, row),
            () if has_lanes(2) => self.by_vector::<N, 2>(s, cells, row),
            () if has_lanes(3) => self.by_vector::<N, 3>(s, cells, row),
            () if has_lanes(4) => self.by_vector::<N, 4>(s, cells, row),
            () if self.lane_bytes == 4 => self.by_lane::<4>(cells, row),
            () => self.by_lane::<8>(cells, row),
        }
    }

    #[inline(always)]
    fn by_vector<const N: usize, const LANES: usize>(
        &self,
        s: impl Simd<N>,
        cells: &[u8],
        row: &mut [u8],
    ) {
        let cells = cells[..LANES * row.len()].as_ptr();
        // SAFETY: each vector lies within `row`, and its cells within `cells`.
        unsafe {
            let words = s.load(self.words.as_ptr().cast());
            let mut packed = [words; LANES];
            for byte in vectors::<N>(row.len()) {
                for (number, vector) in packed.iter_mut().enumerate() {
                    *vector = s.load(cells.add(LANES * byte + number * 8 * N).cast());
                }
                let lanes = if LANES == 1 { packed[0] } else { s.permute(&packed, words) };
                s.store(row.as_mut_ptr().add(byte).cast(), lanes);
            }
        }
    }

    #[inline(always)]
    fn by_lane<const B: usize>(&self, cells: &[u8], row: &mut [u8]) {
        for (lane, cell) in row.as_chunks_mut::<B>().0.iter_mut().zip(cells.chunks(self.cell_bytes))
        {
            lane.copy_from_slice(&cell[self.offset..self.offset + B]);
        }
    }
}

/// Makes packed cells from a row of 64-bit lanes for each field.
pub(super) struct Packer {
    fields: Vec<(Dtype, usize)>,
    cell_bytes: usize,
    /// The number of fields if all have one size, and otherwise zero.
    alike: usize,
    finite: FiniteCheck,
}

impl Packer {
    pub fn new(schema: &Schema) -> Packer {
        let fields = Vec::from_iter(schema.offsets().map(|(field, offset)| (field.dtype, offset)));
        let is_alike = fields.iter().all(|(dtype, _)| dtype.bytes() == fields[0].0.bytes());
        let (alike, finite) = (if is_alike { fields.len() } else { 0 }, FiniteCheck::new(schema));
        Packer { fields, cell_bytes: schema.bytes(), alike, finite }
    }

    /// Appends `count` cells, rounding to float32 where the schema has that. Returns whether every
    /// value is finite or missing.
    #[inline(always)]
    pub fn pack<'a, const N: usize>(
        &self,
        s: impl Simd<N>,
        row: impl Fn(usize) -> &'a [u64],
        count: usize,
        cells: &mut Vec<u8>,
    ) -> bool {
        let (start, lane_bytes) = (cells.len(), self.fields[0].0.bytes());
        let is_finite = match (self.alike, lane_bytes) {
            _ if count * lane_bytes < 8 * N => self.by_lane(row, count, cells),
            (1, 4) => self.by_vector::<N, 1, 4, _>(s, row, count, cells),
            (2, 4) => self.by_vector::<N, 2, 4, _>(s, row, count, cells),
            (3, 4) => self.by_vector::<N, 3, 4, _>(s, row, count, cells),
            (4, 4) => self.by_vector::<N, 4, 4, _>(s, row, count, cells),
            (1, 8) => self.by_vector::<N, 1, 8, _>(s, row, count, cells),
            (2, 8) => self.by_vector::<N, 2, 8, _>(s, row, count, cells),
            (3, 8) => self.by_vector::<N, 3, 8, _>(s, row, count, cells),
            (4, 8) => self.by_vector::<N, 4, 8, _>(s, row, count, cells),
            _ => self.by_lane(row, count, cells),
        };
        is_finite || self.finite.passes(&mut cells[start..])
    }

    /// For fields of `B` bytes. Returns whether every value is finite.
    #[inline(always)]
    fn by_vector<'a, const N: usize, const FIELDS: usize, const B: usize, S: Simd<N>>(
        &self,
        s: S,
        row: impl Fn(usize) -> &'a [u64],
        count: usize,
        cells: &mut Vec<u8>,
    ) -> bool {
        let (mut rows, mut fields) = ([std::ptr::null(); FIELDS], [s.splat(0.0); FIELDS]);
        let (mut words, mut exponents, mut largest) = (fields, fields, fields);
        for field in 0..FIELDS {
            rows[field] = row(field)[..count].as_ptr();
            exponents[field] = s.splat(f64::from_bits(exponent_bits(self.fields[field].0)));
            // Vector `field` of the cells takes each of its words from the fields' vectors.
            let source = |byte| byte / B % FIELDS * 8 * N + byte / B / FIELDS * B + byte % B;
            words[field] = s.words(|word| source(field * 8 * N + 4 * word) / 4);
        }
        cells.reserve(count * FIELDS * B);
        let made = cells.spare_capacity_mut().as_mut_ptr();
        // SAFETY: the vectors lie within the `count` lanes and cells, and together cover them.
        unsafe {
            for byte in vectors::<N>(count * B) {
                for field in 0..FIELDS {
                    let lanes = rows[field].add(byte / B);
                    fields[field] = match self.fields[field].0 {
                        _ if B == 8 => s.load(lanes),
                        Dtype::F4 => s.narrow(s.load(lanes), s.load(lanes.add(N))),
                        _ => s.permute(&[s.load(lanes), s.load(lanes.add(N))], s.words(|n| 2 * n)),
                    };
                    let exponent = s.and(fields[field], exponents[field]);
                    largest[field] = s.greater_halves(largest[field], exponent);
                }
                for (number, &words) in words.iter().enumerate() {
                    let packed = s.permute(&fields, words);
                    s.store(made.add(FIELDS * byte + number * 8 * N).cast(), packed);
                }
            }
            cells.set_len(cells.len() + count * FIELDS * B);
        }
        // Adding its lowest bit to an exponent of all ones carries into the sign.
        let mut carried = 0;
        for (&largest, &(dtype, _)) in largest.iter().zip(&self.fields) {
            let (mut lanes, bits) = ([0; N], exponent_bits(dtype));
            // SAFETY: the array is a whole vector.
            unsafe { s.store(lanes.as_mut_ptr(), largest) };
            carried = lanes.iter().fold(carried, |all, lane| all | (lane + (bits & !(bits << 1))));
        }
        carried & (1 << 63 | 1 << 31) == 0
    }

    /// Returns false, since it checks no value.
    #[inline(always)]
    fn by_lane<'a>(
        &self,
        row: impl Fn(usize) -> &'a [u64],
        count: usize,
        cells: &mut Vec<u8>,
    ) -> bool {
        let start = cells.len();
        cells.resize(start + count * self.cell_bytes, 0);
        for (number, &(dtype, offset)) in self.fields.iter().enumerate() {
            let pairs = cells[start..].chunks_exact_mut(self.cell_bytes).zip(row(number));
            let single = |bits| (f64::from_bits(bits) as f32).to_le_bytes();
            match dtype {
                Dtype::F4 => pairs.for_each(|(cell, &it)| put(cell, offset, single(it))),
                Dtype::I4 => {
                    pairs.for_each(|(cell, &it)| put(cell, offset, (it as u32).to_le_bytes()))
                }
                _ => pairs.for_each(|(cell, &it)| put(cell, offset, it.to_le_bytes())),
            }
        }
        false
    }
}

#[inline(always)]
fn put<const B: usize>(cell: &mut [u8], offset: usize, bytes: [u8; B]) {
    cell[offset..offset + B].copy_from_slice(&bytes);
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use stratus_grid::Field;

    use super::super::simd::{self, Instructions, with_simd};
    use super::*;

    fn schema() -> impl Strategy<Value = Schema> {
        use Dtype::*;
        let fields = |dtypes: &'static [Dtype]| {
            let field = (prop::sample::select(dtypes), any::<bool>());
            prop::collection::vec(field, 1..6)
        };
        let field = |(dtype, may_be_missing)| Field { may_be_missing, ..Field::new("a", dtype) };
        prop_oneof![fields(&[F4, I4]), fields(&[F8, I8]), fields(&[F4, I4, F8, I8])]
            .prop_map(move |fields| Schema(fields.into_iter().map(field).collect()))
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]

        #[test]
        fn cells_of_any_fields_are_packed_checked_and_unpacked(
            schema in schema(),
            count in 1..50_usize,
            place: prop::sample::Index,
            unusual in prop::sample::select(&[3e38, 4e38, f64::MAX, f64::INFINITY, -f64::NAN]),
        ) {
            let fields = schema.0.len();
            let value = |n| if n == place.index(fields * count) { unusual } else { 0.1 * n as f64 };
            let lanes = Vec::from_iter((0..fields * count).map(|n| value(n).to_bits()));
            let mut expected = Vec::new();
            for (cell, field) in (0..count).flat_map(|cell| (0..fields).map(move |n| (cell, n))) {
                let (bits, dtype) = (lanes[field * count + cell], schema.0[field].dtype);
                let single = (f64::from_bits(bits) as f32).to_bits().into();
                let bits = if dtype == Dtype::F4 { single } else { bits };
                expected.extend(&bits.to_le_bytes()[..dtype.bytes()]);
            }
            let is_finite = schema.normalise(&mut expected).is_none();
            for (_, instructions) in Instructions::supported() {
                let (packer, mut cells) = (Packer::new(&schema), Vec::new());
                let row = |field: usize| &lanes[field * count..][..count];
                let passes = with_simd!(instructions, |s| packer.pack(s, row, count, &mut cells));
                prop_assert_eq!(passes, is_finite);
                prop_assert!(!is_finite || cells == expected);
                for (field, offset) in schema.offsets() {
                    let size = field.dtype.bytes();
                    let mut row = vec![0; count * size];
                    let unpacker = Unpacker::new(offset, size, schema.bytes());
                    with_simd!(instructions, |s| unpacker.unpack(s, &cells, &mut row));
                    let own = cells.chunks(schema.bytes()).flat_map(|it| &it[offset..][..size]);
                    prop_assert!(row.iter().eq(own));
                }
            }
        }
    }
}
