//! How entries took iterations back before format 12.

use crate::{Format, Iteration, Ledger, RunId, SimId};

/// A cancel of format 11 lets more iterations than this start anew, unless input waits for them.
const MAX_STARTED_AFTER_CANCEL: Iteration = 6;

impl Ledger {
    /// Gives up the iterations after `until`, which a cancel has just lowered.
    pub(crate) fn close_cancelled(&mut self, id: SimId) {
        let Some(sim) = self.simulations.get_mut(&id) else { return };
        let until = sim.until;
        if sim.started > until + MAX_STARTED_AFTER_CANCEL
            && sim.failure.is_none()
            && !(until + 1..=sim.started + 1).any(|it| sim.has_input(it))
            && self.format >= Format::V11
        {
            sim.started = until;
            self.abandon_blocks(id, until + 1);
        }
        let ahead = self.runs_of(id).filter(|(_, run)| run.opened() > until);
        self.restart_runs(ahead.map(|(run, _)| run).collect());
    }

    /// Starts the failed iteration anew, and leaves the input for later ones where it is.
    pub(crate) fn close_set_aside(&mut self, id: SimId, failed: Iteration) {
        self.simulations.get_mut(&id).into_iter().for_each(|sim| sim.started = failed - 1);
        self.abandon_blocks(id, failed);
    }

    /// Closes the iteration `failed` and all later ones, in the same runs.
    pub(crate) fn close_failed(&mut self, id: SimId, failed: Iteration) {
        self.runs
            .update(id, |run| run.open.truncate((failed - 1).saturating_sub(run.done) as usize));
    }

    /// Abandons a run's blocks, and restarts it.
    pub(crate) fn close_abandoned(&mut self, run: RunId) {
        self.set_dispute(run, None);
        self.abandon_blocks(self.runs[&run].sim, self.runs[&run].done + 1);
        self.restart_runs(vec![run]);
    }

    /// Sets each simulation up for input that moves, and takes back what stopped runs had started.
    pub(super) fn keep_older_inputs_first(&mut self) {
        let ahead = self.simulations.values().filter(|sim| sim.committed < Some(sim.started));
        for id in Vec::from_iter(ahead.map(|sim| sim.id)) {
            self.simulations.get_mut(&id).into_iter().for_each(|it| it.keep_older_input_first());
            if self.simulations[&id].has_stopped() {
                // This is a part of the next entry, since nodes may have stored blocks at the last.
                self.index.0 += 1;
                self.take_back(id);
                self.index.0 -= 1;
            }
        }
    }
}
