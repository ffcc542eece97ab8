//! Estimates how many bytes a second this node's link carries, in each direction at once.
//!
//! As in BBR (Cardwell et al., 2016), the estimate is the highest rate of any recent interval. A
//! link that is not full shows less than it can carry, so `member::link_test` fills it now and then.

use std::cell::RefCell;

use crate::Time;
use crate::runtime::Signal;
use crate::settings::{
    LINK_INTERVAL, LINK_INTERVAL_BYTES_PER_THREAD, LINK_PERIODS, NEAR_LINK_RATE,
};

#[derive(Default)]
pub(crate) struct LinkRate {
    filter: RefCell<MaxFilter>,
    pub interval_ended: Signal,
}

#[derive(Default)]
struct MaxFilter {
    interval_start: Time,
    /// The bytes sent and received in the present interval.
    bytes: [u64; 2],
    /// The highest rate in each of the last periods, newest first.
    peaks: [f64; LINK_PERIODS],
    is_tested: bool,
}

impl LinkRate {
    /// `None` until the link has been tested.
    pub fn bytes_per_s(&self) -> Option<f64> {
        let filter = self.filter.borrow();
        filter.peaks.into_iter().reduce(f64::max).filter(|&rate| filter.is_tested && rate > 0.0)
    }

    /// Counts the bytes that a node with `threads` has just sent and received.
    pub fn carried(&self, [sent, received]: [u64; 2], threads: usize, now: Time) {
        let filter = &mut *self.filter.borrow_mut();
        filter.bytes = [filter.bytes[0] + sent, filter.bytes[1] + received];
        let (bytes, elapsed) = (filter.bytes[0].min(filter.bytes[1]), now - filter.interval_start);
        let is_full = bytes >= LINK_INTERVAL_BYTES_PER_THREAD * threads as u64;
        if elapsed >= LINK_INTERVAL || is_full && !elapsed.is_zero() {
            filter.peaks[0] = filter.peaks[0].max(bytes as f64 / elapsed.as_secs_f64());
            (filter.interval_start, filter.bytes) = (now, [0; 2]);
            self.interval_ended.notify();
        }
    }

    /// Whether this period's traffic has come near the estimate, so that a test would add little.
    pub fn is_confirmed(&self) -> bool {
        self.bytes_per_s().is_some_and(|it| self.filter.borrow().peaks[0] >= NEAR_LINK_RATE * it)
    }

    pub fn begin_interval(&self, now: Time) {
        let filter = &mut *self.filter.borrow_mut();
        (filter.interval_start, filter.bytes) = (now, [0; 2]);
    }

    /// Ends a period in which the link was full at some time, and forgets the oldest.
    pub fn end_period(&self) {
        let mut filter = self.filter.borrow_mut();
        filter.peaks.rotate_right(1);
        (filter.peaks[0], filter.is_tested) = (0.0, true);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn the_estimate_is_of_the_slower_direction_and_rises_at_once_and_falls_after_two_tests() {
        let (link, mut now) = (LinkRate::default(), Time::ZERO);
        let mut second = |bytes: [u64; 2], is_test: bool| {
            now += Duration::from_secs(1);
            link.carried(bytes, 1, now);
            if is_test {
                link.end_period();
            }
            link.bytes_per_s()
        };
        assert_eq!(second([5, 5], false), None);
        assert_eq!(second([100, 900], true), Some(100.0));
        assert_eq!(second([1, 1], false), Some(100.0));
        assert_eq!(second([200, 200], false), Some(200.0));
        let after_tests = [(); 3].map(|()| second([50, 50], true));
        assert_eq!(after_tests, [200.0, 200.0, 50.0].map(Some));
    }
}
