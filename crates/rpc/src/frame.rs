//! The wire format inside TLS, and putting messages together again from their frames.
//!
//! A frame is a header (kind, call, message length, frame length; little-endian) and a body. Long
//! messages are cut into frames so that shorter ones can pass them. Messages fall into a few
//! classes by length, and at most one of each class is under way, which bounds a reader's memory.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::{Buf, BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt};

/// The longest request or response.
pub const MAX_MESSAGE_BYTES: usize = 1 << 30;

/// The longest body of a frame, and so about the most that a short message waits for.
pub(crate) const MAX_FRAME_BYTES: usize = 256 << 10;

const MAX_CLASS_BYTES: [usize; 4] = [64 << 10, 1 << 20, 16 << 20, MAX_MESSAGE_BYTES];
pub(crate) const CLASSES: usize = MAX_CLASS_BYTES.len();
/// The classes from this one on hold the large messages.
const FIRST_LARGE_CLASS: usize = 2;
const HEADER_BYTES: usize = 17;

pub(crate) fn class(message_bytes: usize) -> usize {
    MAX_CLASS_BYTES.partition_point(|&max| max < message_bytes)
}

/// Names a call within its connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CallId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// Part of a request or a response.
    Data = 0,
    /// The sender has given up on the call, and will send no more of it.
    Cancel = 1,
    /// A liveness check from the caller, or the callee's reply to one.
    Ping = 2,
}

pub(crate) struct Header {
    pub kind: Kind,
    pub call: CallId,
    pub message_bytes: usize,
    pub frame_bytes: usize,
}

impl Header {
    pub fn encode(&self) -> Bytes {
        let mut bytes = Vec::with_capacity(HEADER_BYTES);
        bytes.put_u8(self.kind as u8);
        bytes.put_u64_le(self.call.0);
        bytes.put_u32_le(self.message_bytes as u32);
        bytes.put_u32_le(self.frame_bytes as u32);
        bytes.into()
    }

    fn decode(mut bytes: &[u8]) -> io::Result<Self> {
        let kind = match bytes.get_u8() {
            0 => Kind::Data,
            1 => Kind::Cancel,
            2 => Kind::Ping,
            _ => return Err(malformed("its kind is unknown")),
        };
        let call = CallId(bytes.get_u64_le());
        let message_bytes = bytes.get_u32_le() as usize;
        let frame_bytes = bytes.get_u32_le() as usize;
        if message_bytes > MAX_MESSAGE_BYTES || frame_bytes > MAX_FRAME_BYTES {
            return Err(malformed("it is too long"));
        }
        Ok(Self { kind, call, message_bytes, frame_bytes })
    }
}

fn malformed(why: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("the peer sent a malformed frame: {why}"))
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Message {
    Data(CallId, Bytes),
    Cancel(CallId),
    Ping,
}

struct Partial {
    call: CallId,
    message_bytes: usize,
    bytes: Vec<u8>,
}

/// Reads each frame straight into the buffer in which its message is handed over.
pub(crate) struct Reader<R> {
    stream: R,
    partial: [Option<Partial>; CLASSES],
    bytes_since_yield: usize,
    /// The whole size of the large messages that have begun to arrive.
    pub unfinished_bytes: Arc<AtomicU64>,
}

impl<R: AsyncRead + Unpin> Reader<R> {
    pub fn new(stream: R) -> Self {
        let (partial, bytes_since_yield, unfinished_bytes) = Default::default();
        Self { stream, partial, bytes_since_yield, unfinished_bytes }
    }

    pub async fn next(&mut self) -> io::Result<Message> {
        loop {
            // Yield, so that a socket that is always ready cannot starve the control lane.
            if self.bytes_since_yield >= MAX_FRAME_BYTES {
                self.bytes_since_yield = 0;
                tokio::task::yield_now().await;
            }
            let mut bytes = [0; HEADER_BYTES];
            self.stream.read_exact(&mut bytes).await?;
            let header = Header::decode(&bytes)?;
            self.bytes_since_yield += HEADER_BYTES + header.frame_bytes;
            match header.kind {
                Kind::Ping => return Ok(Message::Ping),
                Kind::Cancel => {
                    for slot in &mut self.partial {
                        slot.take_if(|partial| partial.call == header.call);
                    }
                    self.count_unfinished();
                    return Ok(Message::Cancel(header.call));
                }
                Kind::Data => {
                    let whole = self.read_body(&header).await?;
                    self.count_unfinished();
                    if let Some(whole) = whole {
                        return Ok(Message::Data(header.call, whole));
                    }
                }
            }
        }
    }

    fn count_unfinished(&self) {
        let large = self.partial[FIRST_LARGE_CLASS..].iter().flatten();
        self.unfinished_bytes.store(large.map(|it| it.message_bytes as u64).sum(), Relaxed);
    }

    async fn read_body(&mut self, header: &Header) -> io::Result<Option<Bytes>> {
        let &Header { call, message_bytes, frame_bytes, .. } = header;
        let slot = &mut self.partial[class(message_bytes)];
        let partial = slot.get_or_insert_with(|| Partial {
            call,
            message_bytes,
            bytes: Vec::with_capacity(message_bytes),
        });
        let end = partial.bytes.len() + frame_bytes;
        if (partial.call, partial.message_bytes) != (call, message_bytes) || end > message_bytes {
            return Err(malformed("it does not continue the message under way"));
        }
        let mut body = (&mut partial.bytes).limit(frame_bytes);
        while body.has_remaining_mut() {
            if self.stream.read_buf(&mut body).await? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(slot.take_if(|_| end == message_bytes).map(|whole| whole.bytes.into()))
    }
}
