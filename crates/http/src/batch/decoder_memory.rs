//! Reserves a decoder's memory, as the decoder announces it (`stratus_node::announcements`).

use std::io;
use std::sync::{Mutex, MutexGuard};

use stratus_node::await_eviction;
use stratus_node::isolation::{MEASURE_PERIOD, resident_bytes};
use stratus_protocol::{MemoryPool, Reservation};

use super::MAX_DECODERS;

/// What an idle node's own process takes, and what a decoder may take between two announcements.
const UNRESERVED_BYTES: u64 = 56 << 20;

/// The node's account of one decoder, while that decodes one table. An error is `OutOfMemory` if other
/// work is in the way, and `FileTooLarge` if the decoder and its rows would not fit even alone.
pub(super) struct Charge<'a> {
    pool: &'a MemoryPool,
    process: u32,
    priority: i32,
    held: Mutex<Held<'a>>,
}

struct Held<'a> {
    memory: &'a mut Reservation,
    /// The most that the process has been promised.
    promised_bytes: u64,
    /// What the rows take in the node, and what the request has reserved for them.
    rows_bytes: u64,
    request_bytes: u64,
}

impl<'a> Charge<'a> {
    pub fn new(
        pool: &'a MemoryPool,
        process: u32,
        memory: &'a mut Reservation,
        priority: i32,
    ) -> Charge<'a> {
        let held = Held { memory, promised_bytes: 0, rows_bytes: 0, request_bytes: 0 };
        Charge { pool, process, priority, held: Mutex::new(held) }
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

    /// Checks that the rows may take `bytes` beside the process. Their request has `reserved_bytes`.
    pub fn set_rows(&self, bytes: usize, reserved_bytes: usize) -> io::Result<()> {
        let mut held = self.held();
        (held.rows_bytes, held.request_bytes) = (bytes as u64, reserved_bytes as u64);
        self.check_room(&held, held.memory.bytes())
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

    fn held(&self) -> MutexGuard<'_, Held<'a>> {
        self.held.lock().expect("a panic stops the node")
    }

    /// Reserves what the process has or was promised, and at least `least_bytes`. Returns whether the
    /// reservation has grown.
    fn update(&self, least_bytes: u64) -> io::Result<bool> {
        let mut held = self.held();
        held.promised_bytes = least_bytes.max(held.promised_bytes);
        let (before, bytes) = (held.memory.bytes(), self.resident_bytes().max(held.promised_bytes));
        if bytes > before {
            self.check_room(&held, bytes)?;
        }
        if self.priority > 0 && self.is_covered(bytes) {
            held.memory.resize(bytes);
        } else if !held.memory.try_borrow(bytes, self.priority.max(0)) {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        Ok(bytes > before)
    }

    /// Whether the headroom has room for every decoder to take `bytes`.
    fn is_covered(&self, bytes: u64) -> bool {
        !self.pool.needs_loan(bytes * MAX_DECODERS as u64)
    }

    /// The pool lets a lone decoder and a lone upload grow, each without regard to the other.
    fn check_room(&self, held: &Held<'_>, process_bytes: u64) -> io::Result<()> {
        let (limit, own) = (self.pool.limit_bytes(), process_bytes + held.rows_bytes);
        let room = limit.saturating_sub(UNRESERVED_BYTES).max(limit / 2);
        let others =
            self.pool.request_bytes().saturating_sub(held.memory.bytes() + held.request_bytes);
        if own > room {
            Err(io::ErrorKind::FileTooLarge.into())
        } else if own + others > room
            && self.pool.needs_loan(process_bytes)
            && !self.is_covered(others)
        {
            Err(io::ErrorKind::OutOfMemory.into())
        } else {
            Ok(())
        }
    }
}
