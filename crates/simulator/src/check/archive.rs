//! Checks that nothing expires before a manifest holds it.

use std::collections::{BTreeMap, BTreeSet};

use stratus_protocol::ledger::{Simulation, Stretch};
use stratus_protocol::{Iteration, SimId};

use super::{Batches, Promise, last_iteration};

/// What the manifests of each simulation hold.
#[derive(Clone, Default)]
pub(crate) struct Archive(BTreeMap<SimId, Archived>);

#[derive(Clone, Default)]
struct Archived {
    commits: BTreeSet<Iteration>,
    states: BTreeSet<Iteration>,
    /// The batches whose values could still be read when their manifest was written.
    sequences: BTreeSet<u64>,
}

impl Archive {
    pub fn note_manifest(&mut self, sim: &Simulation, stretch: &Stretch) {
        let archived = self.0.entry(sim.id).or_default();
        archived.commits.extend(stretch.commits.clone());
        archived.states.extend(sim.states_of(stretch));
        let observed =
            sim.parcels_with(&stretch.sequences).flat_map(|it| it.sequences.iter().flatten());
        let kept =
            observed.chain(sim.acknowledged_assignments().map(|((_, sequence), _)| sequence));
        archived.sequences.extend(kept.filter(|it| stretch.sequences.contains(it)));
    }

    /// Requires that every expired commit since the archive began could be recomputed from it.
    /// Returns whether there is such a commit.
    pub fn check(&self, sim: &Simulation, batches: &Batches, state_every: Iteration) -> bool {
        let start = sim.watermark.as_ref().expect("every simulation is archived").lineage.start;
        let (oldest, name, nothing) = (sim.oldest(), &sim.name, Archived::default());
        let archived = self.0.get(&sim.id).unwrap_or(&nothing);
        for k in start..oldest {
            let needs_state = k == start || k % state_every == 0;
            let is_safe =
                archived.commits.contains(&k) && (!needs_state || archived.states.contains(&k));
            Promise::Durable.require(is_safe, format_args!("{k} of {name} expired unarchived"));
        }
        for (id, ack) in batches.iter().filter(|_| start < oldest) {
            let is_needed = ack.first_iteration <= oldest
                && last_iteration(&sim.definition, ack) > start
                && sim.succession.set_aside.0.get(&ack.sequence).is_none_or(|&it| it > start);
            let is_safe = !is_needed || archived.sequences.contains(&ack.sequence);
            Promise::Durable.require(is_safe, format_args!("{id} of {name} expired unarchived"));
        }
        start < oldest
    }
}
