//! A test of the processor that a thread runs on. It takes about a tenth of a microsecond.

use std::array::from_fn;
use std::hint::black_box;

use fearless_simd::{Level, dispatch};

/// What [`arithmetic`] gives under IEEE 754.
const ANSWER: u64 = 0xaeeb_c6a5_63b6_3d16;

/// Whether this thread rounds as IEEE 754 does by default, and computes a known answer. It also restores
/// that rounding, so that a node which is not given steps still serves readers rightly.
pub(crate) fn passes() -> bool {
    stratus_codec::restore_default_rounding() && answer() == ANSWER
}

fn answer() -> u64 {
    let inputs = black_box(INPUTS);
    dispatch!(Level::new(), _ => arithmetic(&inputs))
}

const INPUTS: [f64; 8] = [0.1, 1.7, 3.3e-7, 2.9e11, 5.5, 977.123, 0.999_999, 4.1e4];

/// Every floating-point operation of a step, in the widest vectors, with results that must be rounded.
#[inline(always)]
fn arithmetic(inputs: &[f64; 8]) -> u64 {
    let words: [u64; 8] = from_fn(|lane| {
        let value = inputs[lane];
        let result = (value * value + 0.3).sqrt() / (value - 0.7);
        result.to_bits().wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ f64::from(result as f32).to_bits()
    });
    words.into_iter().fold(0, u64::wrapping_add)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sound_processor_passes() {
        assert_eq!(answer(), ANSWER);
        assert!(passes());
    }
}
