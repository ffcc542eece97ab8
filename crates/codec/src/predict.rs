//! Guessing a value from its past, and the residual that corrects the guess.
//!
//! Floats are extrapolated as floats, which stays smooth across zero and across powers of two.
//! IEEE arithmetic gives every machine the same guess, except for the bits of a NaN, which is
//! therefore never guessed. The residual is a difference of bit patterns, so nothing is rounded.

use stratus_grid::{Dtype, Field, Schema};

/// The most previous iterations that a block is coded against.
pub const HISTORY: usize = 3;

/// The cells of a tile on which the predictors compete.
const SAMPLE_CELLS: usize = 16;

/// The same cells in the previous iterations, newest first.
pub type Past<'a> = [&'a [u8]; HISTORY];

/// What a value is expected to do. The numbers are part of the format.
#[derive(Clone, Copy)]
pub enum Predictor {
    /// Stay as it is.
    Constant = 0,
    /// Change as it did last time.
    Linear = 1,
    /// Have its change shrink by the same factor as last time, as in a converging iteration.
    Geometric = 2,
    /// Have its change alter by the same amount as last time, as in a step through time.
    Quadratic = 3,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Direction {
    ToResiduals,
    ToValues,
}

impl Predictor {
    const ALL: [Predictor; 4] =
        [Predictor::Constant, Predictor::Linear, Predictor::Geometric, Predictor::Quadratic];

    pub fn numbered(number: u8) -> Option<Predictor> {
        Predictor::ALL.get(usize::from(number)).copied()
    }

    /// How many previous iterations it looks at.
    pub fn depth(self) -> usize {
        (self as usize + 1).min(HISTORY)
    }

    /// The one, of those within `depth`, that does best on a sample from the middle of `values`.
    pub fn best(schema: &Schema, values: &[u8], past: Past, depth: usize) -> Predictor {
        let cells = values.len() / schema.bytes();
        let first = cells.saturating_sub(SAMPLE_CELLS) / 2;
        let sample = first * schema.bytes()..cells.min(first + SAMPLE_CELLS) * schema.bytes();
        let past = past.map(|bytes| &bytes[sample.clone()]);
        let mut residuals = vec![0; sample.len()];
        let cost = |predictor: &Predictor| {
            residuals.copy_from_slice(&values[sample.clone()]);
            predictor.apply(Direction::ToResiduals, schema, past, &mut residuals);
            significant_bits(&residuals)
        };
        // A tie goes to the deeper predictor: a calm sample says little about the tile's outliers.
        let candidates = [Self::Geometric, Self::Quadratic, Self::Linear, Self::Constant];
        let usable = candidates.into_iter().filter(|predictor| predictor.depth() <= depth);
        usable.min_by_key(cost).unwrap_or(Predictor::Constant)
    }

    /// Turns `cells` from values into residuals, or back.
    pub fn apply(self, direction: Direction, schema: &Schema, past: Past, cells: &mut [u8]) {
        let apply_to = |dtype, past: Past, values: &mut [u8]| match dtype {
            Dtype::F4 => apply_to_f4(self, direction, past, values),
            Dtype::F8 => apply_to_f8(self, direction, past, values),
            Dtype::I4 => apply_to_i4(self, direction, past, values),
            Dtype::I8 => apply_to_i8(self, direction, past, values),
        };
        if schema.0.iter().all(|field| field.dtype == schema.0[0].dtype) {
            return apply_to(schema.0[0].dtype, past, cells);
        }
        let cell_bytes = schema.bytes();
        for (&Field { dtype, .. }, offset) in schema.offsets() {
            let column = |cells: &[u8]| match dtype.bytes() {
                4 => gather::<4>(cells, cell_bytes, offset),
                _ => gather::<8>(cells, cell_bytes, offset),
            };
            let ([a, b, c], mut values) = (past.map(column), column(cells));
            apply_to(dtype, [&a, &b, &c], &mut values);
            for (cell, value) in cells.chunks_mut(cell_bytes).zip(values.chunks(dtype.bytes())) {
                cell[offset..][..value.len()].copy_from_slice(value);
            }
        }
    }
}

fn gather<const N: usize>(cells: &[u8], cell_bytes: usize, offset: usize) -> Vec<u8> {
    let values = cells.chunks_exact(cell_bytes).map(|cell| cell[offset..].as_chunks::<N>().0[0]);
    values.collect::<Vec<_>>().into_flattened()
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512cd+avx512vl", "x86_64+avx2+lzcnt"))]
fn significant_bits(residuals: &[u8]) -> u32 {
    residuals.as_chunks().0.iter().map(|&word| 32 - u32::from_le_bytes(word).leading_zeros()).sum()
}

/// Guesses from the last three values `a`, `b` and `c`, newest first.
macro_rules! float_guess {
    ($predictor:expr, $a:ident, $b:ident, $c:ident) => {{
        let (change, change_before) = ($a - $b, $b - $c);
        let guess = match $predictor {
            Predictor::Constant => $a,
            Predictor::Linear => $a + change,
            Predictor::Geometric => {
                // Where a change passes through zero the ratio is anything. So it scales only the
                // change's own change, which is small, and the guess is from linear to quadratic.
                let ratio = change / change_before;
                let ratio = if ratio > 0.0 { ratio } else { 0.0 };
                $a + (change + (change - change_before) * if ratio < 1.0 { ratio } else { 1.0 })
            }
            Predictor::Quadratic => $a + (change + (change - change_before)),
        };
        if guess.is_nan() { $a } else { guess }
    }};
}

macro_rules! integer_guess {
    ($predictor:expr, $a:ident, $b:ident, $c:ident) => {
        match $predictor {
            Predictor::Constant => $a,
            Predictor::Linear | Predictor::Geometric => $a.wrapping_add($a.wrapping_sub($b)),
            Predictor::Quadratic => $c.wrapping_add($a.wrapping_sub($b).wrapping_mul(3)),
        }
    };
}

/// Defines `$name`, which applies a predictor to an array of `$number`, whose bits fit `$signed`.
macro_rules! apply_to {
    ($name:ident, $number:ty, $signed:ty, $guess:ident) => {
        #[multiversion::multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
        fn $name(predictor: Predictor, direction: Direction, past: Past, values: &mut [u8]) {
            #[inline(always)]
            fn each(predictor: Predictor, direction: Direction, past: Past, values: &mut [u8]) {
                let [a, b, c] = past.map(|bytes| bytes.as_chunks().0);
                let values = values.as_chunks_mut().0.iter_mut();
                for (((value, &a), &b), &c) in values.zip(a).zip(b).zip(c) {
                    let (a, b) = (<$number>::from_le_bytes(a), <$number>::from_le_bytes(b));
                    let c = <$number>::from_le_bytes(c);
                    let guess = <$signed>::from_le_bytes($guess!(predictor, a, b, c).to_le_bytes());
                    let bits = <$signed>::from_le_bytes(*value);
                    // Zigzag order: 0, -1, 1, -2, ... become 0, 1, 2, 3, ...
                    *value = if direction == Direction::ToResiduals {
                        let miss = bits.wrapping_sub(guess);
                        (miss << 1 ^ miss >> (<$signed>::BITS - 1)).to_le_bytes()
                    } else {
                        guess.wrapping_add((bits >> 1 & <$signed>::MAX) ^ -(bits & 1)).to_le_bytes()
                    };
                }
            }
            // With the predictor as a constant, each loop is compiled to vector instructions.
            match predictor {
                Predictor::Constant => each(Predictor::Constant, direction, past, values),
                Predictor::Linear => each(Predictor::Linear, direction, past, values),
                Predictor::Geometric => each(Predictor::Geometric, direction, past, values),
                Predictor::Quadratic => each(Predictor::Quadratic, direction, past, values),
            }
        }
    };
}

apply_to!(apply_to_f4, f32, i32, float_guess);
apply_to!(apply_to_f8, f64, i64, float_guess);
apply_to!(apply_to_i4, i32, i32, integer_guess);
apply_to!(apply_to_i8, i64, i64, integer_guess);
