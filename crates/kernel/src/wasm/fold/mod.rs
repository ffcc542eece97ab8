//! Folds a trigger's log into totals, for the planes that the sweep has open.
//!
//! `collector` reads the log. Totals are kept in `lanes`, or for an ordered model in `lists`.
//! Where every field is a sum, `spreads`, `boxes` and `points` add whole records at a time.
//! `groups` and `runs` add the spreads of crowded cells, and all spreads of any other model,
//! whose boxes go to `mixed_boxes`.

mod boxes;
mod collector;
mod error;
mod groups;
mod lanes;
mod lists;
mod log;
mod mixed_boxes;
mod points;
mod row_buffer;
mod shard;
mod spreads;
mod statistics;
mod sums;
mod vectors;

pub(super) use collector::Collector;
pub(super) use error::name_observation;
pub(super) use lanes::MAX_PATCH_CELLS;
pub(super) use shard::{Shard, ShardWriter};
