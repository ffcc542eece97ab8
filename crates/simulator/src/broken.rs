//! A processor that breaks, and from then on computes every cell wrongly.
//!
//! If its self-test shows that, or the simulation verifies all, the checkers allow no wrong commit.
//! Otherwise the machine must be named within [`MAX_UNNOTICED`] iterations. From then on, every wrong
//! commit of any simulation or fork must be in doubt. A recheck must narrow the doubt to the first of
//! them, and a fork of the one before must be right.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stratus_protocol::ledger::{Definition, Fork, Member, Simulation};
use stratus_protocol::{Iteration, Ledger, Request, Response, SimId, StateId};

use crate::World;
use crate::check::Promise;
use crate::ids::HostId;

/// A sample is due in every tenth iteration. One more allows for a node that has no block in it.
const MAX_UNNOTICED: Iteration = 20;

/// How a processor is broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Broken {
    /// It fails its self-test.
    Plainly,
    /// Only another machine's result can show it.
    Subtly,
}

/// The simulations that may commit the results of a broken processor.
#[derive(Clone, Default)]
pub(crate) struct Exposed {
    /// Each with its first wrong commit.
    pub first_wrong: BTreeMap<SimId, Option<Iteration>>,
    /// How many verdicts there were when the processor broke.
    verdict_count: usize,
}

impl Exposed {
    /// Whether a commit is wrong, or follows one that is.
    pub fn is_spoilt(&self, StateId { sim, iteration }: StateId) -> bool {
        self.first_wrong.get(&sim).copied().flatten().is_some_and(|first| first <= iteration)
    }

    /// Exposes a new fork, if it begins with wrong cells or the processor has yet to be named.
    pub fn note_fork(&mut self, ledger: &Ledger, parent: SimId, fork: &Simulation) {
        let iteration = fork.base.iteration;
        let first_wrong = self.is_spoilt(StateId { sim: parent, iteration }).then_some(iteration);
        let is_at_risk = self.first_wrong.contains_key(&parent) && !self.is_named(ledger);
        if first_wrong.is_some() || is_at_risk {
            self.first_wrong.insert(fork.id, first_wrong);
        }
    }

    fn is_named(&self, ledger: &Ledger) -> bool {
        ledger.verdicts.len() > self.verdict_count
    }

    /// Once the machine is named, no wrong commit may be without doubt, after any entry.
    pub fn check(&self, ledger: &Ledger) {
        let known = self.first_wrong.keys().filter_map(|it| ledger.simulations.get(it));
        known.filter(|_| self.is_named(ledger)).for_each(|it| self.require_doubt(it));
    }

    fn require_doubt(&self, sim: &Simulation) {
        let (wrong, doubt) = (self.first_wrong[&sim.id], &sim.verification.doubt);
        let how = format_args!("{wrong:?} of {} is wrong, but its doubt is {doubt:?}", sim.name);
        Promise::ExactlyOnce.require(wrong.is_none_or(|it| sim.doubt_about(it).is_some()), how);
    }
}

impl World {
    /// Breaks the processor of `host`, or mends it. A restart mends it too.
    pub fn set_broken(&mut self, host: HostId, how: Option<Broken>) {
        self.oracle.wrong_bits.culprits.extend(how.map(|_| host));
        if let Some(process) = &self[host].process {
            process.processor.gauge.is_broken.store(how.is_some(), Relaxed);
            process.processor.gauge.broken_from.store(0, Relaxed);
            process.processor.gauge.is_plainly_broken.store(how == Some(Broken::Plainly), Relaxed);
        }
    }

    /// Lets `sim` commit wrong cells, as long as they end up in doubt.
    pub fn expose(&mut self, sim: SimId) {
        let verdict_count = self.ledger().verdicts.len();
        let exposed = &mut self.oracle.wrong_bits.exposed;
        *exposed = Exposed { first_wrong: std::mem::take(&mut exposed.first_wrong), verdict_count };
        exposed.first_wrong.insert(sim, None);
        self.oracle.wrong_bits.affect(sim);
    }

    /// The first commit of an exposed simulation that differs from the reference.
    pub fn first_wrong(&self, sim: SimId) -> Option<Iteration> {
        self.oracle.wrong_bits.exposed.first_wrong[&sim]
    }

    /// Breaks the processor of `host` for the iterations from `first` on, as if in the middle of a run.
    pub fn break_from(&mut self, host: HostId, first: Iteration) {
        self.set_broken(host, Some(Broken::Subtly));
        self[host]
            .process
            .iter()
            .for_each(|it| it.processor.gauge.broken_from.store(first, Relaxed));
    }

    /// A fork of a commit with all its parent's batches.
    pub fn repeat(&mut self, parent: SimId, iteration: Iteration, verifies_all: bool) -> SimId {
        let definition = (*self.ledger().simulations[&parent].definition).clone();
        let definition = Definition { verifies_all, ..definition };
        let (name, without) = (self.new_name("repeat"), Vec::new());
        let fork = Fork { parent, iteration, name, without, later_batches: true, definition };
        match self.call(Request::Fork(fork)) {
            Ok(Response::Simulation(fork)) => fork,
            other => Promise::Progress.broken(format_args!("forking {iteration} gave {other:?}")),
        }
    }

    /// Has the commits in doubt computed again, as `go-on` does. Returns the first that is left.
    pub fn recheck(&mut self, sim: SimId) -> Option<Iteration> {
        let old = &self.ledger().simulations[&sim];
        let (last, (from, _)) = (old.committed?, self.ledger().recheck_of(old)?);
        let fork = self.repeat(sim, from, true);
        let outcome = self.run(fork, last);
        Promise::Progress.require(outcome.is_ok(), format_args!("the recheck gave {outcome:?}"));
        drop(self.call(Request::Delete { sim: fork }));
        self.ledger().simulations[&sim].verification.doubt.as_ref().map(|it| it.first)
    }

    /// Requires that a recheck leaves just the wrong commits of an exposed simulation in doubt.
    /// Replaces it with a fork of its last right commit, which the checkers compare with the reference.
    pub fn go_on_after_doubt(&mut self, sim: SimId) {
        let old = self.ledger().simulations[&sim].clone();
        self.oracle.wrong_bits.exposed.require_doubt(&old);
        self.marks.extend(old.verification.doubt.is_some().then_some("commits were put in doubt"));
        let (first, wrong) = (self.recheck(sim), self.first_wrong(sim));
        let how = format_args!("{wrong:?} is wrong, but a recheck has left {first:?} in doubt");
        Promise::ExactlyOnce.require(first == wrong, how);
        let fork = self.repeat(sim, first.map_or(old.committed.unwrap_or(0), |it| it - 1), false);
        let outcome = self.run(fork, old.until);
        Promise::Progress.require(outcome.is_ok(), format_args!("the fork gave {outcome:?}"));
        drop(self.call(Request::Delete { sim }));
    }

    /// A phase of a random run: a processor breaks in a sound cluster, as new simulations run. All but
    /// the first verify every step, so that several verdicts can share an entry of the log.
    pub(crate) fn break_a_processor(&mut self) -> Option<()> {
        self.ledger().has_machines(3, Member::is_schedulable).then_some(())?;
        self.pace.disk_bytes = self.pace.disk_bytes.max(1 << 23);
        self.pass(Duration::from_secs(20));
        let (verifies_all, how) = (self.one_in(3), self.pick([Broken::Plainly, Broken::Subtly])?);
        let definition = crate::model::random_definition(&mut self.rng);
        let grid = stratus_grid::Grid::new([2, 12, 12], [false, true, false]).expect("it is small");
        let sim = self.create(Definition { grid, verifies_all, retention: 60, ..definition });
        let other = Definition { verifies_all: true, ..self.definition(sim) };
        let others = Vec::from_iter((0..self.rng.u32(..4)).map(|_| self.create(other.clone())));
        let start = self.rng.u64(1..60);
        self.run(sim, start).ok()?;
        let plan = self.ledger().plan_of(self.ledger().head(sim)?.1)?.clone();
        let node = self.pick(plan.assignments.iter().map(|it| it.nodes[0]))?;
        let host = HostId::of(self.ledger().member(node));
        let is_exposed = how == Broken::Subtly && !verifies_all;
        let mut fork = None;
        if is_exposed {
            self.expose(sim);
            let until = start + self.rng.u64(1..10);
            self.break_from(host, start + 2);
            fork = self.run(sim, until).is_ok().then(|| self.repeat(sim, until, false));
        }
        self.set_broken(host, Some(how));
        for sim in others {
            self.persist(Request::Run { sim, until: MAX_UNNOTICED }, 3, Box::new(|_, _| {}));
        }
        let outcome = self.run(sim, start + MAX_UNNOTICED);
        let is_named = self.ledger().member(node).is_faulty;
        Promise::Progress
            .require(is_named, format_args!("{host} is broken {how:?}, but not named"));
        self.marks.insert("a broken processor was named");
        let sound =
            Vec::from_iter(self.ledger().members.holders().filter(|it| it.is_schedulable()));
        if is_exposed && sound.iter().all(|it| it.location.shares_rack(sound[0].location)) {
            // A fork's first commit needs a copy in a second rack, which a faulty node does not make.
            self.restart_faulty_nodes();
        }
        if is_exposed {
            self.go_on_after_doubt(sim);
            fork.into_iter().for_each(|sim| drop(self.call(Request::Delete { sim })));
        } else {
            Promise::Progress.require(outcome.is_ok(), format_args!("the run gave {outcome:?}"));
        }
        self.recover();
        Some(())
    }
}
