//! Forks whose model has other fields than their parent's.
//!
//! A fork with other fields of the state cannot share its parent's blocks. It begins as a simulation
//! that is loading, with its parent's batches, and nodes fill each piece from the parent's commit.

use std::sync::Arc;

use stratus_grid::Schema;
use stratus_kernel::Model;

use crate::{Error, Fields, Probe, Simulation};

/// An error unless each field that both models have can keep its values.
pub(crate) fn check_kept_fields(old: &Model, new: &Model) -> Result<(), Error> {
    let others = old.state.variables();
    for own in new.state.variables() {
        let Some(other) = others.iter().find(|it| it.name == own.name) else { continue };
        let may_be_missing = |of: &Model, at| of.state.field_at(at).may_be_missing;
        if (own.dtype, own.size) != (other.dtype, other.size)
            || may_be_missing(old, other.bytes.start) && !may_be_missing(new, own.bytes.start)
        {
            return Err(Error::Invalid(format!(
                "a fork may add or drop a field, but cannot change the type of {:?}; give the new \
                 field another name",
                own.name
            )));
        }
    }
    Ok(())
}

/// A probe's fields in cells of `new`, if it has them all. Readings follow the order of the fields, so
/// another order is an error.
fn moved(fields: &Fields, old: &Schema, new: &Schema) -> Result<Option<Fields>, Error> {
    let kept =
        fields.values(old).map(|(field, _)| new.offsets().find(|(it, _)| it.name == field.name));
    let Some(kept) = kept.collect::<Option<Vec<_>>>() else { return Ok(None) };
    let mut ranges = Vec::<std::ops::Range<usize>>::new();
    for (field, start) in kept {
        match ranges.last_mut() {
            Some(last) if last.end == start => last.end += field.dtype.bytes(),
            Some(last) if last.end > start => {
                return Err(Error::Invalid(format!(
                    "a probe records {:?} after other fields, so the fork must declare them in its \
                     parent's order",
                    field.name
                )));
            }
            _ => ranges.push(start..start + field.dtype.bytes()),
        }
    }
    Ok(Some(Fields(ranges)))
}

impl Simulation {
    /// An error if this new fork has taken inputs that its own fields cannot read.
    pub(crate) fn check_inherited_layouts(&self, parent: &Simulation) -> Result<(), Error> {
        let (old, new) = (&parent.definition.model, &self.definition.model);
        let refusal = |what: &str, inputs: &str| {
            Err(Error::Invalid(format!(
                "the fork has other fields of {what} than its parent, so it cannot take its parent's \
                 {inputs}; leave those out with `without`, and send them again"
            )))
        };
        match () {
            () if old.observation != new.observation && !self.cohorts.is_empty() => {
                refusal("an observation", "live batches")
            }
            () if old.state != new.state && !self.assignments.is_empty() => {
                refusal("the state", "later assignments")
            }
            () => Ok(()),
        }
    }

    /// Points the inherited probes at this fork's own cells. One that loses a field is dropped.
    pub(crate) fn move_probes(&mut self, parent: &Simulation) -> Result<(), Error> {
        let (old, new) = (&parent.definition.model.state, self.definition.clone());
        for recorder in std::mem::take(&mut self.recorders) {
            if let Some(fields) = moved(&recorder.probe.fields, old, &new.model.state)? {
                let probe = Probe { fields, ..Arc::unwrap_or_clone(recorder.probe) };
                self.restore_probe(probe, recorder.first)?;
            }
        }
        Ok(())
    }
}
