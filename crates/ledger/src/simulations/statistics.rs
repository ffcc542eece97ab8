//! The statistics that a model reads from the commit before.
//!
//! They make an iteration depend on that commit, so such a simulation opens one new iteration at a
//! time. The commit's entry also opens and starts the next iteration, and carries the statistics to
//! every node. Recomputation reads them from the history, and never waits.

use crate::{Iteration, Simulation};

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

    /// The last iteration that may be open while `committed` is the newest commit.
    pub fn last_to_open(&self, committed: Iteration) -> Iteration {
        let is_sequential = self.definition.model.reads_statistics || self.stop_rule.is_some();
        match () {
            () if self.is_sealing_behind() => committed,
            () if is_sequential => committed + 1,
            () => Iteration::MAX,
        }
    }
}
