//! How other threads and tasks reach the driver.

use stratus_protocol::ledger::Call;
use stratus_protocol::{Counters, Error, Event, Ledger, NodeId, Request, Response, Ticket};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

/// A node's state at one instant.
pub struct View<'a> {
    /// Its replica of the ledger, which may lag: [`Request::Sync`] brings it up to date.
    pub ledger: &'a Ledger,
    /// Its id, once it has joined.
    pub id: Option<NodeId>,
    /// What it has done since it started.
    pub counters: Counters,
}

/// The driver's end of an open request.
pub(crate) struct Client {
    pub reply: oneshot::Sender<Result<Response, Error>>,
    pub _room: OwnedSemaphorePermit,
}

pub(crate) enum DriverMessage {
    Event(Event),
    Request(Ticket, Option<Call>, Request, Client),
    Inspect(Box<dyn FnOnce(&View<'_>) + Send>),
    /// The store's file has been deleted, replaced or truncated.
    FolderLost,
}

/// The channel has no bound of its own, so that a worker never blocks on it. It holds only the
/// results of what the protocol asked for, which it limits, and requests that a handle admitted.
#[derive(Clone)]
pub(crate) struct Inbox(mpsc::UnboundedSender<DriverMessage>);

impl Inbox {
    pub fn new() -> (Self, mpsc::UnboundedReceiver<DriverMessage>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(sender), receiver)
    }

    /// Once the driver has stopped, mail is dropped.
    pub fn send(&self, mail: DriverMessage) {
        drop(self.0.send(mail));
    }

    pub fn report(&self, event: Event) {
        self.send(DriverMessage::Event(event));
    }
}
