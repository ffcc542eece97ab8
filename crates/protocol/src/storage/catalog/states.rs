//! Every way in which the state of a record changes.

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum State {
    /// The record is not in the catalog, and its pages are free.
    #[default]
    Absent,
    /// The record or its chain is not yet flushed. Its payload is in memory.
    Writing,
    /// The record and its whole chain are flushed, so it may have been promised.
    Flushed,
    /// The record counts for nothing, but keeps its pages. See `storage/unreadable.rs`.
    Withdrawn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// Its write begins.
    Write,
    /// Its write has ended, and so have those of its chain.
    Flush,
    /// It is on the disk already, with its chain: from before the start, in slices, or rewritten.
    Adopt,
    /// It is on the disk, but was found late, without its chain or without all its slices.
    Find,
    /// The disk has failed to read it, or a record that it was coded against.
    FailRead,
    /// The disk has read it after all.
    ReadAgain,
    /// It is damaged or could not be written, or the same is true of a record in its chain.
    Lose,
    /// It leaves the catalog and keeps its pages, while its chain is chosen again before the first join.
    Reconsider,
    /// A whole record of the same cells takes its place.
    Supersede,
    /// Nothing needs it.
    Release,
}

impl State {
    /// Whether a record in this state can be read, and coded against.
    pub fn counts(self) -> bool {
        matches!(self, State::Writing | State::Flushed)
    }

    /// The next state, and whether the change breaks a promise, so that the node must join again.
    pub fn after(self, change: Change) -> (State, bool) {
        use State::{Absent, Flushed, Withdrawn, Writing};
        match (self, change) {
            (Absent, Change::Write) => (Writing, false),
            (Absent, Change::Adopt) => (Flushed, false),
            (Absent, Change::Find) => (Withdrawn, false),
            (Writing, Change::Flush) => (Flushed, false),
            (Writing, Change::FailRead | Change::Lose) => (Absent, false),
            (Flushed, Change::FailRead) => (Withdrawn, true),
            (Flushed, Change::Lose) => (Absent, true),
            (Flushed, Change::Reconsider | Change::Supersede) => (Absent, false),
            (Withdrawn, Change::ReadAgain) => (Flushed, false),
            (Withdrawn, Change::Lose) => (Absent, false),
            (_, Change::Release) => (Absent, false),
            _ => unreachable!("{change:?} does not apply to a record that is {self:?}"),
        }
    }
}
