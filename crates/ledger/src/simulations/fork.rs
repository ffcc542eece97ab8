//! Forks: new simulations that continue from a commit of another.

use serde::{Deserialize, Serialize};

use super::fork_batches::Origin;
use super::fork_fields::check_kept_fields;
use super::simulation::taken;
use crate::data::lease::Hold;
use crate::{
    Ack, Applied, Call, Checkpoint, CommandResult, Definition, Error, Format, Iteration, Ledger,
    NewFile, Resource, SimId, Simulation, StateId,
};

/// A request for a new simulation that continues from a commit of another, with the batches that
/// were live at that commit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fork {
    /// The simulation to continue from.
    pub parent: SimId,
    /// The parent's commit to continue from, or [`Fork::NEWEST`].
    pub iteration: Iteration,
    /// The new simulation's name.
    pub name: String,
    /// The ids of batches to leave out.
    pub without: Vec<String>,
    /// Whether the fork also takes the batches that the parent has for later iterations, as of now.
    pub later_batches: bool,
    /// The fork's definition. Its grid must be the parent's.
    pub definition: Definition,
}

impl Fork {
    /// Stands for the parent's newest commit when its call is first logged. A commit that was chosen
    /// earlier might have expired by then.
    pub const NEWEST: Iteration = Iteration::MAX;
}

impl Ledger {
    /// Creates a fork. `without` has the acknowledgments of the batches in `fork.without`. A fork
    /// with no `module` has its parent's model.
    pub(crate) fn apply_fork(
        &mut self,
        mut fork: Fork,
        without: &[Ack],
        module: Option<&NewFile>,
        call: Option<Call>,
    ) -> CommandResult {
        let names_commit = fork.iteration != Fork::NEWEST && self.format() >= Format::V10;
        self.choose_commit(&mut fork, call);
        let pending = self.take_pending_forks(&fork, call);
        let outcome = self.fork(fork, names_commit, without, module, call);
        pending.into_iter().for_each(|commit| self.end_unwanted_forking(commit));
        outcome
    }

    fn fork(
        &mut self,
        mut fork: Fork,
        names_commit: bool,
        without: &[Ack],
        module: Option<&NewFile>,
        call: Option<Call>,
    ) -> CommandResult {
        let parent = self.simulation(fork.parent)?;
        let (base, from) = (parent.state(fork.iteration), fork.iteration);
        // A restore keeps only public ids. Earlier formats recorded the parent's id in the ledger.
        let old_origin = Origin::of(parent.original(), &fork, without);
        let named = self.newest_of(parent.original()).ok().filter(|_| self.format() >= Format::V10);
        let origin = named.map_or(old_origin, |it| Origin::of(it.public_id(), &fork, without));
        if let Some(existing) = self.named(&fork.name) {
            // These are inherited and not chosen, and may have changed since the first request.
            let (made, mut asked) = (&existing.definition, fork.definition);
            if self.format() >= Format::V7 {
                (asked.retention, asked.priority) = (made.retention, made.priority);
            }
            if self.format() >= Format::V9 {
                asked.readers.clone_from(&made.readers);
            }
            let first = named.map_or(existing.base.iteration, |_| existing.first_commit);
            let options = existing.origin.map(|it| it.naming_commit(false));
            let is_alike = [Some(origin), Some(old_origin)].contains(&options);
            return match first == from && is_alike {
                true => existing.resume(&asked),
                false => Err(taken(&fork.name, "starting point or choice of batches")),
            };
        }
        let (old, new) = (&parent.definition, &fork.definition);
        let is_same_model = old.has_model_of(new);
        if module.is_none() && !is_same_model {
            return Err(Error::Invalid(
                "a fork with another model needs that model's module".into(),
            ));
        }
        self.check_fork(parent, &fork)?;
        if self.format() >= Format::V10 {
            // Readers may have been removed while the request waited.
            let Simulation { name, definition, .. } = self.newest_of(parent.original())?;
            let user = &fork.definition.owner;
            if !definition.is_readable_by(user) {
                return Err(Error::Forbidden(format!("{user} may not read {name:?} any more")));
            }
            fork.definition.readers.retain(|it| definition.is_readable_by(it));
        }
        // A fork cannot recompute its first commit, so that commit needs all its copies first.
        let is_copied = self.has_copies(base, self.copies_wanted());
        if !is_copied && self.format() < Format::V7 {
            return self.copy_for_fork(fork.parent, from, None, call);
        }
        let id = SimId(self.last_sim.0 + 1);
        let takes_every_batch = fork.later_batches && fork.without.is_empty();
        let module_file = module.map_or(parent.module_file, |file| file.id);
        let shares_blocks = parent.definition.model.state == fork.definition.model.state;
        let own_base = if shares_blocks { base } else { StateId { sim: id, iteration: from } };
        let mut child = Simulation::new(id, fork.name, fork.definition, module_file, own_base);
        (child.committed, child.blocks) = (shares_blocks.then_some(from), parent.blocks);
        child.origin = Some(origin.naming_commit(names_commit));
        child.birth = self.birth();
        child.note_loaded_commit(self.format());
        match self.format() >= Format::V12 {
            true => child.inherit_doubt(self.newest_of(parent.original())?, takes_every_batch),
            false => child.verification = parent.verification.through(from),
        }
        let own_file = |inherited| module.map_or(inherited, NewFile::disk_bytes);
        child.module_file_bytes = parent.module_file_bytes.map(own_file);
        if is_same_model {
            child.large_sums = parent.large_sums.at(from);
        }
        let mut first_commit = parent.history[&from].clone();
        first_commit.summary.statistics.clear();
        child.history.insert(from, first_commit);
        child.inherit_statistics(parent);
        child.inherit_probes(match self.format() >= Format::V10 {
            true => self.newest_of(parent.original())?,
            false => self.simulation(parent.original())?,
        });
        if !shares_blocks {
            child.move_probes(parent)?;
        }
        let takes_all = fork.later_batches && self.format() >= Format::V10;
        let completed = if takes_all { self.with_later_batches(parent) } else { None };
        let parent = completed.as_ref().unwrap_or(parent);
        child.inherit(parent, without, fork.later_batches)?;
        if self.format() >= Format::V10 {
            child.check_inherited_kinds(parent)?;
            child.check_inherited_layouts(parent)?;
        }
        match self.format() >= Format::V10 {
            true => child.inherit_marks(parent, fork.later_batches),
            false => child.succession.set_aside = parent.succession.set_aside.clone(),
        }
        child.recount();
        self.check_quota(&child.definition, child.holdings())?;
        self.check_memory_for_metadata(None, &child)?;
        if !is_copied {
            return self.copy_for_fork(fork.parent, from, Some(child), call);
        }
        self.check_step_memory(&child.definition, self.checkpoints[&base].plan())?;
        let initial = (!shares_blocks).then(|| self.prepare_loading(fork.parent, base, &child));
        let initial = initial.transpose()?;
        self.add_files(module.as_slice())?;
        self.last_sim = id;
        self.checkpoints.extend(initial.map(|it| (own_base, it)));
        self.simulations.insert(id, child);
        self.recount_leased_parcels();
        self.update_watermark(id);
        if shares_blocks {
            self.start_run(id, from, None);
        }
        Ok(Applied::Simulation(id))
    }

    /// The pieces of a fork that has [other fields](super::fork_fields). A lease keeps the commit
    /// `base` of its parent until they are being filled.
    fn prepare_loading(
        &mut self,
        parent: SimId,
        base: StateId,
        child: &Simulation,
    ) -> Result<Checkpoint, Error> {
        self.check_pool_beside_unloaded(child, child.holds(Resource::DiskBytes))?;
        let limited = Some(&child.definition).filter(|it| !self.is_exempt(it));
        self.take_lease(
            parent,
            Some(base.iteration),
            Hold::Read,
            limited.map(|it| it.owner.clone()),
        )?;
        Ok(Checkpoint::empty(self.place(self.checkpoints[&base].plan().clone(), 0), self.index))
    }

    /// Has a commit copied for `child`, whose owner is charged meanwhile.
    fn copy_for_fork(
        &mut self,
        parent: SimId,
        from: Iteration,
        child: Option<Simulation>,
        call: Option<Call>,
    ) -> CommandResult {
        let limited = child.as_ref().map(|it| &it.definition).filter(|it| !self.is_exempt(it));
        let is_exempt = child.is_some() && limited.is_none() && self.format() >= Format::V7;
        self.take_lease(parent, Some(from), Hold::Read, limited.map(|it| it.owner.clone()))?;
        let sim = self.simulation_mut(parent)?;
        sim.leases.entry(from).or_default().has_exempt_waiter |= is_exempt;
        sim.forking.insert(from);
        child.into_iter().for_each(|child| self.pending_forks.add(parent, child, call));
        Err(Error::Unavailable("the commit is being copied; try again".into()))
    }

    fn check_fork(&self, parent: &Simulation, fork: &Fork) -> Result<(), Error> {
        let (old, new) = (&*parent.definition, &fork.definition);
        self.check_retained(parent, fork.iteration)?;
        let has_other_fields = (&old.model.state, &old.model.observation)
            != (&new.model.state, &new.model.observation);
        if old.grid != new.grid
            || has_other_fields && self.format() < Format::V11
            || old.model.takes_outside && !new.model.takes_outside
            || old.model.kinds.iter().zip(&new.model.kinds).any(|(old, new)| old.name != new.name)
        {
            let message =
                "a fork's model must keep the order of the kinds, and keep `outside=True`";
            return Err(Error::Invalid(message.into()));
        }
        check_kept_fields(&old.model, &new.model)?;
        let oldest = match self.format() >= Format::V10 {
            true => self.oldest_kept(self.newest_of(parent.id)?).max(parent.oldest()),
            false => parent.oldest(),
        };
        if fork.later_batches && fork.iteration < oldest {
            return Err(Error::Expired(format!(
                "the batches that follow iteration {} of {:?} have expired; fork without them, \
                 and send them again",
                fork.iteration, parent.name
            )));
        }
        self.check_capacity(new)
    }
}
