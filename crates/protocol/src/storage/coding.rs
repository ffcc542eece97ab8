//! Chooses how records and halos are coded (journal 8101 and 9100).
//!
//! Fewer states and the quick coding save processor time and memory, and cost bytes. Every node decodes
//! any record, so each chooses for itself, and anew for each record.

use stratus_codec::Coding;

use super::settings::{
    DEEP_SMOOTH_DIVISOR, FAST_LINK_BYTES_PER_S, ROOMY_DISK_SHARES, SHALLOW_PAST, SMOOTH_DIVISOR,
};
use crate::SimId;
use crate::context::Context;

/// Whether this node's link is fast, once it has been tested. Loopback is as fast as the processors.
pub(super) fn has_fast_link(cx: &Context) -> Option<bool> {
    let rate = cx.meter.link.bytes_per_s()?;
    Some(rate >= FAST_LINK_BYTES_PER_S || cx.config.address.ip().is_loopback())
}

/// The coding of what is sent to another node.
pub(crate) fn for_link(cx: &Context) -> Coding {
    Coding { is_quick: has_fast_link(cx) == Some(true), is_shallow: false }
}

/// Whether this node's disk has plenty of room for the records of `sim`.
pub(super) fn has_roomy_disk(cx: &Context, sim: SimId) -> bool {
    let ledger = cx.ledger();
    let state_bytes = ledger.simulations.get(&sim).map_or(0, |it| it.definition.state_bytes());
    state_bytes / ledger.members.alive().max(1) as u64 <= cx.config.disk_bytes / ROOMY_DISK_SHARES
}

/// The coding of a block's record, which a second holder fetches if it `is_sent`.
pub(super) fn for_record(cx: &Context, is_sent: bool, has_room: bool, is_smooth: bool) -> Coding {
    let are_bytes_cheap = has_room && (!is_sent || has_fast_link(cx) == Some(true));
    Coding { is_quick: are_bytes_cheap, is_shallow: are_bytes_cheap && is_smooth }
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
