//! A node's handle on consensus.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use tokio::sync::mpsc;

use crate::config::Config;
use crate::disk::Disk;
use crate::event::{Event, EventSender};
use crate::file::Contents;
use crate::frontier::Frontier;
use crate::host::{Host, Role};
use crate::log::Log;
use crate::membership_plan::Seats;
use crate::message::{Reply, encode};
use crate::peers::Transport;
use crate::proposals::Proposals;
use crate::state_machine::StateMachine;
use crate::status::Status;
use crate::types::{Snapshot, SnapshotMeta, VoterId, lock};

/// A node's handle on consensus. It has no file, task or timer until a leader adds the node.
#[derive(Clone)]
pub struct Consensus(Arc<Host>);

/// The log of a cluster's only voter, as it is on a disk that is not in use.
pub struct SoleLog(Log);

impl SoleLog {
    /// As [`Consensus::log`].
    pub fn commands(&self) -> (Option<Bytes>, Vec<Bytes>) {
        self.0.commands()
    }

    /// Whether the log ends before `frontier`, and so is an old copy.
    pub fn lacks(&self, frontier: Frontier) -> bool {
        Some(frontier.entry()) > self.0.last()
    }
}

impl Consensus {
    /// Opens the disk. The caller must keep reading the events, or the voter stalls.
    pub async fn start<M: StateMachine>(
        config: Config,
        disk: impl Disk,
        transport: impl Transport,
    ) -> io::Result<(Self, mpsc::Receiver<Event>)> {
        let (event_sender, events) = EventSender::new();
        let host = Arc::new(Host {
            seeds: Arc::new(Mutex::new(config.seeds.clone())),
            config,
            runtime: tokio::runtime::Handle::current(),
            disk: Arc::new(disk),
            dial: Arc::new(transport),
            new_state: || Box::new(M::default()),
            event_sender: Arc::new(event_sender),
            role: Mutex::new(Role::Absent(Status::Abstaining)),
            life: tokio::sync::Mutex::default(),
        });
        host.start().await?;
        Ok((Self(host), events))
    }

    /// Atomically replaces the disk's log by that of a new cluster's only voter, whose state machine
    /// begins as `snapshot` or else empty. See [`Config::has_founded`].
    pub fn found(disk: &dyn Disk, config: &Config, snapshot: Option<Bytes>) -> io::Result<()> {
        let mut contents = Contents::founding(config);
        if let Some(snapshot) = snapshot {
            let log = Log::new(contents.clone());
            let meta = SnapshotMeta { last_log_id: log.last(), last_membership: log.membership() };
            (contents.snapshot, contents.entries) = (Some(Snapshot { meta, snapshot }), Vec::new());
        }
        contents.write(disk).map(drop)
    }

    /// The log on `disk`, if its only voter is the disk's own.
    pub fn sole_log(disk: &dyn Disk) -> io::Result<Option<SoleLog>> {
        let Some(contents) = disk.read()?.map(Contents::parse).transpose()? else {
            return Ok(None);
        };
        let (voter, log) = (contents.identity.voter, Log::new(contents));
        Ok((voter.is_some() && log.membership().voter_ids().eq(voter)).then_some(SoleLog(log)))
    }

    /// See [`Config::machine`].
    pub fn machine(&self) -> &str {
        &self.0.config.machine
    }

    /// This voter's snapshot, and the commands after it. The last few may not be committed.
    pub fn log(&self) -> Option<(Option<Bytes>, Vec<Bytes>)> {
        let Role::Voting(voter) = self.0.role() else { return None };
        Some(voter.me.log.commands())
    }

    /// The term and the index of the last entry in this voter's log.
    pub fn last_entry(&self) -> Option<(u64, u64)> {
        let Role::Voting(voter) = self.0.role() else { return None };
        voter.me.log.last().map(|last| (last.leader_id.term, last.index))
    }

    /// The name by which other voters' [statuses](Status::Waiting) know this one.
    pub fn name(&self) -> Option<String> {
        let Role::Voting(voter) = self.0.role() else { return None };
        Some(voter.me.name_of(voter.me.peers.id))
    }

    /// The id of this node's voter, if it has one. It is an error while the disk cannot tell.
    pub fn voter_id(&self) -> Result<Option<VoterId>, Status> {
        match self.0.role() {
            Role::Idle { .. } => Ok(None),
            Role::Voting(voter) => Ok(Some(voter.me.peers.id)),
            Role::Absent(status) => Err(status),
        }
    }

    /// The voters that this voter's log names, whether or not they respond.
    pub fn voters(&self) -> Option<Vec<SocketAddr>> {
        let Role::Voting(voter) = self.0.role() else { return None };
        let membership = voter.me.log.membership();
        let voters = membership.voter_ids().filter_map(|id| membership.membership().get_node(&id));
        Some(voters.map(|it| it.address).collect())
    }

    /// Responds to another node's [`Transport::call`]. Calls must be handled concurrently.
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

    /// Asks for [`Event::Confirmed`], if this node still leads in `term`. Serial numbers ascend.
    pub fn confirm(&self, term: u64, serial: u64) {
        self.ask(Some(term), |proposals| proposals.confirmation = Some(serial));
    }

    /// Sets the voters that the leader works towards for the rest of `term`. The leader replaces
    /// any voter whose disk is lost. A voter that stays silent becomes a learner, within the limits
    /// of `seats`.
    ///
    /// A leader that is not wanted transfers leadership, and this must then be called on the
    /// new leader.
    pub fn set_voters(&self, term: u64, seats: Seats) {
        if !seats.wanted.is_empty() {
            self.ask(Some(term), |proposals| proposals.seats = seats);
        }
    }

    /// Moves leadership to another voter, if this node leads and one is ready.
    pub fn hand_over(&self) {
        self.hand_over_to(Vec::new());
    }

    /// As [`Self::hand_over`], to one of `preferred` if any of them is ready.
    pub fn hand_over_to(&self, preferred: Vec<SocketAddr>) {
        self.ask(None, |proposals| proposals.hand_over = Some(preferred));
    }

    /// Says whether the node has stopped running. While it has, this voter still votes, but it
    /// hands over any leadership and starts no election.
    pub fn set_node_hung(&self, is_hung: bool) {
        self.0.event_sender.is_reader_hung.store(is_hung, Ordering::Relaxed);
    }

    fn ask(&self, term: Option<u64>, request: impl FnOnce(&mut Proposals)) {
        let Role::Voting(voter) = self.0.role() else { return };
        let vote = voter.me.log.vote();
        let leads = vote.committed && vote.leader_id.voted_for == voter.me.peers.id;
        if leads && term.is_none_or(|term| term == vote.leader_id.term) {
            lock(&voter.proposals).of(vote.leader_id.term).map(request);
            voter.proposed.notify_one();
            voter.confirmation_wanted.notify_one();
        }
    }

    /// Starts an election early if the leader was at `address`. A wrong hint removes the leader
    /// only if a majority of voters get the hint at the same time.
    pub fn leader_is_gone(&self, address: SocketAddr) {
        if let Role::Voting(voter) = self.0.role()
            && voter.leader() == Some(address)
            && address != self.0.config.address
        {
            lock(&voter.me.election).leader_is_gone();
        }
    }

    /// Adds the addresses of the present voters to the seeds. A voter that was replaced while it
    /// was down may know no other way to a leader, which retires it.
    pub fn voters_are_at(&self, addresses: &[SocketAddr]) {
        *lock(&self.0.seeds) = [&self.0.config.seeds, addresses].concat();
    }

    /// Counts `voters` as lost, until this voter next opens its disk. The names and the `code` come
    /// from this node's [`Status::Waiting`]. A code works once, and for no later process.
    pub async fn declare_lost(&self, code: String, voters: Vec<String>) -> io::Result<()> {
        // Use a separate task, so that the change completes even if the caller is cancelled.
        self.0.runtime.spawn(Arc::clone(&self.0).declare_lost(code, voters)).await?
    }

    /// This node's role in consensus, and anything that prevents it from voting.
    pub fn status(&self) -> Status {
        match self.0.role() {
            Role::Idle { damage, .. } => damage.map_or(Status::Idle, Status::Damaged),
            Role::Voting(voter) => voter.status(),
            Role::Absent(status) => status,
        }
    }

    /// The id of the cluster that this node's log belongs to, if the node is or was a voter.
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
