//! Reserves memory for messages before they are made. A message keeps its reservation until it
//! has been sent, which takes long if its receiver is paused.

use futures_util::lock::Mutex;

use crate::context::Context;
use crate::settings::{SEND_POLL_PERIOD, SMALL_MESSAGES_DIVISOR};
use crate::{MemoryUse, Reservation};

/// The messages that wait for one use's share of the pool.
#[derive(Default)]
pub(crate) struct SendQueue {
    /// Held by the message that is next to get room, so that smaller ones do not pass it.
    next: Mutex<()>,
    /// The same among the small messages.
    next_small: Mutex<()>,
}

impl SendQueue {
    /// Waits until `bytes` fit. The links free the room on their own threads, so no event marks that.
    pub async fn reserve(&self, cx: &Context, memory_use: MemoryUse, bytes: u64) -> Reservation {
        let _next = self.next.lock().await;
        loop {
            if let Some(room) = cx.pool.try_reserve(memory_use, bytes) {
                cx.make_room();
                return room;
            }
            cx.rt.sleep(SEND_POLL_PERIOD).await;
        }
    }

    /// Reserves for a small message. Those may pass the use's share a little, so that they do not
    /// wait behind large ones.
    pub async fn reserve_small(&self, cx: &Context, of: MemoryUse, bytes: u64) -> Reservation {
        let (_next, share) = (self.next_small.lock().await, cx.pool.max_bytes(of));
        while cx.pool.used_bytes(of) > share + share / SMALL_MESSAGES_DIVISOR {
            cx.rt.sleep(SEND_POLL_PERIOD).await;
        }
        let mut room = cx.pool.reservation(of);
        room.resize(bytes);
        cx.make_room();
        room
    }
}
