//! The node's requests to the leader's task that are still queued.

use std::net::SocketAddr;

use bytes::Bytes;

use crate::membership_plan::Seats;
use crate::types::Command;

/// The most queued proposals. Beyond this the leader steps down, because dropping a proposal would
/// leave a gap.
const QUEUED_BYTES: usize = 256 << 20;
const QUEUED_COMMANDS: usize = 1 << 16;
/// The size limit of a batch of proposals. One batch is in flight at a time, so this also bounds
/// the uncommitted part of the log.
const BATCH_BYTES: usize = 16 << 20;

/// The queued requests of one term.
#[derive(Default)]
pub(crate) struct Proposals {
    pub term: u64,
    pub seats: Seats,
    /// Set if leadership should move, to one of these voters if possible.
    pub hand_over: Option<Vec<SocketAddr>>,
    /// The serial number of the last request for a confirmation, until it is taken up.
    pub confirmation: Option<u64>,
    pub overflowed: bool,
    commands: Vec<Bytes>,
    bytes: usize,
}

impl Proposals {
    /// The queue for `term`, or `None` if that term has ended.
    pub fn of(&mut self, term: u64) -> Option<&mut Self> {
        if term > self.term {
            *self = Self { term, ..Self::default() };
        }
        (term == self.term).then_some(self)
    }

    pub fn push(&mut self, command: Bytes) {
        self.overflowed |= self.bytes > QUEUED_BYTES || self.commands.len() >= QUEUED_COMMANDS;
        if !self.overflowed {
            self.bytes += command.len();
            self.commands.push(command);
        }
    }

    pub fn take_batch(&mut self) -> Vec<Command> {
        let mut bytes = 0;
        let fitting = self.commands.iter().take_while(|command| {
            let fits = bytes < BATCH_BYTES;
            bytes += if fits { command.len() } else { 0 };
            fits
        });
        let count = fitting.count();
        self.bytes -= bytes;
        self.commands.drain(..count).map(Command).collect()
    }
}
