//! The footprint: the one count of the disk and of the ledger's memory that a simulation takes.
//!
//! A quota charges the *promised* footprint, which the simulation will have once it has run as far
//! as it was asked to. The cluster's reservation, the length of chains and the memory pool use the
//! *present* footprint. The two differ only in their numbers of checkpoints and commits, so
//! whatever is added to [`Definition::footprint`] or [`Simulation::footprint`] counts everywhere.
//!
//! States are counted at their raw size, since any iteration may stop compressing.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::settings::{
    FAILURE_BYTES, LEDGER_BYTES_PER_BATCH, LEDGER_BYTES_PER_CHECKPOINT, LEDGER_BYTES_PER_COMMIT,
    LEDGER_BYTES_PER_PARCEL, LEDGER_BYTES_PER_STATISTIC,
};
use crate::{ANCHOR_INTERVAL, Definition, Iteration, SimId, Simulation};

/// A run holds two copies each of its newest commit and of the next.
pub(crate) const RUN_STATES: u64 = 4;
/// The most copies that durable data has.
pub(crate) const MAX_COPIES: u64 = 3;
/// No two records share a page of the disk, so each record is charged one more.
pub(crate) const PAGE_BYTES: u64 = 4096;

/// What one or more simulations take, with one copy of each value on disk. The terms are wide
/// because an endless run's promise does not fit in 64 bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Footprint {
    pub simulations: u128,
    /// The metadata, which every node keeps in memory.
    pub ledger_bytes: u128,
    /// One commit.
    pub state_bytes: u128,
    /// One commit, if superseded commits are retained and so may have to be replayed.
    pub replay_bytes: u128,
    /// The anchors and pinned commits.
    pub checkpoint_bytes: u128,
    /// The parcels and files.
    pub upload_bytes: u128,
}

/// The footprints of many simulations, so that no check visits an idle simulation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Footprints {
    /// The promised footprints, by owner and by whether the priority is above 0.
    pub promised: BTreeMap<(String, bool), Footprint>,
    pub present: Footprint,
    pub by_replay_bytes: BTreeSet<(u128, SimId)>,
}

impl Footprint {
    /// The footprint of a piece of an assignment. It is listed as a parcel, and in its assignment.
    pub fn of_piece(bytes: u64) -> Footprint {
        let ledger_bytes = u128::from(LEDGER_BYTES_PER_PARCEL);
        Footprint { ledger_bytes, upload_bytes: bytes.into(), ..Footprint::default() }
    }

    /// The disk that is needed if durable data has this many `copies`.
    pub fn disk_bytes(&self, copies: u64) -> u64 {
        let durable = (self.checkpoint_bytes + self.upload_bytes) * u128::from(copies);
        saturate(durable + (self.state_bytes + self.replay_bytes) * u128::from(RUN_STATES))
    }

    pub fn plus(self, other: Footprint) -> Footprint {
        self.zip(other, |a, b| a + b)
    }

    /// Subtracts term by term. No term goes below 0.
    pub fn minus(self, other: Footprint) -> Footprint {
        self.zip(other, u128::saturating_sub)
    }

    fn zip(self, other: Footprint, combine: fn(u128, u128) -> u128) -> Footprint {
        Footprint {
            simulations: combine(self.simulations, other.simulations),
            ledger_bytes: combine(self.ledger_bytes, other.ledger_bytes),
            state_bytes: combine(self.state_bytes, other.state_bytes),
            replay_bytes: combine(self.replay_bytes, other.replay_bytes),
            checkpoint_bytes: combine(self.checkpoint_bytes, other.checkpoint_bytes),
            upload_bytes: combine(self.upload_bytes, other.upload_bytes),
        }
    }
}

impl Footprints {
    pub fn add(&mut self, sim: &Simulation) {
        let (account, present) = (self.promised.entry(sim.account()).or_default(), sim.present());
        (*account, self.present) = (account.plus(sim.promised()), self.present.plus(present));
        self.by_replay_bytes.insert((present.replay_bytes, sim.id));
    }

    /// Removes a simulation's footprints. The simulation must not have changed since it was added.
    pub fn subtract(&mut self, sim: &Simulation) {
        let account = self.promised.remove(&sim.account()).expect("the simulation was added");
        let (rest, present) = (account.minus(sim.promised()), sim.present());
        self.promised.extend((rest.simulations > 0).then(|| (sim.account(), rest)));
        self.present = self.present.minus(present);
        self.by_replay_bytes.remove(&(present.replay_bytes, sim.id));
    }
}

impl Definition {
    /// The footprint without batches, with this many `checkpoints` and records of `commits`.
    pub(crate) fn footprint(&self, commit_bytes: u64, checkpoints: u64, commits: u64) -> Footprint {
        // A request's definition still has its module, which will not be in the ledger.
        let inline_bytes = self.model.module.len() as u64;
        let encoded_bytes = postcard::experimental::serialized_size(self).unwrap_or(usize::MAX);
        let statistics = self.model.statistic_words() as u64;
        let record_bytes = LEDGER_BYTES_PER_COMMIT + statistics * LEDGER_BYTES_PER_STATISTIC;
        Footprint {
            simulations: 1,
            ledger_bytes: u128::from(encoded_bytes as u64 - inline_bytes)
                + u128::from(FAILURE_BYTES)
                + u128::from(checkpoints) * u128::from(LEDGER_BYTES_PER_CHECKPOINT)
                + u128::from(commits) * u128::from(record_bytes),
            state_bytes: commit_bytes.into(),
            replay_bytes: if self.retention == 0 { 0 } else { commit_bytes.into() },
            checkpoint_bytes: u128::from(checkpoints) * u128::from(commit_bytes),
            upload_bytes: self.stored_module.map_or(inline_bytes, |it| it.bytes).into(),
        }
    }

    /// The promised footprint of a new simulation.
    pub(crate) fn initial_footprint(&self) -> Footprint {
        self.footprint(self.state_bytes(), 1, 0)
    }

    /// The disk that one copy of a parcel of `rows` observations takes.
    pub(crate) fn parcel_bytes(&self, rows: u64) -> u64 {
        rows * self.row_format().row_bytes() as u64 + PAGE_BYTES
    }

    /// The footprint of parcels with these numbers of rows, and of batch ids that are not sealed.
    pub(crate) fn batch_footprint<'a>(
        &self,
        parcels: impl IntoIterator<Item = u64>,
        ids: impl Iterator<Item = &'a String>,
    ) -> Footprint {
        let ids_bytes: u64 = ids.map(|id| LEDGER_BYTES_PER_BATCH + id.len() as u64).sum();
        let mut footprint = Footprint { ledger_bytes: ids_bytes.into(), ..Footprint::default() };
        for rows in parcels {
            footprint.ledger_bytes += u128::from(LEDGER_BYTES_PER_PARCEL);
            footprint.upload_bytes += u128::from(self.parcel_bytes(rows));
        }
        footprint
    }
}

impl Simulation {
    /// The most disk that one copy of a commit takes.
    pub fn commit_bytes(&self) -> u64 {
        self.definition.state_bytes() + self.blocks * PAGE_BYTES
    }

    /// Adds the simulation's batches and tables to the footprint of its definition.
    fn footprint(&self, of_definition: Footprint) -> Footprint {
        let tables = Footprint { upload_bytes: self.lsm.own_bytes().into(), ..<_>::default() };
        of_definition.plus(self.batch_footprint).plus(tables)
    }

    /// What the simulation takes now, with the anchor that it is about to add. Its states count
    /// only once a piece of them has been sent.
    pub(crate) fn present(&self) -> Footprint {
        let has_cells = self.committed.is_some() || !self.declared.is_empty();
        // A tag on an anchor counts too, because the tag keeps the commit after the anchor expires.
        let named = BTreeSet::from_iter(self.tags.values().chain(&self.forking)).len();
        let checkpoints = self.anchors.len() + named + usize::from(self.is_growing());
        let checkpoints = checkpoints as u64
            + self.multiples_through(self.committed.unwrap_or(self.base.iteration));
        let bytes = if has_cells { self.commit_bytes() } else { 0 };
        let commits = self.history.len() as u64;
        self.footprint(self.definition.footprint(bytes, checkpoints, commits))
            .plus(self.probe_footprint(0))
    }

    pub(crate) fn promised(&self) -> Footprint {
        self.promised_with(&self.definition, self.until)
    }

    /// What the simulation will take with this `definition`, once it has run to `until`.
    pub(crate) fn promised_with(&self, definition: &Definition, until: Iteration) -> Footprint {
        let commits = until.saturating_sub(self.oldest()).min(definition.retention);
        let checkpoints = commits / ANCHOR_INTERVAL + 1 + self.tags.len() as u64;
        let checkpoints = checkpoints.saturating_add(self.multiples_through(until));
        let probes = self
            .probe_footprint(until.saturating_sub(self.committed.unwrap_or(self.base.iteration)));
        self.footprint(definition.footprint(self.commit_bytes(), checkpoints, commits)).plus(probes)
    }

    /// Counts the batches again, after some have been inherited, sealed or dropped.
    pub(crate) fn count_batches(&mut self) {
        let parcels = self.cohorts.values().flatten().map(|parcel_ref| parcel_ref.rows);
        let ids = self.recent_batches.keys();
        let pieces = self.assigned_parcels().map(|(_, bytes)| Footprint::of_piece(bytes));
        self.batch_footprint =
            pieces.fold(self.definition.batch_footprint(parcels, ids), Footprint::plus);
    }

    fn account(&self) -> (String, bool) {
        (self.definition.owner.clone(), self.definition.priority > 0)
    }
}

pub(crate) fn saturate(amount: u128) -> u64 {
    amount.try_into().unwrap_or(u64::MAX)
}
