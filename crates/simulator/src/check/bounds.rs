//! Checks that queues stay bounded while a cluster works, and that nothing leaks afterwards.

use std::collections::BTreeSet;

use stratus_protocol::ledger::{Ledger, NodeHealth, Resource, Simulation};

use super::Promise;
use crate::World;
use crate::ids::ProcessId;

/// The longest allowed queue. It is far above the normal length in a small simulated cluster, and
/// far below the length that a leaking queue reaches in one run.
const MAX_QUEUED: usize = 2000;

/// The most calls that an idle node has open, to follow the leader and report to it. The leader
/// also calls the nodes that are down, and those that were removed or replaced.
const MAX_IDLE_CALLS: usize = 4;

/// Checks every simulation, since the ledger updates only those that an entry changes.
pub(super) fn check_settled(ledger: &Ledger) {
    let mut kept = BTreeSet::new();
    for sim in ledger.simulations.values() {
        let runs = ledger.runs.values().filter(|run| run.sim == sim.id);
        let is_due = runs.clone().any(|run| run.done < ledger.goal(run) || !run.open.is_empty());
        let how = format_args!("{} has iterations to compute, but is not active", sim.name);
        Promise::Progress.require(!is_due || ledger.simulations.is_active(sim.id), how);
        let is_counted = |it: &&Simulation| {
            it.definition.owner == sim.definition.owner && it.definition.priority <= 0
        };
        let counted = ledger.simulations.values().filter(is_counted).count() as u64;
        let is_right = ledger.usage(&sim.definition.owner, Resource::Simulations) == counted;
        Promise::Bounds.require(is_right, format_args!("the owner of {} is miscounted", sim.name));
        let leased = sim.leases.iter().filter(|(_, it)| it.keeps_copies()).map(|(&k, _)| k);
        let passing = leased.chain(runs.map(|run| run.done));
        kept.extend(
            sim.durable_commits().chain(sim.committed).chain(passing).map(|k| sim.state(k)),
        );
    }
    let unused = ledger.checkpoints.keys().find(|state| !kept.contains(state));
    Promise::Bounds.require(unused.is_none(), format_args!("nothing keeps {unused:?}"));
}

impl World {
    pub(crate) fn check_queues(&mut self, id: ProcessId) {
        let calls = self.network.calls_from(id);
        let has_tampered = self.network.has_tampered;
        let Some(process) = self.process(id) else { return };
        let counters = process.node.counters();
        let is_same = has_tampered || counters.ledger_mismatches == 0;
        Promise::CaughtUp.require(is_same, format_args!("the ledger of {id} has diverged"));
        let (jobs, writes) = (process.processor.queue.len(), process.disk_queue.len());
        let how = format_args!("{id} has queued {calls} calls, {jobs} jobs and {writes} writes");
        Promise::Bounds.require(calls.max(jobs).max(writes) <= MAX_QUEUED, how);
        self.marks.extend((counters.twin_steps > 0).then_some("a twin took a step"));
        self.marks.extend((counters.flipped_values > 0).then_some("a flipped bit was found"));
        self.marks.extend((counters.twin_fallbacks > 0).then_some("a twin asked for a record"));
        self.marks.extend((counters.relayed_reports > 0).then_some("a report was relayed"));
        self.marks.extend((counters.relay_failures > 0).then_some("a relay failed"));
    }

    /// Requires that nothing is left of simulations, once all have been deleted for a while.
    pub(crate) fn check_nothing_is_left(&self) {
        let ledger = self.ledger();
        let listed = ledger.checkpoints.len()
            + ledger.parcels.len()
            + ledger.files.len()
            + ledger.runs.len();
        Promise::Bounds.require(listed == 0, format_args!("{}", self.describe_ledger()));
        let down = ledger.members.iter().filter(|it| it.health == NodeHealth::Down).count();
        let expelled = Vec::from_iter(ledger.members.expelled().map(|it| self.host_at(it.address)));
        for process in self.hosts.iter().filter_map(|host| host.process.as_ref()) {
            let (id, stored_bytes) = (process.id, process.store.usage().used_bytes);
            let (calls, held) = (self.network.calls_from(id), process.node.values_held());
            let how =
                format_args!("{id} still has {stored_bytes} B on disk, {calls} calls, {held:?}");
            let is_empty = stored_bytes == 0 && held.iter().all(|&(_, count)| count == 0);
            let called = expelled.iter().filter(|&&to| self.network.has_call(id, to)).count();
            let summons = if self.leader() == Some(id.host) { down + called } else { 0 };
            Promise::Bounds.require(is_empty && calls <= MAX_IDLE_CALLS + summons, how);
        }
    }
}
