//! Creates a simulation, and loads its initial state.

use std::sync::Arc;

use stratus_grid::{Digest, Region};
use stratus_planner::Plan;

use crate::{
    Applied, Checkpoint, CommandResult, Definition, Error, Format, Ledger, NewFile,
    NodeIncarnation, Resource, Restore, SimId, Simulation, StateId,
};

impl Ledger {
    /// While a simulation is loading: each piece of its initial state, and whether the piece is
    /// stored.
    pub fn pieces(&self, sim: &Simulation) -> Vec<(Region, bool)> {
        let Some(initial) = self.checkpoints.get(&sim.base).filter(|_| sim.committed.is_none())
        else {
            return Vec::new();
        };
        let regions =
            initial.plan().assignments.iter().map(|a| sim.definition.grid.region(a.block));
        // A piece that is reported as stored is not sent again, so it needs as many copies as a
        // batch.
        let wanted = self.copies_wanted();
        regions
            .zip(initial.all_holders().map(|holders| self.are_enough(&holders, wanted)))
            .collect()
    }

    /// Creates a simulation. Its initial state is loaded as the blocks of `plan`, so that each
    /// block is stored where it will be computed.
    pub(crate) fn create(
        &mut self,
        name: String,
        definition: Definition,
        module: &NewFile,
        plan: Plan,
        restore: Option<Restore>,
    ) -> CommandResult {
        if let Some(existing) = self.named(&name) {
            return existing.resume(&definition);
        }
        if !definition.grid.is_tiled_by(plan.blocks()) {
            return Err(Error::Invalid(
                "the plan of the initial state does not tile its grid".into(),
            ));
        }
        self.check_creation(&definition.owner, restore.as_ref()).and(self.check_durability())?;
        self.check_labels_to_create()?;
        let needs_quota = restore.as_ref().is_none_or(Restore::needs_quota);
        if needs_quota {
            self.check_quota_to_create(&name, &definition)?;
        }
        let is_copy = restore.as_ref().is_some_and(Restore::is_copy);
        self.check_capacity_as(&definition, is_copy)?;
        self.check_step_memory(&definition, &plan)?;
        let id = SimId(self.last_sim.0 + 1);
        let base = StateId { sim: id, iteration: restore.as_ref().map_or(0, |it| it.anchor.0) };
        let mut sim = Simulation::new(id, name, definition, module.id, base);
        if self.format() >= Format::V7 {
            (sim.blocks, sim.module_file_bytes) =
                (plan.assignments.len() as u64, Some(module.disk_bytes()));
        }
        (sim.birth, sim.gives_way) = (self.birth(), is_copy && self.format() >= Format::V11);
        sim.note_loaded_commit(self.format());
        restore.map(|restore| sim.begin_restore(restore, &self.verdicts)).transpose()?;
        sim.recount();
        if needs_quota {
            self.check_quota(&sim.definition, sim.holdings())?;
            self.check_memory_for_metadata(None, &sim)?;
            self.check_pool_beside_unloaded(&sim, sim.holds(Resource::DiskBytes))?;
        }
        self.add_files(&[module])?;
        self.last_sim = id;
        let initial = Checkpoint::empty(self.place(Arc::new(plan), 0), self.index);
        self.checkpoints.insert(base, initial);
        self.reserve_public_id(&mut sim);
        self.simulations.insert(id, sim);
        self.update_watermark(id);
        Ok(Applied::Simulation(id))
    }

    pub(crate) fn declare(&mut self, sim: SimId, piece: usize, digest: Digest) -> CommandResult {
        // Space is reserved only from the first piece on, and may have been taken since `create`.
        let loading = self.simulation(sim)?;
        if !loading.has_data() {
            self.check_pool_to_load(loading)?;
            self.check_capacity_as(&loading.definition, loading.gives_way)?;
        }
        let sim = self.simulation_mut(sim)?;
        if sim.committed.is_none() && *sim.declared.entry(piece).or_insert(digest) != digest {
            return Err(Error::Conflict(format!(
                "piece {piece} of the initial state of {:?} was first sent with other values; \
                 send the same values, or delete the simulation and start again",
                sim.name
            )));
        }
        Ok(Applied::Done)
    }

    pub(crate) fn load(
        &mut self,
        sim: SimId,
        piece: usize,
        acked_by: &[NodeIncarnation],
    ) -> CommandResult {
        let (base, holders) = (self.simulation(sim)?.base, self.live_replicas(acked_by));
        self.check_copies(&holders)?;
        // A late holder would be a fourth, and may have released its copy by now.
        if self.simulation(sim)?.committed.is_some() && self.format() >= Format::V7 {
            return Ok(Applied::Done);
        }
        self.simulations.touch(sim);
        if let Some(initial) = self.checkpoints.get_mut(&base)
            && let Some(block) = initial.plan().assignments.get(piece).map(|it| it.block)
        {
            holders.into_iter().for_each(|node| initial.add(block, node));
        }
        Ok(Applied::Done)
    }

    /// Whether a simulation is loading, and every piece of its initial state has been declared.
    pub(crate) fn is_all_declared(&self, sim: &Simulation) -> bool {
        sim.committed.is_none()
            && sim.restoring.as_ref().is_none_or(|it| it.is_loaded)
            && sim.declared.len() == self.checkpoints[&sim.base].plan().assignments.len()
    }

    /// Makes the first commit once every piece has all its copies, since it cannot be recomputed.
    pub(crate) fn finish_loading(&mut self, id: SimId) {
        let sim = &self.simulations[&id];
        if self.is_all_declared(sim) && self.has_copies(sim.base, self.copies_wanted()) {
            let sim = self.simulations.get_mut(&id).expect("the simulation was just found");
            sim.blocks = sim.declared.len() as u64;
            let digest = std::mem::take(&mut sim.declared).into_values().sum();
            let restored = sim.restoring.as_ref().map(|it| it.restore.anchor.1.clone());
            let first = sim.base.iteration;
            let mut record = restored.or_else(|| sim.history.remove(&first)).unwrap_or_default();
            record.summary.digest = digest;
            sim.history.insert(first, record);
            sim.committed = Some(first);
            self.start_run(id, first, None);
        }
    }
}
