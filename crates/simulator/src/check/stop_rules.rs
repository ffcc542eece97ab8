//! A run may be refused only for another run that was under way during its call.

use std::collections::BTreeMap;

use stratus_protocol::ledger::{Simulation, StopRule};
use stratus_protocol::{Index, Iteration, Ledger, Request, SimId};

use super::Oracle;

/// For each simulation, goal and threshold, the last entry at which such a run may have been under way.
pub(super) type PossibleRuns = BTreeMap<(SimId, Iteration, Option<u64>), Index>;

fn threshold(rule: StopRule) -> u64 {
    rule.below.to_bits()
}

/// The run that a request asks for.
fn asked_run(request: &Request) -> Option<(SimId, Iteration, Option<u64>)> {
    match *request {
        Request::Run { sim, until } => Some((sim, until, None)),
        Request::RunWithStop { sim, until, rule } | Request::RunAfter { sim, until, rule, .. } => {
            Some((sim, until, Some(threshold(rule))))
        }
        _ => None,
    }
}

impl Oracle {
    /// The open calls count too, because one entry can start a run and end it.
    pub(super) fn note_runs(&mut self, ledger: &Ledger) {
        let due = ledger.simulations.values().filter(|it| it.committed < Some(it.until));
        let due = due.map(|sim| (sim.id, sim.until, sim.stop_rule.map(threshold)));
        let runs = due.chain(self.calls.requests().filter_map(asked_run));
        self.possible_runs.extend(runs.map(|run| (run, ledger.index)));
    }

    /// Whether `request` is a run that may be a conflict. It was first sent at the entry `since`,
    /// when `committed` was the newest commit.
    pub(super) fn may_refuse_run(
        &self,
        request: &Request,
        (since, committed): (Index, Option<Iteration>),
        now: Option<&Simulation>,
    ) -> bool {
        let Some((sim, until, rule)) = asked_run(request) else { return false };
        let conflicts = |(&(of, other_until, other_rule), &last): (&(_, Iteration, _), &Index)| {
            let overlaps = of == sim && last >= since && committed < Some(until.min(other_until));
            overlaps && other_rule != rule && (rule.is_some() || until < other_until)
        };
        rule.is_some() && now.is_none_or(|it| it.committed > Some(until))
            || self.possible_runs.iter().any(conflicts)
    }
}
