//! The leader's line to every node.
//!
//! It first says who leads, so that no node goes on waiting for a leader that is paused. Then, while
//! there are simulations, it keeps a question open. That ends the moment that the node's process
//! does, which silence would take long to show.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;

use super::Coordinator;
use crate::context::{self, Cx};
use crate::ledger::Witness;
use crate::message::Question;
use crate::runtime::{Task, unless};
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
    let has_work = |ledger: &Ledger| !ledger.simulations.is_empty();
    let (mut question, mut was_closed) =
        (Question::Lead(coordinator.term, cx.config.address), false);
    loop {
        let is_vigil = matches!(question, Question::Vigil);
        let asking = context::ask(&cx, address, question, Bytes::new());
        let ended = unless(cx.when(|ledger| is_vigil && !has_work(ledger)), asking).await;
        let error = ended.and_then(Result::err);
        // A node that refuses this link for good, but still reports, has not ended again and again.
        let is_closed = error == Some(LinkError::Closed);
        if is_closed && !was_closed {
            coordinator.watch.borrow_mut().vanished(witness.0, cx.rt.now());
        }
        if error.is_some() {
            cx.rt.sleep(RETRY).await;
        }
        cx.when(has_work).await;
        (question, was_closed) = (Question::Vigil, is_closed);
    }
}
