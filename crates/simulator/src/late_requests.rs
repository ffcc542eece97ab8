//! Delivers duplicates of clients' changes late, and runs a client whose changes undo each other.

use std::collections::VecDeque;
use std::time::Duration;

use stratus_protocol::ledger::{Call, CallerId, MAX_CALLERS, Resource, Role, Token};
use stratus_protocol::{Event, Request, Requester};

use crate::World;
use crate::check::GUEST;

/// How many of the newest attempts can be duplicated.
const MAX_REMEMBERED: usize = 64;
/// The connection of a duplicate is closed after this long.
const DUPLICATE_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(crate) struct LateRequests {
    /// The newest attempts at changes.
    sent: VecDeque<(Call, Request)>,
    has_evicted_callers: bool,
}

impl LateRequests {
    pub fn remember(&mut self, call: Call, request: &Request) {
        self.sent.push_front((call, request.clone()));
        self.sent.truncate(MAX_REMEMBERED);
    }
}

impl World {
    /// Delivers copies of some recent attempts to any nodes, at any time in the next ten seconds.
    pub(crate) fn duplicate_requests_late(&mut self) {
        for _ in 0..self.rng.u32(1..12) {
            let Some((call, request)) = self.pick(self.clients.late.sent.clone()) else { return };
            let delay = self.between(5..10_240);
            self.after(delay, move |world| world.deliver_duplicate(call, request));
        }
        if !self.clients.late.has_evicted_callers && self.one_in(40) {
            self.evict_callers();
        }
    }

    /// Delivers a duplicate. Its response is ignored, so only the log checker judges its effect.
    fn deliver_duplicate(&mut self, call: Call, request: Request) {
        let host = self.pick(self.holders()).expect("some host is left");
        let Some(node) = self[host].process.as_ref().map(|process| process.id) else { return };
        self.marks.insert("a request was duplicated late");
        let ticket = self.network.new_ticket();
        let requester = Requester { call: Some(call), ..Requester::CLUSTER };
        self.tell(node, Event::Requested { ticket, requester, request });
        self.after(DUPLICATE_TIMEOUT, move |world| world.tell(node, Event::Abandoned(ticket)));
    }

    /// Makes changes from more callers than the ledger remembers, which evicts the oldest callers.
    fn evict_callers(&mut self) {
        self.clients.late.has_evicted_callers = true;
        for _ in 0..MAX_CALLERS + MAX_CALLERS / 4 {
            let (host, delay) = (self.pick(self.holders()), self.between(20..320));
            let request = Request::SetLimits { user: GUEST.into(), changes: Default::default() };
            self.after(delay, move |world| {
                world.call_and_forget(host.expect("some host is left"), request, DUPLICATE_TIMEOUT);
            });
        }
    }

    /// Runs a client that repeatedly sets and unsets a few settings, while clients are active. With
    /// no `caller` it sends no call ids, like a plain HTTP client.
    pub(crate) fn run_settings_client(&mut self, caller: Option<CallerId>) {
        let pause = self.between(20..2560);
        self.after(pause, move |world| {
            if world.clients.active {
                let (request, attempts) = (world.random_setting(), world.rng.u32(1..4));
                let next = move |world: &mut World, _| world.run_settings_client(caller);
                world.persist_as(caller, request, attempts, Box::new(next));
            }
        });
    }

    fn random_setting(&mut self) -> Request {
        let simulation = self.pick(Vec::from_iter(self.ledger().simulations.keys().copied()));
        match (self.rng.u32(..10), simulation) {
            (0..5, Some(sim)) => {
                // A tag's name fixes its commit, so that tagging never conflicts.
                let iteration = self.ledger().simulations[&sim].oldest();
                let tag = format!("at{iteration}");
                match self.ledger().simulations[&sim].tags.contains_key(&tag) {
                    true => Request::Untag { sim, tag },
                    false => Request::Tag { sim, tag, iteration },
                }
            }
            // Skip while a create call is open: its retry would conflict with the new definition.
            (5..8, Some(sim))
                if !self.oracle.calls.creates(&self.ledger().simulations[&sim].name) =>
            {
                match self.rng.usize(..4) {
                    3 => Request::SetReaders { sim, readers: vec![self.rng.u8(..).to_string()] },
                    choice => Request::SetRetention { sim, retention: [0, 5, 60][choice] },
                }
            }
            (8, _) if self.ledger().tokens.contains_key(GUEST) => {
                Request::Revoke { name: GUEST.into() }
            }
            (8, _) => {
                let token = Token { role: Role::Read, hash: [0; 32] };
                Request::Grant { name: GUEST.into(), token }
            }
            _ => {
                let changes = [(Resource::RequestsPerS, Some(self.rng.u64(..1000)))].into();
                Request::SetLimits { user: GUEST.into(), changes }
            }
        }
    }
}
