//! Where a run with a stop rule must end, and from which commit its caller must search.
//!
//! Both follow from the clients' calls in the order of the log, the acknowledged batches and the
//! reference's statistics. Nothing that the ledger records about rules is read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use stratus_protocol::ledger::{Ack, Applied, Call, Command, Entry, Simulation, StopRule};
use stratus_protocol::{Iteration, Request, SimId};

use super::{Batches, Oracle, Promise};
use crate::World;

#[derive(Clone, Default)]
pub(super) struct Stops {
    by_simulation: BTreeMap<SimId, Rules>,
    /// The calls for a run that have taken effect. Their later attempts must have none.
    done: BTreeSet<Call>,
    /// Each call with a rule that has taken effect, with its goal and the answer that it is owed.
    answers: Vec<(SimId, Iteration, StopRule, Iteration)>,
}

#[derive(Clone, Copy, Default)]
struct Rules {
    /// The rule of the run that is under way, and the first commit that may meet it.
    current: Option<(StopRule, Iteration)>,
    /// The most recent rule and the commit that met it, unless input has entered since.
    met: Option<(StopRule, Iteration)>,
    /// How many batches had been acknowledged when the most recent rule was asked for.
    batches_before: u64,
}

/// A call for a run that the log has granted, and the simulation just before it.
pub(crate) struct GrantedRun {
    before: Simulation,
    until: Iteration,
    rule: Option<StopRule>,
    after: Option<Iteration>,
    outcome: Applied,
}

impl World {
    /// The calls for runs that take effect in the next entry.
    pub(crate) fn granted_runs(&mut self, entry: &Entry) -> Vec<GrantedRun> {
        let mut granted = Vec::new();
        for (position, proposal) in entry.commands.iter().enumerate() {
            let (sim, until, rule, after) = match proposal.command {
                Command::Run { sim, until } => (sim, until, None, None),
                Command::RunWithStop { sim, until, rule } => (sim, until, Some(rule), None),
                Command::RunAfter { sim, until, rule, after } => {
                    (sim, until, Some(rule), Some(after))
                }
                _ => continue,
            };
            let Some(Ok(outcome)) = self.ledger_after(entry, position + 1).1.pop() else {
                continue;
            };
            if proposal.call.is_none_or(|call| self.oracle.stops.done.insert(call)) {
                let before = self.ledger_after(entry, position).0.simulations[&sim].clone();
                granted.push(GrantedRun { before, until, rule, after, outcome });
            }
        }
        granted
    }

    /// Follows the calls of an entry whose commits and batches have been checked.
    pub(crate) fn check_granted_runs(&mut self, granted: Vec<GrantedRun>) {
        let simulations = &self.consensus.log.ledger().simulations;
        for run in granted.iter().filter(|it| simulations.contains_key(&it.before.id)) {
            let rules = self.oracle.rules_after(run);
            self.oracle.stops.by_simulation.insert(run.before.id, rules);
        }
        for sim in simulations.values() {
            let rules = self.oracle.rules_of(sim);
            self.oracle.stops.by_simulation.insert(sim.id, rules);
        }
    }
}

impl Oracle {
    /// Follows a new commit, and returns whether it must end its run.
    pub(super) fn must_stop(&mut self, sim: SimId, batches: &Batches, commit: Iteration) -> bool {
        let mut rules = self.stops.by_simulation.get(&sim).copied().unwrap_or_default();
        rules.met.take_if(|_| {
            let is_kept = |ack: &Ack| self.marks[&sim].get(&ack.sequence) != Some(&commit);
            batches.values().any(|ack| ack.first_iteration == commit && is_kept(ack))
        });
        let met = rules.current.take_if(|it| commit >= it.1 && self.meets(sim, commit, it.0));
        rules.met = met.map(|(rule, _)| (rule, commit)).or(rules.met);
        self.stops.by_simulation.insert(sim, rules);
        met.is_some()
    }

    /// Whether a call with a rule may be told to search from the commit `first`.
    pub(super) fn is_first_to_count(&self, request: &Request, first: Iteration) -> bool {
        matches!(*request, Request::RunWithStop { sim, until, rule }
            | Request::RunAfter { sim, until, rule, .. }
            if self.stops.answers.contains(&(sim, until, rule, first)))
    }

    /// The statistic of a commit that `sim` has computed itself.
    fn statistic(&self, sim: SimId, iteration: Iteration) -> Option<f64> {
        self.statistics.get(&stratus_protocol::StateId { sim, iteration }).map(|&it| it as f64)
    }

    fn meets(&self, sim: SimId, commit: Iteration, rule: StopRule) -> bool {
        self.statistic(sim, commit).is_some_and(|value| value < rule.below)
    }

    /// A rule ends with its run, also if that is cancelled.
    fn rules_of(&self, sim: &Simulation) -> Rules {
        let mut rules = self.stops.by_simulation.get(&sim.id).copied().unwrap_or_default();
        rules.current.take_if(|_| sim.committed >= Some(sim.until));
        rules
    }

    fn rules_after(&mut self, run: &GrantedRun) -> Rules {
        let GrantedRun { before: ref sim, until, rule, after, ref outcome } = *run;
        let mut rules = self.rules_of(sim);
        let Some(rule) = rule else {
            rules.current.take_if(|_| until >= sim.until);
            return rules;
        };
        let first = match after {
            Some(after) => self.begin_rule_after(&mut rules, sim, after + 1..=until, rule),
            None => self.begin_rule(&mut rules, sim, until, rule),
        };
        let how = format_args!("a rule of {} counts from {first}, and got {outcome:?}", sim.name);
        Promise::Acknowledged
            .require(matches!(*outcome, Applied::Iteration(it) if it == first), how);
        self.stops.answers.push((sim.id, until, rule, first));
        rules
    }

    /// Returns the commit from which the caller must search.
    fn begin_rule(
        &self,
        rules: &mut Rules,
        sim: &Simulation,
        until: Iteration,
        rule: StopRule,
    ) -> Iteration {
        let (newest, waiting) = (sim.committed.unwrap_or(0), self.last_waiting_input(sim));
        let nothing_was_sent = rules.batches_before == sim.next_sequence;
        let of_this_rule = |it: Option<(StopRule, _)>| it.filter(|it| it.0 == rule).map(|it| it.1);
        let met = of_this_rule(rules.met).filter(|_| nothing_was_sent || waiting.is_none());
        if let Some(commit) = met.filter(|&commit| commit <= until) {
            return commit;
        }
        (rules.met, rules.batches_before) = (None, sim.next_sequence);
        if newest == until {
            return until;
        }
        let newest_counts = waiting.is_none() && self.statistic(sim.id, newest).is_some();
        let repeated = of_this_rule(rules.current).filter(|_| nothing_was_sent);
        let first = repeated.or(waiting).unwrap_or(0).max(newest + u64::from(!newest_counts));
        let stop_from = first.max(of_this_rule(rules.current).unwrap_or(0));
        rules.current = Some((rule, stop_from));
        if stop_from == newest && self.meets(sim.id, newest, rule) {
            rules.met = rules.current.take();
        }
        first.min(until)
    }

    /// As `begin_rule`, for a rule that only the commits in `counted` can meet.
    fn begin_rule_after(
        &self,
        rules: &mut Rules,
        sim: &Simulation,
        counted: RangeInclusive<Iteration>,
        rule: StopRule,
    ) -> Iteration {
        let (newest, until) = (sim.committed.unwrap_or(0), *counted.end());
        let mut made = counted.clone().take_while(|&it| it <= newest);
        if let Some(commit) = made.find(|&it| it == until || self.meets(sim.id, it, rule)) {
            return commit;
        }
        let first = (newest + 1).max(*counted.start());
        let under_way = rules.current.filter(|it| it.0 == rule).map_or(0, |it| it.1);
        (rules.met, rules.batches_before) = (None, sim.next_sequence);
        rules.current = Some((rule, first.max(under_way)));
        first
    }

    /// The last iteration in which acknowledged input enters, but for bookings that are not yet due.
    fn last_waiting_input(&self, sim: &Simulation) -> Option<Iteration> {
        let due = sim.committed.unwrap_or(0) + 1..=sim.started + 1;
        // A later command of the entry may have moved those that are not sealed.
        let acks =
            self.batches(sim.id).iter().map(|(id, ack)| sim.recent_batches.get(id).unwrap_or(ack));
        let waiting = acks.filter(|ack| {
            ack.sequence < sim.next_sequence
                && !sim.succession.set_aside.0.contains_key(&ack.sequence)
        });
        waiting.map(|ack| ack.first_iteration).filter(|it| due.contains(it)).max()
    }
}
