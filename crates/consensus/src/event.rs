//! The ordered stream of events from consensus to the node.

use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use tokio::sync::{Mutex, mpsc};

use crate::types::VoterId;

/// The capacity of the event channel. When it is full, applying entries waits.
const QUEUED_EVENTS: usize = 64;

/// An event from consensus. `Applied`, `Confirmed`, `ReadyVoters` and `ConfiguredVoters` are sent only
/// between `Leading` and `LostLeadership`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// This node leads, and has applied everything from earlier terms.
    Leading {
        /// The term, which is greater than that of any earlier leader.
        term: u64,
        /// The last index that `snapshot` covers.
        index: u64,
        /// The state machine as of `index`.
        snapshot: Bytes,
    },
    /// The next command is committed.
    Applied {
        /// The command's log index. Indexes increase, but are not consecutive.
        index: u64,
        /// The command, exactly as it was proposed.
        command: Bytes,
    },
    /// No later leader had been elected when the request with this serial number was made. That
    /// answers the term's earlier requests too.
    Confirmed(u64),
    /// This node no longer leads. Of its proposals not yet applied, a prefix may still commit.
    LostLeadership,
    /// The probable leader. Every voter gets this event, and it is only a hint.
    LeaderIs(Option<SocketAddr>),
    /// The sorted addresses of the voters that respond and have caught up, including the leader.
    /// There may be other voters, so this does not show which voter can safely be stopped.
    ReadyVoters(Vec<SocketAddr>),
    /// The sorted addresses, machines and ids of all members of the committed membership, responding
    /// or not: the voters (old and new, during a change) and the learners. An address appears twice
    /// while a lost disk and its replacement are both members. The number counts those that vote.
    ConfiguredVoters(Vec<(SocketAddr, Option<String>, VoterId)>, usize),
}

/// Sends events in a valid order, although several tasks produce them.
pub(crate) struct EventSender {
    events: mpsc::Sender<Event>,
    told: Mutex<Told>,
    /// Whether the node that reads the events has stopped running.
    pub is_reader_hung: AtomicBool,
}

#[derive(Default)]
struct Told {
    leading: Option<u64>,
    /// Terms up to this one are over, even if their first entry is yet to be applied.
    ended: u64,
    leader: Option<SocketAddr>,
    voters: Vec<SocketAddr>,
    configured_voters: Vec<(SocketAddr, Option<String>, VoterId)>,
    votes: usize,
}

impl EventSender {
    pub fn new() -> (Self, mpsc::Receiver<Event>) {
        let (events, receiver) = mpsc::channel(QUEUED_EVENTS);
        (Self { events, told: Mutex::default(), is_reader_hung: AtomicBool::default() }, receiver)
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
            told.configured_voters.clear();
        }
    }

    pub async fn applied(&self, term: u64, index: u64, command: Bytes) {
        let told = self.told.lock().await;
        if told.leading == Some(term) {
            self.send(Event::Applied { index, command }).await;
        }
    }

    pub async fn confirmed(&self, term: u64, serial: u64) {
        let told = self.told.lock().await;
        if told.leading == Some(term) {
            self.send(Event::Confirmed(serial)).await;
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

    /// Resets the state when an incarnation ends. The next incarnation may belong to another
    /// cluster, whose terms start again from zero.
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

    pub async fn configured_voters(
        &self,
        term: u64,
        mut configured_voters: Vec<(SocketAddr, Option<String>, VoterId)>,
        votes: usize,
    ) {
        configured_voters.sort_unstable();
        let mut told = self.told.lock().await;
        let is_new = told.configured_voters != configured_voters || told.votes != votes;
        if told.leading == Some(term) && is_new {
            self.send(Event::ConfiguredVoters(configured_voters.clone(), votes)).await;
            (told.configured_voters, told.votes) = (configured_voters, votes);
        }
    }

    async fn send(&self, event: Event) {
        // A node that is shutting down may have stopped listening.
        self.events.send(event).await.ok();
    }
}
