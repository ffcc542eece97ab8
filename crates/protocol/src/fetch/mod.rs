//! Getting named values from the nodes that have them, and giving them to the nodes that ask.

mod doubts;
mod gather;
mod halo;
mod serve;
mod sources;

pub(crate) use doubts::Doubts;
pub(crate) use gather::{Gather, Purpose};
pub(crate) use serve::{await_value, cut, serve};
pub(crate) use sources::{Errand, call, fetch_all, fetch_one};
