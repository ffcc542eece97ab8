//! Checks that a client's change takes effect only while its call is open.
//!
//! A call is open from its first attempt until the client has a final response to it, or to a later
//! call of the same caller. Every change in a log entry must have been requested by an open call.

use std::collections::BTreeMap;
use std::fmt;

use stratus_protocol::ledger::{Call, CallerId, Resource, Simulation, Token};
use stratus_protocol::{Iteration, Ledger, Request, SimId};

use super::{Circumstances, Promise};

/// The user whose token and limits the random clients change.
pub(crate) const GUEST: &str = "guest";

/// The open calls by caller and sequence, each with what was true at its first attempt.
#[derive(Clone, Default)]
pub(crate) struct OpenCalls(BTreeMap<(CallerId, u64), (Request, Circumstances)>);

/// The parts of a ledger that only clients change.
pub(crate) struct Settings {
    simulations: BTreeMap<SimId, SimulationSettings>,
    tokens: BTreeMap<String, Token>,
    guest_rate_limit: u64,
}

struct SimulationSettings {
    name: String,
    retention: u64,
    readers: Vec<String>,
    until: Iteration,
    committed: Option<Iteration>,
    tags: BTreeMap<String, Iteration>,
}

/// The statistic of a simulation's newest commit, if the simulation computed that commit itself.
pub(crate) fn newest_statistic(sim: &Simulation) -> Option<f64> {
    Some(*sim.history[&sim.committed?].summary.statistics.first()? as f64)
}

impl Settings {
    pub fn of(ledger: &Ledger) -> Settings {
        let simulations = ledger.simulations.values().map(|sim| {
            let (name, tags) = (sim.name.clone(), sim.tags.clone());
            let (retention, until) = (sim.definition.retention, sim.until);
            (
                sim.id,
                SimulationSettings {
                    name,
                    retention,
                    readers: sim.definition.readers.clone(),
                    until,
                    committed: sim.committed,
                    tags,
                },
            )
        });
        Settings {
            simulations: simulations.collect(),
            tokens: ledger.tokens.clone(),
            guest_rate_limit: ledger.limit(GUEST, Resource::RequestsPerS),
        }
    }
}

impl OpenCalls {
    /// Records an attempt. Returns the circumstances of the call's first attempt, since the
    /// response to this attempt may have been decided at any time after that.
    pub fn attempt(&mut self, call: Call, request: &Request, now: Circumstances) -> Circumstances {
        self.0.entry((call.caller, call.sequence)).or_insert((request.clone(), now)).1.clone()
    }

    /// Records that the client has a final response to `call`.
    pub fn close(&mut self, Call { caller, sequence, .. }: Call) {
        self.0.extract_if((caller, 0)..=(caller, sequence), |_, _| true).for_each(drop);
    }

    pub(super) fn requests(&self) -> impl Iterator<Item = &Request> {
        self.0.values().map(|(request, _)| request)
    }

    /// Whether an open call creates the simulation `name`.
    pub fn creates(&self, name: &str) -> bool {
        self.0.values().any(|(request, _)| is_creation_of(request, name))
    }

    /// Checks one entry, given the settings before it and after it, and the simulations in which
    /// one of its commits meets a stop rule.
    pub fn check(&self, old: &Settings, new: &Settings, stopped: &[SimId]) {
        for (&id, SimulationSettings { name, .. }) in &old.simulations {
            if !new.simulations.contains_key(&id) {
                let asks = |it: &Request| matches!(*it, Request::Delete { sim } if sim == id);
                self.require(asks, format_args!("{name} was deleted"));
            }
        }
        for (&id, new) in &new.simulations {
            match old.simulations.get(&id) {
                Some(old) => self.check_simulation(id, [old, new], stopped.contains(&id)),
                None => {
                    let asks = |it: &Request| is_creation_of(it, &new.name);
                    self.require(asks, format_args!("{} was created", new.name));
                }
            }
        }
        for (changed, now) in differences(&old.tokens, &new.tokens) {
            let asks = |it: &Request| match it {
                Request::Grant { name, token } => name == changed && now == Some(token),
                Request::Revoke { name } => name == changed && now.is_none(),
                _ => false,
            };
            self.require(asks, format_args!("the token {changed} was granted or revoked"));
        }
        if old.guest_rate_limit != new.guest_rate_limit {
            let limit = Some(new.guest_rate_limit);
            let asks = |it: &Request| {
                matches!(it, Request::SetLimits { changes, .. }
                    if changes.get(&Resource::RequestsPerS) == Some(&limit))
            };
            self.require(asks, format_args!("a limit became {}", new.guest_rate_limit));
        }
    }

    fn check_simulation(&self, id: SimId, [old, new]: [&SimulationSettings; 2], has_stopped: bool) {
        let name = &new.name;
        if old.retention != new.retention {
            let asks = |it: &Request| {
                matches!(*it, Request::SetRetention { sim, retention }
                    if (sim, retention) == (id, new.retention))
            };
            self.require(asks, format_args!("the retention of {name} became {}", new.retention));
        }
        if old.readers != new.readers {
            let asks = |it: &Request| {
                matches!(it, Request::SetReaders { sim, readers }
                    if (*sim, readers) == (id, &new.readers))
            };
            self.require(asks, format_args!("the readers of {name} became {:?}", new.readers));
        }
        // A new commit that meets the stop rule lowers the goal, before the entry's commands apply.
        let goal = new.committed.filter(|_| has_stopped).unwrap_or(old.until);
        if goal != new.until {
            let is_raised_to = |until| until == new.until && until > goal;
            let asks = |it: &Request| match *it {
                Request::Run { sim, until }
                | Request::RunWithStop { sim, until, .. }
                | Request::RunAfter { sim, until, .. } => sim == id && is_raised_to(until),
                Request::Cancel { sim } | Request::SetAside { sim, .. } => {
                    sim == id && new.until < goal
                }
                Request::Revoke { ref name } => name != GUEST && new.until < goal,
                _ => false,
            };
            let how = format_args!("the goal of {name} went from {} to {}", old.until, new.until);
            self.require(asks, how);
        }
        for (changed, now) in differences(&old.tags, &new.tags) {
            let asks = |it: &Request| match it {
                Request::Tag { sim, tag, iteration } => {
                    (*sim, tag, Some(iteration)) == (id, changed, now)
                }
                Request::Untag { sim, tag } => (*sim, tag, None) == (id, changed, now),
                _ => false,
            };
            self.require(asks, format_args!("the tag {changed} of {name} became {now:?}"));
        }
    }

    pub(super) fn require(&self, asks: impl Fn(&Request) -> bool, change: fmt::Arguments) {
        let is_asked = self.requests().any(asks);
        Promise::CallOrder
            .require(is_asked, format_args!("{change}, and no open call asks for it"));
    }
}

fn is_creation_of(request: &Request, simulation: &str) -> bool {
    match request {
        Request::Create { name, .. } => name == simulation,
        Request::Fork(fork) => fork.name == simulation,
        _ => false,
    }
}

/// The keys whose values differ, each with its new value.
fn differences<'a, V: PartialEq>(
    old: &'a BTreeMap<String, V>,
    new: &'a BTreeMap<String, V>,
) -> impl Iterator<Item = (&'a String, Option<&'a V>)> {
    let keys = old.keys().chain(new.keys());
    keys.filter(|&key| old.get(key) != new.get(key)).map(|key| (key, new.get(key)))
}
