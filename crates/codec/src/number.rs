//! The arithmetic of prediction, for each type of field.
//!
//! Floats are extrapolated as floats, which is smooth across zero and across powers of two. IEEE
//! arithmetic gives the same prediction on every machine, except for the bits of a NaN, so a NaN is
//! never used as a prediction. A residual is a difference of bit patterns, so it is exact.

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, f64x8, i32x16, i64x8, u8x64, u32x16, u64x8};

/// The bytes in a vector, on every processor.
pub const VECTOR_BYTES: usize = 64;

/// A type of `N` bytes. Values, weights and residuals are all passed as vectors of bytes.
pub trait Number<const N: usize> {
    /// Whether a prediction leaves out the terms that have no weight. Only float32 does, because
    /// each number of terms is compiled separately. It is part of the format.
    const HAS_SHORT_SUMS: bool;

    /// A vector of changes or of their weights, which have the same size as the values.
    type Floats<S: Simd>: SimdFloat<S> + Bytes<Bytes = u8x64<S>>;

    fn float(bytes: [u8; N]) -> f64;

    fn weight_bytes(weight: f64) -> [u8; N];

    fn change<S: Simd>(new: u8x64<S>, old: u8x64<S>) -> Self::Floats<S>;

    fn advance<S: Simd>(values: u8x64<S>, changes: Self::Floats<S>) -> Guess<S>;

    /// A little less than half a unit in the last place of each value, towards the next bit pattern.
    /// A guess that includes it is rounded up, so the signed residuals -1 and 0 are equally likely.
    fn nudge<S: Simd>(values: u8x64<S>) -> Self::Floats<S>;

    /// The differences of the bit patterns, as signed 32-bit words. A small difference of eight bytes
    /// has a high word of zero, whatever its sign.
    fn misses<S: Simd>(values: u8x64<S>, guesses: u8x64<S>) -> u32x16<S>;

    /// The inverse of [`Number::misses`].
    fn with_misses<S: Simd>(guesses: u8x64<S>, misses: u32x16<S>) -> u8x64<S>;

    /// The biased exponent of each float, in each of its 32-bit words. It is 0 for zeros,
    /// subnormals and integers.
    fn exponents<S: Simd>(values: u8x64<S>) -> u32x16<S>;

    /// The differences in zigzag order: 0, -1, 1, -2, ... become 0, 1, 2, 3, ... If a guess is low,
    /// the difference is negated first.
    fn residuals<S: Simd>(values: u8x64<S>, guess: Guess<S>) -> u32x16<S>;

    /// The inverse of [`Number::residuals`].
    fn corrected<S: Simd>(guess: Guess<S>, residuals: u32x16<S>) -> u8x64<S>;
}

/// Predictions, rounded to the type of their field.
#[derive(Clone, Copy)]
pub struct Guess<S: Simd> {
    pub values: u8x64<S>,
    /// All ones where rounding lowered the bit pattern. The next pattern up is then likelier than
    /// the next one down, and gets the shorter code.
    pub are_low: u8x64<S>,
}

macro_rules! number {
    (
        $number:ty, $bytes:literal, $float:ty, [$floats:ident, $signed:ident, $unsigned:ident],
        is_float: $is_float:literal
    ) => {
        impl Number<$bytes> for $number {
            const HAS_SHORT_SUMS: bool = $is_float && $bytes == 4;

            type Floats<S: Simd> = $floats<S>;

            #[inline(always)]
            fn float(bytes: [u8; $bytes]) -> f64 {
                <$float>::from_le_bytes(bytes).into()
            }

            #[inline(always)]
            fn weight_bytes(weight: f64) -> [u8; $bytes] {
                let weight = weight as $float;
                (if weight.is_finite() { weight } else { 0.0 }).to_le_bytes()
            }

            #[inline(always)]
            fn change<S: Simd>(new: u8x64<S>, old: u8x64<S>) -> $floats<S> {
                match $is_float {
                    true => $floats::from_bytes(new) - $floats::from_bytes(old),
                    false => ($signed::from_bytes(new) - $signed::from_bytes(old)).to_float(),
                }
            }

            #[inline(always)]
            fn advance<S: Simd>(old: u8x64<S>, changes: $floats<S>) -> Guess<S> {
                let values = if $is_float {
                    let sums = $floats::from_bytes(old) + changes;
                    sums.is_nan().select($floats::from_bytes(old), sums).to_bytes()
                } else {
                    let steps: $signed<S> = changes.round_ties_even().to_int_precise();
                    ($signed::from_bytes(old) + steps).to_bytes()
                };
                let mut are_low = Self::change(values, old).simd_lt(changes).to_vector();
                if $is_float {
                    // A larger negative float has a smaller bit pattern.
                    are_low ^= $signed::from_bytes(values) >> (8 * $bytes - 1);
                }
                Guess { values, are_low: are_low.to_bytes() }
            }

            #[inline(always)]
            fn nudge<S: Simd>(values: u8x64<S>) -> $floats<S> {
                const SHARE: $float = 15.0 / 32.0;
                let powers = $unsigned::from_bytes(values) & <$float>::NEG_INFINITY.to_bits();
                match $is_float {
                    true => powers.bitcast::<$floats<S>>() * (SHARE * <$float>::EPSILON),
                    false => $floats::splat(values.simd, SHARE),
                }
            }

            #[inline(always)]
            fn misses<S: Simd>(values: u8x64<S>, guesses: u8x64<S>) -> u32x16<S> {
                let misses = $unsigned::from_bytes(values) - $unsigned::from_bytes(guesses);
                if $bytes == 4 { misses } else { (misses + (1 << 31)) ^ 1 << 31 }.bitcast()
            }

            #[inline(always)]
            fn with_misses<S: Simd>(guesses: u8x64<S>, misses: u32x16<S>) -> u8x64<S> {
                let misses: $unsigned<S> = misses.bitcast();
                let misses = if $bytes == 4 { misses } else { (misses ^ 1 << 31) - (1 << 31) };
                ($unsigned::from_bytes(guesses) + misses).to_bytes()
            }

            #[inline(always)]
            fn exponents<S: Simd>(values: u8x64<S>) -> u32x16<S> {
                let bits = $unsigned::from_bytes(values) >> (<$float>::MANTISSA_DIGITS - 1);
                let low = bits
                    & $unsigned::splat(
                        values.simd,
                        if $is_float { (2 * <$float>::MAX_EXP - 1) as _ } else { 0 },
                    );
                (low | low << (8 * $bytes - u32::BITS)).bitcast()
            }

            #[inline(always)]
            fn residuals<S: Simd>(values: u8x64<S>, guess: Guess<S>) -> u32x16<S> {
                let flip = $signed::from_bytes(guess.are_low);
                let misses = $signed::from_bytes(values) - $signed::from_bytes(guess.values);
                let misses = (misses ^ flip) - flip;
                ((misses + misses) ^ misses >> (8 * $bytes - 1)).bitcast()
            }

            #[inline(always)]
            fn corrected<S: Simd>(guess: Guess<S>, residuals: u32x16<S>) -> u8x64<S> {
                let flip = $unsigned::from_bytes(guess.are_low);
                let residuals: $unsigned<S> = residuals.bitcast();
                let misses = residuals >> 1 ^ !((residuals & 1) - 1);
                ($unsigned::from_bytes(guess.values) + (misses ^ flip) - flip).to_bytes()
            }
        }
    };
}

number!(f32, 4, f32, [f32x16, i32x16, u32x16], is_float: true);
number!(f64, 8, f64, [f64x8, i64x8, u64x8], is_float: true);
number!(i32, 4, f32, [f32x16, i32x16, u32x16], is_float: false);
number!(i64, 8, f64, [f64x8, i64x8, u64x8], is_float: false);
