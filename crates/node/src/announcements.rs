//! Lets the node reserve a child process's memory before the child takes it.
//!
//! A decoder or a compiler can grow faster than it can be measured and the caches can shrink. So its
//! allocator announces its growth between two frames, and waits for the node's reply.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

/// In place of a frame's length, this begins an announcement. The size of an allocation follows, in
/// 64 bits. The reply is one byte.
pub const ANNOUNCEMENT: u32 = u32::MAX;
/// A child may allocate this much between two announcements.
const MAX_UNANNOUNCED_BYTES: usize = 8 << 20;

static IS_ANNOUNCING: AtomicBool = AtomicBool::new(false);
static UNANNOUNCED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// In a child, runs `work` with its allocations announced. The child must have one thread, must have
/// read all its input, and must flush each frame before it allocates again.
pub fn announcing<T>(work: impl FnOnce() -> T) -> T {
    // The first use of each stream allocates its buffer.
    let _streams = (io::stdin(), io::stdout());
    UNANNOUNCED_BYTES.store(0, Relaxed);
    IS_ANNOUNCING.store(true, Relaxed);
    let result = work();
    IS_ANNOUNCING.store(false, Relaxed);
    result
}

/// The program's allocator must call this before it gives out `bytes`. In a child, it may wait until
/// the node has made room. It allocates nothing.
pub fn announce_allocation(bytes: usize) {
    if !IS_ANNOUNCING.load(Relaxed)
        || UNANNOUNCED_BYTES.fetch_add(bytes, Relaxed) + bytes <= MAX_UNANNOUNCED_BYTES
    {
        return;
    }
    UNANNOUNCED_BYTES.store(0, Relaxed);
    let mut message = [0; 12];
    message[..4].copy_from_slice(&ANNOUNCEMENT.to_le_bytes());
    message[4..].copy_from_slice(&(bytes as u64).to_le_bytes());
    let sent = rustix::io::retry_on_intr(|| rustix::io::write(io::stdout(), &message));
    let reply = || rustix::io::read(io::stdin(), &mut [0]);
    if sent != Ok(message.len()) || rustix::io::retry_on_intr(reply) != Ok(1) {
        std::process::abort();
    }
}
