//! The table of runs, which is indexed by simulation.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::{Run, RunId, SimId};

/// The runs, by id. Every loaded simulation has a run, even while it is idle, so work that is done
/// for each entry must use [`Ledger::active_runs`](crate::Ledger::active_runs).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Runs {
    by_id: BTreeMap<RunId, Run>,
    by_sim: BTreeSet<(SimId, RunId)>,
    /// The simulations whose runs the entry being applied has changed. Empty between entries.
    touched: BTreeSet<SimId>,
}

impl Runs {
    pub(crate) fn ids_of(&self, sim: SimId) -> impl Iterator<Item = RunId> + Clone {
        self.by_sim.range((sim, RunId(0))..=(sim, RunId(u64::MAX))).map(|&(_, id)| id)
    }

    pub(crate) fn get_mut(&mut self, id: &RunId) -> Option<&mut Run> {
        let run = self.by_id.get_mut(id)?;
        self.touched.insert(run.sim);
        Some(run)
    }

    pub(crate) fn insert(&mut self, id: RunId, run: Run) {
        self.touched.insert(run.sim);
        self.by_sim.insert((run.sim, id));
        self.by_id.insert(id, run);
    }

    pub(crate) fn remove(&mut self, id: &RunId) -> Option<Run> {
        let run = self.by_id.remove(id)?;
        self.touched.insert(run.sim);
        self.by_sim.remove(&(run.sim, *id));
        Some(run)
    }

    /// Changes each run of a simulation.
    pub(crate) fn update(&mut self, sim: SimId, mut change: impl FnMut(&mut Run)) {
        for id in self.ids_of(sim).collect::<Vec<_>>() {
            self.get_mut(&id).into_iter().for_each(&mut change);
        }
    }

    /// Removes the runs of a simulation for which `is_over` is true.
    pub(crate) fn remove_if(&mut self, sim: SimId, is_over: impl Fn(&Run) -> bool) {
        let over: Vec<_> = self.ids_of(sim).filter(|id| is_over(&self.by_id[id])).collect();
        over.iter().for_each(|id| drop(self.remove(id)));
    }

    pub(crate) fn touched(&self) -> &BTreeSet<SimId> {
        &self.touched
    }

    pub(crate) fn mark_settled(&mut self) {
        self.touched.clear();
    }
}

impl Deref for Runs {
    type Target = BTreeMap<RunId, Run>;

    fn deref(&self) -> &Self::Target {
        &self.by_id
    }
}
