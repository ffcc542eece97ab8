//! Simulations that are being restored from the archive.
//!
//! Such a simulation begins at an archived anchor. The nodes load that state and the inputs that
//! follow it, and one node logs the earlier history. Then the simulation runs to the wanted commit.
//! It refuses reads and changes until every digest on the way has matched the archived one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratus_grid::Block;

use super::history_index::HistoryIndex;
use super::{Lineage, Parts, Watermark};
use crate::data::settings::MAX_RECENT_BATCHES;
use crate::{
    Ack, ArchivedWork, Assignment, CommitRecord, Doubt, EVERYONE, Error, Fields, Format, Iteration,
    Ledger, NodeIncarnation, Origin, Parcel, ParcelId, ParcelRef, Probe, SetAside, SimId,
    Simulation, SimulationFailure, StopRule, Verdict,
};

/// No more history is logged while this many commits are not sealed.
const MAX_UNSEALED_COMMITS: usize = 8192;

/// What to restore.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Restore {
    /// Where the simulation's manifests are.
    pub lineage: Lineage,
    /// The archived anchor to begin from, and its record.
    pub anchor: (Iteration, CommitRecord),
    /// The statistics that the iteration after the anchor reads.
    pub statistics: Vec<f64>,
    /// The first commit whose record is restored.
    pub first_commit: Iteration,
    /// The commit to run to.
    pub last: Iteration,
    /// The part of the history that need not be logged.
    pub index: Option<HistoryIndex>,
    /// The stretches whose records have yet to be logged. They are empty if a commit is only to be
    /// read.
    pub stretches: Range<u64>,
    /// The batches with lower sequences are restored.
    pub sequences_end: u64,
    /// Each probe, with its first iteration.
    pub probes: Vec<(Probe, Iteration)>,
    /// The batches that were set aside.
    pub set_aside: SetAside,
    /// What the new simulation is.
    pub kind: Restored,
    /// The options that the simulation was forked with.
    #[serde(with = "crate::since_format_10")]
    pub origin: Option<Origin>,
    /// Where the last stop rule was met.
    #[serde(with = "crate::since_format_10")]
    pub stop: Option<Stop>,
    /// What only entries of format 10 have: `has_cycles` and `first_sequence`.
    #[serde(with = "crate::formats::only_format_10")]
    pub script_marks: (bool, u64),
    /// What machines have computed alone, and the commits that were in doubt.
    #[serde(with = "crate::since_format_12")]
    pub trust: (ArchivedWork, Option<Doubt>),
}

/// Where a simulation's last stop rule was met.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stop {
    /// The commit that met it.
    pub iteration: Iteration,
    /// The statistic and the threshold, unless new input has followed. JSON could round a float.
    rule_bits: Option<(usize, u64)>,
    batches_before: Option<u64>,
}

/// What a restored simulation is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Restored {
    /// The archived simulation itself, which continues from this watermark and has these tags.
    Original(Box<Watermark>, BTreeMap<String, Iteration>),
    /// A temporary copy of an expired commit of this simulation.
    CopyOf(SimId),
}

/// The progress of a restore.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Restoring {
    /// What is being restored.
    pub restore: Restore,
    /// The anchor's state and the inputs, divided among the nodes.
    pub parts: Parts,
    /// The records of earlier commits have been logged.
    pub(crate) commits_end: Iteration,
    /// Whether all is loaded, so that the simulation may run.
    pub is_loaded: bool,
    /// Whether every digest has matched. The simulation then waits for the rest of its cluster.
    pub is_verified: bool,
    /// Whether the restore failed on its anchor's state, so that an earlier anchor may do.
    pub is_state_damaged: bool,
    /// Whether it failed because the cluster has lost what was loaded, so that it may begin again.
    #[serde(with = "crate::since_format_10")]
    pub is_lost: bool,
}

/// The records of consecutive stretches.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Records {
    /// The commits, each with its readings.
    pub commits: Vec<(Iteration, CommitRecord, Bytes)>,
    /// The batches, with their ids.
    pub batches: Vec<(String, Ack)>,
}

/// What a restored parcel holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Contents {
    /// The rows of one batch.
    Rows(Ack),
    /// A piece of an assignment.
    Piece(Ack, Fields, Block),
}

/// A step of a restore.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RestoreStep {
    /// These nodes have flushed a parcel.
    AddParcel(Contents, ParcelId, Vec<NodeIncarnation>),
    /// A part has been loaded.
    PartLoaded(u32),
    /// Adds the records of the stretches with these numbers.
    AddRecords(Range<u64>, Records),
    /// Starts to run, if all is loaded.
    Run,
    /// Every digest has matched.
    Finish,
    /// The archive cannot be restored, for this reason.
    Fail(String),
    /// The anchor's state cannot be read, for this reason.
    FailOnState(String),
    /// A page of the index is damaged.
    DropIndex,
    /// Something that was loaded has no holder left.
    FailOnLoss,
}

impl Restoring {
    /// Whether it has failed in a way that another attempt may get past.
    pub fn can_begin_again(&self) -> bool {
        self.is_state_damaged || self.is_lost
    }
}

impl Restore {
    /// The commit that was asked for, if not the newest. Only then is a manifest due at once.
    pub fn chosen_commit(&self) -> Option<Iteration> {
        matches!(&self.kind, Restored::Original(it, _) if it.has_changed).then_some(self.last)
    }

    /// Whether the owner's quota applies. A simulation that existed comes back even if its owner's
    /// limit has been lowered since, or is smaller in this cluster.
    pub fn needs_quota(&self) -> bool {
        self.is_copy()
    }

    /// Whether it makes a temporary copy of one commit.
    pub fn is_copy(&self) -> bool {
        matches!(self.kind, Restored::CopyOf(_))
    }
}

impl Simulation {
    /// An error while the simulation is being restored.
    pub fn check_restored(&self) -> Result<(), Error> {
        let name = &self.name;
        match (&self.restoring, &self.failure) {
            (None, _) => Ok(()),
            (_, None) => Err(Error::Unavailable(format!("{name:?} is being restored; try again"))),
            (_, Some(SimulationFailure { message, .. })) => {
                Err(Error::Conflict(format!("{name:?} could not be restored: {message}")))
            }
        }
    }

    /// An error while the simulation needs the archive for its restore.
    pub(super) fn check_not_loading(&self) -> Result<(), Error> {
        let refusal = || format!("{:?} is being restored; wait for it, or delete it", self.name);
        self.restoring.as_ref().map_or(Ok(()), |_| Err(Error::Conflict(refusal())))
    }

    /// What [`Restore::stop`] is to be.
    pub fn last_stop(&self) -> Option<Stop> {
        let rule_bits = self.met_rule.map(|it| (it.statistic, it.below.to_bits()));
        Some(Stop {
            iteration: self.stopped_at?,
            rule_bits,
            batches_before: self.batches_before_rule,
        })
    }

    /// Makes a new simulation wait for `restore`.
    pub(crate) fn begin_restore(
        &mut self,
        mut restore: Restore,
        verdicts: &[Verdict],
    ) -> Result<(), Error> {
        for (probe, first) in std::mem::take(&mut restore.probes) {
            self.restore_probe(probe, first)?;
        }
        (self.first_commit, self.lsm.commits_end) = (restore.first_commit, restore.first_commit);
        self.base_statistics = std::mem::take(&mut restore.statistics);
        (self.script_marks.has_cycles, self.script_marks.first_sequence) = restore.script_marks;
        self.restore_doubt(std::mem::take(&mut restore.trust), restore.last, verdicts);
        match &restore.kind {
            Restored::Original(watermark, tags) => {
                self.earlier_tags = tags.clone();
                self.restored_id = Some(watermark.lineage.id);
                (self.birth, self.origin) = (watermark.lineage.birth, restore.origin);
                self.watermark = Some(Watermark::clone(watermark));
            }
            Restored::CopyOf(original) => self.copy_of = Some(*original),
        }
        if let Some(index) = restore.index.take() {
            self.adopt_index(index, restore.last);
        }
        (self.has_bookings, self.succession.set_aside) = (true, restore.set_aside.clone());
        // The size of the inputs is not known yet, so a state stands for them.
        let parts = Parts::for_bytes(2 * self.definition.state_bytes());
        let commits_end = self.lsm.commits_end;
        let (is_loaded, is_verified, is_state_damaged, is_lost) = Default::default();
        let restoring = Restoring {
            restore,
            parts,
            commits_end,
            is_loaded,
            is_verified,
            is_state_damaged,
            is_lost,
        };
        self.restoring = Some(Box::new(restoring));
        Ok(())
    }

    /// Whether the simulation has the parcel with these contents.
    pub fn has_restored(&self, contents: &Contents) -> bool {
        match contents {
            Contents::Rows(ack) => self.cohorts.get(&ack.cohort()).is_some_and(|parcel_refs| {
                parcel_refs.binary_search_by_key(&Some(ack.sequence), |it| it.sequences[0]).is_ok()
            }),
            Contents::Piece(ack, _, block) => {
                let assignment = self.assignments.get(&(ack.first_iteration, ack.sequence));
                assignment.is_some_and(|it| it.pieces.iter().any(|piece| piece.0 == *block))
            }
        }
    }

    fn add_records(&mut self, numbers: Range<u64>, records: Records) -> Result<(), Error> {
        let is_sealing_behind = self.is_sealing_behind()
            || self.history.len() >= MAX_UNSEALED_COMMITS
            || self.recent_batches.len() >= MAX_RECENT_BATCHES;
        let is_next =
            |it: &&mut Box<Restoring>| it.restore.stretches.clone().next() == Some(numbers.start);
        let Some(restoring) = self.restoring.as_mut().filter(is_next) else { return Ok(()) };
        if is_sealing_behind {
            return Err(Error::Busy("earlier records have yet to be sealed; try again".into()));
        }
        restoring.restore.stretches.start = numbers.end;
        let (anchor, readings_end) = (self.base.iteration, self.lsm.readings_end());
        let unsealed = self.lsm.commits_end..anchor;
        for (k, record, readings) in records.commits.into_iter().filter(|it| it.0 <= anchor) {
            self.history.extend(unsealed.contains(&k).then_some((k, record)));
            let is_new = k >= readings_end && !readings.is_empty();
            self.readings.extend(is_new.then_some((k, readings)));
            restoring.commits_end = restoring.commits_end.max(k + 1);
        }
        let first = self.next_sequence;
        for (id, ack) in records.batches.into_iter().filter(|it| it.1.sequence >= first) {
            self.next_sequence = ack.sequence + 1;
            self.recent_batches.insert(id, ack);
        }
        self.recount();
        Ok(())
    }
}

impl Ledger {
    /// An error unless a simulation may be created now, with this restore or with none.
    pub(crate) fn check_creation(
        &self,
        owner: &str,
        restore: Option<&Restore>,
    ) -> Result<(), Error> {
        let is_format_10 = self.format() >= Format::V10;
        let lineage = match restore.map(|it| (&it.kind, &it.lineage)) {
            Some((Restored::Original(..), lineage)) => lineage,
            Some((&Restored::CopyOf(original), _))
                if is_format_10 && !self.may_copy(owner, original) =>
            {
                return Err(Error::NotFound(format!("{owner} can no longer read the simulation")));
            }
            _ => return self.check_not_restoring(),
        };
        if lineage.is_among(&self.archive.released) {
            return Err(Error::NotFound("the simulation is being pruned".into()));
        }
        let has_history = |sim: &&Simulation| {
            sim.watermark.iter().any(|it| it.lineage.history() == lineage.history())
        };
        let present = match is_format_10 {
            true => self.simulations.values().find(has_history),
            false => self.with_public_id(lineage.id).ok(),
        };
        let refusal = |name| Error::Conflict(format!("the cluster has it already, as {name:?}"));
        present.map_or(Ok(()), |sim| Err(refusal(&sim.name)))
    }

    /// The epoch in which a simulation that is made now is born.
    pub(crate) fn birth(&self) -> crate::EpochId {
        self.epochs.latest().filter(|_| self.format() >= Format::V10).unwrap_or_default()
    }

    /// Reserves the public id of a simulation that is being restored. If a history that went back
    /// has given that id to another simulation, then this one gets a new id.
    pub(crate) fn reserve_public_id(&mut self, sim: &mut Simulation) {
        let Some(public) = &mut sim.restored_id else { return };
        if self.format() >= Format::V10 {
            if self.simulations.values().any(|other| other.public_id() == *public) {
                *public = sim.id;
                sim.watermark.iter_mut().for_each(|it| it.lineage.id = sim.id);
            }
            (self.last_sim, self.archive.undeleted_at) = (self.last_sim.max(*public), self.index);
        }
        self.archive.restored_ids.insert(*public, sim.id);
    }

    /// Whether `user` may have a temporary copy of `original`.
    fn may_copy(&self, user: &str, original: SimId) -> bool {
        self.newest_of(original).is_ok_and(|Simulation { definition, .. }| {
            let mut users = definition.readers.iter().chain([&definition.owner]);
            users.any(|it| it == user || it == EVERYONE) || self.is_admin(user)
        })
    }

    /// Deletes the temporary copies whose owners may no longer read the originals.
    pub(crate) fn delete_forbidden_copies(&mut self) {
        let is_forbidden = |copy: &&Simulation| {
            copy.copy_of.is_some_and(|original| !self.may_copy(&copy.definition.owner, original))
        };
        let copies = self.simulations.values().filter(|_| self.format() >= Format::V10);
        for copy in Vec::from_iter(copies.filter(is_forbidden).map(|copy| copy.id)) {
            self.delete(copy);
        }
    }

    /// Does so after a change to `original`. Format 9 also deleted the copies of administrators.
    pub(crate) fn delete_unreadable_copies(&mut self, original: SimId) {
        if self.format() >= Format::V10 {
            return self.delete_forbidden_copies();
        }
        let may_read = |user: &String| {
            self.simulations.get(&original).is_some_and(|Simulation { definition, .. }| {
                definition.owner == *user
                    || definition.readers.iter().any(|it| it == user || it == EVERYONE)
            })
        };
        let copies = self.simulations.values().filter(|sim| sim.copy_of == Some(original));
        let unreadable = copies.filter(|copy| !may_read(&copy.definition.owner));
        for copy in Vec::from_iter(unreadable.map(|copy| copy.id)) {
            self.delete(copy);
        }
    }

    pub(super) fn apply_restore_step(&mut self, id: SimId, step: RestoreStep) -> Result<(), Error> {
        let is_alone = self.check_not_restoring().is_ok();
        let is_loaded_as_acknowledged = self.format() >= Format::V10;
        let listed_at = (self.format() >= Format::V10).then_some(self.index);
        let sim = self.simulation_mut(id)?;
        let awaits_index = sim.has_archived_segments();
        let Some(restoring) = &mut sim.restoring else { return Ok(()) };
        let Restore { last, sequences_end, stop, .. } = restoring.restore;
        restoring.is_state_damaged |= matches!(step, RestoreStep::FailOnState(_));
        match step {
            RestoreStep::FailOnLoss => {
                (restoring.is_verified, restoring.is_lost) = (false, true);
                let message = "the cluster has lost a part of it; restore it again".into();
                self.apply_restore_step(id, RestoreStep::Fail(message))?;
            }
            _ if restoring.is_verified => {}
            RestoreStep::DropIndex if awaits_index && !restoring.is_loaded => {
                sim.drop_index();
                self.drop_unused_files();
            }
            RestoreStep::AddParcel(contents, parcel, acked_by) if !restoring.is_loaded => {
                self.add_restored_parcel(id, contents, parcel, &acked_by)?;
            }
            RestoreStep::PartLoaded(part) => drop(restoring.parts.remaining.remove(&part)),
            RestoreStep::AddRecords(numbers, records) => sim.add_records(numbers, records)?,
            RestoreStep::Run
                if restoring.parts.remaining.is_empty()
                    && restoring.restore.stretches.is_empty() =>
            {
                (restoring.is_loaded, sim.until, sim.next_sequence) = (true, last, sequences_end);
                if is_loaded_as_acknowledged {
                    sim.shorten_batches();
                }
                sim.recount();
            }
            RestoreStep::Finish if sim.committed == Some(last) => {
                (restoring.is_verified, sim.failure) = (true, None);
                if let Some(Stop { iteration, rule_bits, batches_before }) = stop {
                    let rule =
                        |(statistic, bits)| StopRule { statistic, below: f64::from_bits(bits) };
                    (sim.stopped_at, sim.met_rule) = (Some(iteration), rule_bits.map(rule));
                    sim.batches_before_rule = batches_before.filter(|&it| it <= sequences_end);
                }
                if is_alone && sim.restoring.take().is_some() && sim.copy_of.is_none() {
                    if let Some((watermark, index)) = sim.watermark.as_mut().zip(listed_at) {
                        watermark.listed_at = index;
                    }
                    self.note_catalog_change();
                }
            }
            RestoreStep::Fail(message) | RestoreStep::FailOnState(message) => {
                let iteration = sim.committed.unwrap_or(sim.base.iteration) + 1;
                sim.failure.get_or_insert(SimulationFailure { iteration, message });
            }
            RestoreStep::AddParcel(..)
            | RestoreStep::Run
            | RestoreStep::Finish
            | RestoreStep::DropIndex => {}
        }
        Ok(())
    }

    fn add_restored_parcel(
        &mut self,
        id: SimId,
        contents: Contents,
        parcel: ParcelId,
        acked_by: &[NodeIncarnation],
    ) -> Result<(), Error> {
        let sim = self.simulation(id)?;
        if sim.has_restored(&contents) {
            return Ok(());
        }
        let (holders, definition) = (self.upload_holders(parcel, acked_by)?, &sim.definition);
        let (rows, bytes) = match &contents {
            Contents::Rows(ack) => (ack.rows.into(), definition.parcel_bytes(ack.rows.into())),
            Contents::Piece(_, fields, block) => (0, fields.piece_bytes(definition, *block)),
        };
        if sim.gives_way {
            self.check_free_room(bytes)?;
            self.leased_parcel_bytes += bytes;
        } else {
            self.check_space(bytes)?;
        }
        self.upload_bytes += bytes;
        self.parcels.insert(parcel, Parcel { holders, rows, bytes });
        let sim = self.simulation_mut(id)?;
        // Parcels arrive in any order, and the lists must be sorted.
        match contents {
            Contents::Rows(ack) => {
                let (parcel_refs, sequence) =
                    (sim.cohorts.entry(ack.cohort()).or_default(), Some(ack.sequence));
                let place = parcel_refs.partition_point(|it| it.sequences[0] < sequence);
                parcel_refs.insert(place, ParcelRef { parcel, sequences: vec![sequence], rows });
            }
            Contents::Piece(ack, fields, block) => {
                let entry = sim.assignments.entry((ack.first_iteration, ack.sequence));
                let empty = || Arc::new(Assignment { fields, pieces: Vec::new() });
                let pieces = &mut Arc::make_mut(entry.or_insert_with(empty)).pieces;
                pieces.insert(pieces.partition_point(|it| it.0 < block), (block, parcel));
            }
        }
        Ok(())
    }
}
