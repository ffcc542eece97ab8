//! Clients: each sends a request to any node, and on failure or silence sends it to another.

use std::collections::BTreeMap;
use std::time::Duration;

use stratus_protocol::ledger::{Call, CallerId};
use stratus_protocol::{Error, Event, Index, Request, Requester, Response, Ticket, inspect};

use crate::World;
use crate::check::Circumstances;
use crate::ids::{HostId, ProcessId};
use crate::late_requests::LateRequests;

/// The result of a request, or `None` if no reply arrived.
pub type Reply = Option<Result<Response, Error>>;

/// The caller of [`World::call`], which makes one call at a time.
const SCRIPT: CallerId = CallerId(0);

type Then = Box<dyn FnOnce(&mut World, Reply)>;

#[derive(Default)]
pub(crate) struct Clients {
    waiting: BTreeMap<Ticket, Waiting>,
    /// The number of clients that are waiting to retry.
    retrying: usize,
    /// Whether the random workload goes on.
    pub active: bool,
    /// Whether that workload has a client that sends bad batches and sets them aside.
    pub sets_batches_aside: bool,
    /// The hosts that clients have learned to avoid.
    pub shunned: Vec<HostId>,
    /// Whether an operator enlarges the disks as soon as work is refused for lack of space.
    pub has_operator: bool,
    /// The last number used in the name of a simulation, batch or tag.
    pub last_name: u64,
    last_caller: CallerId,
    last_sequence: u64,
    /// The log index from the latest refusal of a stale call.
    known_index: Index,
    pub late: LateRequests,
}

struct Waiting {
    node: ProcessId,
    request: Request,
    circumstances: Circumstances,
    then: Then,
}

impl Clients {
    /// Forgets the client state that a restore from a backup has invalidated.
    pub fn forget_history(&mut self) {
        (self.known_index, self.late) = Default::default();
    }

    pub fn are_idle(&self) -> bool {
        self.waiting.is_empty() && self.retrying == 0
    }

    pub fn new_caller(&mut self) -> CallerId {
        self.last_caller.0 += 1;
        self.last_caller
    }

    fn new_call(&mut self, caller: CallerId) -> Call {
        self.last_sequence += 1;
        Call { caller, sequence: self.last_sequence, after: self.known_index }
    }
}

fn is_final(reply: &Reply) -> bool {
    reply.as_ref().is_some_and(|result| !result.as_ref().is_err_and(Error::is_transient))
}

pub(crate) fn is_for_lack_of_space(error: &Error) -> bool {
    match error {
        Error::Unavailable(why) => why.contains("the disks are full"),
        Error::TooLarge(why) => why.contains("GB of disk"),
        _ => false,
    }
}

impl World {
    /// Sends a request to one node, and waits for up to `timeout`.
    pub fn call_once(&mut self, host: HostId, request: Request, timeout: Duration) -> Reply {
        let outcome = std::rc::Rc::new(std::cell::Cell::new(None));
        let sink = outcome.clone();
        self.request(host, None, request, timeout, Box::new(move |_, reply| sink.set(Some(reply))));
        loop {
            match outcome.take() {
                Some(reply) => return reply,
                None => self.step(),
            }
        }
    }

    /// Sends a request to one node, and ignores the response.
    pub fn call_and_forget(&mut self, host: HostId, request: Request, timeout: Duration) {
        self.request(host, None, request, timeout, Box::new(|_, _| {}));
    }

    /// Sends a request in the name of a user or a token. Nothing checks its response.
    pub fn send_as(&mut self, host: HostId, requester: Requester, request: Request) {
        let (node, ticket) =
            (self[host].process.as_ref().map(|it| it.id), self.network.new_ticket());
        self.tell(node.expect("the node runs"), Event::Requested { ticket, requester, request });
    }

    /// Retries a request until it has a final response. Panics if that takes too long.
    pub fn call(&mut self, request: Request) -> Result<Response, Error> {
        let outcome = std::rc::Rc::new(std::cell::RefCell::new(None));
        let (sink, what) = (outcome.clone(), inspect::describe_request(&request));
        self.persist_as(
            Some(SCRIPT),
            request,
            u32::MAX,
            Box::new(move |_, reply| *sink.borrow_mut() = reply),
        );
        self.until(&format!("{what} is answered"), |_| outcome.borrow().is_some());
        outcome.take().expect("it was waited for")
    }

    /// Sends a request to one node after another, up to `attempts` times.
    pub(crate) fn persist(&mut self, request: Request, attempts: u32, then: Then) {
        let caller = self.clients.new_caller();
        self.persist_as(Some(caller), request, attempts, then);
    }

    /// Like [`Self::persist`], as the next call of `caller`. With no caller, attempts have no call
    /// id.
    pub(crate) fn persist_as(
        &mut self,
        caller: Option<CallerId>,
        request: Request,
        attempts: u32,
        then: Then,
    ) {
        let call = caller.filter(|_| request.is_change()).map(|it| self.clients.new_call(it));
        let first = self.rng.usize(..self.hosts.len());
        self.persist_from(first, call, request, attempts, then);
    }

    fn persist_from(
        &mut self,
        turn: usize,
        call: Option<Call>,
        request: Request,
        attempts: u32,
        then: Then,
    ) {
        let mut hosts = self.holders();
        hosts.retain(|host| !self.clients.shunned.contains(host));
        let host = hosts[turn % hosts.len()];
        let timeout = self.between(if attempts < 10 { 100..25_600 } else { 30_000..60_000 });
        let retry = request.clone();
        let next = move |world: &mut World, reply: Reply| match (attempts, &reply) {
            (_, &Some(Err(Error::StaleCall(index)))) => {
                world.clients.known_index = index;
                world.persist_as(call.map(|call| call.caller), retry, attempts, then);
            }
            (2.., _) if !is_final(&reply) => {
                let pause = world.between(20..640);
                world.clients.retrying += 1;
                world.after(pause, move |world| {
                    world.clients.retrying -= 1;
                    world.persist_from(turn + 1, call, retry, attempts - 1, then);
                });
            }
            _ => then(world, reply),
        };
        self.request(host, call, request, timeout, Box::new(next));
    }

    fn request(
        &mut self,
        host: HostId,
        call: Option<Call>,
        request: Request,
        timeout: Duration,
        mut then: Then,
    ) {
        let Some(node) = self[host].process.as_ref().map(|process| process.id) else {
            return self.after(self.pace.message, |world| then(world, None));
        };
        let (ticket, mut circumstances) =
            (self.network.new_ticket(), self.note_request(node, &request));
        if request.is_change() {
            call.into_iter().for_each(|call| self.clients.late.remember(call, &request));
            // For the checker, an attempt without an identity is the only call of its caller.
            let caller = self.clients.new_caller();
            let call = call.unwrap_or_else(|| self.clients.new_call(caller));
            circumstances = self.oracle.calls.attempt(call, &request, circumstances);
            then = Box::new(move |world, reply| {
                if is_final(&reply) {
                    world.oracle.calls.close(call);
                }
                then(world, reply);
            });
        }
        let requester = Requester { call, ..Requester::CLUSTER };
        self.tell(node, Event::Requested { ticket, requester, request: request.clone() });
        self.clients.waiting.insert(ticket, Waiting { node, request, circumstances, then });
        self.after(timeout, move |world| world.give_up(ticket));
    }

    fn give_up(&mut self, ticket: Ticket) {
        if let Some(Waiting { node, then, .. }) = self.clients.waiting.remove(&ticket) {
            self.tell(node, Event::Abandoned(ticket));
            then(self, None);
        }
    }

    pub(crate) fn respond(&mut self, ticket: Ticket, result: Result<Response, Error>) {
        let Some(waiting) = self.clients.waiting.remove(&ticket) else { return };
        self.check_reply(waiting.node, (&waiting.request, &waiting.circumstances), &result);
        self.marks
            .extend(matches!(result, Err(Error::Busy(_))).then_some("a client was held back"));
        if result.as_ref().is_err_and(is_for_lack_of_space) {
            self.lacks_space();
        }
        if matches!(&result, Err(Error::Unavailable(why)) if why.contains("have rack labels")) {
            self.give_all_labels();
        }
        let is_lost = self.clients.active && self.one_in(15);
        let delay = self.about(self.pace.message);
        self.after(delay, move |world| (waiting.then)(world, (!is_lost).then_some(result)));
    }

    pub(crate) fn hang_up_on_clients(&mut self, node: ProcessId) {
        let waiting = self.clients.waiting.iter().filter(|(_, waiting)| waiting.node == node);
        for ticket in waiting.map(|(&ticket, _)| ticket).collect::<Vec<_>>() {
            self.after(self.pace.message, move |world| world.give_up(ticket));
        }
    }
}
