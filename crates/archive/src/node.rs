//! Requests to this node, and the limits on the memory and time that archiving takes from it.

use std::time::{Duration, Instant};

use bytes::Bytes;
use stratus_node::{Handle, await_eviction};
use stratus_protocol::ledger::{ArchiveStep, CommitRecord, RestoreStep, Simulation};
use stratus_protocol::{
    ArchiveRequest, Error, Iteration, Ledger, MemoryUse, Page, Request, Requester, Reservation,
    Response, SimId,
};
use tokio::time::{sleep, timeout};

use crate::{Fault, Result};

/// A request may have to wait for a model to compile, or for a lost anchor to be recomputed.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(280);
const BUSY_PAUSE: Duration = Duration::from_millis(50);
/// The rate of one task of an ordinary simulation, while a forecast runs.
const BACKGROUND_BYTES_PER_S: f64 = 2e6;
const FORECAST_POLL_PERIOD: Duration = Duration::from_millis(200);

pub(crate) struct Node(pub Handle);

impl Node {
    /// Makes a request for work that the ledger has ordered.
    pub async fn ask(&self, request: Request) -> Result<Response> {
        self.ask_for(&Requester::CLUSTER, request).await
    }

    /// Makes a request in a client's name, and repeats it while the node is busy.
    pub async fn ask_for(&self, requester: &Requester, request: Request) -> Result<Response> {
        let attempts = async {
            loop {
                match self.0.call(requester.clone(), request.clone()).await {
                    Err(Error::Busy(_)) => sleep(BUSY_PAUSE).await,
                    outcome => return outcome,
                }
            }
        };
        let late = |_| Error::Unavailable("the cluster did not answer in time".into());
        timeout(REQUEST_TIMEOUT, attempts).await.map_err(late)?.map_err(Fault::Other)
    }

    pub async fn bytes(&self, request: Request) -> Result<Bytes> {
        let Response::Cells(bytes) = self.ask(request).await? else {
            unreachable!("bytes were asked for")
        };
        Ok(bytes)
    }

    pub async fn log(&self, step: ArchiveStep) -> Result<()> {
        self.ask(Request::Archive(ArchiveRequest::Log(step))).await.map(drop)
    }

    pub async fn log_restore(&self, sim: SimId, step: RestoreStep) -> Result<()> {
        self.log(ArchiveStep::Restore(sim, Box::new(step))).await
    }

    /// Runs `look` on the protocol's thread, so it must be quick.
    pub async fn look<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Ledger) -> std::result::Result<T, Error> + Send + 'static,
    ) -> Result<T> {
        Ok(self.0.inspect(|view| look(view.ledger)).await??)
    }

    pub async fn look_at<T: Send + 'static>(
        &self,
        sim: SimId,
        look: impl FnOnce(&Simulation) -> T + Send + 'static,
    ) -> Result<T> {
        self.look(move |ledger| ledger.simulation(sim).map(look)).await
    }

    /// The items of a paged list that have these `keys`.
    pub async fn list<T>(
        &self,
        keys: std::ops::Range<u64>,
        request: impl Fn(u64, u64) -> Request,
        page_of: fn(Response) -> Option<Page<T>>,
    ) -> Result<Vec<T>> {
        let (mut items, mut next) = (Vec::new(), Some(keys.start));
        while let Some(from) = next.filter(|&from| from < keys.end) {
            let response = self.ask(request(from, keys.end - from)).await?;
            let page = page_of(response).expect("a page was asked for");
            items.extend(page.items);
            next = page.next;
        }
        Ok(items)
    }

    pub async fn commits(
        &self,
        sim: SimId,
        iterations: std::ops::Range<Iteration>,
    ) -> Result<Vec<(Iteration, CommitRecord)>> {
        let page_of = |it| if let Response::Commits(page) = it { Some(page) } else { None };
        self.list(iterations, |from, limit| Request::Commits { sim, from, limit }, page_of).await
    }

    /// Waits until a simulation of this `priority` may move `bytes`.
    async fn pace(&self, priority: i32, bytes: usize) -> Result<()> {
        let end = Instant::now() + Duration::from_secs_f64(bytes as f64 / BACKGROUND_BYTES_PER_S);
        while priority <= 0
            && Instant::now() < end
            && self.look(|ledger| Ok(ledger.is_forecast_running())).await?
        {
            sleep(FORECAST_POLL_PERIOD.min(end - Instant::now())).await;
        }
        Ok(())
    }

    /// Waits until a simulation of this `priority` may load `bytes`, and reserves memory.
    pub async fn admit(
        &self,
        priority: i32,
        bytes: usize,
        cache_bytes: u64,
    ) -> Result<Reservation> {
        self.pace(priority, bytes).await?;
        Ok(self.reserve_at(priority, bytes, cache_bytes).await)
    }

    /// Waits until a simulation of this `priority` may write a chunk or a parcel of `bytes`, which
    /// takes `buffer_bytes` more.
    ///
    /// No run gets a node's headroom, and that covers one chunk or the largest batch that the node
    /// accepts. So such a piece waits for no run, and no run has to yield to it.
    pub async fn admit_piece(
        &self,
        priority: i32,
        bytes: usize,
        buffer_bytes: usize,
    ) -> Result<Reservation> {
        self.pace(priority, bytes).await?;
        let total = (bytes + buffer_bytes) as u64;
        let reserve = |memory: &mut Reservation| match self.0.memory().needs_loan(bytes as u64) {
            true => memory.try_borrow(total, priority),
            false => memory.try_resize(total),
        };
        Ok(self.await_memory(reserve).await)
    }

    /// Reserves memory for a step of verifying or pruning. Every run makes room, since the step's
    /// request must be answered however long a forecast runs.
    pub async fn reserve(&self, bytes: usize) -> Reservation {
        self.reserve_at(i32::MAX, bytes, 0).await
    }

    /// Waits for the memory to fetch, rearrange and encode `bytes`, and to keep `cache_bytes`. Runs
    /// of up to this `priority` make room, so a busy node still archives.
    async fn reserve_at(&self, priority: i32, bytes: usize, cache_bytes: u64) -> Reservation {
        self.await_memory(|it| it.try_borrow(3 * bytes as u64 + cache_bytes, priority)).await
    }

    async fn await_memory(&self, try_reserve: impl Fn(&mut Reservation) -> bool) -> Reservation {
        let mut memory = self.0.memory().reservation(MemoryUse::Archive);
        while !try_reserve(&mut memory) {
            sleep(BUSY_PAUSE).await;
        }
        await_eviction(self.0.memory(), memory.bytes() as usize).await;
        memory
    }
}

/// Runs work that grows with the data on another thread.
pub(crate) async fn offload<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let stopping = |_| Fault::passing("this node is stopping; try another");
    tokio::task::spawn_blocking(work).await.map_err(stopping)?
}
