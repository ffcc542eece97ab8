//! What a node's part in consensus is, for people.

use std::fmt;

/// A node's part in consensus. Its `Display` says what is wrong, if anything, and what to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    /// Not a voter.
    Idle,
    /// Not a voter, because its file failed a checksum. A leader may recruit it afresh.
    Damaged(String),
    /// Its disk is failing. It tries again by itself.
    Failing(String),
    /// Restarted or newly recruited, and not yet caught up by a leader.
    Abstaining,
    /// It knows no leader, and too few voters answer to elect one safely.
    Waiting(String),
    /// More disks are lost or old than the cluster survives.
    Refusing(String),
    /// A voter in good standing.
    Following,
    /// The leader.
    Leading,
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Idle => f.write_str("not a voter"),
            Self::Damaged(why) => write!(f, "not a voter, since its log is damaged: {why}"),
            Self::Failing(why) => write!(f, "not voting, since its disk is failing: {why}"),
            Self::Abstaining => f.write_str("abstaining until a leader has caught it up"),
            Self::Waiting(why) => write!(f, "waiting: {why}"),
            Self::Refusing(why) => write!(f, "refusing to go on: {why}"),
            Self::Following => f.write_str("following"),
            Self::Leading => f.write_str("leading"),
        }
    }
}
