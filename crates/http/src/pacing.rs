//! Delays requests, so that no user takes much of a node's processor from the forecast.
//!
//! Receiving, decoding, sorting and replicating a batch happen in several threads and processes on
//! several nodes, and the operating system cannot rank them against a step. So this work is limited
//! where it begins. Two token buckets apply:
//!
//! - Each user has a rate of requests at each node, the limit `requests_per_s`.
//! - While a forecast runs, all simulations of ordinary priority share a small rate of bytes.
//!
//! A request waits for its bucket and is not refused, because Zarr readers do not retry.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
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

/// A token bucket, kept as the time at which its debt is paid. A request goes ahead once the
/// earlier ones are paid for, so a request of any size fits. The mutex queues requests in order,
/// and a request that is abandoned in the queue costs nothing.
type Bucket = tokio::sync::Mutex<Instant>;

/// The buckets of one node.
pub(crate) struct Pacer {
    users: Mutex<HashMap<String, Arc<UserState>>>,
    background: Bucket,
}

struct UserState {
    requests: Bucket,
    /// Held while a request waits for the shared bucket, so that users take turns there.
    background_turn: tokio::sync::Mutex<()>,
}

impl Pacer {
    pub fn new() -> Pacer {
        Pacer { users: Mutex::default(), background: Bucket::new(Instant::now()) }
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
        let mut paid_at = self.background.lock().await;
        while *paid_at > Instant::now() {
            sleep(FORECAST_POLL_PERIOD.min(*paid_at - Instant::now())).await;
            if !is_forecast_running().await? {
                *paid_at = Instant::now();
                return Ok(());
            }
        }
        let cost = (bytes + REQUEST_BYTES) as f64 / BACKGROUND_BYTES_PER_S;
        *paid_at = Instant::now() + Duration::from_secs_f64(cost).min(WAIT_TIMEOUT / 2);
        Ok(())
    }

    fn user(&self, caller: &Caller) -> Arc<UserState> {
        let mut users = self.users.lock().expect("a panic stops the node");
        if let Some(user) = users.get(caller.user()) {
            return user.clone();
        }
        let now = Instant::now();
        users.retain(|_, user| {
            Arc::strong_count(user) > 1 || user.requests.try_lock().is_ok_and(|paid| *paid > now)
        });
        let user = UserState { requests: Bucket::new(now), background_turn: Default::default() };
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

#[cfg(test)]
mod tests {
    use stratus_protocol::ledger::Role;

    use super::*;

    fn caller(name: &str, requests_per_s: Option<u64>) -> Caller {
        let arrived = Instant::now().into();
        Caller { name: name.into(), role: Role::Write, arrived, requests_per_s, call: None }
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
}
