//! Moves a surviving node into a cluster that is rebuilt without a majority of its voters.
//!
//! One survivor, the founder, becomes the only voter of a new cluster whose first ledger is the
//! newest that is left. The other survivors then take the new cluster's id. An order names the
//! process that it is for, so it cannot take effect twice.
//!
//! A node obeys an order by storing it atomically and starting a new process. That process changes
//! the folder and removes the order before it sends any message. So after a crash, a node has
//! either its old log and cluster id, or its new ones.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use stratus_consensus::{Config, Consensus, Folder, Status};
use stratus_protocol::ledger::{EpochId, Remains, Salvage};
use stratus_protocol::{DiskId, Error, Index, Log, Request, Requester};
use tokio::sync::Notify;

use crate::cluster_identity::{ClusterIdentity, file_named, ids_named};
use crate::{Handle, seeds};

/// How long a node tries to log an entry before it says that it has no leader.
const LEADER_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a node that has obeyed an order keeps running, so that its response is sent.
const RESPONSE_DELAY: Duration = Duration::from_millis(300);
/// A stored order's name is this and the new cluster id. It holds a founder's ledger, or nothing.
const ORDER_PREFIX: &str = "rescue-order-";

/// What a rescue needs of one process.
pub(crate) struct Rescuer {
    pub dir: PathBuf,
    pub address: SocketAddr,
    pub disk: DiskId,
    pub process: u64,
    pub identity: ClusterIdentity,
    pub consensus: Consensus,
    pub has_order: AtomicBool,
    pub must_restart: Notify,
}

/// What one node has to offer to a rescue.
#[derive(Serialize)]
pub struct Survey {
    code: String,
    address: SocketAddr,
    disk: DiskId,
    cluster: Option<NonZeroU64>,
    former_cluster: Option<NonZeroU64>,
    epoch: Option<EpochId>,
    has_leader: bool,
    has_log: bool,
    is_refusing: bool,
    rank: (Index, Index),
    epochs: Vec<EpochId>,
    voters: Vec<SocketAddr>,
    members: Vec<Listed>,
}

#[derive(Serialize)]
struct Listed {
    url: String,
    machine: String,
    disk: DiskId,
}

/// The outcome of a rescue, or of a rehearsal.
#[derive(Serialize)]
pub struct Report {
    /// The new cluster's id, unless this was a rehearsal.
    cluster: Option<NonZeroU64>,
    simulations: Vec<Remains>,
    /// The number of files (models, and tables of old batches and commits) that lack a page.
    lost_files: usize,
}

impl Handle {
    /// Describes this node's folder and its newest ledger. It changes nothing.
    pub async fn survey(&self) -> Result<Survey, Error> {
        let (rescuer, has_leader) = (self.rescuer(), self.has_leader().await);
        let salvage = self.salvage().await?;
        let ledger = &salvage.ledger;
        let members = ledger.members.iter().map(|member| Listed {
            url: member.url.clone(),
            machine: member.machine.clone(),
            disk: member.disk,
        });
        Ok(Survey {
            code: rescuer.code(),
            address: rescuer.address,
            disk: rescuer.disk,
            cluster: rescuer.identity.id(),
            former_cluster: rescuer.identity.former(),
            epoch: rescuer.identity.latest_epoch(),
            has_leader,
            has_log: rescuer.consensus.log().is_some(),
            is_refusing: matches!(self.voting(), Status::Refusing(_)),
            rank: salvage.rank(),
            epochs: ledger.epochs.iter().collect(),
            // The ledger lists only the voters that were ready, which may be under half of them.
            voters: rescuer.consensus.voters().unwrap_or_else(|| ledger.voters.clone()),
            members: members.collect(),
        })
    }

    /// Founds a cluster of `survivors` from this node's newest ledger. Without a `code`, it only
    /// reports what would be left.
    pub async fn found_rescue(
        &self,
        code: Option<String>,
        survivors: BTreeSet<DiskId>,
    ) -> Result<Report, Error> {
        if code.is_some() && self.has_leader().await {
            return Err(Error::Conflict("this node has a leader, so it needs no rescue".into()));
        }
        let mut ledger = self.salvage().await?.ledger;
        if ledger.members.is_empty() {
            return Err(Error::Conflict("this node has no ledger".into()));
        }
        ledger.rescue(&survivors);
        let files = ledger.files.values();
        let lost = files.filter(|file| (0..file.pages).any(|it| file.holders_of(it).is_empty()));
        let mut report = Report {
            cluster: None,
            simulations: ledger.simulations.values().map(|sim| ledger.remains(sim)).collect(),
            lost_files: lost.count(),
        };
        if let Some(code) = code {
            let random = getrandom::u64().map_err(|error| Error::Unavailable(error.to_string()))?;
            let (cluster, state) = (NonZeroU64::MIN | random, Log::starting_at(ledger).snapshot());
            self.obey(&code, cluster, self.rescuer().address, state).await?;
            report.cluster = Some(cluster);
        }
        Ok(report)
    }

    /// Moves this node to the rescued `cluster`, which has a node at `seed`.
    pub async fn join_rescue(
        &self,
        code: &str,
        cluster: NonZeroU64,
        seed: SocketAddr,
    ) -> Result<(), Error> {
        if self.rescuer().identity.id() == Some(cluster) {
            return Err(Error::Conflict("this node is in that cluster already".into()));
        }
        self.obey(code, cluster, seed, Bytes::new()).await
    }

    /// Resolves when this node has stored the order of a rescue. The process must then be replaced.
    pub async fn must_restart(&self) {
        self.rescuer().must_restart.notified().await;
        tokio::time::sleep(RESPONSE_DELAY).await;
    }

    async fn has_leader(&self) -> bool {
        let sync =
            tokio::time::timeout(LEADER_TIMEOUT, self.call(Requester::CLUSTER, Request::Sync));
        !self.is_superseded() && matches!(sync.await, Ok(Ok(_)))
    }

    /// The newer of this node's replica and its voter's log.
    pub(crate) async fn salvage(&self) -> Result<Salvage, Error> {
        let replica = Salvage::of_replica(self.inspect(|view| view.ledger.clone()).await?);
        let log = self.rescuer().consensus.log();
        let voter = log.and_then(|(snapshot, entries)| Salvage::of_voter(snapshot, entries));
        Ok(voter.filter(|voter| voter.rank() > replica.rank()).unwrap_or(replica))
    }

    async fn obey(
        &self,
        code: &str,
        cluster: NonZeroU64,
        seed: SocketAddr,
        state: Bytes,
    ) -> Result<(), Error> {
        if code != self.rescuer().code() || self.rescuer().has_order.swap(true, SeqCst) {
            return Err(Error::Conflict("this node's process does not have that code".into()));
        }
        tracing::warn!(is_founder = !state.is_empty(), "an operator has ordered a rescue");
        let this = self.clone();
        // Use a separate task, so that the change completes even if the caller is cancelled.
        let change = tokio::spawn(async move {
            let rescuer = this.rescuer();
            rescuer.identity.isolate();
            rescuer.consensus.stop().await;
            let changed = rescuer.store_order(cluster, seed, &state);
            rescuer.must_restart.notify_one();
            changed
        });
        let changed = change.await.expect("a panic stops the node");
        changed.map_err(|error| Error::Conflict(format!("the folder cannot be changed: {error}")))
    }
}

impl Rescuer {
    fn code(&self) -> String {
        format!("{:016x}", self.process)
    }

    fn store_order(&self, cluster: NonZeroU64, seed: SocketAddr, state: &[u8]) -> io::Result<()> {
        seeds::add(&self.dir, seed)?;
        let draft = self.dir.join("rescue-order.new");
        let mut file = File::create(&draft)?;
        file.write_all(state)?;
        file.sync_all()?;
        fs::rename(draft, file_named(&self.dir, ORDER_PREFIX, cluster))?;
        File::open(&self.dir)?.sync_all()
    }
}

/// Changes the folder as its stored order says, if it has one. Every step can be repeated. Returns
/// whether it has founded a cluster.
pub(crate) fn carry_out_order(
    dir: &Path,
    identity: &ClusterIdentity,
    address: SocketAddr,
    machine: &str,
) -> io::Result<bool> {
    let Some(cluster) = ids_named(dir, ORDER_PREFIX)?.pop() else { return Ok(false) };
    let (order, log) = (file_named(dir, ORDER_PREFIX, cluster), dir.join(Folder::FILE));
    let flush_names = || File::open(dir)?.sync_all();
    if identity.id() != Some(cluster) {
        if log.try_exists()? {
            fs::rename(&log, log.with_extension("redb.abandoned"))?;
        }
        flush_names()?;
        identity.replace_id(cluster)?;
    }
    flush_names()?;
    let state = fs::read(&order)?;
    let is_founder = !state.is_empty();
    if is_founder {
        let founder = Config { machine: machine.into(), ..Config::new(address) };
        Consensus::found_with(&Folder::new(dir), &founder, state.into())?;
    }
    fs::remove_file(order)?;
    flush_names().map(|()| is_founder)
}
