//! Renews the leases of the commits that this node serves.
//!
//! A lease must outlast every read by a minute, even if this node is then cut off or killed. So a read
//! is served at once only if the log shows a recent renewal, by any node. A pin is one, so its reads
//! wait for no entry and no election. They renew the lease in the background. Any other read waits for
//! its renewal.
//!
//! A read of a stored commit renews under its reader's number, if it has one, so that the reader can
//! still release the lease. A recomputation's lease has no number, since the next read may build on it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures_util::future::try_join_all;

use super::settings::{
    LEASE_RENEWAL_PERIOD, MAX_RENEWAL_AGE, RENEWAL_CHECK_PERIOD, RENEWAL_TIMEOUT,
};
use super::{Gateway, propose, submit, sync};
use crate::ledger::Command;
use crate::runtime::with_background;
use crate::{Error, Index, Iteration, Reader, Requester, SimId, Time};

/// One reader's hold on a commit. A renewal for one reader does not serve another, who may outlast it.
type Held = (SimId, Iteration, Option<Reader>);

/// When this node last renewed each lease.
#[derive(Default)]
pub(crate) struct Leases(RefCell<BTreeMap<Held, Time>>);

impl Leases {
    /// Whether a lease is due for renewal. If so, records the renewal as made.
    fn renew(&self, held: Held, now: Time) -> bool {
        let mut renewed = self.0.borrow_mut();
        renewed.retain(|_, at| now < *at + LEASE_RENEWAL_PERIOD);
        !renewed.contains_key(&held) && renewed.insert(held, now).is_none()
    }
}

pub(super) fn take_lease(requester: &Requester, sim: SimId, iteration: Iteration) -> Command {
    Command::RenewLease { sim, iteration, user: requester.user.clone() }
}

fn take_releasable_lease(requester: &Requester, sim: SimId, iteration: Iteration) -> Command {
    let Requester { reader: reader @ Some(_), user, .. } = requester.clone() else {
        return take_lease(requester, sim, iteration);
    };
    Command::TakeLease { sim, iteration: Some(iteration), reader, user }
}

/// Waits until the leases that these commits have are known to last for another minute.
async fn confirm(
    cx: &Rc<Gateway>,
    requester: &Requester,
    (sim, iterations): (SimId, &[Iteration]),
) -> Result<(), Error> {
    let tracker = &cx.peers.leader_tracker;
    let is_recent = |at| cx.rt.now() < at + MAX_RENEWAL_AGE;
    // No lease ends while there is no leader, and the next one gives each its whole time.
    let is_leaderless = || tracker.is_leaderless(&cx.ledger().voters, is_recent);
    let renew_now =
        async |k| match submit(cx, requester, take_releasable_lease(requester, sim, k)).await {
            Err(error @ (Error::Unavailable(_) | Error::Expired(_))) => Err(error),
            // Any other refusal means that this reader has no lease to lose.
            _ => Ok(()),
        };
    let renewals = async {
        let mut renewed = BTreeSet::new();
        loop {
            let last_old = tracker.last_entry_before(is_recent);
            let is_old = |index| last_old.is_none_or(|last| index <= last);
            let is_due = |&k: &_| renewal(cx, sim, k).is_some_and(is_old) && renewed.insert(k);
            let due = Vec::from_iter(iterations.iter().copied().filter(is_due));
            if !due.is_empty() {
                try_join_all(due.into_iter().map(renew_now)).await?;
            } else if is_old(Index(cx.ledger().index.0 + 1)) {
                // An old entry that this node lacks may have taken a lease.
                sync(cx).await?;
            } else {
                return Ok(());
            }
        }
    };
    if is_leaderless() {
        return Ok(());
    }
    renewals.await.or_else(|error| if is_leaderless() { Ok(()) } else { Err(error) })
}

/// The entry that last renewed the lease on a commit, if it has one.
fn renewal(cx: &Gateway, sim: SimId, iteration: Iteration) -> Option<Index> {
    Some(cx.ledger().simulations.get(&sim)?.leases.get(&iteration)?.renewed)
}

/// Ends the leases that take the room of an upload. Its writes come before the entry that records it.
pub(super) async fn make_room(cx: &Rc<Gateway>, bytes: u64) -> Result<(), Error> {
    let is_crowded = cx.ledger().do_leases_crowd_out(bytes);
    if is_crowded {
        submit(cx, &Requester::CLUSTER, Command::MakeRoom(bytes)).await?;
    }
    Ok(())
}

/// Takes or renews a lease in the background, unless this node has just done so.
pub(super) fn renew(cx: &Rc<Gateway>, requester: &Requester, sim: SimId, iteration: Iteration) {
    if cx.leases.renew((sim, iteration, requester.reader), cx.rt.now()) {
        let (task_cx, requester) = (cx.clone(), requester.clone());
        cx.rt.detach(async move {
            let command = take_releasable_lease(&requester, sim, iteration);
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
    let leased = iterations.iter().filter(|&&k| renewal(cx, sim, k).is_some());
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
