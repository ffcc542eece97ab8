//! Why work on the archive has failed. Only damage says anything about a file.

use stratus_protocol::Error;

use crate::Result;

/// An error of the archive, or of the cluster.
#[derive(Clone, Debug)]
pub enum Fault {
    /// A file is missing, or was read and is wrong. What can be had in another way may be skipped.
    Damaged(String),
    /// The store has refused a request. Unlike an outage, that lasts until someone acts.
    Refused(String),
    /// The store is away, or the cluster gave this error.
    Other(Error),
}

impl Fault {
    /// A fault that may pass by itself.
    pub(crate) fn passing(why: impl Into<String>) -> Fault {
        Fault::Other(Error::Unavailable(why.into()))
    }

    pub(crate) fn is_transient(&self) -> bool {
        matches!(self, Fault::Other(error) if error.is_transient())
    }
}

/// Takes a damaged file for a missing one.
pub(crate) fn unless_damaged<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(Fault::Damaged(_)) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// What `read` gives of copy 0, or if that is damaged, of copy 1. An error names the first damage.
pub(crate) async fn either_copy<T, F: Future<Output = Result<T>>>(
    read: impl Fn(usize) -> F,
) -> Result<T> {
    match read(0).await {
        Err(damage @ Fault::Damaged(_)) => unless_damaged(read(1).await)?.ok_or(damage),
        outcome => outcome,
    }
}

impl From<Error> for Fault {
    fn from(error: Error) -> Fault {
        Fault::Other(error)
    }
}

impl From<Fault> for Error {
    fn from(fault: Fault) -> Error {
        match fault {
            Fault::Damaged(why) | Fault::Refused(why) => Error::Invalid(why),
            Fault::Other(error) => error,
        }
    }
}

impl std::fmt::Display for Fault {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        Error::from(self.clone()).fmt(f)
    }
}
