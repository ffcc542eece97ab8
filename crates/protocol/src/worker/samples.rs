//! Reports the values of the cells around probes.

use stratus_grid::Block;

use super::IterationWork;
use crate::message::BlockResult;
use crate::{Ledger, StateId, storage};

impl IterationWork {
    /// Reports what probes need from a stored block. Returns `false` if the block cannot be read.
    /// It reads the stored cells, because the block may have been computed by another node.
    pub(super) async fn report_samples(&self, block: Block) -> bool {
        let (StateId { sim, iteration }, region) = (self.state, self.definition.grid.region(block));
        if self.is_recomputed {
            return true;
        }
        let fixed = |it: &Ledger| {
            self.has_started(it).then(|| it.simulations[&sim].sample_places(iteration, region))
        };
        let places = self.cx.until(fixed).await;
        if places.is_empty() {
            return true;
        }
        let cells = Box::pin(storage::cells(&self.cx.store, self.id(block), Some(self.run))).await;
        let samples = cells.map(|cells| places.iter().map(|place| place.read(&cells)).collect());
        samples.map(|samples| self.report(BlockResult::Samples(samples))).is_some()
    }
}
