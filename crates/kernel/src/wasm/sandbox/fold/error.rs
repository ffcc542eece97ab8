//! Why transitions were not folded, and how to tell the user.

use stratus_grid::{Origin, Region};

use crate::{Failure, Model};

pub(super) const MAX_TOTALS_BYTES: usize = 2 << 30;

/// Why a record was not folded.
#[derive(Debug)]
pub(super) enum FoldError {
    /// This field's value is not finite, or is too large to count in its quanta.
    Value(usize, f64),
    /// Likewise, for a statistic.
    Statistic(usize, f64),
    /// The compiler never writes such a record.
    Malformed,
    OutOfMemory,
    /// The step may not have more memory, or was cancelled.
    Refused(Box<Failure>),
}

impl FoldError {
    /// `culprit` names the call that made the record.
    #[cold]
    pub fn explain(self, model: &Model, culprit: &str, site: u32) -> Failure {
        let (name, value) = match self {
            FoldError::Value(field, value) => (&model.transition[field].name, value),
            FoldError::Statistic(index, value) => (&model.statistics[index].name, value),
            FoldError::Malformed => return malformed(),
            FoldError::OutOfMemory => return too_many_totals(),
            FoldError::Refused(failure) => return *failure,
        };
        let why = match value.is_finite() {
            true => "overflows its sum. Give that `Sum` a larger quantum",
            false => "is not finite",
        };
        Failure::certain(format!(
            "{culprit} emitted {name}={value:e}, which {why}{}",
            model.source.cite(site)
        ))
    }
}

pub(in crate::wasm) fn name_observation(origin: Origin) -> String {
    format!("the observation in row {} of batch {}", origin.row(), origin.sequence())
}

/// A module may report any `index` within the patch, so it is clamped.
pub(in crate::wasm) fn name_aggregate(model: &Model, patch: &Region, index: usize) -> String {
    let (index, width) = (index.min(patch.volume() - 1) as u32, patch.extent()[2]);
    let [z, y, x] = patch.low;
    let place = model.source.place([z, y + index / width, x + index % width]);
    format!("the aggregate of cell {place}")
}

pub(super) fn malformed() -> Failure {
    Failure::certain("the model wrote a malformed transition")
}

pub(super) fn too_many_totals() -> Failure {
    Failure::uncertain(format!(
        "the model ran out of memory: a few planes of one block's transitions take over {} GiB",
        MAX_TOTALS_BYTES >> 30
    ))
}
