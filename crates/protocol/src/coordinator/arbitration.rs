//! Decides what follows when two nodes have computed different cells for one block.
//!
//! If the block has a twin, or the model has failed on only one of the two, a third machine computes
//! the block, and the one that it agrees with is right. Otherwise, or if there is no third machine, the simulation stops.

use stratus_grid::Block;

use super::receipts::{Difference, Mismatch, Receipts};
use super::view::RunView;
use crate::ledger::{Decision, Dispute, Member, Placement, Summary};
use crate::{Iteration, Ledger, NodeId};

/// Returns whether `iteration`, the next to commit, is free of doubt. If not, it adds any decision
/// that is due.
pub(super) fn review(
    view: &RunView,
    (iteration, placement): (Iteration, &Placement),
    receipts: &Receipts,
    decisions: &mut Vec<Decision>,
) -> bool {
    if let Some(dispute) = view.sim().dispute.as_ref().filter(|it| it.iteration == iteration) {
        decisions.extend(judge(view, dispute, receipts));
    } else if let Some(mismatch) = receipts.mismatch.clone() {
        // A commit that is computed again has its digest to be compared with.
        let is_new = view.sim().committed < Some(iteration);
        let has_twin = placement.plan.at(mismatch.block).is_some_and(|it| it.has_twin)
            || view.sim().definition.verifies_all;
        let has_failure = mismatch.results.iter().any(|it| it.1 == Summary::FAILURE);
        decisions.push(match is_new && (has_twin || has_failure) {
            true => appoint(view, iteration, mismatch),
            false => stop(view, iteration, &mismatch),
        });
    } else {
        return true;
    }
    false
}

fn judge(view: &RunView, dispute: &Dispute, receipts: &Receipts) -> Option<Decision> {
    let &Dispute { iteration, block, ref results, arbiter } = dispute;
    let mismatch = Mismatch { block, results: results.clone() };
    let Some(third) = &receipts.third_result else {
        let is_better = |it: &Member| it.health < view.ledger.member(arbiter).health;
        let must_change = best_arbiter(view.ledger, &mismatch).is_none_or(is_better);
        return must_change.then(|| appoint(view, iteration, mismatch));
    };
    let Some(right) = results.iter().position(|(_, summary)| summary == third) else {
        return Some(stop(view, iteration, &mismatch));
    };
    Some(overrule(view, results[1 - right].0))
}

/// What follows from a sample that two machines have computed differently, unless the run has stopped.
pub(super) fn settle(
    view: &RunView,
    Difference { block, parties, faulty }: Difference,
) -> Option<Decision> {
    let undecided = || Decision::Mismatch(view.id, describe(view.ledger, block, parties));
    (!view.run.open.is_empty()).then(|| faulty.map_or_else(undecided, |it| overrule(view, it)))
}

fn overrule(view: &RunView, faulty: NodeId) -> Decision {
    tracing::error!(
        sim = view.sim().name,
        committed = view.run.done,
        node = faulty.0,
        machine = view.ledger.member(faulty).machine,
        "a machine computed wrong cells, and gets no more work; test its processor and memory"
    );
    Decision::Overrule(view.id, faulty)
}

fn appoint(view: &RunView, iteration: Iteration, mismatch: Mismatch) -> Decision {
    let Some(arbiter) = best_arbiter(view.ledger, &mismatch) else {
        return stop(view, iteration, &mismatch);
    };
    let (sim, message) =
        (&view.sim().name, describe(view.ledger, mismatch.block, mismatch.parties()));
    tracing::warn!(
        sim,
        iteration,
        reason = message,
        arbiter = arbiter.machine,
        "a third machine decides"
    );
    let (Mismatch { block, results }, arbiter) = (mismatch, arbiter.id);
    Decision::Dispute(view.id, Box::new(Dispute { iteration, block, results, arbiter }))
}

/// The healthiest node on a third machine.
fn best_arbiter<'a>(ledger: &'a Ledger, mismatch: &Mismatch) -> Option<&'a Member> {
    let parties = mismatch.parties();
    let sound = ledger.members.holders().filter(|it| it.is_alive() && !it.is_faulty);
    sound.filter(|it| !ledger.shares_machine(it.id, &parties)).min_by_key(|it| it.health)
}

fn stop(view: &RunView, iteration: Iteration, mismatch: &Mismatch) -> Decision {
    let message = describe(view.ledger, mismatch.block, mismatch.parties());
    tracing::error!(sim = view.sim().name, iteration, reason = message, "simulation failed");
    Decision::Mismatch(view.id, message)
}

fn describe(ledger: &Ledger, block: Block, parties: [NodeId; 2]) -> String {
    let [one, other] = parties.map(|node| format!("{node} on {}", ledger.member(node).machine));
    format!(
        "{one} and {other} computed different cells for {block:?}; a machine's processor or \
         memory is faulty"
    )
}
