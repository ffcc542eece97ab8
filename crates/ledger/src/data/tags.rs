//! Tags, which keep a commit past its retention. A tag moves in one entry, so that no moment finds
//! both commits without it.

use crate::{Error, Format, Iteration, Ledger, SimId, Simulation};

/// Tags of commits that only the archive has take no disk, so no quota bounds them.
const MAX_EARLIER_TAGS: usize = 10_000;

fn tag_is_taken(tag: &str, tagged: Iteration, format: Format) -> Error {
    let moving = if format >= Format::V11 { "to move it, give `move=True`, or " } else { "" };
    Error::Conflict(format!("the tag {tag:?} names iteration {tagged}; {moving}untag it first"))
}

impl Ledger {
    /// Whether a commit has a tag, and only the archive keeps it for that tag. A restored commit may
    /// be retained here too, but nothing gives it a tag's copies.
    pub fn is_tagged_in_archive(&self, id: SimId, iteration: Iteration) -> bool {
        let sim = self.simulations.get(&id).filter(|sim| !sim.is_pinned(iteration));
        sim.is_some_and(|sim| sim.earlier_tags.values().any(|&k| k == iteration))
            && self.predecessor_with(id, iteration).is_none()
    }

    pub(crate) fn tag(
        &mut self,
        id: SimId,
        tag: String,
        iteration: Iteration,
    ) -> Result<(), Error> {
        let (sim, format) = (self.simulation(id)?, self.format());
        match sim.earlier_tags.get(&tag) {
            Some(&tagged) if tagged == iteration => return Ok(()),
            Some(&tagged) => return Err(tag_is_taken(&tag, tagged, format)),
            None => {}
        }
        let holder = self.predecessor_with(id, iteration).map(|it| it.id);
        let is_archived = self.format() >= Format::V10
            && iteration < sim.oldest()
            && self.next_only_archived(sim, iteration) == Some(iteration);
        if (holder.is_some() || is_archived) && !sim.tags.contains_key(&tag) {
            self.check_archive_keeps(sim, iteration)?;
            if let Some(holder) = holder {
                self.tag(holder, tag.clone(), iteration)?;
                self.recount(holder);
            } else if sim.earlier_tags.len() >= MAX_EARLIER_TAGS {
                let message = format!("{MAX_EARLIER_TAGS} tags name archived commits; untag one");
                return Err(Error::Conflict(message));
            }
            let sim = self.simulation_mut(id)?;
            sim.earlier_tags.insert(tag, iteration);
            sim.note_change();
            return Ok(());
        }
        self.check_retained(sim, iteration)?;
        if !sim.tags.contains_key(&tag) {
            self.check_quota(&sim.definition, sim.checkpoint_usage(1))?;
        }
        if !sim.is_pinned(iteration) {
            self.check_space(sim.commit_bytes())?;
        }
        let sim = self.simulation_mut(id)?;
        sim.note_change();
        match *sim.tags.entry(tag.clone()).or_insert(iteration) {
            tagged if tagged == iteration => Ok(()),
            tagged => Err(tag_is_taken(&tag, tagged, format)),
        }
    }

    pub(crate) fn untag(&mut self, id: SimId, tag: &str) -> Result<(), Error> {
        let sim = self.simulation_mut(id)?;
        let remove = |sim: &mut Simulation| {
            sim.tags.remove(tag);
            sim.earlier_tags.remove(tag);
        };
        remove(sim);
        sim.note_change();
        self.change_predecessors(id, remove);
        if self.format() >= Format::V7 {
            self.drop_unused_batches(id);
        }
        Ok(())
    }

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
