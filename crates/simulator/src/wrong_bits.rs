//! A machine whose processor computes wrong bits.
//!
//! The steps that make a commit are trusted, unless they have twins. So the random faults corrupt
//! only a twin's step or what is computed after its commit, and no reader may get a wrong cell.
//! Wrong cones, rebuilds and replays overlap with every other fault. Wrong replays also have a
//! phase of their own, in which they are frequent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use stratus_grid::Region;
use stratus_protocol::ledger::{Member, Run, Simulation};
use stratus_protocol::{Iteration, Request, SimId, StateId, working_for};

use crate::World;
use crate::host::Process;
use crate::ids::HostId;

/// The end of the message with which a simulation stops when two results differ.
const DIAGNOSIS: &str = "a machine's processor or memory is faulty";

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
    /// The host that has been made to take a wrong step as a twin.
    twin: Option<HostId>,
    /// Whether the next recovery should include such a step.
    pub is_twin_due: bool,
    affected: Affected,
}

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
            cells[0] ^= 0x80;
            self.affected.lock().expect("unpoisoned").insert(sim);
        }
    }
}

impl WrongBits {
    /// Whether `message` reports a faulty machine, and `sim` really had a wrong result.
    pub fn explains(&self, sim: SimId, message: &str) -> bool {
        message.contains(DIAGNOSIS) && self.affected.lock().expect("unpoisoned").contains(&sim)
    }
}

impl World {
    /// Makes the process on `host` compute wrong cells for each of these simulations, up to and
    /// including the iteration given. An empty list ends the fault, and so does a restart.
    pub fn set_wrong_bits(&mut self, host: HostId, last_wrong: &[(SimId, Iteration)]) {
        self.set_fault(host, last_wrong, None);
    }

    /// Makes the process on `host` compute wrong cells for `region`, in one iteration.
    pub fn set_wrong_step(&mut self, host: HostId, state: StateId, region: Region) {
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
        let machine = self[candidate].machine;
        let machine = *self.oracle.wrong_bits.machine.get_or_insert(machine);
        let mut hosts = self.hosts();
        hosts.retain(|&host| self[host].machine == machine);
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

    /// Runs an idle simulation for one iteration, and pauses `host` with steps still to take.
    fn delay_steps(&mut self, host: HostId) {
        let idle = self.ledger().simulations.values().filter(|it| it.committed >= Some(it.until));
        let idle = Vec::from_iter(idle.filter_map(|it| Some((it.id, it.committed? + 1))));
        let Some((sim, until)) = self.pick(idle) else { return };
        self.persist(Request::Run { sim, until }, 3, Box::new(|_, _| {}));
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
                ledger.simulations.get(&sim).is_some_and(|it| it.committed >= Some(until))
            },
            move |world| world.finish_steps_wrongly(host),
        );
        self.after(MAX_PAUSE, move |world| world.set_paused(host, false));
    }

    /// Resumes `host`, which takes its steps wrongly before it hears that other nodes have
    /// committed their iterations. It then restarts, and claims what it has.
    fn finish_steps_wrongly(&mut self, host: HostId) {
        let Some(process) = self[host].process.as_ref().filter(|it| it.paused) else { return };
        // A wrong block must not be the input of an iteration that is still to be committed.
        let committed = |sim| self.ledger().simulations.get(&sim)?.committed;
        let (id, seen) = (process.id, process.node.ledger());
        let heads = seen.runs.values().filter(|run| run.replay_to.is_none());
        let late = heads.filter(|run| Some(run.opened()) <= committed(run.sim));
        let late = Vec::from_iter(late.map(|run| (run.sim, run.opened())));
        drop(seen);
        let others = Vec::from_iter(self.hosts().into_iter().filter(|&it| it != host));
        self.set_wrong_bits(host, &late);
        self.cut(&others, &[host]);
        // Requests for the inputs of later iterations may already be waiting at `host`.
        let has_gone_on = |&(sim, last): &(SimId, Iteration)| {
            self.ledger().head(sim).is_some_and(|(_, head)| head.opened() > last)
        };
        let is_isolated = late.iter().any(has_gone_on);
        if is_isolated {
            self.cut(&[host], &others);
        }
        self.set_paused(host, false);
        let delay = self.between(20..640);
        self.after(delay, move |world| {
            world.mend(&others, &[host]);
            let is_running = world.process(id).is_some();
            if is_running {
                world.kill(host);
            }
            if is_isolated {
                world.mend(&[host], &others);
            }
            if is_running {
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
        let faulty = self.pick(self.hosts()).expect("some host is left");
        for _ in 0..8 {
            let pause = self.between(320..5120);
            self.pass(pause);
            self.corrupt_replays(&[faulty]);
        }
        self.recover();
    }

    /// A phase of a random run: in a sound cluster with twins, one of them takes a step wrongly. Its
    /// process is then restarted, as an operator would do after mending it.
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
        for _ in 0..MAX_EVENTS_BEFORE_A_STEP {
            if self.ledger().is_open(sim, next) {
                break;
            }
            self.step();
        }
        self.corrupt_a_twin(StateId { sim, iteration: next });
        drop(self.run(sim, next + 4));
        for host in self.hosts() {
            self.set_wrong_bits(host, &[]);
        }
        let faulty = HostId::of(self.ledger().members.iter().find(|it| it.is_faulty)?);
        self.marks.insert("a twin was overruled");
        let is_guilty = self.oracle.wrong_bits.twin == Some(faulty);
        assert!(is_guilty, "{faulty} was blamed for another machine's wrong cells");
        self.kill(faulty);
        self.start(faulty);
        self.until("it has joined", |world| world.is_ready(faulty));
        Some(())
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
        self.oracle.wrong_bits.twin = Some(host);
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
            sim.failure
                .as_ref()
                .is_some_and(|it| self.oracle.wrong_bits.explains(sim.id, &it.message))
        };
        let stopped = self.ledger().simulations.values().filter(is_stopped);
        for sim in Vec::from_iter(stopped.map(|sim| sim.id)) {
            self.marks.insert("a wrong result stopped a simulation");
            drop(self.call(Request::ClearFailure { sim }));
        }
    }
}
