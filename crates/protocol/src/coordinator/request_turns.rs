//! Gives turns to the large batches and windows that do not fit beside the runs.
//!
//! A node reports the priority of such a request for as long as it waits or is sent again. Runs of
//! a lower priority yield their memory until no more are reported. Runs of the same priority
//! alternate with the requests, and get as much time as those had.

use std::collections::BTreeMap;

use super::settings::{MEMORY_TURN, REQUEST_PATIENCE};
use crate::Time;

/// The requests' latest turn at each priority.
#[derive(Default)]
pub(super) struct RequestTurns(BTreeMap<i32, Turn>);

struct Turn {
    began: Time,
    ends: Time,
    /// Until when some request is taken to be waiting.
    wanted_until: Time,
}

impl RequestTurns {
    /// Records a node's report that a request of this priority lacks memory.
    pub fn ask(&mut self, priority: i32, now: Time) {
        let wanted_until = now + REQUEST_PATIENCE;
        let turn = self.0.entry(priority).or_insert(Turn { began: now, ends: now, wanted_until });
        turn.wanted_until = wanted_until;
        if now >= turn.next() {
            (turn.began, turn.ends) = (now, wanted_until);
        } else if now < turn.ends.min(turn.began + MEMORY_TURN) {
            turn.ends = wanted_until;
        }
        self.0.retain(|_, turn| now < turn.next().max(turn.wanted_until));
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
