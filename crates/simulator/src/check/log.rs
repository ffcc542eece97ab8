//! The checks on each entry, at the moment when the log commits it.

use std::collections::BTreeSet;

use stratus_grid::{Cells, Digest};
use stratus_protocol::ledger::{
    Ack, Booking, Cause, CommandResult, Entry, Member, NodeHealth, Run, Simulation, Table,
};
use stratus_protocol::{Iteration, Ledger, Log, SimId};

use super::{Batches, Promise, Seen, moves, reference};
use crate::wrong_bits::TrustedStepWasWrong;
use crate::{World, model};

/// How many machines must hold data that cannot be recomputed: three if more than three machines
/// have neither left nor been removed, and otherwise two.
fn machines_owed(members: &[Member]) -> usize {
    let machines: BTreeSet<_> =
        members.iter().filter(|it| !it.is_witness).map(|member| &member.machine).collect();
    if machines.len() > 3 { 3 } else { 2 }
}

impl World {
    /// The ledger after the decisions and the first `commands` of the next entry, and their outcomes.
    pub(super) fn ledger_after(
        &self,
        entry: &Entry,
        commands: usize,
    ) -> (Ledger, Vec<CommandResult>) {
        let mut ledger = self.ledger().clone();
        let commands = entry.commands[..commands].into();
        let outcomes = ledger.apply(Entry { commands, ..entry.clone() });
        (ledger, outcomes)
    }

    /// Checks the newest entry. Returns the simulations in which its commit meets a stop rule.
    pub(crate) fn check_entry(&mut self) -> Vec<SimId> {
        let mut stopped = Vec::new();
        let log: Log = std::mem::take(&mut self.consensus.log);
        let ledger = log.ledger();
        super::bounds::check_settled(ledger);
        self.check_drains(ledger);
        self.check_racks(ledger);
        self.check_blame(ledger);
        self.oracle.note_runs(ledger);
        self.oracle.check_fork_copies(ledger);
        // One entry can rely on a node's copies and also begin or end its incarnation.
        let known: BTreeSet<_> = self.oracle.members.iter().map(|it| it.incarnation).collect();
        let joined = ledger.members.iter().filter(|member| !known.contains(&member.incarnation));
        self.oracle.joined = joined.cloned().collect();
        let owed =
            machines_owed(&self.oracle.members).min(machines_owed(ledger.members.as_slice()));
        // Forks come first, while their parents are still known as they were before the entry.
        for sim in ledger.simulations.values().rev() {
            let seen = self.oracle.simulations.get(&sim.id).cloned();
            let mut seen = seen.unwrap_or_else(|| self.check_origin(ledger, sim));
            let due = sim.committed.unwrap_or(0).saturating_sub(sim.definition.retention);
            seen.retained_from = seen.retained_from.max(due);
            let had_started = seen.started;
            if self.oracle.check_marks(sim, &seen.batches) {
                self.marks.insert("a batch was set aside");
            }
            let is_abandoned = ledger.last_abandonment(sim.id) == Some(ledger.index);
            let (starts_anew, unmoved) = (moves::starts_anew(ledger, sim), seen.batches.clone());
            if starts_anew {
                let is_cancelled = sim.failure.is_none();
                self.marks.extend(is_cancelled.then_some("a cancel let iterations start anew"));
                let has_moved = self.oracle.move_up(sim, &mut seen.batches);
                self.marks.extend(has_moved.then_some("a batch moved up"));
                seen.started = sim.started;
            } else if is_abandoned
                && !seen.has_failed
                && ledger.members.iter().all(|it| !it.is_faulty)
            {
                self.marks.insert("a step had read other blocks than were committed");
            }
            let batches = self.check_batches(sim, &seen, owed);
            if let Some(config) = ledger.archive.writable()
                && self.oracle.archive.check(sim, &batches, config.state_every)
            {
                self.marks.insert("an archived anchor expired");
            }
            self.check_probes(sim, had_started, starts_anew);
            self.check_commits(sim, &seen, &batches, owed);
            if !seen.has_failed {
                self.check_failure(sim, &unmoved);
            }
            stopped.extend(self.check_stop(sim, &seen, &batches).then_some(sim.id));
            ledger.runs_of(sim.id).for_each(|(_, run)| self.check_opened(sim, run));
            let (committed, started) = (sim.committed, sim.started);
            let (has_failed, next_sequence) = (sim.failure.is_some(), sim.next_sequence);
            self.oracle.simulations.insert(
                sim.id,
                Seen { committed, started, has_failed, batches, next_sequence, ..seen },
            );
        }
        self.oracle.wrong_bits.exposed.check(ledger);
        let is_gone = |id: &SimId, _: &mut _| !ledger.simulations.contains_key(id);
        for (id, _) in self.oracle.simulations.extract_if(.., is_gone) {
            let was_asked = self.oracle.doomed.contains(&id);
            Promise::Durable.require(was_asked, format_args!("simulation {id} has vanished"));
        }
        self.oracle.members = ledger.members.as_slice().to_vec();
        self.oracle.disks.min_wanted = self.oracle.disks.min_wanted.min(ledger.copies_wanted());
        self.consensus.log = log;
        self.mark_ledger();
        stopped
    }

    /// A fork starts with the batches of its commit, and later ones only if it asks for them.
    fn check_origin(&mut self, ledger: &Ledger, sim: &Simulation) -> Seen {
        self.oracle.origins.insert(sim.id, sim.clone());
        let Some(fork) = self.oracle.forks.get(&sim.name) else {
            let cells = Cells::new(
                sim.definition.grid.whole(),
                model::initial_state(&self.oracle.as_sent(&sim.definition)),
            );
            self.oracle.states.insert(sim.base, cells);
            return Seen::default();
        };
        self.marks.insert("a simulation was forked");
        self.oracle.wrong_bits.exposed.note_fork(ledger, fork.parent, sim);
        let (from, name) = (sim.base.iteration, &sim.name);
        let parent = &self.oracle.simulations[&fork.parent];
        // Only the parent's recent batches can have been recorded by this same entry.
        let mut batches = parent.batches.clone();
        batches.retain(|_, ack| !sim.exclusions.contain(ack));
        batches.extend(sim.recent_batches.clone());
        for (id, ack) in &parent.batches {
            let is_due = self.oracle.inherits(fork, id, ack);
            // The entry may have moved the parent's batches up before it made the fork.
            let moved =
                ledger.simulations.get(&fork.parent).and_then(|it| it.recent_batches.get(id));
            let fits = batches.get(id) == is_due.then_some(ack)
                || is_due && moved.is_some() && batches.get(id) == moved;
            Promise::ExactlyOnce.require(fits, format_args!("{name} inherits {id} wrongly"));
        }
        Seen {
            committed: Some(from),
            started: from,
            batches,
            next_sequence: sim.next_sequence,
            ..Seen::default()
        }
    }

    /// Checks and returns all the simulation's batches. No entry both records and seals a batch.
    fn check_batches(&mut self, sim: &Simulation, seen: &Seen, owed: usize) -> Batches {
        let (new, old): (Batches, Batches) = sim
            .recent_batches
            .clone()
            .into_iter()
            .partition(|it| it.1.sequence >= seen.next_sequence);
        let unsealed = seen.batches.iter().filter(|it| it.1.sequence >= sim.lsm.batches_end);
        Promise::Acknowledged
            .require(unsealed.eq(&old), format_args!("a batch of {} changed", sim.name));
        let sequences: BTreeSet<_> = new.values().map(|ack| ack.sequence).collect();
        let distinct = sequences.len() == new.len()
            && sequences.into_iter().eq(seen.next_sequence..sim.next_sequence);
        Promise::ExactlyOnce.require(distinct, format_args!("two batches share a sequence"));
        for (id, ack) in &new {
            let is_new = !seen.batches.contains_key(id);
            Promise::ExactlyOnce.require(is_new, format_args!("{id} was taken twice"));
            let Booking { at, lifetime, reach, .. } = self.oracle.bookings[id];
            let first = ack.first_iteration;
            let is_next = first > seen.started
                && at.map_or(first <= sim.started + 1, |at| at == first)
                && (ack.lifetime, ack.reach) == (lifetime, reach);
            self.marks.extend((first > sim.started + 1).then_some("a batch was booked ahead"));
            Promise::Acknowledged.require(is_next, format_args!("{id} is not next: {ack:?}"));
            let machines = self.machines_holding_batch(id, ack);
            let how = format_args!("{id} was recorded while flushed on {machines} machines");
            Promise::Acknowledged.require(machines >= owed, how);
        }
        seen.batches.clone().into_iter().chain(new).collect()
    }

    /// Checks that a new batch is whole, and returns the fewest machines that hold any part of it.
    fn machines_holding_batch(&mut self, id: &String, ack: &Ack) -> usize {
        let assigned = self.oracle.assignments.get(id).cloned();
        let how = format_args!("{id} is not whole: {ack:?}");
        Promise::Acknowledged.require(ack.is_assignment == assigned.is_some(), how);
        if let Some(assigned) = assigned {
            self.marks.insert("fields were assigned");
            let pieces = assigned.blocks.iter().map(|&block| assigned.piece(block));
            let holding = |piece: Cells| self.machines_holding_parcel(|it| it == piece.bytes());
            return pieces.map(holding).min().unwrap_or(0);
        }
        let sent = self.oracle.rows[id].chunks(model::FIELD_BYTES);
        let (gaps, rows): (Vec<_>, Vec<_>) = sent.partition(|row| row.iter().all(|&it| it == 0xff));
        let is_whole = (ack.rows as usize, ack.dropped as usize) == (rows.len(), gaps.len());
        Promise::Acknowledged.require(is_whole, how);
        self.machines_holding_rows(&rows.concat())
    }

    fn check_commits(&mut self, sim: &Simulation, seen: &Seen, batches: &Batches, owed: usize) {
        let name = &sim.name;
        Promise::Durable.require(sim.committed >= seen.committed, format_args!("{name} went back"));
        let asked = self.oracle.asked_until.get(&sim.id).copied().unwrap_or(sim.base.iteration);
        let how = format_args!("{name} started {} though asked for {asked}", sim.started);
        Promise::Acknowledged.require(sim.started <= asked.max(sim.base.iteration), how);
        let Some(newest) = sim.committed else { return };
        let kept = seen.retained_from.max(sim.base.iteration);
        Promise::Durable.require(sim.oldest() <= kept, format_args!("{name} expired {kept} early"));
        for iteration in seen.committed.map_or(0, |done| done + 1)..=newest {
            if iteration > 0 && !self.oracle.wrong_bits.exposed.is_spoilt(sim.state(iteration)) {
                self.check_result(sim, batches, iteration);
            }
            if self.oracle.wrong_bits.exposed.is_spoilt(sim.state(iteration)) {
                break;
            }
            let machines = self.machines_holding_state(sim, iteration);
            let how =
                format_args!("{iteration} of {name} committed with a block on {machines} machines");
            Promise::Durable.require(machines >= if iteration == 0 { owed } else { 2 }, how);
        }
        for message in sim.verification.replay_failures.values() {
            let is_right = self.oracle.wrong_bits.explains(sim.id, message);
            Promise::Progress
                .require(is_right, format_args!("a replay of {name} failed: {message}"));
        }
    }

    /// Checks a new failure, if there is one. `batches` are as they were before it.
    fn check_failure(&mut self, sim: &Simulation, batches: &Batches) {
        if let Some((failure, newest)) = sim.failure.as_ref().zip(sim.committed) {
            let name = &sim.name;
            self.marks.insert("a model failed");
            let crashes = self.oracle.crashes.get(&sim.id).map_or(&[][..], Vec::as_slice);
            let keeps_crashing = crashes.len() >= 3 && crashes.iter().any(|it| *it != crashes[0]);
            let is_right = keeps_crashing && failure.iteration <= newest + 1
                || self.oracle.wrong_bits.explains(sim.id, &failure.message)
                || failure.iteration == newest + 1
                    && self.reference(sim, batches, newest + 1).is_none();
            Promise::Progress.require(is_right, format_args!("{name} failed wrongly: {failure:?}"));
        }
    }

    /// Checks that a commit which meets a stop rule is the last. A request in the same entry may
    /// have raised the goal again, but no later iteration can have been opened. Returns whether
    /// there is such a commit.
    fn check_stop(&mut self, sim: &Simulation, seen: &Seen, batches: &Batches) -> bool {
        let mut commits = seen.committed.unwrap_or(0) + 1..=sim.committed.unwrap_or(0);
        let stop = commits.find(|&it| self.oracle.must_stop(sim.id, batches, it));
        if let Some(iteration) = stop {
            self.marks.insert("a rule stopped a run");
            let has_stopped =
                sim.committed == Some(iteration) && sim.started <= seen.started.max(iteration);
            let how = format_args!("{} went past {iteration}, which met its rule", sim.name);
            Promise::Acknowledged.require(has_stopped, how);
        }
        stop.is_some()
    }

    /// Checks that `run` has opened no iteration beyond those that a client has asked for.
    fn check_opened(&self, sim: &Simulation, run: &Run) {
        let asked = self.oracle.asked_until.get(&sim.id).copied().unwrap_or(0);
        let how = format_args!("{} opened {} though asked for {asked}", sim.name, run.opened());
        Promise::Acknowledged.require(run.opened() <= asked.max(sim.base.iteration), how);
    }

    fn check_result(&mut self, sim: &Simulation, batches: &Batches, iteration: Iteration) {
        let (name, summary) = (&sim.name, &sim.history[&iteration].summary);
        let Some((cells, statistic)) = self.reference(sim, batches, iteration) else {
            Promise::ExactlyOnce.broken(format_args!("{iteration} of {name} should have failed"));
        };
        if let Some(wrong) = self.oracle.wrong_bits.committed_wrongly(sim, iteration, &cells) {
            // Only one machine is faulty, so a second that holds this result has not computed its own.
            self.oracle.states.insert(sim.state(iteration), wrong);
            let how = format_args!("{iteration} of {name} is wrong, and its holders disagree");
            Promise::ExactlyOnce.require(self.machines_holding_state(sim, iteration) >= 2, how);
            std::panic::resume_unwind(Box::new(TrustedStepWasWrong(sim.state(iteration))));
        }
        let agrees = summary.digest == Digest::of(&sim.definition.grid, &cells)
            && summary.statistics == [statistic];
        let exposed = self.oracle.wrong_bits.exposed.first_wrong.get_mut(&sim.id);
        if let Some(first_wrong) = exposed.filter(|_| !agrees) {
            return *first_wrong = Some(iteration);
        }
        let how = format_args!("{iteration} of {name} differs from the reference");
        Promise::ExactlyOnce.require(agrees, how);
        self.oracle.states.insert(sim.state(iteration), cells);
        self.oracle.statistics.insert(sim.state(iteration), statistic);
    }

    fn reference(
        &self,
        sim: &Simulation,
        batches: &Batches,
        iteration: Iteration,
    ) -> Option<(Cells, i128)> {
        let with_rows = |(id, &ack): (&String, &Ack)| (ack, self.oracle.rows[id].clone());
        let is_observed = |(_, ack): &(_, &Ack)| {
            !ack.is_assignment && self.oracle.takes_part(sim, ack, iteration)
        };
        let (before, statistic) = self.read_by(sim, batches, iteration);
        let batches = batches.iter().filter(is_observed).map(with_rows).collect();
        let definition = self.oracle.as_sent(&sim.definition);
        reference::iterate(&definition, (&before, statistic), iteration, batches)
    }

    /// The state that `iteration` reads, with its assignments, and the statistic that it may read.
    pub(super) fn read_by(
        &self,
        sim: &Simulation,
        batches: &Batches,
        iteration: Iteration,
    ) -> (Cells, i128) {
        let is_due =
            |(_, ack): &(_, &Ack)| ack.is_assignment && self.oracle.takes_part(sim, ack, iteration);
        let mut assignments = Vec::from_iter(batches.iter().filter(is_due));
        assignments.sort_by_key(|(_, ack)| ack.sequence);
        let committed = self.oracle.states[&sim.state(iteration - 1)].clone();
        let assign = |state, (id, _)| reference::assign(&state, &self.oracle.assignments[id]);
        let statistic = self.oracle.statistics.get(&sim.state(iteration - 1)).copied().unwrap_or(0);
        (assignments.into_iter().fold(committed, assign), statistic)
    }

    fn mark_ledger(&mut self) {
        let ledger = self.consensus.log.ledger();
        let placements = || ledger.runs.values().flat_map(|run| &run.open);
        let mut assignments = placements().flat_map(|placement| &placement.plan.assignments);
        let has = |health| ledger.members.iter().any(|member| member.health == health);
        let has_lost_share = |member: &Member| {
            member.health == NodeHealth::Degraded(Cause::Partitioned) && member.speed() < 0.1
        };
        let is_lost = |run: &Run| {
            run.replay_to.is_none() && Some(run.done) < ledger.simulations[&run.sim].committed
        };
        let is_sealed =
            |table| ledger.simulations.values().any(|sim| !sim.lsm[table].all.is_empty());
        let marks = [
            ("observations were divided", assignments.any(|it| it.shards.len() > 1)),
            ("inputs were prefetched", ledger.runs.values().any(|run| run.is_prefetching)),
            ("a commit was recomputed", ledger.runs.values().any(|run| run.replay_to.is_some())),
            ("the newest commit was recomputed", ledger.runs.values().any(is_lost)),
            (
                "an anchor expired",
                ledger.simulations.values().any(|it| it.oldest() > it.base.iteration),
            ),
            ("batch ids were sealed", is_sealed(Table::Ids)),
            ("readings were sealed", is_sealed(Table::Readings)),
            ("commits were sealed", is_sealed(Table::Commits)),
            ("a node was given up for dead", has(NodeHealth::Down)),
            ("a node was slow", has(NodeHealth::Degraded(Cause::Slow))),
            ("a node was cut off", has(NodeHealth::Degraded(Cause::Partitioned))),
            ("a node that was cut off lost its share", ledger.members.iter().any(has_lost_share)),
        ];
        self.marks.extend(marks.into_iter().filter(|&(_, reached)| reached).map(|(mark, _)| mark));
    }
}
