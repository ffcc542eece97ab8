//! A process's own clock, which runs at its own rate and may jump, but never goes back.

use std::time::Duration;

pub(crate) struct Clock {
    /// The true time of the last change, and what the clock read just after it.
    since: (Duration, Duration),
    rate: f64,
}

impl Clock {
    pub fn new(now: Duration, rate: f64) -> Clock {
        Clock { since: (now, Duration::ZERO), rate }
    }

    pub fn reading(&self, now: Duration) -> Duration {
        self.since.1 + (now - self.since.0).mul_f64(self.rate)
    }

    /// The true time that must pass before the clock shows `reading`.
    pub fn until(&self, reading: Duration, now: Duration) -> Duration {
        reading.saturating_sub(self.reading(now)).div_f64(self.rate) + Duration::from_micros(1)
    }

    /// Whether the clock runs at the true rate.
    pub fn is_true(&self) -> bool {
        self.rate == 1.0
    }

    pub fn disturb(&mut self, now: Duration, jump: Duration, rate: f64) {
        *self = Clock { since: (now, self.reading(now) + jump), rate };
    }
}
