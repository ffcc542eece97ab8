//! The ledger alone, driven by entries that no leader wrote.

#![allow(clippy::unwrap_used)]

mod age;
mod calls;
mod checkpoints;
mod cluster;
mod feeds;
mod forks;
mod members;
