//! The rule that ends a run at the first commit whose statistic is below a threshold.
//!
//! The ledger applies it with each commit, so a run with a rule opens one iteration at a time.

use serde::{Deserialize, Serialize};

use crate::{Error, Format, Iteration, Ledger, SimId, Simulation, Summary};

/// Stops a run at the first commit in which a statistic is below a threshold.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StopRule {
    /// The statistic's position among the model's statistics.
    pub statistic: usize,
    /// The threshold.
    pub below: f64,
}

/// A run with a stop rule, as it was asked for. A fork that replaces its simulation repeats it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RuledRun {
    /// The rule.
    pub rule: StopRule,
    /// The first commit that may meet it.
    pub from: Iteration,
    /// Where the run ends if no commit does.
    pub until: Iteration,
}

impl Simulation {
    /// Whether a commit with this summary meets the simulation's stop rule.
    pub(crate) fn stops_at(&self, summary: &Summary) -> bool {
        self.stop_rule.is_some_and(|rule| self.meets(rule, summary))
    }

    fn meets(&self, rule: StopRule, summary: &Summary) -> bool {
        let values = self.definition.model.statistic_values(&summary.statistics);
        values.get(rule.statistic).is_some_and(|&value| value < rule.below)
    }

    fn check_rule(&self, rule: StopRule) -> Result<(), Error> {
        if rule.statistic >= self.definition.model.statistics.len() || rule.below.is_nan() {
            return Err(Error::Invalid("a stop rule needs a statistic and a threshold".into()));
        }
        Ok(())
    }

    /// Ends the run at the newest commit if that commit meets the stop rule.
    pub(crate) fn apply_stop_rule(&mut self, newest: Iteration) {
        self.met_rule = self.met_rule.filter(|_| !self.has_input(newest));
        if newest >= self.stop_from && self.stops_at(&self.history[&newest].summary) {
            (self.until, self.stopped_at, self.met_rule) = (newest, Some(newest), self.stop_rule);
            self.release_unwanted_records();
        }
        self.stop_rule.take_if(|_| newest >= self.until);
    }

    /// Whether a batch or an assignment enters in `iteration`.
    pub fn has_input(&self, iteration: Iteration) -> bool {
        self.beginning(iteration).next().is_some() || !self.assigned(iteration).is_empty()
    }

    /// The first commit at which a run that is under way with `rule` may end, or else 0. No later
    /// call lowers it, or it would end that run before the commits that count for its caller.
    fn stop_from_of(&self, rule: StopRule) -> Iteration {
        self.stop_rule.filter(|&it| it == rule).map_or(0, |_| self.stop_from)
    }

    /// Whether nothing has been sent since the most recent rule. A booking from before is not new.
    fn has_only_rules_input(&self) -> bool {
        self.batches_before_rule == Some(self.next_sequence)
    }

    /// The last iteration in which input enters, of those after `commit` that have started or are
    /// next.
    fn last_new_input(&self, commit: Iteration) -> Option<Iteration> {
        (commit + 1..=self.started + 1).rfind(|&iteration| self.has_input(iteration))
    }
}

impl Ledger {
    /// Runs up to `until`, unless another caller's rule could end the run before that.
    pub(crate) fn run_without_stop(&mut self, id: SimId, until: Iteration) -> Result<(), Error> {
        let sim = self.simulation(id)?;
        let is_within_run = sim.committed < Some(until) && until < sim.until;
        let may_be_stopped = is_within_run && sim.stop_rule.is_some() && sim.failure.is_none();
        if may_be_stopped && self.format() >= Format::V10 {
            return Err(Error::Conflict(format!(
                "{:?} is running with a stop rule, which may end it before iteration {until}; wait \
                 for that run, cancel it, or run to {} or further",
                sim.name, sim.until
            )));
        }
        self.run_until(id, until, true)
    }

    /// Runs up to `until`, or to the first commit that meets `rule`. The newest commit counts too
    /// unless new input follows it. A rule that has been met is not run again without new input.
    ///
    /// Returns the first commit that counts. The caller finds its result in the history from there,
    /// because other callers can change `stopped_at` before it looks.
    pub(crate) fn run_with_stop(
        &mut self,
        id: SimId,
        until: Iteration,
        rule: StopRule,
    ) -> Result<Iteration, Error> {
        let sim = self.simulation(id)?;
        sim.check_rule(rule)?;
        let newest = sim.newest();
        // The first commit has statistics only if it was restored.
        let record = sim.history.get(&newest).filter(|it| !it.summary.statistics.is_empty());
        let new_input = sim.last_new_input(newest);
        let newest_counts = record.is_some() && new_input.is_none();
        // The repeat of a run that is under way must not depend on how far that has got.
        let stop_from = match sim.stop_rule == Some(rule) && sim.has_only_rules_input() {
            true => sim.stop_from,
            false => new_input.filter(|_| self.format() >= Format::V10).unwrap_or(0),
        };
        let is_repeated =
            (newest_counts || sim.has_only_rules_input()) && sim.met_rule == Some(rule);
        if let Some(stop) = sim.stopped_at.filter(|&stop| is_repeated && stop <= until) {
            return Ok(stop);
        }
        if until < newest {
            return Err(Error::Conflict(format!(
                "{:?} is already at iteration {newest}, so a rule cannot stop it by {until}; its \
                 history has the statistics of earlier commits",
                sim.name
            )));
        }
        let under_way = if self.format() >= Format::V12 { sim.stop_from_of(rule) } else { 0 };
        self.begin_rule(id, until, rule, stop_from.max(under_way))?;
        if newest == until {
            return Ok(until);
        }
        if !newest_counts {
            return Ok(stop_from.clamp(newest + 1, until));
        }
        self.simulation_mut(id)?.apply_stop_rule(newest);
        Ok(newest)
    }

    /// Runs up to `until`, or to the first commit after `after` that meets `rule`. Nothing changes
    /// if that commit has been made. Returns the first commit that counts, as `run_with_stop` does.
    pub(crate) fn run_after(
        &mut self,
        id: SimId,
        until: Iteration,
        rule: StopRule,
        after: Iteration,
    ) -> Result<Iteration, Error> {
        let sim = self.simulation(id)?;
        sim.check_rule(rule)?;
        sim.check_restored()?;
        if after >= until {
            return Err(Error::Invalid(format!("no commit after {after} comes by {until}")));
        }
        let (first, newest) = (after.max(sim.first_commit) + 1, sim.newest());
        let listed = sim.history.range(first..).take_while(|&(&k, _)| k <= until);
        // The ledger lists the recent commits with no gap, and of the older ones only a few.
        let mut unchecked = first;
        for ((&k, record), _) in listed.zip(first..).take_while(|&((&k, _), next)| k == next) {
            if sim.meets(rule, &record.summary) {
                return Ok(k);
            }
            unchecked = k + 1;
        }
        if unchecked > until {
            return Ok(until);
        }
        if unchecked <= newest {
            return Err(Error::Conflict(format!(
                "iteration {unchecked} of {:?} has expired, so look for the rule's commit in its \
                 history. If none up to {newest} meets the rule, give that as `after`",
                sim.name
            )));
        }
        self.begin_rule(id, until, rule, unchecked.max(sim.stop_from_of(rule)))?;
        Ok(unchecked)
    }

    /// Asks for the iterations up to `until`, of which those from `stop_from` on may meet `rule`.
    fn begin_rule(
        &mut self,
        id: SimId,
        until: Iteration,
        rule: StopRule,
        stop_from: Iteration,
    ) -> Result<(), Error> {
        let sim = self.simulation(id)?;
        let newest = sim.newest();
        // Otherwise the rule would end somebody else's run, at a commit that depends on timing.
        if newest < sim.until.min(until) && sim.stop_rule != Some(rule) && sim.failure.is_none() {
            return Err(Error::Conflict(format!(
                "{:?} is already running to iteration {} without this stop rule; wait for that run \
                 or cancel it",
                sim.name, sim.until
            )));
        }
        let under_way = sim.ruled_run.filter(|_| sim.stop_rule == Some(rule));
        let from = stop_from.max(under_way.map_or(newest, |it| it.from));
        let is_format_12 = self.format() >= Format::V12;
        self.run_until(id, until, false)?;
        if self.format() >= Format::V10 {
            let sim = self.simulation_mut(id)?;
            sim.batches_before_rule = Some(sim.next_sequence);
            sim.note_change();
        }
        let sim = self.simulation_mut(id)?;
        (sim.stopped_at, sim.met_rule) = (None, None);
        if newest < until {
            (sim.stop_rule, sim.stop_from) = (Some(rule), stop_from);
            sim.ruled_run = is_format_12.then_some(RuledRun { rule, from, until: sim.until });
        }
        Ok(())
    }
}
