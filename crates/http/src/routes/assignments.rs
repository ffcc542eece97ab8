//! Assignment routes: new values for fields of the state, which a client sends in pieces.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use serde::Deserialize;
use serde_json::json;
use stratus_grid::{Block, Digest, Schema};
use stratus_protocol::ledger::{Confirmation, DraftId, Fields};
use stratus_protocol::{Iteration, Request, Response};

use super::history::Acknowledgment;
use super::holders::url_of;
use super::inputs::{await_turn, check_batch_id, checked_piece, receive_input};
use super::{HttpResult, brief, changed};
use crate::Shared;
use crate::caller::Caller;
use crate::error::{Kind, Result};
use crate::extract::{JsonBody, Path, Query};
use crate::offload::{offload, render};
use crate::path_simulation::{Owned, PathSimulation};

/// Every node's ledger lists each piece. So an assignment has about this many pieces at most, as
/// long as they stay within the sizes below.
const MAX_PIECES: usize = 2048;
const MIN_PIECE_BYTES: usize = 1 << 20;
const MAX_PIECE_BYTES: usize = 64 << 20;
/// A piece costs an entry of the log and three flushes. So once there are enough pieces to keep all
/// nodes busy, they grow to the size of a block.
const ENOUGH_PIECES: usize = 32;
const EFFICIENT_PIECE_BYTES: usize = 4 << 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Selection {
    /// The names of the fields, in the model's order, with commas between them.
    fields: String,
    /// The one member that is assigned of each field.
    member: Option<usize>,
    /// The client's hash of all the cells, in hexadecimal. Clients that share the pieces give the
    /// same one.
    source: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Sent {
    /// The digests of consecutive pieces.
    digests: Vec<String>,
    #[serde(default)]
    first_piece: usize,
    at: Option<Iteration>,
    room_until: Option<Iteration>,
}

/// How an assignment to some fields is divided.
struct Layout {
    draft: DraftId,
    /// The assigned fields alone.
    schema: Schema,
    pieces: Vec<Block>,
}

/// The fields of the state with these names, which must be in the model's order, or one `member` of
/// each.
pub(super) fn named_fields<'a>(
    sim: &PathSimulation,
    names: impl Iterator<Item = &'a str>,
    member: Option<usize>,
) -> Result<Fields> {
    let mut variables = sim.definition.model.state.variables().into_iter();
    let span = |name| match variables.find(|variable| variable.name == name) {
        Some(variable) => member.map_or(Ok(variable.bytes.clone()), |member| {
            let lacking = || Kind::Invalid.with_message(format!("'{name}' has no member {member}"));
            variable.members(member..member.saturating_add(1)).ok_or_else(lacking)
        }),
        None => Err(Kind::Invalid.with_message(format!(
            "'{name:.100}' is not a field of the state, or is not in the model's order"
        ))),
    };
    names.map(span).collect::<Result<_>>().map(Fields)
}

impl Layout {
    fn of(sim: &PathSimulation, id: String, selection: &Selection) -> Result<Layout> {
        check_batch_id(&id)?;
        let (state, grid) = (&sim.definition.model.state, sim.definition.grid);
        let fields = named_fields(sim, selection.fields.split(','), selection.member)?;
        let schema = Schema(fields.values(state).map(|(field, _)| field.clone()).collect());
        let bytes = grid.whole().volume() * schema.bytes();
        let least_bytes = (bytes / ENOUGH_PIECES).clamp(MIN_PIECE_BYTES, EFFICIENT_PIECE_BYTES);
        let piece_bytes = (2 * bytes / MAX_PIECES).clamp(least_bytes, MAX_PIECE_BYTES);
        let pieces = grid.tiles(piece_bytes / schema.bytes());
        let source = super::inputs::parse_hash("source", selection.source.clone())?;
        let draft = DraftId { sim: sim.id, id, fields, source };
        Ok(Layout { draft, schema, pieces })
    }

    fn piece(&self, index: usize) -> Result<Block> {
        let message = || format!("the assignment has {} pieces", self.pieces.len());
        self.pieces.get(index).copied().ok_or_else(|| Kind::Invalid.with_message(message()))
    }
}

pub(super) async fn pieces(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    Owned(sim): Owned,
    Path((_, id)): Path<(String, String)>,
    Query(selection): Query<Selection>,
) -> HttpResult {
    let (blocks, id) = (Layout::of(&sim, id, &selection)?.pieces, sim.id);
    let pieces = server.cluster.look(move |ledger| {
        let place = |block| (block, url_of(ledger, ledger.readers_of_piece(id, block)));
        Ok(Vec::from_iter(blocks.into_iter().map(place)))
    });
    let pieces = pieces.await?.into_iter().enumerate().map(move |(index, (block, url))| {
        let region = sim.definition.grid.region(block);
        let (low, high) = (sim.seen(region.low), sim.seen(region.high));
        json!({"index": index, "low": low, "high": high, "urls": url.as_slice()})
    });
    render(&server, &caller, || json!({"pieces": pieces.collect::<Vec<_>>()})).await
}

pub(super) async fn store(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    Owned(sim): Owned,
    Path((_, id, index)): Path<(String, String, usize)>,
    Query(selection): Query<Selection>,
    body: Body,
) -> HttpResult {
    let caller = caller.sending_to(sim.definition.priority);
    let upload = receive_input(&server, &caller, &sim, body, MAX_PIECE_BYTES).await?;
    await_turn(&server, &caller, &sim, &upload.parts).await?;
    let checking = offload(move || {
        let (layout, (cells, share)) = (Layout::of(&sim, id, &selection)?, upload.join());
        let block = layout.piece(index)?;
        let cells = checked_piece(&sim, &layout.schema, sim.definition.grid.region(block), cells)?;
        Ok((Request::StorePiece { to: layout.draft, block, cells }, share))
    });
    let (request, _share) = checking.await?;
    let Response::Digest(digest) = server.cluster.ask_for(&caller, request).await? else {
        unreachable!("a piece gets its digest")
    };
    brief(json!({"digest": digest.to_string()}))
}

pub(super) async fn confirm(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    Owned(sim): Owned,
    Path((_, id)): Path<(String, String)>,
    Query(selection): Query<Selection>,
    JsonBody(Sent { digests, first_piece, at, room_until }): JsonBody<Sent>,
) -> HttpResult {
    let layout = Layout::of(&sim, id.clone(), &selection)?;
    let parsed = digests.iter().map(|it| u64::from_str_radix(it, 16).ok().map(Digest));
    let Some(digest) = parsed.sum::<Option<Digest>>().filter(|_| !digests.is_empty()) else {
        return Err(Kind::Invalid.with_message("'digests' must list what each piece returned"));
    };
    let blocks = layout.piece(first_piece)?..=layout.piece(first_piece + digests.len() - 1)?;
    if digests.len() < layout.pieces.len() && selection.source.is_none() {
        let message = "only some pieces are confirmed, so give 'source', a hash of all the cells";
        return Err(Kind::Invalid.with_message(message));
    }
    let sent = Confirmation { blocks, digest, at, room_until };
    match server.cluster.change(&caller, Request::ConfirmPieces { of: layout.draft, sent }).await? {
        Response::Ack(ack) => brief(json!(Acknowledgment::of(&sim, id, ack))),
        _ => brief(json!({})),
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Discarding {
    #[serde(default)]
    if_unconfirmed: bool,
}

pub(super) async fn discard(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    Owned(sim): Owned,
    Path((_, id)): Path<(String, String)>,
    Query(Discarding { if_unconfirmed }): Query<Discarding>,
) -> HttpResult {
    check_batch_id(&id)?;
    changed(&server, &caller, Request::DiscardDraft { sim: sim.id, id, if_unconfirmed }).await
}
