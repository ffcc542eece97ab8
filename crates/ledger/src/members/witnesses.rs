//! A witness is a member that only votes.
//!
//! It is never [schedulable](Member::is_schedulable) or [staying](Member::is_staying), is not in the
//! ring, and counts in no number of machines or bytes that copies are judged by. It is a rack of its own,
//! unless it has the label of one. So two [rooms](super::rooms) and a witness are three racks for votes,
//! and two for data.

use crate::{Error, Join, Ledger, Member};

impl Member {
    /// Whether the node is alive and not draining, so that it may be given a vote.
    pub fn may_vote(&self) -> bool {
        self.is_alive() && !self.draining
    }
}

impl Ledger {
    /// Refuses a node whose machine or folder is enrolled in the other role. A machine that became a
    /// witness by a restart would take its copies away, as a lost disk does.
    pub(crate) fn check_role(&self, join: &Join) -> Result<(), Error> {
        let is_other = |it: &&Member| {
            it.is_witness != join.is_witness && (it.machine == join.machine || it.disk == join.disk)
        };
        match self.members.iter().find(is_other) {
            Some(other) => Err(Error::Conflict(format!("{} has the other role", other.id))),
            None => Ok(()),
        }
    }
}
