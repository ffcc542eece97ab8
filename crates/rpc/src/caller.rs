//! The end of a connection that sends requests.

use std::io;
use std::mem::take;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use tokio::io::AsyncRead;
use tokio::sync::oneshot;

use crate::connection::{Connection, MAX_CALLS, TLS_BUFFER_BYTES};
use crate::endpoint::{Endpoint, IDLE_TICKS, SILENT_TICKS};
use crate::frame::{CallId, Message, Reader};
use crate::outbox::Sent;
use crate::socket::{self, Socket};
use crate::tls::{CONSENSUS_NAME, CONTROL_NAME, NODE_NAME};
use crate::{LinkError, MAX_MESSAGE_BYTES, Payload};

type CallResult = Result<Bytes, LinkError>;
pub(crate) type Caller = Connection<oneshot::Sender<CallResult>>;

/// A class of traffic. Each lane has its own TCP connections, so lanes share no buffer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    /// Calls between voters, which may have their own [`Inbound`](crate::Inbound).
    Consensus,
    /// Calls that are small both ways and must not wait.
    Control,
    /// Calls for data that a step or a reader is waiting for.
    Halo,
    /// Calls for data that is not urgent.
    Bulk,
}

/// A call in flight. It resolves to the response, and dropping it cancels the call.
#[must_use = "dropping a call cancels it"]
pub struct Call {
    outcome: oneshot::Receiver<CallResult>,
    open: Option<(Arc<Caller>, CallId)>,
}

impl Future for Call {
    type Output = CallResult;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<CallResult> {
        let outcome = ready!(Pin::new(&mut self.outcome).poll(context));
        self.open = None;
        Poll::Ready(outcome.unwrap_or_else(|_| Err(LinkError::closed())))
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        let Some((caller, call)) = self.open.take() else { return };
        caller.post(|state| {
            state.has_cancelled = true;
            if state.open.remove(&call).is_some() && state.outbox.withdraw(call) != Sent::Nothing {
                state.outbox.cancel(call);
            }
        });
    }
}

impl Caller {
    pub fn call(self: &Arc<Self>, call: CallId, request: Payload) -> Call {
        let (sender, outcome) = oneshot::channel();
        self.post(|state| {
            let refusal = if request.remaining() > MAX_MESSAGE_BYTES {
                Some(LinkError::TooLarge(request.remaining()))
            } else if state.open.len() >= MAX_CALLS {
                Some(LinkError::Busy)
            } else {
                state.end.clone()
            };
            if let Some(error) = refusal {
                return drop(sender.send(Err(error)));
            }
            // Silence counts from the first call that got no sign of life, even if it was cancelled.
            if state.open.is_empty() && !state.has_cancelled && !state.is_in_doubt {
                state.quiet_ticks = 0;
            }
            state.open.insert(call, sender);
            state.outbox.send(call, request);
        });
        Call { outcome, open: Some((self.clone(), call)) }
    }

    /// Connects, carries calls until the connection ends, then fails those still open.
    pub async fn serve(self: Arc<Self>, endpoint: Arc<Endpoint>, to: SocketAddr, lane: Lane) {
        let traffic = async {
            // Boxed, so that the task does not keep the handshake's memory for life.
            let (reading, writing) = match Box::pin(self.connect(&endpoint, to, lane)).await {
                Ok(stream) => tokio::io::split(stream),
                Err(error) => return error,
            };
            tokio::select! {
                error = self.read(reading) => error,
                error = self.write(writing) => error,
            }
        };
        let (why, open) = self.run(traffic).await;
        endpoint.report(to, &why);
        for sender in open.into_values() {
            drop(sender.send(Err(why.clone())));
        }
    }

    async fn connect(
        &self,
        endpoint: &Endpoint,
        to: SocketAddr,
        lane: Lane,
    ) -> io::Result<tokio_rustls::client::TlsStream<Socket>> {
        let stream = socket::connect(endpoint.address.ip(), to).await?;
        let socket = Socket::new(stream, endpoint.meter.clone(), self.activity.clone())?;
        let name = match lane {
            Lane::Consensus => CONSENSUS_NAME,
            Lane::Control => CONTROL_NAME,
            Lane::Halo | Lane::Bulk => NODE_NAME,
        };
        if name != NODE_NAME {
            socket.make_urgent();
        }
        let name = name.try_into().map_err(io::Error::other)?;
        let mut stream = endpoint.tls.connector.connect(name, socket).await?;
        stream.get_mut().1.set_buffer_limit(TLS_BUFFER_BYTES);
        Ok(stream)
    }

    async fn read(&self, stream: impl AsyncRead + Unpin) -> io::Error {
        let mut reader = Reader::new(stream);
        loop {
            let (call, outcome) = match reader.next().await {
                Ok(Message::Data(call, answer)) => (call, Ok(answer)),
                Ok(Message::Cancel(call)) => (call, Err(LinkError::Unanswered)),
                Ok(Message::Ping) => continue,
                Err(error) => return error,
            };
            let sender = self.state.lock().open.remove(&call);
            if let Some(sender) = sender {
                drop(sender.send(outcome));
            }
        }
    }

    /// Pings a quiet callee, gives up on a silent one, and closes a connection long unused.
    ///
    /// After a cancelled call the connection is not idle until the callee is heard. TCP resends lost
    /// bytes at ever longer intervals, and later calls would wait behind them on a mended network.
    pub fn tick(&self) {
        let heard = self.activity.heard.swap(false, Relaxed);
        let (waiting, quiet_ticks) = {
            let mut state = self.state.lock();
            state.is_in_doubt = take(&mut state.has_cancelled) || state.is_in_doubt && !heard;
            state.quiet_ticks = if heard { 0 } else { state.quiet_ticks + 1 };
            (!state.open.is_empty() || state.is_in_doubt, state.quiet_ticks)
        };
        if quiet_ticks >= if waiting { SILENT_TICKS } else { IDLE_TICKS } {
            self.end(LinkError::Silent);
        } else if waiting && quiet_ticks > 0 {
            self.post(|state| state.outbox.ping());
        }
    }
}
