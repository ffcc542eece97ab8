//! Decides when a silent voter should give up its vote.
//!
//! A restarted voter does not complete a bare majority, so two of three voters cannot restart while
//! the third is silent. Once the third is a learner, both have every commit, and they can.
//!
//! Safety depends on none of these times, because a voter is demoted by the usual joint change.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use crate::quorum::wide;
use crate::types::VoterId;

/// This ends before the application gives a silent machine's work to others, so a cluster that has
/// been repaired survives as many further failures as any other of its size.
const SILENT_FOR: Duration = Duration::from_secs(6);
/// The same if only two voters would remain. They survive no failure, while a third that is only
/// paused or cut off stays proven, and may return in time to complete a majority.
const SILENT_BESIDE_A_PAIR_FOR: Duration = Duration::from_secs(30);
/// A voter whose port has been closed for this long has ended, and will return unproven. It is
/// away at once if the others could not restart without it.
const REFUSED_FOR: Duration = Duration::from_millis(500);

/// Whether a member's own log answers the leader. The best sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Contact {
    Answers,
    Silent,
    /// It has been silent for so long that it should give up its vote.
    Away,
}

/// For how long a leader has missed each member.
#[derive(Default)]
pub(crate) struct Silence {
    refusing_since: BTreeMap<SocketAddr, Duration>,
    silent_since: BTreeMap<VoterId, Duration>,
}

impl Silence {
    /// Records whether the latest call to `address` found its port closed.
    pub fn record_call(&mut self, address: SocketAddr, was_refused: bool, now: Duration) {
        if was_refused {
            self.refusing_since.entry(address).or_insert(now);
        } else {
            self.refusing_since.remove(&address);
        }
    }

    /// Classifies each of `members`. `answers` says whether the leader has a fresh report of one.
    pub fn review(
        &mut self,
        members: &BTreeMap<VoterId, SocketAddr>,
        voters: &[VoterId],
        answers: impl Fn(VoterId, SocketAddr) -> bool,
        now: Duration,
    ) -> BTreeMap<VoterId, Contact> {
        self.refusing_since.retain(|address, _| members.values().any(|at| at == address));
        let refuses = |at| self.refusing_since.get(&at).is_some_and(|&it| now >= it + REFUSED_FOR);
        let silent = members.iter().filter(|&(&id, &at)| !answers(id, at) || refuses(at));
        let since = |id| self.silent_since.get(id).copied().unwrap_or(now);
        self.silent_since = silent.map(|(id, _)| (*id, since(id))).collect();
        let rest = voters.iter().filter(|id| !self.silent_since.contains_key(id)).count();
        let can_restart = rest >= wide(voters.len());
        let timeout = if rest > 2 { SILENT_FOR } else { SILENT_BESIDE_A_PAIR_FOR };
        let contact = |id, at| match self.silent_since.get(id) {
            None => Contact::Answers,
            Some(&since) if now >= since + timeout => Contact::Away,
            Some(_) if refuses(at) && !can_restart => Contact::Away,
            Some(_) => Contact::Silent,
        };
        members.iter().map(|(id, &at)| (*id, contact(id, at))).collect()
    }
}
