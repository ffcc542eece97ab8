//! Whole clusters in one thread, with faults, the same way for the same seed.
//!
//! The nodes are the real [`stratus_protocol::Node`]s, on real stores. What is simulated is the
//! world around them: disks, processors, clocks, the network, and the log as its contract gives it.
//! Clients keep the cluster busy while a nemesis strikes it. Checkers that share no logic with the
//! nodes compare every commit with a whole-grid reference and with the bytes that the disks have
//! flushed, and every reply with what was true. Each run ends by healing and requiring progress.
//!
//! ```
//! stratus_simulator::simulate(/* seed */ 1, /* tracing */ false).expect("every promise is kept");
//! ```
//!
//! A [`World`] can also be driven by hand, under the same checkers: see `tests/scenarios`. Set
//! `STRATUS_TRACE` to have one print all that happens.

mod archive;
mod assignments;
mod bad_batches;
mod broken;
mod broken_chains;
mod cancels;
mod check;
mod client;
mod clock;
mod consensus;
mod disk;
mod faults;
mod flips;
mod forks;
mod host;
mod ids;
mod kernel;
mod late_requests;
mod link_meters;
pub mod model;
mod nemesis;
mod network;
mod old_chains;
mod processor;
mod racks;
mod reliefs;
mod rescue;
mod restore;
mod run;
mod sweep;
mod workload;
mod world;
mod wrong_bits;

pub use assignments::Assigned;
pub use broken::Broken;
pub use client::Reply;
pub use flips::Flipped;
pub use host::Slowness;
pub use ids::HostId;
pub use network::Loss;
pub use racks::{Racks, WITNESS_MACHINE};
pub use run::{Report, Violation, simulate};
pub use sweep::{Sweep, sweep};
pub use world::World;
