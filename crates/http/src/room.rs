//! Reserves the memory of a window beside the runs.
//!
//! While runs fill the pool, windows share a part of the headroom in the order of their arrival. A
//! window that is too large for the headroom waits until it fits. No reader takes memory from a run.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use stratus_protocol::ledger::large_step_room_bytes;
use stratus_protocol::{MemoryPool, MemoryUse};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::Shared;
use crate::caller::Caller;
use crate::error::{Kind, Result};
use crate::limiter::Permit;

pub(crate) const MAX_WINDOW_BYTES: usize = 256 << 20;
/// How long a read may wait for a permit. It is long because Zarr readers do not retry.
pub(crate) const READERS_TIMEOUT: Duration = Duration::from_secs(120);
/// The headroom covers one window of this size, however small the node is.
const MIN_COVERED_BYTES: u64 = 16 << 20;
/// A window of this size is no larger than the buffers of its connection, and waits for no other.
const SMALL_WINDOW_BYTES: usize = 64 << 10;
/// A run holds little between two iterations, so a node counts as crowded for this much longer.
const CROWDING_MEMORY: Duration = Duration::from_secs(5);
const POLL_PERIOD: Duration = Duration::from_millis(20);

/// The bytes that windows may hold together beside runs that fill the pool. A larger one goes alone.
pub(crate) struct Headroom {
    free: Arc<Semaphore>,
    bytes: usize,
    crowded_until: Mutex<Instant>,
}

impl Headroom {
    pub fn of(pool: &MemoryPool) -> Headroom {
        let bytes = (pool.max_bytes(MemoryUse::Requests) as usize / 2).min(2 * MAX_WINDOW_BYTES);
        Headroom {
            free: Arc::new(Semaphore::new(bytes)),
            bytes,
            crowded_until: Instant::now().into(),
        }
    }
}

/// Takes the permit for a window, and waits until the node has the memory for it.
pub(crate) async fn reserve_window(
    server: &Shared,
    caller: &Caller,
    bytes: usize,
) -> Result<Permit> {
    let (pool, Headroom { free, bytes: most, .. }) =
        (server.cluster.node.memory(), &server.headroom);
    if bytes as u64 > pool.max_bytes(MemoryUse::Requests).max(MIN_COVERED_BYTES) {
        await_room(pool, || fits_beside_runs(pool, bytes)).await?;
    }
    let permit = server.answers.reserve(caller, bytes).await?;
    if bytes <= SMALL_WINDOW_BYTES {
        return Ok(permit);
    }
    let turn = free.clone().acquire_many_owned(bytes.min(*most) as u32);
    tokio::select! {
        biased;
        Ok(turn) = turn => Ok(permit.with(turn)),
        room = await_room(pool, || !is_crowded(server)) => room.map(|()| permit),
    }
}

/// Whether the runs have recently left no room for all that answers may hold.
pub(crate) fn is_crowded(server: &Shared) -> bool {
    let mut until = server.headroom.crowded_until.lock().expect("a panic stops the node");
    if !fits_beside_runs(server.cluster.node.memory(), server.answers.total()) {
        *until = Instant::now() + CROWDING_MEMORY;
    }
    Instant::now() < *until
}

async fn await_room(pool: &MemoryPool, has_room: impl Fn() -> bool) -> Result<()> {
    let started = Instant::now();
    while !has_room() {
        if started.elapsed() > READERS_TIMEOUT {
            return Err(Kind::Busy.with_message(
                "runs leave this node no memory for so large a window; try again, or ask for \
                 smaller windows",
            ));
        }
        pool.ask_for_room(None);
        sleep(POLL_PERIOD).await;
    }
    Ok(())
}

/// The states count twice, because the next ones may be made while the window is held.
fn fits_beside_runs(pool: &MemoryPool, bytes: usize) -> bool {
    use MemoryUse::{Kernels, Observations, States, Totals};
    let uses = [States, States, Observations, Totals, Kernels];
    let held: u64 = uses.map(|it| pool.used_bytes(it)).iter().sum();
    !pool.holds_runs() || held + bytes as u64 <= large_step_room_bytes(pool.limit_bytes())
}
