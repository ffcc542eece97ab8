//! What the two ends of a connection have in common: open calls, an outbox, and one way to end.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Buf;
use parking_lot::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::LinkError;
use crate::frame::{CLASSES, CallId, MAX_FRAME_BYTES};
use crate::outbox::Outbox;
use crate::socket::Activity;

/// The most calls that may be open on one connection.
pub(crate) const MAX_CALLS: usize = 16_384;

/// Lets rustls encrypt all the frames of one write before it makes a system call.
pub(crate) const TLS_BUFFER_BYTES: Option<usize> = Some((CLASSES + 1) * MAX_FRAME_BYTES);

/// One end of a connection. `T` is what it keeps for each open call.
pub(crate) struct Connection<T> {
    pub state: Mutex<State<T>>,
    pub activity: Arc<Activity>,
    sendable: Notify,
    ended: CancellationToken,
}

pub(crate) struct State<T> {
    pub open: BTreeMap<CallId, T>,
    pub outbox: Outbox,
    /// Whether frames have been taken from the outbox that the socket has not accepted yet.
    pub is_writing: bool,
    /// Consecutive ticks in which nothing was received.
    pub quiet_ticks: u32,
    /// Whether a call was cancelled in this tick.
    pub has_cancelled: bool,
    /// Whether nothing has been received in any tick after one in which a call was cancelled.
    pub is_in_doubt: bool,
    /// Why the connection ended. No call is opened afterwards.
    pub end: Option<LinkError>,
}

impl<T> Connection<T> {
    pub fn new() -> Arc<Self> {
        let (open, outbox) = Default::default();
        let state = State {
            open,
            outbox,
            is_writing: false,
            quiet_ticks: 0,
            has_cancelled: false,
            is_in_doubt: false,
            end: None,
        };
        Arc::new(Self {
            state: Mutex::new(state),
            activity: Arc::default(),
            sendable: Notify::new(),
            ended: CancellationToken::new(),
        })
    }

    /// Changes the state, and wakes the writer to send the outbox.
    pub fn post<R>(&self, change: impl FnOnce(&mut State<T>) -> R) -> R {
        let result = change(&mut self.state.lock());
        self.sendable.notify_one();
        result
    }

    /// Ends the connection. Only the first reason is kept.
    pub fn end(&self, why: LinkError) {
        self.state.lock().end.get_or_insert(why);
        self.ended.cancel();
    }

    /// Runs `traffic` until it fails or the connection is ended. Returns why, and the open calls.
    pub async fn run(
        &self,
        traffic: impl Future<Output = io::Error>,
    ) -> (LinkError, BTreeMap<CallId, T>) {
        let why = self.ended.run_until_cancelled(traffic).await.map_or(LinkError::Gone, Into::into);
        let mut state = self.state.lock();
        state.outbox = Outbox::default();
        (state.end.get_or_insert(why).clone(), std::mem::take(&mut state.open))
    }

    /// Sends whatever is posted, until the stream fails.
    pub async fn write(&self, mut stream: impl AsyncWrite + Unpin) -> io::Error {
        loop {
            let mut frames = {
                let mut state = self.state.lock();
                let frames = state.outbox.next_frames();
                state.is_writing = frames.has_remaining();
                frames
            };
            let bytes = frames.remaining();
            if bytes == 0 {
                self.sendable.notified().await;
                continue;
            }
            let written = async {
                stream.write_all_buf(&mut frames).await?;
                stream.flush().await
            };
            if let Err(error) = written.await {
                return error;
            }
            // Yield, so that a socket that is always ready cannot starve the control lane.
            if bytes >= MAX_FRAME_BYTES {
                tokio::task::yield_now().await;
            }
        }
    }
}
