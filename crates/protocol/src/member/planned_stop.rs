//! Stops this node at a moment that costs the runs little. Stopping at any moment is safe.
//!
//! A stop in mid-cycle costs a takeover and a new plan. A cycle's end has a new plan anyway, so the node
//! first lets a forecast open the rest of its cycle. It then takes no more work, and ends the iterations
//! that it has a part in. It waits for none of this if another node stops too, as when the whole
//! cluster does (journal 9701).

use std::rc::Rc;

use super::Membership;
use super::settings::{MAX_CYCLE_WAIT, MAX_HANDOVER_WAIT, MAX_STOP_SILENCE};
use crate::ledger::{Command, Member, NodeIncarnation, Stopping};
use crate::peers::propose;
use crate::runtime::{cancel_on, with_background};
use crate::{Effect, Ledger, Quit, Requester};

pub(crate) async fn stop_as_planned(cx: Rc<Membership>) {
    let is_working = |me: &NodeIncarnation| {
        let ledger = cx.ledger();
        ledger.member(me.node).is_schedulable() && ledger.active_runs().next().is_some()
    };
    if let Some(me) = cx.me.get().filter(is_working) {
        let stops_too =
            |it: &Member| it.id != me.node && it.stopping.is_some() && it.is_reachable();
        let is_pointless = cx.when(|it| !it.is_current(me) || it.members.iter().any(stops_too));
        cancel_on(is_pointless, cancel_on(until_nothing_is_logged(&cx), hand_over(&cx, me))).await;
    }
    cx.rt.emit(Effect::Stop(Err(Quit::AsPlanned)));
}

async fn hand_over(cx: &Rc<Membership>, me: NodeIncarnation) {
    let reach = async |stage| {
        propose(&cx.peers, &Requester::CLUSTER, Command::PlanStop(me, stage)).await.ok();
    };
    with_background(reach(Stopping::Announced), await_end_of_cycle(cx)).await;
    reach(Stopping::HandingOver).await;
    cx.rt.timeout(MAX_HANDOVER_WAIT, cx.when(|ledger| !ledger.has_steps(me.node))).await;
}

/// Waits until the forecasts have no iteration left to open, unless at their pace that takes too long.
async fn await_end_of_cycle(cx: &Membership) {
    let (began, at_first) = (cx.rt.now(), iterations_to_open(&cx.ledger()));
    let is_over = |ledger: &Ledger| {
        let left = iterations_to_open(ledger);
        let each = (cx.rt.now() - began).div_f64(1.0 + at_first.saturating_sub(left) as f64);
        left == 0 || each.as_secs_f64() * at_first.max(left) as f64 > MAX_CYCLE_WAIT.as_secs_f64()
    };
    cx.rt.timeout(MAX_CYCLE_WAIT, cx.when(is_over)).await;
}

fn iterations_to_open(ledger: &Ledger) -> u64 {
    let forecasts = ledger.active_runs().filter(|(_, run)| ledger.priority_of(run) > 0);
    forecasts.map(|(_, run)| ledger.goal(run).saturating_sub(run.opened())).max().unwrap_or(0)
}

/// Ends when the runs stand still, or there is no leader.
async fn until_nothing_is_logged(cx: &Membership) {
    loop {
        let seen = cx.ledger().index;
        if cx.rt.timeout(MAX_STOP_SILENCE, cx.when(|ledger| ledger.index > seen)).await.is_none() {
            return;
        }
    }
}
