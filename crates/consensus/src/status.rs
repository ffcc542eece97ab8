//! A node's consensus status, as shown to operators.

/// A node's part in consensus. Its `Display` says what is wrong, if anything, and what to do.
#[derive(Clone, Debug, PartialEq, Eq, strum::Display)]
pub enum Status {
    /// Not a voter.
    #[strum(to_string = "not a voter")]
    Idle,
    /// Not a voter, because its file failed a checksum. A leader may add the node under a new id.
    #[strum(to_string = "not a voter, since its log is damaged: {0}")]
    Damaged(String),
    /// The disk is failing. The node retries automatically.
    #[strum(to_string = "not voting, since its disk is failing: {0}")]
    Failing(String),
    /// A restarted or new voter that has not yet caught up with a leader.
    #[strum(to_string = "abstaining until a leader has caught it up")]
    Abstaining,
    /// There is no known leader, and too few voters respond to elect one safely.
    #[strum(to_string = "waiting: {0}")]
    Waiting(String),
    /// More disks are lost or old than the cluster survives.
    #[strum(to_string = "refusing to go on: {0}")]
    Refusing(String),
    /// A proven voter that follows a leader.
    #[strum(to_string = "following")]
    Following,
    /// The leader.
    #[strum(to_string = "leading")]
    Leading,
}
