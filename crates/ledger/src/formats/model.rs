//! The layout of a model before format 9, for `#[serde(with)]`.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use stratus_grid::{Dtype, Field, Schema};
use stratus_kernel::{Model, Reach, Source, Statistic, TransitionField};

use super::Format;

#[derive(Serialize, Deserialize)]
struct OldModel {
    state: Vec<(String, Dtype)>,
    observation: Vec<(String, Dtype)>,
    transition: Vec<TransitionField>,
    reach: Reach,
    lifetime: Option<u64>,
    ordered: bool,
    statistics: Vec<Statistic>,
    module: Bytes,
    source: Source,
}

impl From<Model> for OldModel {
    fn from(model: Model) -> OldModel {
        let fields = |of: Schema| of.0.into_iter().map(|it| (it.name, it.dtype)).collect();
        OldModel {
            state: fields(model.state),
            observation: fields(model.observation),
            transition: model.transition,
            reach: model.reach,
            lifetime: model.lifetime,
            ordered: model.ordered,
            statistics: model.statistics,
            module: model.module,
            source: model.source,
        }
    }
}

impl From<OldModel> for Model {
    fn from(old: OldModel) -> Model {
        let field = |(name, dtype): (String, Dtype)| Field::new(name, dtype);
        Model {
            state: Schema(old.state.into_iter().map(field).collect()),
            observation: Schema(old.observation.into_iter().map(field).collect()),
            transition: old.transition,
            reach: old.reach,
            lifetime: old.lifetime,
            ordered: old.ordered,
            statistics: old.statistics,
            reads_statistics: false,
            takes_outside: false,
            kinds: Vec::new(),
            interface: 2,
            diagnostics: Schema::default(),
            stages: None,
            seed: 0,
            module: old.module,
            source: old.source,
        }
    }
}

pub(crate) fn serialize<S: Serializer>(model: &Model, to: S) -> Result<S::Ok, S::Error> {
    match Format::in_use() {
        Format::V6 | Format::V7 => OldModel::from(model.clone()).serialize(to),
        Format::V9 | Format::V10 | Format::V11 | Format::V12 => model.serialize(to),
    }
}

pub(crate) fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Model, D::Error> {
    match Format::in_use() {
        Format::V6 | Format::V7 => OldModel::deserialize(from).map(Model::from),
        Format::V9 | Format::V10 | Format::V11 | Format::V12 => Model::deserialize(from),
    }
}
