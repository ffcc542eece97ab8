//! The verdicts that format 7 gave on sums whose values were too small for their quantum.
//!
//! A model could have a *gauge* of a sum: statistics with names such as `q:large`, after those that
//! the module emits. The ledger refused a commit whose gauges showed a lost sum. The log has such a
//! commit like any other, so a replay must reach the same verdict, in the same words.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stratus_kernel::{Fold, Model};

use crate::{Decision, Ledger, Simulation, Summary};

/// The totals of the large values, of the small values and of their rounding, and two counts.
const PARTS: usize = 5;
/// The words after those count *findings*, which say why values were small. The first two words
/// each have four counts of this many bits, above an older count of as many bits.
const FINDING_BITS: usize = 25;
const PARTS_OF_A_QUANTUM: f64 = (1_u128 << 81) as f64;

/// What a simulation remembered of its gauges.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LargeSums {
    /// The sums that have had a large value, each with the first iteration that had one.
    since: BTreeMap<String, u64>,
    /// For the others that are small because the state is, the greatest total of an iteration.
    peaks: BTreeMap<String, f64>,
}

/// What one gauge shows in one commit. Totals are in the sum's own unit.
struct Gauge<'a> {
    name: &'a str,
    quantum: f64,
    large: f64,
    small: f64,
    rounded: f64,
    large_count: f64,
    small_count: f64,
    findings: &'a [i128],
    /// The place of `findings` among the commit's statistics.
    place: Range<usize>,
}

fn gauges<'a>(model: &'a Model, words: &'a [i128]) -> impl Iterator<Item = Gauge<'a>> {
    model.statistics.iter().enumerate().filter_map(move |(first, statistic)| {
        let name = statistic.name.strip_suffix(":large")?;
        let field = model.transition.iter().find(|it| it.name == name)?;
        let Fold::Sum(quantum) = field.fold else { return None };
        let sums = model.statistics[first..].iter().map_while(|it| it.name.split_once(':'));
        let place = first + PARTS..first + sums.take_while(|(sum, _)| *sum == name).count();
        let total = |part| words.get(first + part).map_or(0.0, |&it: &i128| it as u128 as f64);
        Some(Gauge {
            name,
            quantum,
            large: total(0) * quantum,
            small: total(1) / PARTS_OF_A_QUANTUM * quantum,
            rounded: total(2) / PARTS_OF_A_QUANTUM * quantum,
            large_count: total(3),
            small_count: total(4),
            findings: words.get(place.clone()).unwrap_or_default(),
            place,
        })
    })
}

impl Gauge<'_> {
    /// Whether the strongest finding is one of `findings`, or one of `words` has an older count.
    fn shows(&self, findings: &[usize], words: [usize; 2]) -> bool {
        let word = |at: usize| self.findings.get(at).copied().unwrap_or(0);
        let strongest = (0..8).rfind(|it| word(it / 4) >> ((it % 4 + 1) * FINDING_BITS) > 0);
        strongest.is_some_and(|it| findings.contains(&it))
            || words.into_iter().any(|at| word(at) % (1 << FINDING_BITS) > 0)
    }

    /// Whether the values are a misfit that has converged, or the tail of a pulse.
    fn has_lasting_excuse(&self) -> bool {
        self.shows(&[0, 7], [0, 3])
    }

    /// Whether the values are small only while the state is.
    fn may_grow(&self) -> bool {
        self.shows(&[1, 3, 5], [1, 2])
    }

    fn is_noise_beside(&self, other: &Gauge<'_>) -> bool {
        (!self.place.is_empty() || other.place.is_empty())
            && self.small <= 1e-15 * other.large
            && self.small / self.small_count <= 1e-15 * other.large / other.large_count
    }

    fn explain(&self) -> String {
        let Gauge { name, quantum, small, rounded, .. } = self;
        let exponent = (small.to_bits() >> 52) as i32 - 1023 - 40;
        format!(
            "the values of `{name}` are too small for the default quantum of its Sum, \
             {quantum:.1e}. They add up to {small:.1e}, and rounding changes them by {:.0}%. \
             Declare it as Sum(quantum=2**{exponent}), or as Sum(quantum=2**-24) to accept the \
             rounding. A simulation that exists needs a fork for that, with `model=` and \
             `later_batches=True`.",
            100.0 * rounded / small
        )
    }
}

impl LargeSums {
    /// The reason not to commit an iteration with these statistics.
    fn find_loss(&self, model: &Model, words: &[i128]) -> Option<String> {
        let is_lost = |it: &Gauge<'_>| {
            let is_at_floor = it.small < it.quantum / 1024.0 * it.small_count;
            let is_growing = self.peaks.get(it.name).is_none_or(|peak| it.small > 1.01 * peak);
            let is_excused = self.since.contains_key(it.name)
                || it.has_lasting_excuse()
                || it.may_grow() && (is_at_floor || is_growing)
                || gauges(model, words).any(|other| it.is_noise_beside(&other));
            it.large == 0.0 && it.rounded > 0.01 * it.small && !is_excused
        };
        gauges(model, words).find(is_lost).map(|gauge| gauge.explain())
    }

    fn note(&mut self, model: &Model, iteration: u64, words: &[i128]) {
        for gauge in gauges(model, words) {
            if gauge.large > 0.0 {
                self.since.entry(gauge.name.into()).or_insert(iteration);
            } else if gauge.may_grow() {
                let peak = self.peaks.entry(gauge.name.into()).or_default();
                *peak = peak.max(gauge.small);
            }
        }
    }

    /// What a fork from `iteration` with the same model inherits.
    pub fn at(&self, iteration: u64) -> LargeSums {
        let mut since = self.since.clone();
        since.retain(|_, first| *first <= iteration);
        LargeSums { since, peaks: BTreeMap::new() }
    }
}

/// A model with only the statistics that its module emits. Gauges made no new model.
pub(crate) fn without_gauges(model: &Model) -> Model {
    let emitted = model.statistics.iter().take_while(|it| !it.name.contains(':'));
    Model { statistics: emitted.cloned().collect(), ..model.clone() }
}

impl Summary {
    /// Keeps only the statistics of `model`. A block that format 7 stored has its gauges' too, and
    /// may be used again after the upgrade.
    pub fn drop_gauges(&mut self, model: &Model) {
        self.statistics.truncate(model.statistic_words());
    }
}

impl Simulation {
    /// Removes the gauges from the model, and from the records that a replay is compared with.
    pub(super) fn drop_gauges(&mut self) {
        let model = without_gauges(&self.definition.model);
        self.history.values_mut().for_each(|it| it.summary.drop_gauges(&model));
        Arc::make_mut(&mut self.definition).model = model;
        self.large_sums = LargeSums::default();
    }
}

impl Ledger {
    /// Applies a decision of format 7.
    pub(crate) fn apply_gauged(&mut self, decision: Decision) {
        let Decision::Commit(run, mut commit) = decision else {
            return self.apply_decision(decision);
        };
        let (id, iteration) = (self.runs[&run].sim, self.runs[&run].done + 1);
        let (sim, words) = (&self.simulations[&id], &mut commit.summary.statistics);
        let is_new = sim.committed < Some(iteration);
        if let Some(recorded) = sim.history.get(&iteration).map(|it| &it.summary.statistics)
            && recorded.len() == words.len()
        {
            // Findings depended on the division of the grid, so they were not compared.
            for gauge in gauges(&sim.definition.model, recorded) {
                words.get_mut(gauge.place).unwrap_or_default().copy_from_slice(gauge.findings);
            }
        }
        if is_new && let Some(loss) = sim.large_sums.find_loss(&sim.definition.model, words) {
            let message = format!("in iteration {iteration}, {loss}");
            return self.apply_decision(Decision::Fail(run, message));
        }
        self.apply_decision(Decision::Commit(run, commit));
        if is_new && self.simulations[&id].committed == Some(iteration) {
            let sim = self.simulations.get_mut(&id).expect("a run has a simulation");
            let words = &sim.history[&iteration].summary.statistics;
            sim.large_sums.note(&sim.definition.model, iteration, words);
        }
    }
}
