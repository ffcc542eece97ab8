//! Delays requests, so that no user takes much of a node's processor from the forecast.
//!
//! Receiving, decoding, sorting and replicating a batch happen in several threads and processes on
//! several nodes, and the operating system cannot rank them against a step. So this work is limited
//! where it begins. Two token buckets apply:
//!
//! - Each user has a rate of requests at each node, the limit `requests_per_s`.
//! - While a forecast runs, all simulations of ordinary priority share a small rate of bytes. A
//!   user who owes nothing need not wait for other users' large requests, but may pay in advance.
//!
//! A request waits for its bucket and is not refused, because Zarr readers do not retry.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use stratus_protocol::ledger::Resource;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Server;
use crate::caller::Caller;
use crate::error::{Kind, Result};

/// A user who has been quiet may send this much of their rate at once.
const BURST: Duration = Duration::from_secs(2);
/// A request that has waited this long gets 429. Common clients give up after five minutes.
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
/// The most that the shared bucket, or a user, can owe. It leaves the next request time to go.
const MAX_DEBT: Duration = Duration::from_secs(60);
/// A request that changes the ledger counts as this many, because every node applies the change.
pub(crate) const CHANGE_REQUESTS: u32 = 20;
/// The rate that ordinary simulations share at one node during a forecast. A byte of a batch costs
/// the cluster about 30 ns, so this is about 3% of a core.
const BACKGROUND_BYTES_PER_S: f64 = 1e6;
/// A request costs about as much processor time as this many bytes of a large one.
const REQUEST_BYTES: usize = 32 << 10;
/// A new simulation or fork counts as this many bytes, for its plan, its model and its log entries.
pub(crate) const CREATION_BYTES: usize = 2 << 20;
/// How often a waiting request checks whether the forecast has ended.
const FORECAST_POLL_PERIOD: Duration = Duration::from_millis(200);

/// Users take turns of this length to pay in advance.
const PREPAYMENT_TURN: Duration = Duration::from_millis(50);
/// Paying in advance takes this many times a request's cost, which leaves time for the shared debt
/// to be paid too.
const PREPAYMENT_FACTOR: u32 = 2;

/// A token bucket, kept as the time at which its debt is paid. A request goes ahead once the
/// earlier ones are paid for, so a request of any size fits. The mutex queues requests in order,
/// and a request that is abandoned in the queue costs nothing.
type Bucket = tokio::sync::Mutex<Instant>;

/// The buckets of one node.
pub(crate) struct Pacer {
    users: Mutex<HashMap<String, Arc<UserState>>>,
    /// When the debt of the shared bucket is paid.
    background_paid_at: Mutex<Instant>,
    background_queue: tokio::sync::Mutex<()>,
    prepayment_turn: tokio::sync::Mutex<()>,
}

struct UserState {
    requests: Bucket,
    /// Held while a request waits for the shared bucket, so that users take turns there.
    background_turn: tokio::sync::Mutex<()>,
    /// When the user's own part of the shared bucket's debt is paid.
    background_paid_at: Mutex<Instant>,
}

impl Pacer {
    pub fn new() -> Pacer {
        Pacer {
            users: Mutex::default(),
            background_paid_at: Mutex::new(Instant::now()),
            background_queue: Default::default(),
            prepayment_turn: Default::default(),
        }
    }

    /// Waits until the caller's rate allows a request that counts as `requests`.
    pub async fn admit(&self, caller: &Caller, requests: u32) -> Result<()> {
        let Some(rate) = caller.requests_per_s else { return Ok(()) };
        let user = self.user(caller);
        let wait = async {
            let mut paid_at = user.requests.lock().await;
            if *paid_at > Instant::now() + BURST {
                sleep_until(*paid_at - BURST).await;
            }
            let cost = Duration::from_secs_f64(f64::from(requests) / rate.max(1) as f64);
            *paid_at = Instant::now().max(*paid_at) + cost;
        };
        timeout(WAIT_TIMEOUT, wait).await.map_err(|_| {
            let (user, name) = (caller.user(), Resource::RequestsPerS.name());
            Kind::Busy.with_message(format!("{user} is at the limit of {rate} for `{name}`"))
        })
    }

    async fn wait_in_background<F: Future<Output = Result<bool>>>(
        &self,
        caller: &Caller,
        bytes: usize,
        is_forecast_running: impl Fn() -> F,
    ) -> Result<()> {
        if !is_forecast_running().await? {
            return Ok(());
        }
        let user = self.user(caller);
        let _turn = user.background_turn.lock().await;
        let cost = background_cost(bytes + REQUEST_BYTES);
        tokio::select! {
            biased;
            is_running = self.wait_for_no_debt(is_forecast_running) => {
                if !is_running? {
                    return Ok(());
                }
            }
            () = self.prepay(&user, cost) => {}
        }
        self.add_debt(&user, cost);
        Ok(())
    }

    /// Waits until the shared bucket owes nothing. Returns whether the forecast still runs.
    async fn wait_for_no_debt<F: Future<Output = Result<bool>>>(
        &self,
        is_forecast_running: impl Fn() -> F,
    ) -> Result<bool> {
        let _place = self.background_queue.lock().await;
        let debt = || lock(&self.background_paid_at).saturating_duration_since(Instant::now());
        while !debt().is_zero() {
            sleep(FORECAST_POLL_PERIOD.min(debt())).await;
            if !is_forecast_running().await? {
                *lock(&self.background_paid_at) = Instant::now();
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn prepay(&self, user: &UserState, cost: Duration) {
        let paid_at = *lock(&user.background_paid_at);
        sleep_until(paid_at).await;
        let mut owed = cost * PREPAYMENT_FACTOR;
        while !owed.is_zero() {
            let (_turn, part) = (self.prepayment_turn.lock().await, owed.min(PREPAYMENT_TURN));
            sleep(part).await;
            owed -= part;
        }
    }

    fn add_debt(&self, user: &UserState, cost: Duration) {
        let now = Instant::now();
        for mut paid_at in [&self.background_paid_at, &user.background_paid_at].map(lock) {
            *paid_at = (now.max(*paid_at) + cost).min(now + MAX_DEBT);
        }
    }

    fn user(&self, caller: &Caller) -> Arc<UserState> {
        let mut users = self.users.lock().expect("a panic stops the node");
        if let Some(user) = users.get(caller.user()) {
            return user.clone();
        }
        let now = Instant::now();
        users.retain(|_, user| {
            Arc::strong_count(user) > 1
                || *lock(&user.background_paid_at) > now
                || user.requests.try_lock().is_ok_and(|paid| *paid > now)
        });
        let user = UserState {
            requests: Bucket::new(now),
            background_turn: Default::default(),
            background_paid_at: Mutex::new(now),
        };
        users.entry(caller.user().into()).or_insert(Arc::new(user)).clone()
    }
}

/// While a forecast runs, waits until a simulation of this `priority` may move `bytes`.
pub(crate) async fn yield_to_forecast(
    server: &Server,
    caller: &Caller,
    priority: i32,
    bytes: usize,
) -> Result<()> {
    if priority > 0 {
        return Ok(());
    }
    let is_running = || server.cluster.look(|ledger| Ok(ledger.is_forecast_running()));
    let wait = server.pacer.wait_in_background(caller, bytes, is_running);
    timeout(WAIT_TIMEOUT, wait).await.map_err(|_| {
        Kind::Busy.with_message("a simulation of higher priority is running; try again later")
    })?
}

/// While a forecast runs, charges for `bytes` that a request turns out to move as well.
pub(crate) async fn charge_during_forecast(
    server: &Server,
    caller: &Caller,
    priority: i32,
    bytes: usize,
) -> Result<()> {
    let is_running = || server.cluster.look(|ledger| Ok(ledger.is_forecast_running()));
    if priority <= 0 && bytes > 0 && is_running().await? {
        server.pacer.add_debt(&server.pacer.user(caller), background_cost(bytes));
    }
    Ok(())
}

fn background_cost(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / BACKGROUND_BYTES_PER_S).min(MAX_DEBT)
}

fn lock(paid_at: &Mutex<Instant>) -> MutexGuard<'_, Instant> {
    paid_at.lock().expect("a panic stops the node")
}

#[cfg(test)]
mod tests {
    use stratus_protocol::ledger::Role;

    use super::*;

    fn caller(name: &str, requests_per_s: Option<u64>) -> Caller {
        let arrived = Instant::now().into();
        Caller { name: name.into(), role: Role::Write, requests_per_s, ..Caller::admin(arrived) }
    }

    /// The simulated time that `work` takes, in whole seconds.
    async fn seconds(work: impl Future) -> u64 {
        let started = Instant::now();
        work.await;
        started.elapsed().as_secs_f64().round() as u64
    }

    #[tokio::test(start_paused = true)]
    async fn a_user_is_held_to_their_rate_after_a_burst_and_delays_nobody_else() {
        let pacer = Pacer::new();
        let send = async |name, rate, count| {
            for _ in 0..count {
                pacer.admit(&caller(name, rate), 1).await.unwrap();
            }
        };
        assert_eq!(seconds(send("ada:laptop", Some(10), 20)).await, 0);
        assert_eq!(seconds(send("bob", Some(10), 20)).await, 0);
        assert_eq!(seconds(send("ada:plots", Some(10), 50)).await, 5);
        assert_eq!(seconds(send("admin", None, 1000)).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn users_take_turns_during_a_forecast_and_stop_waiting_when_it_ends() {
        let (pacer, end) = (Pacer::new(), Instant::now() + Duration::from_secs(4));
        let bytes = BACKGROUND_BYTES_PER_S as usize - REQUEST_BYTES;
        let is_running = || std::future::ready(Ok(Instant::now() < end));
        let [ada, bob] = ["ada", "bob"].map(|name| caller(name, None));
        let send = |user| seconds(pacer.wait_in_background(user, bytes, is_running));
        let waits = tokio::join!(
            biased;
            send(&ada), send(&ada), send(&ada), send(&ada), send(&ada), send(&ada), send(&bob)
        );
        assert_eq!(waits, (0, 1, 3, 4, 4, 4, 2));
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_request_does_not_wait_for_other_users_large_ones() {
        let (pacer, is_running) = (Pacer::new(), || std::future::ready(Ok(true)));
        let [ada, bob, eve] = ["ada", "bob", "eve"].map(|name| caller(name, None));
        let send = |user, bytes| seconds(pacer.wait_in_background(user, bytes, is_running));
        let waits = tokio::join!(biased; send(&bob, 64 << 20), send(&eve, 64 << 20), send(&ada, 4));
        assert_eq!(waits, (0, 60, 0));
    }
}
