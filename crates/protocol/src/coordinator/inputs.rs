//! Checks that a new iteration was computed from the blocks of the commit before it.
//!
//! A block is served as a halo before it is committed. If its node is then left out, another node
//! computes the block that is committed, and the first one's receipt may never arrive. So each result
//! comes with the digests of the blocks that its step read.
//!
//! If an iteration is placed again with other blocks, a step of the next one may have read those of
//! the earlier plan. They are right if their digests add up to those of the committed blocks.

use std::sync::Arc;

use stratus_grid::{Block, Digest, Grid};
use stratus_planner::Plan;

use super::halo_map::{Part, parts_read};
use super::receipts::Receipts;
use super::view::RunView;
use crate::ledger::Decision;

/// The commit before the iteration that is next to be decided.
pub(super) enum Base {
    /// It is the run's newest commit in the ledger.
    Logged,
    /// It is in the entry that is being made, with this plan and these
    /// [digests](crate::ledger::Commit::block_digests).
    Proposed(Arc<Plan>, Vec<Digest>),
}

/// One division of a commit into blocks.
pub(super) struct Tiling {
    plan: Arc<Plan>,
    /// Each block's digest, if the commit confirms it.
    digests: Vec<Option<Digest>>,
}

impl Tiling {
    /// How the earlier plans of an iteration divided it, given the plan by which it is `committed`.
    pub fn earlier(grid: &Grid, committed: &Plan, receipts: &Receipts) -> Vec<Tiling> {
        let overlapping = |plan: &Plan, block: Block| {
            let parts = grid.overlaps(&plan.assignments, |it| it.block, &grid.region(block));
            Vec::from_iter(parts.into_iter().map(|(position, _)| plan.assignments[position].block))
        };
        let sum = |blocks: &[Block]| -> Option<Digest> {
            blocks.iter().map(|&it| receipts.digest(it)).sum()
        };
        let confirmed = |plan: &Plan, block: Block| {
            let counterparts = overlapping(committed, block);
            match counterparts[..] {
                [whole] if grid.region(whole) != grid.region(block) => {
                    let adds_up = sum(&overlapping(plan, whole))? == receipts.digest(whole)?;
                    receipts.digest(block).filter(|_| adds_up)
                }
                _ => sum(&counterparts),
            }
        };
        let others = receipts.earlier_plans.iter().filter(|it| !it.blocks().eq(committed.blocks()));
        let tiling = |plan: &Arc<Plan>| Tiling {
            plan: plan.clone(),
            digests: plan.blocks().map(|block| confirmed(plan, block)).collect(),
        };
        others.map(tiling).collect()
    }

    /// The sum of the digests of the blocks that the next step of `block` reads.
    fn read_by(&self, view: &RunView, block: Block) -> Option<Digest> {
        let parts = parts_read(&view.sim().definition, &self.plan, block);
        parts.chunk_by(|a, b| a.0 == b.0).map(|of_block| self.digests[of_block[0].0 as usize]).sum()
    }
}

impl Base {
    /// The decision to compute the open iterations again, unless all `inputs` are this commit's, as
    /// its own plan or an `earlier` one divides it.
    pub fn check(
        &self,
        view: &RunView,
        earlier: &[Tiling],
        mut inputs: impl Iterator<Item = (Block, Digest)>,
    ) -> Option<Decision> {
        let (plan, digests) = self.digests(view)?;
        let admission = view.coordinator.admission.borrow();
        let halo_map = admission.halo_map(view.id).filter(|it| it.is_for(&plan));
        let sum = |parts: &[Part]| {
            let blocks = parts.chunk_by(|a, b| a.0 == b.0);
            blocks.map(|of_block| digests[of_block[0].0 as usize]).sum::<Digest>()
        };
        let committed = |block| match halo_map.and_then(|it| it.of(block)) {
            Some(parts) => sum(parts),
            None => sum(&parts_read(&view.sim().definition, &plan, block)),
        };
        let (block, _) = inputs.find(|&(block, read)| {
            read != committed(block)
                && earlier.iter().all(|it| it.read_by(view, block) != Some(read))
        })?;
        tracing::warn!(
            sim = view.sim().name,
            ?block,
            "a step read other blocks than were committed, so the open iterations are computed again"
        );
        Some(Decision::Abandon(view.id))
    }

    /// `None` if the commit lists no digests, since its blocks have had no other results.
    fn digests(&self, view: &RunView) -> Option<(Arc<Plan>, Vec<Digest>)> {
        match self {
            Base::Proposed(plan, all) => (!all.is_empty()).then(|| (plan.clone(), all.clone())),
            Base::Logged => {
                let state = view.sim().state(view.run.done);
                let plan = view.ledger.checkpoints.get(&state)?.plan();
                let digests = plan.blocks().map(|it| view.ledger.digest_of(state.block(it)));
                Some((plan.clone(), digests.collect::<Option<_>>()?))
            }
        }
    }
}
