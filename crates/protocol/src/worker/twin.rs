//! Twins: second holders that compute their blocks, instead of receiving the records.
//!
//! A twin has the same task as the runner, so a takeover starts nothing new on it. Both flush what
//! they compute, and the leader compares their receipts. Other nodes ask only the runner for halos,
//! so a node takes its steps as a twin after its others.
//!
//! A step ends when its record arrives. So either holder can fall back to the other's record, and
//! nothing has to be agreed.

use std::time::Duration;

use stratus_grid::Block;
use stratus_planner::NodeId;

use super::settings::{MIN_TWIN_PATIENCE, TWIN_PATIENCE};
use super::{BlockTask, IterationWork};
use crate::runtime::cancel_on;
use crate::{Ledger, Name};

impl IterationWork {
    /// Whether this node is now the twin of `block`.
    pub(super) fn is_twin(&self, block: Block) -> bool {
        let twin = |ledger: &Ledger| {
            let placement = self.placement(ledger, self.state.iteration)?;
            placement.twin(placement.position(block)?)
        };
        twin(&self.cx.ledger()).is_some_and(|twin| Some(twin) == self.cx.id())
    }

    /// The other node that computes `block`, if there is one.
    pub(super) fn other_stepper(&self, ledger: &Ledger, block: Block) -> Option<NodeId> {
        let placement = self.placement(ledger, self.state.iteration)?;
        placement.steppers(placement.position(block)?).find(|&it| Some(it) != self.cx.id())
    }

    /// Whether one of `neighbours` has a twin that needs a halo from `block`.
    pub(super) fn is_read_by_a_twin(&self, block: Block, neighbours: &[Block]) -> bool {
        let twin = |block| self.plan.at(block)?.twin();
        neighbours
            .iter()
            .filter_map(|&it| twin(it))
            .any(|it| ![twin(block), self.cx.id()].contains(&Some(it)))
    }

    /// Receives the blocks of which this node is the twin, once the commit has waited for their
    /// steps for longer than their records would take. The plan has then misjudged this node.
    pub(super) async fn receive_if_late(&self, block_tasks: &[BlockTask]) {
        self.opened().await;
        let steps = block_tasks.iter().filter(|it| matches!(it, BlockTask::Step(..)));
        let (twinned, own): (Vec<Block>, Vec<Block>) =
            steps.map(|it| it.block()).partition(|&block| self.is_twin(block));
        let is_next = |ledger: &Ledger| {
            self.has_started(ledger) && self.placement(ledger, self.before.0.iteration).is_none()
        };
        let receive = async {
            self.cx.when(is_next).await;
            self.all_arrived(&own).await;
            self.cx.rt.sleep(self.patience(block_tasks)).await;
            // A new twin's record would be whole, and would arrive after the state that it waits for.
            let before = |&block: &Block| Name::Block(self.before.0.block(block));
            let has_base = |it: &Block| self.cx.store.catalog.borrow().label(before(it)).is_some();
            self.receive(twinned.iter().copied().filter(has_base).collect()).await;
        };
        Box::pin(cancel_on(self.all_arrived(&twinned), receive)).await;
    }

    /// For how long a commit may wait for this node's steps as a twin.
    fn patience(&self, block_tasks: &[BlockTask]) -> Duration {
        let is_second =
            |it: &&BlockTask| matches!(it, BlockTask::Copy(_)) || self.is_twin(it.block());
        let bytes = |it: &BlockTask| {
            let last = Name::Block(self.before.0.block(it.block()));
            let whole =
                self.definition.grid.region(it.block()).volume() * self.definition.cell_bytes();
            self.cx.store.catalog.borrow().bytes(last).unwrap_or(whole as u64)
        };
        let bytes: u64 = block_tasks.iter().filter(is_second).map(bytes).sum();
        let copying_s = self.cx.meter.link.bytes_per_s().map_or(0.0, |rate| bytes as f64 / rate);
        Duration::from_secs_f64(TWIN_PATIENCE * copying_s).max(MIN_TWIN_PATIENCE)
    }

    /// Whether the record of `block` is being written, or is flushed.
    pub(super) fn has_record(&self, block: Block) -> bool {
        self.cx.store.catalog.borrow().label(Name::Block(self.id(block))).is_some()
    }
}
