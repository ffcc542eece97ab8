//! How many nodes may be benched for being slow.
//!
//! Slow means slower than the rest. When many seem so the cluster is short of cores, and each
//! takeover would make it shorter. A node that is spared still sheds work in the next plan.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

/// This many at once, and one more for each so many members.
const LEAST: usize = 2;
const MEMBERS_FOR_EACH: usize = 32;
/// A verdict counts for this long even if its node is soon back.
const MEMORY: Duration = Duration::from_secs(10);

/// When the recent verdicts were given.
#[derive(Default)]
pub(super) struct Ration(VecDeque<Time>);

impl Ration {
    /// How many of `wanted` more verdicts are given, when `benched` nodes are slow already.
    pub fn grant(&mut self, wanted: usize, benched: usize, members: usize, now: Time) -> usize {
        self.0.retain(|&given| now < given + MEMORY);
        let left = (LEAST + members / MEMBERS_FOR_EACH).saturating_sub(benched.max(self.0.len()));
        self.0.extend(std::iter::repeat_n(now, wanted.min(left)));
        wanted.min(left)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn when_all_seem_slow_few_are_benched_and_no_more_until_they_are_long_back() {
        let mut ration = Ration::default();
        let granted = ration.grant(1000, 0, 1000, Time::ZERO);
        assert!((1..50).contains(&granted));
        assert_eq!(ration.grant(1000, 0, 1000, MEMORY / 2), 0);
        assert_eq!(ration.grant(1000, granted, 1000, MEMORY), 0);
        assert_eq!(ration.grant(1, 0, 1000, MEMORY), 1);
    }
}
