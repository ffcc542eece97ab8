//! Counts of the costly things that this thread has done.
//!
//! A job is an opaque function. The simulator runs it on little or no data, and reads these counts
//! to say how long it would have taken at full size.

use std::cell::Cell;

/// A unit of work.
#[derive(Clone, Copy, Debug)]
pub enum Work {
    /// An observation triggered.
    TriggeredRow,
    /// A cell aggregated, digested and coded.
    SteppedCell,
    /// A cell decoded, for one iteration.
    DecodedCell,
    /// An observation sorted.
    SortedRow,
    /// An observation indexed or copied.
    ScannedRow,
    /// A search of a parcel for one region.
    ParcelSearch,
    /// A node planned for.
    PlannedNode,
}

const KINDS: usize = Work::PlannedNode as usize + 1;

thread_local!(static DONE: [Cell<usize>; KINDS] = const { [const { Cell::new(0) }; KINDS] });

impl Work {
    /// Notes that this thread has done `count` more.
    #[inline]
    pub fn add(self, count: usize) {
        DONE.with(|done| done[self as usize].update(|sum| sum.wrapping_add(count)));
    }

    /// How many this thread has done since it last asked.
    pub fn take(self) -> usize {
        DONE.with(|done| done[self as usize].take())
    }
}
