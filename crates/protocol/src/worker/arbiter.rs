//! Computes a block on which a runner and its twin disagree.
//!
//! The result is neither stored nor taken from the store, because a record that is here may be a
//! copy of one of theirs.

use stratus_grid::Block;
use stratus_kernel::{Failure, Input, Kernel};

use super::IterationWork;
use super::excerpt::{compared, summarize};
use super::job::Inputs;
use super::settings::STEP_RETRY_DELAY;
use crate::Turn;
use crate::ledger::Summary;
use crate::message::{Area, BlockResult, ShardIndex};
use crate::runtime::with_background;
use crate::transfer::{Gather, Purpose};

impl IterationWork {
    /// Reports this node's own result for `block`.
    pub(super) async fn arbitrate(&self, block: Block) {
        self.opened().await;
        loop {
            if let Some(summary) = compared(self.summarize(block).await) {
                self.report(BlockResult::ThirdResult(summary));
                return self.cx.outbox.send_now();
            }
            self.cx.rt.sleep(STEP_RETRY_DELAY).await;
        }
    }

    async fn summarize(&self, block: Block) -> Result<Summary, Failure> {
        let (cx, grid, area) =
            (&self.cx, &self.definition.grid, Area { block, share: ShardIndex::ALL });
        let kernel = cx.kernels.get(self.state.sim, &self.definition).await?;
        let before = (self.before.0, &self.before.1);
        let mut gather =
            Gather::new(&cx.transfer, &self.definition, before, Purpose::Step(self.run));
        let read = grid.surroundings(&grid.region(block), self.definition.model.reach.halo());
        let sources = gather.add(&read, Some(grid.region(block)));
        cx.observations.request(self, &[area]);
        let state = with_background(gather.run(), gather.parts(&sources)).await;
        let observations = cx.observations.rows(self, Some(area)).await;
        let step = |kernel: &dyn Kernel, input: &Input, _: &_, _: &mut _| summarize(kernel, input);
        let inputs = Inputs { kernel, state, observations, area: Some(area), turn: Turn::Border };
        self.call(block, inputs, step).await
    }
}
