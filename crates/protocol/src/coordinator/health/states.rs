//! Every way in which a node's status changes, and the quarantine that follows a fault.

use std::time::Duration;

use super::settings::{BACKOFF, DOWN_TIMEOUT, MAX_LINK_QUARANTINE, MAX_QUARANTINE, MAX_TIMEOUT};
use crate::Time;
use crate::ledger::{Cause, NodeHealth};

/// The most serious symptom that a node now shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Symptom {
    /// It has been silent for so long that it is not expected back.
    Dead,
    /// Its report is overdue, or its connections have closed.
    Silent,
    /// It has yet to report to this leader.
    Unknown,
    DiskError,
    /// It holds up the others, or runs out of time or memory where another node does not.
    Straggling,
    /// Its processor, disk or link is in use, or it is often stopped.
    Busy,
    Idle,
}

/// A node's next status. `quarantine` is the cause of its quarantine, if it is in one.
pub fn next(status: NodeHealth, symptom: Symptom, quarantine: Option<Cause>) -> NodeHealth {
    use NodeHealth::{Degraded, Down, Up};
    match (status, symptom, quarantine) {
        (_, Symptom::Dead, _) => Down,
        (_, Symptom::Silent, _) => Degraded(Cause::Silent),
        (_, Symptom::Unknown, _) => status,
        (_, Symptom::DiskError, _) => Degraded(Cause::Disk),
        (_, _, Some(Cause::Partitioned)) => Degraded(Cause::Partitioned),
        (_, Symptom::Straggling, _) | (_, _, Some(_)) => Degraded(Cause::Slow),
        // A degraded node has no work. If it is still busy, its process keeps being stopped or its
        // disk has a backlog, so it is not ready for more.
        (Degraded(Cause::Slow), Symptom::Busy, None) => Degraded(Cause::Slow),
        (_, Symptom::Busy | Symptom::Idle, None) => Up,
    }
}

/// A node's recent statuses. Whether a link or a disk is well again shows only under work, so a
/// node is tried again after a quarantine, with exponential backoff. Only a quarantine that ran to
/// its end lengthens the next: one that was cut short has not shown that its length is too little.
#[derive(Default)]
pub struct StatusHistory {
    /// Its status at the last review, and since when it has had that.
    pub status: Option<(NodeHealth, Time)>,
    /// The cause and the end of its last quarantine.
    pub quarantine: Option<(Cause, Time)>,
    quarantine_length: Duration,
    /// The length of the last quarantine that ran to its end.
    completed_length: Duration,
    silence_ended: Option<Time>,
}

impl StatusHistory {
    /// Records the node's status in the ledger, and starts a quarantine if one is due. The status
    /// comes from the ledger, so a new leader also quarantines the nodes that are already degraded.
    pub fn record(&mut self, status: NodeHealth, now: Time) {
        if self.quarantine.is_some_and(|(_, until)| now >= until) {
            self.completed_length = self.quarantine_length;
        }
        let (was, since) = self.status.unwrap_or((NodeHealth::Down, Time::ZERO));
        if status == was {
            return;
        }
        self.status = Some((status, now));
        // Repeated silence earns a quarantine: an overloaded link causes it whenever there is work.
        let is_silent_again = self.silence_ended.is_some_and(|then| now < then + DOWN_TIMEOUT);
        if was == NodeHealth::Degraded(Cause::Silent) {
            self.silence_ended = Some(now);
        }
        match status {
            NodeHealth::Degraded(Cause::Silent) if !is_silent_again => {}
            NodeHealth::Degraded(_) if self.quarantined_for(now).is_some() => {}
            NodeHealth::Degraded(cause) => {
                let is_relapse = now < since + MAX_QUARANTINE;
                self.completed_length *= u32::from(is_relapse);
                let longer = self.completed_length * BACKOFF;
                self.quarantine_length = longer.clamp(MAX_TIMEOUT, longest(cause));
                self.quarantine = Some((cause, now + self.quarantine_length));
            }
            _ => self.quarantine = None,
        }
    }

    /// Keeps the last silence from counting towards a quarantine.
    pub fn forgive_silence(&mut self) {
        self.silence_ended = None;
    }

    pub fn quarantined_for(&self, now: Time) -> Option<Cause> {
        self.quarantine.filter(|&(_, until)| now < until).map(|(cause, _)| cause)
    }
}

fn longest(cause: Cause) -> Duration {
    if cause == Cause::Partitioned { MAX_LINK_QUARANTINE } else { MAX_QUARANTINE }
}
