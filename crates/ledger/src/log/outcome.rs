//! The results and errors of commands.

use serde::{Deserialize, Serialize};

use crate::users::charges::FAILURE_BYTES;
use crate::{Ack, Index, Iteration, SimId};

/// It leaves room for a simulation's failure, and for the advice that follows it.
const MAX_MESSAGE_BYTES: usize = FAILURE_BYTES as usize + 1024;

/// A command's result, or the reason why it was refused.
pub type CommandResult = Result<Applied, Error>;

/// The result of an accepted command.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Applied {
    /// The command succeeded.
    Done,
    /// A simulation.
    Simulation(SimId),
    /// An iteration.
    Iteration(Iteration),
    /// A batch is durable.
    Ack(Ack),
}

/// Why a request failed. Each message says what was wrong and what to do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The request is malformed or invalid.
    #[error("{0}")]
    Invalid(String),
    /// There is no such simulation, commit or node.
    #[error("{0}")]
    NotFound(String),
    /// The request conflicts with an earlier change.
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
    /// The cluster cannot serve the request now, though it may still take effect. Try again, at any
    /// node.
    #[error("{0}")]
    Unavailable(String),
    /// The ledger cannot tell whether the call is a duplicate, and has not executed this attempt.
    #[error("the call's index is out of date; send it again with the next sequence and index {0}")]
    StaleCall(Index),
    /// The token that asked for this has been revoked since it was checked.
    #[error("the token is unknown or revoked; ask an administrator for a new one")]
    Revoked,
    /// Some member has too little memory for this batch. Its rows may be sent as smaller batches.
    #[error("{0}")]
    BatchTooLarge(String),
    /// As [`Error::Busy`], for a batch whose rows this node would take as smaller batches.
    #[error(
        "runs leave this node no memory for so large a batch; try again, or send it as smaller \
         batches"
    )]
    CrowdedOut,
    /// The user has lost the right to do this since it was checked.
    #[error("{0}")]
    Forbidden(String),
}

impl Error {
    /// The words by which [`Error::lacks_room`] knows a refusal. Logs keep errors as a kind and a text.
    pub(crate) const DISKS_ARE_FULL: &str = "the disks are full";
    pub(crate) const POOL_IS_FULL: &str = "over their shared limit";

    /// The same error, with a message that is short enough for the ledger to keep as a call's
    /// outcome. A message can quote any amount of a request.
    pub fn shortened(mut self) -> Error {
        use Error::*;
        match &mut self {
            Invalid(message)
            | NotFound(message)
            | Conflict(message)
            | Expired(message)
            | Failed(message)
            | TooLarge(message)
            | BatchTooLarge(message)
            | Forbidden(message)
            | Busy(message)
            | Unavailable(message) => {
                message.truncate(message.floor_char_boundary(MAX_MESSAGE_BYTES));
                message.shrink_to_fit();
            }
            StaleCall(_) | Revoked | CrowdedOut => {}
        }
        self
    }

    /// Whether nothing was done for lack of room, which may come with an expiry or a machine.
    pub fn lacks_room(&self) -> bool {
        let Error::Unavailable(message) = self else { return false };
        [Self::DISKS_ARE_FULL, Self::POOL_IS_FULL].iter().any(|words| message.contains(words))
    }

    /// Whether the client is to try again.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Error::Busy(_) | Error::CrowdedOut | Error::Unavailable(_) | Error::StaleCall(_)
        )
    }
}
