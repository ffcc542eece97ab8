//! Stores the rows of a batch that is sent again, if a rescue has lost them.

use std::rc::Rc;

use bytes::Bytes;

use super::ingest::parcel_targets;
use super::{Gateway, submit};
use crate::ledger::{Ack, Command, Replacement};
use crate::lsm::check_ids;
use crate::storage::SortedRows;
use crate::transfer::{UploadId, upload_rows};
use crate::{Error, Requester, SimId};

/// The acknowledgment of the batch with this id, if its rows are lost.
pub(super) async fn find(cx: &Rc<Gateway>, sim: SimId, id: &str) -> Result<Option<Ack>, Error> {
    let is_lost = |wanted: Option<u64>| {
        let ledger = cx.ledger();
        let is_wanted = |sequence| wanted.is_none_or(|it| it == sequence);
        ledger.simulation(sim).map(|sim| ledger.lost_batches(sim).any(is_wanted))
    };
    if !is_lost(None)? {
        return Ok(None);
    }
    let Some(ack) = check_ids(&cx.transfer, sim, &[id.into()]).await?.acks[0] else {
        return Ok(None);
    };
    Ok(is_lost(Some(ack.sequence))?.then_some(ack))
}

/// Stores `rows`, which have the fingerprint of `ack`.
pub(super) async fn replace(
    cx: &Rc<Gateway>,
    (sim, token): (SimId, Option<[u8; 32]>),
    ack: Ack,
    rows: Bytes,
) -> Result<(), Error> {
    let format = cx.ledger().simulation(sim)?.definition.row_format();
    let packed = cx.compute_urgent(move || SortedRows::pack(format, &[rows])).await;
    let off_grid = |(_, row)| Error::Invalid(format!("row {row} lies off the grid"));
    let (payload, rows) = (packed.map_err(off_grid)?.0, u64::from(ack.rows));
    let (me, upload_id) = (cx.joined().await.node, UploadId::new(&cx.transfer).await);
    let parcel = upload_id.id;
    let nodes = parcel_targets(&cx.ledger(), me, parcel, (rows, payload.len()));
    let acked_by =
        upload_rows(&cx.transfer, (parcel, format.row_bytes()), payload, (nodes, &[]), false)
            .await?;
    let replacement = Replacement { sim, sequence: ack.sequence, parcel, rows, acked_by };
    let author = Requester { token, ..Requester::CLUSTER };
    submit(cx, &author, Command::ReplaceBatch(replacement.into())).await.map(drop)
}
