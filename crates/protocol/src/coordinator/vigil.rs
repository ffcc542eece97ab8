//! Keeps one question open at every node.
//!
//! The question tells the node who leads, so that none goes on waiting for a leader that is
//! paused. And it ends the moment that the node's process does, which silence takes long to show.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;

use super::Coordinator;
use crate::context::{self, Cx};
use crate::ledger::Witness;
use crate::message::Question;
use crate::runtime::Task;
use crate::{Ledger, LinkError};

const RETRY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Vigils(BTreeMap<Witness, Task>);

impl Vigils {
    pub fn review(&mut self, cx: &Cx, coordinator: &Rc<Coordinator>, ledger: &Ledger) {
        self.0.retain(|&witness, _| ledger.stands(witness));
        for member in ledger.members.iter().filter(|member| member.is_alive()) {
            let witness = (member.id, member.incarnation);
            let vigil = || keep(cx.clone(), coordinator.clone(), witness, member.address);
            self.0.entry(witness).or_insert_with(|| cx.rt.spawn(vigil()));
        }
    }
}

async fn keep(cx: Cx, coordinator: Rc<Coordinator>, witness: Witness, address: SocketAddr) {
    let mut was_closed = false;
    loop {
        let lead = Question::Lead(coordinator.term, cx.config.address);
        let error = context::ask(&cx, address, lead, Bytes::new()).await.err();
        // A node that refuses this link for good, but still reports, has not ended again and again.
        let is_closed = error == Some(LinkError::Closed);
        if is_closed && !was_closed {
            coordinator.watch.borrow_mut().vanished(witness.0, cx.rt.now());
        }
        was_closed = is_closed;
        if error.is_some() {
            cx.rt.sleep(RETRY).await;
        }
    }
}
