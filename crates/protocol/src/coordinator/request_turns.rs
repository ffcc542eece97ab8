//! Gives turns to the large batches that do not fit beside the runs.
//!
//! A node reports the priority of such a request each time that it refuses one. Runs of
//! a lower priority yield their memory until no more are reported. Runs of the same priority
//! alternate with the requests, and get as much time as those had.

use std::collections::BTreeMap;

use super::settings::{LARGE_REQUEST_BYTES, MEMORY_TURN, REQUEST_PATIENCE};
use crate::{MemoryUsage, Time};

/// The requests' latest turn at each priority.
#[derive(Default)]
pub(super) struct RequestTurns(BTreeMap<i32, Turn>);

struct Turn {
    began: Time,
    ends: Time,
    /// Until when some request is taken to be waiting.
    wanted_until: Time,
    asked_at: Time,
}

impl RequestTurns {
    /// Records a node's report that a request of this priority lacks memory.
    pub fn ask(&mut self, priority: i32, now: Time) {
        let new = Turn { began: now, ends: now, wanted_until: now, asked_at: now };
        let turn = self.0.entry(priority).or_insert(new);
        turn.asked_at = now;
        turn.renew(now);
        self.0.retain(|_, turn| now < turn.next().max(turn.wanted_until));
    }

    /// Prolongs the turns while a node is working on large requests, which may be those that asked.
    pub fn follow(&mut self, usage: &MemoryUsage, now: Time) {
        if usage.request_bytes() >= LARGE_REQUEST_BYTES {
            let is_open = |it: &&mut Turn| now < it.wanted_until.min(it.asked_at + MEMORY_TURN);
            self.0.values_mut().filter(is_open).for_each(|turn| turn.renew(now));
        }
    }

    /// Records that a run of this priority has yet to leave its memory, so the turn has not begun.
    pub fn postpone(&mut self, priority: i32, now: Time) {
        if let Some(turn) = self.0.get_mut(&priority).filter(|turn| now < turn.ends) {
            turn.began = now;
        }
    }

    /// Whether a request of a higher priority than this waits.
    pub fn outrank(&self, priority: i32, now: Time) -> bool {
        self.0.iter().any(|(&other, turn)| other > priority && now < turn.wanted_until)
    }

    /// Whether the runs of this priority must leave their memory to requests.
    pub fn displace(&self, priority: i32, now: Time) -> bool {
        self.outrank(priority, now) || self.0.get(&priority).is_some_and(|turn| now < turn.ends)
    }
}

impl Turn {
    fn renew(&mut self, now: Time) {
        self.wanted_until = now + REQUEST_PATIENCE;
        if now >= self.next() {
            (self.began, self.ends) = (now, self.wanted_until);
        } else if now < self.ends.min(self.began + MEMORY_TURN) {
            self.ends = self.wanted_until;
        }
    }

    /// When the runs have had as long as the requests.
    fn next(&self) -> Time {
        self.ends + (self.ends - self.began)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endless_requests_stop_lower_runs_alternate_with_equal_ones_and_leave_higher_ones() {
        let (mut turns, mut displaced_s) = (RequestTurns::default(), [0; 3]);
        for now in (0..880).map(Time::from_secs) {
            turns.ask(1, now);
            for (priority, seconds) in displaced_s.iter_mut().enumerate() {
                *seconds += u32::from(turns.displace(priority as i32, now));
            }
        }
        assert_eq!(displaced_s, [880, 440, 0]);
        assert!(!turns.displace(0, Time::from_secs(880) + REQUEST_PATIENCE));
    }
}
