//! What a node does, with no socket, file, clock or thread: a [`Node`] takes [`Event`]s and
//! returns [`Effect`]s, so that a simulator can run the very code that a cluster runs.
//!
//! # The idea
//!
//! Every value has a name that is never reused, and is a pure function of other named values. A
//! block's state after iteration k depends only on the state around it after k-1 and on the
//! batches of k. So any node may compute or hold any block at any time, and whoever needs a value
//! asks for it by name. A question about a value that is not computed yet waits until it is.
//! Halos, copies, takeovers, migration, repair and reads are all these same questions.
//!
//! # The parts
//!
//! | module | what it does |
//! |---|---|
//! | [`ledger`] | what the cluster has agreed on; every node keeps a replica |
//! | `coordinator` | on the leader: commits, opens, plans, and decides who is late |
//! | `member` | follows the leader, joins, reports, repairs and leaves |
//! | `client` | takes in batches and initial states, and reads commits |
//! | `worker` | takes the steps and holds the copies that the ledger gives this node |
//! | `archive` | seals batch ids and old commits into `files`, merges them, and reads them |
//! | `recompute` | computes a few cells of a commit again, from their dependency cone |
//! | `fetch` | asks other nodes for values, and answers them |
//! | `shelf` | the values that this node holds, on disk and in memory |
//! | `runtime` | lets all of these be written as `async` functions over events and effects |

mod archive;
mod attribution;
mod client;
mod context;
mod coordinator;
mod event;
mod fetch;
mod files;
pub mod inspect;
mod member;
mod message;
mod meter;
mod node;
mod questions;
mod recompute;
mod request;
mod runtime;
mod shelf;
mod status;
mod worker;

pub use attribution::working_for;
pub use event::{
    Account, Config, DiskError, Effect, Event, Found, Job, Lane, LinkError, Loader, Op, Output,
    Priority, Quit, Record, Ticket, Time,
};
pub use node::Node;
pub use request::{Page, Request, Response};
pub use shelf::MAX_LABEL_BYTES;
pub use status::{Activity, BlockStatus, Counters, Holdup, NodeStatus, Progress, Status};
pub use stratus_ledger as ledger;
pub use stratus_ledger::{
    ArchiveConfig, BlockId, DiskId, Error, FileId, Incarnation, Index, Iteration, Ledger, Log,
    Name, ParcelId, Reader, RunId, SimId, StateId, Term,
};
pub use stratus_planner::NodeId;
