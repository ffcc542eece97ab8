//! The handle through which clients use a running node.

use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use stratus_consensus::{Frontier, Status};
use stratus_protocol::ledger::{Ledger, Member};
use stratus_protocol::{Error, Event, MemoryPool, Request, Requester, Response, Ticket};
use stratus_rpc::{Link, Traffic};
use tokio::sync::{Semaphore, oneshot};

use crate::inbox::{Client, DriverMessage, Inbox, View};
use crate::rescue::Rescuer;

/// The most requests that may be open at once, those that wait for a commit included.
const MAX_REQUESTS: usize = 16_384;

/// The first ticket for client requests. Tickets for peer requests start from zero.
const FIRST_TICKET: u64 = 1 << 63;

/// A running node. Clones are cheap, and work from any thread.
#[derive(Clone)]
pub struct Handle(Arc<Shared>);

struct Shared {
    inbox: Inbox,
    link: Link,
    rescuer: Rescuer,
    memory: Arc<MemoryPool>,
    room: Arc<Semaphore>,
    tickets: AtomicU64,
    ready: AtomicBool,
    claimed: AtomicBool,
    lack_of_leader: parking_lot::Mutex<Option<String>>,
}

/// A guard that abandons a request when dropped, unless its ticket has been cleared.
struct Waiting<'a>(&'a Inbox, Option<Ticket>);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        if let Some(ticket) = self.1 {
            self.0.report(Event::Abandoned(ticket));
        }
    }
}

impl Handle {
    pub(crate) fn new(inbox: Inbox, link: Link, rescuer: Rescuer, memory: Arc<MemoryPool>) -> Self {
        Self(Arc::new(Shared {
            inbox,
            link,
            rescuer,
            memory,
            room: Arc::new(Semaphore::new(MAX_REQUESTS)),
            tickets: AtomicU64::new(FIRST_TICKET),
            ready: AtomicBool::new(false),
            claimed: AtomicBool::new(false),
            lack_of_leader: Default::default(),
        }))
    }

    /// Makes a request. Dropping the future abandons it, though it may still take effect.
    /// A change is applied once for all the attempts that name one call.
    pub async fn call(&self, requester: Requester, request: Request) -> Result<Response, Error> {
        let _room = self.0.room.clone().try_acquire_owned().map_err(|_| {
            Error::Busy("this node has too many open requests: try again, or try another".into())
        })?;
        let ticket = Ticket(self.0.tickets.fetch_add(1, Relaxed));
        let (reply, response) = oneshot::channel();
        self.0.inbox.send(DriverMessage::Request(
            ticket,
            requester,
            request,
            Client { reply, _room },
        ));
        let mut waiting = Waiting(&self.0.inbox, Some(ticket));
        let response = response.await;
        waiting.1.take();
        response.map_err(|_| stopping())?
    }

    /// Looks at the node's state. `look` runs on the protocol's thread, so it must be quick.
    pub async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&View<'_>) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let (reply, seen) = oneshot::channel();
        self.0.inbox.send(DriverMessage::Inspect(Box::new(|view| drop(reply.send(look(view))))));
        seen.await.map_err(|_| stopping())
    }

    /// The account of the node's memory.
    pub fn memory(&self) -> &Arc<MemoryPool> {
        &self.0.memory
    }

    /// Whether the node has joined and caught up.
    pub fn ready(&self) -> bool {
        self.0.ready.load(Relaxed) && !self.is_superseded()
    }

    /// The id of the node's cluster. A return to a backup with `restore`, or a rescue, changes it.
    pub fn cluster_id(&self) -> Option<NonZeroU64> {
        self.0.rescuer.identity.id()
    }

    /// Whether a rescued cluster has taken the place of this node's cluster.
    pub fn is_superseded(&self) -> bool {
        self.0.rescuer.identity.is_superseded()
    }

    pub(crate) async fn stored_records(&self) -> Result<stratus_protocol::StoredRecords, Error> {
        let (reply, listed) = oneshot::channel();
        self.0.inbox.send(DriverMessage::ListRecords(reply));
        listed.await.map_err(|_| stopping())
    }

    pub(crate) fn rescuer(&self) -> &Rescuer {
        &self.0.rescuer
    }

    pub(crate) fn set_ready(&self) {
        self.0.ready.store(true, Relaxed);
    }

    /// Whether the node has verified and listed its part of the batch and commit tables, which it
    /// does after it has joined.
    pub fn has_claimed_all(&self) -> bool {
        self.0.claimed.load(Relaxed)
    }

    /// What this node knows of why no leader answers it, if none does.
    pub fn lack_of_leader(&self) -> Option<String> {
        self.0.lack_of_leader.lock().clone()
    }

    pub(crate) fn set_lack_of_leader(&self, why: Option<String>) {
        *self.0.lack_of_leader.lock() = why;
    }

    pub(crate) fn set_claimed(&self) {
        self.0.claimed.store(true, Relaxed);
    }

    /// The traffic counters of the node's links.
    pub fn traffic(&self) -> Traffic {
        self.0.link.traffic()
    }

    /// The node's consensus status. Its `Display` tells an operator what is wrong, if anything.
    pub fn voting(&self) -> Status {
        self.0.rescuer.consensus.status()
    }

    /// The name of the voter whose log this node has open, if any.
    pub fn voter(&self) -> Option<String> {
        self.0.rescuer.consensus.name()
    }

    /// Tells this node's waiting voter that the disks of `voters` are gone. It needs no leader.
    pub async fn declare_lost(&self, code: String, voters: Vec<String>) -> Result<(), Error> {
        let declared = self.0.rescuer.consensus.declare_lost(code, voters).await;
        declared.map_err(|why| Error::Conflict(format!("{why}; read this node's /v1/health again")))
    }

    /// The newest ledger that this node has, in its memory or its voter's log.
    pub async fn newest_ledger(&self) -> Result<Ledger, Error> {
        Ok(self.salvage().await?.ledger)
    }

    /// A message for the operator, if a node of another cluster has responded recently.
    pub fn conflict(&self) -> Option<String> {
        self.0.rescuer.identity.conflict()
    }

    /// The label of the node's machine.
    pub fn machine(&self) -> &str {
        self.0.rescuer.consensus.machine()
    }

    /// Whether the node is a voter whose vote counts.
    pub fn votes(&self) -> bool {
        matches!(self.voting(), Status::Following | Status::Leading)
    }

    /// Whether the node is a voter whose vote does not count yet, as just after a restart.
    pub fn abstains(&self) -> bool {
        use Status::{Abstaining, Failing, Learning, Refusing, Waiting};
        matches!(self.voting(), Abstaining | Learning | Waiting(_) | Refusing(_) | Failing(_))
    }

    /// The newest entry of the log that this node or its `members/` knows to be committed. Unless
    /// that folder fails or hangs, it has been saved there.
    pub async fn frontier(&self) -> Option<Frontier> {
        self.0.rescuer.keeper.refresh().await
    }

    /// The term and the index of the last entry in this node's log, if it has one.
    pub fn last_entry(&self) -> Option<(u64, u64)> {
        self.0.rescuer.consensus.last_entry()
    }

    /// Whether this node has no log, and the cluster lacks the vote that it would give. That is so
    /// if its log is damaged, or if every machine is to vote and this one does not.
    pub async fn lacks_its_log(&self) -> Result<bool, Error> {
        let is_damaged = match self.voting() {
            Status::Damaged(_) => true,
            Status::Idle => false,
            _ => return Ok(false),
        };
        let address = self.0.rescuer.address;
        self.inspect(move |View { ledger, .. }| {
            let seats = ledger.voters_for(Member::may_vote);
            ledger.voters.len() < seats
                && (is_damaged
                    || !ledger.has_voting_machines(seats + 1, Member::may_vote)
                        && is_on_machine_without_voter(ledger, address))
        })
        .await
    }

    /// Has the node hand over its work and data, after which its driver returns.
    pub fn drain(&self) {
        self.0.inbox.report(Event::Drain);
    }

    /// Has the node hand over its work but keep its data, after which its driver returns.
    pub fn stop_as_planned(&self) {
        self.0.inbox.report(Event::PlannedStop);
    }
}

/// Whether a staying member is at `address`, and no node of its machine is a ready voter.
fn is_on_machine_without_voter(ledger: &Ledger, address: SocketAddr) -> bool {
    let alive = || ledger.members.iter().filter(|it| it.is_alive());
    let voting = alive().filter(|it| ledger.voters.contains(&it.address));
    let voters = Vec::from_iter(voting.map(|it| it.id));
    alive()
        .any(|it| it.address == address && !it.draining && !ledger.shares_machine(it.id, &voters))
}

fn stopping() -> Error {
    Error::Unavailable("this node is stopping: try another".into())
}
