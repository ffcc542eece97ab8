//! What format 10 recorded for its client, which guessed whether a script was running again.
//!
//! Nothing reads it. It is kept up to date because the checksums in a log of that format cover it.

use serde::{Deserialize, Serialize};

/// The fields that a simulation has only in format 10.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ScriptMarks {
    /// Set by [`Command::DeclareCycles`](crate::Command::DeclareCycles).
    pub has_cycles: bool,
    /// How often the retention has been set.
    pub retention_changes: u64,
    /// The sequence of the first batch that the simulation has not inherited.
    pub first_sequence: u64,
}
