//! Finds the operating system's account at the other end of a loopback connection.

use std::net::SocketAddr;

/// The id of the account whose open socket at `client` is connected to `node`. `None` if the client
/// is on another machine or has closed its socket, or if the system does not say.
pub(crate) fn of(client: SocketAddr, node: SocketAddr) -> Option<u32> {
    client.ip().to_canonical().is_loopback().then(|| ask_kernel(client, node)).flatten()
}

#[cfg(not(target_os = "linux"))]
fn ask_kernel(_: SocketAddr, _: SocketAddr) -> Option<u32> {
    None
}

#[cfg(target_os = "linux")]
use sock_diag::ask_kernel;

/// The messages are those of `sock_diag(7)` and `linux/inet_diag.h`.
#[cfg(target_os = "linux")]
mod sock_diag {
    use std::net::{IpAddr, SocketAddr};

    use rustix::net::{
        AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send,
        socket_with,
    };

    const SOCK_DIAG_BY_FAMILY: u16 = 20;
    const NLM_F_REQUEST: u16 = 1;
    const IPPROTO_TCP: u8 = 6;
    const REQUEST_BYTES: u32 = 72;
    /// Where a response has its type, the socket's two ports, its owner and its inode.
    const TYPE_AT: usize = 4;
    const PORTS_AT: usize = 20;
    const OWNER_AT: usize = 80;
    const INODE_AT: usize = 84;

    pub(super) fn ask_kernel(client: SocketAddr, node: SocketAddr) -> Option<u32> {
        let (kind, protocol) = (SocketType::DGRAM, Some(netlink::SOCK_DIAG));
        let kernel =
            socket_with(AddressFamily::NETLINK, kind, SocketFlags::CLOEXEC, protocol).ok()?;
        send(&kernel, &request(client, node), SendFlags::DONTWAIT).ok()?;
        let mut response = [0; 512];
        recv(&kernel, &mut response, RecvFlags::DONTWAIT).ok()?;
        let has = |at: usize, bytes: &[u8]| response[at..].starts_with(bytes);
        // With no such connection, the kernel describes a listener at the client's address.
        let is_found =
            has(TYPE_AT, &SOCK_DIAG_BY_FAMILY.to_ne_bytes()) && has(PORTS_AT, &ports(client, node));
        // A closed socket has no inode, and is listed as root's, whoever made it.
        let is_open = !has(INODE_AT, &[0; 4]);
        let owner = u32::from_ne_bytes(*response[OWNER_AT..].first_chunk()?);
        (is_found && is_open).then_some(owner)
    }

    fn request(client: SocketAddr, node: SocketAddr) -> Vec<u8> {
        let is_v4 = client.ip().to_canonical().is_ipv4();
        let family = if is_v4 { AddressFamily::INET } else { AddressFamily::INET6 };
        let (sequence_and_sender, all_states, any_interface, no_cookie) =
            ([0; 8], [0xff; 4], [0; 4], [0xff; 8]);
        [
            &REQUEST_BYTES.to_ne_bytes()[..],
            &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
            &NLM_F_REQUEST.to_ne_bytes(),
            &sequence_and_sender,
            &[family.as_raw() as u8, IPPROTO_TCP, 0, 0],
            &all_states,
            &ports(client, node),
            &padded(client.ip()),
            &padded(node.ip()),
            &any_interface,
            &no_cookie,
        ]
        .concat()
    }

    fn ports(client: SocketAddr, node: SocketAddr) -> Vec<u8> {
        [client.port().to_be_bytes(), node.port().to_be_bytes()].concat()
    }

    fn padded(ip: IpAddr) -> [u8; 16] {
        match ip.to_canonical() {
            IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
            IpAddr::V6(ip) => ip.octets(),
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::{TcpListener, TcpStream};
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn only_an_open_connection_has_an_account() {
        let own = std::fs::metadata("/proc/self").unwrap().uid();
        // Some machines have no IPv6.
        let v6 = TcpListener::bind("[::1]:0");
        for listener in v6.into_iter().chain([TcpListener::bind("127.0.0.1:0").unwrap()]) {
            let node = listener.local_addr().unwrap();
            let link = TcpStream::connect(node).unwrap();
            let (_accepted, client) = listener.accept().unwrap();
            assert_eq!(of(client, node), Some(own));
            assert_eq!(of(node, SocketAddr::new(node.ip(), 1)), None);
            drop(link);
            assert_eq!(of(client, node), None);
        }
    }
}
