//! The loops over an array of one type: they predict each row, and push or pop its residuals.
//!
//! The arithmetic on values is plain Rust, which the compiler vectorises for each instruction set.
//! A last row that is not whole is padded with zeros, whose widths are zero.

use fearless_simd::prelude::*;
use fearless_simd::{u8x64, u16x32};

use crate::lanes::vectorised;
use crate::number::{Guess, Number};
use crate::pack::{LANES, Packer, ROW_BYTES, Row, Unpacker, WORD_BITS, halves};
use crate::predict::{MAX_PAST, Past, RowPredictor, guess};

/// How far ahead the past is prefetched.
const LEAD_BYTES: isize = 2 << 10;

/// What an array is predicted from, and how.
#[derive(Clone, Copy)]
pub struct Prediction<'a> {
    pub past: Past<'a>,
    /// How many changes are weighted.
    pub terms: usize,
    /// The predictors of the first rows. The other rows repeat them.
    pub pattern: &'a [RowPredictor],
}

/// Calls a method with this processor's instructions, and with the fewest terms that it needs.
macro_rules! specialised {
    ($prediction:ident.$method:ident($($argument:expr),*)) => {
        if T::HAS_SHORT_SUMS && $prediction.terms <= 2 {
            vectorised!(simd => $prediction.$method::<_, T, N, 2>(simd, $($argument),*))
        } else if T::HAS_SHORT_SUMS && $prediction.terms == 3 {
            vectorised!(simd => $prediction.$method::<_, T, N, 3>(simd, $($argument),*))
        } else {
            vectorised!(simd => $prediction.$method::<_, T, N, 4>(simd, $($argument),*))
        }
    };
}
pub(crate) use specialised;

impl Prediction<'_> {
    /// Pushes the residuals of `values`.
    pub fn encode<T: Number<N>, const N: usize>(self, values: &[u8], packer: &mut Packer) {
        let (whole, rest) = values.as_chunks();
        specialised!(self.push_rows(whole, packer));
        if !rest.is_empty() {
            self.with_last_row(|last| last.encode::<T, N>(&last_row(values), packer));
        }
    }

    /// The inverse of [`Prediction::encode`]. Unless `is_oriented`, the residuals ignore
    /// [`Guess::are_low`].
    pub fn decode<T: Number<N>, const N: usize>(
        self,
        values: &mut [u8],
        is_oriented: bool,
        unpacker: &mut Unpacker,
    ) -> Option<()> {
        let (whole, rest) = values.as_chunks_mut();
        if !rest.is_empty() {
            let mut row = [0; ROW_BYTES];
            self.with_last_row(|last| last.decode::<T, N>(&mut row, is_oriented, unpacker))?;
            rest.copy_from_slice(&row[..rest.len()]);
        }
        specialised!(self.pop_rows(whole, is_oriented, unpacker))
    }

    /// Calls `code` with the prediction of the padded row that the array ends within.
    fn with_last_row<R>(self, code: impl FnOnce(Prediction) -> R) -> R {
        let (bytes, past) = (self.past[0].len(), self.past.map(last_row));
        let mut predictor = self.pattern[bytes / ROW_BYTES % self.pattern.len()].clone();
        predictor.relative[bytes / 4 % LANES..].fill(0);
        code(Prediction {
            past: past.each_ref().map(|row| &row[..]),
            pattern: &[predictor],
            ..self
        })
    }

    #[inline(always)]
    fn push_rows<S: Simd, T: Number<N>, const N: usize, const TERMS: usize>(
        self,
        simd: S,
        values: &[Row],
        packer: &mut Packer,
    ) {
        let (past, mut pusher) = (self.past_rows(values.len()), packer.pusher(simd, values.len()));
        // Each row is pushed after the next has been predicted, so that the two overlap.
        let (mut turn, mut waiting) = (0, None);
        for (row, values) in values.iter().enumerate() {
            let ([first, second], widths) =
                predict::<S, T, N, TERMS>(simd, (past, row, LEAD_BYTES), &self.pattern[turn]);
            turn = if turn + 1 < self.pattern.len() { turn + 1 } else { 0 };
            let residuals = [
                T::residuals(half(simd, values, 0), first),
                T::residuals(half(simd, values, 1), second),
            ];
            if let Some((residuals, widths)) = waiting.replace((residuals, widths)) {
                pusher.push(residuals, widths);
            }
        }
        if let Some((residuals, widths)) = waiting {
            pusher.push(residuals, widths);
        }
    }

    #[inline(always)]
    fn pop_rows<S: Simd, T: Number<N>, const N: usize, const TERMS: usize>(
        self,
        simd: S,
        values: &mut [Row],
        is_oriented: bool,
        unpacker: &mut Unpacker,
    ) -> Option<()> {
        // A copy can stay in the processor's registers.
        let (past, mut copy) = (self.past_rows(values.len()), *unpacker);
        let heeded = if is_oriented { u8::MAX } else { 0 };
        let mut turn = values.len() % self.pattern.len();
        for row in (0..values.len()).rev() {
            turn = turn.checked_sub(1).unwrap_or(self.pattern.len() - 1);
            let (guesses, widths) =
                predict::<S, T, N, TERMS>(simd, (past, row, -LEAD_BYTES), &self.pattern[turn]);
            let residuals = copy.pop(widths)?;
            for (n, out) in values[row].as_chunks_mut().0.iter_mut().enumerate() {
                let guess = Guess { are_low: guesses[n].are_low & heeded, ..guesses[n] };
                T::corrected(guess, residuals[n]).store_array(out);
            }
        }
        *unpacker = copy;
        Some(())
    }

    #[inline(always)]
    fn past_rows(&self, count: usize) -> [&[Row]; MAX_PAST] {
        let rows = |age: usize| &self.past[age].as_chunks().0[..count];
        [rows(0), rows(1), rows(2), rows(3), rows(4)]
    }
}

/// Predicts a `row` of `past`, and the width of each word's residual. It prefetches the row that is
/// `lead` bytes away. An encoder, whose lead is positive, finds the newest iteration in the cache.
#[inline(always)]
fn predict<S: Simd, T: Number<N>, const N: usize, const TERMS: usize>(
    simd: S,
    (past, row, lead): ([&[Row]; MAX_PAST], usize, isize),
    RowPredictor { weights, absolute, relative }: &RowPredictor,
) -> ([Guess<S>; 2], u16x32<S>) {
    for rows in &past[usize::from(lead > 0)..TERMS + 1] {
        prefetch_row(rows[row].as_ptr().wrapping_offset(lead));
    }
    let zero = u8x64::splat(simd, 0);
    let mut guesses = [Guess { values: zero, are_low: zero }; 2];
    for (n, out) in guesses.iter_mut().enumerate() {
        *out = guess::<S, T, N, TERMS>(
            #[inline(always)]
            |age| half(simd, &past[age][row], n),
            #[inline(always)]
            |age| half(simd, &weights[age], n),
        );
    }
    // This is `predict::width`. An exponent of zero wraps round, so that its width is the least.
    let exponents = halves([T::exponents(guesses[0].values), T::exponents(guesses[1].values)]).0;
    let widths = u16x32::load_array(simd, *absolute).saturating_sub(exponents - 1).max(*relative);
    (guesses, widths.min(WORD_BITS))
}

#[inline(always)]
pub fn half<S: Simd>(simd: S, row: &Row, index: usize) -> u8x64<S> {
    u8x64::load_array_ref(simd, &row.as_chunks().0[index])
}

/// The row that `bytes` end within.
fn last_row(bytes: &[u8]) -> Row {
    let (rest, mut row) = (bytes.as_chunks::<ROW_BYTES>().1, [0; ROW_BYTES]);
    row[..rest.len()].copy_from_slice(rest);
    row
}

/// Waiting for memory takes as long as coding, and prefetching overlaps the two.
#[inline(always)]
fn prefetch_row(start: *const u8) {
    #[cfg(target_arch = "x86_64")]
    for line in [0, 64] {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 processor has the instruction, and no address can make it fail.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(start.wrapping_add(line).cast()) };
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = start;
}
