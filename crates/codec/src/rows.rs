//! The loops over an array of one type: they predict each row, and pack or unpack its residuals.
//!
//! The array is packed in *packets* of rows. A last row that is not whole is padded with zeros, and
//! is a packet by itself. The arithmetic on values is plain Rust, which the compiler vectorises for
//! each instruction set.

use std::cell::RefCell;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64};

use crate::bit_planes::LANES;
use crate::number::{Guess, Number};
use crate::pack::{Packer, ROW_BYTES, Residuals, Row, Unpacker, WORD_BITS, bytes_of, halves};
use crate::predict::{MAX_PAST, Past, RowPredictor, guess};

/// The most rows that are packed together. It bounds the working memory.
const PACKET_ROWS: usize = 256;
/// How far ahead the past is prefetched.
const LEAD_BYTES: usize = 2 << 10;

/// Working memory of about 300 kB. Clearing it for each block would slow halos by a fifth.
#[derive(Default)]
struct Scratch {
    packer: Packer,
    unpacker: Unpacker,
    widths: Vec<[u8; LANES]>,
    /// [`Guess::is_low`] for each word.
    are_low: Vec<[u8; LANES]>,
}

thread_local! {
    static SCRATCH: RefCell<Box<Scratch>> = RefCell::default();
}

/// What an array is predicted from, and how.
pub struct Prediction<'a> {
    pub level: Level,
    pub past: Past<'a>,
    pub order: usize,
    /// The predictors of the first rows. The other rows repeat them.
    pub pattern: Vec<RowPredictor>,
}

/// Calls a function with the fewest terms that the prediction needs.
macro_rules! for_order {
    ($order:expr, $function:ident($($argument:expr),*)) => {
        match $order {
            ..=2 => $function::<_, T, N, 2>($($argument),*),
            3 => $function::<_, T, N, 3>($($argument),*),
            _ => $function::<_, T, N, 4>($($argument),*),
        }
    };
}

impl Prediction<'_> {
    /// Appends the residuals of `values` to `out`.
    pub fn encode<T: Number<N>, const N: usize>(&self, values: &[u8], out: &mut Vec<u8>) {
        let (whole, rest) = values.as_chunks();
        let mut rows = self.rows();
        for packet in whole.chunks(PACKET_ROWS) {
            self.encode_packet::<T, N>(packet, &mut rows, out);
        }
        if !rest.is_empty() {
            let past = self.past.map(last_row);
            self.encode_packet::<T, N>(&last_row(values), &mut rows.of(&past), out);
        }
    }

    /// The inverse of [`Prediction::encode`].
    pub fn decode<T: Number<N>, const N: usize>(
        &self,
        values: &mut [u8],
        input: &mut &[u8],
    ) -> Option<()> {
        let (whole, rest) = values.as_chunks_mut();
        let mut rows = self.rows();
        for packet in whole.chunks_mut(PACKET_ROWS) {
            self.decode_packet::<T, N>(packet, &mut rows, input)?;
        }
        if !rest.is_empty() {
            let (past, mut last) = (self.past.map(last_row), [[0; ROW_BYTES]]);
            self.decode_packet::<T, N>(&mut last, &mut rows.of(&past), input)?;
            rest.copy_from_slice(&last[0][..rest.len()]);
        }
        Some(())
    }

    fn rows(&self) -> Rows<'_> {
        Rows { past: self.past.map(|bytes| bytes.as_chunks().0), pattern: &self.pattern, turn: 0 }
    }

    fn encode_packet<T: Number<N>, const N: usize>(
        &self,
        values: &[Row],
        rows: &mut Rows,
        out: &mut Vec<u8>,
    ) {
        SCRATCH.with_borrow_mut(|scratch| {
            let packer = &mut scratch.packer;
            dispatch!(self.level, simd => {
                for_order!(self.order, pack_rows(simd, values, rows, packer))
            });
            packer.finish(self.level, out);
        });
    }

    fn decode_packet<T: Number<N>, const N: usize>(
        &self,
        values: &mut [Row],
        rows: &mut Rows,
        input: &mut &[u8],
    ) -> Option<()> {
        SCRATCH.with_borrow_mut(|scratch| {
            let Scratch { unpacker, widths, are_low, .. } = &mut **scratch;
            widths.resize(values.len(), [0; LANES]);
            are_low.resize(values.len(), [0; LANES]);
            dispatch!(self.level, simd => {
                for_order!(self.order, find_guesses(simd, values, rows, widths, are_low))
            });
            unpacker.read(self.level, widths, input)?;
            dispatch!(self.level, simd => correct::<_, T, N>(simd, values, are_low, unpacker));
            Some(())
        })
    }
}

/// The past and the predictors of the rows that are still to be coded.
#[derive(Clone, Copy)]
struct Rows<'a> {
    past: [&'a [Row]; MAX_PAST],
    pattern: &'a [RowPredictor],
    /// The next row's place in the pattern.
    turn: usize,
}

impl<'a> Rows<'a> {
    fn of(self, past: &'a [[Row; 1]; MAX_PAST]) -> Rows<'a> {
        Rows { past: past.each_ref().map(|rows| &rows[..]), ..self }
    }

    /// Splits off the next `count` rows.
    #[inline(always)]
    fn take(&mut self, count: usize) -> Rows<'a> {
        let mut taken = *self;
        for (first, rest) in taken.past.iter_mut().zip(&mut self.past) {
            (*first, *rest) = rest.split_at(count);
        }
        self.turn = (self.turn + count) % self.pattern.len();
        taken
    }

    /// Sets each value of `out` to `finish(index, prediction)` for the next row. Returns the width of
    /// each word's residual, and its [`Guess::is_low`].
    #[inline(always)]
    fn predict<S: Simd, T: Number<N>, const N: usize, const TERMS: usize>(
        &mut self,
        simd: S,
        row: usize,
        out: &mut Row,
        finish: impl Fn(usize, Guess<N>) -> [u8; N],
    ) -> ([u8; LANES], [u8; LANES]) {
        let RowPredictor { weights, absolute, relative } = &self.pattern[self.turn];
        self.turn = if self.turn + 1 < self.pattern.len() { self.turn + 1 } else { 0 };
        let old = |age: usize| self.past[age.min(TERMS)][row].as_chunks::<N>().0;
        let (a, b, c, d, e) = (old(0), old(1), old(2), old(3), old(4));
        let weights = |age: usize| weights[age].as_chunks::<N>().0;
        let (p, q, r, s) = (weights(0), weights(1), weights(2), weights(3));
        // A step has just read the newest iteration.
        for age in 1..TERMS + 1 {
            prefetch(&self.past[age][row]);
        }
        // The first byte of each word's note is its scale, and the second says whether it is low.
        let [mut made, mut notes] = [[0; ROW_BYTES]; 2];
        for at in 0..ROW_BYTES / N {
            let past = [a[at], b[at], c[at], d[at], e[at]];
            let guess = guess::<T, N, TERMS>(past, [p[at], q[at], r[at], s[at]]);
            made.as_chunks_mut().0[at] = finish(at, guess);
            let note = u64::from(T::scale(guess.value)) | u64::from(guess.is_low) << 8;
            notes.as_chunks_mut::<N>().0[at]
                .copy_from_slice(&(note | note << 32).to_le_bytes()[..N]);
        }
        *out = made;
        let [scales, are_low] = bytes_of(halves(simd, &notes)[0]);
        let widths = u8x64::from_slice(simd, absolute).saturating_sub(scales);
        let widths = widths.max(u8x64::from_slice(simd, relative)).min(WORD_BITS);
        (widths.into(), are_low.into())
    }
}

#[inline(always)]
fn pack_rows<S: Simd, T: Number<N>, const N: usize, const TERMS: usize>(
    simd: S,
    values: &[Row],
    rows: &mut Rows,
    packer: &mut Packer,
) {
    let (mut rows, mut writer) = (rows.take(values.len()), packer.writer(values.len()));
    for (row, values) in values.iter().enumerate() {
        let mut words = [0; ROW_BYTES];
        let (widths, _) = rows.predict::<S, T, N, TERMS>(
            simd,
            row,
            &mut words,
            #[inline(always)]
            |at, guess| T::residual(values.as_chunks().0[at], guess),
        );
        writer.push(simd, &Residuals { words, widths });
    }
}

#[inline(always)]
fn find_guesses<S: Simd, T: Number<N>, const N: usize, const TERMS: usize>(
    simd: S,
    values: &mut [Row],
    rows: &mut Rows,
    widths: &mut [[u8; LANES]],
    are_low: &mut [[u8; LANES]],
) {
    let mut rows = rows.take(values.len());
    for (row, ((values, widths), are_low)) in values.iter_mut().zip(widths).zip(are_low).enumerate()
    {
        (*widths, *are_low) =
            rows.predict::<S, T, N, TERMS>(simd, row, values, |_, guess| guess.value);
    }
}

/// Turns the guesses in `values` into the true values.
#[inline(always)]
fn correct<S: Simd, T: Number<N>, const N: usize>(
    simd: S,
    values: &mut [Row],
    are_low: &[[u8; LANES]],
    unpacker: &Unpacker,
) {
    let mut reader = unpacker.rows();
    for (values, &are_low) in values.iter_mut().zip(are_low) {
        let residuals = reader.next(simd);
        for at in 0..ROW_BYTES / N {
            let value = &mut values.as_chunks_mut().0[at];
            let guess = Guess { value: *value, is_low: are_low[at * N / 4] != 0 };
            *value = T::corrected(guess, residuals.as_chunks().0[at]);
        }
    }
}

/// The row that `bytes` end within.
fn last_row(bytes: &[u8]) -> [Row; 1] {
    let (rest, mut row) = (bytes.as_chunks::<ROW_BYTES>().1, [0; ROW_BYTES]);
    row[..rest.len()].copy_from_slice(rest);
    [row]
}

/// Waiting for memory takes as long as coding, and prefetching overlaps the two.
#[inline(always)]
fn prefetch(row: &Row) {
    #[cfg(target_arch = "x86_64")]
    for line in [0, 64, 128, 192] {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 processor has the instruction, and no address can make it fail.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(row.as_ptr().wrapping_add(LEAD_BYTES + line).cast()) };
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = row;
}
