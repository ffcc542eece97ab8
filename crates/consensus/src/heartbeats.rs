//! Decides when a leader has been silent for longer than its own recent heartbeats explain.
//!
//! The election timeout has to suit the slowest disks and links, so it is long. But a leader also
//! checks its quorum ten times a second, with requests that wait for no disk. Where those have been
//! punctual, a few missing ones show that the leader is paused or cut off. Any lateness, of the
//! leader, the link or this process, lengthens the wait for a while (journal 8400).
//!
//! Like every timer here, this decides only when an election is tried.

use std::time::Duration;

/// How often a leader checks its quorum.
pub(crate) const QUORUM_CHECK_PERIOD: Duration = Duration::from_millis(100);
/// How often a voter looks at its timers.
pub(crate) const TICK: Duration = Duration::from_millis(25);

/// The wait on a cluster in which nothing has been late. One lost packet costs less.
const MIN_SILENCE: Duration = Duration::from_millis(400);
/// The longest recent lateness is added this many times.
const LATENESS_FACTOR: u32 = 2;
/// Lateness is remembered for between one and two of these, which covers a forecast's cycle.
const MEMORY: Duration = Duration::from_secs(30);
/// A new leader has the whole election timeout for this long, so that one election causes no other.
const FIRST_HEARTBEATS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Heartbeats {
    /// The term of the last heartbeat, and when the first and the last of that term came.
    term: u64,
    first_at: Duration,
    last_at: Duration,
    reviewed_at: Duration,
    /// The longest lateness in the present period of [`MEMORY`], and in the one before.
    lateness: [Duration; 2],
    period_began_at: Duration,
}

impl Heartbeats {
    pub fn heard(&mut self, term: u64, now: Duration) {
        if term == self.term {
            self.note_lateness((now - self.last_at).saturating_sub(QUORUM_CHECK_PERIOD));
        } else {
            (self.term, self.first_at) = (term, now);
        }
        self.last_at = now;
    }

    /// Whether the leader is overdue. Call this at every [`TICK`].
    pub fn is_overdue(&mut self, now: Duration) -> bool {
        // A machine that stalls this process may stall the leader too, and for longer.
        let stalled = (now - std::mem::replace(&mut self.reviewed_at, now)).saturating_sub(TICK);
        self.note_lateness(stalled);
        if now >= self.period_began_at + MEMORY {
            (self.lateness, self.period_began_at) = ([stalled, self.lateness[0]], now);
        }
        let allowed = MIN_SILENCE + LATENESS_FACTOR * self.lateness[0].max(self.lateness[1]);
        self.last_at >= self.first_at + FIRST_HEARTBEATS && now >= self.last_at + allowed
    }

    fn note_lateness(&mut self, lateness: Duration) {
        self.lateness[0] = self.lateness[0].max(lateness);
    }
}
