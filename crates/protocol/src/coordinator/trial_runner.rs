//! Runs the trials of links and disks that `health` asks for, one at a time.

use std::rc::Rc;

use bytes::Bytes;

use super::Coordinator;
use super::health::{TrialTimes, trial_timeout};
use super::settings::MAX_REFERENCE_TRIAL;
use crate::NodeId;
use crate::message::{DataRequest, PeerResponse};
use crate::peers::{Peers, call};
use crate::runtime::cancel_on;

pub(super) async fn run_trials(cx: &Rc<Peers>, coordinator: &Coordinator) {
    let next = || coordinator.health.borrow().next_trial(coordinator.log.borrow().ledger());
    loop {
        coordinator.health_reviewed.next().await;
        let Some([node, reference]) = next() else { continue };
        let times = compare(cx, node, reference).await;
        coordinator.health.borrow_mut().trial_ended(node, times, cx.rt.now());
    }
}

/// Times the trials of two nodes, and stops as soon as the first has passed or failed.
async fn compare(cx: &Rc<Peers>, node: NodeId, reference: NodeId) -> TrialTimes {
    let (start, body) = (cx.rt.now(), Bytes::from(vec![0; cx.config.trial_bytes]));
    let trial = async |node| {
        let (answer, _) = call(cx, node, DataRequest::Trial, body.clone()).await?;
        matches!(answer, PeerResponse::Trial).then(|| cx.rt.now() - start)
    };
    let mut reference_took = None;
    let deadline = async {
        reference_took = cx.rt.timeout(MAX_REFERENCE_TRIAL, trial(reference)).await.flatten();
        if let Some(took) = reference_took {
            cx.rt.sleep(trial_timeout(took) - took).await;
        }
    };
    let took = cancel_on(deadline, trial(node)).await;
    TrialTimes { tested: took.flatten(), reference: reference_took }
}
