//! Combines the records of a trigger's log into totals, for the planes that the sweep has open.
//!
//! `collector` reads the log and turns each record into rows of transitions. `lanes` adds those to
//! the totals. For an ordered model, `lists` keeps them instead.

mod collector;
mod error;
mod footprint;
mod lanes;
mod lists;
mod log;
mod vector;

pub(super) use collector::Collector;
pub(super) use error::name_observation;
pub(super) use lanes::MAX_PATCH_CELLS;
