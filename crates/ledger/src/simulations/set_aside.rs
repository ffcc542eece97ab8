//! Lets a failed simulation go on without some of its batches.
//!
//! Each batch gets a *mark*: the failed iteration, from which on it takes no part. Nodes may hold
//! blocks that were computed with it, so the iterations after the last commit are taken back.
//!
//! Steps use the batch with its shortened lifetime. A fork of an earlier commit, and the archive,
//! take it as it was acknowledged, so they do not depend on when the batch was set aside.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Ack, Assignment, Cohort, Error, Format, Iteration, Ledger, ParcelId, ParcelRef, SimId,
    Simulation,
};

type Cohorts = BTreeMap<Cohort, Vec<ParcelRef>>;
/// Single batches, by sequence.
type Batches = BTreeMap<u64, (Cohort, ParcelRef)>;

/// Every manifest of the archive repeats the list, and every replica of the ledger has it.
const MAX_SET_ASIDE: usize = 16_384;

/// The first iteration that went without each batch that was set aside, by the batch's sequence.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SetAside(pub BTreeMap<u64, Iteration>);

/// What setting batches aside has left in a simulation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Succession {
    /// The batches, with those of a fork's ancestors.
    pub set_aside: SetAside,
    /// The simulations that have this one's earlier commits, oldest first. Only format 9 made them.
    pub predecessors: Vec<SimId>,
    /// Whether this is itself a predecessor.
    pub is_superseded: bool,
    /// The same, from format 10 on. A predecessor then does not count as one of its owner's simulations.
    #[serde(default, with = "crate::since_format_10")]
    pub(crate) is_uncounted: bool,
}

/// The batches and assignments that were set aside, as they were acknowledged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Acknowledged {
    batches: Batches,
    assignments: BTreeMap<(Iteration, u64), Arc<Assignment>>,
}

impl SetAside {
    /// The acknowledgment with the lifetime that the batch has really had, which may be 0.
    pub fn apply(&self, ack: Ack) -> Ack {
        let lifetime = self.0.get(&ack.sequence).map(|end| end.saturating_sub(ack.first_iteration));
        Ack { lifetime: lifetime.or(ack.lifetime), ..ack }
    }

    /// What they take in the ledger.
    pub(crate) fn bytes(&self) -> u64 {
        (self.0.len() * 2 * size_of::<(u64, Iteration)>()) as u64
    }

    /// Those with a sequence below `end`.
    pub fn below(&self, end: u64) -> SetAside {
        SetAside(self.0.range(..end).map(|(&it, &mark)| (it, mark)).collect())
    }

    /// Those that some commit up to `last` went without.
    pub fn through(&self, last: Iteration) -> SetAside {
        SetAside(self.0.iter().map(|(&it, &end)| (it, end)).filter(|it| it.1 <= last).collect())
    }
}

impl Simulation {
    /// The failed iteration, or an error unless it is the next and has all of these batches.
    pub(crate) fn check_set_aside(&self, acks: &[Ack]) -> Result<Iteration, Error> {
        self.check_restored()?;
        let (name, next) = (&self.name, self.committed.unwrap_or(0) + 1);
        let refusal =
            |why: &str| Err(Error::Conflict(format!("nothing of {name:?} is set aside: {why}")));
        let is_live = |ack: &Ack| {
            let ack = self.succession.set_aside.apply(*ack);
            (ack.first_iteration..=self.definition.last_iteration(ack.cohort())).contains(&next)
        };
        match self.failure.as_ref().map(|it| it.iteration).filter(|&it| it >= next) {
            None => refusal("its next iteration has not failed"),
            Some(failed) if failed > next => Err(Error::Unavailable(
                "earlier iterations have yet to be committed; try again".into(),
            )),
            _ if acks.is_empty() || !acks.iter().all(is_live) => {
                refusal("name only batches that take part in the failed iteration")
            }
            _ if self.succession.set_aside.0.len() + acks.len() > MAX_SET_ASIDE => {
                refusal("too many batches have been; start a new simulation from an export")
            }
            _ => Ok(next),
        }
    }

    /// The last iteration in which a batch takes part.
    pub(crate) fn last_iteration_with(&self, ack: Ack) -> Iteration {
        self.definition.last_iteration(self.succession.set_aside.apply(ack).cohort())
    }

    /// Moves each marked batch to the cohort of the lifetime that it really has, if it has any.
    pub(crate) fn shorten_batches(&mut self) {
        let marks = &self.succession.set_aside.0;
        for (sequence, (cohort, own)) in take_batches(&mut self.cohorts, marks) {
            if let lifetime @ 1.. = marks[&sequence].saturating_sub(cohort.first) {
                put_batch(&mut self.cohorts, Cohort { lifetime: Some(lifetime), ..cohort }, &own);
            }
            self.acknowledged.batches.entry(sequence).or_insert((cohort, own));
        }
        let marked = self.assignments.extract_if(.., |(_, it), _| marks.contains_key(it));
        self.acknowledged.assignments.extend(marked);
    }

    /// The cohorts as they would be if no batch had been set aside after the commit `last`.
    pub(crate) fn cohorts_as_of(&self, last: Iteration) -> Cow<'_, Cohorts> {
        let (mut cohorts, mut batches) =
            (Cow::Borrowed(&self.cohorts), self.acknowledged.batches.clone());
        batches.retain(|sequence, _| self.succession.set_aside.0[sequence] > last);
        if !batches.is_empty() {
            take_batches(cohorts.to_mut(), &batches);
            batches.values().for_each(|(cohort, own)| put_batch(cohorts.to_mut(), *cohort, own));
        }
        cohorts
    }

    /// The kept assignments, with those that were set aside.
    pub fn acknowledged_assignments(
        &self,
    ) -> impl Iterator<Item = (&(Iteration, u64), &Arc<Assignment>)> {
        self.assignments.iter().chain(&self.acknowledged.assignments)
    }

    /// The kept batches, with those that were set aside. Such a batch, and its parcel, can be listed
    /// more than once.
    pub(crate) fn parcel_refs(&self) -> impl Iterator<Item = &ParcelRef> {
        self.cohorts.values().flatten().chain(self.set_aside_refs())
    }

    pub(crate) fn set_aside_refs(&self) -> impl Iterator<Item = &ParcelRef> {
        self.acknowledged.batches.values().map(|it| &it.1)
    }

    /// Gives a new fork, which has its batches as they were acknowledged, the marks up to its first
    /// commit. With `later_batches` it repeats its parent's history, and so takes the later marks too.
    pub(crate) fn inherit_marks(&mut self, parent: &Simulation, later_batches: bool) {
        let from = self.base.iteration;
        let applies = |sequence: &u64, mark| match parent.acknowledged.batches.get(sequence) {
            _ if self.exclusions.skip(*sequence) > *sequence => false,
            _ if mark <= from => true,
            // The fork's model may end the batch sooner.
            Some(&(cohort, _)) => later_batches && mark <= self.definition.last_iteration(cohort),
            // If format 9 has dropped the rows, the history must say that the fork lacks them.
            None => later_batches || parent.base.iteration == from && mark == from + 1,
        };
        self.succession.set_aside = parent.succession.set_aside.clone();
        self.succession.set_aside.0.retain(|sequence, mark| applies(sequence, *mark));
        self.shorten_batches();
    }

    /// Forgets the batches that were set aside, once no commit that could take them can be forked.
    /// The archive has them by then. Returns their parcels.
    pub(crate) fn expire_acknowledged(&mut self) -> Vec<ParcelId> {
        let (oldest, is_retained) = (self.oldest(), self.retained_cohorts());
        let Acknowledged { batches, assignments } = &mut self.acknowledged;
        let batches = batches.extract_if(.., |sequence, &mut (cohort, _)| {
            let through_mark =
                self.succession.set_aside.0[sequence].saturating_sub(cohort.first) + 1;
            !is_retained(Cohort { lifetime: Some(through_mark), ..cohort })
        });
        let mut parcels = Vec::from_iter(batches.map(|(_, (_, own))| own.parcel));
        for (_, assignment) in assignments.extract_if(..(oldest + 1, 0), |_, _| true) {
            parcels.extend(assignment.pieces.iter().map(|&(_, parcel)| parcel));
        }
        parcels
    }
}

/// Removes the batches with the `wanted` sequences, and returns each by itself.
pub(super) fn take_batches<T>(cohorts: &mut Cohorts, wanted: &BTreeMap<u64, T>) -> Batches {
    let mut taken = Batches::new();
    cohorts.retain(|&cohort, parcel_refs| {
        parcel_refs.retain_mut(|shared| {
            for position in 0..shared.sequences.len() {
                if let Some(it) = shared.sequences[position].take_if(|it| wanted.contains_key(it)) {
                    let mut sequences = vec![None; shared.sequences.len()];
                    sequences[position] = Some(it);
                    taken.insert(it, (cohort, ParcelRef { sequences, ..*shared }));
                }
            }
            shared.sequences.iter().any(Option::is_some)
        });
        !parcel_refs.is_empty()
    });
    taken
}

/// A cohort lists each parcel once, in the order of their sequences.
pub(super) fn put_batch(cohorts: &mut Cohorts, cohort: Cohort, own: &ParcelRef) {
    let parcel_refs = cohorts.entry(cohort).or_default();
    if let Some(shared) = parcel_refs.iter_mut().find(|it| it.parcel == own.parcel) {
        shared.sequences.iter_mut().zip(&own.sequences).for_each(|(it, own)| *it = it.or(*own));
    } else {
        let first = |it: &ParcelRef| it.sequences.iter().flatten().next().copied();
        parcel_refs.insert(parcel_refs.partition_point(|it| first(it) < first(own)), own.clone());
    }
}

impl Ledger {
    /// Whether these batches have yet to start, and each is an assignment that a rescue has lost, or
    /// was kept by a restore to a chosen commit. That can only give up the last ones to arrive.
    fn are_leftovers(&self, id: SimId, acks: &[Ack]) -> Result<bool, Error> {
        let sim = self.simulation(id)?;
        let cut = sim.watermark.as_ref().and_then(|it| it.lineage.cuts.last());
        let is_leftover = |ack: &Ack| {
            cut.is_some_and(|it| ack.sequence < it.sequences_end)
                || self.lost_assignments(sim).any(|it| it == ack.sequence)
        };
        Ok(sim.restoring.is_none()
            && sim.failure.is_none()
            && !acks.is_empty()
            && acks.iter().all(|ack| ack.first_iteration > sim.started && is_leftover(ack))
            && sim.succession.set_aside.0.len() + acks.len() <= MAX_SET_ASIDE)
    }

    /// Makes a failed simulation idle, without these batches from the failed iteration on.
    pub(crate) fn set_aside(&mut self, id: SimId, acks: &[Ack]) -> Result<(), Error> {
        if self.format() < Format::V10 {
            return self.supersede(id, acks);
        }
        let are_leftovers = self.format() >= Format::V12 && self.are_leftovers(id, acks)?;
        let sim = self.simulation_mut(id)?;
        if are_leftovers {
            let marks = acks.iter().map(|ack| (ack.sequence, ack.first_iteration));
            sim.succession.set_aside.0.extend(marks);
            sim.shorten_batches();
            sim.note_change();
            self.restart_runs(self.runs_of(id).map(|(run, _)| run).collect());
            return Ok(());
        }
        let failed = sim.check_set_aside(acks)?;
        sim.succession.set_aside.0.extend(acks.iter().map(|ack| (ack.sequence, failed)));
        sim.shorten_batches();
        (sim.failure, sim.mismatch, sim.dispute, sim.crashes) = Default::default();
        sim.has_bookings = true;
        sim.note_change();
        if self.format() < Format::V12 {
            self.close_set_aside(id, failed);
        }
        self.cancel(id)?;
        // A run relies on its cohorts only growing.
        self.restart_runs(self.runs_of(id).map(|(run, _)| run).collect());
        Ok(())
    }
}
