//! A reservation only promises memory. The caches may still hold it.

use std::time::Duration;

use stratus_protocol::{MemoryPool, MemoryUse};
use tokio::time::{Instant, sleep};

/// The headroom covers a smaller buffer until the caches have shrunk.
const MIN_AWAITED_BYTES: usize = 1 << 20;
/// A node that is stopping evicts nothing.
const TIMEOUT: Duration = Duration::from_secs(10);
const POLL_PERIOD: Duration = Duration::from_millis(1);

/// What the bodies of all requests may take, and likewise those of all responses.
pub(crate) fn body_share_bytes(memory: &MemoryPool) -> usize {
    memory.max_bytes(MemoryUse::Http) as usize / 2
}

/// Waits until the caches have given way to a buffer of `bytes`, which has just been reserved.
pub(crate) async fn await_eviction(pool: &MemoryPool, bytes: usize) {
    if bytes < MIN_AWAITED_BYTES || !pool.is_overfilled_by_cache() {
        return;
    }
    let (before, deadline) = (pool.evictions(), Instant::now() + TIMEOUT);
    // An eviction that is under way may have missed the reservation, so it can take two.
    while pool.is_overfilled_by_cache() && pool.evictions() < before + 2 {
        pool.make_eviction_due();
        if !pool.request_eviction() || Instant::now() > deadline {
            return;
        }
        sleep(POLL_PERIOD).await;
    }
}
