//! Tests of the ledger alone, with entries that the tests construct.

#![allow(clippy::unwrap_used)]

mod age;
mod any_order;
mod archive;
mod assignments;
mod calls;
mod checkpoints;
mod cluster;
mod disk_space;
mod feeds;
mod footprints;
mod forks;
mod leases;
mod leases_in_format_10;
mod members;
mod pool;
mod probes;
mod quotas;
mod racks;
mod room_out;
mod run_space;
mod seats;
mod taking_back;
mod verdicts;
