//! Reserves a decoder's memory before the decoder takes it.
//!
//! A compressed table can inflate faster than its process can be measured and the caches can shrink.
//! So the decoder's allocator announces its growth between two frames, and waits for the node's reply.

use std::io;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use stratus_node::await_eviction;
use stratus_node::isolation::{MEASURE_PERIOD, resident_bytes};
use stratus_protocol::{MemoryPool, Reservation};

/// In place of a frame's length, this begins an announcement. The size of an allocation follows, in
/// 64 bits. The reply is one byte.
pub(super) const ANNOUNCEMENT: u32 = u32::MAX;
/// A decoder may allocate this much between two announcements.
const MAX_UNANNOUNCED_BYTES: usize = 8 << 20;

static IS_ANNOUNCING: AtomicBool = AtomicBool::new(false);
static UNANNOUNCED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// In a decoder, runs `work` with its allocations announced. The decoder must have read all its input,
/// and must flush each frame before it allocates again.
pub(super) fn announcing<T>(work: impl FnOnce() -> T) -> T {
    // The first use of each stream allocates its buffer.
    let _streams = (io::stdin(), io::stdout());
    UNANNOUNCED_BYTES.store(0, Relaxed);
    IS_ANNOUNCING.store(true, Relaxed);
    let result = work();
    IS_ANNOUNCING.store(false, Relaxed);
    result
}

/// The program's allocator must call this before it gives out `bytes`. In a decoder, it may wait until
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

/// The node's account of one decoder, while that decodes one table.
pub(super) struct Charge<'a> {
    pool: &'a MemoryPool,
    process: u32,
    has_priority: bool,
    /// The reservation, and the most that the process has been promised.
    memory: Mutex<(&'a mut Reservation, u64)>,
}

impl<'a> Charge<'a> {
    pub fn new(
        pool: &'a MemoryPool,
        process: u32,
        memory: &'a mut Reservation,
        has_priority: bool,
    ) -> Charge<'a> {
        Charge { pool, process, has_priority, memory: Mutex::new((memory, 0)) }
    }

    pub fn resident_bytes(&self) -> u64 {
        resident_bytes(self.process).unwrap_or(0)
    }

    /// Makes room for the process to have `bytes`.
    pub async fn promise(&self, bytes: u64) -> io::Result<()> {
        if self.update(bytes)? {
            await_eviction(self.pool, bytes as usize).await;
            self.pool.release_pages_for_helpers();
        }
        Ok(())
    }

    /// Measures the process regularly. Returns when it does not fit.
    pub async fn follow(&self) -> io::Error {
        loop {
            tokio::time::sleep(MEASURE_PERIOD).await;
            if let Err(error) = self.update(0) {
                return error;
            }
        }
    }

    /// Reserves what the process has or was promised, and at least `least_bytes`. Returns whether the
    /// reservation has grown.
    fn update(&self, least_bytes: u64) -> io::Result<bool> {
        let (memory, promised) = &mut *self.memory.lock().expect("a panic stops the node");
        *promised = least_bytes.max(*promised);
        let (before, bytes) = (memory.bytes(), self.resident_bytes().max(*promised));
        if self.has_priority {
            memory.resize(bytes);
        } else if !memory.try_borrow(bytes, 0) {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        Ok(bytes > before)
    }
}
