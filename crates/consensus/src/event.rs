//! The one ordered stream by which a node hears from consensus.

use std::net::SocketAddr;

use bytes::Bytes;
use tokio::sync::{Mutex, mpsc};

/// Applying waits for a node that falls this far behind.
const QUEUED_EVENTS: usize = 64;

/// News from consensus. `Applied`, `Voters` and `Seats` come only while it is `Leading`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// This node leads, and has applied everything from earlier terms.
    Leading {
        /// Greater than that of any earlier leader.
        term: u64,
        /// The last index that `snapshot` covers.
        index: u64,
        /// The state machine as of `index`.
        snapshot: Bytes,
    },
    /// The next command is committed.
    Applied {
        /// Rises, with gaps.
        index: u64,
        /// As it was proposed.
        command: Bytes,
    },
    /// This node no longer leads. Of its proposals not yet applied, a prefix may still commit.
    LostLeadership,
    /// A hint, on any voter, of who leads.
    LeaderIs(Option<SocketAddr>),
    /// The voters in force that answer and have caught up, in order, the leader among them.
    /// Others may be in force too, so this does not show whose vote can be done without.
    ReadyVoters(Vec<SocketAddr>),
    /// The address of every seat in the committed membership, in order, whether or not it answers:
    /// the voters, of both halves during a change, and the recruits who may become voters. An
    /// address comes twice while a lost disk and its successor both have a seat.
    ConfiguredVoters(Vec<SocketAddr>),
}

/// Keeps the stream well formed, though several tasks write to it.
pub(crate) struct EventSender {
    events: mpsc::Sender<Event>,
    told: Mutex<Told>,
}

#[derive(Default)]
struct Told {
    leading: Option<u64>,
    /// Terms up to this one are over, even if their first entry is yet to be applied.
    ended: u64,
    leader: Option<SocketAddr>,
    voters: Vec<SocketAddr>,
    seats: Vec<SocketAddr>,
}

impl EventSender {
    pub fn new() -> (Self, mpsc::Receiver<Event>) {
        let (events, receiver) = mpsc::channel(QUEUED_EVENTS);
        (Self { events, told: Mutex::default() }, receiver)
    }

    pub async fn is_leading(&self, term: u64) -> bool {
        self.told.lock().await.leading == Some(term)
    }

    pub async fn leading(&self, term: u64, index: u64, snapshot: Bytes) {
        let mut told = self.told.lock().await;
        if term > told.ended {
            self.send(Event::Leading { term, index, snapshot }).await;
            told.leading = Some(term);
            told.voters.clear();
            told.seats.clear();
        }
    }

    pub async fn applied(&self, term: u64, index: u64, command: Bytes) {
        let told = self.told.lock().await;
        if told.leading == Some(term) {
            self.send(Event::Applied { index, command }).await;
        }
    }

    /// Ends any leadership in `term` or before.
    pub async fn end(&self, term: u64) {
        let mut told = self.told.lock().await;
        told.ended = told.ended.max(term);
        if told.leading.is_some_and(|leading| leading <= term) {
            self.send(Event::LostLeadership).await;
            told.leading = None;
        }
    }

    /// Ends an incarnation. The next may belong to another cluster, whose terms start afresh.
    pub async fn reset(&self) {
        self.end(u64::MAX).await;
        self.leader_is(None).await;
        self.told.lock().await.ended = 0;
    }

    pub async fn leader_is(&self, leader: Option<SocketAddr>) {
        let mut told = self.told.lock().await;
        if told.leader != leader {
            self.send(Event::LeaderIs(leader)).await;
            told.leader = leader;
        }
    }

    pub async fn voters(&self, term: u64, voters: Vec<SocketAddr>) {
        let mut told = self.told.lock().await;
        if told.leading == Some(term) && told.voters != voters {
            self.send(Event::ReadyVoters(voters.clone())).await;
            told.voters = voters;
        }
    }

    pub async fn seats(&self, term: u64, mut seats: Vec<SocketAddr>) {
        seats.sort_unstable();
        let mut told = self.told.lock().await;
        if told.leading == Some(term) && told.seats != seats {
            self.send(Event::ConfiguredVoters(seats.clone())).await;
            told.seats = seats;
        }
    }

    async fn send(&self, event: Event) {
        // A node that is shutting down may have stopped listening.
        self.events.send(event).await.ok();
    }
}
