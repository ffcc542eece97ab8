//! One run of a node: the real `Consensus` on a runtime and a clock of its own.
//!
//! Dropping the runtime is a kill, and not driving it is a pause.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use stratus_consensus::{Config, Consensus, Event, KnownFrontier, StateMachine};
use tokio::runtime::Runtime;
use tokio::sync::mpsc::Receiver;

use crate::checker::{self, Chain, Proposal};
use crate::disk::Disk;
use crate::network::{Body, Caller, Port};

/// What a leading node knows from its events.
pub struct Leadership {
    pub term: u64,
    pub voters: Vec<SocketAddr>,
    pub configured_voters: Vec<SocketAddr>,
    pub confirmations: usize,
    replica: Chain,
    proposed: u64,
}

pub struct Process {
    pub consensus: Consensus,
    pub leadership: Option<Leadership>,
    pub frontier: KnownFrontier,
    /// Whether its events reach the checker and `leadership`.
    pub is_checked: bool,
    events: Receiver<Event>,
    port: Port,
    runtime: Runtime,
}

impl Process {
    pub fn start(config: Config, disk: Disk, port: Port) -> Self {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        // tokio wakes the watchers of a channel in random order, unless it is given a seed.
        #[cfg(tokio_unstable)]
        builder.rng_seed(tokio::runtime::RngSeed::from_bytes(b"consensus"));
        let runtime = builder.enable_time().start_paused(true).build().expect("a runtime");
        let frontier = config.frontier.clone();
        let started = runtime.block_on(Consensus::start::<Chain>(config, disk, port.clone()));
        let (consensus, events) = started.expect("founding is not interrupted");
        Self { consensus, leadership: None, frontier, is_checked: true, events, port, runtime }
    }

    pub fn run_for(&mut self, ms: u64) {
        self.runtime.block_on(async { tokio::time::sleep(Duration::from_millis(ms)).await });
        while let Ok(event) = self.events.try_recv() {
            if self.is_checked {
                self.hear(event);
            }
        }
    }

    /// Advances the process's clock without running any task.
    pub fn skip(&self, ms: u64) {
        self.runtime.block_on(tokio::time::advance(Duration::from_millis(ms)));
    }

    pub fn stop(&self) {
        self.runtime.block_on(self.consensus.stop());
    }

    pub fn serve(&self, from: SocketAddr, request: Bytes, caller: Caller) {
        let (consensus, port) = (self.consensus.clone(), self.port.clone());
        self.runtime.spawn(async move {
            port.send(from, Body::Reply(Ok(consensus.handle(request).await)), caller);
        });
    }

    /// Hands over an operator's declaration, which the process may refuse.
    pub fn declare_lost(&self, code: String, voters: Vec<String>) {
        let consensus = self.consensus.clone();
        self.runtime.spawn(async move { consensus.declare_lost(code, voters).await });
    }

    pub fn with<T>(&self, act: impl FnOnce(&Consensus) -> T) -> T {
        let _clock = self.runtime.enter();
        act(&self.consensus)
    }

    pub fn propose(&mut self, padding: usize) {
        let Some(Leadership { term, proposed, .. }) = &mut self.leadership else { return };
        self.consensus.propose(*term, Proposal { term: *term, number: *proposed }.encode(padding));
        *proposed += 1;
    }

    fn hear(&mut self, event: Event) {
        match (event, &mut self.leadership) {
            (Event::Leading { term, snapshot, .. }, None) => {
                let replica = Chain::restore(&snapshot).expect("a snapshot");
                checker::leading(term, &replica);
                let (voters, configured_voters, confirmations) = Default::default();
                self.leadership = Some(Leadership {
                    term,
                    voters,
                    configured_voters,
                    confirmations,
                    replica,
                    proposed: 0,
                });
            }
            (Event::Applied { index, command }, Some(leadership)) => {
                leadership.replica.apply(index, &command)
            }
            (Event::Confirmed(newest_term), Some(leadership)) if newest_term <= leadership.term => {
                leadership.confirmations += 1
            }
            (Event::ReadyVoters(voters), Some(leadership)) => leadership.voters = voters,
            (Event::ConfiguredVoters(configured_voters, _), Some(leadership)) => {
                leadership.configured_voters =
                    configured_voters.into_iter().map(|it| it.0).collect()
            }
            (Event::LostLeadership, Some(_)) => self.leadership = None,
            (Event::LeaderIs(_), _) => {}
            (event, _) => checker::violation(format!("out of place: {event:?}")),
        }
    }
}
