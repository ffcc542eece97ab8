//! Named, typed fields, packed one after another in little-endian order.
//!
//! A vector `u` is stored as consecutive fields `u[0]`, `u[1]` and so on. Only readers and error
//! messages need to know that those belong together, and they use [`Schema::variables`].

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A field's type, named as NumPy names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Dtype {
    /// float32
    F4,
    /// float64
    F8,
    /// int32
    I4,
    /// int64
    I8,
}

impl Dtype {
    /// The size of one value.
    pub fn bytes(self) -> usize {
        match self {
            Dtype::F4 | Dtype::I4 => 4,
            Dtype::F8 | Dtype::I8 => 8,
        }
    }

    /// The one NaN that may be stored, because processors produce different NaNs. Integers have
    /// no missing value.
    pub fn missing(self) -> Option<&'static [u8]> {
        match self {
            Dtype::F4 => Some(&[0, 0, 0xc0, 0x7f]),
            Dtype::F8 => Some(&[0, 0, 0, 0, 0, 0, 0xf8, 0x7f]),
            Dtype::I4 | Dtype::I8 => None,
        }
    }

    /// The value at the start of `bytes`, widened.
    #[inline]
    pub fn read(self, bytes: &[u8]) -> f64 {
        fn first<const N: usize>(bytes: &[u8]) -> [u8; N] {
            *bytes.first_chunk().expect("a record holds all its fields")
        }
        match self {
            Dtype::F4 => f32::from_le_bytes(first(bytes)).into(),
            Dtype::F8 => f64::from_le_bytes(first(bytes)),
            Dtype::I4 => i32::from_le_bytes(first(bytes)).into(),
            Dtype::I8 => i64::from_le_bytes(first(bytes)) as f64,
        }
    }
}

/// One value of a cell or an observation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field {
    /// What the model calls it.
    pub name: String,
    /// Its type.
    pub dtype: Dtype,
    /// Whether a value may be missing. A missing value is stored as [`Dtype::missing`].
    #[serde(default)]
    pub may_be_missing: bool,
}

impl Field {
    /// A field whose values are never missing.
    pub fn new(name: impl Into<String>, dtype: Dtype) -> Field {
        Field { name: name.into(), dtype, may_be_missing: false }
    }
}

/// The fields of a cell or an observation, in the order that they are stored, with no padding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Schema(pub Vec<Field>);

/// A field as its model declares it: one value, or all the members of a vector.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Variable<'a> {
    /// What the model calls it.
    pub name: &'a str,
    /// The type of each value.
    pub dtype: Dtype,
    /// The number of members, if it is a vector.
    pub size: Option<usize>,
    /// Its place in a record.
    pub bytes: Range<usize>,
}

/// Consecutive bytes of a record, such as a field or some members of a vector.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// The distance from the start of the record.
    pub offset: usize,
    /// The size.
    pub bytes: usize,
}

impl From<Range<usize>> for Span {
    fn from(range: Range<usize>) -> Span {
        Span { offset: range.start, bytes: range.len() }
    }
}

impl Variable<'_> {
    /// The place in a record of these members, if it is a vector that has them.
    pub fn members(&self, members: Range<usize>) -> Option<Range<usize>> {
        let place = |member| self.bytes.start + member * self.dtype.bytes();
        (!members.is_empty() && members.end <= self.size?)
            .then(|| place(members.start)..place(members.end))
    }
}

/// Splits a name such as `u[3]` into the vector's name and the member's number.
fn split_member(name: &str) -> Option<(&str, usize)> {
    let (vector, number) = name.strip_suffix(']')?.split_once('[')?;
    Some((vector, number.parse().ok().filter(|it: &usize| it.to_string() == number)?))
}

impl Schema {
    /// The fields, with the members of each vector joined.
    pub fn variables(&self) -> Vec<Variable<'_>> {
        let mut found: Vec<Variable<'_>> = Vec::new();
        for (&Field { ref name, dtype, .. }, offset) in self.offsets() {
            let (member, end) = (split_member(name), offset + dtype.bytes());
            match (found.last_mut(), member) {
                (Some(last), Some((name, number)))
                    if (last.name, last.size, last.dtype) == (name, Some(number), dtype) =>
                {
                    (last.size, last.bytes.end) = (Some(number + 1), end);
                }
                (_, Some((name, 0))) => {
                    found.push(Variable { name, dtype, size: Some(1), bytes: offset..end });
                }
                _ => found.push(Variable { name, dtype, size: None, bytes: offset..end }),
            }
        }
        found
    }

    /// The size of `span`, or else of the whole record. `None` unless it is a part of the record.
    pub fn bytes_of(&self, span: Option<Span>) -> Option<usize> {
        let Span { offset, bytes } = span.unwrap_or((0..self.bytes()).into());
        (1..=self.bytes().checked_sub(offset)?).contains(&bytes).then_some(bytes)
    }

    /// Gives each missing value in `records` its stored form. Returns the first other value that is
    /// not finite, as the number of its record and the offset of its field.
    pub fn normalise(&self, records: &mut [u8]) -> Option<(usize, usize)> {
        // Any float that is not finite has a word with these bits set. Vector instructions look for one.
        const EXPONENT: u32 = 0x7f80_0000;
        let words = records.as_chunks().0.iter().map(|&word| u32::from_le_bytes(word));
        words.fold(false, |found, word| found | (word & EXPONENT == EXPONENT)).then_some(())?;
        let (record_bytes, mut first) = (self.bytes(), None);
        for (field, offset) in self.offsets() {
            let missing = field.dtype.missing().filter(|_| field.may_be_missing);
            for (number, record) in records.chunks_exact_mut(record_bytes).enumerate() {
                match (field.dtype.read(&record[offset..]), missing) {
                    (value, _) if value.is_finite() => {}
                    (value, Some(nan)) if value.is_nan() => {
                        record[offset..][..nan.len()].copy_from_slice(nan)
                    }
                    _ => {
                        first = Some((number, offset)).into_iter().chain(first).min();
                        break;
                    }
                }
            }
        }
        first
    }

    /// The field that starts at `offset`, which must be the start of a field.
    pub fn field_at(&self, offset: usize) -> &Field {
        self.offsets().find(|&(_, start)| start == offset).expect("a field starts there").0
    }

    /// The size of all the fields.
    pub fn bytes(&self) -> usize {
        self.0.iter().map(|field| field.dtype.bytes()).sum()
    }

    /// Each field, with its distance from the start of the record.
    pub fn offsets(&self) -> impl Iterator<Item = (&Field, usize)> {
        self.0.iter().scan(0, |next, field| {
            *next += field.dtype.bytes();
            Some((field, *next - field.dtype.bytes()))
        })
    }
}
