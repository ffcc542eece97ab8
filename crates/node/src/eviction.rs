//! A reservation only promises memory. The caches may still hold it.

use std::time::Duration;

use stratus_protocol::MemoryPool;
use tokio::time::{Instant, sleep};

/// The headroom covers a smaller buffer until the caches have shrunk.
const MIN_AWAITED_BYTES: usize = 1 << 20;
/// A node that is stopping evicts nothing.
const TIMEOUT: Duration = Duration::from_secs(10);
const POLL_PERIOD: Duration = Duration::from_millis(1);

/// Waits until the caches have given way to a buffer of `bytes`, which has just been reserved.
pub async fn await_eviction(pool: &MemoryPool, bytes: usize) {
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
