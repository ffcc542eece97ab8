//! Clusters driven by hand. The checkers run throughout, so every commit and read is also compared
//! with the reference and with the disks.

#![allow(clippy::unwrap_used)]

mod age;
mod archive;
mod arrivals;
mod assignments;
mod broken_chains;
mod chains;
mod codings;
mod cones;
mod copies;
mod costly_moves;
mod departures;
mod differences;
mod eviction;
mod failures;
mod faults;
mod forks;
mod large;
mod lease_room;
mod leases;
mod loading;
mod lsm;
mod memory;
mod partitions;
mod prefetching;
mod probes;
mod quick_runs;
mod racks;
mod relays;
mod requesters;
mod rescue;
mod responses;
mod restarts;
mod room;
mod scene;
mod set_aside;
mod sharing;
mod slack;
mod slow_links;
mod spans;
mod starting;
mod statistics;
mod stopping;
mod stragglers;
mod sweeps;
mod takeovers;
mod timings;
mod traffic;
mod twins;
mod unaided;
mod unreadable;
mod voters;
mod wrong_bits;
mod wrong_halos;
