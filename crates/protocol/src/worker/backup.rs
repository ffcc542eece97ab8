//! Backup steps: a block's second holder computes it too, when its runner is behind or silent.
//!
//! The runner is never relieved of a step. The two holders race, the winner sends its record, and
//! the other drops its job. So nothing has to be agreed, and the receipts are the usual two.
//! [`super::probe`] decides when a backup step is worthwhile.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join;
use stratus_grid::Block;
use stratus_planner::NodeId;

use super::{Duty, Stage};
use crate::fetch::call;
use crate::message::Want;
use crate::runtime::{OnDrop, Signal, unless};
use crate::{BlockId, Name, Priority, shelf};

/// A step is only offered if it has an observation for this many cells. With fewer, decoding the
/// block at both holders and fetching its halo cost more than the step.
const MAX_CELLS_PER_OBSERVATION: usize = 2;
/// Each thread will end this many steps before a second holder could, so those are not offered.
const RESERVED_STEPS: usize = 2;

#[derive(Default)]
pub(crate) struct Backups {
    /// This node's steps that are running or queued, in the order in which they run.
    queue: RefCell<BTreeMap<(Priority, u64), Option<Offer>>>,
    /// How many steps it has ever queued.
    steps: Cell<u64>,
    /// The copies that this node waits for, and could compute.
    awaited: RefCell<BTreeMap<BlockId, Awaited>>,
    /// Notified when any of those changes, and when a node is suspected.
    pub(super) changed: Signal,
}

/// A step that the block's second holder may take.
#[derive(Clone, Copy)]
pub(super) struct Offer {
    id: BlockId,
    second_holder: NodeId,
}

struct Awaited {
    runner: NodeId,
    is_offered: bool,
}

impl Backups {
    /// Lists a step until the guard is dropped.
    pub(super) fn enqueue(&self, priority: Priority, offer: Option<Offer>) -> impl Drop {
        let key = (priority, self.steps.replace(self.steps.get() + 1));
        self.queue.borrow_mut().insert(key, offer);
        self.changed.notify();
        OnDrop(move || {
            self.queue.borrow_mut().remove(&key);
            self.changed.notify();
        })
    }

    /// Offers `helper` the step that this node would reach last. Each is offered once.
    pub fn offer(&self, helper: NodeId, threads: usize) -> Option<BlockId> {
        let mut queue = self.queue.borrow_mut();
        let mut last_first = queue.values_mut().skip(threads * RESERVED_STEPS).rev();
        last_first.find_map(|offer| offer.take_if(|it| it.second_holder == helper)).map(|it| it.id)
    }

    pub(super) fn accept(&self, id: BlockId) {
        self.awaited.borrow_mut().entry(id).and_modify(|awaited| awaited.is_offered = true);
        self.changed.notify();
    }

    /// Waits until this node has nothing to compute and lacks a copy. Gives its number of steps.
    pub(super) async fn idle(&self) -> u64 {
        let is_idle = || self.queue.borrow().is_empty() && !self.awaited.borrow().is_empty();
        self.changed.until(|| is_idle().then(|| self.steps.get())).await
    }

    /// Waits until this node has queued more than so many steps.
    pub(super) async fn step_after(&self, steps: u64) {
        self.changed.until(|| (self.steps.get() > steps).then_some(())).await;
    }

    pub(super) fn awaited_runners(&self) -> BTreeSet<NodeId> {
        self.awaited.borrow().values().map(|awaited| awaited.runner).collect()
    }
}

impl Stage {
    /// The offer to make of a step that triggers so many rows, if it is worth moving.
    pub(super) fn offer(&self, block: Block, rows: usize) -> Option<Offer> {
        let observations = rows * self.definition.scale.observations_per_row as usize;
        let cells = self.definition.grid.region(block).volume();
        let (_, second_holder) = self.holders(block)?;
        (observations * MAX_CELLS_PER_OBSERVATION > cells)
            .then_some(Offer { id: self.id(block), second_holder })
    }

    /// Computes a block whose copy this node holds, if that becomes worthwhile before it arrives.
    pub(super) async fn back_up(&self, block: Block) -> Option<()> {
        let (cx, id) = (&self.cx, self.id(block));
        // Where shares are thin, a step costs less than the messages that would move it.
        (!cx.ledger().is_spread_thin()).then_some(())?;
        self.opened().await;
        self.await_predecessor(block).await;
        // A copy that has just moved here has nothing to be computed from.
        cx.shelf.catalog.borrow().label(Name::Block(self.before.0.block(block)))?;
        let (me, _) = cx.me.get()?;
        let (runner, _) = self.holders(block).filter(|&(_, second)| second == me)?;
        let need = unless(shelf::arrival(cx, Name::Block(id)), self.await_need(id, runner));
        if need.await.is_none() {
            return self.keep_decoded(block).await;
        }
        let step = [self.step_of(block)?];
        // Boxed, since every copy has this future and few take the step.
        Box::pin(join(self.compute(&step), self.send_back(id, runner))).await.1
    }

    /// The runner of `block`, and its second holder.
    fn holders(&self, block: Block) -> Option<(NodeId, NodeId)> {
        let ledger = self.cx.ledger();
        let placement = self.placement(&ledger, self.state.iteration)?;
        let mut acting = placement.acting(placement.position(block)?);
        acting.next().zip(acting.next())
    }

    fn step_of(&self, block: Block) -> Option<Duty> {
        let position = self.placement(&self.cx.ledger(), self.state.iteration)?.position(block)?;
        Some(Duty::Step(block, self.plan.assignments.get(position)?.shards.len() as u32))
    }

    async fn await_need(&self, id: BlockId, runner: NodeId) {
        let (backups, doubts) = (&self.cx.backups, &self.cx.doubts);
        backups.awaited.borrow_mut().insert(id, Awaited { runner, is_offered: false });
        let _unlist = OnDrop(|| _ = backups.awaited.borrow_mut().remove(&id));
        backups.changed.notify();
        let is_offered = || backups.awaited.borrow().get(&id).is_some_and(|it| it.is_offered);
        backups.changed.until(|| (is_offered() || doubts.suspects(runner)).then_some(())).await;
    }

    /// Sends the runner the record, if this node wins the race. If it is lost, the runner computes.
    async fn send_back(&self, id: BlockId, runner: NodeId) -> Option<()> {
        let (cx, name) = (&self.cx, Name::Block(id));
        shelf::arrival(cx, name).await;
        cx.shelf.catalog.borrow().is_awaited(name).then_some(())?;
        cx.meter.count(|counters| counters.backup_steps += 1);
        let (label, payload) = shelf::copy(cx, name, u8::MAX).await?;
        call(cx, runner, Want::Keep(name, label), payload).await.map(drop)
    }

    /// While runners keep falling silent, decodes each copy as it arrives, so that a backup step
    /// need not decode a whole chain. It does not start on a chain that is already long.
    async fn keep_decoded(&self, block: Block) -> Option<()> {
        let (cx, id) = (&self.cx, self.id(block));
        cx.probes.expects_silences(cx.rt.now()).then_some(())?;
        let history = cx.shelf.catalog.borrow().label(Name::Block(id))?.history;
        let follows = cx.shelf.memory.borrow().cells(id.earlier(1)?).is_some();
        (follows || usize::from(history) < stratus_codec::HISTORY).then_some(())?;
        cx.observations.request(self, self.step_of(block)?.area().as_slice());
        shelf::cells(cx, id).await.map(drop)
    }
}
