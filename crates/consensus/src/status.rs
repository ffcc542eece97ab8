//! A node's consensus status, as shown to operators.

use std::fmt;

/// A node's part in consensus. Its `Display` says what is wrong, if anything, and what to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    /// Not a voter.
    Idle,
    /// Not a voter, because its file failed a checksum. A leader may add the node under a new id.
    Damaged(String),
    /// The disk is failing. The node retries automatically.
    Failing(String),
    /// A restarted or new voter that has not yet caught up with a leader.
    Abstaining,
    /// A member that has caught up, and has yet to be promoted or retired.
    Learning,
    /// There is no known leader, and too few voters respond to elect one safely.
    Waiting(String),
    /// More disks are lost or old than the cluster survives.
    Refusing(String),
    /// A proven voter that follows a leader.
    Following,
    /// The leader.
    Leading,
}

/// Begins the advice that holds only for the node which gives it.
pub(crate) const OWN_ADVICE: &str = ". Only if ";

impl Status {
    /// Why this voter can elect no leader, in words that any other node can repeat.
    pub fn obstacle(&self) -> Option<&str> {
        match self {
            Self::Waiting(why) | Self::Refusing(why) => why.split(OWN_ADVICE).next(),
            _ => None,
        }
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Idle => f.write_str("not a voter"),
            Self::Damaged(why) => write!(f, "not a voter, since its log is damaged: {why}"),
            Self::Failing(why) => write!(f, "not voting, since its disk is failing: {why}"),
            Self::Abstaining => f.write_str("abstaining until a leader has caught it up"),
            Self::Learning => f.write_str("abstaining until a leader has given it a vote"),
            Self::Waiting(why) => write!(f, "waiting: {why}"),
            Self::Refusing(why) => write!(f, "refusing to go on: {why}"),
            Self::Following => f.write_str("following"),
            Self::Leading => f.write_str("leading"),
        }
    }
}
