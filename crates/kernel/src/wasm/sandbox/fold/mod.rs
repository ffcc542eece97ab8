//! Combines the records of a trigger's log into totals, for the planes that the sweep has open.
//!
//! `collector` reads the log and turns each record into rows of transitions. `lanes` adds those to
//! the totals, with `exact_lanes` for exact sums. For an ordered model, `lists` keeps them instead.

mod collector;
mod error;
mod exact_lanes;
mod footprint;
mod lanes;
mod lists;
mod log;
mod vector;

pub(super) use collector::Collector;
pub(super) use error::{name_aggregate, name_observation};
pub(super) use lists::MAX_LIST_BYTES;
