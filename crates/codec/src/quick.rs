//! The loops of the quick coding, which predict eight vectors of an array and pack their residuals in
//! [bundles](crate::bundles) while those are in registers.
//!
//! The array is read as a table of vectors, whose rows are as short as they can be while each column
//! always has the same fields. A set is eight consecutive rows of a column. If cells are so small that
//! a quarter of a vector has whole ones, a set is transposed, so that a bundle has neighbouring cells.

use std::array::from_fn;

use fearless_simd::prelude::*;
use fearless_simd::{u8x64, u32x16};

use crate::bundles::{Digits, MAX_PACKED_BYTES, MAX_SETS, Set};
use crate::lanes::{prefetch, quarters, vectorised};
use crate::number::{Number, VECTOR_BYTES};
use crate::pack::{Packer, Unpacker};
use crate::predict::{MAX_PAST, ORDER, Past, fused_guess};
use crate::rows::{Prediction, half, specialised};

type Vector = [u8; VECTOR_BYTES];

const SET_ROWS: usize = 8;

/// How an array is divided.
#[derive(Clone, Copy)]
struct Table {
    columns: usize,
    is_transposed: bool,
}

impl Table {
    fn new(cell_bytes: usize) -> Table {
        let columns = cell_bytes >> (cell_bytes | VECTOR_BYTES).trailing_zeros();
        Table { columns, is_transposed: (VECTOR_BYTES / 4).is_multiple_of(cell_bytes) }
    }

    /// The size of a set of each column.
    fn set_bytes(self) -> usize {
        SET_ROWS * self.columns * VECTOR_BYTES
    }

    /// The size of the rows that share headers.
    fn chunk_bytes(self) -> usize {
        MAX_SETS * self.set_bytes()
    }

    /// Prefetches a set's share of the chunk after the one at `start`. Columns are read with a stride,
    /// but their shares are consecutive.
    #[inline(always)]
    fn prefetch(self, arrays: &[&[u8]], start: usize, column: usize, set: usize) {
        let first =
            start + self.chunk_bytes() + (column * MAX_SETS + set) * SET_ROWS * VECTOR_BYTES;
        for array in arrays {
            for line in 0..SET_ROWS {
                prefetch(array.as_ptr().wrapping_add(first + line * VECTOR_BYTES));
            }
        }
    }

    /// The last chunk of an array, filled up to whole sets with zeros.
    fn padded(self, array: &[u8]) -> Vec<u8> {
        let mut last = array[array.len() - array.len() % self.chunk_bytes()..].to_vec();
        last.resize(last.len().next_multiple_of(self.set_bytes()), 0);
        last
    }
}

impl Prediction<'_> {
    /// Pushes the residuals of `values`, whose cells have `cell_bytes`, and then their size.
    pub fn encode_quickly<T: Number<N>, const N: usize>(
        self,
        (values, cell_bytes): (&[u8], usize),
        digits: &mut Digits,
        packer: &mut Packer,
    ) {
        let (table, start) = (Table::new(cell_bytes), packer.len());
        let whole = &values[..values.len() - values.len() % table.chunk_bytes()];
        self.pack_chunks::<T, N>(table, whole, digits, packer);
        if whole.len() < values.len() {
            let values = table.padded(values);
            self.with_last_chunk(table, |it| {
                it.pack_chunks::<T, N>(table, &values, digits, packer)
            });
        }
        packer.push_bytes(&((packer.len() - start) as u32).to_le_bytes());
    }

    /// The inverse of [`Prediction::encode_quickly`].
    pub fn decode_quickly<T: Number<N>, const N: usize>(
        self,
        (values, cell_bytes): (&mut [u8], usize),
        digits: &mut Digits,
        unpacker: &mut Unpacker,
    ) -> Option<()> {
        let size = u32::from_le_bytes(*unpacker.pop_bytes(4)?.first_chunk()?) as usize;
        let (table, all) = (Table::new(cell_bytes), unpacker.pop_with_rest(size)?);
        let (whole, rest) = values.split_at_mut(values.len() - values.len() % table.chunk_bytes());
        let mut bytes = self.unpack_chunks::<T, N>(table, all, digits, whole)?;
        if !rest.is_empty() {
            let mut last = table.padded(rest);
            let unpack = |it: Prediction| it.unpack_chunks::<T, N>(table, bytes, digits, &mut last);
            bytes = self.with_last_chunk(table, unpack)?;
            rest.copy_from_slice(&last[..rest.len()]);
        }
        (all.len() - bytes.len() == size).then_some(())
    }

    fn with_last_chunk<R>(self, table: Table, code: impl FnOnce(Prediction) -> R) -> R {
        let past = Vec::from_iter(self.past[..=self.terms].iter().map(|past| table.padded(past)));
        code(Prediction { past: from_fn(|age| &past[age.min(self.terms)][..]), ..self })
    }

    #[inline(never)]
    fn pack_chunks<T: Number<N>, const N: usize>(
        self,
        table: Table,
        values: &[u8],
        digits: &mut Digits,
        packer: &mut Packer,
    ) {
        specialised!(self.pack_with(table, values, digits, packer))
    }

    #[inline(always)]
    fn pack_with<S: Simd, T: Number<N>, const N: usize, const TERMS: usize>(
        self,
        simd: S,
        table: Table,
        values: &[u8],
        digits: &mut Digits,
        packer: &mut Packer,
    ) {
        for (start, sets, column) in columns(table, values.len()) {
            let weights = self.weights(simd, column);
            let out = packer.room::<MAX_PACKED_BYTES>();
            let size = digits.pack(
                simd,
                sets,
                #[inline(always)]
                |number| {
                    // The step has just read the newest iteration.
                    table.prefetch(&self.past[1..=TERMS], start, column, number);
                    let first = start + number * table.set_bytes() + column * VECTOR_BYTES;
                    match table.columns {
                        // With a constant, the rows are at constant offsets.
                        1 => {
                            let set =
                                misses::<S, T, N, TERMS>(values, self.past, weights, first, 1);
                            if table.is_transposed { transposed(set) } else { set }
                        }
                        stride => {
                            misses::<S, T, N, TERMS>(values, self.past, weights, first, stride)
                        }
                    }
                },
                out,
            );
            packer.advance(size);
        }
    }

    /// Returns the bytes that are left.
    #[inline(never)]
    fn unpack_chunks<'b, T: Number<N>, const N: usize>(
        self,
        table: Table,
        bytes: &'b [u8],
        digits: &mut Digits,
        values: &mut [u8],
    ) -> Option<&'b [u8]> {
        specialised!(self.unpack_with(table, bytes, digits, values))
    }

    #[inline(always)]
    fn unpack_with<'b, S: Simd, T: Number<N>, const N: usize, const TERMS: usize>(
        self,
        simd: S,
        table: Table,
        mut bytes: &'b [u8],
        digits: &mut Digits,
        values: &mut [u8],
    ) -> Option<&'b [u8]> {
        for (start, sets, column) in columns(table, values.len()) {
            let weights = self.weights(simd, column);
            let size = digits.unpack(
                simd,
                bytes,
                sets,
                #[inline(always)]
                |number, set| {
                    table.prefetch(&self.past[..=TERMS], start, column, number);
                    let set = if table.is_transposed { untransposed(set) } else { set };
                    let first = start + number * table.set_bytes() + column * VECTOR_BYTES;
                    let rows = past_rows::<TERMS>(self.past, first, table.columns);
                    let values = values[first..].as_chunks_mut().0;
                    for (row, misses) in set.into_iter().enumerate() {
                        let guess = guess::<S, T, N, TERMS>(rows, weights, row * table.columns);
                        T::with_misses(guess, misses).store_array(&mut values[row * table.columns]);
                    }
                },
            )?;
            bytes = bytes.get(size..)?;
        }
        Some(bytes)
    }

    #[inline(always)]
    fn weights<S: Simd>(self, simd: S, column: usize) -> [u8x64<S>; ORDER] {
        let [a, b, c, d] = &self.pattern[column / 2].weights;
        let n = column % 2;
        [half(simd, a, n), half(simd, b, n), half(simd, c, n), half(simd, d, n)]
    }
}

/// For each column of each chunk of an array: the chunk's offset, its sets, and the column's number.
#[inline(always)]
fn columns(table: Table, bytes: usize) -> impl Iterator<Item = (usize, usize, usize)> {
    (0..bytes).step_by(table.chunk_bytes()).flat_map(move |start| {
        let sets = match bytes - start < table.chunk_bytes() {
            true => (bytes - start) / table.set_bytes(),
            false => MAX_SETS,
        };
        (0..table.columns).map(move |column| (start, sets, column))
    })
}

/// The vectors from a set's first row to its last.
#[inline(always)]
fn rows(array: &[u8], first: usize, columns: usize) -> &[Vector] {
    array[first..first + ((SET_ROWS - 1) * columns + 1) * VECTOR_BYTES].as_chunks().0
}

#[inline(always)]
fn past_rows<const TERMS: usize>(
    past: Past<'_>,
    first: usize,
    columns: usize,
) -> [&[Vector]; MAX_PAST] {
    let mut all = [&[][..]; MAX_PAST];
    for age in 0..=TERMS {
        all[age] = rows(past[age], first, columns);
    }
    all
}

/// The residuals of the set that begins at the offset `first`.
#[inline(always)]
fn misses<S: Simd, T: Number<N>, const N: usize, const TERMS: usize>(
    values: &[u8],
    past: Past,
    weights: [u8x64<S>; ORDER],
    first: usize,
    columns: usize,
) -> Set<S> {
    let (simd, values, past) =
        (weights[0].simd, rows(values, first, columns), past_rows::<TERMS>(past, first, columns));
    let mut set = [u32x16::splat(simd, 0); SET_ROWS];
    for (row, misses) in set.iter_mut().enumerate() {
        let guess = guess::<S, T, N, TERMS>(past, weights, row * columns);
        *misses = T::misses(u8x64::load_array_ref(simd, &values[row * columns]), guess);
    }
    set
}

/// Predicts one vector.
#[inline(always)]
fn guess<S: Simd, T: Number<N>, const N: usize, const TERMS: usize>(
    past: [&[Vector]; MAX_PAST],
    weights: [u8x64<S>; ORDER],
    at: usize,
) -> u8x64<S> {
    let simd = weights[0].simd;
    fused_guess::<S, T, N, TERMS>(
        #[inline(always)]
        |age| u8x64::load_array_ref(simd, &past[age][at]),
        #[inline(always)]
        |age| weights[age],
        T::nudge(u8x64::load_array_ref(simd, &past[0][at])),
    )
}

/// Gives each quarter of the vectors the eight quarters that followed each other.
#[inline(always)]
fn transposed<S: Simd>([a, b, c, d, e, f, g, h]: Set<S>) -> Set<S> {
    let ([a, c, e, g], [b, d, f, h]) = (quarters([a, c, e, g]), quarters([b, d, f, h]));
    [a, c, e, g, b, d, f, h]
}

#[inline(always)]
fn untransposed<S: Simd>([a, c, e, g, b, d, f, h]: Set<S>) -> Set<S> {
    let ([a, c, e, g], [b, d, f, h]) = (quarters([a, c, e, g]), quarters([b, d, f, h]));
    [a, b, c, d, e, f, g, h]
}
