//! The end of a connection that responds to requests.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::{Buf, Bytes};
use rustls::server::Acceptor;
use tokio::io::AsyncRead;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_rustls::server::TlsStream;
use tokio_rustls::{LazyConfigAcceptor, StartHandshake};

use crate::connection::{Connection, MAX_CALLS, TLS_BUFFER_BYTES};
use crate::endpoint::{Endpoint, IDLE_TICKS, STUCK_TICKS};
use crate::frame::{CallId, Message, Reader};
use crate::outbox::Sent;
use crate::socket::Socket;
use crate::tls::{CONSENSUS_NAME, CONTROL_NAME};
use crate::{LinkError, MAX_MESSAGE_BYTES, Payload};

/// While this many arrivals wait, connections stop reading and TCP holds the senders back.
const MAX_ARRIVALS: usize = 256;

pub(crate) type Callee = Connection<Ticket>;

/// Identifies an incoming request. Tickets are unique within one link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// What other nodes send to this one.
pub enum Arrival {
    /// A request, and the responder for it.
    Request(Bytes, Responder),
    /// The caller no longer waits for the response to this earlier request.
    Abandoned(Ticket),
}

/// The runtime and the queue that serve incoming connections.
#[derive(Clone)]
pub struct Inbound {
    pub(crate) runtime: Handle,
    pub(crate) arrivals: mpsc::Sender<Arrival>,
}

impl Inbound {
    /// Creates an `Inbound` whose connections run on `runtime`, and the queue of its arrivals.
    pub fn new(runtime: Handle) -> (Self, mpsc::Receiver<Arrival>) {
        let (arrivals, queue) = mpsc::channel(MAX_ARRIVALS);
        (Self { runtime, arrivals }, queue)
    }
}

#[derive(Clone)]
pub(crate) struct Inbounds {
    pub usual: Inbound,
    pub consensus: Option<Inbound>,
}

impl Inbounds {
    pub fn choose(&self, is_consensus: bool) -> &Inbound {
        self.consensus.as_ref().filter(|_| is_consensus).unwrap_or(&self.usual)
    }
}

/// Responds to one request. If it is dropped instead, the caller gets [`LinkError::Unanswered`].
pub struct Responder {
    callee: Arc<Callee>,
    call: CallId,
    ticket: Ticket,
    answer: Option<Payload>,
}

impl Responder {
    /// The ticket that identifies the request in [`Arrival::Abandoned`].
    pub fn ticket(&self) -> Ticket {
        self.ticket
    }

    /// Sends the response, if the caller is still waiting.
    pub fn answer(mut self, answer: impl Into<Payload>) {
        let answer = answer.into();
        if answer.remaining() <= MAX_MESSAGE_BYTES {
            self.answer = Some(answer);
        } else {
            tracing::error!(bytes = answer.remaining(), "a response is too large for a link");
        }
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        self.callee.post(|state| match (state.open.remove(&self.call), self.answer.take()) {
            (Some(_), Some(answer)) => state.outbox.send(self.call, answer),
            (Some(_), None) if state.end.is_none() => state.outbox.cancel(self.call),
            _ => {}
        });
    }
}

impl Callee {
    /// Reads a new connection's TLS hello, and serves it on the [`Inbound`] that it asks for.
    pub async fn welcome(
        self: Arc<Self>,
        endpoint: Arc<Endpoint>,
        inbounds: Inbounds,
        (stream, from): (TcpStream, SocketAddr),
    ) {
        let greeted = async {
            let socket = Socket::new(stream, endpoint.meter.clone(), self.activity.clone())?;
            let greeting = LazyConfigAcceptor::new(Acceptor::default(), socket);
            let mut greeting = timeout(endpoint.handshake_limit(), greeting).await??;
            let inbound =
                inbounds.choose(greeting.client_hello().server_name() == Some(CONSENSUS_NAME));
            if matches!(greeting.client_hello().server_name(), Some(CONSENSUS_NAME | CONTROL_NAME))
            {
                greeting.io.make_urgent();
            }
            greeting.io = greeting.io.move_to(&inbound.runtime)?;
            io::Result::Ok((Box::new(greeting), inbound.clone()))
        };
        match greeted.await {
            Ok((greeting, Inbound { runtime, arrivals })) => {
                runtime.spawn(self.serve(endpoint, (greeting, from), arrivals));
            }
            Err(error) => {
                let why = error.into();
                endpoint.report(from, &why);
                self.end(why);
            }
        }
    }

    /// Forwards requests until the connection ends, and then abandons those still open.
    async fn serve(
        self: Arc<Self>,
        endpoint: Arc<Endpoint>,
        (greeting, from): (Box<StartHandshake<Socket>>, SocketAddr),
        arrivals: mpsc::Sender<Arrival>,
    ) {
        let is_consensus = greeting.client_hello().server_name() == Some(CONSENSUS_NAME);
        let traffic = async {
            // Boxed, so that the task does not keep the handshake's memory for life.
            let (reading, writing) = match Box::pin(accept(&endpoint, *greeting)).await {
                Ok(stream) => tokio::io::split(stream),
                Err(error) => return error,
            };
            let mut reader = Reader::new(reading);
            // A voter must not take a connection that was closed for its memory for a dead process.
            if !is_consensus {
                reader.unfinished_bytes = self.activity.unfinished_bytes.clone();
            }
            tokio::select! {
                error = self.read(reader, &endpoint, &arrivals) => error,
                error = self.write(writing) => error,
            }
        };
        let (why, open) = self.run(traffic).await;
        endpoint.report(from, &why);
        for ticket in open.into_values() {
            drop(arrivals.send(Arrival::Abandoned(ticket)).await);
        }
    }

    async fn read(
        self: &Arc<Self>,
        mut reader: Reader<impl AsyncRead + Unpin>,
        endpoint: &Endpoint,
        arrivals: &mpsc::Sender<Arrival>,
    ) -> io::Error {
        loop {
            let message = match reader.next().await {
                Ok(message) => message,
                Err(error) => return error,
            };
            // Reserve a queue slot first, so that no ticket is lost if the connection ends here.
            let room = arrivals.reserve().await;
            let arrival = match message {
                Message::Data(call, request) => {
                    self.open(call, request, Ticket(endpoint.next_request_number()))
                }
                Message::Cancel(call) => self.abandon(call),
                Message::Ping => {
                    self.post(|state| state.outbox.ping());
                    None
                }
            };
            if let (Ok(room), Some(arrival)) = (room, arrival) {
                room.send(arrival);
            }
        }
    }

    fn open(self: &Arc<Self>, call: CallId, request: Bytes, ticket: Ticket) -> Option<Arrival> {
        let mut state = self.state.lock();
        state.open.insert(call, ticket);
        let within_limit = state.open.len() <= MAX_CALLS;
        drop(state);
        let responder = Responder { callee: self.clone(), call, ticket, answer: None };
        within_limit.then_some(Arrival::Request(request, responder))
    }

    fn abandon(&self, call: CallId) -> Option<Arrival> {
        self.post(|state| {
            if state.outbox.withdraw(call) == Sent::Part {
                state.outbox.cancel(call);
            }
            state.open.remove(&call).map(Arrival::Abandoned)
        })
    }

    /// The size of the large requests that have only partly arrived.
    pub fn unfinished_bytes(&self) -> u64 {
        self.activity.unfinished_bytes.load(Relaxed)
    }

    /// Sends a ping while a long request arrives, because the caller's own pings queue behind the
    /// request on a slow network. The callee closes the connection only if the caller seems to have
    /// vanished: a call that raced with the close would conclude that this process is gone. A caller that
    /// takes no responses, or stops within a large request, has less time, because these hold memory
    /// for which others may be waiting.
    pub fn tick(&self) {
        let heard = self.activity.heard.swap(false, Relaxed);
        let spoke = self.activity.spoke.swap(false, Relaxed);
        let (quiet_ticks, is_writing) = {
            let mut state = self.state.lock();
            state.quiet_ticks = if heard { 0 } else { state.quiet_ticks + 1 };
            (state.quiet_ticks, state.is_writing)
        };
        let holds_memory = is_writing && !spoke || self.unfinished_bytes() > 0;
        if quiet_ticks >= if holds_memory { STUCK_TICKS } else { 2 * IDLE_TICKS } {
            self.end(LinkError::Silent);
        } else if heard && !spoke {
            self.post(|state| state.outbox.ping());
        }
    }
}

async fn accept(
    endpoint: &Endpoint,
    greeting: StartHandshake<Socket>,
) -> io::Result<TlsStream<Socket>> {
    let handshake = greeting.into_stream(endpoint.tls.server.clone());
    let mut stream = timeout(endpoint.handshake_limit(), handshake).await??;
    stream.get_mut().1.set_buffer_limit(TLS_BUFFER_BYTES);
    Ok(stream)
}
