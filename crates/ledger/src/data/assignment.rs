//! Assignments: new values for some fields of every cell.
//!
//! An assignment is a batch of cells. It has an id, a sequence and a first iteration, and that
//! iteration reads the previous commit with the assigned fields replaced. The commit itself never
//! changes. Each piece of an assignment is a parcel, so it is repaired and drained like any other.
//!
//! The pieces arrive in many requests, and collect in a *draft*. A client that has sent some pieces
//! confirms them by their digest, so pieces that are left from an abandoned attempt are never mixed
//! in. Clients that share the work must name the same source, so their states are never mixed
//! either. The entry that confirms the last piece adds the assignment. Unconfirmed pieces lapse once
//! no client adds to their draft any more.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stratus_grid::{Block, Digest, Schema};

use super::disk_space::PAGE_BYTES;
use super::settings::MAX_DRAFTS;
use crate::{
    Ack, Booking, Definition, Error, Fields, Format, Index, Iteration, Ledger, NewBatch, NodeId,
    NodeIncarnation, Parcel, ParcelId, SimId, Simulation,
};

/// New values for some fields of every cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    /// The fields.
    pub fields: Fields,
    /// Blocks that tile the grid, in key order, each with the parcel that holds its cells.
    pub pieces: Vec<(Block, ParcelId)>,
}

/// What has arrived of an assignment, or of [batches that count together](super::parts).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Draft {
    fields: Fields,
    pub(super) source: u64,
    pieces: BTreeMap<Block, DraftPiece>,
    changed_at: Index,
    #[serde(with = "crate::since_format_10")]
    pub(super) parts: BTreeMap<u32, (ParcelId, NewBatch)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct DraftPiece {
    parcel: ParcelId,
    digest: Digest,
    is_confirmed: bool,
}

/// Names an assignment in a request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DraftId {
    /// The simulation.
    pub sim: SimId,
    /// The assignment's id, which no batch of the simulation may have.
    pub id: String,
    /// The fields.
    pub fields: Fields,
    /// A hash of all the assigned values, from a client that sends only a part of them.
    pub source: u64,
}

/// A piece that has been stored, and is to be recorded in the ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewPiece {
    /// The piece's cells.
    pub block: Block,
    /// The digest of the piece's values.
    pub digest: Digest,
    /// The parcel that holds the piece.
    pub parcel: ParcelId,
    /// The nodes that have flushed the parcel.
    pub acked_by: Vec<NodeIncarnation>,
}

/// A client's statement of which pieces it has sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Confirmation {
    /// The first and the last piece.
    pub blocks: RangeInclusive<Block>,
    /// The sum of the pieces' digests.
    pub digest: Digest,
    /// The iteration that is to read the new values, or `None` for the first that has not started.
    pub at: Option<Iteration>,
    /// See [`Booking::room_until`].
    #[serde(with = "crate::since_format_10")]
    pub room_until: Option<Iteration>,
}

impl Fields {
    /// The size of these fields in all cells.
    fn whole_bytes(&self, definition: &Definition) -> u64 {
        definition.grid.whole().volume() as u64 * self.bytes() as u64
    }

    /// The disk that one copy of a piece takes.
    pub(crate) fn piece_bytes(&self, definition: &Definition, block: Block) -> u64 {
        (definition.grid.region(block).volume() * self.bytes()) as u64 + PAGE_BYTES
    }
}

impl DraftId {
    /// Whether these are the source and the fields of an assignment that is complete. One of
    /// storage format 9 has kept only its source.
    pub fn is_source_of(&self, state: &Schema, ack: &Ack) -> bool {
        self.fields.have_fingerprint(state, Digest(self.source), ack.source)
            || self.source == ack.source
    }
}

impl Draft {
    fn has_confirmed_piece(&self) -> bool {
        self.pieces.values().any(|it| it.is_confirmed)
    }

    fn is_of(&self, id: &DraftId) -> bool {
        self.fields == id.fields && self.source == id.source
    }
}

impl Confirmation {
    /// An assignment takes part in one iteration.
    pub fn booking(&self) -> Booking {
        let Confirmation { at, room_until, .. } = *self;
        Booking { at, lifetime: Some(1), room_until, ..Booking::default() }
    }
}

impl Simulation {
    /// The assignments that `iteration` reads, in the order in which they are applied.
    pub fn assigned(&self, iteration: Iteration) -> Vec<Arc<Assignment>> {
        let assignments = self.assignments.range((iteration, 0)..=(iteration, u64::MAX));
        assignments.map(|(_, assignment)| assignment.clone()).collect()
    }

    /// The drafts that hold anything unconfirmed, each with the entry that last added to it.
    pub fn unconfirmed_drafts(&self) -> impl Iterator<Item = (&String, Index)> {
        let is_confirmed =
            |it: &Draft| it.parts.is_empty() && it.pieces.values().all(|piece| piece.is_confirmed);
        self.drafts
            .iter()
            .filter(move |(_, it)| !is_confirmed(it))
            .map(|(id, it)| (id, it.changed_at))
    }

    /// The parcels of the simulation's assignments and drafts, each with the disk that a copy takes.
    pub(crate) fn assigned_parcels(&self) -> impl Iterator<Item = (ParcelId, u64)> {
        let kept = self.acknowledged_assignments().flat_map(|(_, assignment)| {
            assignment.pieces.iter().map(|&(block, parcel)| (&assignment.fields, block, parcel))
        });
        let drafted = self.drafts.values().flat_map(|draft| {
            draft.pieces.iter().map(|(&block, piece)| (&draft.fields, block, piece.parcel))
        });
        let all = kept.chain(drafted);
        let parts = self.drafts.values().flat_map(|draft| draft.parts.values());
        let parts =
            parts.map(|(parcel, it)| (*parcel, self.definition.parcel_bytes(it.rows.into())));
        all.map(|(fields, block, parcel)| (parcel, fields.piece_bytes(&self.definition, block)))
            .chain(parts)
    }
}

impl Ledger {
    /// The nodes that hold the state where `piece` begins. Their steps will read that piece.
    pub fn readers_of_piece(&self, sim: SimId, piece: Block) -> &[NodeId] {
        let Some(plan) = self.head(sim).and_then(|(_, run)| self.plan_of(run)) else { return &[] };
        let nodes = &plan.assignments[plan.position_of_key(piece.first_key())].nodes;
        &nodes[..nodes.len().min(2)]
    }

    /// An error unless a simulation can take this piece.
    pub fn check_piece(&self, to: &DraftId, block: Block, digest: Digest) -> Result<(), Error> {
        let sim = self.simulation(to.sim)?;
        sim.check_restored().and(sim.check_running()).and(self.check_durability())?;
        self.archive.continuity.check_current()?;
        let differs = |draft: &Draft| match draft.is_of(to) {
            true => {
                draft.pieces.get(&block).is_some_and(|it| it.is_confirmed && it.digest != digest)
            }
            false => draft.has_confirmed_piece(),
        };
        if sim.drafts.get(&to.id).is_some_and(differs) {
            return Err(Error::Conflict(format!(
                "a part of the assignment {:?} was first sent with other values; give this one an \
                 id of its own",
                to.id
            )));
        }
        let bytes = to.fields.piece_bytes(&sim.definition, block);
        self.check_memory_for_piece(bytes - PAGE_BYTES)?;
        let draft = sim.drafts.get(&to.id);
        // A piece that is sent again replaces the first.
        if draft.is_some_and(|it| it.is_of(to) && it.pieces.contains_key(&block)) {
            return Ok(());
        }
        let usage = |bytes| Simulation::piece_usage(bytes, draft.is_none().then_some(&to.id));
        if self.format() < Format::V10 {
            return self.check_quota(&sim.definition, usage(bytes)).and(self.check_space(bytes));
        }
        // A piece is taken only if all the rest fits too. So of several assignments that do not fit
        // together, one can always finish. Any other draft of this id is about to be displaced.
        let whole = to.fields.whole_bytes(&sim.definition) + PAGE_BYTES;
        let pieces = draft.into_iter().flat_map(|it| it.pieces.values());
        let held = pieces.map(|it| self.parcels[&it.parcel].bytes - PAGE_BYTES);
        let rest = whole.saturating_sub(held.sum()).max(bytes);
        self.check_quota(&sim.definition, usage(rest))?;
        self.check_space_for_input(sim, rest).or_else(|full| {
            let advice = "assign fewer fields, shorten the retention, or add a machine";
            self.check_space_alone(sim, whole, "this assignment", advice).and(Err(full))
        })
    }

    /// Adds a piece to a draft, in place of any piece that the draft has for the same block.
    pub(crate) fn add_piece(&mut self, to: DraftId, piece: NewPiece) -> Result<(), Error> {
        let (NewPiece { block, digest, parcel, acked_by }, sim) = (piece, self.simulation(to.sim)?);
        if sim.recent_batches.contains_key(&to.id) || self.parcels.contains_key(&parcel) {
            return Ok(());
        }
        self.check_piece(&to, block, digest)?;
        let holders = self.upload_holders(parcel, &acked_by)?;
        let bytes = to.fields.piece_bytes(&sim.definition, block);
        let is_new = !sim.drafts.get(&to.id).is_some_and(|draft| draft.is_of(&to));
        let usage = Simulation::piece_usage(bytes, is_new.then_some(&to.id));
        self.upload_bytes += bytes;
        self.parcels.insert(parcel, Parcel { holders, rows: 0, bytes });
        let draft = self.open_draft(to.sim, &to.id, to.fields, to.source)?;
        let is_confirmed = draft.pieces.get(&block).is_some_and(|it| it.is_confirmed);
        match draft.pieces.insert(block, DraftPiece { parcel, digest, is_confirmed }) {
            Some(old) => self.drop_parcel(old.parcel),
            None => self.simulation_mut(to.sim)?.count_parcel(usage),
        }
        Ok(())
    }

    /// The draft of these fields and this source. A new one displaces any other of its id, or else
    /// the idlest if there are too many.
    pub(super) fn open_draft(
        &mut self,
        sim: SimId,
        id: &str,
        fields: Fields,
        source: u64,
    ) -> Result<&mut Draft, Error> {
        let drafts = &self.simulation(sim)?.drafts;
        let keeps_shares = self.format() >= Format::V10;
        let idle = drafts.iter().filter(|(_, it)| !(keeps_shares && it.has_confirmed_piece()));
        let displaced = match drafts.get(id) {
            Some(draft) => (draft.fields != fields || draft.source != source).then_some(id),
            None if idle.clone().count() < MAX_DRAFTS => None,
            None => idle.min_by_key(|(_, it)| it.changed_at).map(|(id, _)| id.as_str()),
        };
        if let Some(id) = displaced.map(str::to_owned) {
            self.discard_draft(sim, &id)?;
        }
        let (changed_at, (pieces, parts)) = (self.index, Default::default());
        let new = Draft { fields, source, pieces, changed_at, parts };
        let draft = self.simulation_mut(sim)?.drafts.entry(id.into()).or_insert(new);
        draft.changed_at = changed_at;
        Ok(draft)
    }

    /// Confirms some pieces of a draft. If all are then confirmed, it adds the assignment.
    pub(crate) fn confirm_pieces(
        &mut self,
        of: DraftId,
        confirmation: &Confirmation,
        checked_below: u64,
    ) -> Result<(), Error> {
        let sim = self.simulation(of.sim)?;
        if sim.recent_batches.contains_key(&of.id) {
            return self.discard_draft(of.sim, &of.id);
        }
        sim.check_new_id(checked_below).and(self.check_room_for_id(sim))?;
        let cohort = sim.cohort_for(confirmation.booking())?;
        self.check_draft(sim, &of, confirmation)?;
        self.check_room_until(sim, confirmation.room_until, [], 0)?;
        let (definition, format) = (sim.definition.clone(), self.format());
        let fingerprint = |digest| of.fields.fingerprint(&definition.model.state, digest, format);
        // With the fields in it, a client that has sent only a share can be compared with the whole.
        let source = if format >= Format::V10 { fingerprint(Digest(of.source)) } else { of.source };
        let member = of.fields.member(&definition.model.state).filter(|_| format >= Format::V12);
        let is_since_format_11 = self.format() >= Format::V11;
        let is_movable = confirmation.at.is_none() && self.format() >= Format::V12;
        let sim = self.simulation_mut(of.sim)?;
        let pieces = &mut sim.drafts.get_mut(&of.id).expect("the draft was checked").pieces;
        pieces.range_mut(confirmation.blocks.clone()).for_each(|(_, it)| it.is_confirmed = true);
        let confirmed = pieces.iter().filter(|(_, it)| it.is_confirmed).map(|(&block, _)| block);
        if !sim.definition.grid.is_tiled_by(confirmed) || pieces.values().any(|it| !it.is_confirmed)
        {
            return Ok(());
        }
        let Draft { fields, pieces, .. } = sim.drafts.remove(&of.id).expect("it was just found");
        let ack = Ack {
            sequence: sim.next_sequence,
            first_iteration: cohort.first,
            lifetime: cohort.lifetime,
            reach: None,
            is_assignment: true,
            source,
            rows: 0,
            dropped: 0,
            fingerprint: fingerprint(pieces.values().map(|it| it.digest).sum()),
            key: 0,
            is_since_format_11,
            member,
        };
        let pieces = pieces.into_iter().map(|(block, piece)| (block, piece.parcel)).collect();
        sim.assignments.insert((cohort.first, ack.sequence), Assignment { fields, pieces }.into());
        sim.record_ack(of.id, ack);
        if is_movable {
            sim.note_unbooked(ack.sequence);
        }
        sim.recount();
        Ok(())
    }

    /// An error unless the draft has the pieces that the client sent, and no piece lacks a copy.
    fn check_draft(
        &self,
        sim: &Simulation,
        of: &DraftId,
        sent: &Confirmation,
    ) -> Result<(), Error> {
        self.archive.continuity.check_current()?;
        let is_as_sent = |draft: &&Draft| {
            let digests = || draft.pieces.range(sent.blocks.clone()).map(|(_, it)| it.digest);
            !sent.blocks.is_empty() && draft.is_of(of) && sent.digest == digests().sum()
        };
        let Some(draft) = sim.drafts.get(&of.id).filter(is_as_sent) else {
            return Err(Error::NotFound(format!(
                "the cluster does not have these pieces of the assignment {:?}; send them again",
                of.id
            )));
        };
        draft.pieces.values().try_for_each(|it| {
            self.check_copies(&self.non_draining(&self.parcels[&it.parcel].holders))
        })
    }

    /// Drops a draft, unless some client has had a share of it confirmed.
    pub(crate) fn abandon_draft(&mut self, sim: SimId, id: &str) -> Result<(), Error> {
        match self.simulation(sim)?.drafts.get(id).is_some_and(Draft::has_confirmed_piece) {
            true => Ok(()),
            false => self.discard_draft(sim, id),
        }
    }

    /// Drops all of a draft but the shares that have been confirmed.
    pub(crate) fn lapse_draft(&mut self, sim: SimId, id: &str) {
        let Ok(sim) = self.abandon_draft(sim, id).and(self.simulation_mut(sim)) else { return };
        let Some(draft) = sim.drafts.get_mut(id) else { return };
        let lapsed = Vec::from_iter(draft.pieces.extract_if(.., |_, it| !it.is_confirmed));
        sim.recount();
        lapsed.into_iter().for_each(|(_, piece)| self.drop_parcel(piece.parcel));
    }

    /// Drops a draft, if it exists.
    pub(crate) fn discard_draft(&mut self, sim: SimId, id: &str) -> Result<(), Error> {
        let sim = self.simulation_mut(sim)?;
        let Some(draft) = sim.drafts.remove(id) else { return Ok(()) };
        sim.recount();
        draft.pieces.values().for_each(|piece| self.drop_parcel(piece.parcel));
        draft.parts.values().for_each(|(parcel, _)| self.drop_parcel(*parcel));
        Ok(())
    }
}
