//! Moves a tag to a later commit in one entry, so that no moment finds both commits without it.

use crate::{Error, Iteration, Ledger, SimId};

impl Ledger {
    /// Sets a tag or moves it forwards, and returns the commit that it then names. A tag never
    /// moves back, so a script that runs again leaves it where its first run did.
    pub(crate) fn move_tag(
        &mut self,
        id: SimId,
        tag: String,
        iteration: Iteration,
    ) -> Result<Iteration, Error> {
        let sim = self.simulation(id)?;
        let named = sim.tags.get(&tag).or(sim.earlier_tags.get(&tag));
        if let Some(&later) = named.filter(|&&it| it > iteration) {
            return Ok(later);
        }
        if named.is_none_or(|&it| it == iteration) {
            return self.tag(id, tag, iteration).map(|()| iteration);
        }
        // The new commit is judged as if the old tag were gone, so a move needs no spare quota.
        let holders = Vec::from_iter(sim.succession.predecessors.iter().copied().chain([id]));
        let remove = |&holder: &SimId| {
            let sim = self.simulations.get_mut(&holder).expect("it was just listed");
            let removed = (holder, sim.tags.remove(&tag), sim.earlier_tags.remove(&tag));
            sim.recount();
            removed
        };
        let removed = Vec::from_iter(holders.iter().map(remove));
        if let Err(refusal) = self.tag(id, tag.clone(), iteration) {
            for (holder, own, earlier) in removed {
                let sim = self.simulations.get_mut(&holder).expect("it was just listed");
                sim.tags.extend(own.map(|it| (tag.clone(), it)));
                sim.earlier_tags.extend(earlier.map(|it| (tag.clone(), it)));
                sim.recount();
            }
            return Err(refusal);
        }
        self.drop_unused_batches(id);
        Ok(iteration)
    }
}
