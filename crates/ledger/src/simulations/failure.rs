//! Marks a simulation failed, because of its model or because it crashes nodes, and clears that.

use serde::{Deserialize, Serialize};

use crate::users::charges::FAILURE_BYTES;
use crate::{Error, Format, Iteration, Ledger, RunId, SimId, SimulationFailure};

/// A simulation is marked failed at this many recent crashes.
const MAX_CRASHES: usize = 3;
/// The most crashes that count from one machine. They never stop a simulation by themselves, since
/// the machine's hardware may be the cause.
const MAX_CRASHES_PER_MACHINE: usize = MAX_CRASHES - 1;
/// A crash is recent until the simulation has made this many more commits.
const CRASH_WINDOW: Iteration = 10;

/// A node's process aborted or faulted, in a thread that was working for a simulation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crash {
    /// The simulation.
    pub sim: SimId,
    /// The process's random number, so that a crash that is reported twice counts once.
    pub process: u64,
    /// The label of the node's machine.
    pub machine: String,
}

impl Ledger {
    /// Counts a crash, and marks its simulation failed after too many recent crashes.
    pub(crate) fn count_crash(&mut self, crash: Crash) -> Result<(), Error> {
        let id = crash.sim;
        let working = self.runs_of(id).filter(|(_, run)| !run.open.is_empty());
        let oldest_done = working.map(|(_, run)| run.done).min();
        let sim = self.simulation_mut(id)?;
        let committed = sim.committed.unwrap_or(sim.base.iteration);
        sim.crashes.retain(|&(at, _)| committed < at + CRASH_WINDOW);
        let same_machine = sim.crashes.iter().filter(|(_, old)| old.machine == crash.machine);
        if same_machine.count() >= MAX_CRASHES_PER_MACHINE
            || sim.crashes.iter().any(|(_, old)| *old == crash)
        {
            return Ok(());
        }
        sim.crashes.push((committed, crash));
        if sim.crashes.len() >= MAX_CRASHES {
            let machines = Vec::from_iter(sim.crashes.drain(..).map(|(_, crash)| crash.machine));
            let message = format!(
                "its work crashed nodes {MAX_CRASHES} times (on {}). Their logs say why. An \
                 administrator can let it try again with `stratus clear-failure`",
                machines.join(", ")
            );
            self.fail(
                id,
                SimulationFailure { iteration: oldest_done.unwrap_or(committed) + 1, message },
            );
        }
        Ok(())
    }

    /// Marks a simulation failed, and closes the failed iteration and all later iterations.
    pub(crate) fn fail(&mut self, sim: SimId, mut failure: SimulationFailure) {
        failure.message.truncate(failure.message.floor_char_boundary(FAILURE_BYTES as usize));
        failure.message.shrink_to_fit();
        let failed = failure.iteration;
        let recorded = &mut self.simulations.get_mut(&sim).expect("the simulation exists").failure;
        if recorded.as_ref().is_none_or(|earlier| failure.iteration < earlier.iteration) {
            *recorded = Some(failure);
        }
        if self.format() < Format::V12 {
            return self.close_failed(sim, failed);
        }
        self.take_back(sim);
        let closed =
            self.runs_of(sim).filter(|(_, it)| !it.open.is_empty() && it.opened() >= failed);
        self.restart_runs(closed.map(|(run, _)| run).collect());
    }

    /// Fails a simulation after two nodes computed different cells. Nodes may keep the wrong block
    /// under its name. If the iteration is already committed, its digest rejects that block.
    /// Otherwise nothing would, so the iteration is never tried again.
    pub(crate) fn fail_on_mismatch(&mut self, run: RunId, message: String) {
        let (id, iteration) = (self.runs[&run].sim, self.runs[&run].done + 1);
        if self.simulations[&id].committed >= Some(iteration) {
            return self.fail_on_difference(run, message);
        }
        let message = match self.format() >= Format::V12 {
            true => self.simulations.get_mut(&id).expect("it has a run").doubt_all_work(message),
            false => self.doubt_unchecked_work(id, message),
        };
        let failure = SimulationFailure { iteration, message };
        let sim = self.simulations.get_mut(&id).expect("a run has a simulation");
        sim.mismatch = Some(failure.clone());
        self.fail(id, failure);
    }

    /// Stops a run that has computed a commit again, with other cells. If it is a replay, the head
    /// goes on.
    pub(crate) fn fail_on_difference(&mut self, id: RunId, message: String) {
        let run = self.runs.get_mut(&id).expect("the leader saw this run");
        let (sim, failure) = (run.sim, SimulationFailure { iteration: run.done + 1, message });
        if run.replay_to.is_none() || self.format < Format::V11 {
            return self.fail(sim, failure);
        }
        run.open.clear();
        self.simulations.get_mut(&sim).expect("it has a run").verification.fail_replay(failure);
        if self.format() >= Format::V12 {
            self.restart_runs(vec![id]);
        }
    }

    /// Lets a simulation that failed try again.
    pub(crate) fn clear_failure(&mut self, id: SimId) -> Result<(), Error> {
        let sim = self.simulation_mut(id)?;
        if let Some(SimulationFailure { message, .. }) =
            sim.mismatch.as_ref().filter(|_| sim.failure == sim.mismatch)
        {
            return Err(Error::Conflict(format!(
                "this failure cannot be cleared, because nodes may still hold the wrong cells \
                 ({message}). Remove the faulty machine, and fork from the last commit"
            )));
        }
        if std::mem::replace(&mut sim.failure, sim.mismatch.clone()).is_some() {
            sim.verification.replay_failures.clear();
            sim.crashes.clear();
            self.restart_runs(self.runs_of(id).map(|(run, _)| run).collect());
        } else if !sim.verification.replay_failures.is_empty() {
            self.retry_replays(id);
        }
        Ok(())
    }

    /// Lets the failed replays of a simulation try again.
    pub(crate) fn retry_replays(&mut self, id: SimId) {
        self.simulations
            .get_mut(&id)
            .into_iter()
            .for_each(|it| it.verification.replay_failures.clear());
        let replays = self.runs_of(id).filter(|(_, run)| run.replay_to.is_some());
        self.restart_runs(replays.map(|(run, _)| run).collect());
    }
}
