//! Finds the one disk that everybody waits for.
//!
//! Comparing speeds needs work to compare, and a very slow disk soon leaves the other nodes none.
//! Their standing idle is then itself the evidence: its partners flushed the same bytes long ago.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::message::Report;
use crate::{Counters, Ledger, NodeId, Time};

/// A flush holds up the cluster once it has been the only one for this long, and this many
/// iterations' time.
const ALONE: Duration = Duration::from_secs(2);
const ALONE_ITERATIONS: u32 = 3;

#[derive(Default)]
pub(super) struct Flushes(BTreeMap<NodeId, Disk>);

struct Disk {
    counters: Counters,
    /// When it was last heard to have been writing.
    writing_at: Time,
    /// When it was last heard to have finished a write, or to have had none.
    free_at: Time,
}

impl Flushes {
    pub fn heard(&mut self, report: &Report, now: Time) {
        let new = report.counters;
        let fresh = Disk { counters: new, writing_at: now, free_at: now };
        let disk = self.0.entry(report.from.0).or_insert(fresh);
        let old = std::mem::replace(&mut disk.counters, new);
        if new.flush_s != old.flush_s {
            disk.writing_at = now;
        }
        if new.flush_s == old.flush_s || new.flushed_bytes != old.flushed_bytes {
            disk.free_at = now;
        }
    }

    /// The working node whose flush has gone on long after every other has ended.
    pub fn laggard(&self, ledger: &Ledger, iteration: Duration) -> Option<NodeId> {
        let working = || self.0.iter().filter(|&(&node, _)| ledger.member(node).works());
        let (&node, last) = working().max_by_key(|(_, disk)| disk.writing_at)?;
        let others = working().filter(|&(&other, _)| other != node);
        let alone_since = others.map(|(_, disk)| disk.writing_at).max()?.max(last.free_at);
        let is_awaited = ledger.runs.values().any(|run| !run.open.is_empty());
        let patience = ALONE.max(iteration * ALONE_ITERATIONS);
        (is_awaited && last.writing_at > alone_since + patience).then_some(node)
    }
}
