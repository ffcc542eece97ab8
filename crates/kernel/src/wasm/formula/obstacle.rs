//! Why a model cannot take the fast path.

use serde::Serialize;

/// The part of a model that an [`Obstacle`] is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Part {
    /// The arguments of `Model`, or the machine that runs the model.
    Declaration,
    /// The trigger.
    Trigger,
    /// The aggregate.
    Aggregate,
}

/// The first thing found that keeps a model off the fast path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Obstacle {
    /// Where it is.
    pub part: Part,
    /// Continues a sentence that starts with "the model", "the trigger" or "the aggregate".
    pub reason: String,
}

impl Part {
    pub(crate) fn obstacle(self, reason: impl Into<String>) -> Obstacle {
        Obstacle { part: self, reason: reason.into() }
    }
}
