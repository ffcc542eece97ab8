//! Checks that a new iteration was computed from the blocks of the commit before it.
//!
//! A block is served as a halo before it is committed. If its node is then left out, another node
//! computes the block that is committed, and the first one's receipt may never arrive. So each result
//! comes with the digests of the blocks that its step read.

use std::sync::Arc;

use stratus_grid::{Block, Digest};
use stratus_planner::Plan;

use super::halo_map::{Part, parts_read};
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

impl Base {
    /// The decision to compute the open iterations again, unless all `inputs` are this commit's.
    pub fn check(
        &self,
        view: &RunView,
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
        let (block, _) = inputs.find(|&(block, read)| read != committed(block))?;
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
