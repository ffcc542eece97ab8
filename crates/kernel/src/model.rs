//! A compiled model: its declaration and its code.

use std::array::from_fn;
use std::fmt::Display;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratus_grid::{Dtype, Field, Grid, Margin, Origin, Region, RowFormat, Schema};

use crate::{Stages, Statistic, exact};

/// The longest reach along one axis, in cells.
pub(crate) const MAX_REACH: u32 = 128;
/// A trigger may emit further along y and x, since that widens no table of a module's frame.
pub(crate) const MAX_EMIT_REACH: Margin = [MAX_REACH, 512, 512];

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

/// A batch's own limit on how far its triggers emit, in cells along each axis.
pub type BatchReach = [u8; 3];

/// A kind of observation. A row's field `kind` has its position among the model's kinds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kind {
    /// What tables call it.
    pub name: String,
    /// How far its triggers emit.
    pub reach: Margin,
}

impl Model {
    /// The layout of its observations on `grid`.
    pub fn row_format(&self, grid: Grid) -> RowFormat {
        RowFormat::new(grid, &self.observation).taking_outside(self.takes_outside)
    }

    /// The reach of the trigger and the aggregate, without any stages or substeps.
    pub fn own_reach(&self) -> Reach {
        self.stages.as_ref().map_or(self.reach, |stages| stages.reach)
    }

    /// How far beyond the grid's edges a new observation may lie.
    pub fn outside(&self) -> Margin {
        if self.takes_outside { self.own_reach().emit } else { [0; 3] }
    }

    /// Where a row has the number of its kind, if the model has that field.
    pub(crate) fn kind_offset(&self) -> Option<usize> {
        let mut fields = self.observation.offsets();
        let (_, offset) = fields.find(|(it, _)| it.name == "kind" && it.dtype == Dtype::I4)?;
        Some(Origin::BYTES + offset)
    }

    /// The least memory that the sandbox needs for a step of `region`: a ring of planes of the old
    /// state, and another of totals. Any step may need the sandbox. A sweep computes each cell of a
    /// periodic axis at most once, and has the reach `sweep` beyond those.
    pub fn min_workspace_bytes(&self, grid: &Grid, region: &Region, sweep: Reach) -> u64 {
        let (Reach { emit, read, neighbours }, halo) = (self.reach, self.reach.halo());
        let [planes, rows, columns] = from_fn(|axis| {
            let (low, high) = (region.low[axis], region.high[axis]);
            let rest = grid.shape()[axis] - (high - low);
            let margins = match grid.periodic()[axis] {
                true => (2 * halo[axis]).min(rest + 2 * sweep.halo()[axis]),
                false => halo[axis].min(low) + halo[axis].min(grid.shape()[axis] - high),
            };
            u64::from(high - low) + u64::from(margins)
        });
        let behind = read[0].max(emit[0] + neighbours[0]);
        let ahead = read[0].max(neighbours[0].saturating_sub(emit[0]));
        let state_cells = planes.min(u64::from(behind + 1 + ahead)) * rows * columns;
        let [nz, ny, nx] = region.extent().map(u64::from);
        let lanes = if self.ordered { 0 } else { self.transition.len() as u64 };
        let totals = nz.min(u64::from(2 * emit[0] + 1)) * ny * nx * lanes;
        state_cells * self.state.bytes() as u64 + totals * size_of::<i64>() as u64
    }
}

impl Reach {
    /// How far beyond a block its step reads the old state.
    pub fn halo(&self) -> Margin {
        from_fn(|axis| (self.emit[axis] + self.read[axis]).max(self.neighbours[axis]))
    }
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
    /// They are added with no rounding, and the sum is rounded once.
    Exact,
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
    /// For each variable of the state, the lines that assign to it.
    pub assignments: Vec<String>,
    /// How many leading axes the user's grid lacks.
    #[serde(default)]
    pub missing_axes: u8,
    /// Each stage, and then the trigger and the aggregate. A model of an earlier release has none.
    /// Binary formats leave them out, so the module's file keeps them apart.
    #[serde(default, with = "only_in_text")]
    pub functions: Vec<Function>,
}

/// One of the user's functions, for a [`Profile`](crate::Profile).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Function {
    /// What the user calls it.
    pub name: String,
    /// The lines that can keep it off the fast path, each with a note.
    pub slow_lines: Vec<String>,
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
/// Equality leaves out `source`, so that moving a file or adding a comment makes no new model.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Model {
    /// A cell's fields.
    pub state: Schema,
    /// An observation's fields, of which the first three are z, y and x.
    pub observation: Schema,
    /// A transition's fields.
    pub transition: Vec<TransitionField>,
    /// How far a whole iteration reads and emits.
    pub reach: Reach,
    /// The number of iterations that a batch takes part in; `None` for all that follow.
    pub lifetime: Option<u64>,
    /// Whether its fold depends on the order of transitions. If not, a block's observations can
    /// be divided among nodes.
    pub ordered: bool,
    /// The statistics that it emits.
    pub statistics: Vec<Statistic>,
    /// Whether its functions read the statistics of the iteration before. If so, no step can begin
    /// until that iteration is committed.
    #[serde(default)]
    pub reads_statistics: bool,
    /// What its trigger can say of each observation.
    #[serde(default)]
    pub diagnostics: Schema,
    /// Whether an observation may lie beyond an edge of the grid.
    #[serde(default)]
    pub takes_outside: bool,
    /// Its kinds of observation, if it names any.
    #[serde(default)]
    pub kinds: Vec<Kind>,
    /// How it divides an iteration, if it does.
    #[serde(default)]
    pub stages: Option<Stages>,
    /// The key of its random numbers. A fork may change this without another module.
    #[serde(default)]
    pub seed: u64,
    /// The version of the kernel interface that its client compiled it for, or 0 if none was stated.
    /// A client needs this to recognise the model. Nodes go by the module's own word.
    #[serde(default)]
    pub interface: u32,
    /// The WebAssembly module.
    #[serde(with = "base64_in_text")]
    pub module: Bytes,
    /// Where the module's code came from.
    #[serde(default)]
    pub source: Source,
}

impl Model {
    /// Each statistic, with its place among the words that a step or a commit records. Words are
    /// [combined](crate::add_words) one by one.
    pub fn statistic_places(&self) -> impl Iterator<Item = (&Statistic, Range<usize>)> {
        self.statistics.iter().scan(0, |end, statistic| {
            let start = *end;
            *end += if statistic.is_exact() { exact::WORDS } else { 1 };
            Some((statistic, start..*end))
        })
    }

    /// The number of those words.
    pub fn statistic_words(&self) -> usize {
        self.statistic_places().last().map_or(0, |(_, place)| place.end)
    }

    /// The message of the iteration's failure, if an exact statistic is too large for a float.
    pub fn statistic_overflow(&self, words: &[i128]) -> Option<String> {
        let overflows =
            |place| words.get(place).is_some_and(|it| exact::round(0, it).is_infinite());
        let mut exact = self.statistic_places().filter(|(it, _)| it.is_exact());
        let (statistic, _) = exact.find(|(_, place)| overflows(place.clone()))?;
        Some(format!("the statistic `{}` overflowed", statistic.name))
    }

    /// The value of each statistic, given what a commit records. A commit of storage format 9 may
    /// have one that overflowed, which is the largest float.
    pub fn statistic_values(&self, words: &[i128]) -> Vec<f64> {
        let value = |(statistic, place): (&Statistic, Range<usize>)| {
            words.get(place).map(|words| match statistic.is_exact() {
                true => exact::round(0, words).clamp(f64::MIN, f64::MAX),
                false if statistic.is_extreme() => statistic.extreme(words[0]),
                false => words[0] as f64 * statistic.quantum,
            })
        };
        self.statistic_places().map_while(value).collect()
    }

    /// The size of one observation's diagnosis: its origin, its diagnostics, and for each of those
    /// a byte that is 1 if the trigger gave it.
    pub fn diagnosis_bytes(&self) -> usize {
        Origin::BYTES + self.diagnostics.bytes() + self.diagnostics.0.len()
    }

    /// The transition as a record of f64, which shows its vectors.
    pub(crate) fn transition_schema(&self) -> Schema {
        let field = |it: &TransitionField| Field::new(it.name.clone(), Dtype::F8);
        Schema(self.transition.iter().map(field).collect())
    }
}

impl PartialEq for Model {
    fn eq(&self, other: &Model) -> bool {
        let Model { state, observation, transition, reach, lifetime, ordered, .. } = self;
        (state, observation, transition) == (&other.state, &other.observation, &other.transition)
            && (*reach, *lifetime, *ordered) == (other.reach, other.lifetime, other.ordered)
            && (&self.statistics, &self.module) == (&other.statistics, &other.module)
            && (self.reads_statistics, self.seed) == (other.reads_statistics, other.seed)
            && (&self.diagnostics, &self.stages) == (&other.diagnostics, &other.stages)
            && (self.takes_outside, &self.kinds) == (other.takes_outside, &other.kinds)
    }
}

mod only_in_text {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<T: Serialize, S: Serializer>(
        value: &T,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            value.serialize(serializer)
        } else {
            serializer.serialize_unit()
        }
    }

    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        match deserializer.is_human_readable() {
            true => T::deserialize(deserializer),
            false => <()>::deserialize(deserializer).map(|()| T::default()),
        }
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
