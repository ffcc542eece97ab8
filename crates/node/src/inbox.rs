//! How other threads and tasks reach the driver.

use stratus_protocol::{
    Counters, Error, Event, Ledger, NodeId, Request, Requester, Response, StoredRecords, Ticket,
};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

/// A node's state at one instant.
pub struct View<'a> {
    /// The node's ledger, which may be stale. [`Request::CatchUp`] brings it up to date.
    pub ledger: &'a Ledger,
    /// The node's id, once it has joined.
    pub id: Option<NodeId>,
    /// Whether a leader has responded lately. Only a leader finds out that a node has stopped.
    pub has_leader: bool,
    /// The node's counters since it started.
    pub counters: Counters,
}

/// The driver's end of an open request.
pub(crate) struct Client {
    pub reply: oneshot::Sender<Result<Response, Error>>,
    pub _room: OwnedSemaphorePermit,
}

pub(crate) enum DriverMessage {
    Event(Event),
    Request(Ticket, Requester, Request, Client),
    Inspect(Box<dyn FnOnce(&View<'_>) + Send>),
    ListRecords(oneshot::Sender<StoredRecords>),
    /// The store's file has been deleted, replaced or truncated.
    FolderLost,
}

/// The sender for messages to the driver. The channel is unbounded, so that workers never block.
/// Its length is still limited, because the protocol limits its effects and the handle limits
/// requests.
#[derive(Clone)]
pub(crate) struct Inbox(mpsc::UnboundedSender<DriverMessage>);

impl Inbox {
    pub fn new() -> (Self, mpsc::UnboundedReceiver<DriverMessage>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(sender), receiver)
    }

    /// Sends a message, or drops it if the driver has stopped.
    pub fn send(&self, mail: DriverMessage) {
        drop(self.0.send(mail));
    }

    pub fn report(&self, event: Event) {
        self.send(DriverMessage::Event(event));
    }
}
