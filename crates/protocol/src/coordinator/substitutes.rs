//! Has other nodes flush the blocks that wait for a stalled disk (journal 12201).
//!
//! A commit needs each block on two machines, and any two will do. A node whose disk stalls still has
//! its processor, memory and link, so it keeps its work. For each block that it has computed and cannot
//! flush, a *substitute* copies the record from the other holder. Whichever disk is first gives the receipt.
//!
//! The ledger learns of a substitute only as a holder of a commit. So nothing has to be undone when the
//! stall ends, and a request that is lost only leaves the commit waiting.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::receipts::Receipts;
use super::settings::{SUBSTITUTE_ITERATIONS, SUBSTITUTE_PATIENCE, SUBSTITUTE_TIMEOUT};
use super::view::RunView;
use crate::ledger::{Holders, Member, Placement};
use crate::message::DataRequest;
use crate::peers::call;
use crate::settings::LATE_WRITE;
use crate::{Iteration, Ledger, Name, NodeId, Time};

/// The substitutes of one run.
#[derive(Default)]
pub(super) struct Substitutes {
    /// The nodes whose disks are stalled, and whose blocks get substitutes.
    covered: BTreeSet<NodeId>,
    /// When the last of them began to.
    began: Time,
}

impl Substitutes {
    /// The nodes whose stalled disks hold up nothing, if the next commit has been due since `due_since`.
    pub fn relieved(&self, due_since: Option<Time>, now: Time) -> impl Iterator<Item = NodeId> {
        let works = due_since.is_some_and(|it| now < it.max(self.began) + SUBSTITUTE_PATIENCE);
        self.covered.iter().copied().filter(move |_| works)
    }

    /// Sends the requests that are due. `computed` iterations after `done` have had all their steps.
    pub fn review(
        &mut self,
        view: &RunView,
        receipts: &mut BTreeMap<Iteration, Receipts>,
        (done, computed): (Iteration, u64),
    ) {
        let RunView { ledger, run, coordinator, .. } = *view;
        if self.covered.is_empty() && receipts.values().all(|it| it.unflushed.is_empty()) {
            return;
        }
        // A substitute takes memory and disk, and its record verifies nothing.
        let is_possible = !view.sim().definition.verifies_all
            && !coordinator.admission.borrow().is_short()
            && ledger.full_disks() == 0
            && run.open.iter().all(|it| it.chain_blocks > 0);
        let mut stalled = coordinator.health.borrow().stalled_disks(ledger);
        stalled.retain(|_| is_possible);
        self.covered.retain(|node| stalled.contains(node));
        // A short stall is hidden by the open iterations, and a substitute's first records are large.
        let left = run.opened() - done - computed;
        let is_due =
            computed >= SUBSTITUTE_ITERATIONS || computed > 0 && left < SUBSTITUTE_ITERATIONS;
        // A cycle's first and last iterations leave many disks late that are only busy.
        let is_held_up = |node| {
            let health = coordinator.health.borrow();
            health.last_report(node).is_some_and(|(it, _)| it.flush_delay >= LATE_WRITE)
        };
        for &node in
            stalled.iter().filter(|&&it| is_due && is_held_up(it) && self.covered.insert(it))
        {
            self.began = view.cx.rt.now();
            tracing::info!(node = node.0, done, "other nodes flush the blocks of a stalled disk");
        }

        let mut copies = BTreeMap::<NodeId, Vec<_>>::new();
        for (&iteration, receipts) in receipts.range_mut(done + 1..) {
            let Some(placement) = run.placement(iteration) else { break };
            let (state, mut kept) = (view.sim().state(iteration), BTreeMap::<_, Vec<_>>::new());
            for block in receipts.waiting_for(ledger, &stalled) {
                let Some(position) = placement.position(block) else { continue };
                let Some(source) =
                    placement.steppers(position).min_by_key(|it| stalled.contains(it))
                else {
                    continue;
                };
                if placement.twin(position) == Some(source) && receipts.ask_to_keep(block) {
                    kept.entry(source).or_default().push(block);
                }
                let mut holders = receipts.likely_holders(ledger, placement, block, &self.covered);
                let name = Name::Block(state.block(block));
                while let Some(node) =
                    choose(ledger, (placement, position), name, &holders, &stalled)
                {
                    holders.push(node);
                    receipts.add_substitute(block, node);
                    copies.entry(node).or_default().push((iteration, block, source));
                }
            }
            for (twin, blocks) in kept {
                send(view, twin, DataRequest::KeepStates(state, blocks));
            }
        }
        copies
            .into_iter()
            .for_each(|(node, it)| send(view, node, DataRequest::Substitute(view.id, it)));
    }
}

/// A further holder for the block `name`, if `holders` are too few. The block's reserves come first, since
/// they would get it in a takeover.
fn choose(
    ledger: &Ledger,
    (placement, position): (&Placement, usize),
    name: Name,
    holders: &[NodeId],
    stalled: &BTreeSet<NodeId>,
) -> Option<NodeId> {
    let suffice = |more| ledger.may_commit_on(holders.iter().copied().chain(more));
    (!suffice(None)).then_some(())?;
    let taken =
        Holders::from_iter(holders.iter().copied().chain(placement.active_holders(position)));
    let is_fit = |it: &&Member| {
        it.is_schedulable()
            && !it.is_witness
            && !placement.absent.contains(&it.id)
            && !stalled.contains(&it.id)
            && !ledger.shares_machine(it.id, &taken)
            && (holders.is_empty() || suffice(Some(it.id)))
    };
    let ranked = placement.plan.assignments[position].nodes.iter().map(|&it| ledger.member(it));
    let mut ring = std::iter::once_with(|| ledger.ring(name.scatter())).flatten();
    ranked.into_iter().find(is_fit).or_else(|| ring.find(is_fit)).map(|it| it.id)
}

fn send(view: &RunView, node: NodeId, request: DataRequest) {
    let cx = view.cx.clone();
    view.cx.rt.detach(async move {
        cx.rt.timeout(SUBSTITUTE_TIMEOUT, call(&cx, node, request, Bytes::new())).await;
    });
}
