//! The arithmetic of prediction, for each type of field.
//!
//! Floats are extrapolated as floats, which is smooth across zero and across powers of two. IEEE
//! arithmetic gives the same prediction on every machine, except for the bits of a NaN, so a NaN is
//! never used as a prediction. A residual is a difference of bit patterns, so it is exact.

use std::ops::{Add, Mul};

/// A type of `N` bytes. Values, weights and residuals are all passed as little-endian bytes.
pub trait Number<const N: usize> {
    /// The type of changes and of their weights, which has the same size.
    type Float: Copy
        + PartialOrd
        + Add<Output = Self::Float>
        + Mul<Output = Self::Float>
        + Into<f64>;

    fn weight(bytes: [u8; N]) -> Self::Float;

    fn weight_bytes(weight: f64) -> [u8; N];

    fn change(new: [u8; N], old: [u8; N]) -> Self::Float;

    fn advance(value: [u8; N], change: Self::Float) -> [u8; N];

    /// The biased exponent of a float. It is 0 for zeros, subnormals and integers.
    fn exponent(value: [u8; N]) -> i32;

    /// One less than the exponent that a float32 of this size would have. Zeros, subnormals and
    /// integers have the greatest scale, because a value that is predicted to be zero usually is.
    #[inline(always)]
    fn scale(value: [u8; N]) -> u8 {
        let exponent = match Self::exponent(value) {
            wide @ 1.. if N == 8 => (wide - (f64::MAX_EXP - f32::MAX_EXP)).clamp(1, 255),
            exponent => exponent,
        };
        (exponent as u8).wrapping_sub(1)
    }

    /// Whether a larger value has a smaller bit pattern, as a negative float does.
    fn is_reversed(value: [u8; N]) -> bool;

    /// The difference in zigzag order: 0, -1, 1, -2, ... become 0, 1, 2, 3, ... If the guess is
    /// low, the difference is negated first.
    fn residual(value: [u8; N], guess: Guess<N>) -> [u8; N];

    /// The inverse of [`Number::residual`].
    fn corrected(guess: Guess<N>, residual: [u8; N]) -> [u8; N];
}

/// A prediction, rounded to the type of its field.
#[derive(Clone, Copy)]
pub struct Guess<const N: usize> {
    pub value: [u8; N],
    /// Whether rounding lowered the bit pattern. The next pattern up is then likelier than the next
    /// one down, and gets the shorter code.
    pub is_low: bool,
}

macro_rules! number {
    ($number:ty, $bytes:literal, $float:ty, $signed:ty, $change:expr, $advance:expr, $exponent:expr, $has_sign_bit:literal) => {
        impl Number<$bytes> for $number {
            type Float = $float;

            #[inline(always)]
            fn weight(bytes: [u8; $bytes]) -> $float {
                <$float>::from_le_bytes(bytes)
            }

            #[inline(always)]
            fn weight_bytes(weight: f64) -> [u8; $bytes] {
                let weight = weight as $float;
                (if weight.is_finite() { weight } else { 0.0 }).to_le_bytes()
            }

            #[inline(always)]
            fn change(new: [u8; $bytes], old: [u8; $bytes]) -> $float {
                $change(Self::from_le_bytes(new), Self::from_le_bytes(old))
            }

            #[inline(always)]
            fn advance(value: [u8; $bytes], change: $float) -> [u8; $bytes] {
                $advance(Self::from_le_bytes(value), change).to_le_bytes()
            }

            #[inline(always)]
            fn exponent(value: [u8; $bytes]) -> i32 {
                $exponent(<$signed>::from_le_bytes(value))
            }

            #[inline(always)]
            fn is_reversed(value: [u8; $bytes]) -> bool {
                $has_sign_bit && <$signed>::from_le_bytes(value) < 0
            }

            #[inline(always)]
            fn residual(value: [u8; $bytes], guess: Guess<$bytes>) -> [u8; $bytes] {
                let guessed = <$signed>::from_le_bytes(guess.value);
                let miss = <$signed>::from_le_bytes(value).wrapping_sub(guessed);
                let miss = if guess.is_low { miss.wrapping_neg() } else { miss };
                (miss << 1 ^ miss >> (<$signed>::BITS - 1)).to_le_bytes()
            }

            #[inline(always)]
            fn corrected(guess: Guess<$bytes>, residual: [u8; $bytes]) -> [u8; $bytes] {
                let residual = <$signed>::from_le_bytes(residual);
                let miss = (residual >> 1 & <$signed>::MAX) ^ -(residual & 1);
                let miss = if guess.is_low { miss.wrapping_neg() } else { miss };
                <$signed>::from_le_bytes(guess.value).wrapping_add(miss).to_le_bytes()
            }
        }
    };
}

macro_rules! float {
    ($float:ty, $bytes:literal, $signed:ty) => {
        number!(
            $float,
            $bytes,
            $float,
            $signed,
            |new: $float, old| new - old,
            |value: $float, change: $float| {
                if (value + change).is_nan() { value } else { value + change }
            },
            |bits: $signed| ((bits & <$signed>::MAX) >> (<$float>::MANTISSA_DIGITS - 1)) as i32,
            true
        );
    };
}

macro_rules! integer {
    ($integer:ty, $bytes:literal, $float:ty) => {
        number!(
            $integer,
            $bytes,
            $float,
            $integer,
            |new: $integer, old| new.wrapping_sub(old) as $float,
            |value: $integer, change: $float| {
                value.wrapping_add(change.round_ties_even() as $integer)
            },
            |_| 0,
            false
        );
    };
}

float!(f32, 4, i32);
float!(f64, 8, i64);
integer!(i32, 4, f32);
integer!(i64, 8, f64);
