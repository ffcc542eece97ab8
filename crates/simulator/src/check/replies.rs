//! Checks each reply to a client against the ledger's state at the request and at the reply.

use stratus_grid::Cells;
use stratus_protocol::ledger::{ArchiveStep, Booking, Diagnosed, DraftId, Side, Simulation};
use stratus_protocol::{ArchiveRequest, Error, Index, Iteration, Ledger, Request, Response, SimId};

use super::set_aside::Marks;
use super::{Promise, reference};
use crate::World;
use crate::ids::ProcessId;

/// What the log had committed when a request was sent.
#[derive(Clone)]
pub(crate) struct Circumstances {
    index: Index,
    committed: Option<Iteration>,
    next_sequence: u64,
    tags: Vec<(String, Iteration)>,
    /// The batches that had been set aside, by the log and by the ledger of the node that was asked.
    marks: [Marks; 2],
    failed: Option<Iteration>,
    /// The next sequence and the next commit, by the ledger of the node that was asked.
    known_ends: (u64, Iteration),
}

/// The simulation that a request is about, and the commit if it names one.
fn subject(request: &Request) -> (Option<SimId>, Option<Iteration>) {
    match *request {
        Request::Read { sim, iteration, .. } | Request::Tag { sim, iteration, .. } => {
            (Some(sim), Some(iteration))
        }
        Request::Diagnose { sim, iteration, on, .. } => (Some(sim), Some(on.commit(iteration))),
        Request::TakeLease { sim, iteration, .. } => (Some(sim), iteration),
        Request::ReadSeries { sim, ref iterations, .. } => (Some(sim), iterations.first().copied()),
        Request::Fork(ref fork) => (Some(fork.parent), Some(fork.iteration)),
        Request::StorePiece { to: ref draft, .. }
        | Request::ConfirmPieces { of: ref draft, .. } => (Some(draft.sim), None),
        Request::Load { sim, .. }
        | Request::ReadNewest { sim, .. }
        | Request::DiscardDraft { sim, .. }
        | Request::AddProbe { sim, .. }
        | Request::Readings { sim, .. }
        | Request::Observe { sim, .. }
        | Request::Run { sim, .. }
        | Request::RunWithStop { sim, .. }
        | Request::RunAfter { sim, .. }
        | Request::Cancel { sim }
        | Request::SetAside { sim, .. }
        | Request::Release { sim, .. }
        | Request::Wait { sim, .. }
        | Request::Commits { sim, .. }
        | Request::Batches { sim, .. }
        | Request::Untag { sim, .. }
        | Request::Archive(ArchiveRequest::Log(
            ArchiveStep::Begin { sim, .. }
            | ArchiveStep::PartWritten { sim, .. }
            | ArchiveStep::Finish { sim, .. },
        ))
        | Request::Delete { sim } => (Some(sim), None),
        _ => (None, None),
    }
}

/// The commit that must be within the retention, if the request is for diagnostics. A batch's rows
/// are kept only while their iteration could be computed again, whichever side is asked for.
fn retained_for_diagnosis(request: &Request) -> Option<Iteration> {
    match *request {
        Request::Diagnose { of: Diagnosed::Batch(_), iteration, .. } => Some(iteration - 1),
        Request::Diagnose { iteration, on, .. } => Some(on.commit(iteration)),
        _ => None,
    }
}

/// Whether an error is explained by batches that are being set aside.
fn is_due_to_set_aside(
    error: &Error,
    request: &Request,
    now: &Simulation,
    then: &Circumstances,
) -> bool {
    let [has_changed, was_unknown] =
        then.marks.each_ref().map(|it| *it != now.succession.set_aside.0);
    match (request, error) {
        // The HTTP server syncs the ledger before it waits.
        (Request::Wait { .. }, Error::Failed(_)) => was_unknown,
        (_, Error::Failed(_)) => has_changed,
        (_, Error::Conflict(why)) => has_changed && why.contains("has already started"),
        _ => false,
    }
}

impl World {
    /// Whether the request is a new batch whose key another batch has.
    fn has_taken_key(&self, request: &Request) -> bool {
        let &Request::Observe { sim, ref id, key: key @ 1.., .. } = request else { return false };
        let batches = self.oracle.batches(sim);
        !batches.contains_key(id) && batches.values().any(|ack| ack.key == key)
    }

    /// Records the circumstances of a request that is about to be sent.
    pub(crate) fn note_request(&mut self, node: ProcessId, request: &Request) -> Circumstances {
        let oracle = &mut self.oracle;
        match request {
            Request::Observe { id, rows, booking, .. } => {
                oracle.rows.insert(id.clone(), rows.clone());
                oracle.bookings.insert(id.clone(), *booking);
            }
            Request::ConfirmPieces { of, sent } => {
                oracle.bookings.insert(
                    of.id.clone(),
                    Booking { at: sent.at, lifetime: Some(1), ..Booking::default() },
                );
            }
            Request::Run { sim, until }
            | Request::RunWithStop { sim, until, .. }
            | Request::RunAfter { sim, until, .. } => {
                let asked = oracle.asked_until.entry(*sim).or_default();
                *asked = *until.max(asked);
            }
            Request::AddProbe { probe, .. } => {
                _ = oracle.probes.insert(probe.name.clone(), probe.clone())
            }
            Request::Delete { sim } => oracle.doomed.push(*sim),
            Request::Create { definition, .. } => oracle.note_module(definition),
            Request::Fork(fork) => {
                oracle.note_module(&fork.definition);
                oracle.forks.insert(fork.name.clone(), fork.clone());
            }
            _ => {}
        }
        let id = subject(request).0;
        let known_ends = self.process(node).and_then(|process| {
            let ledger = process.node.ledger();
            let sim = ledger.simulations.get(&id?)?;
            Some((sim.next_sequence, sim.committed.map_or(0, |newest| newest + 1)))
        });
        let marks = |it: &Ledger| Some(it.simulations.get(&id?)?.succession.set_aside.0.clone());
        let known_marks = self.process(node).and_then(|it| marks(&it.node.ledger()));
        let sim = id.and_then(|sim| self.ledger().simulations.get(&sim));
        Circumstances {
            marks: [marks(self.ledger()), known_marks].map(Option::unwrap_or_default),
            known_ends: known_ends.unwrap_or_default(),
            index: self.ledger().index,
            failed: sim.and_then(|sim| Some(sim.failure.as_ref()?.iteration)),
            committed: sim.and_then(|sim| sim.committed),
            next_sequence: sim.map_or(0, |sim| sim.next_sequence),
            tags: sim.map_or(Vec::new(), |sim| sim.tags.clone().into_iter().collect()),
        }
    }

    pub(crate) fn check_reply(
        &mut self,
        node: ProcessId,
        (request, then): (&Request, &Circumstances),
        result: &Result<Response, Error>,
    ) {
        let known = self.process(node).map(|process| process.node.ledger().index);
        let (sim, iteration) = subject(request);
        let now = sim.and_then(|sim| self.ledger().simulations.get(&sim));
        let response = match result {
            Ok(response) => response,
            Err(Error::StaleCall(_)) => return self.marks.extend(["a call was stale"]),
            Err(Error::Conflict(why)) if matches!(*request, Request::ClearFailure { sim } if self.oracle.wrong_bits.explains(sim, why)) =>
            {
                return;
            }
            Err(Error::Conflict(_)) if matches!(request, Request::Remove { .. }) => return,
            Err(Error::Conflict(_))
                if self.oracle.may_refuse_run(request, (then.index, then.committed), now) =>
            {
                return;
            }
            Err(Error::Conflict(_)) if matches!(request, Request::Read { if_stored: true, .. }) => {
                return;
            }
            Err(Error::Conflict(_)) if matches!(request, Request::ReadSeries { .. }) => return,
            Err(error) if self.is_due_to_batch(error, request, then) => return,
            Err(error) if now.is_some_and(|it| is_due_to_set_aside(error, request, it, then)) => {
                return;
            }
            Err(Error::Conflict(_)) if self.has_taken_key(request) => return,
            Err(Error::Conflict(_)) if self.may_refuse_set_aside(request, then) => return,
            // A tag keeps a commit, but not the batches that follow it.
            Err(Error::Expired(_))
                if retained_for_diagnosis(request)
                    .zip(now)
                    .is_some_and(|(commit, sim)| commit < sim.oldest()) =>
            {
                return;
            }
            Err(Error::Expired(_))
                if matches!(request, Request::Fork(fork) if fork.later_batches)
                    && now.is_some_and(|sim| iteration < Some(sim.oldest())) =>
            {
                return;
            }
            Err(error) => {
                let is_due = self.is_due(error, now, iteration, then)
                    || matches!(error, Error::NotFound(_)) && self.made_a_deleted_fork(request);
                return Promise::Durable.require(is_due, format_args!("{node} said {error:?}"));
            }
        };
        let newest = now.map_or(Some(Iteration::MAX), |sim| sim.committed);
        let (promise, kept) = match (request, response) {
            (Request::CatchUp | Request::Sync | Request::BackgroundSync, _) => {
                (Promise::CaughtUp, known >= Some(then.index))
            }
            (Request::ConfirmPieces { of, sent }, Response::Done) => {
                let blocks = &self.oracle.assignments[&of.id].blocks;
                (Promise::Acknowledged, !blocks.iter().all(|block| sent.blocks.contains(block)))
            }
            (
                Request::Observe { id, .. } | Request::ConfirmPieces { of: DraftId { id, .. }, .. },
                Response::Ack(ack),
            ) => (
                Promise::Acknowledged,
                now.is_none_or(|sim| {
                    self.oracle.batches(sim.id).get(id)
                        == Some(&self.oracle.after_move(sim.id, id, *ack))
                }),
            ),
            (&Request::Batches { from, .. }, Response::Batches(page)) => {
                let keys = from..then.known_ends.0;
                (Promise::Acknowledged, now.is_none_or(|sim| self.lists_batches(sim, keys, page)))
            }
            (Request::AddProbe { probe, .. }, _) => {
                let has_it = |sim: &Simulation| sim.recorders.iter().any(|it| *it.probe == *probe);
                (Promise::Durable, now.is_none_or(has_it))
            }
            (&Request::Readings { ref probe, from, .. }, Response::Readings(page)) => {
                let wanted = (probe, from..then.known_ends.1);
                (Promise::Durable, now.is_none_or(|sim| self.lists_readings(sim, wanted, page)))
            }
            (&Request::Commits { from, .. }, Response::Commits(page)) => {
                let keys = from..then.known_ends.1;
                (Promise::Durable, now.is_none_or(|sim| self.lists_commits(sim, keys, page)))
            }
            (&Request::Wait { iteration, .. }, &Response::Iteration(got)) => {
                (Promise::Durable, iteration <= got && Some(got) <= newest)
            }
            (&Request::TakeLease { iteration, .. }, &Response::Iteration(got)) => {
                let is_wanted = iteration.map_or(Some(got) >= then.committed, |it| it == got);
                (Promise::CaughtUp, is_wanted && Some(got) <= newest)
            }
            (
                &Request::ReadSeries { sim, ref iterations, region, field },
                Response::Cells(bytes),
            ) => {
                self.marks.insert("a series was read from one cone");
                let read = |&iteration: &_| {
                    self.expected_read(&Request::Read {
                        sim,
                        iteration,
                        region,
                        field,
                        if_stored: false,
                    })
                };
                let expected = iterations.iter().map(read).collect::<Option<Vec<_>>>();
                (Promise::WholeReads, expected.is_some_and(|it| it.concat() == *bytes))
            }
            (
                &Request::ReadNewest { sim, region, field },
                &Response::Window { iteration, digest, ref cells },
            ) => {
                let is_current = Some(iteration) >= then.committed;
                Promise::CaughtUp.require(is_current, format_args!("{node} read {iteration}"));
                let record = now.and_then(|sim| sim.history.get(&iteration));
                let has_digest = record.is_none_or(|it| it.summary.digest == digest);
                self.marks.insert("a window was read with no lease");
                let read = Request::Read { sim, iteration, region, field, if_stored: true };
                let has_cells = self.expected_read(&read).is_some_and(|it| it == *cells);
                (Promise::WholeReads, has_digest && has_cells)
            }
            (Request::Read { .. }, Response::Cells(bytes)) => {
                (Promise::WholeReads, self.expected_read(request).is_some_and(|it| it == *bytes))
            }
            (Request::Diagnose { of, iteration, on, .. }, Response::Cells(bytes)) => {
                let expected = now.map(|sim| self.expected_diagnostics(sim, of, (*iteration, *on)));
                self.marks.insert("diagnostics were computed");
                (Promise::WholeReads, expected.is_none_or(|it| it == *bytes))
            }
            (Request::Create { name, .. }, Response::Simulation(id)) => {
                let made = self.ledger().simulations.get(id);
                (
                    Promise::Durable,
                    made.map_or(self.oracle.doomed.contains(id), |it| it.name == *name),
                )
            }
            (Request::SetAside { ids, .. }, _) => {
                let lacks_all = |sim: &Simulation| {
                    let (batches, marks) =
                        (self.oracle.batches(sim.id), &self.oracle.marks[&sim.id]);
                    ids.iter().all(|id| marks.contains_key(&batches[id].sequence))
                };
                (Promise::Acknowledged, now.is_none_or(lacks_all))
            }
            (
                Request::RunWithStop { .. } | Request::RunAfter { .. },
                &Response::Iteration(first),
            ) => (
                Promise::Acknowledged,
                now.is_none() || self.oracle.is_first_to_count(request, first),
            ),
            (Request::Delete { .. }, _) => (Promise::Durable, now.is_none()),
            (
                Request::Observe { .. }
                | Request::Wait { .. }
                | Request::TakeLease { .. }
                | Request::Read { .. },
                _,
            ) => (Promise::WholeReads, false),
            _ => return,
        };
        let request = stratus_protocol::inspect::describe_request(request);
        promise.require(kept, format_args!("{node} gave a wrong answer to {request}"));
    }

    /// Whether a batch or an assignment may be refused with this error.
    fn is_due_to_batch(&self, error: &Error, request: &Request, then: &Circumstances) -> bool {
        let (sim, id) = match request {
            Request::Observe { sim, id, .. } => (sim, id),
            Request::ConfirmPieces { of, .. } => (&of.sim, &of.id),
            Request::StorePiece { to, block, cells } => {
                // Only an attempt with other values can conflict with confirmed pieces.
                let right = self.oracle.assignments[&to.id].piece(*block);
                return matches!(error, Error::Conflict(_)) && right.bytes() != cells;
            }
            _ => return false,
        };
        let Some(sim) = self.ledger().simulations.get(sim) else {
            return matches!(error, Error::Conflict(_)) && self.oracle.bookings[id].at.is_some();
        };
        let ack = self.oracle.batches(sim.id).get(id);
        match error {
            Error::Conflict(_) => {
                let has_started_anew = self.ledger().last_abandonment(sim.id) > Some(then.index);
                let is_late = |at| at <= sim.started || has_started_anew;
                ack.is_none() && self.oracle.bookings[id].at.is_some_and(is_late)
            }
            // A piece may have been lost, discarded or replaced.
            Error::NotFound(_) => {
                matches!(request, Request::ConfirmPieces { .. })
                    && ack.is_none_or(|ack| ack.sequence >= then.next_sequence)
            }
            _ => false,
        }
    }

    /// Batches must be set aside if they take part in an iteration that stayed failed throughout.
    fn may_refuse_set_aside(&self, request: &Request, then: &Circumstances) -> bool {
        let Request::SetAside { sim, ids } = request else { return false };
        let Some(sim) = self.ledger().simulations.get(sim) else { return true };
        let (next, batches) = (then.committed.unwrap_or(0) + 1, self.oracle.batches(sim.id));
        [then.failed, sim.failure.as_ref().map(|it| it.iteration)] != [Some(next); 2]
            || then.marks[0] != sim.succession.set_aside.0
            || ids.is_empty()
            || ids.iter().any(|id| !self.oracle.takes_part(sim, &batches[id], next))
    }

    fn made_a_deleted_fork(&self, request: &Request) -> bool {
        let Request::Fork(fork) = request else { return false };
        let mut made = self.oracle.origins.values().filter(|sim| sim.name == fork.name);
        made.any(|sim| !self.ledger().simulations.contains_key(&sim.id))
    }

    fn is_due(
        &self,
        error: &Error,
        now: Option<&Simulation>,
        iteration: Option<Iteration>,
        then: &Circumstances,
    ) -> bool {
        let Some(sim) = now else {
            return !matches!(error, Error::Invalid(_) | Error::Conflict(_));
        };
        match error {
            Error::Busy(_) | Error::Unavailable(_) | Error::TooLarge(_) => true,
            Error::CrowdedOut | Error::BatchTooLarge(_) => true,
            Error::Invalid(_) | Error::Conflict(_) | Error::StaleCall(_) => false,
            // The workload's requests name no token.
            Error::Revoked | Error::Forbidden(_) => false,
            Error::Failed(why) if self.oracle.wrong_bits.explains(sim.id, why) => true,
            Error::Failed(_) => {
                sim.failure.is_some() && iteration.is_none_or(|k| Some(k) > then.committed)
            }
            Error::NotFound(_) => then.committed.is_none() || iteration > then.committed,
            Error::Expired(_) => iteration.is_some_and(|k| {
                let kept_its_tag = |(tag, at): &(String, _)| *at == k && sim.tags.contains_key(tag);
                let is_old = k < self.oracle.simulations[&sim.id].retained_from;
                let is_multiple = sim.definition.keep_every.is_some_and(|every| k % every == 0);
                (is_old && !is_multiple || k < sim.base.iteration)
                    && !then.tags.iter().any(kept_its_tag)
            }),
        }
    }

    fn expected_diagnostics(
        &self,
        sim: &Simulation,
        of: &Diagnosed,
        (iteration, on): (Iteration, Side),
    ) -> Vec<u8> {
        let batches = self.oracle.batches(sim.id);
        let rows = match of {
            Diagnosed::Table(rows) => (0, rows),
            Diagnosed::Batch(ack) => {
                let (id, _) =
                    batches.iter().find(|(_, it)| *it == ack).expect("the client knew it");
                (ack.sequence, &self.oracle.rows[id])
            }
        };
        let (state, statistic) = match on {
            Side::Background => self.read_by(sim, batches, iteration),
            Side::Analysis => self.read_by(sim, &<_>::default(), iteration + 1),
        };
        reference::diagnose(&self.oracle.as_sent(&sim.definition), (&state, statistic), rows)
    }

    /// The bytes that a read must return, or `None` if the iteration has not been committed.
    fn expected_read(&self, request: &Request) -> Option<Vec<u8>> {
        let &Request::Read { sim, iteration, region, field, .. } = request else { return None };
        let Simulation { base, .. } = &self.oracle.origins[&sim];
        let state = stratus_protocol::StateId { sim, iteration };
        let whole =
            self.oracle.states.get(if iteration == base.iteration { base } else { &state })?;
        let cells = Cells::assemble(region, whole.cell_bytes(), std::slice::from_ref(whole));
        let span = field.map_or(0..whole.cell_bytes(), |it| it.offset..it.offset + it.bytes);
        Some(
            cells
                .bytes()
                .chunks(whole.cell_bytes())
                .flat_map(|cell| &cell[span.clone()])
                .copied()
                .collect(),
        )
    }
}
