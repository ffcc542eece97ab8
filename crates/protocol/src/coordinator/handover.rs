//! Hands leadership to a voter that the silent nodes can reach, if they cannot reach this leader.
//!
//! Consensus needs only the calls that the leader makes, but reports travel on calls to the leader.
//! So a leader behind a firewall keeps its quorum, and sees every other node as silent. To tell that
//! from a real loss of machines, it has the other voters ask the silent nodes to test both links.
//! Dead nodes do not answer, so they never move the leadership.

use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;

use super::Coordinator;
use super::admission::lacks_inputs;
use super::settings::{
    HANDOVER_BACKOFF, HANDOVER_MEMORY, INQUIRY_DELAY, INQUIRY_DELAY_PER_MEMBER, INQUIRY_TIMEOUT,
    MAX_BLOCKED_DELAY, MAX_HANDOVER_DELAY, MAX_INQUIRED_NODES, MAX_INQUIRY_DELAY, PROMPT_HANDOVERS,
    SETTLED_TIME, STALL_TIME,
};
use crate::ledger::{Member, NodeHealth};
use crate::message::{PeerRequest, PeerResponse, Report};
use crate::peers::{Peers, ask, ask_via};
use crate::{Effect, Time};

/// The number of commits, and when it last grew or no commit was due.
struct Progress {
    commits: u64,
    at: Time,
}

impl Progress {
    fn update(&mut self, cx: &Peers, coordinator: &Coordinator) {
        let log = coordinator.log.borrow();
        if self.commits != log.ledger().commits || !log.ledger().is_under_way() {
            *self = Progress { commits: log.ledger().commits, at: cx.rt.now() };
        }
    }
}

/// The members that this leader does not hear.
struct Silence {
    nodes: Vec<SocketAddr>,
    /// Whether work waits for them, or may do so because a link to this leader has failed too.
    is_blocking: bool,
    /// Whether a commit is overdue. That may be their doing, or the iteration may be a long one.
    is_stalled: bool,
    /// Whether any of them has been silent for so long that it is down.
    is_lasting: bool,
}

impl Silence {
    fn of(cx: &Peers, coordinator: &Coordinator, progress: &Progress) -> Silence {
        let (log, health) = (coordinator.log.borrow(), coordinator.health.borrow());
        let ledger = log.ledger();
        let ends_here = |(report, _): &(Report, Time)| {
            let mut links = report.unreachable.iter().map(|it| [report.from.node, it.0]);
            links.any(|ends| cx.id().is_some_and(|me| ends.contains(&me)))
        };
        let unheard = || ledger.members.iter().filter(|it| !it.is_reachable());
        let is_stalled = cx.rt.now() >= progress.at + STALL_TIME;
        let is_blocking = unheard().next().is_some()
            && (health.reports().any(ends_here)
                || ledger.check_durability().is_err()
                || !ledger.has_machines(ledger.copies_wanted(), Member::is_reachable)
                || ledger.active_runs().any(|(_, run)| lacks_inputs(ledger, run)));
        let is_needed = is_blocking || !ledger.simulations.is_empty();
        let missed =
            || unheard().filter(|it| it.is_alive() || is_needed && it.health != NodeHealth::Gone);
        let is_lasting = missed().any(|it| !it.is_alive());
        let nodes = missed().map(|it| it.address).collect();
        Silence { nodes, is_blocking, is_stalled, is_lasting }
    }

    /// How many nodes must prefer another voter. One failed link is no more the leader's fault
    /// than the other end's, so it counts only if work waits, or once it has cost a member.
    fn least_witnesses(&self) -> usize {
        if self.is_blocking || self.is_stalled || self.is_lasting { 1 } else { 2 }
    }

    /// The longest time before an inquiry. A stall that several handovers have not ended is
    /// probably a long iteration, and each further handover would make nodes repeat its steps.
    fn max_delay(&self, handovers: u32) -> Duration {
        let doublings = match (self.is_blocking, self.is_stalled) {
            (true, _) => 0,
            (false, true) => handovers.saturating_sub(PROMPT_HANDOVERS),
            (false, false) => u32::MAX,
        };
        MAX_BLOCKED_DELAY.saturating_mul(2u32.saturating_pow(doublings)).min(MAX_HANDOVER_DELAY)
    }
}

pub(super) async fn watch(cx: &Rc<Peers>, coordinator: &Coordinator) {
    let mut progress = Progress { commits: 0, at: cx.rt.now() };
    // Since when the silence has lasted or since the last inquiry, and the inquiries so far.
    let (mut since, mut inquiries, mut most_silent) = (cx.rt.now(), 0, 0);
    let mut round = coordinator.term.0 as usize;
    // When this leader was last in doubt, and whether its last inquiry found a better one.
    let (mut doubted_at, mut has_successor) = (cx.rt.now(), false);
    loop {
        cx.rt.sleep(INQUIRY_DELAY / 2).await;
        progress.update(cx, coordinator);
        let before = Silence::of(cx, coordinator, &progress);
        let members = coordinator.log.borrow().ledger().members.len() as u32;
        if std::mem::replace(&mut most_silent, before.nodes.len()) < before.nodes.len() {
            inquiries = 0;
        }
        let is_unexplained = inquiries == 0 || has_successor;
        if !before.nodes.is_empty() && is_unexplained {
            doubted_at = cx.rt.now();
        } else if cx.rt.now() >= doubted_at + SETTLED_TIME {
            cx.leader_tracker.handovers.take();
        }
        let handovers = || recent(cx.leader_tracker.handovers.get(), cx.rt.now());
        let delay = delay(handovers(), inquiries).min(before.max_delay(handovers()))
            + INQUIRY_DELAY_PER_MEMBER * members;
        if before.nodes.len() < before.least_witnesses() {
            since = cx.rt.now();
        } else if cx.rt.now() >= since + delay {
            round += 1;
            let witnessed = inquire(cx, coordinator, &before.nodes, round).await;
            progress.update(cx, coordinator);
            let after = Silence::of(cx, coordinator, &progress);
            let successor = successor(coordinator, &after, witnessed, round);
            has_successor = successor.is_some();
            if let Some(successor) = successor {
                tracing::warn!(%successor, "handing over: nodes can call that voter, and not this one");
                cx.leader_tracker.handovers.set((handovers() + 1, cx.rt.now()));
                cx.rt.emit(Effect::TransferLeadership(vec![successor]));
            }
            (since, inquiries) = (cx.rt.now(), inquiries + 1);
        }
    }
}

/// How often this node has lately handed over because nodes could not call it.
fn recent((count, last): (u32, Time), now: Time) -> u32 {
    if now < last + HANDOVER_MEMORY { count } else { 0 }
}

/// The time before an inquiry. It grows with each one that found nothing. It also grows with each
/// handover, since it may be that every voter is cut off from some nodes.
fn delay(handovers: u32, inquiries: u32) -> Duration {
    let backoff = |count| INQUIRY_DELAY.saturating_mul(HANDOVER_BACKOFF.saturating_pow(count));
    backoff(inquiries).min(MAX_INQUIRY_DELAY).max(backoff(handovers).min(MAX_HANDOVER_DELAY))
}

/// For each other voter, those of a sample of the `silent` nodes that can call it and not this one.
async fn inquire(
    cx: &Rc<Peers>,
    coordinator: &Coordinator,
    silent: &[SocketAddr],
    round: usize,
) -> Vec<(SocketAddr, Vec<SocketAddr>)> {
    let leader = cx.config.address;
    let first = round * MAX_INQUIRED_NODES % silent.len();
    let sample = silent[first..].iter().chain(&silent[..first]).take(MAX_INQUIRED_NODES);
    let mut voters = coordinator.log.borrow().ledger().voters.clone();
    // Both rooms can call a witness while the link between them is cut, but it would hand over again.
    voters.retain(|&at| {
        !coordinator
            .log
            .borrow()
            .ledger()
            .members
            .iter()
            .any(|it| it.is_witness && it.address == at)
    });
    // A voter that is silent itself is asked whether it can call some third node.
    let third = |voter| {
        let log = coordinator.log.borrow();
        let members =
            log.ledger().members.iter().filter(|it| ![leader, voter].contains(&it.address));
        let running =
            Vec::from_iter(members.filter(|it| it.is_reachable() || voters.contains(&it.address)));
        Some(running[round.checked_rem(running.len())?].address)
    };
    let prefers = async |voter, node| {
        let (reply, _) = if node == voter {
            let request = PeerRequest::CompareLinks { leader, voter: third(voter)? };
            ask(cx, node, request, Bytes::new()).await.ok()?
        } else {
            let request = PeerRequest::CompareLinks { leader, voter };
            ask_via(cx, voter, node, request, Bytes::new()).await.ok()??
        };
        matches!(reply.answer, PeerResponse::PrefersVoter).then_some(node)
    };
    let witnesses = async |voter| {
        let others = sample.clone().filter(|&&node| node != leader);
        let answers = others.map(|&node| cx.rt.timeout(INQUIRY_TIMEOUT, prefers(voter, node)));
        (voter, join_all(answers).await.into_iter().flatten().flatten().collect())
    };
    join_all(voters.iter().copied().filter(|&voter| voter != leader).map(witnesses)).await
}

/// The voter that most of the nodes which are still silent can call, if enough can. Ties are broken
/// differently each time, in case the voter cannot be elected.
fn successor(
    coordinator: &Coordinator,
    silence: &Silence,
    mut witnessed: Vec<(SocketAddr, Vec<SocketAddr>)>,
    round: usize,
) -> Option<SocketAddr> {
    let log = coordinator.log.borrow();
    let is_fit = |at| log.ledger().members.iter().any(|it| it.address == at && it.is_schedulable());
    let shift = round.checked_rem(witnessed.len())?;
    witnessed.rotate_left(shift);
    let counted = witnessed.into_iter().map(|(voter, nodes)| {
        (voter, nodes.iter().filter(|node| silence.nodes.contains(node)).count())
    });
    let enough = counted.filter(|&(_, count)| count >= silence.least_witnesses());
    enough.max_by_key(|&(voter, count)| (count, is_fit(voter))).map(|(voter, _)| voter)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn five_voters_that_all_hand_over_do_not_speed_up_again() {
        let (mut voters, mut now) = ([(0, Time::ZERO); 5], Time::ZERO);
        for term in 0..100 {
            let (voter, began) = (&mut voters[term % 5], now);
            while now < began + delay(recent(*voter, now), 0) {
                now += INQUIRY_DELAY;
            }
            *voter = (recent(*voter, now) + 1, now);
            assert!(term < 25 || now - began == MAX_HANDOVER_DELAY, "term {term} was short");
        }
    }
}
