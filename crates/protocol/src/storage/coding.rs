//! Chooses how records and halos are coded (journal 8101, 9100 and 10100).
//!
//! Fewer states and the quick coding save processor time and memory, and cost bytes. Every node decodes
//! any record, so each chooses for itself, and anew for each record.

use stratus_codec::Coding;

use super::settings::{
    DEEP_SMOOTH_DIVISOR, FAST_LINK_BYTES_PER_S, FREE_DISK_DIVISOR, MAX_TIMELY_WRITE, SHALLOW_PAST,
    SMOOTH_DIVISOR,
};
use crate::Iteration;
use crate::context::Context;
use crate::ledger::{ANCHOR_INTERVAL, chain_iterations};

/// Whether this node's link is fast, once it has been tested. Loopback is as fast as the processors.
pub(super) fn has_fast_link(cx: &Context) -> Option<bool> {
    let rate = cx.meter.link.bytes_per_s()?;
    Some(rate >= FAST_LINK_BYTES_PER_S || cx.config.address.ip().is_loopback())
}

/// The coding of what is sent to another node.
pub(crate) fn for_link(cx: &Context) -> Coding {
    Coding { is_quick: has_fast_link(cx) == Some(true), is_shallow: false }
}

/// A block's chain, when its next record is about to be made.
#[derive(Clone, Copy)]
pub(super) struct ChainSpace {
    /// The iteration of that record.
    pub iteration: Iteration,
    /// The size of the differences so far, in raw blocks.
    pub used_blocks: f64,
    /// The disk space that the leader has set aside for them, in the same unit.
    pub reserved_blocks: u8,
}

impl ChainSpace {
    /// Whether the space will last to the chain's end, if it is spent evenly. The large records with which
    /// a chain begins get one raw block. A chain that runs out begins again, with a whole record.
    fn will_last(self) -> bool {
        let length = chain_iterations(self.reserved_blocks);
        let passed = (self.iteration % length) as f64 / length as f64;
        let spread = f64::from(self.reserved_blocks) - 1.0;
        spread > 0.0 && self.used_blocks <= 1.0 + spread * passed
    }

    fn coding(self, is_smooth: bool) -> Coding {
        // The leader shortens chains when the disks fill, whichever simulation fills them.
        let is_long = chain_iterations(self.reserved_blocks) == ANCHOR_INTERVAL;
        Coding { is_quick: is_long || self.will_last(), is_shallow: is_smooth && self.will_last() }
    }
}

/// The coding of a block's record, which a second holder fetches if it `is_sent`.
pub(super) fn for_record(
    cx: &Context,
    chain: ChainSpace,
    is_sent: bool,
    is_smooth: bool,
) -> Coding {
    let are_bytes_cheap = can_disk_take_more(cx) && (!is_sent || has_fast_link(cx) == Some(true));
    if are_bytes_cheap { chain.coding(is_smooth) } else { Coding::default() }
}

/// Whether this node's disk keeps up with the steps, and has room. The leader divides the sum of all
/// disks, and this one may be fuller than the others.
fn can_disk_take_more(cx: &Context) -> bool {
    let disk_bytes = cx.id().map_or(0, |me| cx.ledger().member(me).disk_bytes);
    cx.meter.last_write_time.get() <= MAX_TIMELY_WRITE
        && cx.meter.counters.borrow().stored_bytes <= disk_bytes - disk_bytes / FREE_DISK_DIVISOR
}

/// Whether a block changes so smoothly that `SHALLOW_PAST` states predict it well, judging by a record
/// that was predicted from `read_states`. With fewer than those it cannot tell, and is hopeful.
pub(super) fn is_smooth(read_states: usize, record_bytes: usize, raw_bytes: usize) -> bool {
    match read_states {
        ..SHALLOW_PAST => true,
        SHALLOW_PAST => record_bytes * SMOOTH_DIVISOR <= raw_bytes,
        _ => record_bytes * DEEP_SMOOTH_DIVISOR <= raw_bytes,
    }
}

/// How many states of a block are kept for records of this coding.
pub(super) fn kept_states(coding: Coding) -> usize {
    if coding.is_shallow { SHALLOW_PAST } else { stratus_codec::MAX_PAST }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The number of shallow records in a chain, and its size. `sizes` has a shallow record's and a deep
    /// one's. All are in raw blocks, and the first three are the main job's.
    fn chain(reserved_blocks: u8, [shallow, deep]: [f64; 2]) -> (usize, f64) {
        let (mut count, mut used_blocks) = (0, 0.89);
        for iteration in 4..chain_iterations(reserved_blocks) {
            let coding = ChainSpace { iteration, used_blocks, reserved_blocks }.coding(true);
            count += usize::from(coding.is_shallow);
            used_blocks += if coding.is_shallow { shallow } else { deep };
        }
        (count, used_blocks)
    }

    #[test]
    fn a_chain_has_as_many_shallow_records_as_its_space_allows() {
        let calm = [0.085, 0.07];
        assert_eq!([4, 5, 6].map(|blocks| chain(blocks, calm).0), [21, 46, 46]);
        let (count, used_blocks) = chain(5, [0.12, 0.07]);
        assert!((10..25).contains(&count) && used_blocks <= 5.05, "{count}, {used_blocks}");
    }

    #[test]
    fn a_chain_that_will_not_last_is_compact_only_where_disks_are_tight() {
        let coding = |reserved_blocks, used_blocks| {
            ChainSpace { iteration: 10, used_blocks, reserved_blocks }.coding(true)
        };
        assert_eq!(coding(5, 3.0), Coding { is_quick: true, is_shallow: false });
        assert_eq!([coding(4, 3.0), coding(1, 0.0), coding(0, 0.0)], [Coding::default(); 3]);
    }
}
