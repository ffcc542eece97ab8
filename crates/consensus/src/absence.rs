//! Lets either of two voters restart while the third has stopped.
//!
//! A restarted voter does not complete a bare majority, because the silent one may share the newest
//! commits with an old disk. So when a voter's process has ended, the leader records in the
//! membership that the voter takes no part. It is then sent no entries, and never completes a proven
//! majority. Each of the others has every commit for as long as it stays proven, so those two are a
//! quorum if one of them is proven.
//!
//! The record changes one step at a time, and each step commits before the next is appended. So
//! both of the others know that a voter is excluded before either can count it as absent, and
//! neither counts it as absent when it is sent entries again.
//!
//! If one of the two seems to have lost its disk, the excluded voter is sent entries in its place.
//! That disk may come back, lacking them, but it is then unproven. The excluded voter may now have
//! the longest log, so it may lead, if it likewise leaves out a voter that is not proven.
//!
//! Safety does not depend on the process having ended. That condition only avoids excluding a proven
//! voter that is paused or cut off, and could yet form a majority with one of the others.

use std::time::Duration;

use crate::location::Presence;
use crate::types::{Membership, VoterId};

/// How long a voter's address must refuse every connection before the voter is excluded.
pub(crate) const REFUSED_FOR: Duration = Duration::from_millis(500);

pub(crate) fn presence(id: VoterId, membership: &Membership) -> Presence {
    membership.get_node(&id).map_or(Presence::Present, |at| at.presence)
}

/// The voter that is excluded or absent. There is at most one, and only among three voters.
pub(crate) fn excluded(membership: &Membership) -> Option<VoterId> {
    membership.voter_ids().find(|&id| presence(id, membership) != Presence::Present)
}
