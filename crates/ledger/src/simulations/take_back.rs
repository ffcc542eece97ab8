//! Takes back the iterations after a simulation's newest commit.
//!
//! Their blocks are abandoned, and the head is replaced. Nodes drop abandoned blocks before they work
//! for a new run or serve it, and the leader keeps receipts by run, so nothing of them counts.
//!
//! If the run goes on, as after a verdict, the iterations are computed again from the same input. If it
//! has stopped, they have not started any more. What waited for them to end then moves to the first,
//! or as far as the memory allows: batches that were admitted for different iterations may not fit in one.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Cohort, Iteration, Ledger, ParcelRef, SimId, Simulation};

/// What was given the first iteration that had not started, and is still more than one iteration
/// ahead of the newest commit. It may yet move, so it is neither sealed nor archived.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Movable {
    /// The first iteration and the sequence of each batch or assignment. Both ascend together.
    inputs: BTreeSet<(Iteration, u64)>,
    /// How many of the newest probes are movable.
    probes: usize,
    /// Iterations up to this one stay started, since input that cannot move waits for them.
    floor: Iteration,
}

impl Simulation {
    /// The batches with lower sequences than this will keep their first iterations.
    pub fn fixed_sequences_end(&self) -> u64 {
        self.movable.inputs.first().map_or(self.next_sequence, |&(_, sequence)| sequence)
    }

    /// How many probes, from the oldest on, will keep their first iterations.
    pub(crate) fn fixed_probes(&self) -> usize {
        self.recorders.len() - self.movable.probes
    }

    pub(crate) fn has_movable(&self) -> bool {
        !self.movable.inputs.is_empty() || self.movable.probes > 0
    }

    fn has_started_ahead(&self) -> bool {
        self.committed.is_some_and(|newest| newest < self.started)
    }

    /// Whether what is given the next iteration to start may yet move.
    fn may_start_anew(&self) -> bool {
        self.has_started_ahead() && self.movable.floor < self.started
    }

    /// Notes that the batches from the sequence `from` on have just been added with no booking.
    pub(crate) fn note_unbooked(&mut self, from: u64) {
        if self.may_start_anew() {
            self.movable.inputs.extend((from..self.next_sequence).map(|it| (self.started + 1, it)));
        }
    }

    /// Notes that a probe has just been added.
    pub(crate) fn note_probe(&mut self) {
        self.movable.probes += usize::from(self.may_start_anew());
    }

    /// Fixes what begins in the iteration after the commit `newest`, since it can move no further.
    pub(crate) fn fix_what_is_next(&mut self, newest: Iteration) {
        self.movable.inputs = self.movable.inputs.split_off(&(newest + 2, 0));
        let probes = &self.recorders[self.fixed_probes()..];
        self.movable.probes = probes.iter().filter(|it| it.first > newest + 1).count();
    }

    /// Keeps new input behind that of an earlier format, which may be sealed and so cannot move. A
    /// failed iteration stays free for a corrected batch, as it was in that format.
    pub(crate) fn keep_older_input_first(&mut self) {
        let ahead = self.committed.unwrap_or(self.started) + 1..=self.started;
        self.movable.floor =
            ahead.rev().find(|&k| self.failure.is_none() && self.has_input(k + 1)).unwrap_or(0);
    }

    /// Whether the run has been cancelled, has failed or has reached its end.
    pub(crate) fn has_stopped(&self) -> bool {
        self.committed >= Some(self.last_computable(self.until))
    }

    /// Lets the iterations from `first` on start anew, with all that waited for them.
    fn start_anew(&mut self, first: Iteration) {
        let moved_probes = self.fixed_probes();
        let later = self.movable.inputs.split_off(&(first + 1, 0));
        self.started = first - 1;
        self.movable = Movable { floor: self.started, ..Movable::default() };
        self.recorders[moved_probes..].iter_mut().for_each(|it| it.first = it.first.min(first));
        self.move_inputs(&later, first);
        // A booking for the iteration that was next is now ahead of later batches.
        self.has_bookings = true;
        self.note_change();
        self.recount();
    }

    fn move_inputs(&mut self, inputs: &BTreeSet<(Iteration, u64)>, first: Iteration) {
        let acks = self.recent_batches.values_mut();
        for ack in acks.filter(|it| inputs.contains(&(it.first_iteration, it.sequence))) {
            let assignment = self.assignments.remove(&(ack.first_iteration, ack.sequence));
            self.assignments.extend(assignment.map(|it| ((first, ack.sequence), it)));
            ack.first_iteration = first;
        }
        // The batches of one parcel share their booking.
        let sequence = |it: &ParcelRef| it.sequences.iter().flatten().next().copied();
        let mut moved = Vec::new();
        self.cohorts.retain(|&cohort, parcel_refs| {
            let moves = |it: &mut ParcelRef| {
                sequence(it).is_some_and(|it| inputs.contains(&(cohort.first, it)))
            };
            let taken = Vec::from_iter(parcel_refs.extract_if(.., moves));
            moved.extend((!taken.is_empty()).then_some((Cohort { first, ..cohort }, taken)));
            !parcel_refs.is_empty()
        });
        for (cohort, taken) in moved {
            let parcel_refs = self.cohorts.entry(cohort).or_default();
            parcel_refs.extend(taken);
            parcel_refs.sort_by_key(sequence);
        }
    }
}

impl Ledger {
    /// The earliest iteration to which a simulation's waiting input can move. Every run would be
    /// refused if that left an iteration with more live observations than the memory holds.
    fn first_to_start_anew(&self, sim: &Simulation) -> Iteration {
        let earliest = sim.newest().max(sim.movable.floor) + 1;
        let unmoved = sim.movable.inputs.last().map_or(earliest, |&(first, _)| first.max(earliest));
        let fits = |&first: &Iteration| {
            let mut moved = sim.clone();
            moved.start_anew(first);
            self.check_memory_within(&moved, first..=Iteration::MAX, 0).is_ok()
        };
        (earliest..unmoved).find(fits).unwrap_or(unmoved)
    }

    /// Gives up whatever has been opened or computed after a simulation's newest commit.
    pub(crate) fn take_back(&mut self, id: SimId) {
        let Some(sim) = self.simulations.get(&id) else { return };
        let Some(newest) = sim.committed else { return };
        let has_started = sim.has_started_ahead();
        let anew = (has_started && sim.has_stopped()).then(|| self.first_to_start_anew(sim));
        let sim = self.simulations.get_mut(&id).expect("it was just found");
        sim.dispute = None;
        anew.into_iter().for_each(|first| sim.start_anew(first));
        if has_started {
            self.abandon_blocks(id, newest + 1);
        }
        let head = self.head(id).filter(|(_, head)| has_started || head.opened() > newest);
        self.restart_runs(Vec::from_iter(head.map(|(run, _)| run)));
    }
}
