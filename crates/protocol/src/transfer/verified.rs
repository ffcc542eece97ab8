//! Stores a verified record where this node may have an unverified one under the same name.
//!
//! An unverified block is normally released, but it stays while a later record is coded against it.

use std::rc::Rc;

use bytes::Bytes;

use crate::Name;
use crate::ledger::Command;
use crate::message::RecordMeta;
use crate::peers::{Peers, propose};
use crate::storage::{self, LocalStore};

/// Flushes a verified record. A block that is already here is compared with it instead: a wrong
/// one is replaced, and for a right one the ledger records the digest, so that it can be claimed.
pub(crate) async fn store_verified(
    peers: &Rc<Peers>,
    store: &Rc<LocalStore>,
    name: Name,
    (label, payload): (RecordMeta, Bytes),
) {
    let digest = label.summary.digest;
    storage::drop_if_wrong(store, name, digest);
    storage::store(store, name, label, payload);
    let is_verified = store.catalog.borrow().is_verified(&store.ledger(), name);
    if let (Name::Block(id), false) = (name, is_verified) {
        propose(peers, Command::ConfirmDigest(id, digest)).await.ok();
    }
    storage::flushed(store, name).await;
}
