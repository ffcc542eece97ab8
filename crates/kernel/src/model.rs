//! A compiled model: its declaration and its code.

use std::array::from_fn;
use std::fmt::Display;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratus_grid::{Margin, Schema};

/// The longest reach along one axis, in cells.
pub(crate) const MAX_REACH: u32 = 128;

/// How far a model reads and emits, in cells along each axis.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// From an observation's nearest cell to the cells that its trigger emits to.
    pub emit: Margin,
    /// From an observation's nearest cell to the cells that its trigger reads.
    pub read: Margin,
    /// From a cell to the cells that its aggregate reads.
    pub neighbours: Margin,
}

impl Reach {
    /// How far beyond a block its step reads the old state.
    pub fn halo(&self) -> Margin {
        from_fn(|axis| (self.emit[axis] + self.read[axis]).max(self.neighbours[axis]))
    }
}

/// An exact sum over an iteration's observations, recorded with its commit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Statistic {
    /// What the model calls it.
    pub name: String,
    /// Each value is rounded to a multiple of this.
    pub quantum: f64,
}

/// How the values that a cell receives for one field are combined.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Fold {
    /// Each is rounded to a multiple of this quantum, and the multiples are added as integers.
    Sum(f64),
    /// The least is kept.
    Min,
    /// The greatest is kept.
    Max,
    /// All are kept, in order of origin and then as emitted.
    Ordered,
}

/// One field of a transition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TransitionField {
    /// What the model calls it.
    pub name: String,
    /// How it is combined.
    pub fold: Fold,
}

/// The user's source lines, which failures cite.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// Each place where the module can fail, by the number that the module gives it.
    pub sites: Vec<String>,
    /// For each field of the state, the lines that assign to it.
    pub assignments: Vec<String>,
    /// How many leading axes the user's grid lacks.
    #[serde(default)]
    pub missing_axes: u8,
}

impl Source {
    /// Formats indices for the axes that the user's grid has, as in `(y=2, x=5)`.
    pub fn place(&self, numbers: [impl Display; 3]) -> String {
        let axes = ["z", "y", "x"].iter().zip(numbers).skip(self.missing_axes.min(2).into());
        format!("({})", Vec::from_iter(axes.map(|(axis, n)| format!("{axis}={n}"))).join(", "))
    }

    /// A site's source lines, to append to a message.
    pub fn cite(&self, site: u32) -> String {
        self.sites.get(site as usize).map_or_else(String::new, |lines| format!("\n{lines}"))
    }
}

/// A model, compiled.
///
/// Equality leaves out `source`, so that moving a file or adding a comment makes no new model. It
/// also leaves out the gauges, which change no bits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Model {
    /// A cell's fields.
    pub state: Schema,
    /// An observation's fields, of which the first three are z, y and x.
    pub observation: Schema,
    /// A transition's fields.
    pub transition: Vec<TransitionField>,
    /// How far it reads and emits.
    pub reach: Reach,
    /// The number of iterations that a batch takes part in; `None` for all that follow.
    pub lifetime: Option<u64>,
    /// Whether its fold depends on the order of transitions. If not, a block's observations can
    /// be divided among nodes.
    pub ordered: bool,
    /// The statistics that it emits, and then those of its [gauges](crate::Gauge).
    pub statistics: Vec<Statistic>,
    /// The WebAssembly module.
    #[serde(with = "base64_in_text")]
    pub module: Bytes,
    /// Where the module's code came from.
    #[serde(default)]
    pub source: Source,
}

impl PartialEq for Model {
    fn eq(&self, other: &Model) -> bool {
        let Model { state, observation, transition, reach, lifetime, ordered, .. } = self;
        (state, observation, transition) == (&other.state, &other.observation, &other.transition)
            && (*reach, *lifetime, *ordered) == (other.reach, other.lifetime, other.ordered)
            && self.emitted_statistics() == other.emitted_statistics()
            && self.module == other.module
    }
}

mod base64_in_text {
    use base64::prelude::{BASE64_STANDARD, Engine};
    use bytes::Bytes;
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

    pub fn serialize<S: Serializer>(bytes: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => BASE64_STANDARD.encode(bytes).serialize(serializer),
            false => bytes.serialize(serializer),
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
        if !deserializer.is_human_readable() {
            return Bytes::deserialize(deserializer);
        }
        let text = String::deserialize(deserializer)?;
        BASE64_STANDARD.decode(text).map(Bytes::from).map_err(D::Error::custom)
    }
}
