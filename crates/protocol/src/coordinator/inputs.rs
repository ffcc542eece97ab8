//! Checks that a new iteration was computed from the blocks of the commit before it.
//!
//! A block is served as a halo before it is committed. If its node is then left out, another node
//! computes the block that is committed, and the first one's receipt may never arrive. So each result
//! comes with the digests of the blocks that its step read.

use std::sync::Arc;

use stratus_grid::{Block, Digest};
use stratus_planner::Plan;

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
        let (grid, reach) = (&view.sim().definition.grid, view.sim().definition.model.reach);
        let committed = |block: Block| {
            let halo = grid.surroundings(&grid.region(block), reach.halo());
            let parts =
                halo.iter().flat_map(|it| grid.overlaps(&plan.assignments, |a| a.block, it));
            let mut positions = Vec::from_iter(parts.map(|(position, _)| position));
            positions.sort_unstable();
            positions.dedup();
            positions.into_iter().map(|position| digests[position]).sum::<Digest>()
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
