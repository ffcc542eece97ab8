//! The proposals that wait for an entry of the log.
//!
//! Every entry costs each voter a flush, and each node a message and a review of its work. So while
//! a forecast runs, ordinary users' proposals go in the entries that are logged anyway. They get an
//! entry of their own only if there has been none for a while. Readers' leases are numerous, so
//! they too wait briefly while any run is under way.

use std::collections::VecDeque;

use futures_channel::oneshot;

use super::settings::{ENTRY_BYTES, MAX_BACKGROUND_DELAY, MAX_LEASE_DELAY, MAX_QUEUED_COMMANDS};
use crate::ledger::{Command, CommandResult, Proposal};
use crate::message::encode;
use crate::{Ledger, Time};

type Responder = oneshot::Sender<CommandResult>;

#[derive(Default)]
pub(super) struct Proposals {
    foreground: VecDeque<(Proposal, Responder)>,
    background: VecDeque<(Proposal, Responder)>,
    last_entry_at: Time,
}

impl Proposals {
    /// Queues a proposal, unless its queue is full.
    pub fn push(
        &mut self,
        ledger: &Ledger,
        proposal: Proposal,
    ) -> Option<oneshot::Receiver<CommandResult>> {
        let is_background = ledger.is_background(&proposal.command);
        let queue = if is_background { &mut self.background } else { &mut self.foreground };
        (queue.len() < MAX_QUEUED_COMMANDS).then_some(())?;
        let (responder, outcome) = oneshot::channel();
        queue.push_back((proposal, responder));
        Some(outcome)
    }

    /// Whether ordinary work has waited long enough for an entry to share.
    fn is_overdue(&self, now: Time) -> bool {
        now >= self.last_entry_at + MAX_BACKGROUND_DELAY
    }

    /// Whether the next entry is due, whatever the forecast decides.
    pub fn is_entry_due(&self, now: Time) -> bool {
        !self.foreground.is_empty() || self.is_overdue(now)
    }

    /// Takes the proposals for the next entry, which may have decisions already.
    pub fn take(
        &mut self,
        ledger: &Ledger,
        has_decisions: bool,
        now: Time,
    ) -> (Vec<Proposal>, Vec<Responder>) {
        let is_lease = |(it, _): &(Proposal, _)| {
            matches!(
                it.command,
                Command::TakeLease { .. } | Command::RenewLease { .. } | Command::Release(..)
            )
        };
        if !has_decisions
            && now < self.last_entry_at + MAX_LEASE_DELAY
            && self.foreground.iter().all(is_lease)
            && (self.background.is_empty() || ledger.is_forecast_running())
            && ledger.is_under_way()
        {
            return Default::default();
        }
        let mut taken = take_half_an_entry(&mut self.foreground);
        let is_background_due = || self.is_overdue(now) || !ledger.is_forecast_running();
        if has_decisions || !taken.is_empty() || !self.background.is_empty() && is_background_due()
        {
            self.last_entry_at = now;
            taken.extend(take_half_an_entry(&mut self.background));
        }
        taken.into_iter().unzip()
    }
}

fn take_half_an_entry(queue: &mut VecDeque<(Proposal, Responder)>) -> Vec<(Proposal, Responder)> {
    let mut bytes = 0;
    let fits = |(proposal, _): &&(Proposal, Responder)| {
        let before = bytes;
        bytes += encode(proposal).len();
        before < ENTRY_BYTES / 2
    };
    let count = queue.iter().take_while(fits).count();
    queue.drain(..count).collect()
}
