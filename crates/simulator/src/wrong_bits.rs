//! A machine whose processor computes wrong bits.
//!
//! Wrong steps, cones, rebuilds and replays overlap with every other fault, and no reader may get a
//! wrong cell. There is one exception: other faults can leave a wrong step as the only result for its
//! block. The commit must then differ in just that cell, and a second machine must have copied it.
//! The seed is then run again with that one step right, so that it meets every later check. A wrong
//! twin in a sound cluster has no such excuse.
//!
//! Wrong replays also have a phase of their own, in which they are frequent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use stratus_grid::{Cell, Cells, Digest, Region};
use stratus_protocol::ledger::{Member, Run, Simulation};
use stratus_protocol::{Iteration, Ledger, Request, SimId, StateId, working_for};

use crate::World;
use crate::broken::Exposed;
use crate::check::Promise;
use crate::host::Process;
use crate::ids::{HostId, ProcessId};
use crate::nemesis::later;

/// The end of the message with which a simulation stops when two results differ.
const DIAGNOSIS: &str = "a machine's processor or memory is faulty";

/// What a wrong step flips in the first byte of its first cell.
const WRONG_BIT: u8 = 0x80;

/// How long [`World::delay_steps`] waits for a step.
const MAX_EVENTS_BEFORE_A_STEP: usize = 20_000;
/// How long that step stays paused, if its iteration cannot commit without it.
const MAX_PAUSE: Duration = Duration::from_secs(16);

/// The simulations for which some kernel has given a wrong result.
type Affected = Arc<Mutex<BTreeSet<SimId>>>;

/// What the checkers know of this fault.
#[derive(Clone, Default)]
pub(crate) struct WrongBits {
    /// Only one machine is faulty among other faults, because two wrong results of one byte could be equal.
    machine: Option<usize>,
    /// The hosts that have been made to compute wrongly.
    pub culprits: BTreeSet<HostId>,
    pub exposed: Exposed,
    /// The wrong cell of each such step that was taken among other faults.
    wrong_cells: BTreeMap<StateId, Cell>,
    /// The iterations in which such a step is right after all.
    pub spared: Vec<StateId>,
    /// Whether the next recovery should include a wrong step of a twin.
    pub is_twin_due: bool,
    /// Whether it should include bits that flip in memory.
    pub is_flip_due: bool,
    affected: Affected,
}

/// Ends a run in which a wrong step has been committed, because it was its block's only result.
pub(crate) struct TrustedStepWasWrong(pub StateId);

/// The fault of one process's kernels.
pub(crate) struct FaultyProcessor {
    /// For each simulation, the last iteration that is computed wrongly.
    last_wrong: BTreeMap<SimId, Iteration>,
    /// The only step that is wrong, if not all are.
    only: Option<(Iteration, Region)>,
    affected: Affected,
}

impl FaultyProcessor {
    /// Flips a bit in a step's result, if the fault applies to the step.
    pub fn corrupt(&self, iteration: Iteration, region: Region, cells: &mut [u8]) {
        if self.only.is_some_and(|step| step != (iteration, region)) {
            return;
        }
        let applies = |sim: &SimId| self.last_wrong.get(sim).is_some_and(|&it| iteration <= it);
        if let Some(sim) = working_for().filter(applies) {
            cells[0] ^= WRONG_BIT;
            self.affected.lock().expect("unpoisoned").insert(sim);
        }
    }
}

impl WrongBits {
    pub fn affect(&self, sim: SimId) {
        self.affected.lock().expect("unpoisoned").insert(sim);
    }

    /// Whether `message` reports a faulty machine, and `sim` really had a wrong result. A node that
    /// is overruled puts other simulations in doubt too, and `check_blame` requires that it was wrong.
    pub fn explains(&self, sim: SimId, message: &str) -> bool {
        let affected = self.affected.lock().expect("unpoisoned");
        let is_doubted = message.contains("has computed wrong cells") && !affected.is_empty();
        message.contains(DIAGNOSIS) && (is_doubted || affected.contains(&sim))
    }

    /// The cells of the commit `iteration`, if they differ from `right` only by a wrong step of its own.
    pub fn committed_wrongly(
        &self,
        sim: &Simulation,
        iteration: Iteration,
        right: &Cells,
    ) -> Option<Cells> {
        let state = sim.state(iteration);
        let cell = *self.wrong_cells.get(&state).filter(|_| !self.spared.contains(&state))?;
        let mut bytes = right.bytes().to_vec();
        bytes[right.region().index_of(cell) * right.cell_bytes()] ^= WRONG_BIT;
        let wrong = Cells::new(right.region(), bytes);
        let digest = Digest::of(&sim.definition.grid, &wrong);
        (sim.history[&iteration].summary.digest == digest).then_some(wrong)
    }
}

impl World {
    /// Makes the process on `host` compute wrong cells for each of these simulations, up to and
    /// including the iteration given. An empty list ends the fault, and so does a restart.
    pub fn set_wrong_bits(&mut self, host: HostId, last_wrong: &[(SimId, Iteration)]) {
        self.oracle.wrong_bits.culprits.extend(last_wrong.first().map(|_| host));
        self.set_fault(host, last_wrong, None);
    }

    /// Makes the process on `host` compute wrong cells for `region`, in one iteration.
    pub fn set_wrong_step(&mut self, host: HostId, state: StateId, region: Region) {
        self.oracle.wrong_bits.culprits.insert(host);
        self.set_fault(host, &[(state.sim, state.iteration)], Some((state.iteration, region)));
    }

    /// Whether some kernel has given a wrong result for `sim`.
    pub fn has_computed_wrongly(&self, sim: SimId) -> bool {
        self.oracle.wrong_bits.affected.lock().expect("unpoisoned").contains(&sim)
    }

    fn set_fault(
        &mut self,
        host: HostId,
        last_wrong: &[(SimId, Iteration)],
        only: Option<(Iteration, Region)>,
    ) {
        let Some(process) = &self[host].process else { return };
        let last_wrong = last_wrong.iter().copied().collect();
        let fault =
            FaultyProcessor { last_wrong, only, affected: self.oracle.wrong_bits.affected.clone() };
        *process.processor.gauge.fault.lock().expect("unpoisoned") = Some(fault);
    }

    /// The random fault: one machine computes committed iterations wrongly, while clients read old
    /// commits. Its cones may stay wrong until it restarts.
    pub(crate) fn recompute_wrongly(&mut self, candidate: HostId) {
        let hosts = self.faulty_hosts(candidate);
        if self.rng.bool() {
            hosts.iter().for_each(|&host| self.corrupt_cones(host));
        }
        if self.rng.bool() {
            hosts.iter().for_each(|&host| self.delay_steps(host));
        }
        self.corrupt_replays(&hosts);
        let duration = self.between(20..20_480);
        self.after(duration, |world| {
            hosts.into_iter().for_each(|it| world.set_wrong_bits(it, &[]))
        });
    }

    /// The hosts of the faulty machine, which is that of `candidate` unless there is one already.
    fn faulty_hosts(&mut self, candidate: HostId) -> Vec<HostId> {
        let machine = self[candidate].machine;
        let machine = *self.oracle.wrong_bits.machine.get_or_insert(machine);
        self.hosts().into_iter().filter(|&host| self[host].machine == machine).collect()
    }

    /// Runs an idle simulation for a few iterations, and returns the first.
    fn run_an_idle_simulation(&mut self) -> Option<StateId> {
        let idle = self.ledger().simulations.values().filter(|it| it.committed >= Some(it.until));
        let idle = Vec::from_iter(idle.filter_map(|it| Some((it.id, it.committed? + 1))));
        let (sim, iteration) = self.pick(idle)?;
        let until = iteration + self.rng.u64(..4);
        self.persist(Request::Run { sim, until }, 3, Box::new(|_, _| {}));
        Some(StateId { sim, iteration })
    }

    fn await_opening(&mut self, state: StateId) {
        for _ in 0..MAX_EVENTS_BEFORE_A_STEP {
            if self.ledger().is_open(state.sim, state.iteration) {
                break;
            }
            self.step();
        }
    }

    /// The random fault: a runner or a twin takes a step wrongly, and other steps read the block.
    /// Often its receipt and its record are then lost. Without a twin they always are.
    pub(crate) fn step_wrongly(&mut self, candidate: HostId) -> Option<()> {
        let state = self.run_an_idle_simulation()?;
        self.await_opening(state);
        (!self.oracle.wrong_bits.wrong_cells.contains_key(&state)).then_some(())?;
        let (hosts, ledger) = (self.faulty_hosts(candidate), self.ledger());
        let placement = ledger.head(state.sim)?.1.placement(state.iteration)?;
        let (grid, host) = (ledger.definition_of(state)?.grid, |it| HostId::of(ledger.member(it)));
        let steps = placement.plan.blocks().enumerate().filter_map(|(at, block)| {
            let faulty = placement.steppers(at).map(host).find(|it| hosts.contains(it))?;
            let other = placement.active_holders(at).map(host).find(|&it| it != faulty)?;
            Some((faulty, other, grid.region(block), placement.twin(at).is_some()))
        });
        let (faulty, other, region, has_twin) = self.pick(Vec::from_iter(steps))?;
        self.oracle.wrong_bits.wrong_cells.insert(state, region.low);
        if !self.oracle.wrong_bits.spared.contains(&state) {
            self.set_wrong_step(faulty, state, region);
        }
        if !has_twin || self.rng.bool() {
            self.set_disk_hung(faulty, true);
            self.cut(&[faulty], &[other]);
            let delay = self.between(20..2560);
            self.pass(delay);
            self.kill(faulty);
            self.set_disk_hung(faulty, false);
            self.mend(&[faulty], &[other]);
            later(self, move |world| world.start(faulty));
        }
        Some(())
    }

    /// Runs an idle simulation, and pauses `host` with steps still to take.
    fn delay_steps(&mut self, host: HostId) {
        let Some(StateId { sim, iteration }) = self.run_an_idle_simulation() else { return };
        let has_steps_waiting = |it: &Process| it.processor.steps() > it.processor.threads;
        for _ in 0..MAX_EVENTS_BEFORE_A_STEP {
            if self[host].process.as_ref().is_none_or(has_steps_waiting) {
                break;
            }
            self.step();
        }
        self.set_paused(host, true);
        self.when(
            move |ledger| {
                ledger.simulations.get(&sim).is_some_and(|it| it.committed >= Some(iteration))
            },
            move |world| world.finish_steps_wrongly(host),
        );
        self.after(MAX_PAUSE, move |world| world.set_paused(host, false));
    }

    /// Resumes `host`, which takes its steps wrongly before it hears that other nodes have
    /// committed their iterations. It then restarts, and claims what it has.
    fn finish_steps_wrongly(&mut self, host: HostId) {
        let Some(process) = self[host].process.as_ref().filter(|it| it.paused) else { return };
        let (id, simulations) = (process.id, self.ledger().simulations.values());
        let late = Vec::from_iter(simulations.filter_map(|sim| Some((sim.id, sim.committed?))));
        let others = Vec::from_iter(self.hosts().into_iter().filter(|&it| it != host));
        self.set_wrong_bits(host, &late);
        self.cut(&others, &[host]);
        self.set_paused(host, false);
        let delay = self.between(20..640);
        self.after(delay, move |world| {
            world.mend(&others, &[host]);
            if world.process(id).is_some() {
                world.kill(host);
                world.start(host);
            }
        });
    }

    /// Makes `hosts` compute every committed iteration wrongly, and has some computed again.
    fn corrupt_replays(&mut self, hosts: &[HostId]) {
        let simulations = Vec::from_iter(self.ledger().simulations.values().cloned());
        let newest = simulations.iter().filter_map(|sim| Some((sim.id, sim.committed?)));
        let newest = Vec::from_iter(newest);
        hosts.iter().for_each(|&host| self.set_wrong_bits(host, &newest));
        simulations.iter().for_each(|sim| self.read_old_commit(sim));
    }

    /// A phase of a random run: one node of a sound cluster computes committed iterations wrongly.
    pub(crate) fn replay_wrongly(&mut self) {
        self.start_clients();
        let faulty = self.pick(self.holders()).expect("some host is left");
        for _ in 0..8 {
            let pause = self.between(320..5120);
            self.pass(pause);
            self.corrupt_replays(&[faulty]);
        }
        self.recover();
    }

    /// A phase of a random run: in a sound cluster with twins, one of them takes a step wrongly.
    pub(crate) fn miscompute_as_a_twin(&mut self) -> Option<()> {
        std::mem::take(&mut self.oracle.wrong_bits.is_twin_due).then_some(())?;
        let ledger = self.ledger();
        let has_twins = |run: &&Run| {
            ledger.plan_of(run).is_some_and(|it| it.assignments.iter().any(|it| it.has_twin))
        };
        let sims = ledger.runs.values().filter(has_twins).map(|run| &ledger.simulations[&run.sim]);
        let (sim, next) = sims
            .filter(|it| it.committed == Some(it.until))
            .map(|it| (it.id, it.until + 1))
            .next()?;
        ledger.has_machines(3, Member::is_schedulable).then_some(())?;
        self.persist(Request::Run { sim, until: next + 4 }, 3, Box::new(|_, _| {}));
        let state = StateId { sim, iteration: next };
        self.await_opening(state);
        self.corrupt_a_twin(state);
        drop(self.run(sim, next + 4));
        for host in self.hosts() {
            self.set_wrong_bits(host, &[]);
        }
        Some(())
    }

    /// Only a culprit may be overruled. A node that takes its place on its machine inherits the fault.
    pub(crate) fn check_blame(&mut self, ledger: &Ledger) {
        for member in ledger.members.iter().filter(|it| it.is_faulty) {
            self.marks.insert("a twin was overruled");
            let (host, culprits) = (HostId::of(member), &self.oracle.wrong_bits.culprits);
            let is_heir = member.times_overruled == 0
                && culprits.iter().any(|&it| self[it].machine == self[host].machine);
            let how = format_args!("{host} was blamed for another machine's wrong cells");
            Promise::Progress.require(culprits.contains(&host) || is_heir, how);
        }
    }

    /// Restarts and clears the nodes that were found faulty, as an operator does after mending them.
    pub(crate) fn restart_faulty_nodes(&mut self) {
        let faulty = self.ledger().members.iter().filter(|it| it.is_faulty);
        for (node, id) in Vec::from_iter(faulty.map(|it| (it.id, ProcessId::from_url(&it.url)))) {
            if self.process(id).is_some() {
                self.kill(id.host);
                self.start(id.host);
                self.until("it has joined", |it| it.is_ready(id.host) || it[id.host].retired);
            }
            drop(self.call(Request::ClearFault { node }));
        }
    }

    fn corrupt_a_twin(&mut self, state: StateId) -> Option<()> {
        let placement = self.ledger().head(state.sim)?.1.placement(state.iteration)?.clone();
        let twins = placement
            .plan
            .blocks()
            .enumerate()
            .filter_map(|(at, block)| Some((placement.twin(at)?, block)));
        let (twin, block) = self.pick(twins)?;
        let host = HostId::of(self.ledger().member(twin));
        self.set_wrong_step(host, state, self.ledger().definition_of(state)?.grid.region(block));
        Some(())
    }

    /// Reads one cell, which takes a cone, or the whole grid, which takes a replay.
    fn read_old_commit(&mut self, sim: &Simulation) {
        let Some(newest) = sim.committed else { return };
        let iteration = self.rng.u64(sim.oldest()..=newest);
        let one_cell = Region { low: [0; 3], high: [1; 3] };
        let region = if self.rng.bool() { one_cell } else { sim.definition.grid.whole() };
        let read = Request::Read { sim: sim.id, iteration, region, field: None, if_stored: false };
        self.persist(read, 3, Box::new(|_, _| {}));
    }

    /// Does what an operator does once the faulty machine is repaired: `stratus clear-failure`.
    pub(crate) fn clear_hardware_failures(&mut self) {
        let is_stopped = |sim: &&Simulation| {
            let failure = sim.failure.iter().map(|it| &it.message);
            let mut messages = failure.chain(sim.verification.replay_failures.values());
            messages.any(|it| self.oracle.wrong_bits.explains(sim.id, it))
        };
        let stopped = self.ledger().simulations.values().filter(is_stopped);
        for sim in Vec::from_iter(stopped.map(|sim| sim.id)) {
            self.marks.insert("a wrong result stopped a simulation or a replay");
            drop(self.call(Request::ClearFailure { sim }));
        }
    }
}
