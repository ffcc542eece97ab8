//! Shares the turns of the [queue of ordinary runs](crate::ledger::RunQueue) among users.
//!
//! A free turn goes to the lane that has the fewest, and within it to the simulation that has waited
//! longest. A turn ends after a while if others wait, so no run starves. While a forecast runs, turns
//! begin no faster than throttled iterations do, because each turn opens one at once.

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::time::Duration;

use super::admission::Admission;
use super::settings::{QUEUE_CLOCK_PERIOD, QUEUE_TURN, THROTTLE_GAP};
use crate::ledger::{Decision, QueueLane, Run, Simulation};
use crate::{Index, Iteration, Ledger, RunId, SimId, Time};

#[derive(Default)]
pub(super) struct Turns {
    /// For each turn, since when others have waited for it, and its run's newest commit then.
    contested: BTreeMap<SimId, (Time, Iteration)>,
    /// When the next turn may begin beside a forecast.
    next_begins_at: Time,
    /// When the ledger had some of its indices, since the oldest run was queued.
    clock: BTreeMap<Index, Time>,
}

type Running<'a> = (&'a Simulation, (RunId, &'a Run));

impl Turns {
    pub fn review(&mut self, ledger: &Ledger, admission: &Admission, now: Time) -> Vec<Decision> {
        let active = ledger.simulations.active();
        let running =
            Vec::from_iter(active.filter_map(|it| Some((it, ledger.head_in_its_turn(it)?))));
        if ledger.queue.is_empty() && running.len() <= ledger.max_turns() {
            self.contested.clear();
            return Vec::new();
        }
        self.note_time(ledger, now);
        let mut taken = BTreeMap::<_, usize>::new();
        running.iter().for_each(|(sim, _)| *taken.entry(sim.queue_lane()).or_default() += 1);
        let ending = running.iter().filter(|(sim, _)| ledger.queue.contains(sim.id)).count();
        // More can run than were let in, as after an upgrade.
        let is_contested =
            ledger.queue.len() > ending || running.len() > ledger.max_turns() + taken.len();
        let contested = if is_contested { &running[..] } else { &[] };
        let mut decisions = self.end(ledger, admission, contested, now);
        decisions.extend(self.begin(ledger, &taken, now));
        decisions
    }

    /// About how long a simulation has been queued, if it is. A new leader counts from its election.
    pub fn waited(&self, ledger: &Ledger, sim: SimId, now: Time) -> Option<Duration> {
        let noted = self.clock.range(ledger.queue.since(sim)?..).next();
        Some(noted.map_or(Duration::ZERO, |(_, &at)| now - at))
    }

    fn note_time(&mut self, ledger: &Ledger, now: Time) {
        if self.clock.last_key_value().is_none_or(|(_, &at)| now >= at + QUEUE_CLOCK_PERIOD) {
            let oldest = ledger.queue.lanes().filter_map(|(_, mut queue)| queue.next()).min();
            self.clock = self.clock.split_off(&oldest.map_or(ledger.index, |(since, _)| since));
            self.clock.entry(ledger.index).or_insert(now);
        }
    }

    /// Ends the turns that have lasted long enough. One that has only waited for memory has not begun,
    /// or its run would go to the back of that queue too, every time.
    fn end(
        &mut self,
        ledger: &Ledger,
        admission: &Admission,
        running: &[Running],
        now: Time,
    ) -> Vec<Decision> {
        let (before, mut decisions) = (std::mem::take(&mut self.contested), Vec::new());
        for &(sim, (id, run)) in running.iter().filter(|(it, _)| !ledger.queue.contains(it.id)) {
            let (since, from) = before.get(&sim.id).copied().unwrap_or((now, run.done));
            let awaits_memory = admission.is_waiting(id) && admission.excess(id).is_none();
            let since = if awaits_memory && run.opened() == from { now } else { since };
            self.contested.insert(sim.id, (since, from));
            decisions.extend((now >= since + QUEUE_TURN).then_some(Decision::EndTurn(sim.id)));
        }
        decisions
    }

    /// Gives out the free turns. `taken` counts those of each lane.
    fn begin(
        &mut self,
        ledger: &Ledger,
        taken: &BTreeMap<QueueLane, usize>,
        now: Time,
    ) -> Vec<Decision> {
        let (is_throttled, mut decisions) = (ledger.is_forecast_running(), Vec::new());
        let with_count =
            |(lane, queue)| (taken.get(lane).copied().unwrap_or(0), Iterator::peekable(queue));
        let mut lanes = Vec::from_iter(ledger.queue.lanes().map(with_count));
        let free = ledger.max_turns().saturating_sub(taken.values().sum());
        while !(is_throttled && now < self.next_begins_at)
            && let Some(sim) = take_next(&mut lanes, decisions.len() < free)
        {
            self.next_begins_at = now + THROTTLE_GAP;
            decisions.push(Decision::BeginTurn(sim));
        }
        decisions
    }
}

/// Takes the first simulation of the lane with the fewest turns. If no turn is free, that lane must
/// have none.
fn take_next(
    lanes: &mut [(usize, Peekable<impl Iterator<Item = (Index, SimId)>>)],
    is_free: bool,
) -> Option<SimId> {
    let firsts = lanes.iter_mut().enumerate();
    let firsts = firsts.filter_map(|(at, (taken, queue))| Some((*taken, *queue.peek()?, at)));
    let (.., at) = firsts.min().filter(|&(taken, ..)| is_free || taken == 0)?;
    lanes[at].0 += 1;
    lanes[at].1.next().map(|(_, sim)| sim)
}
