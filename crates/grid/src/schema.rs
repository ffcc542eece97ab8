//! Named, typed fields, packed one after another in little-endian order.

use serde::{Deserialize, Serialize};

/// A field's type, named as NumPy names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
}

/// The fields of a cell or an observation, in the order that they are stored, with no padding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Schema(pub Vec<Field>);

impl Schema {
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
