//! Calls and replies as packets, which can be lost, delayed, held back or cut off one way.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use rand::Rng;
use rand::rngs::StdRng;
use stratus_consensus::Transport;
use tokio::sync::oneshot;

pub type Caller = oneshot::Sender<io::Result<Bytes>>;

pub enum Body {
    Call(Bytes),
    Reply(io::Result<Bytes>),
}

impl Body {
    fn shape(&self) -> (bool, usize) {
        match self {
            Self::Call(request) => (true, request.len()),
            Self::Reply(reply) => (false, reply.as_ref().map_or(0, Bytes::len)),
        }
    }
}

pub struct Packet {
    pub from: SocketAddr,
    pub to: SocketAddr,
    pub body: Body,
    pub caller: Caller,
}

#[derive(Clone)]
pub struct Port {
    node: usize,
    pub address: SocketAddr,
    outbox: Sender<Packet>,
    members: Arc<Mutex<Vec<SocketAddr>>>,
}

impl Port {
    pub fn send(&self, to: SocketAddr, body: Body, caller: Caller) {
        self.outbox.send(Packet { from: self.address, to, body, caller }).ok();
    }
}

impl Transport for Port {
    async fn call(&self, to: SocketAddr, request: Bytes) -> io::Result<Bytes> {
        crate::checker::sent(self.node, &request);
        let (caller, reply) = oneshot::channel();
        self.send(to, Body::Call(request), caller);
        match reply.await {
            Ok(reply) => reply,
            Err(_lost) => std::future::pending().await,
        }
    }

    async fn members(&self, _: Option<Bytes>, _: Vec<Bytes>) -> Vec<SocketAddr> {
        self.members.lock().expect("unpoisoned").clone()
    }
}

pub struct Network {
    rng: StdRng,
    outbox: (Sender<Packet>, Receiver<Packet>),
    /// By the time of arrival, and then the order of sending.
    in_flight: BTreeMap<(u64, u64), Packet>,
    sent: u64,
    /// The nodes that a candidate asks for their frontiers.
    pub members: Arc<Mutex<Vec<SocketAddr>>>,
    /// The links that have been used since a test last cleared this set.
    pub used: BTreeSet<(SocketAddr, SocketAddr)>,
    pub cut: BTreeSet<(SocketAddr, SocketAddr)>,
    /// What is sent on these links arrives once they are released.
    pub held: BTreeSet<(SocketAddr, SocketAddr)>,
    /// The addresses whose firewalls refuse every call.
    pub closed: BTreeSet<SocketAddr>,
    /// The addresses whose calls are lost, while their replies arrive.
    pub mute: BTreeSet<SocketAddr>,
    pub loss: f64,
    /// The fraction of packets that are delayed by up to three seconds.
    pub strays: f64,
    pub max_delay_ms: u64,
}

impl Network {
    pub fn new(rng: StdRng) -> Self {
        Self {
            rng,
            outbox: channel(),
            in_flight: BTreeMap::new(),
            sent: 0,
            members: Arc::default(),
            used: BTreeSet::new(),
            cut: BTreeSet::new(),
            held: BTreeSet::new(),
            closed: BTreeSet::new(),
            mute: BTreeSet::new(),
            loss: 0.0,
            strays: 0.0,
            max_delay_ms: 5,
        }
    }

    pub fn port(&self, node: usize, address: SocketAddr) -> Port {
        Port { node, address, outbox: self.outbox.0.clone(), members: Arc::clone(&self.members) }
    }

    pub fn heal(&mut self) {
        self.cut.clear();
        self.held.clear();
        self.closed.clear();
        self.mute.clear();
    }

    /// The packets that have arrived at nodes that are not `asleep`.
    pub fn arrivals(&mut self, now_ms: u64, asleep: impl Fn(SocketAddr) -> bool) -> Vec<Packet> {
        // tokio wakes the watchers of one channel in random order, which must not reach `rng`.
        let mut sent = Vec::from_iter(self.outbox.1.try_iter());
        sent.sort_by_key(|packet| (packet.from, packet.to, packet.body.shape()));
        for packet in sent {
            let max_delay_ms =
                if self.rng.random_bool(self.strays) { 3000 } else { self.max_delay_ms };
            let arrival_ms = now_ms + self.rng.random_range(0..=max_delay_ms);
            self.sent += 1;
            self.used.insert((packet.from, packet.to));
            let is_muted = matches!(packet.body, Body::Call(_)) && self.mute.contains(&packet.from);
            let is_cut = is_muted || self.cut.contains(&(packet.from, packet.to));
            if !self.rng.random_bool(self.loss) && !is_cut {
                self.in_flight.insert((arrival_ms, self.sent), packet);
            }
        }
        let passes = |p: &Packet| !self.held.contains(&(p.from, p.to)) && !asleep(p.to);
        let due = self.in_flight.range(..=(now_ms, u64::MAX)).filter(|(_, packet)| passes(packet));
        let due = Vec::from_iter(due.map(|(key, _)| *key));
        due.iter().filter_map(|key| self.in_flight.remove(key)).collect()
    }
}
