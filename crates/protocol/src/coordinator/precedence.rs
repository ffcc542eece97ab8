//! How runs make room for each other.
//!
//! Nodes run the steps of the highest priority first. But most of what a small iteration costs is
//! messages, flushes and log entries, and those wait for nothing. So while a run is under way, all
//! those of lower priority share a fixed number of iterations a second. They never stop.

use std::time::Duration;

use super::budget::WIDEST_WINDOW;
use super::track::Track;
use crate::ledger::Run;
use crate::{Ledger, RunId};

/// The runs that make way get one iteration between them in this time, for each working node.
const GAP_PER_NODE: Duration = Duration::from_millis(1000);
/// Runs divide this many open iterations. Each one that is open has tasks that look at every new
/// entry, and a crowd of runs needs no windows to keep the nodes busy.
const SHARED_WINDOW: usize = WIDEST_WINDOW as usize;

/// The priorities of the runs that have iterations to go, highest first.
pub(super) struct Precedence {
    priorities: Vec<i32>,
    working_nodes: usize,
}

/// What the other runs leave to one.
#[derive(Clone, Copy)]
pub(super) struct Allowance {
    /// The most iterations that it may have open.
    pub window: u64,
    /// How long it rests for each iteration that it opens.
    pub rest: Duration,
}

impl Precedence {
    pub fn of(ledger: &Ledger) -> Precedence {
        let due = ledger.active_runs().map(|(_, run)| run).filter(|run| ledger.can_advance(run));
        let mut priorities: Vec<i32> = due.map(|run| priority(ledger, run)).collect();
        priorities.sort_unstable_by(|a, b| b.cmp(a));
        let working_nodes = ledger.members.iter().filter(|member| member.works()).count();
        Precedence { priorities, working_nodes }
    }

    pub fn allowance(&self, ledger: &Ledger, run: &Run) -> Allowance {
        let at_least = |least: i32| self.priorities.partition_point(|&other| other >= least);
        let own = priority(ledger, run);
        let yielding = match self.priorities.first() {
            Some(&foremost) if foremost > own => self.priorities.len() - at_least(foremost),
            _ => 0,
        };
        Allowance {
            window: (SHARED_WINDOW / at_least(own).max(1)).max(1) as u64,
            rest: GAP_PER_NODE * yielding as u32 / self.working_nodes.max(1) as u32,
        }
    }
}

/// The time of an iteration by which nodes are judged: the longest among the runs of the highest
/// priority. A slow experiment would otherwise delay the forecast's recovery from a silent node.
pub(super) fn usual_iteration<'a>(
    ledger: &Ledger,
    tracks: impl Iterator<Item = (&'a RunId, &'a Track)>,
) -> Option<Duration> {
    let ranked = |(id, track): (&RunId, &Track)| {
        Some((priority(ledger, ledger.runs.get(id)?), track.usual_iteration()?))
    };
    tracks.filter_map(ranked).max().map(|(_, iteration)| iteration)
}

fn priority(ledger: &Ledger, run: &Run) -> i32 {
    ledger.simulations[&run.sim].definition.priority
}
