//! Fits consensus to the protocol's log and to the link.

use std::io;
use std::net::SocketAddr;

use bytes::Bytes;
use stratus_consensus::{StateMachine, Transport};
use stratus_link::{Lane, Link};
use stratus_protocol::{Event, Log, Term};

use crate::peers::Service;

/// What the voters replicate.
#[derive(Default)]
pub(crate) struct Replica(Log);

impl StateMachine for Replica {
    fn apply(&mut self, _index: u64, entry: &[u8]) {
        self.0.apply(Bytes::copy_from_slice(entry));
    }

    fn snapshot(&self) -> Bytes {
        self.0.snapshot()
    }

    fn restore(snapshot: &[u8]) -> io::Result<Self> {
        Log::restore(snapshot).map(Self).map_err(io::Error::other)
    }
}

/// How voters reach each other.
pub(crate) struct Voters(pub Link);

impl Transport for Voters {
    async fn call(&self, to: SocketAddr, request: Bytes) -> io::Result<Bytes> {
        let question = Service::Consensus.question([request]);
        self.0.call(to, Lane::Control, question).await.map_err(io::Error::other)
    }
}

/// News from consensus, as the protocol takes it.
pub(crate) fn event(news: stratus_consensus::Event) -> Event {
    use stratus_consensus::Event as News;
    match news {
        News::Leading { term, snapshot, .. } => Event::Leading { term: Term(term), snapshot },
        News::Applied { command, .. } => Event::Applied(command),
        News::Deposed => Event::Deposed,
        News::LeaderIs(leader) => Event::LeaderIs(leader),
        News::Voters(voters) => Event::Voters(voters),
    }
}
