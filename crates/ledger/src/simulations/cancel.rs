//! Stops a simulation's run before it has finished, on request.

use crate::{ADMIN, Applied, CommandResult, Error, Format, Ledger, Role, SimId, user_of};

impl Ledger {
    /// Ends the run at the newest commit.
    pub(crate) fn cancel(&mut self, id: SimId) -> Result<(), Error> {
        let sim = self.simulation_mut(id)?;
        if sim.restoring.is_some() {
            return Ok(());
        }
        sim.ruled_run.take_if(|_| sim.committed < Some(sim.until));
        sim.until = sim.committed.unwrap_or(sim.base.iteration);
        sim.stop_rule = None;
        sim.release_unwanted_records();
        match self.format() >= Format::V12 {
            true => self.take_back(id),
            false => self.close_cancelled(id),
        }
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
