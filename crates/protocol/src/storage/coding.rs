//! Chooses how records and halos are coded, by what is scarce on this node (journal 8101).
//!
//! The compact coding costs processor time and memory, and the quick one costs bytes. Every node
//! decodes both, so each chooses for itself, and anew for each record.

use stratus_codec::Coding;

use super::settings::{DEEP_SMOOTH_DIVISOR, FAST_LINK_BYTES_PER_S, SHALLOW_PAST, SMOOTH_DIVISOR};
use crate::context::Context;

/// Whether this node's link is fast, once it has been tested. Loopback is as fast as the processors.
pub(super) fn has_fast_link(cx: &Context) -> Option<bool> {
    let rate = cx.meter.link.bytes_per_s()?;
    Some(rate >= FAST_LINK_BYTES_PER_S || cx.config.address.ip().is_loopback())
}

/// The coding of what is sent to another node.
pub(crate) fn for_link(cx: &Context) -> Coding {
    if has_fast_link(cx) == Some(true) { Coding::Quick } else { Coding::Compact }
}

/// The coding of a block's record, which a second holder fetches if it `is_sent`.
pub(super) fn for_record(cx: &Context, is_sent: bool, is_smooth: bool) -> Coding {
    match () {
        () if !cx.meter.is_disk_idle() => Coding::Compact,
        () if is_sent && for_link(cx) == Coding::Compact => Coding::Compact,
        () if is_smooth => Coding::Shallow,
        () => Coding::Quick,
    }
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
    if coding == Coding::Shallow { SHALLOW_PAST } else { stratus_codec::MAX_PAST }
}
