//! Clients: each sends a request to any node, and on failure or silence sends it to another.

use std::collections::BTreeMap;
use std::time::Duration;

use stratus_protocol::{Error, Event, Request, Response, Ticket, inspect};

use crate::World;
use crate::check::Circumstances;
use crate::ids::{HostId, ProcessId};

/// What came of a request: `None` if no reply did.
pub type Reply = Option<Result<Response, Error>>;

type Then = Box<dyn FnOnce(&mut World, Reply)>;

#[derive(Default)]
pub(crate) struct Clients {
    waiting: BTreeMap<Ticket, Waiting>,
    /// Clients between two attempts.
    retrying: usize,
    /// Whether the random workload goes on.
    pub active: bool,
    /// A host that clients have learned to avoid.
    pub shunned: Option<HostId>,
    /// Whether an operator enlarges the disks as soon as work is refused for lack of space.
    pub has_operator: bool,
    /// Numbers the names of simulations, batches and tags.
    pub last_name: u64,
}

struct Waiting {
    node: ProcessId,
    request: Request,
    circumstances: Circumstances,
    then: Then,
}

impl Clients {
    pub fn are_idle(&self) -> bool {
        self.waiting.is_empty() && self.retrying == 0
    }
}

fn is_final(reply: &Reply) -> bool {
    !matches!(reply, None | Some(Err(Error::Busy(_) | Error::Unavailable(_))))
}

fn is_for_lack_of_space(error: &Error) -> bool {
    match error {
        Error::Unavailable(why) => why.contains("the disks are full"),
        Error::TooLarge(why) => why.contains("GB of disk"),
        _ => false,
    }
}

impl World {
    /// Sends a request to one node, and waits for up to `patience`.
    pub fn call_once(&mut self, host: HostId, request: Request, patience: Duration) -> Reply {
        let outcome = std::rc::Rc::new(std::cell::Cell::new(None));
        let sink = outcome.clone();
        self.request(host, request, patience, Box::new(move |_, reply| sink.set(Some(reply))));
        loop {
            match outcome.take() {
                Some(reply) => return reply,
                None => self.step(),
            }
        }
    }

    /// Sends a request to one node, and ignores the answer.
    pub fn call_and_forget(&mut self, host: HostId, request: Request, timeout: Duration) {
        self.request(host, request, timeout, Box::new(|_, _| {}));
    }

    /// Sends a request until it has a final answer, which it must before long.
    pub fn call(&mut self, request: Request) -> Result<Response, Error> {
        let outcome = std::rc::Rc::new(std::cell::RefCell::new(None));
        let (sink, what) = (outcome.clone(), inspect::describe_request(&request));
        self.persist(request, u32::MAX, Box::new(move |_, reply| *sink.borrow_mut() = reply));
        self.until(&format!("{what} is answered"), |_| outcome.borrow().is_some());
        outcome.take().expect("it was waited for")
    }

    /// Sends a request to one node after another, up to `attempts` times.
    pub(crate) fn persist(&mut self, request: Request, attempts: u32, then: Then) {
        let first = self.rng.usize(..self.hosts.len());
        self.persist_from(first, request, attempts, then);
    }

    fn persist_from(&mut self, turn: usize, request: Request, attempts: u32, then: Then) {
        let mut hosts = self.hosts();
        hosts.retain(|&host| Some(host) != self.clients.shunned);
        let host = hosts[turn % hosts.len()];
        let patience = self.between(if attempts < 10 { 100..25_600 } else { 30_000..60_000 });
        let retry = request.clone();
        let next = move |world: &mut World, reply: Reply| match attempts {
            2.. if !is_final(&reply) => {
                let pause = world.between(20..640);
                world.clients.retrying += 1;
                world.after(pause, move |world| {
                    world.clients.retrying -= 1;
                    world.persist_from(turn + 1, retry, attempts - 1, then);
                });
            }
            _ => then(world, reply),
        };
        self.request(host, request, patience, Box::new(next));
    }

    fn request(&mut self, host: HostId, request: Request, patience: Duration, then: Then) {
        let Some(node) = self[host].process.as_ref().map(|process| process.id) else {
            return self.after(self.pace.message, |world| then(world, None));
        };
        let (ticket, circumstances) = (self.network.new_ticket(), self.witness(node, &request));
        self.tell(node, Event::Requested { ticket, request: request.clone() });
        self.clients.waiting.insert(ticket, Waiting { node, request, circumstances, then });
        self.after(patience, move |world| world.give_up(ticket));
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
