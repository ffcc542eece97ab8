//! Checks that a node gives up its drain only after it has really been without a leader.

use std::time::Duration;

use super::Promise;
use crate::World;
use crate::host::Slowness;
use crate::ids::{HostId, ProcessId};

/// How long a draining node must wait for a leader, by `docs/machines.md`.
const PATIENCE: Duration = Duration::from_secs(20);
/// A node finds a leader that it can reach within this time. The leader calls it every 10 s.
const SEARCH: Duration = Duration::from_secs(12);

/// What a process has had of a leader.
#[derive(Default)]
pub(crate) struct Contact {
    /// The leader that it can reach now, and since when.
    leader: Option<(ProcessId, Duration)>,
    /// The reading of its own clock before which its present wait cannot have begun.
    answered_at: Duration,
    /// The reading of its own clock when it was first told to drain.
    pub told_at: Option<Duration>,
}

impl World {
    /// Notes which processes can reach `leader`, with no fault between them or at either end.
    pub(crate) fn note_contacts(&mut self, leader: Option<ProcessId>) {
        let now = self.now;
        for host in self.hosts() {
            let leader = leader.filter(|leader| self.is_served(host, leader.host));
            let Some(process) = &mut self[host].process else { continue };
            let contact = &mut process.contact;
            let unbroken = contact.leader.filter(|&(known, _)| Some(known) == leader);
            contact.leader = unbroken.or(leader.map(|leader| (leader, now)));
            if unbroken.is_some_and(|(_, since)| now >= since + SEARCH) {
                contact.answered_at = process.clock.reading(now).saturating_sub(SEARCH);
            }
        }
    }

    fn is_served(&self, host: HostId, leader: HostId) -> bool {
        let is_sound = |host: HostId| {
            let it = &self[host];
            it.process.as_ref().is_some_and(|process| process.clock.is_true())
                && it.slowness == Slowness::NONE
        };
        let is_enrolled = self.ledger().members.iter().any(|it| it.address == self[host].address);
        let has_joined = self[host].process.as_ref().is_some_and(|process| process.ready);
        is_enrolled
            && has_joined
            && is_sound(host)
            && is_sound(leader)
            && self.is_fully_linked(host, leader)
    }

    /// Requires that `id`, which has just stopped for lack of a leader, waited for as long as it must.
    pub(crate) fn check_leaderless_exit(&self, id: ProcessId) {
        let Some(process) = &self[id.host].process else { return };
        let Contact { answered_at, told_at, .. } = process.contact;
        let began = told_at.unwrap_or(Duration::MAX).max(answered_at);
        let waited = process.clock.reading(self.now).saturating_sub(began);
        let how = format_args!("{id} gave up a drain after at most {waited:?} without a leader");
        Promise::Progress.require(waited >= PATIENCE, how);
    }
}
