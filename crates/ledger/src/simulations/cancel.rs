//! Stops a simulation's run before it has finished, on request.

use crate::{
    ADMIN, Applied, CommandResult, Error, Format, Iteration, Ledger, Role, SimId, user_of,
};

/// A wide window starts 48 iterations at once. A batch that is sent after a cancel must not miss them
/// all. Up to this many keep what has been computed of them.
const MAX_STARTED_AFTER_CANCEL: Iteration = 6;

impl Ledger {
    /// Gives up the iterations after the newest commit. Those that had started keep their batches,
    /// unless they are many and no input has joined them. They then start anew.
    pub(crate) fn cancel(&mut self, id: SimId) -> Result<(), Error> {
        let sim = self.simulation_mut(id)?;
        if sim.restoring.is_some() {
            return Ok(());
        }
        sim.until = sim.committed.unwrap_or(sim.base.iteration);
        sim.stop_rule = None;
        sim.release_unwanted_records();
        let until = sim.until;
        if sim.started > until + MAX_STARTED_AFTER_CANCEL
            && sim.failure.is_none()
            && !(until + 1..=sim.started + 1).any(|it| sim.has_input(it))
            && self.format() >= Format::V11
        {
            self.simulation_mut(id)?.started = until;
            self.abandon_blocks(id, until + 1);
        }
        let ahead = self.runs_of(id).filter(|(_, run)| run.opened() > until);
        self.restart_runs(ahead.map(|(run, _)| run).collect());
        Ok(())
    }

    /// Revokes a token. If that leaves its user without write access, also cancels the user's runs,
    /// except those that an administrator gave a priority above 0.
    pub(crate) fn revoke_and_cancel(&mut self, token: &str) -> CommandResult {
        let user = user_of(token);
        let could_write = self.may_write(user);
        self.revoke(token)?;
        if could_write && !self.may_write(user) {
            let owned = self.simulations.values().filter(|sim| sim.definition.owner == user);
            let ordinary = owned.filter(|sim| sim.definition.priority <= 0);
            for sim in Vec::from_iter(ordinary.map(|sim| sim.id)) {
                self.cancel(sim)?;
            }
        }
        Ok(Applied::Done)
    }

    fn may_write(&self, user: &str) -> bool {
        let mut tokens = self.tokens.iter().filter(|(name, _)| user_of(name) == user);
        user == ADMIN || tokens.any(|(_, it)| it.role >= Role::Write)
    }
}
