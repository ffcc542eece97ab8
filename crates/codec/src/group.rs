//! The fields of one type, which are coded as one array.

use std::borrow::Cow;

use stratus_grid::{Dtype, Schema};

#[derive(Clone)]
pub struct Group {
    pub dtype: Dtype,
    /// The offset of each field within a cell.
    offsets: Vec<usize>,
    cell_bytes: usize,
}

/// Calls a function that is generic over [`Number`](crate::number::Number).
macro_rules! for_type {
    ($dtype:expr, $($function:ident).+ ($($argument:expr),*)) => {
        match $dtype {
            stratus_grid::Dtype::F4 => $($function).+::<f32, 4>($($argument),*),
            stratus_grid::Dtype::F8 => $($function).+::<f64, 8>($($argument),*),
            stratus_grid::Dtype::I4 => $($function).+::<i32, 4>($($argument),*),
            stratus_grid::Dtype::I8 => $($function).+::<i64, 8>($($argument),*),
        }
    };
}
pub(crate) use for_type;

impl Group {
    /// The groups of `schema` that have a field.
    pub fn all(schema: &Schema) -> Vec<Group> {
        let group = |dtype| {
            let fields = schema.offsets().filter(|(field, _)| field.dtype == dtype);
            let offsets = Vec::from_iter(fields.map(|(_, offset)| offset));
            (!offsets.is_empty()).then_some(Group { dtype, offsets, cell_bytes: schema.bytes() })
        };
        [Dtype::F4, Dtype::F8, Dtype::I4, Dtype::I8].into_iter().filter_map(group).collect()
    }

    pub fn fields(&self) -> usize {
        self.offsets.len()
    }

    /// Sets this group's fields of `cells` to the array that `make` fills.
    pub fn fill(&self, cells: &mut [u8], make: impl FnOnce(&mut [u8]) -> Option<()>) -> Option<()> {
        if self.is_whole() {
            return make(cells);
        }
        let mut array = vec![0; cells.len() / self.cell_bytes * self.fields() * self.dtype.bytes()];
        make(&mut array).map(|()| self.scatter(&array, cells))
    }

    fn is_whole(&self) -> bool {
        self.offsets.len() * self.dtype.bytes() == self.cell_bytes
    }

    /// Copies the fields of this group out of `cells`.
    pub fn select<'a>(&self, cells: &'a [u8]) -> Cow<'a, [u8]> {
        fn gather<const N: usize>(group: &Group, cells: &[u8]) -> Vec<u8> {
            let fields = group.offsets.len();
            let mut array = vec![[0; N]; cells.len() / group.cell_bytes * fields];
            for (field, &offset) in group.offsets.iter().enumerate() {
                let rows = array.chunks_exact_mut(fields).zip(cells.chunks_exact(group.cell_bytes));
                rows.for_each(|(row, cell)| row[field].copy_from_slice(&cell[offset..offset + N]));
            }
            array.into_flattened()
        }
        match self.dtype.bytes() {
            _ if self.is_whole() => cells.into(),
            4 => gather::<4>(self, cells).into(),
            _ => gather::<8>(self, cells).into(),
        }
    }

    fn scatter(&self, array: &[u8], cells: &mut [u8]) {
        let words = self.dtype.bytes() / 4;
        let places = self.offsets.iter().flat_map(|offset| (offset / 4..).take(words));
        for (word, place) in places.enumerate() {
            let rows = array.as_chunks::<4>().0.chunks_exact(self.offsets.len() * words);
            let cells = cells.as_chunks_mut().0.chunks_exact_mut(self.cell_bytes / 4);
            cells.zip(rows).for_each(|(cell, row)| cell[place] = row[word]);
        }
    }
}
