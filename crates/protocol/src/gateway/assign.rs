//! Takes in assignments: stores each piece as a parcel, and then has the ledger confirm the pieces.

use std::rc::Rc;
use std::slice::from_ref;

use bytes::Bytes;
use stratus_grid::{Block, Cells, Digest};

use super::ingest::{acknowledge, parcel_targets};
use super::leases::make_room;
use super::settings::MAX_CODED_PIECE_BYTES;
use super::{Gateway, check_name, lookup_or_sync, submit};
use crate::ledger::{Ack, Command, Confirmation, DraftId, NewPiece};
use crate::lsm::{Checked, check_ids};
use crate::message::RecordMeta;
use crate::request::ClientResult;
use crate::transfer::{UploadId, upload};
use crate::{Error, Ledger, Name, Priority, Requester, Response};

pub(super) async fn store_piece(
    cx: &Rc<Gateway>,
    requester: &Requester,
    to: DraftId,
    block: Block,
    cells: Bytes,
) -> ClientResult {
    check_name("batch id", &to.id)?;
    let definition = lookup_or_sync(cx, |it| Ok(it.simulation(to.sim)?.definition.clone())).await?;
    to.fields.check(&definition)?;
    let (grid, region) = (definition.grid, definition.grid.region(block));
    let size = region.volume() * to.fields.bytes();
    if cells.len() != size || size == 0 {
        return Err(Error::Invalid(format!("the piece takes {size} bytes, not {}", cells.len())));
    }
    let (_admission, schema) = (cx.admit(size, Some(to.sim))?, to.fields.schema(&definition));
    let encode = move || {
        let digest = Digest::of_part(&grid, &region, &cells);
        match size <= MAX_CODED_PIECE_BYTES {
            true => (digest, stratus_codec::encode(&Cells::new(region, cells), &schema, &[])),
            false => (digest, cells),
        }
    };
    let (digest, payload) = cx.compute(Priority::Coding, encode).await;
    // A resent assignment needs only its digest, even while new data is refused.
    let accepted = lookup_or_sync(cx, |ledger| ledger.check_piece(&to, block, digest)).await;
    if check_ids(&cx.transfer, to.sim, from_ref(&to.id)).await?.acks[0].is_none() {
        accepted?;
        make_room(cx, size as u64).await?;
        let (me, upload_id) = (cx.joined().await.node, UploadId::new(&cx.transfer).await);
        let (parcel, label) = (upload_id.id, RecordMeta::default());
        let mut nodes = parcel_targets(&cx.ledger(), me, parcel, (0, size));
        let readers = cx.ledger().readers_of_piece(to.sim, block).to_vec();
        nodes.sort_by_key(|node| !readers.contains(node));
        let acked_by = upload(&cx.transfer, Name::Parcel(parcel), label, payload, nodes).await?;
        submit(cx, requester, Command::AddPiece(to, NewPiece { block, digest, parcel, acked_by }))
            .await?;
    }
    Ok(Response::Digest(digest))
}

pub(super) async fn confirm(
    cx: &Rc<Gateway>,
    requester: &Requester,
    of: DraftId,
    sent: Confirmation,
) -> ClientResult {
    sent.booking().check()?;
    let definition = lookup_or_sync(cx, |it| Ok(it.simulation(of.sim)?.definition.clone())).await?;
    let (grid, state) = (definition.grid, &definition.model.state);
    let Some(ack) = find_or_confirm(cx, requester, &of, &sent).await? else {
        return Ok(Response::Done);
    };
    let (first, last) = (grid.region(*sent.blocks.start()), grid.region(*sent.blocks.end()));
    // The fingerprint is of all the pieces, so a client that has sent only a part compares sources.
    let is_part = ack.is_assignment && (first.low, last.high) != ([0; 3], grid.shape());
    let is_same = is_part && of.is_source_of(state, &ack)
        || of.fields.have_fingerprint(state, sent.digest, ack.fingerprint);
    acknowledge(&of.id, ack, sent.booking(), is_same)
}

/// The acknowledgment that has this id, or `None` if other pieces have yet to be confirmed.
async fn find_or_confirm(
    cx: &Rc<Gateway>,
    requester: &Requester,
    of: &DraftId,
    sent: &Confirmation,
) -> Result<Option<Ack>, Error> {
    loop {
        let Checked { acks, below } = check_ids(&cx.transfer, of.sim, from_ref(&of.id)).await?;
        if acks[0].is_some() {
            // Pieces can arrive at nodes that do not know of the assignment yet.
            submit(cx, requester, Command::DiscardDraft(of.sim, of.id.clone())).await?;
            return Ok(acks[0]);
        }
        let outcome =
            submit(cx, requester, Command::ConfirmPieces(of.clone(), sent.clone(), below)).await;
        let ledger: &Ledger = &cx.ledger();
        let sim = ledger.simulation(of.sim)?;
        if let Some(&ack) = sim.recent_batches.get(&of.id) {
            return Ok(Some(ack));
        }
        // Otherwise batches have been sealed since the check, and this one may be among them.
        if sim.lsm.batches_end <= below {
            return outcome.map(|_| None);
        }
    }
}
