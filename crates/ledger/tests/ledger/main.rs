//! Tests of the ledger alone, with entries that the tests construct.

#![allow(clippy::unwrap_used)]

mod age;
mod archive;
mod assignments;
mod calls;
mod checkpoints;
mod cluster;
mod feeds;
mod footprints;
mod forks;
mod members;
mod probes;
