//! Runs consensus on a thread of its own, fitted to the protocol's log and to the link.
//!
//! On a full machine the scheduler starves a thread that is always busy, as a leader's is, and
//! favours one that seldom is. Heartbeats that queued behind a thousand reports would start an
//! election, and each election brings the next leader a thousand handshakes.

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU64;

use bytes::Bytes;
use stratus_consensus::{Config, Consensus, Event as News, Folder, StateMachine, Transport};
use stratus_protocol::{Event, Log, Term};
use stratus_rpc::{Arrival, Desk, Lane, Link};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, oneshot};

use crate::binding::Binding;

/// The thread, which ends when this is dropped. It sleeps unless the node is a voter.
pub(crate) struct Chamber {
    runtime: Handle,
    _open: oneshot::Sender<()>,
}

impl Chamber {
    pub fn open() -> io::Result<Self> {
        let runtime = Builder::new_current_thread().thread_name("log").enable_all().build()?;
        let (_open, closed) = oneshot::channel();
        let chamber = Self { runtime: runtime.handle().clone(), _open };
        std::thread::Builder::new()
            .name("consensus".into())
            .spawn(move || runtime.block_on(closed))?;
        Ok(chamber)
    }

    pub fn desk(&self) -> (Desk, mpsc::Receiver<Arrival>) {
        Desk::new(self.runtime.clone())
    }

    /// Starts consensus, and has it answer what arrives at [`Self::desk`].
    pub async fn convene(
        &self,
        config: Config,
        folder: Folder,
        link: Link,
        binding: Binding,
        arrivals: mpsc::Receiver<Arrival>,
    ) -> io::Result<(Consensus, mpsc::Receiver<News>)> {
        let starting = Consensus::start::<Replica>(config, folder, Voters(link, binding.clone()));
        let (consensus, news) = self.runtime.spawn(starting).await??;
        if let Some(id) = consensus.cluster_id().and_then(NonZeroU64::new) {
            binding.bind(id)?;
        }
        self.runtime.spawn(answer(consensus.clone(), binding, arrivals));
        Ok((consensus, news))
    }
}

async fn answer(consensus: Consensus, binding: Binding, mut arrivals: mpsc::Receiver<Arrival>) {
    while let Some(arrival) = arrivals.recv().await {
        if let Arrival::Question(request, responder) = arrival
            && let Some((request, responder)) = binding.accept(request, responder)
        {
            let (consensus, binding) = (consensus.clone(), binding.clone());
            tokio::spawn(async move {
                let reply = consensus.handle(request).await;
                responder.answer(binding.wrap([reply]));
            });
        }
    }
}

/// What the voters replicate.
#[derive(Default)]
struct Replica(Log);

impl StateMachine for Replica {
    fn apply(&mut self, index: u64, entry: &[u8]) {
        if self.0.apply(Bytes::copy_from_slice(entry)).is_err() {
            tracing::error!(
                index,
                "this voter's ledger differs from the leader's; drain this node and start it with \
                 an empty folder, or the leader if every node says so"
            );
        }
    }

    fn snapshot(&self) -> Bytes {
        self.0.snapshot()
    }

    fn restore(snapshot: &[u8]) -> io::Result<Self> {
        Log::restore(snapshot).map(Self).map_err(io::Error::other)
    }
}

/// How voters reach each other.
struct Voters(Link, Binding);

impl Transport for Voters {
    async fn call(&self, to: SocketAddr, request: Bytes) -> io::Result<Bytes> {
        let Self(link, binding) = self;
        binding.call(link, to, Lane::Consensus, [request]).await.map_err(io::Error::other)
    }
}

/// News from consensus, as the protocol takes it.
pub(crate) fn event(news: News) -> Event {
    match news {
        News::Leading { term, snapshot, .. } => Event::Leading { term: Term(term), snapshot },
        News::Applied { command, .. } => Event::Applied(command),
        News::Deposed => Event::Deposed,
        News::LeaderIs(leader) => Event::LeaderIs(leader),
        News::Voters(voters) => Event::Voters(voters),
        News::Seats(seats) => Event::Seats(seats),
    }
}
