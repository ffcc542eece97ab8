//! Runs consensus on its own thread, and adapts it to the protocol's log and to the RPC link.
//!
//! On an overloaded machine, the OS delays a thread that is always busy, such as a leader's driver,
//! and favours a thread that is mostly idle. Heartbeats queued behind a thousand reports would
//! cause an election, and each election costs the next leader a thousand handshakes.
//!
//! Heartbeats therefore do not show that the driver runs, so this thread also has a watchdog.

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use stratus_consensus::{
    Config, Consensus, Event as ConsensusEvent, Folder, StateMachine, Transport,
};
use stratus_protocol::ledger::Salvage;
use stratus_protocol::{ConfiguredVoter, Event, Log, OwnVoter, Term, VoterId};
use stratus_rpc::{Arrival, Inbound, Lane, Link, LinkError};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::cluster_identity::ClusterIdentity;
use crate::frontier_keeper::{FOLDER_TIMEOUT, FrontierKeeper};
use crate::roster::Roster;

const WATCHDOG_PERIOD: Duration = Duration::from_millis(500);
/// The driver is hung if it has not advanced in this many periods. Its timers wake it several times
/// a second. Periods are counted, and not time, so that a pause of the whole process is ignored.
const HUNG_PERIODS: u32 = 10;
const MAX_DOUBLINGS: u32 = 4;
/// The limit returns to [`HUNG_PERIODS`] after ten minutes without a hang.
const FORGET_PERIODS: u32 = 1200;

/// The consensus thread, which ends when this is dropped. It sleeps unless the node is a voter.
pub(crate) struct ConsensusThread {
    runtime: Handle,
    /// The watchdog's periods since the driver last advanced.
    idle_periods: Arc<AtomicU32>,
    _open: oneshot::Sender<()>,
}

impl ConsensusThread {
    pub fn open() -> io::Result<Self> {
        let runtime = Builder::new_current_thread().thread_name("log").enable_all().build()?;
        let (_open, closed) = oneshot::channel();
        let consensus_thread =
            Self { runtime: runtime.handle().clone(), idle_periods: Arc::default(), _open };
        std::thread::Builder::new()
            .name("consensus".into())
            .spawn(move || runtime.block_on(closed))?;
        Ok(consensus_thread)
    }

    /// Shows the watchdog that the driver runs.
    pub fn note_advance(&self) {
        self.idle_periods.store(0, Relaxed);
    }

    pub fn inbound(&self) -> (Inbound, mpsc::Receiver<Arrival>) {
        Inbound::new(self.runtime.clone())
    }

    /// Runs a light task for as long as this thread lasts.
    pub fn run(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(task);
    }

    /// Starts consensus, which serves the requests that arrive at [`Self::inbound`].
    pub async fn spawn(
        &self,
        config: Config,
        folder: Folder,
        voters: Voters,
        arrivals: mpsc::Receiver<Arrival>,
    ) -> io::Result<(Consensus, mpsc::Receiver<ConsensusEvent>)> {
        let (cluster_identity, keeper) = (voters.identity.clone(), voters.keeper.clone());
        let starting = Consensus::start::<Replica>(config, folder, voters);
        let (consensus, news) = self.runtime.spawn(starting).await??;
        if let Some(id) = consensus.cluster_id().and_then(NonZeroU64::new) {
            cluster_identity.bind(id)?;
        }
        self.runtime.spawn(keeper.keep(consensus.clone()));
        self.runtime.spawn(answer(consensus.clone(), cluster_identity, arrivals));
        self.runtime.spawn(watch_driver(consensus.clone(), self.idle_periods.clone()));
        Ok((consensus, news))
    }
}

async fn watch_driver(consensus: Consensus, idle_periods: Arc<AtomicU32>) {
    let mut watchdog = Watchdog::default();
    loop {
        tokio::time::sleep(WATCHDOG_PERIOD).await;
        consensus.set_node_hung(watchdog.is_hung(idle_periods.fetch_add(1, Relaxed)));
    }
}

/// Allows the driver twice as long after each hang that has ended. Otherwise, if taking up the
/// leadership took every voter longer than the limit, each would hand over as soon as it was elected.
#[derive(Default)]
struct Watchdog {
    was_hung: bool,
    doublings: u32,
    periods_since_hang: u32,
}

impl Watchdog {
    /// Called once in each period, with the periods for which the driver has been idle.
    fn is_hung(&mut self, idle_periods: u32) -> bool {
        let is_hung = idle_periods >= HUNG_PERIODS << self.doublings;
        self.periods_since_hang =
            if is_hung { 0 } else { self.periods_since_hang.saturating_add(1) };
        match (std::mem::replace(&mut self.was_hung, is_hung), is_hung) {
            (false, true) => {
                tracing::error!("this node's main thread hangs; it will not lead until that ends")
            }
            (true, false) => self.doublings = (self.doublings + 1).min(MAX_DOUBLINGS),
            _ if self.periods_since_hang == FORGET_PERIODS => self.doublings = 0,
            _ => {}
        }
        is_hung
    }
}

async fn answer(
    consensus: Consensus,
    cluster_identity: ClusterIdentity,
    mut arrivals: mpsc::Receiver<Arrival>,
) {
    while let Some(arrival) = arrivals.recv().await {
        if let Arrival::Request(request, responder) = arrival
            && let Some((request, responder)) = cluster_identity.accept(request, responder)
        {
            let (consensus, cluster_identity) = (consensus.clone(), cluster_identity.clone());
            tokio::spawn(async move {
                let reply = consensus.handle(request).await;
                responder.answer(cluster_identity.wrap([reply]));
            });
        }
    }
}

/// The replicated state machine: the protocol's log.
#[derive(Default)]
pub(crate) struct Replica(pub Log);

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

    fn version(&self) -> u64 {
        self.0.ledger().index.0
    }

    fn snapshot(&self) -> Bytes {
        self.0.snapshot()
    }

    fn restore(snapshot: &[u8]) -> io::Result<Self> {
        Log::restore(snapshot).map(Self).map_err(io::Error::other)
    }
}

/// The transport between voters.
pub(crate) struct Voters {
    pub link: Link,
    pub identity: ClusterIdentity,
    pub keeper: FrontierKeeper,
    pub roster: Roster,
}

impl Transport for Voters {
    async fn call(&self, to: SocketAddr, request: Bytes) -> io::Result<Bytes> {
        let reply = self.identity.call(&self.link, to, Lane::Consensus, [request]).await;
        reply.map_err(|error| match error {
            LinkError::Gone => io::Error::new(io::ErrorKind::ConnectionRefused, error),
            _ => io::Error::other(error),
        })
    }

    /// Those that the log or `members/` lists. It also reads the frontier in `members/` again.
    async fn members(&self, snapshot: Option<Bytes>, commands: Vec<Bytes>) -> Vec<SocketAddr> {
        let logged = spawn_blocking(|| {
            let ledger = Salvage::of_voter(snapshot, commands)?.ledger;
            Some(Vec::from_iter(ledger.members.iter().map(|member| member.address)))
        });
        let listed = timeout(FOLDER_TIMEOUT, self.roster.read());
        let (logged, listed, _) = tokio::join!(logged, listed, self.keeper.refresh());
        let listed = listed.into_iter().flatten().flatten().map(|member| member.address);
        logged.into_iter().flatten().flatten().chain(listed).collect()
    }
}

/// The voter that this node has.
pub(crate) fn own_voter(consensus: &Consensus) -> OwnVoter {
    match consensus.voter_id() {
        Ok(Some(id)) => OwnVoter::Is(VoterId(id.into())),
        Ok(None) => OwnVoter::None,
        Err(_) => OwnVoter::Unknown,
    }
}

/// Converts a consensus event into a protocol event.
pub(crate) fn event(news: ConsensusEvent) -> Event {
    match news {
        ConsensusEvent::Leading { term, snapshot, .. } => {
            Event::Leading { term: Term(term), snapshot }
        }
        ConsensusEvent::Applied { command, .. } => Event::Applied(command),
        ConsensusEvent::Confirmed(serial) => Event::Confirmed(serial),
        ConsensusEvent::LostLeadership => Event::LostLeadership,
        ConsensusEvent::LeaderIs(leader) => Event::LeaderIs(leader),
        ConsensusEvent::ReadyVoters(voters) => Event::ReadyVoters(voters),
        ConsensusEvent::ConfiguredVoters(voters, votes) => {
            let voters = voters.into_iter().map(|(address, machine, id)| ConfiguredVoter {
                address,
                machine,
                id: VoterId(id.into()),
            });
            Event::ConfiguredVoters(voters.collect(), votes)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_driver_that_is_only_slow_is_soon_given_the_time_that_it_needs() {
        let mut watchdog = Watchdog::default();
        let mut hangs_in =
            |periods| (0..periods).filter(|&idle| watchdog.is_hung(idle)).count() > 0;
        assert_eq!([(); 3].map(|()| hangs_in(3 * HUNG_PERIODS)), [true, true, false]);
        assert!((0..FORGET_PERIODS).all(|_| !hangs_in(1)));
        assert!(hangs_in(HUNG_PERIODS + 1));
    }
}
