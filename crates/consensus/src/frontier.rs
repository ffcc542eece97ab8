//! The *frontier*: the newest entry that a node knows to be committed.
//!
//! The quorum rules tolerate one old disk. If a whole quorum is copied back, its disks agree with
//! each other, and only what was not copied back can show that they are old. So every node, voter
//! or not, keeps the frontier and passes it on, and no voter leads with a log that ends before it.
//!
//! The frontier only forbids. A rightful leader has every committed entry, so no safe election is
//! blocked. A frontier that is lost or late permits nothing that the quorum rules do not.

use std::fmt;
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};

use crate::types::{LogId, lock};

/// A committed entry. Later entries compare greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Frontier {
    /// The term of the leader that made the entry.
    pub term: u64,
    /// The entry's index in the log.
    pub index: u64,
    /// The state machine's [version](crate::StateMachine::version) after the entry.
    pub version: u64,
}

impl Frontier {
    pub(crate) fn at(entry: LogId, version: u64) -> Self {
        Self { term: entry.leader_id.term, index: entry.index, version }
    }

    pub(crate) fn entry(self) -> LogId {
        LogId::new(self.term.into(), self.index)
    }
}

impl fmt::Display for Frontier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "entry {} of term {}", self.index, self.term)
    }
}

/// The highest frontier that one node has learned. Clones share it.
///
/// Consensus raises it as entries are applied and reports arrive. The caller passes it to the nodes
/// that do not vote, and saves it apart from the log. It must never mix those of two clusters.
#[derive(Clone, Debug, Default)]
pub struct KnownFrontier(Arc<Mutex<Option<Frontier>>>);

impl KnownFrontier {
    /// The highest so far.
    pub fn get(&self) -> Option<Frontier> {
        *lock(&self.0)
    }

    /// Takes `frontier` if it is higher.
    pub fn raise(&self, frontier: Option<Frontier>) {
        let mut known = lock(&self.0);
        *known = frontier.max(*known);
    }

    /// The frontier, if a log that ends at `last` lacks it.
    pub(crate) fn beyond(&self, last: Option<LogId>) -> Option<Frontier> {
        self.get().filter(|frontier| Some(frontier.entry()) > last)
    }
}
