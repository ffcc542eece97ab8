//! A node's connections: made when first needed, watched by one timer, closed when long idle.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::MissedTickBehavior;
use tokio_util::task::AbortOnDropHandle;

use crate::callee::Callee;
use crate::caller::Caller;
use crate::frame::CallId;
use crate::socket::{self, Meter};
use crate::tls::Tls;
use crate::{Arrival, Authority, Call, LinkError, Payload, Ticket};

/// Silence is counted in ticks that this process lived through, and not by the clock, so that a
/// node that was itself paused does not wake up to blame its peers.
pub(crate) const SILENT_TICKS: u32 = 5;

/// Long enough for connections to last from one cycle to the next.
pub(crate) const IDLE_TICKS: u32 = 600;

/// While this many arrivals wait, connections stop reading and TCP holds the senders back.
const ARRIVALS_MAX: usize = 256;

const CALLEES_MAX: usize = 16_384;

/// Each lane has a TCP connection of its own, so no buffer is shared between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    /// Calls between voters, which may have a [`Desk`] of their own.
    Consensus,
    /// Calls that are small both ways and must not wait.
    Control,
    /// Calls for data that a step or a reader is waiting for.
    Halo,
    /// Calls for data that can take its time.
    Bulk,
}

/// Where connections are served.
#[derive(Clone)]
pub struct Desk {
    pub(crate) runtime: Handle,
    pub(crate) arrivals: mpsc::Sender<Arrival>,
}

impl Desk {
    /// A desk whose connections run on `runtime`, and the queue of what arrives at it.
    pub fn new(runtime: Handle) -> (Self, mpsc::Receiver<Arrival>) {
        let (arrivals, queue) = mpsc::channel(ARRIVALS_MAX);
        (Self { runtime, arrivals }, queue)
    }
}

/// How to set up a link.
#[derive(Clone)]
pub struct Config {
    /// Where to listen. Outgoing connections come from this IP too, if it is a specific one.
    pub listen: SocketAddr,
    /// The cluster's identity.
    pub authority: Authority,
    /// The version of the payloads' format. Peers with another are refused.
    pub wire_version: u32,
    /// How often a quiet callee is pinged. After five such ticks it is [`LinkError::Silent`].
    pub tick: Duration,
    /// Serves [`Lane::Consensus`] apart, so that it is heard however busy the other lanes are.
    pub consensus: Option<Desk>,
}

impl Config {
    /// The usual settings, with a tick of one second.
    pub fn new(listen: SocketAddr, authority: Authority, wire_version: u32) -> Self {
        Self { listen, authority, wire_version, tick: Duration::from_secs(1), consensus: None }
    }
}

/// What a link has carried since it was bound.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    /// Bytes written to sockets, those of TLS included.
    pub sent_bytes: u64,
    /// Bytes read from sockets.
    pub received_bytes: u64,
    /// Calls made.
    pub calls: u64,
    /// Connections open now, in either direction.
    pub connections: usize,
}

/// What the connections of one link share.
pub(crate) struct Endpoint {
    pub address: SocketAddr,
    pub tls: Tls,
    pub meter: Arc<Meter>,
    tick: Duration,
    desk: Desk,
    consensus: Option<Desk>,
    callers: Mutex<HashMap<(SocketAddr, Lane), Arc<Caller>>>,
    callees: Mutex<Vec<Arc<Callee>>>,
    calls: AtomicU64,
    tickets: AtomicU64,
    warned_this_tick: AtomicBool,
}

/// A node's means of calling others. Dropping the last clone closes every connection.
#[derive(Clone)]
pub struct Link(Arc<Owner>);

struct Owner {
    endpoint: Arc<Endpoint>,
    _tasks: [AbortOnDropHandle<()>; 2],
}

impl Link {
    /// Starts to listen, and returns the link with the queue of what arrives.
    ///
    /// Must be called within a tokio runtime, which will run the link's connections.
    pub fn bind(config: &Config) -> io::Result<(Self, mpsc::Receiver<Arrival>)> {
        let tls = Tls::new(&config.authority, config.wire_version).map_err(io::Error::other)?;
        let listener = socket::listen(config.listen)?;
        let (desk, arrivals) = Desk::new(Handle::current());
        let endpoint = Arc::new(Endpoint {
            address: listener.local_addr()?,
            tls,
            meter: Arc::default(),
            tick: config.tick,
            desk,
            consensus: config.consensus.clone(),
            callers: Mutex::default(),
            callees: Mutex::default(),
            calls: AtomicU64::new(0),
            tickets: AtomicU64::new(0),
            warned_this_tick: AtomicBool::new(false),
        });
        let accepting = tokio::spawn(endpoint.clone().accept(listener));
        let watching = tokio::spawn(endpoint.clone().watch());
        let _tasks = [accepting, watching].map(AbortOnDropHandle::new);
        Ok((Self(Arc::new(Owner { endpoint, _tasks })), arrivals))
    }

    /// The address on which the link listens.
    pub fn address(&self) -> SocketAddr {
        self.0.endpoint.address
    }

    /// Sends a question at once, whether or not the returned future is being polled.
    pub fn call(&self, to: SocketAddr, lane: Lane, question: impl Into<Payload>) -> Call {
        let endpoint = &self.0.endpoint;
        let call = CallId(endpoint.calls.fetch_add(1, Relaxed));
        // Held until the call is open, so that a tick cannot close the connection as idle first.
        let mut callers = endpoint.callers.lock();
        if callers.get(&(to, lane)).is_none_or(|caller| caller.state.lock().end.is_some()) {
            let caller = Caller::new();
            let runtime = &endpoint.desk(lane == Lane::Consensus).runtime;
            runtime.spawn(caller.clone().serve(endpoint.clone(), to, lane));
            callers.insert((to, lane), caller);
        }
        callers[&(to, lane)].call(call, question.into())
    }

    /// What the link has carried.
    pub fn traffic(&self) -> Traffic {
        let endpoint = &self.0.endpoint;
        let callers = endpoint.callers.lock().len();
        Traffic {
            sent_bytes: endpoint.meter.sent_bytes.load(Relaxed),
            received_bytes: endpoint.meter.received_bytes.load(Relaxed),
            calls: endpoint.calls.load(Relaxed),
            connections: callers + endpoint.callees.lock().len(),
        }
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        self.endpoint.callers.lock().values().for_each(|caller| caller.end(LinkError::closed()));
        self.endpoint.callees.lock().iter().for_each(|callee| callee.end(LinkError::closed()));
    }
}

impl Endpoint {
    pub fn desk(&self, is_consensus: bool) -> &Desk {
        self.consensus.as_ref().filter(|_| is_consensus).unwrap_or(&self.desk)
    }

    /// Until its handshake ends a peer may be anyone, and must not hold a socket for long.
    pub fn handshake_limit(&self) -> Duration {
        self.tick * 4 * SILENT_TICKS
    }

    pub fn ticket(&self) -> Ticket {
        Ticket(self.tickets.fetch_add(1, Relaxed))
    }

    /// Logs the end of a connection. A misconfigured peer keeps trying, so warnings are rationed.
    pub fn report(&self, peer: SocketAddr, why: &LinkError) {
        let needs_operator = matches!(why, LinkError::Foreign(_) | LinkError::Local(_));
        if needs_operator && !self.warned_this_tick.swap(true, Relaxed) {
            tracing::warn!(%peer, "no link: {why}");
        } else {
            tracing::debug!(%peer, "a connection ended: {why}");
        }
    }

    async fn accept(self: Arc<Self>, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok(accepted) => {
                    let callee = Callee::new();
                    self.callees.lock().push(callee.clone());
                    tokio::spawn(callee.welcome(self.clone(), accepted));
                }
                Err(error) => {
                    self.report(self.address, &error.into());
                    tokio::time::sleep(self.tick / 10).await;
                }
            }
            // Refusing would tell callers that this process is gone, so they wait in the backlog.
            while self.callees.lock().len() >= CALLEES_MAX {
                tokio::time::sleep(self.tick).await;
            }
        }
    }

    async fn watch(self: Arc<Self>) {
        let mut ticks = tokio::time::interval(self.tick);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            self.warned_this_tick.store(false, Relaxed);
            self.callers.lock().retain(|_, caller| {
                caller.tick();
                caller.state.lock().end.is_none()
            });
            self.callees.lock().retain(|callee| {
                callee.tick();
                callee.state.lock().end.is_none()
            });
        }
    }
}
