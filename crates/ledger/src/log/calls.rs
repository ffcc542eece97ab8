//! Applies each client's changes once, in the order in which the client made them.
//!
//! A request can be delayed or duplicated anywhere between a client and the log. So every change
//! carries a [`Call`], and the ledger keeps each caller's newest sequence number with its outcome.
//! These are the client sessions of Raft (Ongaro's dissertation, section 6.3). A duplicate gets
//! the recorded outcome, and a call with a lower number is refused.
//!
//! The table is bounded: the caller that has been idle for longest is evicted. A call also names a
//! log index that its caller knew beforehand. If that index is below the index of an evicted call,
//! the call may be a duplicate of the evicted one, so it is refused as stale.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{CallerId, Command, CommandResult, Error, Index, Ledger};

/// How many callers the ledger remembers. Evicting a caller costs its next call one round trip.
pub const MAX_CALLERS: usize = 1024;

/// The identity of one change. Every attempt to make the change carries the same identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Call {
    /// A client that makes one call at a time.
    pub caller: CallerId,
    /// The call's number, which is higher than that of each earlier call of the caller.
    pub sequence: u64,
    /// Zero, or an index that the log had reached before the first attempt.
    pub after: Index,
}

/// A command, with the call that it belongs to if a client asked for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the comment above covers the fields")]
pub struct Proposal {
    pub call: Option<Call>,
    pub command: Command,
    /// The hash of the named token that asked for it. A request is checked as it arrives, and its
    /// client can then hold it back, so the token is checked again when the command is applied.
    #[serde(with = "crate::since_format_7")]
    pub token: Option<[u8; 32]>,
}

/// The newest call of each recent caller.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sessions {
    by_caller: BTreeMap<CallerId, Session>,
    /// The highest `applied_at` of any evicted session.
    evicted_through: Index,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Session {
    sequence: u64,
    applied_at: Index,
    /// `None` after a transient error, so that the next attempt is executed.
    outcome: Option<CommandResult>,
}

impl Sessions {
    /// The result to return instead of executing `call` in the entry at `index`, or `None` to
    /// execute it.
    fn recorded_result(&self, call: Call, index: Index) -> Option<CommandResult> {
        let stale = Some(Err(Error::StaleCall(index)));
        match self.by_caller.get(&call.caller) {
            // The caller has its index from another cluster, or from before a restore.
            _ if call.after >= index => stale,
            None if call.after < self.evicted_through => stale,
            Some(newest) if call.sequence == newest.sequence => newest.outcome.clone(),
            Some(newest) if call.sequence < newest.sequence => Some(Err(Error::Conflict(format!(
                "call {} came after its caller's call {}, and was ignored",
                call.sequence, newest.sequence
            )))),
            _ => None,
        }
    }

    /// Release 0.2.0 kept each refusal whole.
    pub fn shorten_refusals(&mut self) {
        for session in self.by_caller.values_mut() {
            session.outcome = session.outcome.take().map(|it| it.map_err(Error::shortened));
        }
    }

    fn record(&mut self, call: Call, applied_at: Index, outcome: &CommandResult) {
        let is_final = !outcome.as_ref().is_err_and(Error::is_transient);
        let outcome = is_final.then(|| outcome.clone());
        let session = Session { sequence: call.sequence, applied_at, outcome };
        self.by_caller.insert(call.caller, session);
        if self.by_caller.len() > MAX_CALLERS {
            let sessions = self.by_caller.iter().map(|(&caller, it)| (it.applied_at, caller));
            let (applied_at, caller) = sessions.min().expect("the table is full");
            self.by_caller.remove(&caller);
            self.evicted_through = applied_at;
        }
    }
}

impl Ledger {
    /// Whether the named token with this hash, if there is one, has been revoked.
    pub fn is_revoked(&self, token: Option<[u8; 32]>) -> bool {
        token.is_some_and(|hash| self.tokens.values().all(|it| it.hash != hash))
    }

    /// Executes a proposal's command, unless its call is a duplicate, out of order or stale.
    pub(crate) fn apply_proposal(&mut self, proposal: Proposal) -> CommandResult {
        let Proposal { call, command, token } = proposal;
        let command =
            if self.is_revoked(token) { Command::Refuse(Error::Revoked) } else { command };
        let Some(call) = call else { return self.apply_command(command, None) };
        if let Some(outcome) = self.sessions.recorded_result(call, self.index) {
            return outcome;
        }
        let outcome = self.apply_command(command, Some(call));
        self.sessions.record(call, self.index, &outcome);
        outcome
    }
}
