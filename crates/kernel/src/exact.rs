//! Sums of floats with no rounding, in a long accumulator (Kulisch's).
//!
//! Every finite f64 is a whole multiple of 2^-1074. A sum is that multiple in base 2^64, with one
//! i128 *word* for each digit. Carries are propagated only when the sum is rounded. So sums are
//! added word by word, and the words depend on neither the order nor the grouping of the values.

/// The words that can hold any sum.
pub(crate) const WORDS: usize = 33;

/// The number of a finite value's lowest word, and what the value adds to it and to the next.
#[inline(always)]
fn split(value: f64) -> (usize, [i128; 2]) {
    let (exponent, fraction) = ((value.to_bits() >> 52) & 0x7ff, value.to_bits() << 12 >> 12);
    let (mantissa, shift) = (fraction | u64::from(exponent > 0) << 52, exponent.max(1) - 1);
    let (wide, sign) = (u128::from(mantissa) << (shift % 64), if value < 0.0 { -1 } else { 1 });
    (shift as usize / 64, [wide as u64, (wide >> 64) as u64].map(|it| sign * i128::from(it)))
}

/// Adds a finite value to all the [`WORDS`] words of a sum.
#[cfg(any(test, feature = "wasm"))]
#[inline(always)]
pub(crate) fn add(words: &mut [i128], value: f64) {
    let (index, [low, high]) = split(value);
    words[index] += low;
    words[index + 1] += high;
}

/// The same as [`add`] for each of up to 2,048 floats, unless one is not finite. It makes one
/// vectorised pass for each word that the values start in.
#[cfg(feature = "wasm")]
#[multiversion::multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
pub(crate) fn add_all(words: &mut [i128], values: &[u64]) -> Option<()> {
    let exponent = |bits: u64| bits << 1 >> 53;
    let (mut starts, mut are_finite) = (0_u64, true);
    for &bits in values {
        starts |= u64::from(bits << 1 != 0) << ((exponent(bits).max(1) - 1) / 64);
        are_finite &= exponent(bits) != 0x7ff;
    }
    are_finite.then_some(())?;
    while starts != 0 {
        let (index, mut sums) = (u64::from(starts.trailing_zeros()), [0_i64; 3]);
        for &bits in values {
            let (shift, sign) = (exponent(bits).max(1) - 1, bits as i64 >> 63);
            let mantissa = bits << 12 >> 12 | u64::from(exponent(bits) > 0) << 52;
            let mantissa = if shift / 64 == index { mantissa } else { 0 };
            let (low, high) = (mantissa << (shift % 64), mantissa >> 1 >> (63 - shift % 64));
            for (sum, part) in sums.iter_mut().zip([low & 0xffff_ffff, low >> 32, high]) {
                *sum = sum.wrapping_add((part as i64 ^ sign).wrapping_sub(sign));
            }
        }
        words[index as usize] += i128::from(sums[0]) + (i128::from(sums[1]) << 32);
        words[index as usize + 1] += i128::from(sums[2]);
        starts &= starts - 1;
    }
    Some(())
}

/// The rounded sum and its exact error, by Knuth's TwoSum.
#[cfg(feature = "wasm")]
#[inline(always)]
pub(crate) fn two_sum(a: f64, b: f64) -> (f64, f64) {
    let sum = a + b;
    let from_b = sum - a;
    (sum, (a - (sum - from_b)) + (b - from_b))
}

/// The float nearest to a sum whose words from number `first` on are given. Ties go to even, and a
/// sum that is too large gives an infinity.
pub(crate) fn round(first: usize, words: &[i128]) -> f64 {
    let digits_of = |sign: i128| {
        let (mut digits, mut carry) = ([0_u64; WORDS + 3], 0_i128);
        for (index, digit) in digits[first + 1..].iter_mut().take(words.len() + 2).enumerate() {
            carry = carry.wrapping_add(words.get(index).map_or(0, |word| word.wrapping_mul(sign)));
            (*digit, carry) = (carry as u64, carry >> 64);
        }
        (carry >= 0).then_some((digits, sign as f64))
    };
    // The digits start at index 1, so that the leading digit always has one below it.
    let Some((digits, sign)) = digits_of(1).or_else(|| digits_of(-1)) else { return 0.0 };
    let Some(top) = digits.iter().rposition(|&digit| digit != 0) else { return 0.0 };
    let leading = u128::from(digits[top]) << 64 | u128::from(digits[top - 1]);
    let length = 64 * top - digits[top].leading_zeros() as usize;
    let Some(shift) = length.checked_sub(53) else { return sign * f64::from_bits(digits[1]) };
    let aligned = leading << leading.leading_zeros();
    let (mantissa, is_half) = ((aligned >> 75) as u64, aligned >> 74 & 1 == 1);
    let has_more = aligned << 54 != 0 || digits[..top - 1].iter().any(|&digit| digit != 0);
    let rounds_up = is_half && (has_more || mantissa & 1 == 1);
    // The mantissa's leading bit adds one to the exponent, and so does a carry out of it.
    let bits = ((shift as u64) << 52) + mantissa + u64::from(rounds_up);
    sign * f64::from_bits(bits.min(f64::INFINITY.to_bits()))
}

/// A sum that stores only the words that its values have reached.
#[derive(Default)]
pub(crate) struct SparseSum {
    first: usize,
    words: Vec<i128>,
}

#[cfg_attr(not(feature = "wasm"), expect(dead_code, reason = "only the sandbox uses it"))]
impl SparseSum {
    /// Adds a finite value.
    pub fn add(&mut self, value: f64) {
        if value == 0.0 {
            return;
        }
        let (index, [low, high]) = split(value);
        if self.words.is_empty() {
            self.first = index;
        } else if index < self.first {
            self.words.splice(..0, std::iter::repeat_n(0, self.first - index));
            self.first = index;
        }
        let index = index - self.first;
        if self.words.len() < index + 2 {
            self.words.resize(index + 2, 0);
        }
        self.words[index] += low;
        self.words[index + 1] += high;
    }

    pub fn round(&self) -> f64 {
        round(self.first, &self.words)
    }

    /// Finite floats that add up to exactly this sum.
    pub fn into_terms(mut self) -> impl Iterator<Item = f64> {
        std::iter::from_fn(move || {
            let term = self.round().clamp(f64::MIN, f64::MAX);
            self.add(-term);
            (term != 0.0).then_some(term)
        })
    }

    pub fn bytes(&self) -> usize {
        size_of::<SparseSum>() + size_of::<i128>() * self.words.capacity()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn sum(values: &[f64]) -> f64 {
        let (mut words, mut sparse) = ([0; WORDS], SparseSum::default());
        for &value in values {
            add(&mut words, value);
            sparse.add(value);
        }
        #[cfg(feature = "wasm")]
        {
            let mut at_once = [0; WORDS];
            add_all(&mut at_once, &Vec::from_iter(values.iter().map(|it| it.to_bits()))).unwrap();
            assert_eq!(at_once, words);
        }
        assert_eq!(round(0, &words).to_bits(), sparse.round().to_bits());
        sparse.into_terms().for_each(|term| add(&mut words, -term));
        assert_eq!(round(0, &words), 0.0);
        values.iter().for_each(|&value| add(&mut words, value));
        round(0, &words)
    }

    fn finite() -> impl Strategy<Value = f64> {
        any::<u64>().prop_map(f64::from_bits).prop_filter("finite", |value| value.is_finite())
    }

    #[test]
    fn a_distant_term_breaks_a_tie_and_only_the_final_sum_can_overflow() {
        let (half, least) = (f64::EPSILON / 2.0, f64::from_bits(1));
        assert_eq!(sum(&[1.0, half]), 1.0);
        assert_eq!(sum(&[1.0, half, least]), 1.0 + f64::EPSILON);
        assert_eq!(sum(&[-1.0, -half, least]), -1.0);
        assert_eq!(sum(&[f64::MAX, f64::MAX, least, f64::MIN, f64::MIN]), least);
        assert_eq!(sum(&[f64::MIN; 3]), f64::NEG_INFINITY);
    }

    proptest! {
        #[test]
        fn a_sum_is_rounded_as_one_addition_is(a in finite(), b in finite(), near in -70..70) {
            let close = libm::ldexp(libm::frexp(b).0, libm::frexp(a).1 + near);
            for b in [b, close].into_iter().filter(|it| it.is_finite()) {
                prop_assert_eq!(sum(&[b, a, a, -a]), a + b);
            }
        }
    }
}
