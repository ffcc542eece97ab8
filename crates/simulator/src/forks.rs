//! Forks with random options, and a fault that makes forks race with a replay of their parent.

use std::time::Duration;

use stratus_protocol::ledger::{ANCHOR_INTERVAL, Fork, Simulation};
use stratus_protocol::{Iteration, Ledger, Request, Response, SimId, StateId};

use crate::ids::HostId;
use crate::nemesis::{MAX_HOSTS, staying_machines};
use crate::{Reply, World, model};

/// No race begins while there are more simulations than this.
const MAX_SIMULATIONS: usize = 5;
const MAX_RACING_FORKS: u32 = 32;
/// A race is abandoned if one of its stages takes longer than this.
const STAGE_TIMEOUT: Duration = Duration::from_secs(15);

impl World {
    /// A fork that may have another module, lifetime, reach and fold, and may leave batches out.
    pub(crate) fn random_fork(&mut self, parent: &Simulation, iteration: Iteration) -> Request {
        let mut definition = (*parent.definition).clone();
        if !self.one_in(3) {
            let (model, other) =
                (&mut definition.model, model::random_definition(&mut self.rng).model);
            (model.module, definition.stored_module) = (other.module, None);
            model.reads_statistics ^= self.one_in(4);
            if self.rng.bool() {
                model.lifetime = other.lifetime;
            }
            if self.rng.bool() {
                (model.reach, model.ordered) = (other.reach, other.ordered);
                model.transition = other.transition;
            }
        }
        let mut without = Vec::from_iter(self.oracle.batches(parent.id).keys().cloned());
        without.retain(|_| self.one_in(5));
        let (name, later_batches) = (self.new_name("fork"), self.one_in(3));
        let parent = parent.id;
        Request::Fork(Fork { parent, iteration, name, without, later_batches, definition })
    }

    /// Runs races with no other fault, which would interrupt most of them. A smaller cluster has no
    /// quorum while three holders are paused.
    pub(crate) fn race_forks(&mut self) {
        for _ in 0..if staying_machines(self, &[]) > 5 { self.rng.u32(1..4) } else { 0 } {
            self.pass(Duration::from_secs(2));
            race_with_replay(self);
            self.pass(Duration::from_secs(8));
        }
    }

    /// Calls `then` once `condition` holds, unless the stage times out or the faults end first.
    pub(crate) fn when(
        &mut self,
        condition: impl Fn(&Ledger) -> bool + 'static,
        then: impl FnOnce(&mut World) + 'static,
    ) {
        self.poll(self.now + STAGE_TIMEOUT, condition, then);
    }

    fn poll(
        &mut self,
        deadline: Duration,
        condition: impl Fn(&Ledger) -> bool + 'static,
        then: impl FnOnce(&mut World) + 'static,
    ) {
        if !self.clients.active || self.now > deadline {
            return;
        }
        if condition(self.ledger()) {
            return then(self);
        }
        let period = self.about(self.pace.flush.max(Duration::from_millis(2)));
        self.after(period, move |world| world.poll(deadline, condition, then));
    }
}

/// A race between forks of a commit and a replay that recomputes that commit.
#[derive(Clone, Copy)]
struct Race {
    parent: SimId,
    /// Where the replay starts.
    anchor: Iteration,
    iteration: Iteration,
}

/// Forks an old commit, pauses the holders of one of its blocks, and reads the next commit. The
/// replay for that read starts before the forked commit, and more forks start as it passes.
pub(crate) fn race_with_replay(world: &mut World) {
    let simulations = &world.ledger().simulations;
    let running =
        simulations.values().filter(|sim| sim.committed.is_some() && sim.failure.is_none());
    let newest_anchor = |sim: &Simulation| Some((sim.id, *sim.anchors.last()?));
    let candidates = Vec::from_iter(running.filter_map(newest_anchor));
    let has_room = simulations.len() <= MAX_SIMULATIONS;
    let Some((parent, anchor)) = world.pick(candidates).filter(|_| has_room) else { return };
    // The replay has to last long enough for forks to be made meanwhile.
    let iteration = anchor + world.rng.u64(20..ANCHOR_INTERVAL - 2);
    let race = Race { parent, anchor, iteration };
    world.persist(Request::Run { sim: parent, until: iteration + 2 }, 3, Box::new(|_, _| {}));
    let has_passed = move |ledger: &Ledger| {
        ledger.simulations.get(&parent).is_some_and(|sim| sim.committed >= Some(iteration + 2))
    };
    world
        .when(has_passed, move |world| race.fork(world, move |world, fork| race.hide(world, fork)));
}

impl Race {
    /// Makes a fork, which is deleted after a while.
    fn fork(self, world: &mut World, then: impl FnOnce(&mut World, SimId) + 'static) {
        let Some(parent) = world.ledger().simulations.get(&self.parent).cloned() else { return };
        let made = move |world: &mut World, reply: Reply| {
            let Some(Ok(Response::Simulation(sim))) = reply else { return };
            let lifetime = world.between(4000..16_000);
            world.after(lifetime, move |world| {
                if world.clients.active {
                    world.persist(Request::Delete { sim }, 3, Box::new(|_, _| {}));
                }
            });
            if world.clients.active {
                then(world, sim);
            }
        };
        let request = world.random_fork(&parent, self.iteration);
        world.persist(request, 5, Box::new(made));
    }

    /// Pauses the holders of one block of the commit, if that leaves a majority of the voters and
    /// a holder of each block of the anchor before it.
    fn hide(self, world: &mut World, fork: SimId) {
        let ledger = world.ledger();
        let Some(base) = ledger.simulations.get(&fork).map(|sim| sim.base) else { return };
        let Some(parent) = ledger.simulations.get(&self.parent) else { return };
        let holders = |state: StateId| {
            let host = |&node: &_| HostId::of(ledger.member(node));
            let all = ledger.checkpoints.get(&state).into_iter().flat_map(|it| it.all_holders());
            Vec::from_iter(all.map(|nodes| Vec::from_iter(nodes.iter().map(host))))
        };
        let (mut choices, anchor) = (holders(base), holders(parent.state(self.anchor)));
        choices.retain(|paused| {
            world.consensus.survives(paused)
                && anchor.iter().all(|hosts| hosts.iter().any(|it| !paused.contains(it)))
        });
        let Some(paused) = world.pick(choices) else { return };
        // A new node changes the plan, so the replay's blocks differ from the commit's.
        if world.hosts.len() < MAX_HOSTS && world.rng.bool() {
            world.add_host(world.hosts.len());
        }
        world.trace(format_args!("fault: the holders {paused:?} of {base:?} are paused"));
        for &host in &paused {
            world.set_paused(host, true);
            world.after(STAGE_TIMEOUT, move |world| world.set_paused(host, false));
        }
        world.when(move |ledger| !ledger.is_readable(base), move |world| self.read(world, paused));
    }

    fn read(self, world: &mut World, paused: Vec<HostId>) {
        let Some(parent) = world.ledger().simulations.get(&self.parent) else { return };
        let (sim, iteration, region) =
            (parent.id, self.iteration + 1, parent.definition.grid.whole());
        // Some of the nodes that a client may try are paused.
        for _ in 0..3 {
            let read = Request::Read { sim, iteration, region, field: None, if_stored: false };
            world.persist(read, 3, Box::new(|_, _| {}));
        }
        world.when(
            move |ledger| self.iterations_left(ledger).is_some(),
            move |world| {
                world.marks.insert("a replay had to pass a fork's first commit");
                for host in paused {
                    let delay = world.between(1..8000);
                    world.after(delay, move |world| world.set_paused(host, false));
                }
                for _ in 0..world.rng.u32(1..=MAX_RACING_FORKS) {
                    self.fork(world, move |world, fork| self.run_as_replay_passes(world, fork));
                }
            },
        );
    }

    fn run_as_replay_passes(self, world: &mut World, sim: SimId) {
        let lead = world.rng.u64(1..5);
        let until = self.iteration + world.rng.u64(1..4);
        world.when(
            move |ledger| self.iterations_left(ledger).is_none_or(|left| left <= lead),
            move |world| world.persist(Request::Run { sim, until }, 3, Box::new(|_, _| {})),
        );
    }

    /// How far a replay is from the commit, if one is going to pass it.
    fn iterations_left(self, ledger: &Ledger) -> Option<u64> {
        let mut runs = ledger.runs_of(self.parent).map(|(_, run)| run);
        let replay = runs.find(|run| run.replay_to >= Some(self.iteration))?;
        self.iteration.checked_sub(replay.done).filter(|&left| left > 0)
    }
}
