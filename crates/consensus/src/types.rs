//! Names for voters, and the types that openraft is instantiated with.

use std::fmt;
use std::str::FromStr;
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use openraft::impls::leader_id_std;
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};

use crate::location::Location;

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Command,
        R = (),
        NodeId = VoterId,
        Node = Location,
        LeaderId = leader_id_std::LeaderId<u64, VoterId>,
);

pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Membership = openraft::Membership<VoterId, Location>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type Snapshot = alias::SnapshotOf<Types, Bytes>;

/// A voter's id, such as `3.1`: the term of the leader that added it, and a serial number. A term
/// has one leader, so ids are unique.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VoterId {
    pub(crate) term: u64,
    pub(crate) serial: u64,
}

impl VoterId {
    /// A vote for nobody raises a voter's term, and promises nothing.
    pub(crate) const NOBODY: Self = Self { term: 0, serial: 0 };
    pub(crate) const FOUNDER: Self = Self { term: 0, serial: 1 };
}

impl From<VoterId> for u128 {
    fn from(id: VoterId) -> u128 {
        u128::from(id.term) << 64 | u128::from(id.serial)
    }
}

impl fmt::Display for VoterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.term, self.serial)
    }
}

impl FromStr for VoterId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(term, serial): (&str, &str)| {
            Some(Self { term: term.parse().ok()?, serial: serial.parse().ok()? })
        };
        text.split_once('.').and_then(parse).ok_or("a voter's id is two numbers, such as 3.1")
    }
}

/// A cluster's id, drawn at random when the cluster is founded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ClusterId(pub [u8; 16]);

/// An incarnation's id, drawn at random when a disk is opened. A counter would repeat after the
/// disk was rolled back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BootId(pub [u8; 16]);

/// The first 64 bits of a random id, as an operator sees them.
pub(crate) fn short_id(id: [u8; 16]) -> String {
    format!("{:016x}", u128::from_le_bytes(id) as u64)
}

/// The cluster and the voter that a disk belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VoterIdentity {
    pub cluster: ClusterId,
    /// The voter id, or `None` after retirement. The identity is kept, so that a node with an old
    /// disk can learn from it that the membership has changed.
    pub voter: Option<VoterId>,
    /// The cluster's last log id when the voter id was assigned or retired.
    pub since: Option<LogId>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Command(pub Bytes);

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

impl fmt::Debug for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a broken invariant stops the node")
}
