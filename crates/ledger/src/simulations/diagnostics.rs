//! Which iterations a batch or a table has diagnostics for.
//!
//! Diagnostics are never stored. They are computed from the batch and the commit before their
//! iteration, so they last as long as that iteration could be computed again.

use bytes::Bytes;
use serde::Deserialize;

use crate::{Ack, Definition, Error, Iteration, Ledger, ParcelId, Simulation};

/// The observations whose diagnostics are wanted.
#[derive(Clone, Debug)]
pub enum Diagnosed {
    /// The batch to which the simulation gave this acknowledgment.
    Batch(Ack),
    /// Packed fields, which take part in no iteration.
    Table(Bytes),
}

impl Diagnosed {
    /// The number of rows, with those that were dropped.
    pub fn rows(&self, definition: &Definition) -> usize {
        match self {
            Diagnosed::Batch(ack) => (ack.rows + ack.dropped) as usize,
            Diagnosed::Table(fields) => fields.len() / definition.row_format().field_bytes(),
        }
    }
}

/// Which state of an iteration the trigger sees.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    /// What the iteration read: the commit before it, with its assignments.
    #[default]
    Background,
    /// The iteration's own commit.
    Analysis,
}

impl Side {
    /// The commit that is read.
    pub fn commit(self, iteration: Iteration) -> Iteration {
        iteration - u64::from(self == Side::Background)
    }
}

impl Ledger {
    /// Whichever of `sim` and its predecessors committed the iteration that is to be diagnosed.
    pub fn diagnoser<'a>(
        &'a self,
        sim: &'a Simulation,
        of: &Diagnosed,
        wanted: Option<Iteration>,
    ) -> &'a Simulation {
        let iteration = wanted.unwrap_or(match of {
            Diagnosed::Batch(ack) => sim.last_iteration_with(*ack).max(ack.first_iteration),
            Diagnosed::Table(_) => Iteration::MAX,
        });
        let mut earlier = sim.succession.predecessors.iter().map(|id| &self.simulations[id]);
        earlier.find(|it| it.committed >= Some(iteration)).unwrap_or(sim)
    }
}

impl Simulation {
    fn last_iteration_with(&self, ack: Ack) -> Iteration {
        self.definition.last_iteration(self.succession.set_aside.apply(ack).cohort())
    }

    /// Checks that there are diagnostics for the `wanted` iteration, by default the newest that has
    /// them. Returns that iteration, and the parcel if they are a batch's.
    pub fn diagnosed(
        &self,
        of: &Diagnosed,
        wanted: Option<Iteration>,
        on: Side,
    ) -> Result<(Iteration, Option<ParcelId>), Error> {
        let (name, newest) = (&self.name, self.committed.unwrap_or(0));
        let ack = if let Diagnosed::Batch(ack) = of { Some(ack) } else { None };
        if self.definition.model.diagnostics.0.is_empty() || ack.is_some_and(|it| it.is_assignment)
        {
            return Err(Error::Invalid(format!(
                "only observations have diagnostics, and only if the model of {name:?} declares some"
            )));
        }
        let (first, last) = match ack {
            Some(ack) => (ack.first_iteration, self.last_iteration_with(*ack)),
            None => (u64::from(on == Side::Background), Iteration::MAX),
        };
        let iteration = wanted.unwrap_or(newest.min(last).max(first));
        if !(first..=last).contains(&iteration) {
            let end = if last == Iteration::MAX { "on".into() } else { format!("to {last}") };
            let what = if ack.is_some() { "the batch takes part" } else { "there is a background" };
            return Err(Error::Invalid(format!(
                "{what} from iteration {first} {end}, and not in {iteration}"
            )));
        }
        if iteration > newest {
            return Err(Error::NotFound(format!(
                "iteration {iteration} of {name:?} is not committed; the newest is {newest}"
            )));
        }
        let expired = || {
            Error::Expired(format!(
                "the diagnostics of iteration {iteration} need the commit before it, and the oldest \
                 that {name:?} keeps is {}. Ask sooner, or choose a longer retention",
                self.oldest()
            ))
        };
        // A table on a commit needs no input of any iteration, so a tagged commit will do.
        let is_kept = match (ack, on) {
            (None, Side::Analysis) => {
                iteration >= self.oldest() || !self.definition.model.reads_statistics
            }
            _ => iteration > self.oldest(),
        };
        is_kept.then_some(()).ok_or_else(expired)?;
        let Some(ack) = ack else { return Ok((iteration, None)) };
        let mut parcel_refs = self.cohorts.get(&ack.cohort()).into_iter().flatten();
        let holding = parcel_refs.find(|it| it.sequences.contains(&Some(ack.sequence)));
        holding.map(|it| (iteration, Some(it.parcel))).ok_or_else(expired)
    }
}
