//! What a node does, with no socket, file, clock or thread.

#![allow(dead_code, unused_imports)]

mod event;
mod ids;
pub mod ledger;
mod request;
mod status;
mod message {
    pub(crate) fn encode(value: &impl serde::Serialize) -> bytes::Bytes {
        postcard::to_stdvec(value).expect("every message can be encoded").into()
    }
}

pub use event::*;
pub use ids::*;
pub use ledger::{Ledger, Log};
pub use request::{Error, Request, Response};
pub use status::*;
pub use stratus_planner::NodeId;

/// One node. It is not `Send`: make it on the thread that drives it.
pub struct Node(std::rc::Rc<std::cell::RefCell<Ledger>>);

impl Node {
    /// A node whose disk holds `found`. Call [`Node::advance`] next.
    pub fn new(_config: Config, _found: Vec<Found>) -> Node {
        Node(Default::default())
    }

    /// Takes note of an event. Nothing comes of it until [`Node::advance`].
    pub fn handle(&mut self, _event: Event) {}

    /// Does all that can be done at `now`, and returns what it wants done.
    pub fn advance(&mut self, _now: Time) -> Vec<Effect> {
        Vec::new()
    }

    /// When to advance it again if nothing happens.
    pub fn wake_at(&self) -> Option<Time> {
        None
    }

    /// Its replica of the ledger.
    pub fn ledger(&self) -> std::cell::Ref<'_, Ledger> {
        self.0.borrow()
    }

    /// Its id, once it has joined.
    pub fn id(&self) -> Option<NodeId> {
        None
    }

    /// What it has done so far.
    pub fn counters(&self) -> Counters {
        Counters::default()
    }
}
