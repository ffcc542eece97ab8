//! The statistics that a model reads from the commit before.
//!
//! They make an iteration depend on that commit, so such a simulation opens one new iteration at a
//! time. The commit's entry also opens and starts the next iteration, and carries the statistics to
//! every node. Recomputation reads them from the history, and never waits.

use crate::{Iteration, Ledger, Simulation};

impl Simulation {
    /// The statistics that the steps of `iteration` read. The iteration before it must be a kept
    /// commit, unless the model reads none.
    pub fn statistics_before(&self, iteration: Iteration) -> Vec<f64> {
        match self.definition.model.reads_statistics {
            true => self.statistics_at(iteration - 1),
            false => Vec::new(),
        }
    }

    /// The statistics of a kept commit, as the iteration after it would read them.
    pub fn statistics_at(&self, commit: Iteration) -> Vec<f64> {
        match commit == self.base.iteration {
            true => self.base_statistics.clone(),
            false => {
                self.definition.model.statistic_values(&self.history[&commit].summary.statistics)
            }
        }
    }

    /// Gives a new fork its parent's statistics, by name. Those that the parent lacks are zero.
    pub(crate) fn inherit_statistics(&mut self, parent: &Simulation) {
        let values = parent.statistics_at(self.base.iteration);
        let named = || parent.definition.model.statistics.iter().zip(&values);
        let inherited = self.definition.model.statistics.iter().map(|own| {
            named().find(|(it, _)| it.name == own.name).map_or(0.0, |(_, &value)| value)
        });
        self.base_statistics = inherited.collect();
    }
}

impl Ledger {
    /// Whether the run of `sim` has to wait until its readings are sealed.
    pub fn awaits_sealing(&self, sim: &Simulation) -> bool {
        sim.is_sealing_behind() && !self.has_room_for_unsealed(sim)
    }

    /// The last iteration of `sim` that may be open while `committed` is the newest commit.
    pub fn last_to_open(&self, sim: &Simulation, committed: Iteration) -> Iteration {
        let is_sequential = sim.definition.model.reads_statistics || sim.stop_rule.is_some();
        match () {
            () if self.awaits_sealing(sim) => committed,
            () if is_sequential => committed + 1,
            () => Iteration::MAX,
        }
    }
}
