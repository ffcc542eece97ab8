//! What one run of the model checker may do.

/// One bit for each node.
pub type Set = u8;

/// A cluster that changes its voters once, and the faults that it is to survive.
#[derive(Clone, Copy, Debug)]
pub struct Rules {
    pub from: Set,
    pub to: Set,
    /// The nodes that are marked for a trio.
    pub marked: Set,
    /// The node that is marked as its reserve.
    pub reserve: Set,
    pub max_term: u8,
    pub max_candidacies: u8,
    pub max_rollbacks: u8,
    /// The most old disks at one time. A disk that has caught up no longer counts.
    pub max_old: usize,
    pub max_empty: usize,
    pub max_bad: usize,
    /// How many voters have their addresses taken by other nodes.
    pub max_moved: usize,
    /// Whether the operator may restart a node, and tell it that the empty disks are lost.
    pub declares_lost: bool,
    /// Whether the voters that leave stay as learners, and may be promoted again.
    pub returns: bool,
    /// How often a voter is started on an empty folder, and later on its own again.
    pub max_mislays: u8,
    pub flaw: Option<Flaw>,
}

/// A rule taken out, to show that the checker finds what that rule prevents.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A bare majority goes on if an empty folder answers for each other voter.
    EmptyFolderAnswers,
    /// Plain Raft: a restarted voter completes a bare majority.
    RestartIsTrusted,
    VotesAreNotConfirmed,
    NoAdmission,
    /// A trio's acknowledgments count at once.
    TrioCommitsAlone,
    /// A reserve's acknowledgment counts as a third.
    ReserveCommits,
    /// A different disk at a voter's address is treated as if the voter were declared lost.
    AddressIdentifiesVoter,
}
