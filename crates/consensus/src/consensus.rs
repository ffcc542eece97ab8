//! A node's handle on consensus.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use tokio::sync::mpsc;

use crate::disk::Disk;
use crate::event::{Event, EventSender};
use crate::host::{Config, Host, Role};
use crate::message::{Reply, encode};
use crate::peers::{Transport, dial};
use crate::proposals::Proposals;
use crate::state_machine::StateMachine;
use crate::status::Status;
use crate::types::lock;

/// A node's part in consensus. Until it is recruited it has no file, task or timer.
#[derive(Clone)]
pub struct Consensus(Arc<Host>);

impl Consensus {
    /// Opens the disk. The events must be read all the time, or the voter stalls.
    pub async fn start<M: StateMachine>(
        config: Config,
        disk: impl Disk,
        transport: impl Transport,
    ) -> io::Result<(Self, mpsc::Receiver<Event>)> {
        let (event_sender, events) = EventSender::new();
        let host = Arc::new(Host {
            config,
            disk: Arc::new(disk),
            dial: dial(transport),
            new_state: || Box::new(M::default()),
            event_sender: Arc::new(event_sender),
            role: Mutex::new(Role::Absent(Status::Abstaining)),
            life: tokio::sync::Mutex::default(),
        });
        host.start().await?;
        Ok((Self(host), events))
    }

    /// Answers another node's [`Transport::call`]. Calls must be handled concurrently.
    pub async fn handle(&self, request: Bytes) -> Bytes {
        let reply = match postcard::from_bytes(&request) {
            Ok(envelope) => self.0.handle(envelope).await,
            Err(error) => Err(io::Error::other(error)),
        };
        encode(&reply.unwrap_or_else(|error| Reply::Refused(error.to_string())))
    }

    /// Queues a command, if this node still leads in `term`.
    ///
    /// The commands of a term commit in order and without gaps, up to [`Event::LostLeadership`].
    pub fn propose(&self, term: u64, command: Bytes) {
        self.ask(Some(term), |proposals| proposals.push(command));
    }

    /// Makes the leader work towards these voters for the rest of `term`, replacing any whose
    /// disk is lost. If it is not among them it hands over, and its successor must be told again.
    /// An address that is listed twice keeps a seat for a voter whose address another has taken.
    pub fn set_voters(&self, term: u64, wanted: Vec<SocketAddr>) {
        if !wanted.is_empty() {
            self.ask(Some(term), |proposals| proposals.wanted = Some(wanted));
        }
    }

    /// Moves leadership to another voter, if this node leads and one is ready.
    pub fn hand_over(&self) {
        self.ask(None, |proposals| proposals.hand_over = true);
    }

    fn ask(&self, term: Option<u64>, request: impl FnOnce(&mut Proposals)) {
        let Role::Voting(voter) = self.0.role() else { return };
        let vote = voter.me.log.vote();
        let leads = vote.committed && vote.leader_id.voted_for == voter.me.peers.id;
        if leads && term.is_none_or(|term| term == vote.leader_id.term) {
            lock(&voter.proposals).of(vote.leader_id.term).map(request);
            voter.proposed.notify_one();
        }
    }

    /// Starts an election early if the leader was at `address`. A wrong hint deposes nobody,
    /// unless a majority gets it at once.
    pub fn leader_is_gone(&self, address: SocketAddr) {
        if let Role::Voting(voter) = self.0.role()
            && voter.leader() == Some(address)
            && address != self.0.config.address
        {
            lock(&voter.me.election).leader_is_gone();
        }
    }

    /// This node's part, and what stands in its way.
    pub fn status(&self) -> Status {
        match self.0.role() {
            Role::Idle { damage, .. } => damage.map_or(Status::Idle, Status::Damaged),
            Role::Voting(voter) => voter.status(),
            Role::Absent(status) => status,
        }
    }

    /// Names the founding that this node's log descends from, if the node votes or once did.
    pub fn cluster_id(&self) -> Option<u64> {
        let identity = match self.0.role() {
            Role::Idle { retired, .. } => retired?,
            Role::Voting(voter) => voter.me.identity,
            Role::Absent(_) => return None,
        };
        identity.cluster.0.first_chunk().copied().map(u64::from_le_bytes)
    }

    /// Stops voting, and closes the file.
    pub async fn stop(&self) {
        self.0.stop().await;
    }
}
