//! The names of hosts and of their processes, and how those appear to nodes.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};

use stratus_protocol::ledger::Member;

/// The id that every disk of the simulated cluster carries.
pub(crate) const CLUSTER: u64 = 1;

/// A host, by the order in which hosts were added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HostId(pub usize);

/// One start of a node on a host. Whatever is addressed to an earlier start is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ProcessId {
    pub host: HostId,
    pub start: u64,
}

impl HostId {
    /// The host's initial address, which is its address until it swaps with another host.
    pub fn address(self) -> SocketAddr {
        SocketAddr::from((
            Ipv4Addr::from(u32::from(Ipv4Addr::new(10, 0, 0, 1)) + self.0 as u32),
            self.0 as u16,
        ))
    }

    /// The inverse of [`HostId::address`].
    pub fn at(address: SocketAddr) -> HostId {
        HostId(address.port().into())
    }

    /// The host from which `member` joined, whatever its address is now.
    pub fn of(member: &Member) -> HostId {
        ProcessId::from_url(&member.url).host
    }
}

impl ProcessId {
    /// The inverse of `to_string`. A node's URL is that string, so the ledger shows who joined.
    pub fn from_url(url: &str) -> ProcessId {
        let parse = || {
            let (host, start) = url.strip_prefix('h')?.split_once('.')?;
            Some(ProcessId { host: HostId(host.parse().ok()?), start: start.parse().ok()? })
        };
        parse().expect("the simulator made this URL")
    }
}

impl fmt::Display for HostId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "h{}", self.0)
    }
}

impl fmt::Display for ProcessId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.host, self.start)
    }
}
