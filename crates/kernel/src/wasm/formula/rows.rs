//! Where a program for rows finds its inputs, and puts its results.
//!
//! A *row* is an array of packed items, one for each cell, whose address is given with each call.

use stratus_grid::Dtype;

/// How far ahead a row with items of this size is prefetched.
pub(super) fn lead_bytes(item_bytes: usize) -> usize {
    192 * item_bytes.max(16)
}

/// One field of a row's items. A float32 is widened when it is read, and rounded when it is written.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Access {
    pub row: usize,
    pub item_bytes: usize,
    /// The bytes from the start of a cell's item. If items have one field, it may be another item's.
    pub offset: usize,
    pub dtype: Dtype,
}

impl Access {
    /// A row whose items have only one field.
    pub fn whole(row: usize, dtype: Dtype) -> Access {
        Access { row, item_bytes: dtype.bytes(), offset: 0, dtype }
    }

    /// Fills `lanes` from item `first` on.
    ///
    /// # Safety
    ///
    /// The row must have those items.
    #[inline(always)]
    pub unsafe fn read(&self, rows: &[*mut u8], first: usize, lanes: &mut [u64]) {
        let pairs = lanes.iter_mut().zip(self.addresses(rows, first));
        // SAFETY: the caller's guarantee.
        unsafe {
            match self.dtype {
                Dtype::F4 => pairs.for_each(|(lane, at)| {
                    *lane = f64::from(f32::from_le_bytes(*at.cast())).to_bits();
                }),
                Dtype::I4 => pairs.for_each(|(to, at)| *to = u32::from_le_bytes(*at.cast()).into()),
                _ => pairs.for_each(|(lane, at)| *lane = u64::from_le_bytes(*at.cast())),
            }
        }
    }

    /// The inverse of [`read`](Self::read).
    ///
    /// # Safety
    ///
    /// Likewise.
    #[inline(always)]
    pub unsafe fn write(&self, rows: &[*mut u8], first: usize, lanes: &[u64]) {
        let pairs = lanes.iter().zip(self.addresses(rows, first));
        // SAFETY: the caller's guarantee.
        unsafe {
            match self.dtype {
                Dtype::F4 => pairs.for_each(|(&lane, at)| {
                    *at.cast() = (f64::from_bits(lane) as f32).to_le_bytes();
                }),
                Dtype::I4 => pairs.for_each(|(&lane, at)| *at.cast() = (lane as u32).to_le_bytes()),
                _ => pairs.for_each(|(lane, at)| *at.cast() = lane.to_le_bytes()),
            }
        }
    }

    #[inline(always)]
    fn addresses(self, rows: &[*mut u8], first: usize) -> impl Iterator<Item = *mut u8> + use<> {
        let start = rows[self.row].wrapping_add(self.offset);
        (first..usize::MAX).map(move |item| start.wrapping_add(item * self.item_bytes))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use stratus_grid::{Field, Schema};

    use super::super::graph::{Graph, Node, Source};
    use super::super::program::Program;
    use super::super::simd::{self, Instructions, with_simd};
    use super::*;
    use crate::wasm::finite::FiniteCheck;

    fn schema() -> impl Strategy<Value = Schema> {
        use Dtype::*;
        let fields = |dtypes: &'static [Dtype], most: usize| {
            let field = (prop::sample::select(dtypes), any::<bool>());
            prop::collection::vec(field, 1..most)
        };
        let field = |(dtype, may_be_missing)| Field { may_be_missing, ..Field::new("a", dtype) };
        let any = &[F4, I4, F8, I8];
        prop_oneof![fields(&[F4, I4], 9), fields(&[F8, I8], 6), fields(any, 6), fields(any, 24)]
            .prop_map(move |fields| Schema(fields.into_iter().map(field).collect()))
    }

    /// A program that copies each field from one place to another.
    fn copier(from: &[Access], to: &[Access]) -> Program {
        let mut graph = Graph::new([].into());
        let ids = Vec::from_iter((0..to.len()).map(|n| graph.add(Node::Input(Source::Cell(n)))));
        let results = Vec::from_iter(ids.into_iter().zip(to.iter().copied()));
        Program::for_rows(&graph, |it| from[it.field().unwrap().0], &results, None, &[]).unwrap()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]

        /// Unless one field is `odd`, the code computes the fields side by side.
        #[test]
        fn fields_with_one_formula_have_the_bits_of_the_interpreter(
            (fields, odd) in (prop::sample::select(&[2, 3, 4, 8_usize]), 0..24_usize),
            dtypes in prop::array::uniform2(prop::sample::select(&[Dtype::F4, Dtype::F8])),
            steps in prop::collection::vec((0..6_usize, any::<[prop::sample::Index; 2]>()), 1..6),
            count in 1..50_usize,
        ) {
            use super::super::operation::Operation::*;
            let at = |row, field: usize, dtype: Dtype| {
                Access { row, item_bytes: fields * dtype.bytes(), offset: field * dtype.bytes(), dtype }
            };
            let mut graph = Graph::new([].into());
            let results = Vec::from_iter((0..fields).map(|field| {
                let sources = [Source::Total(0), Source::Cell((field + usize::from(field == odd)) % fields)];
                let mut ids = vec![graph.float(0.3)];
                ids.extend(sources.map(|it| graph.add(Node::Input(it))));
                for (choice, [b, c]) in &steps {
                    let [a, b, c] = [ids[ids.len() - 1], *b.get(&ids), *c.get(&ids)];
                    let is_less = graph.binary(Less, b, c);
                    ids.push(match choice {
                        0..3 => graph.binary([Add, Subtract, Multiply][*choice], a, b),
                        3 => graph.binary(Divide, a, ids[1]),
                        4 => graph.unary(Narrow, a),
                        _ => graph.select(is_less, a, c),
                    });
                }
                (ids[ids.len() - 1], at(2, field, dtypes[1]))
            }));
            let input = |it: Source| it.field().map_or(Access::whole(1, dtypes[0]), |it| at(0, it.0, dtypes[0]));
            let program = Program::for_rows(&graph, input, &results, None, &[]).unwrap();
            let mut old = Vec::from_iter((1..=fields * count).flat_map(|n| match (n as f64).sin() {
                value if dtypes[0] == Dtype::F4 => (value as f32).to_le_bytes().to_vec(),
                value => value.to_le_bytes().to_vec(),
            }));
            let answers = Vec::from_iter(Instructions::supported().into_iter().map(|(_, instructions)| {
                let (mut new, old) = (vec![7_u8; 8 * fields * count + 64], old.as_mut_ptr());
                let (rows, columns) = ([old, old, new.as_mut_ptr()], &mut program.new_columns());
                // SAFETY: each row has these items.
                unsafe { with_simd!(instructions, |s| program.run_rows(s, columns, &rows, count)) }.unwrap();
                new
            }));
            prop_assert!(answers.iter().all(|it| *it == answers[0]));
        }

        #[test]
        fn cells_of_any_fields_are_packed_checked_and_unpacked(
            schema in schema(),
            count in 1..50_usize,
            place: prop::sample::Index,
            unusual in prop::sample::select(&[3e38, 4e38, f64::MAX, f64::INFINITY, -f64::NAN]),
        ) {
            let (fields, item_bytes) = (schema.0.len(), schema.bytes());
            let value = |n| if n == place.index(fields * count) { unusual } else { 0.1 * n as f64 };
            let lanes = Vec::from_iter((0..fields * count).map(|n| value(n).to_bits()));
            let (mut expected, mut rounded) = (Vec::new(), lanes.clone());
            for (cell, field) in (0..count).flat_map(|cell| (0..fields).map(move |n| (cell, n))) {
                let (lane, dtype) = (&mut rounded[field * count + cell], schema.0[field].dtype);
                let (single, bits) = (f64::from_bits(*lane) as f32, *lane);
                let (stored, read) = match dtype {
                    Dtype::F4 => (single.to_bits().into(), f64::from(single).to_bits()),
                    Dtype::I4 => (bits, bits & u64::from(u32::MAX)),
                    _ => (bits, bits),
                };
                expected.extend(&stored.to_le_bytes()[..dtype.bytes()]);
                *lane = read;
            }
            let is_finite = schema.normalise(&mut expected).is_none();

            let in_cell = |(it, offset): (&Field, _)| Access { row: fields, item_bytes, offset, dtype: it.dtype };
            let packed = Vec::from_iter(schema.offsets().map(in_cell));
            let apart = Vec::from_iter((0..fields).map(|row| Access::whole(row, Dtype::I8)));
            let programs = [copier(&apart, &packed), copier(&packed, &apart)];
            for (_, instructions) in Instructions::supported() {
                let mut cells = vec![7_u8; count * item_bytes + 64];
                let mut both = [lanes.clone(), vec![0; lanes.len()]];
                for (program, lanes) in programs.iter().zip(&mut both) {
                    let mut rows = Vec::from_iter(lanes.chunks_mut(count).map(|it| it.as_mut_ptr().cast()));
                    rows.push(cells.as_mut_ptr());
                    let columns = &mut program.new_columns();
                    // SAFETY: each row has these items.
                    unsafe { with_simd!(instructions, |s| program.run_rows(s, columns, &rows, count)) };
                }
                prop_assert_eq!(cells.split_off(count * item_bytes), [7; 64]);
                prop_assert_eq!(FiniteCheck::new(&schema).passes(&mut cells), is_finite);
                prop_assert!(!is_finite || cells == expected);
                prop_assert_eq!(&both[1], &rounded);
            }
        }
    }
}
