//! Renews the leases of the commits that this node serves.
//!
//! A read of a stored commit does not wait for its renewal, so an election does not delay it. The
//! leader in turn prolongs leases through the first moments of a node's absence. A node that has been
//! cut off from it for longer serves no read that would have to renew a lease. One absence after
//! another must not prolong a lease for ever, so a read under a prolonged lease does wait.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use super::settings::{
    LEASE_RENEWAL_PERIOD, MAX_LEADERLESS_READING, RENEWAL_CHECK_PERIOD, RENEWAL_TIMEOUT,
};
use super::{Gateway, propose, sync, with_leader_timeout};
use crate::ledger::{Command, Lease};
use crate::runtime::with_background;
use crate::{Error, Iteration, Requester, SimId, Time};

/// When this node last renewed each lease.
#[derive(Default)]
pub(crate) struct Leases(RefCell<BTreeMap<(SimId, Iteration), Time>>);

impl Leases {
    /// Whether a lease is due for renewal. If so, records the renewal as made.
    fn renew(&self, commit: (SimId, Iteration), now: Time) -> bool {
        let mut renewed = self.0.borrow_mut();
        renewed.retain(|_, at| now < *at + LEASE_RENEWAL_PERIOD);
        !renewed.contains_key(&commit) && renewed.insert(commit, now).is_none()
    }
}

pub(super) fn take_lease(requester: &Requester, sim: SimId, iteration: Iteration) -> Command {
    Command::RenewLease { sim, iteration, user: requester.user.clone() }
}

/// Waits for the renewals that the leader would not allow for if they were lost.
async fn confirm(
    cx: &Rc<Gateway>,
    requester: &Requester,
    (sim, iterations): (SimId, &[Iteration]),
) -> Result<(), Error> {
    let tracker = &cx.peers.leader_tracker;
    let is_recent = |at| cx.rt.now() < at + MAX_LEADERLESS_READING;
    // No lease ends while there is no leader, and the next one gives each its whole time.
    let is_leaderless = || tracker.is_leaderless(&cx.ledger().voters, is_recent);
    let renewals = async {
        if !tracker.answered_call_at().is_some_and(is_recent) {
            sync(cx).await?;
        }
        for &k in iterations.iter().filter(|&&k| has_lease(cx, sim, k, |it| it.is_prolonged)) {
            // A refusal means that this reader has no lease to lose.
            let renewal = propose(&cx.peers, requester, take_lease(requester, sim, k));
            with_leader_timeout(cx, renewal).await?.ok();
        }
        Ok(())
    };
    if is_leaderless() {
        return Ok(());
    }
    renewals.await.or_else(|error| if is_leaderless() { Ok(()) } else { Err(error) })
}

fn has_lease(cx: &Gateway, sim: SimId, iteration: Iteration, counts: fn(&Lease) -> bool) -> bool {
    cx.ledger().simulation(sim).is_ok_and(|it| it.leases.get(&iteration).is_some_and(counts))
}

/// Takes or renews a lease in the background, unless this node has just done so.
pub(super) fn renew(cx: &Rc<Gateway>, requester: &Requester, sim: SimId, iteration: Iteration) {
    if cx.leases.renew((sim, iteration), cx.rt.now()) {
        let (task_cx, requester) = (cx.clone(), requester.clone());
        cx.rt.detach(async move {
            let command = take_lease(&requester, sim, iteration);
            let renewal = propose(&task_cx.peers, &requester, command);
            task_cx.rt.timeout(RENEWAL_TIMEOUT, renewal).await;
        });
    }
}

/// Renews the leases that these commits have, and takes no new one.
pub(super) fn renew_existing(
    cx: &Rc<Gateway>,
    requester: &Requester,
    (sim, iterations): (SimId, &[Iteration]),
) {
    let leased = iterations.iter().filter(|&&k| has_lease(cx, sim, k, |_| true));
    leased.for_each(|&k| renew(cx, requester, sim, k));
}

/// Keeps the leases of some commits for as long as `reading` takes, or else fails.
pub(super) async fn keep_during<T>(
    cx: &Rc<Gateway>,
    requester: &Requester,
    commits: (SimId, &[Iteration]),
    reading: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    let renewals = async {
        loop {
            cx.rt.sleep(RENEWAL_CHECK_PERIOD).await;
            renew_existing(cx, requester, commits);
        }
    };
    let response = with_background(renewals, reading).await?;
    confirm(cx, requester, commits).await.map(|()| response)
}
