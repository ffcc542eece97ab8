//! Tests of the ledger alone, with entries that the tests construct.

#![allow(clippy::unwrap_used)]

mod age;
mod calls;
mod checkpoints;
mod cluster;
mod disk_space;
mod feeds;
mod forks;
mod leases;
mod members;
mod quotas;
