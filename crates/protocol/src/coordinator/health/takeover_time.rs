//! How long a takeover would hold up the commits, which is how long a late node is waited for.
//!
//! Nobody knows whether a stall will end. Waiting for as long as the takeover would take costs at most
//! twice what the better choice would have cost (journal 8401).

use std::time::Duration;

use super::load::median;
use super::settings::{MAX_TIMEOUT, TAKEOVER_SENDERS, TAKEOVER_STATES};
use crate::Ledger;

/// The time in which other nodes would send one node's blocks to their new holders, over links that
/// carry these `bytes_per_s`. It is zero if no iteration is open, or no link has been tested.
pub fn takeover_time(ledger: &Ledger, bytes_per_s: impl Iterator<Item = f64>) -> Duration {
    let open = ledger.active_runs().filter(|(_, run)| !run.open.is_empty());
    let state_bytes = open.map(|(_, run)| ledger.simulations[&run.sim].definition.state_bytes());
    let nodes = ledger.members.alive().max(2) as f64;
    let sent_bytes = TAKEOVER_STATES * 2.0 * state_bytes.sum::<u64>() as f64 / nodes;
    let rate = median(bytes_per_s.collect()) * TAKEOVER_SENDERS.min(nodes - 1.0);
    let time = Duration::try_from_secs_f64(sent_bytes / rate);
    time.unwrap_or_default().min(MAX_TIMEOUT)
}
