//! What applying a command gives.

use serde::{Deserialize, Serialize};

use crate::{Ack, Index, Iteration, SimId};

/// What applying a command gave, or why it was refused.
pub type CommandResult = Result<Applied, Error>;

/// What a command that was accepted gave.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Applied {
    /// It was done.
    Done,
    /// A simulation.
    Simulation(SimId),
    /// A committed iteration.
    Iteration(Iteration),
    /// A batch is durable.
    Ack(Ack),
}

/// Why a request failed. Each message says what was wrong and what to do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The request makes no sense.
    #[error("{0}")]
    Invalid(String),
    /// There is no such simulation, commit or node.
    #[error("{0}")]
    NotFound(String),
    /// It contradicts what was done before.
    #[error("{0}")]
    Conflict(String),
    /// The commit is past its retention.
    #[error("{0}")]
    Expired(String),
    /// The simulation's model failed.
    #[error("{0}")]
    Failed(String),
    /// The simulation would not fit in the cluster.
    #[error("{0}")]
    TooLarge(String),
    /// This node has too much to do. Nothing was done; try again.
    #[error("{0}")]
    Busy(String),
    /// The cluster cannot do it now. It may yet take effect; try again, here or at another node.
    #[error("{0}")]
    Unavailable(String),
    /// The ledger cannot tell whether the call is a duplicate, and has not executed this attempt.
    #[error("the call's index is out of date; send it again with the next sequence and index {0}")]
    StaleCall(Index),
}

impl Error {
    /// Whether the client is to try again.
    pub fn is_transient(&self) -> bool {
        matches!(self, Error::Busy(_) | Error::Unavailable(_) | Error::StaleCall(_))
    }
}
