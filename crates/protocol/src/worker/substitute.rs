//! Flushes blocks in the place of a node whose disk has stalled (`coordinator/substitutes.rs`), and tells
//! the leader which blocks wait for this node's own disk.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use stratus_grid::Block;

use super::attempts::Outcome;
use super::settings::MAX_UNFLUSHED_ITERATIONS;
use super::{IterationWork, RunningTasks, Worker};
use crate::message::BlockResult;
use crate::runtime::{OnDrop, Signal, join_each};
use crate::settings::LATE_WRITE;
use crate::{BlockId, Iteration, Ledger, MemoryUse, Name, NodeId, RunId};

#[derive(Default)]
pub(crate) struct Substitutes {
    /// The blocks of open iterations for which this node is a substitute, each with the node to copy it from.
    sources: RefCell<BTreeMap<(RunId, Iteration), BTreeMap<Block, NodeId>>>,
    pub(super) added: Signal,
    /// The blocks whose receipts wait for this node's disk, until the leader is told of them.
    unflushed: RefCell<BTreeSet<(RunId, BlockId)>>,
}

impl Substitutes {
    pub fn add(&self, run: RunId, copies: Vec<(Iteration, Block, NodeId)>) {
        for (iteration, block, source) in copies {
            self.sources.borrow_mut().entry((run, iteration)).or_default().insert(block, source);
        }
        self.added.notify();
    }

    pub(super) fn source(&self, run: RunId, iteration: Iteration, block: Block) -> Option<NodeId> {
        self.sources.borrow().get(&(run, iteration))?.get(&block).copied()
    }

    pub(super) fn retain(&self, is_open: impl Fn(&(RunId, Iteration)) -> bool) {
        self.sources.borrow_mut().retain(|key, _| is_open(key));
    }
}

/// Posts the blocks that wait for this node's disk, if that is late. Commits that go on without the disk
/// leave their records in memory, so this ends when writes have their share of the pool, or are too many.
pub(crate) fn report_unflushed(cx: &Worker) {
    if cx.rt.write_age() < LATE_WRITE || cx.pool.is_over_share(MemoryUse::Writes) {
        return;
    }
    let catalog = cx.store.catalog.borrow();
    let is_writing = |name| catalog.label(name).is_some() && !catalog.is_flushed(name);
    let may_wait = |(_, id): &(RunId, BlockId)| {
        !id.earlier(MAX_UNFLUSHED_ITERATIONS).map(Name::Block).is_some_and(is_writing)
    };
    for (run, id) in cx.substitutes.unflushed.borrow_mut().extract_if(.., may_wait) {
        let Some(label) = catalog.label(Name::Block(id)) else { continue };
        let post = |result| cx.outbox.post(run, id.iteration, result);
        post(BlockResult::Inputs(id.block, label.inputs));
        post(BlockResult::Unflushed(id.block, label.summary.clone(), label.author));
    }
}

impl RunningTasks {
    /// Starts to copy the blocks for which this node has newly been made a substitute.
    pub(super) fn start_substituting(&mut self) {
        let work = self.iteration_work.clone();
        let sources = work.cx.substitutes.sources.borrow();
        let asked = sources.get(&(work.run, work.state.iteration)).into_iter().flatten();
        let is_new = |&it: &Block| work.plan.at(it).is_some() && self.substituted.insert(it);
        let new = Vec::from_iter(asked.map(|(&block, _)| block).filter(is_new));
        if !new.is_empty() {
            let task_work = work.clone();
            self.tasks.push(work.cx.rt.spawn(async move { task_work.substitute(new).await }));
        }
    }
}

impl IterationWork {
    /// Notes that the receipt of `block` waits for the disk, until the guard is dropped.
    pub(super) fn note_unflushed(&self, block: Block) -> impl Drop {
        let (cx, key) = (&self.cx, (self.run, self.id(block)));
        cx.substitutes.unflushed.borrow_mut().insert(key);
        if !cx.meter.steps.is_busy() && cx.rt.write_age() >= LATE_WRITE {
            cx.outbox.send_now();
        }
        OnDrop(move || _ = cx.substitutes.unflushed.borrow_mut().remove(&key))
    }

    /// The node from which this one is to copy `block` as a substitute, while that node computes it.
    pub(super) fn substitute_source(&self, ledger: &Ledger, block: Block) -> Option<NodeId> {
        let source = self.cx.substitutes.source(self.run, self.state.iteration, block)?;
        let placement = self.placement(ledger, self.state.iteration)?;
        placement.steppers(placement.position(block)?).find(|&it| it == source)
    }

    /// Copies and flushes `blocks`, and reports their receipts. A difference that is refused is asked for
    /// again, whole. Any other failure is left to the block's own holders.
    async fn substitute(&self, mut blocks: Vec<Block>) {
        for wants_whole in [false, true] {
            self.fetch_records(blocks.clone(), wants_whole).await;
            let failed =
                async |block| (!self.conclude(block, Outcome::Open).await).then_some(block);
            blocks =
                join_each(blocks.into_iter().map(failed)).await.into_iter().flatten().collect();
        }
        self.cx.outbox.send_now();
    }
}
