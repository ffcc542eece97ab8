//! The resources that quotas limit.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// A resource that quotas limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    /// Simulations, including forks.
    Simulations,
    /// The size of definitions and of lists of batches, which every node keeps in memory.
    LedgerBytes,
    /// The disk that is reserved for states, retained commits, tags and batches.
    DiskBytes,
    /// The highest priority that the user may give a simulation.
    Priority,
    /// Requests a second at one node.
    RequestsPerS,
}

/// The limits that an administrator has set for one user, or for [`EVERYONE`].
pub type Limits = BTreeMap<Resource, u64>;

impl Resource {
    /// The resources that the ledger counts, for the whole cluster.
    pub const COUNTED: [Resource; 3] = [Self::Simulations, Self::LedgerBytes, Self::DiskBytes];

    /// The name of this resource's limit.
    pub fn name(self) -> &'static str {
        match self {
            Resource::Simulations => "simulations",
            Resource::LedgerBytes => "ledger_bytes",
            Resource::DiskBytes => "disk_bytes",
            Resource::Priority => "priority",
            Resource::RequestsPerS => "requests_per_s",
        }
    }

    /// The error message for a `user` who would hold `wanted` of this resource.
    pub fn over_limit(self, user: &str, wanted: u64, limit: u64) -> String {
        let (name, advice) = (self.name(), self.advice());
        format!(
            "this would bring {user}'s `{name}` to {wanted}, over the limit of {limit}; {advice}, \
             or ask an administrator to raise the limit with `stratus token limits`"
        )
    }

    pub(super) fn advice(self) -> &'static str {
        match self {
            Resource::Simulations => "delete a simulation",
            Resource::LedgerBytes | Resource::DiskBytes => {
                "delete a simulation or a tag, or use a shorter retention"
            }
            Resource::Priority => "use a lower priority",
            Resource::RequestsPerS => "send fewer requests",
        }
    }
}
