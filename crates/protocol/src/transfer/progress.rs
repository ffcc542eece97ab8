//! Tells an upload that is slow from one that is stuck.
//!
//! A link fails its calls once their bytes stop. So while a call is open and its node says that the
//! body has yet to arrive, the body is moving. A node that hangs says nothing, and one whose disk
//! hangs has the body.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use bytes::Bytes;

use super::Transfer;
use super::settings::PROGRESS_PERIOD;
use crate::message::{DataRequest, PeerResponse};
use crate::peers::call;
use crate::runtime::OnDrop;
use crate::{Name, NodeId};

/// The uploads that have reached this node, and have no response yet.
#[derive(Default)]
pub(super) struct Arrived(RefCell<Vec<Name>>);

impl Arrived {
    /// Counts an upload until the guard is dropped.
    pub fn enter(&self, name: Name) -> impl Drop {
        self.0.borrow_mut().push(name);
        OnDrop(move || {
            let mut names = self.0.borrow_mut();
            let position = names.iter().position(|&it| it == name).expect("it was entered");
            names.swap_remove(position);
        })
    }
}

pub(crate) fn serve_progress(cx: &Transfer, name: Name) -> Option<(PeerResponse, Bytes)> {
    let is_here =
        cx.arrived.0.borrow().contains(&name) || cx.store.catalog.borrow().label(name).is_some();
    (!is_here).then_some((PeerResponse::NotArrived, Bytes::new()))
}

/// Sets `has_moved` now and then while a record is on its way to `node`. It must run only while the
/// call with that record is open.
pub(super) async fn watch(cx: &Rc<Transfer>, node: NodeId, name: Name, has_moved: &Cell<bool>) {
    loop {
        cx.rt.sleep(PROGRESS_PERIOD).await;
        let asking = call(&cx.peers, node, DataRequest::Progress(name), Bytes::new());
        if let Some((PeerResponse::NotArrived, _)) = Box::pin(asking).await {
            has_moved.set(true);
        }
    }
}
