//! What a form of vectors has to offer.

use std::ops::Range;

use crate::wasm::abi::Word;

/// The lanes in a cache line, and in the widest vector.
pub const LINE_LANES: usize = 8;

/// Adding this rounds a number below [`SMALL`] to an integer, ties to even, and leaves that
/// integer in the low bits. Unlike a conversion, it vectorises on every processor.
pub const ROUNDER: f64 = (3_u64 << 51) as f64;
pub const SMALL: f64 = (1_u64 << 51) as f64;

/// The integer nearest to `value`, which is less than [`SMALL`] in size.
#[inline(always)]
pub fn round_small(value: f64) -> i64 {
    (value + ROUNDER).to_bits().wrapping_sub(ROUNDER.to_bits()) as i64
}

/// Dividing by such a quantum is the same as multiplying by its inverse.
pub fn is_power_of_two(quantum: f64) -> bool {
    quantum.to_bits() << 12 == 0
}

/// Read as unsigned, rises with `value`, from above zero. It puts -0.0 below 0.0, so that the
/// order of arrival cannot choose between them.
#[inline(always)]
pub fn rank(value: f64) -> i64 {
    let bits = value.to_bits() as i64;
    if bits < 0 { !bits } else { bits | i64::MIN }
}

/// A lane of the ring, with a run's total folded in. A run keeps an extreme as its bits less those
/// of minus infinity, so that there too zero means that nothing has arrived.
#[inline(always)]
pub fn merge(lane: i64, total: i64, is_extreme: bool) -> i64 {
    let extreme = f64::from_bits((total as u64).wrapping_add(f64::NEG_INFINITY.to_bits()));
    match is_extreme && total != 0 {
        true => (lane as u64).max(rank(extreme) as u64) as i64,
        false => lane.wrapping_add(total),
    }
}

/// A word's place in a table, as the places of its two halves, which is what AVX2 can permute by.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
#[repr(transparent)]
pub struct Index(pub(super) i64);

impl Index {
    #[inline(always)]
    pub fn new(word: usize) -> Index {
        Index((2 * word as i64 + 1) << 32 | (2 * word as i64))
    }

    #[inline(always)]
    pub(super) fn word(self) -> usize {
        (self.0 >> 33) as usize
    }
}

/// A quantum, prepared so that dividing by it needs only multiplications.
///
/// A product with both parts of the inverse is within one unit in the last place of the quotient.
/// By Markstein's theorem, one correction with the exact remainder then rounds it correctly.
#[derive(Clone, Copy)]
pub struct Divisor {
    pub(super) quantum: f64,
    /// Correctly rounded.
    pub inverse: f64,
    /// What that rounding left out.
    pub(super) inverse_rest: f64,
}

impl Divisor {
    pub fn new(quantum: f64) -> Divisor {
        let inverse = 1.0 / quantum;
        Divisor { quantum, inverse, inverse_rest: (-inverse).mul_add(quantum, 1.0) / quantum }
    }
}

/// Vectors of `N` lanes. Holding one proves that the processor has its instructions.
pub trait Vectors<const N: usize>: Copy {
    type Floats: Copy;

    /// A choice of lanes.
    type Mask: Copy;

    /// Some words, ready to be picked from.
    type Table<'a>: Copy;

    fn table(self, words: &[Word]) -> Self::Table<'_>;

    /// How many vectors a table of `length` words takes. It is a constant where tables are limited.
    fn parts(self, length: usize) -> usize;

    /// One of those vectors, with zero beyond the table's end.
    fn part(self, table: Self::Table<'_>, index: usize) -> Self::Floats;

    /// In each lane, notes the absolute value of `values`, if it is larger than what `most` has
    /// noted. That starts as a positive number, and only [`largest`](Self::largest) can read it.
    fn larger(self, most: Self::Floats, values: Self::Floats) -> Self::Floats;

    /// Notes all of a table.
    fn larger_in(self, most: Self::Floats, table: Self::Table<'_>) -> Self::Floats;

    /// The largest value that was noted, or a little more; not finite if any value was not. The
    /// forms differ in how much more, so it may only choose between equal ways to fold.
    fn largest(self, most: Self::Floats) -> f64;

    /// The word at each index, and zero beyond the table's end. A form whose tables are limited
    /// takes only indices within that limit.
    fn pick(self, table: Self::Table<'_>, indices: &[Index; N]) -> Self::Floats;

    fn multiply(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;

    fn splat(self, value: f64) -> Self::Floats;

    fn load(self, values: &[f64; N]) -> Self::Floats;

    /// Rounds values that are less than [`SMALL`] in size, and adds them.
    fn accumulate(self, lanes: &mut [i64; N], values: Self::Floats);

    /// The lanes whose index lies in `range`.
    fn mask(self, indices: &[Index; N], range: Range<Index>) -> Self::Mask;

    /// The product in the chosen lanes, and zero in the others, whatever their words hold.
    fn multiply_where(self, mask: Self::Mask, words: &[Word; N], by: Self::Floats) -> Self::Floats;

    /// Its last bit differs between the forms, so it too may only choose a way to fold.
    fn add_squares(self, sums: Self::Floats, values: Self::Floats) -> Self::Floats;

    /// The sum of all the lanes, with the same caution.
    fn total<const VECTORS: usize>(self, vectors: [Self::Floats; VECTORS]) -> f64;

    fn load_words(self, words: &[Word; N]) -> Self::Floats;

    fn store(self, words: &mut [Word; N], values: Self::Floats);

    fn add(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;

    fn subtract(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;

    /// Adds the lanes' bits as integers, modulo 2^64.
    fn add_bits(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;

    fn subtract_bits(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;

    /// The correctly rounded quotient, wherever its size is between 2^-100 and [`SMALL`].
    fn divide(self, values: Self::Floats, by: Divisor) -> Self::Floats;

    /// The greater of two numbers, where -0.0 is less than 0.0; or `a`, if `b` is a NaN.
    fn greater(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;

    /// Whether every value is less than [`SMALL`] in size.
    fn are_small(self, values: Self::Floats) -> bool;

    fn transpose(self, rows: [Self::Floats; N]) -> [Self::Floats; N];

    /// Adds the bits of `values` as integers.
    fn accumulate_bits(self, lanes: &mut [i64; N], values: Self::Floats);

    /// Like [`accumulate_bits`](Self::accumulate_bits), except where `extremes` is all ones. There
    /// it [merges](merge) an extreme.
    fn merge(self, lanes: &mut [i64; N], totals: Self::Floats, extremes: &[i64; N]);
}
