//! Frees disk by rewriting chains of differences as whole blocks.
//!
//! A commit at the end of a chain keeps every record of the chain. If those fill the disk, the next
//! iteration cannot be written, and only a later commit would release them.

use super::catalog::{self, predecessor};
use super::{History, cells};
use crate::context::Cx;
use crate::{BlockId, Name};

/// Compacts one block at a time, until a write fails.
pub(super) async fn compact(cx: &Cx) {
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
