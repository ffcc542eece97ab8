//! Runs the kernel on a block's inputs, on a thread for steps, and records what that cost.

use std::sync::Arc;

use stratus_grid::{Block, Cells};
use stratus_kernel::{Failure, Input, Kernel, Observations, PhaseTimes, Profile};

use super::input_check::InputCheck;
use super::{BlockTask, IterationWork};
use crate::kernels::faulty_hardware;
use crate::ledger::{Assignment, Definition};
use crate::message::{Area, BlockResult};
use crate::transfer::Gather;
use crate::{Account, Ledger, Priority, StateId, Turn};

/// The inputs of one step or shard.
#[derive(Clone)]
pub(super) struct Inputs {
    pub kernel: Arc<dyn Kernel>,
    pub state: Vec<Cells>,
    pub observations: Vec<Observations>,
    /// Whose observations those are.
    pub area: Option<Area>,
    pub turn: Turn,
}

impl IterationWork {
    /// Waits for the inputs of a task that reads the blocks `sources`.
    pub(super) async fn inputs(
        &self,
        block_task: BlockTask,
        gather: &Gather<'_>,
        sources: &[Block],
    ) -> Result<Inputs, Failure> {
        let id = self.id(block_task.block());
        let _waiting = self.cx.meter.awaited_halos.enter();
        let kernel = self.cx.kernels.get(id.sim, &self.definition).await?;
        let interior = sources.iter().all(|&source| gather.is_local(source))
            && !self.is_read_by_a_twin(id.block, sources);
        let state = gather.take_parts(sources).await;
        self.await_start().await;
        let observations = self.cx.observations.rows(self, block_task.area()).await;
        let turn = match block_task {
            BlockTask::Step(block, _) if self.is_twin(block) => Turn::Twin,
            _ if interior => Turn::Interior,
            _ => Turn::Border,
        };
        Ok(Inputs { kernel, state, observations, area: block_task.area(), turn })
    }

    /// The assignments of this iteration, which must have started.
    pub(super) async fn assignments(&self) -> Vec<Arc<Assignment>> {
        let StateId { sim, iteration } = self.state;
        // Once the iteration is closed its assignments may be gone, and a step would be wrong.
        let assigned =
            |it: &Ledger| self.is_open(it).then(|| it.simulations[&sim].assigned(iteration));
        self.cx.until(assigned).await
    }

    /// Runs `work` on a block's inputs as a job, checks them, and records its cost.
    pub(super) async fn call<T: Send + 'static>(
        &self,
        block: Block,
        inputs: Inputs,
        work: impl FnOnce(&dyn Kernel, &Input, &Definition, &mut InputCheck) -> Result<T, Failure>
        + Send
        + 'static,
    ) -> Result<T, Failure> {
        let (cx, definition, iteration) = (&self.cx, self.definition.clone(), self.state.iteration);
        let region = definition.grid.region(block);
        let mut check = InputCheck::new(&definition, region, &inputs);
        let Inputs { kernel, mut state, observations, area, turn } = inputs;
        let rows: usize = observations.iter().map(Observations::count).sum();
        let assignments = self.assignments().await;
        let overlay = self
            .overlays
            .apply(
                &cx.transfer,
                &definition,
                &assignments,
                (region, definition.model.reach.halo(), &mut state),
            )
            .await;
        if overlay.is_some() {
            check.add_cells(&definition, region, &state);
        }
        let statistics = self.statistics.clone();
        let _busy = cx.meter.steps.enter();
        let job = move || {
            let (grid, state, observations) = (&definition.grid, &state, &observations);
            let statistics = &statistics;
            let input =
                Input { grid, region, iteration, substep: 0, state, observations, statistics };
            let done = Profile::of(|| work(&*kernel, &input, &definition, &mut check));
            (done, PhaseTimes::take(), check.finish())
        };
        let priority = Priority::Step {
            class: -i64::from(self.priority),
            replay: self.is_replay,
            iteration,
            turn,
            account: Account::of(&self.definition, Some(self.state.sim)),
        };
        // No other node waits for a twin's step, so copies and writes need not make way for it.
        let _counted = (turn != Turn::Twin).then(|| cx.store.step_queue.count_step(self.state));
        let timed = cx.rt.compute(priority, job).await;
        cx.meter.usage.borrow_mut().stepping_s +=
            timed.wall.as_secs_f64() / cx.config.threads as f64;
        cx.store.step_queue.note_time(self.state, timed.wall);
        let ((value, profile), spent, checked) = timed.value;
        // The kernel's clock also runs while the step is paused.
        let elapsed = timed.wall.max(spent.trigger + spent.aggregate);
        let running = timed.cpu.div_duration_f64(elapsed).min(1.0);
        let profile = Profile { step_s: timed.cpu.as_secs_f64(), ..profile };
        cx.kernels.add_to_profile(self.state.sim, profile, running);
        cx.meter.count(|counters| {
            counters.trigger_s += spent.trigger.as_secs_f64() * running;
            counters.aggregate_s += spent.aggregate.as_secs_f64() * running;
            counters.observations += rows as u64;
            counters.twin_steps += u64::from(turn == Turn::Twin);
            counters.step_s += timed.cpu.as_secs_f64();
        });
        self.report(match turn {
            Turn::Twin => BlockResult::TwinCost(timed.cpu.as_secs_f32()),
            _ => BlockResult::Cost(block, timed.cpu.as_secs_f32()),
        });
        cx.unchecked_time.update(|sum| sum + timed.cpu);
        if !timed.is_sound {
            return Err(faulty_hardware());
        }
        if let Err(flipped) = checked {
            drop(overlay);
            return Err(self.drop_flipped(flipped, area).await);
        }
        // A second holder can receive the runner's record, so the run need not make room for it.
        let failure = value.as_ref().err().filter(|_| turn != Turn::Twin);
        if let Some(bytes) = failure.and_then(|it| it.crowded_bytes) {
            self.report(BlockResult::CrowdedOut(bytes));
        }
        value
    }
}
