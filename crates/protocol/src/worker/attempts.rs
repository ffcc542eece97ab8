//! Tries a node's steps and shards, with one halo request to each neighbour, until each has an outcome.

use futures_util::FutureExt;
use futures_util::future::join;
use stratus_grid::Block;

use super::settings::STEP_RETRY_DELAY;
use super::{BlockTask, IterationWork};
use crate::message::{Area, Attempt, BlockResult, ShardIndex};
use crate::runtime::{cancel_on, join_each, with_background};
use crate::transfer::{Gather, Purpose};
use crate::{BlockId, MemoryUse, Name, storage};

/// How one attempt at a step or a shard has ended.
#[derive(PartialEq)]
pub(super) enum Outcome {
    /// Another attempt would give the same totals, or fail in the same way.
    Final,
    /// The task is tried again, unless its block has been stored.
    Open,
}

impl IterationWork {
    /// Performs the steps and shards among `block_tasks`.
    pub(super) async fn compute(&self, block_tasks: &[BlockTask]) {
        let mut left: Vec<BlockTask> = block_tasks.to_vec();
        left.retain(|block_task| !matches!(block_task, BlockTask::Copy(_)));
        let left = self.try_once(&left).await;
        if !left.is_empty() {
            let steps = left.iter().filter(|it| matches!(it, BlockTask::Step(..)));
            let records = self.receive(steps.map(|it| it.block()).collect());
            Box::pin(with_background(records, self.retry(left))).await;
        }
    }

    async fn retry(&self, mut left: Vec<BlockTask>) {
        while !left.is_empty() {
            // A retry uses no shards from other nodes, because a shard may be what failed.
            for block_task in &mut left {
                if let BlockTask::Step(_, shards) = block_task {
                    *shards = 0;
                }
            }
            self.cx.rt.sleep(STEP_RETRY_DELAY).await;
            left = self.try_once(&left).await;
        }
    }

    /// Tries each task once, with one halo request to each neighbouring node. Returns the tasks
    /// that are not finished.
    async fn try_once(&self, block_tasks: &[BlockTask]) -> Vec<BlockTask> {
        let (before, grid) = ((self.before.0, &self.before.1), self.definition.grid);
        let mut gather =
            Gather::new(&self.cx.transfer, &self.definition, before, Purpose::Step(self.run))
                .sharing(&self.halos);
        let (mut sources, mut areas) = (Vec::new(), Vec::new());
        for &block_task in block_tasks {
            // A block may be here already, as a copy or from before a restart.
            let needed = !self.has(block_task);
            let region = grid.region(block_task.block());
            let halo = grid.surroundings(&region, self.definition.model.reach.halo());
            let own = matches!(block_task, BlockTask::Step(..)).then_some(region);
            sources.push(needed.then(|| gather.add(&halo, own)));
            areas.extend(block_task.area().filter(|_| needed));
        }
        let observations = async {
            self.cx.observations.request(self, &areas);
            if !self.has_started(&self.cx.ledger()) {
                self.cx.when(|ledger| self.has_started(ledger)).await;
                self.cx.observations.request(self, &areas);
            }
        };
        let tries = block_tasks.iter().zip(&sources).map(async |(&block_task, sources)| {
            self.opened().await;
            let is_finished = match (block_task, sources.as_deref()) {
                (BlockTask::Shard(_), None) => true,
                (BlockTask::Shard(area), Some(sources)) => {
                    self.trigger_shard(area, &gather, sources).await == Outcome::Final
                }
                (BlockTask::Step(block, shards), Some(sources)) => {
                    self.try_step((block, shards), &gather, sources).await
                }
                (_, _) => self.conclude(block_task.block(), Outcome::Open).await,
            };
            (!is_finished).then_some(block_task)
        });
        let fetching = join(observations, gather.run()).map(drop);
        with_background(fetching, join_each(tries)).await.into_iter().flatten().collect()
    }

    fn has(&self, block_task: BlockTask) -> bool {
        let store = &self.cx.store;
        match block_task {
            BlockTask::Shard(Area { block, share }) => {
                let attempts = store.attempts.borrow();
                attempts.get(&(self.id(block), share)).is_some_and(|it| it.result.is_ok())
            }
            _ => self.has_record(block_task.block()),
        }
    }

    /// Computes and flushes a block. Returns whether the task is finished.
    async fn try_step(
        &self,
        (block, shards): (Block, u32),
        gather: &Gather<'_>,
        sources: &[Block],
    ) -> bool {
        let mut _until_flushed = None;
        // The block's other holder may compute it first.
        let record = storage::arrival(&self.cx.store, Name::Block(self.id(block)));
        let room = async { _until_flushed = Some(self.await_room(block).await) };
        let outcome = cancel_on(record, self.step((block, shards), gather, sources, room)).await;
        self.check_step(block).await;
        self.conclude(block, outcome.unwrap_or(Outcome::Open)).await
    }

    /// Reports a step's receipt once its block is flushed. Returns whether the task is finished.
    pub(super) async fn conclude(&self, block: Block, outcome: Outcome) -> bool {
        match self.confirm(block).await {
            true => self.report_samples(block).await,
            false => outcome == Outcome::Final,
        }
    }

    /// Waits for a block that is being written, and reports its receipt if it was flushed.
    pub(super) async fn confirm(&self, block: Block) -> bool {
        let _unflushed = self.note_unflushed(block);
        let flushed = storage::flushed(&self.cx.store, Name::Block(self.id(block))).await;
        flushed.iter().for_each(|label| self.report(BlockResult::Inputs(block, label.inputs)));
        let receipt =
            flushed.map(|it| BlockResult::Receipt(block, it.summary, it.author, it.past_len > 0));
        receipt.map(|it| self.report(it)).is_some()
    }

    /// Waits until the pool has room for a block's new cells and its record, beside those of the
    /// other unflushed blocks. A run's claim has no room for records that wait for a slow disk.
    async fn await_room(&self, block: Block) -> impl Drop {
        let cells = self.definition.grid.region(block).volume();
        let most = || self.cx.pool.max_bytes(MemoryUse::Writes);
        let room = self.unflushed.enter((cells * self.definition.cell_bytes()) as u64, most);
        self.cx.store.step_queue.await_writes(room).await
    }

    /// Keeps a shard's totals or a failure for the nodes that ask, unless the iteration was abandoned
    /// meanwhile.
    pub(super) fn keep_attempt(&self, id: BlockId, share: ShardIndex, attempt: Attempt) -> Outcome {
        let is_kept = !self.cx.ledger().is_abandoned(Name::Block(id), self.since);
        let is_final = attempt.result.as_ref().err().is_none_or(|failure| failure.certain);
        if is_kept {
            self.cx.store.attempts.borrow_mut().insert((id, share), attempt);
        }
        self.cx.store.notify(Name::Block(id));
        if is_kept && is_final { Outcome::Final } else { Outcome::Open }
    }
}
