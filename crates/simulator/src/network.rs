//! Simulated calls between nodes, with the behaviour of a link over TCP.
//!
//! Each message has its own delay, so messages are reordered. A message that meets a partition
//! waits for it to heal. A call that is cut in either direction times out, and its request may or
//! may not have arrived.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use stratus_protocol::{Event, Lane, LinkError, Op, Ticket};

use crate::World;
use crate::ids::{HostId, ProcessId};

/// How long a call may hear nothing before it fails.
const SILENCE: Duration = Duration::from_secs(3);

/// What a fault loses, of the traffic from one host to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// Requests and responses alike.
    Everything,
    /// The calls that the first host makes, as when a firewall closes the second's port.
    Calls,
    /// Messages of more than this many bytes, as with a wrong MTU. Each also holds up the rest of
    /// its connection. The model of consensus is not affected, so a leader keeps its quorum.
    Above(usize),
}

#[derive(Default)]
pub(crate) struct Network {
    /// For each (sender, receiver) pair, the active faults.
    cuts: BTreeMap<(HostId, HostId), Vec<Loss>>,
    /// The connections on which a message is too large to arrive.
    jammed: BTreeSet<(ProcessId, HostId, Lane)>,
    calls: BTreeMap<Ticket, Call>,
    tickets: BTreeMap<(ProcessId, Op), Ticket>,
    /// Calls whose next message waits for a cut to heal.
    held: BTreeSet<Ticket>,
    last_ticket: u64,
    /// The size of the largest response so far.
    largest_response_bytes: usize,
    tampering: Option<(HostId, &'static [u8])>,
    pub(crate) has_tampered: bool,
}

struct Call {
    from: ProcessId,
    op: Op,
    to: HostId,
    lane: Lane,
    stage: CallState,
    heard_at: Duration,
}

enum CallState {
    Asking(Bytes),
    Waiting(ProcessId),
    Answering(Result<Bytes, LinkError>),
}

impl Network {
    pub fn new_ticket(&mut self) -> Ticket {
        self.last_ticket += 1;
        Ticket(self.last_ticket)
    }

    pub fn calls_from(&self, id: ProcessId) -> usize {
        self.tickets.range((id, Op(0))..=(id, Op(u64::MAX))).count()
    }

    pub fn has_call(&self, from: ProcessId, to: HostId) -> bool {
        self.calls.values().any(|call| (call.from, call.to) == (from, to))
    }

    pub fn heal(&mut self) {
        self.cuts.clear();
    }

    fn losses(&self, from: HostId, to: HostId) -> &[Loss] {
        self.cuts.get(&(from, to)).map_or(&[], Vec::as_slice)
    }

    fn is_too_large(&self, call: &Call) -> bool {
        let (losses, message) = match &call.stage {
            CallState::Asking(message) => (self.losses(call.from.host, call.to), message),
            CallState::Answering(Ok(message)) => (self.losses(call.to, call.from.host), message),
            _ => return false,
        };
        losses.iter().any(|loss| matches!(*loss, Loss::Above(bytes) if message.len() > bytes))
    }

    /// Whether a fault of the call's own connection holds it up.
    fn is_blocked(&self, call: &Call) -> bool {
        self.losses(call.from.host, call.to).contains(&Loss::Calls)
            || self.jammed.contains(&(call.from, call.to, call.lane))
            || self.is_too_large(call)
    }
}

impl World {
    /// Loses what any of `from` sends to any of `to`, until [`World::mend`].
    pub fn cut(&mut self, from: &[HostId], to: &[HostId]) {
        self.lose(Loss::Everything, from, to);
    }

    /// Undoes one [`World::cut`].
    pub fn mend(&mut self, from: &[HostId], to: &[HostId]) {
        self.stop_losing(Loss::Everything, from, to);
    }

    /// Loses some of what any of `from` sends to any of `to`, until [`World::stop_losing`].
    pub fn lose(&mut self, loss: Loss, from: &[HostId], to: &[HostId]) {
        for pair in pairs(from, to) {
            self.network.cuts.entry(pair).or_default().push(loss);
        }
    }

    /// Undoes one [`World::lose`].
    pub fn stop_losing(&mut self, loss: Loss, from: &[HostId], to: &[HostId]) {
        for pair in pairs(from, to) {
            let losses = self.network.cuts.entry(pair).or_default();
            losses.iter().position(|it| *it == loss).map(|at| losses.remove(at));
        }
    }

    /// Whether the node on `a` can call the node on `b` right now, with small messages.
    pub(crate) fn linked(&self, a: HostId, b: HostId) -> bool {
        self.awake(a).and(self.awake(b)).is_some() && self.answers_pings(a, b)
    }

    /// Whether the nodes on `a` and `b` can call each other, with messages of any size.
    pub(crate) fn is_fully_linked(&self, a: HostId, b: HostId) -> bool {
        let losses = [self.network.losses(a, b), self.network.losses(b, a)];
        self.linked(a, b) && losses.iter().all(|it| it.is_empty())
    }

    /// Whether the connections from `a` to `b` stay alive, which takes no main thread.
    fn answers_pings(&self, a: HostId, b: HostId) -> bool {
        let runs =
            |host: HostId| self[host].process.as_ref().is_some_and(|it| !it.paused || it.is_hung);
        let is_open = !self.network.losses(a, b).contains(&Loss::Calls);
        runs(a) && runs(b) && is_open && self.carries(a, b) && self.carries(b, a)
    }

    fn carries(&self, from: HostId, to: HostId) -> bool {
        self[to].powered && !self.network.losses(from, to).contains(&Loss::Everything)
    }

    pub(crate) fn ask(&mut self, from: ProcessId, op: Op, to: HostId, lane: Lane, parts: &[Bytes]) {
        let (ticket, stage) = (self.network.new_ticket(), CallState::Asking(parts.concat().into()));
        self.network.calls.insert(ticket, Call { from, op, to, lane, stage, heard_at: self.now });
        self.network.tickets.insert((from, op), ticket);
        self.send(ticket);
    }

    pub(crate) fn answer(&mut self, ticket: Ticket, parts: &[Bytes]) {
        let mut message = parts.concat();
        self.network.largest_response_bytes =
            self.network.largest_response_bytes.max(message.len());
        let asker = self.network.calls.get(&ticket).map(|call| call.from.host);
        if let Some((_, pattern)) = self.network.tampering.as_ref().filter(|it| Some(it.0) == asker)
            && let Some(at) = message.windows(pattern.len()).position(|bytes| bytes == *pattern)
        {
            message[at] ^= 1;
        }
        self.reply(ticket, Ok(message.into()));
    }

    /// The size of the largest response that any node has sent.
    pub fn largest_response_bytes(&self) -> usize {
        self.network.largest_response_bytes
    }

    /// Cancels a call. Its request or response may still be in flight.
    pub(crate) fn cancel_call(&mut self, from: ProcessId, op: Op) {
        if let Some(ticket) = self.network.tickets.remove(&(from, op)) {
            let delay = self.about(self.pace.message * 2);
            self.after(delay, move |world| world.end_call(ticket, None));
        }
    }

    /// Flips a bit of `pattern` in every response to `host`, as faulty memory there might.
    pub fn tamper(&mut self, fault: Option<(HostId, &'static [u8])>) {
        self.network.has_tampered = true;
        self.network.tampering = fault;
    }

    /// Resets the connections of `host`, as a router that restarts does.
    pub fn reset_connections(&mut self, host: HostId) {
        for ticket in self.calls_where(|call| call.from.host == host || call.to == host) {
            self.end_call(ticket, Some(Err(LinkError::Closed)));
        }
    }

    /// Closes the connections of a process that has ended.
    pub(crate) fn close_connections(&mut self, id: ProcessId) {
        for ticket in self.calls_where(|call| call.from == id) {
            let op = self.network.calls[&ticket].op;
            self.cancel_call(id, op);
        }
        for ticket in
            self.calls_where(|call| matches!(call.stage, CallState::Waiting(at) if at == id))
        {
            self.reply(ticket, Err(LinkError::Closed));
        }
    }

    /// Sends again what was held up, and ends the calls that have been silent for too long.
    pub(crate) fn tend_network(&mut self) {
        std::mem::take(&mut self.network.held).into_iter().for_each(|ticket| self.send(ticket));
        let too_large = self.network.calls.values().filter(|call| self.network.is_too_large(call));
        self.network.jammed = too_large.map(|call| (call.from, call.to, call.lane)).collect();
        let now = self.now;
        for ticket in self.calls_where(|_| true) {
            let call @ &Call { from, to, heard_at, .. } = &self.network.calls[&ticket];
            if self.answers_pings(from.host, to) && !self.network.is_blocked(call) {
                self.network.calls.entry(ticket).and_modify(|call| call.heard_at = now);
            } else if now > heard_at + SILENCE {
                self.end_call(ticket, Some(Err(LinkError::Silent)));
            }
        }
    }

    fn calls_where(&self, wanted: impl Fn(&Call) -> bool) -> Vec<Ticket> {
        let calls = self.network.calls.iter().filter(|(_, call)| wanted(call));
        calls.map(|(&ticket, _)| ticket).collect()
    }

    fn reply(&mut self, ticket: Ticket, result: Result<Bytes, LinkError>) {
        if let Some(call) = self.network.calls.get_mut(&ticket) {
            call.stage = CallState::Answering(result);
            self.send(ticket);
        }
    }

    fn send(&mut self, ticket: Ticket) {
        let Some(&Call { from, to, lane, ref stage, .. }) = self.network.calls.get(&ticket) else {
            return;
        };
        let bytes = match stage {
            CallState::Asking(message) | CallState::Answering(Ok(message)) => message.len() as u32,
            _ => 0,
        };
        let carrying = self[from.host].slowness.link_byte.max(self[to].slowness.link_byte) * bytes;
        let slowness = self[from.host].slowness.link.max(self[to].slowness.link);
        let delay =
            self.about(self.pace.message) * slowness * if lane == Lane::Bulk { 2 } else { 1 };
        self.after(delay + carrying, move |world| world.arrive(ticket));
    }

    fn arrive(&mut self, ticket: Ticket) {
        let Some(call) = self.network.calls.get(&ticket) else { return };
        let (from, to) = (call.from.host, call.to);
        match &call.stage {
            _ if self.network.is_blocked(call) => _ = self.network.held.insert(ticket),
            CallState::Asking(message) if self.carries(from, to) => {
                let Some(callee) = self[to].process.as_ref().map(|process| process.id) else {
                    return self.reply(ticket, Err(LinkError::Closed));
                };
                self.tell(callee, Event::PeerRequested { ticket, message: message.clone() });
                self.network
                    .calls
                    .entry(ticket)
                    .and_modify(|it| it.stage = CallState::Waiting(callee));
            }
            CallState::Answering(result) if self[to].powered && self.carries(to, from) => {
                self.end_call(ticket, Some(result.clone()));
            }
            _ => _ = self.network.held.insert(ticket),
        }
    }

    fn end_call(&mut self, ticket: Ticket, result: Option<Result<Bytes, LinkError>>) {
        let Some(Call { from, op, to, stage, .. }) = self.network.calls.remove(&ticket) else {
            return;
        };
        self.network.tickets.remove(&(from, op));
        if let CallState::Waiting(callee) = stage {
            let delay = if self.linked(from.host, to) { Duration::ZERO } else { SILENCE };
            self.after(delay, move |world| world.tell(callee, Event::Abandoned(ticket)));
        }
        if let Some(result) = result {
            self.tell(from, Event::PeerResponded { op, result });
        }
    }
}

fn pairs(from: &[HostId], to: &[HostId]) -> Vec<(HostId, HostId)> {
    from.iter().flat_map(|&a| to.iter().map(move |&b| (a, b))).filter(|(a, b)| a != b).collect()
}
