//! A processor that breaks, and from then on computes every cell wrongly.
//!
//! If its self-test shows that, or the simulation verifies all, the checkers allow no wrong commit.
//! Otherwise the machine must be named within [`MAX_UNNOTICED`] iterations, every wrong commit must
//! be in doubt, and a fork of the last verified one must be right.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stratus_protocol::ledger::{Definition, Fork, Member};
use stratus_protocol::{Iteration, Request, Response, SimId};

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

/// A simulation that may commit the results of a broken processor.
#[derive(Clone, Copy)]
pub(crate) struct Exposed {
    pub sim: SimId,
    pub first_wrong: Option<Iteration>,
}

impl World {
    /// Breaks the processor of `host`, or mends it. A restart mends it too.
    pub fn set_broken(&mut self, host: HostId, how: Option<Broken>) {
        self.oracle.wrong_bits.culprits.extend(how.map(|_| host));
        if let Some(process) = &self[host].process {
            process.processor.gauge.is_broken.store(how.is_some(), Relaxed);
            process.processor.gauge.is_plainly_broken.store(how == Some(Broken::Plainly), Relaxed);
        }
    }

    /// Lets `sim` commit wrong cells, as long as they end up in doubt.
    pub fn expose(&mut self, sim: SimId) {
        self.oracle.wrong_bits.exposed = Some(Exposed { sim, first_wrong: None });
        self.oracle.wrong_bits.affect(sim);
    }

    /// Requires that every wrong commit of the exposed simulation is in doubt. Replaces it with a fork
    /// of its last verified commit, which the checkers compare with the reference.
    pub fn go_on_after_doubt(&mut self) -> SimId {
        let Exposed { sim, first_wrong } = self.oracle.wrong_bits.exposed.expect("one is exposed");
        let old = self.ledger().simulations[&sim].clone();
        let first = old.verification.doubt.as_ref().map(|it| it.first);
        let is_covered = first_wrong.is_none_or(|wrong| first.is_some_and(|it| it <= wrong));
        let how = format_args!("{first_wrong:?} is wrong, but the first in doubt is {first:?}");
        Promise::ExactlyOnce.require(is_covered, how);
        let Some(first) = first else { return sim };
        self.marks.insert("commits were put in doubt");
        let (name, definition) = (self.new_name("sound"), (*old.definition).clone());
        let (iteration, without) = (first - 1, Vec::new());
        let fork = Fork { parent: sim, iteration, name, without, later_batches: true, definition };
        let Ok(Response::Simulation(fork)) = self.call(Request::Fork(fork)) else {
            Promise::Progress.broken(format_args!("the last verified commit cannot be forked"));
        };
        let outcome = self.run(fork, old.until);
        Promise::Progress.require(outcome.is_ok(), format_args!("the fork gave {outcome:?}"));
        drop(self.call(Request::Delete { sim }));
        fork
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
        if how == Broken::Subtly && !verifies_all {
            self.expose(sim);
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
        if self.oracle.wrong_bits.exposed.is_some() {
            self.go_on_after_doubt();
        } else {
            Promise::Progress.require(outcome.is_ok(), format_args!("the run gave {outcome:?}"));
        }
        self.recover();
        Some(())
    }
}
