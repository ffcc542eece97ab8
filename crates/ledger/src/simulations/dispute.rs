//! Disputes: a runner and its twin have computed different cells, and a third machine decides.
//!
//! Wrong cells reach other blocks as halos before the receipts are compared, and both holders of
//! such a block then agree on a wrong result. So a verdict abandons every uncommitted block of the
//! simulation, on every disk, and the run begins again from its last commit.

use serde::{Deserialize, Serialize};
use stratus_grid::{Block, Digest};
use stratus_planner::NodeId;

use crate::{Format, Iteration, Ledger, Run, RunId, SimId, Summary};

/// A disagreement about the iteration after a simulation's newest commit, which cannot be committed
/// until there is a verdict.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dispute {
    /// The iteration.
    pub iteration: Iteration,
    /// The block.
    pub block: Block,
    /// The two nodes, and what each computed.
    pub results: [(NodeId, Summary); 2],
    /// The node that computes the block a third time.
    pub arbiter: NodeId,
}

impl Summary {
    /// Stands for a failure of the model, wherever two machines' results are compared.
    pub const FAILURE: Summary = Summary { digest: Digest(!0), statistics: Vec::new() };
}

impl Ledger {
    pub(crate) fn set_dispute(&mut self, run: RunId, dispute: Option<Box<Dispute>>) {
        let sim = self.simulations.get_mut(&self.runs[&run].sim);
        sim.expect("a run has a simulation").dispute = dispute;
    }

    pub(crate) fn abandon_open_iterations(&mut self, run: RunId) {
        match self.format() >= Format::V12 {
            true => self.take_back(self.runs[&run].sim),
            false => self.close_abandoned(run),
        }
    }

    /// Ends the dispute of `run` against the node `faulty`. Its blocks count in no other run either.
    pub(crate) fn overrule(&mut self, run: RunId, faulty: NodeId) {
        if self.format() < Format::V11 {
            self.abandon_open_iterations(run);
            return self.mark_faulty(faulty);
        }
        let shown_by = self.runs[&run].sim;
        self.abandon_work_of(faulty, Some(run));
        self.convict(faulty, shown_by);
    }

    /// Abandons the new iterations in which a node has a part, and those of the run `also`.
    fn abandon_work_of(&mut self, faulty: NodeId, also: Option<RunId>) {
        let has_part = |it: &Run| {
            self.simulations[&it.sim].committed == Some(it.done)
                && it.open.iter().any(|open| open.plan.nodes().any(|node| node == faulty))
        };
        let runs = self.runs.iter().filter(|&(&id, it)| Some(id) == also || has_part(it));
        for id in Vec::from_iter(runs.map(|(&id, _)| id)) {
            self.abandon_open_iterations(id);
        }
    }

    /// Lets no work of a node count, since it has computed wrongly in the simulation `shown_by`.
    pub(crate) fn convict(&mut self, faulty: NodeId, shown_by: SimId) {
        self.abandon_work_of(faulty, None);
        match self.format() >= Format::V12 {
            true => self.doubt_work_of(faulty),
            false => self.doubt_unchecked_work_of(faulty, shown_by),
        }
        if !self.member(faulty).is_faulty {
            self.mark_faulty(faulty);
        }
    }

    /// Gives a node no work, until an administrator clears it.
    pub(crate) fn mark_faulty(&mut self, faulty: NodeId) {
        self.times_overruled += 1;
        if let Some(member) = self.members.remembered_mut(faulty) {
            member.is_faulty = true;
            member.times_overruled += 1;
            self.skip_in_open_iterations(faulty);
            self.members_changed_at = self.index;
        }
    }
}
