//! TCP sockets for links: tuned, metered, and read in large chunks through a shared buffer.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;

use crate::frame::MAX_FRAME_BYTES;

/// The listen backlog. Every node of a large cluster may call a new leader at the same moment.
const BACKLOG: u32 = 4096;

/// The size of one read: a frame plus its TLS overhead.
const READ_AHEAD_BYTES: usize = MAX_FRAME_BYTES + (8 << 10);

thread_local! {
    /// A read buffer that a socket borrows while it has unread bytes, so idle sockets need none.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

fn unconnected(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // Outgoing sockets need this too, or they could block a restarting local node's port.
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = unconnected(address)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Connects from `own`, if that is a specific address, so that a firewall can tell nodes apart.
pub(crate) async fn connect(own: IpAddr, to: SocketAddr) -> io::Result<TcpStream> {
    let socket = unconnected(to)?;
    if !own.is_unspecified() && own.is_ipv4() == to.is_ipv4() {
        // Otherwise each connection reserves a port, and 1,000 nodes on one address run out.
        #[cfg(target_os = "linux")]
        nix::sys::socket::setsockopt(
            &socket,
            nix::sys::socket::sockopt::IpBindAddressNoPort,
            &true,
        )?;
        socket.bind(SocketAddr::new(own, 0))?;
    }
    socket.connect(to).await
}

/// Bytes on the wire, over all of a link's connections.
#[derive(Default)]
pub(crate) struct Meter {
    pub sent_bytes: AtomicU64,
    pub received_bytes: AtomicU64,
}

/// Whether one connection has moved any bytes since the flags were last cleared.
#[derive(Default)]
pub(crate) struct Activity {
    pub heard: AtomicBool,
    pub spoke: AtomicBool,
    /// The size of the large requests that have only partly arrived.
    pub unfinished_bytes: Arc<AtomicU64>,
}

pub(crate) struct Socket {
    stream: TcpStream,
    meter: Arc<Meter>,
    activity: Arc<Activity>,
    /// Bytes read ahead. rustls reads a few kilobytes at a time, which would be a system call each.
    read_ahead: Vec<u8>,
    consumed: usize,
}

impl Socket {
    pub fn new(stream: TcpStream, meter: Arc<Meter>, activity: Arc<Activity>) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        // Keep the kernel's send queue short: its bytes cannot be reordered or withdrawn.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&stream).set_tcp_notsent_lowat(2 * MAX_FRAME_BYTES as u32)?;
        Ok(Self { stream, meter, activity, read_ahead: Vec::new(), consumed: 0 })
    }

    /// Lets this socket's packets pass those of data, and repeats them soon if a full queue drops
    /// them. A system that lacks an option does without it.
    pub fn make_urgent(&self) {
        #[cfg(target_os = "linux")]
        {
            use std::os::fd::AsRawFd;

            use nix::libc::{IPPROTO_TCP, c_int, setsockopt};

            /// Linux's priority for interactive traffic, and the matching class for switches: AF21.
            const INTERACTIVE: (u32, u32) = (6, 0x48);
            /// `TCP_RTO_MIN_US` and `TCP_DELACK_MAX_US` of Linux 6.15. Both are 200 ms by default.
            const TIMERS_US: [(c_int, c_int); 2] = [(45, 40_000), (46, 20_000)];

            let socket = socket2::SockRef::from(&self.stream);
            socket.set_tos_v4(INTERACTIVE.1).ok();
            socket.set_tclass_v6(INTERACTIVE.1).ok();
            socket.set_priority(INTERACTIVE.0).ok();
            socket.set_tcp_thin_linear_timeouts(true).ok();
            for (option, value) in TIMERS_US {
                // SAFETY: the socket is open, and the value has the 4 bytes that are read.
                unsafe {
                    setsockopt(
                        socket.as_raw_fd(),
                        IPPROTO_TCP,
                        option,
                        (&raw const value).cast(),
                        4,
                    )
                };
            }
        }
    }

    /// Makes `runtime` the one that is woken when the socket is ready.
    pub fn move_to(self, runtime: &Handle) -> io::Result<Self> {
        if runtime.id() == Handle::current().id() {
            return Ok(self);
        }
        let stream = self.stream.into_std()?;
        let _entered = runtime.enter();
        Ok(Self { stream: TcpStream::from_std(stream)?, ..self })
    }

    fn poll_read_large(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.stream.poll_read_ready(context))?;
        let mut read_ahead = SPARE.take();
        read_ahead.clear();
        read_ahead.reserve(READ_AHEAD_BYTES);
        let read =
            tokio_util::io::poll_read_buf(Pin::new(&mut self.stream), context, &mut read_ahead);
        if read_ahead.is_empty() {
            SPARE.set(read_ahead);
        } else {
            self.meter.received_bytes.fetch_add(read_ahead.len() as u64, Relaxed);
            self.activity.heard.store(true, Relaxed);
            (self.read_ahead, self.consumed) = (read_ahead, 0);
        }
        read.map_ok(|_| ())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.read_ahead.is_empty() {
            ready!(self.poll_read_large(context))?;
            if self.read_ahead.is_empty() {
                return Poll::Ready(Ok(()));
            }
        }
        let end = self.read_ahead.len().min(self.consumed + into.remaining());
        into.put_slice(&self.read_ahead[self.consumed..end]);
        self.consumed = end;
        if end == self.read_ahead.len() {
            SPARE.set(std::mem::take(&mut self.read_ahead));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
        self.meter.sent_bytes.fetch_add(written as u64, Relaxed);
        self.activity.spoke.store(true, Relaxed);
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
