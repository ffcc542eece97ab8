//! Calls to other nodes, and where each voter was last seen.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, timeout, timeout_at};

use crate::config::Config;
use crate::frontier::KnownFrontier;
use crate::message::{Envelope, Position, Reply, Report, Request, encode};
use crate::types::{ClusterId, Membership, VoterId, lock};

/// Carries a request to [`Consensus::handle`](crate::Consensus::handle) on another node.
///
/// It may lose, delay or reorder calls, but must not alter them. A call that takes too long is
/// dropped. A message holds at most 4 MiB and one command. The error
/// [`io::ErrorKind::ConnectionRefused`] is a hint that the node's process has ended.
pub trait Transport: Send + Sync + 'static {
    /// Sends `request`, and waits for its reply.
    fn call(
        &self,
        to: SocketAddr,
        request: Bytes,
    ) -> impl Future<Output = io::Result<Bytes>> + Send;

    /// The addresses of all the cluster's nodes, whose [frontiers](crate::Frontier) a candidate asks
    /// for. It is given the candidate's [log](crate::Consensus::log), and must not hang.
    fn members(
        &self,
        _snapshot: Option<Bytes>,
        _commands: Vec<Bytes>,
    ) -> impl Future<Output = Vec<SocketAddr>> + Send {
        async { Vec::new() }
    }
}

/// A type-erased [`Transport`].
pub(crate) trait Dial: Send + Sync {
    fn call(&self, to: SocketAddr, request: Bytes) -> BoxFuture<'_, io::Result<Bytes>>;
    fn members(&self, log: (Option<Bytes>, Vec<Bytes>)) -> BoxFuture<'_, Vec<SocketAddr>>;
}

impl<T: Transport> Dial for T {
    fn call(&self, to: SocketAddr, request: Bytes) -> BoxFuture<'_, io::Result<Bytes>> {
        Transport::call(self, to, request).boxed()
    }

    fn members(&self, log: (Option<Bytes>, Vec<Bytes>)) -> BoxFuture<'_, Vec<SocketAddr>> {
        Transport::members(self, log.0, log.1).boxed()
    }
}

/// The timeout of a request that is served from memory.
pub(crate) const ASK_TIMEOUT: Duration = Duration::from_millis(1500);
/// The timeout of a request that waits for a flush.
pub(crate) const FLUSH_TIMEOUT: Duration = Duration::from_secs(4);
/// The most voter addresses that are remembered: far more than there are live voters.
const SIGHTINGS: usize = 32;

/// Replies by the address that gave them.
pub(crate) type Replies = BTreeMap<SocketAddr, Reply>;

pub(crate) struct Peers {
    pub cluster: ClusterId,
    pub id: VoterId,
    pub address: SocketAddr,
    pub frontier: KnownFrontier,
    pub dial: Arc<dyn Dial>,
    /// Where each voter was last seen. The membership's addresses can be older, because only a
    /// leader updates them.
    sightings: Mutex<BTreeMap<VoterId, SocketAddr>>,
    /// The voters that were declared lost, and have not been seen since. No copy of the disk has them.
    declared_lost: Mutex<BTreeSet<VoterId>>,
}

impl Peers {
    pub fn new(cluster: ClusterId, id: VoterId, config: &Config, dial: Arc<dyn Dial>) -> Self {
        let (address, frontier) = (config.address, config.frontier.clone());
        let (sightings, declared_lost) = Default::default();
        Self { cluster, id, address, frontier, dial, sightings, declared_lost }
    }

    pub fn declare_lost(&self, id: VoterId) {
        if id != self.id {
            self.forget(id);
            lock(&self.declared_lost).insert(id);
        }
    }

    pub fn declared_lost(&self) -> BTreeSet<VoterId> {
        lock(&self.declared_lost).clone()
    }

    /// Ends the declarations about all voters but `kept`.
    pub fn keep_declarations(&self, kept: &BTreeSet<VoterId>) {
        lock(&self.declared_lost).retain(|id| kept.contains(id));
    }

    pub fn saw(&self, id: VoterId, address: SocketAddr) {
        lock(&self.declared_lost).remove(&id);
        let mut sightings = lock(&self.sightings);
        sightings.insert(id, address);
        if sightings.len() > SIGHTINGS {
            sightings.pop_first();
        }
    }

    pub fn forget(&self, id: VoterId) {
        lock(&self.sightings).remove(&id);
    }

    pub fn sightings(&self) -> BTreeMap<VoterId, SocketAddr> {
        lock(&self.sightings).clone()
    }

    pub fn locate(&self, id: VoterId, recorded: SocketAddr) -> SocketAddr {
        if id == self.id {
            return self.address;
        }
        lock(&self.sightings).get(&id).copied().unwrap_or(recorded)
    }

    /// The best known address of each voter and learner.
    pub fn locate_all(&self, membership: &Membership) -> BTreeMap<VoterId, SocketAddr> {
        membership.nodes().map(|(&id, at)| (id, self.locate(id, at.address))).collect()
    }

    /// Calls one node. A refusal is returned as an error.
    pub async fn call(
        &self,
        to: SocketAddr,
        request: Request,
        deadline: Duration,
    ) -> io::Result<Reply> {
        let envelope =
            Envelope { cluster: self.cluster, from: self.id, from_address: self.address, request };
        let reply = timeout(deadline, self.dial.call(to, encode(&envelope))).await??;
        let reply = postcard::from_bytes(&reply).map_err(io::Error::other)?;
        if let Reply::Refused(why) = reply {
            return Err(io::Error::other(why));
        }
        reply.report().inspect(|report| self.learn(to, report));
        Ok(reply)
    }

    fn learn(&self, from: SocketAddr, report: &Report) {
        if report.identity.is_none_or(|identity| identity.cluster == self.cluster) {
            self.frontier.raise(report.frontier);
        }
        let Some(id) = report.voter_in(self.cluster) else { return };
        self.saw(id, from);
        if let Some(Position { led: true, leader: Some(address), vote, .. }) = report.position {
            self.saw(vote.leader_id.voted_for, address);
        }
    }

    /// Calls many nodes at once. After each reply, `timeout` may shorten the wait for the rest.
    pub async fn gather(
        &self,
        calls: BTreeMap<SocketAddr, Request>,
        deadline: Duration,
        timeout: impl Fn(&Replies) -> Option<Duration>,
    ) -> Replies {
        let mut calls: FuturesUnordered<_> = calls
            .into_iter()
            .filter(|(to, _)| *to != self.address)
            .map(|(to, request)| async move { (to, self.call(to, request, deadline).await) })
            .collect();
        let mut replies = Replies::new();
        let mut until = Instant::now() + deadline;
        while let Ok(Some((from, reply))) = timeout_at(until, calls.next()).await {
            replies.extend(reply.map(|reply| (from, reply)));
            match timeout(&replies) {
                Some(Duration::ZERO) => break,
                Some(timeout) => until = until.min(Instant::now() + timeout),
                None => {}
            }
        }
        replies
    }
}

impl Reply {
    pub fn report(&self) -> Option<&Report> {
        match self {
            Self::Report(report) | Self::Granted(report) => Some(report),
            _ => None,
        }
    }
}
