//! A model as storage formats 6 to 8 lay it out.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratus_grid::{Dtype, Field, Schema};

use crate::{Model, Reach, Source, Statistic, TransitionField};

/// A stored model of format 8 or earlier. It converts to a [`Model`] and back with no loss.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OldModel {
    state: Vec<(String, Dtype)>,
    observation: Vec<(String, Dtype)>,
    transition: Vec<TransitionField>,
    reach: Reach,
    lifetime: Option<u64>,
    ordered: bool,
    /// Those that the module emits, and then the retired ones, whose names have a colon.
    statistics: Vec<Statistic>,
    module: Bytes,
    source: Source,
}

impl From<OldModel> for Model {
    fn from(mut old: OldModel) -> Model {
        let schema = |fields: Vec<(String, Dtype)>| {
            Schema(fields.into_iter().map(|(name, dtype)| Field::new(name, dtype)).collect())
        };
        let emitted = old.statistics.iter().take_while(|it| !it.name.contains(':')).count();
        Model {
            state: schema(old.state),
            observation: schema(old.observation),
            transition: old.transition,
            reach: old.reach,
            lifetime: old.lifetime,
            ordered: old.ordered,
            retired_statistics: old.statistics.split_off(emitted),
            statistics: old.statistics,
            reads_statistics: false,
            diagnostics: Schema::default(),
            stages: None,
            seed: 0,
            module: old.module,
            source: old.source,
        }
    }
}

impl From<&Model> for OldModel {
    fn from(model: &Model) -> OldModel {
        let fields =
            |schema: &Schema| schema.0.iter().map(|it| (it.name.clone(), it.dtype)).collect();
        OldModel {
            state: fields(&model.state),
            observation: fields(&model.observation),
            transition: model.transition.clone(),
            reach: model.reach,
            lifetime: model.lifetime,
            ordered: model.ordered,
            statistics: [&model.statistics[..], &model.retired_statistics].concat(),
            module: model.module.clone(),
            source: model.source.clone(),
        }
    }
}
