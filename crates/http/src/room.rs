//! Finds room for windows and uploads beside the runs.
//!
//! Requests of one kind share a part of the headroom, in the order of their arrival. Beyond that they
//! borrow what the runs leave, and a run that starts meanwhile waits for them. A request that finds
//! no room has the leader make runs yield, and a loan that holds up a run for long is recalled. So
//! neither side waits for ever. No forecast yields to a reader.

use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use stratus_protocol::{MemoryPool, MemoryUse};
use tokio::sync::Semaphore;
use tokio::task;
use tokio::time::{Instant, sleep, timeout};

use crate::caller::Caller;
use crate::error::{Kind, Result};
use crate::limiter::{Permit, Room};
use crate::{Shared, UPLOAD_TIMEOUT};

pub(crate) const MAX_WINDOW_BYTES: usize = 256 << 20;
/// How long a read may wait for a permit. It is long because Zarr readers do not retry.
pub(crate) const READERS_TIMEOUT: Duration = Duration::from_secs(120);
/// An upload of this size needs no loan, however small the node is.
const MIN_COVERED_UPLOAD_BYTES: usize = 16 << 20;
/// A body of this size is no larger than the buffers of its connection, and waits for no other.
const SMALL_BODY_BYTES: usize = 64 << 10;
/// Its rows and their sorting take at least this many times the size of an upload.
const UPLOAD_COPIES: u64 = 3;
/// A run holds little between two iterations, so a node counts as crowded for this much longer.
const CROWDING_MEMORY: Duration = Duration::from_secs(5);
/// How long a window waits before ordinary runs must yield.
const WINDOW_PATIENCE: Duration = Duration::from_secs(5);
/// How long ordinary runs, and a forecast, wait for loans before those are recalled.
const RUN_PATIENCE: Duration = Duration::from_secs(60);
const FORECAST_PATIENCE: Duration = Duration::from_secs(5);
const POLL_PERIOD: Duration = Duration::from_millis(20);

/// What requests hold beside the runs.
pub(crate) struct Headroom {
    pool: Arc<MemoryPool>,
    /// What the requests of each of the following kinds may hold together. A larger one goes alone.
    bytes: usize,
    windows: Arc<Semaphore>,
    uploads: Arc<Semaphore>,
    /// The uploads for simulations with a priority above 0.
    priority_uploads: Arc<Semaphore>,
    crowded_until: Mutex<Instant>,
    /// When a window last left the queue for the headroom.
    window_went_at: Mutex<Instant>,
    /// The tasks of the connections that have loans.
    borrowers: Mutex<Vec<Weak<task::Id>>>,
    held_up_since: Mutex<Option<Instant>>,
}

impl Headroom {
    pub fn of(pool: &Arc<MemoryPool>) -> Headroom {
        let bytes = (pool.max_bytes(MemoryUse::Requests) as usize / 2).min(2 * MAX_WINDOW_BYTES);
        let [windows, uploads, priority_uploads] = [bytes; 3].map(Semaphore::new).map(Arc::new);
        Headroom {
            pool: pool.clone(),
            bytes,
            windows,
            uploads,
            priority_uploads,
            crowded_until: Instant::now().into(),
            window_went_at: Instant::now().into(),
            borrowers: Mutex::default(),
            held_up_since: Mutex::default(),
        }
    }

    /// The largest answer that any user can get, whatever the runs hold.
    pub fn answer_bytes(&self) -> usize {
        self.bytes.min(MAX_WINDOW_BYTES)
    }

    /// The room to begin an upload of `bytes`, if those are known, for a simulation of this
    /// `priority`. `None` if there is none soon.
    pub async fn for_upload(&self, priority: i32, bytes: Option<usize>) -> Option<Room> {
        let (bytes, mut room) = (bytes.unwrap_or(self.bytes), Room::default());
        if bytes > self.covered_upload_bytes() {
            return self.grow_upload(&mut room, bytes, 0).then_some(room);
        }
        let free = if priority > 0 { &self.priority_uploads } else { &self.uploads };
        let wanted = || self.pool.request_bytes() + UPLOAD_COPIES * bytes as u64;
        let fitting = async {
            while !self.pool.fits_beside_runs(wanted()) {
                sleep(POLL_PERIOD).await;
            }
        };
        timeout(UPLOAD_TIMEOUT, self.share_or_borrow(free, bytes, fitting)).await.ok()
    }

    /// Lets an upload or its rows grow to `bytes`, of which `held_bytes` are reserved, if that fits.
    /// The gateway refuses a large batch too, but only after it has been in memory.
    pub fn grow_upload(&self, room: &mut Room, bytes: usize, held_bytes: u64) -> bool {
        let more = (UPLOAD_COPIES * bytes as u64).saturating_sub(held_bytes);
        if bytes <= self.covered_upload_bytes() {
            return bytes as u64 <= held_bytes || self.pool.has_headroom_for(more);
        }
        let fits = self.pool.can_lend(more);
        if fits {
            self.lend(room);
        }
        fits
    }

    fn covered_upload_bytes(&self) -> usize {
        self.bytes.max(MIN_COVERED_UPLOAD_BYTES)
    }

    /// Waits for `bytes` of a part of the headroom, or borrows them if `fitting` ends first.
    async fn share_or_borrow(
        &self,
        free: &Arc<Semaphore>,
        bytes: usize,
        fitting: impl Future<Output = ()>,
    ) -> Room {
        let mut room = Room::default();
        if bytes > SMALL_BODY_BYTES {
            let turn = free.clone().acquire_many_owned(bytes.min(self.bytes) as u32);
            tokio::select! {
                biased;
                Ok(turn) = turn => room._turn = Some(turn),
                () = fitting => self.lend(&mut room),
            }
        }
        room
    }

    fn lend(&self, room: &mut Room) {
        room.loan.get_or_insert_with(|| {
            let (loan, borrower) = (self.pool.lend(), task::try_id().map(Arc::new));
            let mut borrowers = self.borrowers.lock().expect("a panic stops the node");
            borrowers.retain(|it| it.strong_count() > 0);
            borrowers.extend(borrower.iter().map(Arc::downgrade));
            (loan, borrower)
        });
    }

    /// Awaits an answer that may need a replay, which must then not wait for the answer's loan.
    pub async fn without_loan<T>(&self, room: &mut Room, answer: impl Future<Output = T>) -> T {
        let has_borrowed = room.loan.take().is_some();
        let answer = answer.await;
        if has_borrowed {
            self.lend(room);
        }
        answer
    }

    /// The tasks of the connections whose loans have held up a run for too long. Call it regularly.
    pub fn overdue_borrowers(&self) -> Vec<task::Id> {
        let mut since = self.held_up_since.lock().expect("a panic stops the node");
        *since = self.pool.is_run_held_up().then(|| since.unwrap_or_else(Instant::now));
        let limit =
            if self.pool.is_claimed_by_forecast() { FORECAST_PATIENCE } else { RUN_PATIENCE };
        if since.is_none_or(|it| it.elapsed() < limit) {
            return Vec::new();
        }
        let borrowers = self.borrowers.lock().expect("a panic stops the node");
        borrowers.iter().filter_map(Weak::upgrade).map(|id| *id).collect()
    }

    /// Waits until `has_room`. Runs must yield once the wait is long, if it `is_stuck`.
    async fn await_room(&self, has_room: impl Fn() -> bool, is_stuck: impl Fn() -> bool) {
        let started = Instant::now();
        while !has_room() {
            let needs_turn = started.elapsed() > WINDOW_PATIENCE && is_stuck();
            self.pool.ask_for_room(needs_turn.then_some(0));
            sleep(POLL_PERIOD).await;
        }
    }
}

/// Takes the permit for a window, and waits until the node has the memory for it.
pub(crate) async fn reserve_window(
    server: &Shared,
    caller: &Caller,
    bytes: usize,
) -> Result<Permit> {
    let headroom = &server.headroom;
    if headroom.pool.needs_loan(bytes as u64) {
        return in_time(borrow_window(server, caller, bytes)).await?;
    }
    let permit = server.answers.reserve(caller, bytes).await?;
    if bytes <= SMALL_BODY_BYTES {
        return Ok(permit);
    }
    let went_at = || headroom.window_went_at.lock().expect("a panic stops the node");
    let is_stuck = || went_at().elapsed() > WINDOW_PATIENCE;
    let fitting = headroom.await_room(|| !is_crowded(server), is_stuck);
    let room = in_time(headroom.share_or_borrow(&headroom.windows, bytes, fitting)).await?;
    *went_at() = Instant::now();
    Ok(permit.with(room))
}

/// The permit for a window that is too large for the headroom. It would keep all other readers out,
/// so it is held only once the window fits.
async fn borrow_window(server: &Shared, caller: &Caller, bytes: usize) -> Result<Permit> {
    let headroom = &server.headroom;
    let fits = || headroom.pool.fits_beside_runs((bytes + server.uploads.used()) as u64);
    loop {
        headroom.await_room(fits, || true).await;
        let mut permit = server.answers.reserve(caller, bytes).await?;
        if fits() {
            headroom.lend(&mut permit.room);
            return Ok(permit);
        }
    }
}

async fn in_time<T>(waiting: impl Future<Output = T>) -> Result<T> {
    timeout(READERS_TIMEOUT, waiting).await.map_err(|_| {
        Kind::Busy.with_message(
            "runs leave this node no memory for so large a window; try again, or ask for smaller \
             windows",
        )
    })
}

/// Whether the runs have recently left no room for all that answers may hold.
pub(crate) fn is_crowded(server: &Shared) -> bool {
    let Headroom { pool, crowded_until, .. } = &server.headroom;
    let mut until = crowded_until.lock().expect("a panic stops the node");
    if !pool.fits_beside_runs((server.answers.total() + server.uploads.used()) as u64) {
        *until = Instant::now() + CROWDING_MEMORY;
    }
    Instant::now() < *until
}
