//! The cluster as this node sees it: requests with deadlines, and a ledger of known freshness.

use std::time::{Duration, Instant};

use stratus_node::{Handle, View};
use stratus_protocol::{Ledger, Request, Requester, Response};
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::caller::Caller;
use crate::error::{Error, Kind, Result};

/// The timeout for ledger requests. It allows for an election; after that, try another node.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(15);
/// The timeout for data requests: just under the five minutes at which common clients time out.
const DATA_TIMEOUT: Duration = Duration::from_secs(280);
/// The timeout for compiling. It is long, since a forecast leaves little CPU to other users.
const COMPILE_TIMEOUT: Duration = Duration::from_secs(280);

pub(crate) struct Cluster {
    pub node: Handle,
    /// The ledger has everything that was logged before this moment.
    fresh_at: std::sync::Mutex<Option<Instant>>,
    /// Held during a sync.
    syncing: Mutex<()>,
}

impl Cluster {
    pub fn new(node: Handle) -> Cluster {
        Cluster { node, fresh_at: Default::default(), syncing: Default::default() }
    }

    /// Fails until the node has caught up, since it may have restarted with an old or empty disk.
    pub fn check_ready(&self) -> Result<()> {
        if self.node.ready() { Ok(()) } else { Err(self.not_caught_up()) }
    }

    /// Also fails until this node's vote and all its copies count, since a rolling restart then
    /// stops the next node. The copies come last, so a node that names them has joined and votes.
    pub async fn check_health(&self) -> Result<()> {
        if self.node.abstains() || self.node.lacks_its_log().await? {
            return Err(self.not_caught_up());
        }
        self.check_ready()?;
        if let Some(why) = self.node.lack_of_leader() {
            return Err(Kind::Unavailable.with_message(format!("{why}{}", self.conflict())));
        }
        let is_joining =
            |view: &View<'_>| view.id.is_some_and(|me| view.ledger.member(me).is_joining);
        if self.node.inspect(is_joining).await? {
            return Err(Kind::Unavailable.with_message(
                "this node's machine or rack is new to the cluster, and copies and votes are still \
                 moving to suit it",
            ));
        }
        let why = "this node is still verifying its part of the batch and commit tables";
        if self.node.has_claimed_all() { Ok(()) } else { Err(Kind::Unavailable.with_message(why)) }
    }

    fn not_caught_up(&self) -> Error {
        if self.node.is_superseded() {
            return Kind::Unavailable.with_message(
                "a rescue has replaced this node's cluster. Run `stratus rescue` to add this node \
                 to the rescued cluster, or empty its folder",
            );
        }
        let (voting, conflict) = (self.node.voting(), self.conflict());
        let leader = self.node.lack_of_leader().map(|why| format!("; {why}")).unwrap_or_default();
        let why =
            format!("this node has not joined and caught up yet ({voting}){leader}{conflict}");
        Kind::Unavailable.with_message(why)
    }

    fn conflict(&self) -> String {
        self.node.conflict().map(|why| format!("; {why}")).unwrap_or_default()
    }

    /// Makes a change, as an attempt of the call that `caller` named.
    pub async fn change(&self, caller: &Caller, request: Request) -> Result<Response> {
        self.submit(caller)?;
        self.ask_for(caller, request).await
    }

    /// Records that the change of `caller` may take effect from now on, and returns its author.
    pub fn submit(&self, caller: &Caller) -> Result<Requester> {
        caller.submission.mark().map(|()| caller.requester())
    }

    /// Makes a request, which writes nothing once the token of `caller` has been revoked.
    pub async fn ask_for(&self, caller: &Caller, request: Request) -> Result<Response> {
        let time_limit = match request {
            Request::Load { .. } | Request::Observe { .. } => DATA_TIMEOUT,
            Request::Read { .. } | Request::TryRead { .. } | Request::Replay { .. } => DATA_TIMEOUT,
            Request::ReadInMemory { .. } | Request::ReadNewest { .. } => DATA_TIMEOUT,
            Request::ReadSeries { .. } | Request::Readings { .. } => DATA_TIMEOUT,
            Request::StorePiece { .. } | Request::ConfirmPieces { .. } => DATA_TIMEOUT,
            Request::Diagnose { .. } | Request::Derive(_) => DATA_TIMEOUT,
            Request::Create { .. } | Request::Fork(_) => COMPILE_TIMEOUT,
            _ => LEDGER_TIMEOUT,
        };
        Ok(timeout(time_limit, self.node.call(caller.requester(), request))
            .await
            .map_err(|_| no_answer())??)
    }

    /// Runs `look` on this node's ledger, which may be stale. `look` blocks the node: keep it
    /// brief.
    pub async fn look<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Ledger) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.node.inspect(|view| look(view.ledger)).await?
    }

    /// Like `look`, but before it reports something as missing, syncs the ledger up to `moment`.
    pub async fn find<T: Send + 'static>(
        &self,
        moment: Instant,
        look: impl FnOnce(&Ledger) -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        match self.look(look.clone()).await {
            Err(error) if error.kind == Kind::NotFound => self.sync(moment).await?,
            found => return found,
        }
        self.look(look).await
    }

    /// Brings the ledger up to `moment`. Requests that wait together share one call to the leader.
    pub async fn sync(&self, moment: Instant) -> Result<()> {
        let fresh_at = || self.fresh_at.lock().expect("a panic stops the node");
        let is_fresh = || *fresh_at() > Some(moment);
        if is_fresh() {
            return Ok(());
        }
        let sync = async {
            let _turn = self.syncing.lock().await;
            if !is_fresh() {
                let started = Instant::now();
                self.node.call(Requester::CLUSTER, Request::CatchUp).await?;
                let mut fresh_at = fresh_at();
                *fresh_at = fresh_at.max(Some(started));
            }
            Ok(())
        };
        timeout(LEDGER_TIMEOUT, sync).await.map_err(|_| no_answer())?
    }
}

fn no_answer() -> Error {
    Kind::Unavailable
        .with_message("the cluster did not answer this node in time; try again, or another")
}
