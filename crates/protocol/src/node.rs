//! A node's outside: events go in, and effects come out.

use std::cell::{Ref, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use futures_executor::LocalPool;
use futures_util::FutureExt;
use stratus_planner::NodeId;

use crate::context::{Context, Cx};
use crate::coordinator::Coordinator;
use crate::message::{self, Answer, Reply};
use crate::questions;
use crate::runtime::{Runtime, Task};
use crate::{Config, Counters, Effect, Event, Found, Ledger, Ticket, Time, client, member, shelf};

/// One node. It is not `Send`: make it on the thread that drives it.
pub struct Node {
    pool: LocalPool,
    cx: Cx,
    /// The questions and requests that are being answered.
    tickets: Rc<RefCell<BTreeMap<Ticket, Task>>>,
    /// Events wait here for the time at which they happened to be known.
    events: Vec<Event>,
}

impl Node {
    /// A node whose disk holds `found`. Call [`Node::advance`] next.
    pub fn new(config: Config, found: Vec<Found>) -> Node {
        let pool = LocalPool::new();
        let cx = Rc::new(Context::new(config, Runtime::new(pool.spawner())));
        shelf::restock(&cx, found);
        cx.rt.detach(member::live(cx.clone()));
        Node { pool, cx, tickets: Rc::default(), events: Vec::new() }
    }

    /// Takes note of an event. Nothing comes of it until [`Node::advance`].
    pub fn handle(&mut self, event: Event) {
        self.events.push(event);
    }

    /// Does all that can be done at `now`, and returns what it wants done.
    pub fn advance(&mut self, now: Time) -> Vec<Effect> {
        self.cx.meter.pass(now.saturating_sub(self.cx.rt.now()));
        self.cx.rt.set_time(now);
        for event in std::mem::take(&mut self.events) {
            self.dispatch(event);
        }
        self.pool.run_until_stalled();
        self.cx.rt.take_effects()
    }

    /// When to advance it again if nothing happens.
    pub fn wake_at(&self) -> Option<Time> {
        self.cx.rt.wake_at()
    }

    /// How long events may wait, to be handled together, at little cost to the cluster: a part of
    /// the time in which it hears of a commit, if its messages are many and small.
    pub fn slack(&self) -> Time {
        let ledger = self.ledger();
        let can_wait = ledger.is_spread_thin()
            && self.cx.meter.duties.is_busy()
            && self.cx.coordinator.borrow().is_none();
        if can_wait { member::feed_gap(&ledger) * 2 / 5 } else { Time::ZERO }
    }

    /// Its replica of the ledger.
    pub fn ledger(&self) -> Ref<'_, Ledger> {
        self.cx.ledger()
    }

    /// Its id, once it has joined.
    pub fn id(&self) -> Option<NodeId> {
        self.cx.me.get().map(|(node, _)| node)
    }

    /// What it has done so far.
    pub fn counters(&self) -> Counters {
        *self.cx.meter.counters.borrow()
    }

    /// How many values of each kind it has in memory. With no simulations, it soon has none.
    pub fn values_held(&self) -> [(&'static str, usize); 7] {
        let Context { shelf, observations, kernels, outbox, .. } = &*self.cx;
        [
            ("records", shelf.catalog.borrow().len()),
            ("halo streams", shelf.halos.len()),
            ("decoded values", shelf.memory.borrow().len()),
            ("totals and failures", shelf.attempts.borrow().len()),
            ("runs of rows", observations.len()),
            ("kernels", kernels.len()),
            ("results", outbox.len()),
        ]
    }

    fn dispatch(&self, event: Event) {
        let cx = self.cx.clone();
        let coordinator = cx.coordinator.borrow().clone();
        match event {
            Event::Answered { op, .. } | Event::Computed { op, .. } | Event::Loaded { op, .. } => {
                cx.rt.complete(op, event)
            }
            Event::Written { op, omitted_bytes, .. } => {
                cx.meter.count(|counters| counters.flushed_bytes += omitted_bytes as u64);
                cx.rt.complete(op, event);
            }
            Event::Asked { ticket, message } => self.attend(ticket, async move {
                let (reply, body) = match message::unpack(&message) {
                    Some((question, body)) => questions::answer(&cx, question, body).await,
                    None => (
                        Reply { answer: Answer::Missing, held: Time::ZERO, omitted_bytes: 0 },
                        Vec::new(),
                    ),
                };
                Effect::Answer { ticket, parts: message::pack(&reply, body) }
            }),
            Event::Requested { ticket, request } => self.attend(ticket, async move {
                Effect::Respond { ticket, result: client::respond(&cx, request).await }
            }),
            Event::Abandoned(ticket) => drop(self.tickets.borrow_mut().remove(&ticket)),
            Event::Rotted(name) => shelf::rotted(&cx, &name),
            Event::Leading { term, snapshot } => Coordinator::take_office(&cx, term, &snapshot),
            Event::Applied(entry) => coordinator.into_iter().for_each(|c| c.applied(entry.clone())),
            Event::Voters(voters) => coordinator.into_iter().for_each(|c| c.ready(voters.clone())),
            Event::Seats(seats) => coordinator.into_iter().for_each(|c| c.seated(seats.clone())),
            Event::Deposed => Coordinator::leave_office(&cx),
            Event::LeaderIs(leader) => cx.leadership.elected(leader),
            Event::Occupied(total) => cx.meter.occupied.set(total),
            Event::DiskCapacity(bytes) => self.cx.rt.detach(member::report_capacity(cx, bytes)),
            Event::Drain => self.cx.rt.detach(member::start_draining(cx)),
        }
    }

    /// Works on a ticket until it is answered or abandoned.
    fn attend(&self, ticket: Ticket, answer: impl Future<Output = Effect> + 'static) {
        let (cx, tickets) = (self.cx.clone(), self.tickets.clone());
        let task = self.cx.rt.spawn(answer.map(move |effect| {
            cx.rt.emit(effect);
            tickets.borrow_mut().remove(&ticket);
        }));
        self.tickets.borrow_mut().insert(ticket, task);
    }
}
