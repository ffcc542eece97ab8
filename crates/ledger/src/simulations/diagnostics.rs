//! Which iterations a batch has diagnostics for.
//!
//! Diagnostics are never stored. They are computed from the batch and the commit before their
//! iteration, so they last as long as that iteration could be computed again.

use crate::{Ack, Error, Iteration, ParcelId, Simulation};

impl Simulation {
    /// Checks that a batch has diagnostics for the `wanted` iteration, by default its newest.
    /// Returns that iteration, and the batch's parcel.
    pub fn diagnosed(
        &self,
        ack: &Ack,
        wanted: Option<Iteration>,
    ) -> Result<(Iteration, ParcelId), Error> {
        let (name, newest) = (&self.name, self.committed.unwrap_or(0));
        if self.definition.model.diagnostics.0.is_empty() || ack.is_assignment {
            return Err(Error::Invalid(format!(
                "only observations have diagnostics, and only if the model of {name:?} declares some"
            )));
        }
        let (first, last) = (ack.first_iteration, self.definition.last_iteration(ack.cohort()));
        let iteration = wanted.unwrap_or(newest.min(last).max(first));
        if !(first..=last).contains(&iteration) {
            let end = if last == Iteration::MAX { "on".into() } else { format!("to {last}") };
            return Err(Error::Invalid(format!(
                "the batch takes part from iteration {first} {end}, and not in {iteration}"
            )));
        }
        if iteration > newest {
            return Err(Error::NotFound(format!(
                "iteration {iteration} of {name:?} is not committed; the newest is {newest}"
            )));
        }
        let parcel_refs = self.cohorts.get(&ack.cohort()).filter(|_| iteration > self.oldest());
        let holding =
            parcel_refs.into_iter().flatten().find(|it| it.sequences.contains(&Some(ack.sequence)));
        holding.map(|it| (iteration, it.parcel)).ok_or_else(|| {
            Error::Expired(format!(
                "the diagnostics of iteration {iteration} need the commit before it, and the oldest \
                 that {name:?} keeps is {}. Ask sooner, or choose a longer retention",
                self.oldest()
            ))
        })
    }
}
