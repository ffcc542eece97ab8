//! Whether a commit can be read, tagged or forked, and the error if it cannot.

use crate::{
    ANCHOR_INTERVAL, Checkpoint, Error, Format, Iteration, Ledger, NodeHealth, Simulation,
};

impl Simulation {
    fn is_blocked(&self, iteration: Iteration) -> bool {
        self.failure.as_ref().is_some_and(|it| it.iteration <= iteration)
            || self.check_replayable(iteration).is_err()
    }

    pub(crate) fn expired(&self, iteration: Iteration) -> Error {
        Error::Expired(format!(
            "iteration {iteration} of {:?} has expired; the oldest kept is {}. \
             To keep a commit, tag it, or choose a longer retention",
            self.name,
            self.oldest_due()
        ))
    }
}

fn is_held(kept: &Checkpoint) -> bool {
    kept.all_holders().all(|holders| !holders.is_empty())
}

impl Ledger {
    /// Whether a commit could be computed again. One after the iteration that failed cannot, and
    /// neither can an expired one whose span is lost.
    pub fn can_recompute(&self, sim: &Simulation, iteration: Iteration) -> bool {
        let source = || self.checkpoints.get(&sim.state(sim.leased_spans.start_of(iteration)?));
        !sim.is_blocked(iteration) && (!sim.has_expired(iteration) || source().is_some_and(is_held))
    }

    /// An error unless `iteration` is committed and is on disk or can be recomputed.
    pub fn check_kept(&self, sim: &Simulation, iteration: Iteration) -> Result<(), Error> {
        sim.check_restored()?;
        let name = &sim.name;
        let Some(newest) = sim.committed else {
            return Err(Error::NotFound(format!(
                "the initial state of {name:?} is not all loaded"
            )));
        };
        if iteration > newest {
            sim.check_not_superseded()?;
            return Err(Error::NotFound(format!(
                "iteration {iteration} of {name:?} is not committed; the newest is {newest}"
            )));
        }
        // A commit that cannot be recomputed is readable only while every block has a holder.
        let is_whole = |kept: &Checkpoint| self.can_recompute(sim, iteration) || is_held(kept);
        let is_known = iteration >= sim.base.iteration && sim.history.contains_key(&iteration);
        let kept = self.checkpoints.get(&sim.state(iteration)).filter(|_| is_known);
        // A record that a start could not read looks lost, and may be found while the lease lasts.
        let may_return = || {
            self.members.holders().any(|member| member.health == NodeHealth::Down)
                || (self.full_disks() > 0 || sim.leases.contains_key(&iteration))
                    && self.format() >= Format::V7
        };
        let is_evicted = is_known && sim.leases.get(&iteration).is_some_and(|it| it.is_evicted);
        if kept.is_some_and(is_whole) || is_evicted && self.can_recompute(sim, iteration) {
            Ok(())
        } else if (kept.is_some() || is_evicted) && sim.has_expired(iteration) && may_return() {
            Err(Error::Unavailable(format!(
                "iteration {iteration} of {name:?} is past its retention, and only a node that is \
                 down or cannot read its disk may still have a part of it; try again"
            )))
        } else if sim.has_expired(iteration) || kept.is_none() && iteration < sim.oldest() {
            Err(self.only_archived(sim, iteration).unwrap_or_else(|| sim.expired(iteration)))
        } else if sim.is_blocked(iteration) {
            sim.check_replayable(iteration).and(sim.check_running())
        } else {
            Ok(())
        }
    }

    /// An error unless `iteration` can be tagged or forked. An expired commit that only a lease
    /// keeps cannot, because the batches that are live after it may be gone.
    pub(crate) fn check_retained(
        &self,
        sim: &Simulation,
        iteration: Iteration,
    ) -> Result<(), Error> {
        self.check_kept(sim, iteration)?;
        // A commit keeps expired anchors while it waits for its copies, and so would the next.
        let is_hoarding = self.format() >= Format::V7
            && iteration < sim.oldest_due().saturating_sub(ANCHOR_INTERVAL)
            && !(sim.is_pinned(iteration) || sim.forking.contains(&iteration))
            && self.has_too_many_expired_anchors();
        if sim.has_expired(iteration) || is_hoarding { Err(sim.expired(iteration)) } else { Ok(()) }
    }
}
