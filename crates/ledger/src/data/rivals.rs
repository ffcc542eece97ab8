//! Batches that may have the same rows under different ids.
//!
//! A client can look for such a batch before it sends its own, but another may be on its way. So a
//! batch names its rivals, and the entry that records it also checks that there is none.

use serde::{Deserialize, Serialize};

use crate::Simulation;

/// The batches beside which a new batch must not be recorded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rivals {
    /// The batch with this id.
    Id(String),
    /// The batches that are new to the sender, and whose ids begin alike.
    Prefix {
        /// How their ids begin.
        prefix: String,
        /// The sender has seen all batches with lower sequences.
        from_sequence: u64,
    },
}

impl Simulation {
    /// Whether one of `rivals` is among the batches that have not been sealed.
    pub fn has_recent(&self, rivals: &Rivals) -> bool {
        match rivals {
            Rivals::Id(id) => self.recent_batches.contains_key(id),
            Rivals::Prefix { prefix, from_sequence } => (self.recent_batches)
                .range(prefix.clone()..)
                .take_while(|(id, _)| id.starts_with(prefix))
                .any(|(_, ack)| ack.sequence >= *from_sequence),
        }
    }
}
