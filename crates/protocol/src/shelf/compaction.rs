//! Frees disk by rewriting chains of differences as whole blocks.
//!
//! A commit at the end of a chain keeps every record of the chain. If those fill the disk, the next
//! iteration cannot be written, and only a later commit would release them. Rewriting a block
//! takes room too, so a disk with chains also holds a placeholder record of one block's size.

use super::catalog::{self, predecessor};
use super::{History, cells};
use crate::context::Cx;
use crate::{BlockId, Effect, Name, Record};

const PLACEHOLDER: &[u8] = b"\xffplaceholder";

/// Holds the room to rewrite `id` whole. Call it before writing that block as a difference.
pub(super) fn hold_room(cx: &Cx, id: BlockId) {
    let Some(definition) = cx.ledger().definition_of(id.state()) else { return };
    let bytes = definition.grid.region(id.block).volume() * definition.model.state.bytes();
    if bytes <= cx.shelf.placeholder_bytes.get() {
        return;
    }
    cx.shelf.placeholder_bytes.set(bytes);
    let payload = vec![0; bytes].into();
    let written = cx.rt.write(Record { name: PLACEHOLDER.into(), label: Vec::new(), payload });
    let task_cx = cx.clone();
    cx.rt.detach(async move {
        if written.await.is_err() {
            release_room(&task_cx);
        }
    });
}

/// Frees the placeholder, if there is one.
pub(super) fn release_room(cx: &Cx) {
    if cx.shelf.placeholder_bytes.take() > 0 {
        cx.rt.emit(Effect::Release(PLACEHOLDER.into()));
    }
}

/// Compacts one block at a time, until a write fails.
pub(super) async fn compact(cx: &Cx) {
    release_room(cx);
    let names: Vec<Name> = cx.shelf.catalog.borrow().names().collect();
    for name in names {
        let frees_its_chain = cx.shelf.catalog.borrow().ends_chain(name)
            && cx.ledger().keeps(name)
            && !predecessor(name).is_some_and(|before| cx.ledger().keeps(before));
        if let (true, Name::Block(id)) = (frees_its_chain, name)
            && rewrite_whole(cx, id).await.is_none()
        {
            return;
        }
    }
}

async fn rewrite_whole(cx: &Cx, id: BlockId) -> Option<()> {
    let (name, definition) = (Name::Block(id), cx.ledger().definition_of(id.state())?);
    let summary = cx.shelf.catalog.borrow().label(name)?.summary.clone();
    let cells = cells(cx, id).await?;
    let encode = move || History::default().encode(&cells, &definition.model.state, summary);
    let (label, payload) = cx.urgently(encode).await;
    catalog::replace(cx, name, label, payload).await?;
    catalog::release_unwanted(cx, true);
    Some(())
}
