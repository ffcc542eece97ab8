//! The ledger alone, driven by entries that no leader wrote.

#![allow(clippy::unwrap_used)]

mod cluster;
mod feeds;
mod members;
