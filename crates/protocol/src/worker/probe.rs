//! Finds runners that are behind or silent, without the leader.
//!
//! A node with nothing to compute probes the runners whose records it waits for.
//!
//! | the runner | what follows |
//! |---|---|
//! | answers | it may offer one of its queued steps, which the prober takes |
//! | is silent | the prober suspects it until it answers, and has its neighbours probe it too |
//!
//! While a runner is suspected, its second holders take all its steps, and its neighbours ask them
//! for halos. A wrong suspicion or a lost message costs only time.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join_all, pending};
use stratus_planner::NodeId;

use crate::context::Cx;
use crate::message::{Answer, Question};
use crate::runtime::{OnDrop, Signal, Task, unless};
use crate::{Ledger, Time, questions};

/// The least and the most time from one round of probes to the next. It grows while they find
/// nothing to do, so that a long wait costs few messages.
const PERIOD: [Duration; 2] = [Duration::from_millis(20), Duration::from_secs(1)];
/// A node is suspected after a silence of this long, plus some of the usual round trips. TCP takes
/// 200 ms to resend a lost probe.
const MIN_TIMEOUT: Duration = Duration::from_millis(250);
const TIMEOUT_ROUND_TRIPS: u32 = 4;
/// Suspicions that come this close together are expected to recur.
const RECURRENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Probes {
    /// At most one for each node.
    under_way: RefCell<BTreeMap<NodeId, Task>>,
    /// Notified when a node that is being probed answers some other request.
    answers: RefCell<BTreeMap<NodeId, Signal>>,
    /// The moving average of probes' times, each counted up to `MIN_TIMEOUT`.
    round_trip: Cell<Duration>,
    /// When the last three suspicions began, oldest first.
    suspicions: Cell<[Option<Time>; 3]>,
}

impl Probes {
    pub fn note_answer(&self, from: NodeId) {
        self.answers.borrow().get(&from).into_iter().for_each(Signal::notify);
    }

    /// Whether nodes around this one keep falling silent.
    pub(super) fn expects_silences(&self, now: Time) -> bool {
        self.suspicions.get()[0].is_some_and(|oldest| now < oldest + RECURRENCE)
    }

    fn timeout(&self) -> Duration {
        MIN_TIMEOUT + self.round_trip.get() * TIMEOUT_ROUND_TRIPS
    }
}

/// Probes runners whenever this node has nothing to compute, until it is cancelled.
pub(super) async fn probe_when_idle(cx: &Cx, me: NodeId) {
    let _cancel = OnDrop(|| drop(cx.probes.under_way.take()));
    let mut period = PERIOD[0];
    loop {
        let steps = cx.backups.idle().await;
        if cx.rt.within(period, cx.backups.step_after(steps)).await.is_some() {
            period = PERIOD[0];
            continue;
        }
        period = (period * 3 / 2).min(PERIOD[1]);
        cx.backups.awaited_runners().into_iter().for_each(|runner| start(cx, runner, Some(me)));
    }
}

/// Another node has found `node` silent. The fault may be in their link, so this one checks.
pub(crate) fn check_suspicion(cx: &Cx, node: NodeId) {
    if cx.me.get().is_some_and(|(me, _)| me != node) {
        start(cx, node, None);
    }
}

/// Probes `node`, unless that is under way. This node names itself as `helper` if it is idle.
fn start(cx: &Cx, node: NodeId, helper: Option<NodeId>) {
    let task_cx = cx.clone();
    let probing = async move {
        probe(&task_cx, node, helper).await;
        task_cx.probes.under_way.borrow_mut().remove(&node);
    };
    cx.probes.under_way.borrow_mut().entry(node).or_insert_with(|| cx.rt.spawn(probing));
}

async fn probe(cx: &Cx, node: NodeId, helper: Option<NodeId>) -> Option<()> {
    let (timeout, sent_at) = (cx.probes.timeout(), cx.rt.now());
    let overdue = async {
        await_silence(cx, node, if helper.is_some() { timeout } else { timeout / 2 }).await;
        let _suspicion = suspect(cx, node);
        if let Some(me) = helper {
            let mut others = neighbours(&cx.ledger(), node);
            others.retain(|&other| other != node && other != me);
            join_all(others.into_iter().map(|other| ask(cx, other, Question::Suspect(node)))).await;
        }
        pending().await
    };
    let answer = unless(overdue, ask(cx, node, Question::Probe(helper))).await??;
    // A probe that only checks a suspicion is nearly always overdue, and is no fair sample.
    let took = helper.map(|_| (cx.rt.now() - sent_at).min(MIN_TIMEOUT))?;
    cx.probes.round_trip.update(|mean| (mean * 15 + took) / 16);
    let Answer::Offer(offer) = answer else { return None };
    cx.backups.accept(offer?);
    Some(())
}

/// Waits until `node` has answered no request for `timeout`. On a full link a probe can be late
/// while other answers arrive.
async fn await_silence(cx: &Cx, node: NodeId, timeout: Duration) {
    // After a pause of this node, a single timer would end before any answer had been read.
    const PARTS: u32 = 4;
    let silence = || async {
        for _ in 0..PARTS {
            cx.rt.sleep(timeout / PARTS).await;
        }
    };
    let _forget = OnDrop(|| drop(cx.probes.answers.borrow_mut().remove(&node)));
    let answer = || cx.probes.answers.borrow_mut().entry(node).or_default().next();
    while unless(answer(), silence()).await.is_none() {}
}

/// Suspects `node` until the guard is dropped.
fn suspect(cx: &Cx, node: NodeId) -> impl Drop {
    cx.meter.count(|counters| counters.suspicions += 1);
    cx.probes.suspicions.update(|[_, older, newer]| [older, newer, Some(cx.rt.now())]);
    cx.doubts.set_suspected(node, true);
    cx.shaken.notify();
    cx.backups.changed.notify();
    OnDrop(move || cx.doubts.set_suspected(node, false))
}

async fn ask(cx: &Cx, node: NodeId, question: Question) -> Option<Answer> {
    let address = cx.ledger().members.get(node)?.address;
    let result = questions::ask(cx, address, question, Bytes::new()).await;
    // Backup steps can hide a broken link, of which the leader still has to hear.
    let result = result.inspect_err(|&error| cx.doubts.note(node, Some(error), cx.rt.now()));
    Some(result.ok()?.0.answer)
}

/// Both holders of the blocks that `runner` runs, and of the blocks around those.
fn neighbours(ledger: &Ledger, runner: NodeId) -> BTreeSet<NodeId> {
    let mut nodes = BTreeSet::new();
    for (_, run) in ledger.active_runs() {
        let Some(placement) = run.open.front() else { continue };
        let (definition, all) =
            (&ledger.simulations[&run.sim].definition, &placement.plan.assignments);
        let (grid, halo) = (&definition.grid, definition.model.reach.halo());
        for position in (0..all.len()).filter(|&at| placement.acting(at).next() == Some(runner)) {
            for region in grid.surroundings(&grid.region(all[position].block), halo) {
                let around = grid.overlaps(all, |it| it.block, &region);
                nodes.extend(around.into_iter().flat_map(|(at, _)| placement.acting(at)));
            }
        }
    }
    nodes
}
