//! What a simulation's owner says about it: names, coordinates and attributes.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;

use serde::de::{MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::{Map, Number, Value};
use stratus_grid::{Dtype, Schema, Variable};

use crate::json_size::JsonSize;

/// A response holds the parsed metadata, a copy of its attributes, and the document with both.
const COPIES_IN_A_RESPONSE: usize = 3;
/// Longer labels of members are not parsed, since a response reserves no memory for them.
const MAX_LABELS_BYTES: usize = 32 << 10;

/// The longest name that file systems give a folder, as exports and the archive do a coordinate.
const MAX_NAME_BYTES: usize = 255;

/// Free-form attributes, such as those of the CF conventions.
pub(crate) type Attributes = Map<String, Value>;

/// Any JSON, read as plain data. `Value` gives a meaning to some keys that begin with
/// `$serde_json`, so it cannot read back all that it can write.
struct Plain(Value);

/// Builds each value directly. A derived, untagged enum would copy it once for each level above it.
struct PlainVisitor;

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Metadata {
    /// The name of each dimension. [`Metadata::complete`] fills in the defaults.
    pub dimensions: Vec<String>,
    #[serde(deserialize_with = "attributes")]
    pub attributes: Attributes,
    #[serde(deserialize_with = "attributes_by_field")]
    pub fields: BTreeMap<String, Attributes>,
    pub coordinates: BTreeMap<String, Coordinate>,
    pub deadline_s: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time: Option<TimeAxis>,
}

/// The time of iteration `k` is `start_ns + k * step_ns`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TimeAxis {
    /// Counted from 1970. Without it, times are durations.
    start_ns: Option<i64>,
    step_ns: NonZeroU64,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Coordinate {
    pub dimensions: Vec<String>,
    /// The values, in C order.
    pub values: Vec<Number>,
    #[serde(default = "float64")]
    pub dtype: Dtype,
    #[serde(default, deserialize_with = "attributes")]
    pub attributes: Attributes,
}

fn float64() -> Dtype {
    Dtype::F8
}

fn attributes<'de, D: Deserializer<'de>>(from: D) -> Result<Attributes, D::Error> {
    BTreeMap::deserialize(from).map(object)
}

fn attributes_by_field<'de, D: Deserializer<'de>>(
    from: D,
) -> Result<BTreeMap<String, Attributes>, D::Error> {
    let fields = BTreeMap::<String, _>::deserialize(from)?;
    Ok(fields.into_iter().map(|(field, entries)| (field, object(entries))).collect())
}

fn object(entries: BTreeMap<String, Plain>) -> Attributes {
    entries.into_iter().map(|(key, value)| (key, value.0)).collect()
}

impl<'de> Deserialize<'de> for Plain {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Plain, D::Error> {
        from.deserialize_any(PlainVisitor).map(Plain)
    }
}

impl<'de> Visitor<'de> for PlainVisitor {
    type Value = Value;

    fn expecting(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str("any JSON")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_bool<E>(self, truth: bool) -> Result<Value, E> {
        Ok(truth.into())
    }

    fn visit_i64<E>(self, number: i64) -> Result<Value, E> {
        Ok(number.into())
    }

    fn visit_u64<E>(self, number: u64) -> Result<Value, E> {
        Ok(number.into())
    }

    fn visit_f64<E>(self, number: f64) -> Result<Value, E> {
        Ok(number.into())
    }

    fn visit_str<E>(self, text: &str) -> Result<Value, E> {
        Ok(text.into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut from: A) -> Result<Value, A::Error> {
        let mut items = Vec::new();
        while let Some(Plain(item)) = from.next_element()? {
            items.push(item);
        }
        Ok(Value::Array(items))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut from: A) -> Result<Value, A::Error> {
        let mut entries = Map::new();
        while let Some((key, Plain(value))) = from.next_entry()? {
            entries.insert(key, value);
        }
        Ok(Value::Object(entries))
    }
}

impl Metadata {
    /// Encodes the metadata for the ledger, and checks that it decodes, since every node must do
    /// so.
    pub fn encode(self) -> Result<String, serde_json::Error> {
        let text = serde_json::to_string(&self)?;
        drop(self);
        serde_json::from_str::<Metadata>(&text).map(|_| text)
    }

    /// The memory that it takes to build a response from the `encoded` metadata.
    pub fn response_bytes(encoded: &str) -> usize {
        COPIES_IN_A_RESPONSE * JsonSize::of(encoded.as_bytes()).parsed_bytes
    }

    /// Fills in the defaults, and checks that it describes a store that readers can open.
    pub fn complete(mut self, shape: &[u32], state: &Schema) -> Result<Metadata, String> {
        if self.dimensions.is_empty() {
            self.dimensions = ["z", "y", "x"].map(String::from)[3 - shape.len()..].into();
        }
        let distinct: BTreeSet<_> = self.dimensions.iter().collect();
        if [distinct.len(), self.dimensions.len()] != [shape.len(); 2] {
            return Err(format!("the grid needs {} distinct names of dimensions", shape.len()));
        }
        let variables = state.variables();
        let is_field = |name: &String| variables.iter().any(|variable| variable.name == name);
        for name in variables.iter().filter_map(|it| member_dimension(&variables, it)) {
            if self.is_taken(&name, state) {
                return Err(format!("'{name}' is needed for the dimension of a vector field"));
            }
        }
        let taken = ["time", "iteration"].into_iter().find(|name| self.is_taken(name, state));
        if let Some(name) = taken.filter(|_| self.time.is_some()) {
            return Err(format!("'{name}' is needed for a coordinate of the time axis"));
        }
        if let Some(name) = self.fields.keys().find(|name| !is_field(name)) {
            return Err(format!("'{name}' has attributes, but is not a field of the state"));
        }
        for (name, coordinate) in &self.coordinates {
            if name.len() > MAX_NAME_BYTES || name.contains(char::is_control) {
                return Err(format!(
                    "'{name:.40}' cannot name a coordinate: use at most {MAX_NAME_BYTES} bytes, \
                     and no control character"
                ));
            }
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

    /// Whether a field, a dimension or a coordinate has this name.
    fn is_taken(&self, name: &str, state: &Schema) -> bool {
        state.variables().iter().any(|variable| variable.name == name)
            || self.dimensions.iter().any(|dimension| dimension == name)
            || self.coordinates.contains_key(name)
    }

    /// Adds the coordinates of one commit: its iteration unless the owner uses that name, and its
    /// time if that fits in 64 bits.
    pub fn at(mut self, iteration: u64, state: &Schema) -> Metadata {
        let scalar = |value: Number, attributes: &[(&str, &str)]| Coordinate {
            dimensions: Vec::new(),
            values: vec![value],
            dtype: Dtype::I8,
            attributes: attributes.iter().map(|&(key, text)| (key.into(), text.into())).collect(),
        };
        let time = self.time.as_ref().and_then(|&TimeAxis { start_ns, step_ns }| {
            let ns = start_ns
                .unwrap_or(0)
                .checked_add_unsigned(iteration.checked_mul(step_ns.get())?)?;
            Some(match start_ns {
                Some(_) => scalar(ns.into(), &[("units", "nanoseconds since 1970-01-01")]),
                None => {
                    scalar(ns.into(), &[("units", "nanoseconds"), ("dtype", "timedelta64[ns]")])
                }
            })
        });
        self.coordinates.extend(self.member_coordinates(state));
        self.coordinates.extend(time.map(|time| ("time".into(), time)));
        if !self.is_taken("iteration", state) {
            self.coordinates.insert("iteration".into(), scalar(iteration.into(), &[]));
        }
        self
    }

    /// The labels that the Python client has recorded for each vector's members, if they are numbers.
    fn member_coordinates(&self, state: &Schema) -> Vec<(String, Coordinate)> {
        let text = self.attributes.get("stratus_members").and_then(Value::as_str);
        let lists = text.filter(|it| it.len() <= MAX_LABELS_BYTES).map(serde_json::from_str);
        let lists: Vec<Vec<Plain>> = lists.and_then(Result::ok).unwrap_or_default();
        let variables = state.variables();
        let coordinate = |labels: &Vec<Plain>| {
            let vector = variables.iter().find(|it| it.size == Some(labels.len()))?;
            let name = member_dimension(&variables, vector)?;
            let values: Vec<Number> =
                labels.iter().map(|it| it.0.as_number().cloned()).collect::<Option<_>>()?;
            let dtype = if values.iter().all(Number::is_i64) { Dtype::I8 } else { Dtype::F8 };
            let (dimensions, attributes) = (vec![name.clone()], Attributes::new());
            Some((name, Coordinate { dimensions, values, dtype, attributes }))
        };
        lists.iter().filter_map(coordinate).collect()
    }

    /// The shape of `coordinate` on a grid of `shape`, if its dimensions are the grid's.
    pub fn shape_of(&self, coordinate: &Coordinate, shape: &[u32]) -> Option<Vec<u32>> {
        let length = |name| Some(shape[self.dimensions.iter().position(|known| known == name)?]);
        coordinate.dimensions.iter().map(length).collect()
    }
}

/// The name of a vector's last dimension. Vectors of one size share it, so that their members line
/// up in arithmetic. `python/stratus/model/vectors.py` has the same rule.
pub(crate) fn member_dimension(all: &[Variable<'_>], variable: &Variable<'_>) -> Option<String> {
    let size = variable.size?;
    let is_only_size = all.iter().all(|other| other.size.is_none_or(|other| other == size));
    Some(if is_only_size { "member".into() } else { format!("member_{size}") })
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
