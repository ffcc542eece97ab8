//! What all the connections of one link share.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::LinkError;
use crate::socket::Meter;
use crate::tls::Tls;

/// The ticks without a response after which a peer is silent. Counting ticks, and not clock time,
/// keeps a node that was itself paused from blaming its peers.
pub(crate) const SILENT_TICKS: u32 = 5;

/// The ticks without a sign of a caller after which its unsent responses and unfinished requests
/// are dropped. A caller that runs has given up on them long before.
pub(crate) const STUCK_TICKS: u32 = 2 * SILENT_TICKS;

/// The idle ticks after which a connection closes. This keeps connections between frequent cycles,
/// but those that only one cycle needed do not accumulate.
pub(crate) const IDLE_TICKS: u32 = 120;

pub(crate) struct Endpoint {
    pub address: SocketAddr,
    pub tls: Tls,
    pub meter: Arc<Meter>,
    pub tick: Duration,
    requests: AtomicU64,
    warned_this_tick: AtomicBool,
}

impl Endpoint {
    pub fn new(address: SocketAddr, tls: Tls, tick: Duration) -> Self {
        let (meter, requests, warned_this_tick) = Default::default();
        Self { address, tls, meter, tick, requests, warned_this_tick }
    }

    /// The handshake timeout. An unauthenticated peer must not hold a socket for long.
    pub fn handshake_limit(&self) -> Duration {
        self.tick * 4 * SILENT_TICKS
    }

    /// A number that no other request to this link has.
    pub fn next_request_number(&self) -> u64 {
        self.requests.fetch_add(1, Relaxed)
    }

    /// Logs the end of a connection. Warnings are rate-limited, since a misconfigured peer retries.
    pub fn report(&self, peer: SocketAddr, why: &LinkError) {
        let needs_operator = matches!(why, LinkError::Foreign(_) | LinkError::Local(_));
        if needs_operator && !self.warned_this_tick.swap(true, Relaxed) {
            tracing::warn!(%peer, "no link: {why}");
        } else {
            tracing::debug!(%peer, "a connection ended: {why}");
        }
    }

    pub fn allow_a_warning(&self) {
        self.warned_this_tick.store(false, Relaxed);
    }
}
