//! What a simulation's owner says about it: names, coordinates and attributes.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use serde_json::{Map, Number, Value};
use stratus_grid::{Dtype, Schema};

/// Free-form attributes, such as those of the CF conventions.
pub(crate) type Attributes = Map<String, Value>;

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Metadata {
    /// One for each dimension, once it has been through [`Metadata::complete`].
    pub dimensions: Vec<String>,
    pub attributes: Attributes,
    pub fields: BTreeMap<String, Attributes>,
    pub coordinates: BTreeMap<String, Coordinate>,
    pub deadline_s: Option<f64>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Coordinate {
    pub dimensions: Vec<String>,
    /// In C order.
    pub values: Vec<Number>,
    #[serde(default = "float64")]
    pub dtype: Dtype,
    #[serde(default)]
    pub attributes: Attributes,
}

fn float64() -> Dtype {
    Dtype::F8
}

impl Metadata {
    /// Fills in the defaults, and checks that it describes a store that readers can open.
    pub fn complete(mut self, shape: &[u32], state: &Schema) -> Result<Metadata, String> {
        if self.dimensions.is_empty() {
            self.dimensions = ["z", "y", "x"].map(String::from)[3 - shape.len()..].into();
        }
        let distinct: BTreeSet<_> = self.dimensions.iter().collect();
        if [distinct.len(), self.dimensions.len()] != [shape.len(); 2] {
            return Err(format!("the grid needs {} distinct names of dimensions", shape.len()));
        }
        let is_field = |name: &String| state.0.iter().any(|field| &field.name == name);
        if let Some(name) = self.fields.keys().find(|name| !is_field(name)) {
            return Err(format!("'{name}' has attributes, but is not a field of the state"));
        }
        for (name, coordinate) in &self.coordinates {
            if is_field(name) || name.is_empty() || name.contains(['/', '.']) {
                return Err(format!("'{name}' cannot name a coordinate"));
            }
            let count = self.shape_of(coordinate, shape).and_then(|shape| {
                shape.into_iter().try_fold(1, |count: usize, n| count.checked_mul(n as usize))
            });
            if count != Some(coordinate.values.len()) || coordinate.bytes().is_none() {
                return Err(format!("the values of '{name}' do not fit its dimensions and dtype"));
            }
        }
        Ok(self)
    }

    /// The shape of `coordinate` on a grid of `shape`, if its dimensions are the grid's.
    pub fn shape_of(&self, coordinate: &Coordinate, shape: &[u32]) -> Option<Vec<u32>> {
        let length = |name| Some(shape[self.dimensions.iter().position(|known| known == name)?]);
        coordinate.dimensions.iter().map(length).collect()
    }
}

impl Coordinate {
    /// Its values in little-endian order, if its dtype can hold them.
    pub fn bytes(&self) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        for value in &self.values {
            match self.dtype {
                Dtype::F4 => bytes.extend((value.as_f64()? as f32).to_le_bytes()),
                Dtype::F8 => bytes.extend(value.as_f64()?.to_le_bytes()),
                Dtype::I4 => bytes.extend(i32::try_from(value.as_i64()?).ok()?.to_le_bytes()),
                Dtype::I8 => bytes.extend(value.as_i64()?.to_le_bytes()),
            }
        }
        Some(bytes)
    }
}
