//! Finds the one disk that everybody waits for.
//!
//! Comparing speeds needs work to compare, and a very slow disk soon leaves the other nodes none.
//! So a flush is judged before it ends, against those that the others have under way.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::message::Report;
use crate::{Counters, Ledger, NodeId, Time};

/// A flush holds up the cluster once it has lasted this long, this many iterations' time, and this
/// many times as long as any other that is under way.
const LONG: Duration = Duration::from_secs(2);
const LONG_ITERATIONS: u32 = 3;
const LONG_RATIO: u32 = 4;

#[derive(Default)]
pub(super) struct Flushes(BTreeMap<NodeId, Disk>);

struct Disk {
    counters: Counters,
    /// When it last reported, and whether it had been writing since the report before.
    heard_at: Time,
    is_writing: bool,
    /// When it was last heard to have finished a write, or to have had none.
    free_at: Time,
}

impl Flushes {
    pub fn heard(&mut self, report: &Report, now: Time) {
        let new = report.counters;
        let fresh = Disk { counters: new, heard_at: now, is_writing: false, free_at: now };
        let disk = self.0.entry(report.from.0).or_insert(fresh);
        let old = std::mem::replace(&mut disk.counters, new);
        // A process that was paused in the middle of a flush says nothing of its disk.
        disk.free_at += (now - disk.heard_at).saturating_sub(report.next_in * 2);
        (disk.heard_at, disk.is_writing) = (now, new.flush_s != old.flush_s);
        if !disk.is_writing || new.flushed_bytes != old.flushed_bytes {
            disk.free_at = now;
        }
    }

    pub fn forget_dead(&mut self, ledger: &Ledger) {
        self.0.retain(|&node, _| ledger.member(node).is_alive());
    }

    pub fn is_writing(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|disk| disk.is_writing)
    }

    /// The working node whose flush has gone on far longer than any other.
    pub fn laggard(&self, ledger: &Ledger, iteration: Duration) -> Option<NodeId> {
        let working = self.0.iter().filter(|&(&node, _)| ledger.member(node).works());
        let flushes = working.map(|(&node, disk)| (disk.heard_at - disk.free_at, node));
        let (longest, node) = flushes.clone().max()?;
        let (next, _) = flushes.filter(|&(_, other)| other != node).max()?;
        (longest > LONG.max(iteration * LONG_ITERATIONS).max(next * LONG_RATIO)).then_some(node)
    }
}
