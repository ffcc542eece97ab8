//! The words in which a step or a commit records its statistics, and how they are combined.
//!
//! A sum has one word if it has a quantum, and a long accumulator if not. An extreme has one word,
//! which is zero until a value is emitted. It then has a mark that no sum can reach, above a key that
//! is greater for a more extreme value. So words are combined without knowing their model.

use serde::{Deserialize, Serialize};

/// A sum would need 2^62 terms to reach this.
const EXTREME_MARK: i128 = 1 << 126;
const SIGN: u64 = 1 << 63;
/// The NaN that a model gives an extreme for which it has no value.
#[cfg(feature = "wasm")]
pub(crate) const ABSENT: u64 = 0x7ff8_5354_5241_5455;

/// An exact sum or an extreme over an iteration's observations and cells, recorded with its commit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Statistic {
    /// What the model calls it. Each member of a vector is a statistic, such as `counts[3]`.
    pub name: String,
    /// Each value is rounded to a multiple of this, unless it is zero. Infinity stands for the
    /// greatest value, and minus infinity for the least. In JSON those are `"max"` and `"min"`.
    #[serde(with = "extremes_in_text")]
    pub quantum: f64,
}

impl Statistic {
    /// Whether values are added with no rounding, in a long accumulator.
    pub fn is_exact(&self) -> bool {
        self.quantum == 0.0
    }

    /// Whether it is the greatest or the least value.
    pub fn is_extreme(&self) -> bool {
        self.quantum.is_infinite()
    }

    /// The value of an extreme. If none was emitted, it is the finite float that any other would beat.
    pub(crate) fn extreme(&self, word: i128) -> f64 {
        let (key, sign) = (word as u64, self.quantum.signum());
        match word {
            0 => sign * f64::MIN,
            _ => sign * f64::from_bits(if key & SIGN != 0 { key ^ SIGN } else { !key }),
        }
    }
}

/// Combines the words of other cells or observations with `words`.
pub fn add_words(words: &mut [i128], more: impl IntoIterator<Item = i128>) {
    for (word, more) in words.iter_mut().zip(more) {
        let greater = more.max(*word);
        *word = if greater >= EXTREME_MARK { greater } else { word.wrapping_add(more) };
    }
}

/// Adds emitted floats to the word of an extreme that has this `quantum`, unless one is not finite.
#[cfg(feature = "wasm")]
#[inline(always)]
pub(crate) fn add_extremes(word: &mut i128, quantum: f64, values: &[u64]) -> Option<()> {
    let (flip, mut greatest, mut are_finite) = (quantum.to_bits() & SIGN, 0, true);
    for &bits in values {
        let (is_given, signed) = (bits != ABSENT, bits ^ flip);
        let key = signed ^ ((signed as i64 >> 63) as u64 | SIGN);
        are_finite &= !is_given | f64::from_bits(bits).is_finite();
        greatest = greatest.max(if is_given { key } else { 0 });
    }
    if greatest != 0 {
        *word = (EXTREME_MARK | i128::from(greatest)).max(*word);
    }
    are_finite.then_some(())
}

mod extremes_in_text {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    #[derive(Serialize, Deserialize)]
    #[serde(rename_all = "lowercase")]
    enum Written {
        Max,
        Min,
        #[serde(untagged)]
        Sum(f64),
    }

    pub fn serialize<S: Serializer>(quantum: &f64, to: S) -> Result<S::Ok, S::Error> {
        match *quantum {
            f64::INFINITY if to.is_human_readable() => Written::Max.serialize(to),
            f64::NEG_INFINITY if to.is_human_readable() => Written::Min.serialize(to),
            _ => quantum.serialize(to),
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<f64, D::Error> {
        if !from.is_human_readable() {
            return f64::deserialize(from);
        }
        Ok(match Written::deserialize(from)? {
            Written::Max => f64::INFINITY,
            Written::Min => f64::NEG_INFINITY,
            Written::Sum(quantum) => quantum,
        })
    }
}

#[cfg(all(test, feature = "wasm"))]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn an_extreme_does_not_depend_on_how_its_values_are_divided(
            bits in prop::collection::vec(prop_oneof![any::<u64>(), Just(0), Just(SIGN)], 0..9),
            cut: prop::sample::Index,
            quantum in prop::sample::select(&[f64::INFINITY, f64::NEG_INFINITY]),
        ) {
            let kept = |&it: &u64| if f64::from_bits(it).is_finite() { it } else { ABSENT };
            let (bits, mut whole) = (Vec::from_iter(bits.iter().map(kept)), [0]);
            for part in <[_; 2]>::from(bits.split_at(cut.index(bits.len() + 1))) {
                let mut word = 0;
                add_extremes(&mut word, quantum, part).unwrap();
                add_words(&mut whole, [word]);
            }
            let values = bits.iter().map(|&it| f64::from_bits(it)).filter(|it| it.is_finite());
            let expected = match quantum > 0.0 {
                true => values.max_by(f64::total_cmp).unwrap_or(f64::MIN),
                false => values.min_by(f64::total_cmp).unwrap_or(f64::MAX),
            };
            let found = Statistic { name: String::new(), quantum }.extreme(whole[0]);
            prop_assert_eq!(found.to_bits(), expected.to_bits());
        }
    }
}
