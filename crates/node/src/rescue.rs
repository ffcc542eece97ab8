//! Moves a surviving node into a cluster that is rebuilt without a majority of its voters.
//!
//! One survivor, the founder, becomes the only voter of a new cluster whose first ledger is the
//! newest that is left. The other survivors then take the new cluster's id. An order names the
//! process that it is for, so it cannot take effect twice.
//!
//! A node obeys an order by storing it atomically and starting a new process. That process changes
//! the folder and removes the order before it sends any message. So after a crash, a node has
//! either its old log and cluster id, or its new ones.
//!
//! A ledger's lists of holders may be out of date in both directions. So the report of what is lost
//! compares the records that the founder's ledger needs with those that each survivor has stored.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use stratus_consensus::{Config, Consensus, Folder, Frontier, Status};
use stratus_protocol::ledger::{EpochId, Remains, Salvage};
use stratus_protocol::{DiskId, Error, Index, Log, Name, Request, Requester};
use tokio::sync::Notify;

use crate::cluster_identity::{ClusterIdentity, file_named, ids_named};
use crate::frontier_keeper::FrontierKeeper;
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
    pub keeper: FrontierKeeper,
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
    former_clusters: BTreeSet<NonZeroU64>,
    epoch: Option<EpochId>,
    has_leader: bool,
    has_log: bool,
    last_entry: Option<(u64, u64)>,
    frontier: Option<Frontier>,
    is_refusing: bool,
    is_blank: bool,
    rank: (Index, Index),
    epochs: Vec<EpochId>,
    voters: Vec<SocketAddr>,
    members: Vec<Listed>,
}

#[derive(Serialize)]
struct Listed {
    address: SocketAddr,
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
    /// The key of each record that the ledger keeps, and the index from which a copy of it counts.
    needed: Vec<(String, Index)>,
}

/// The records on one node's disk.
#[derive(Serialize)]
pub struct Inventory {
    /// Each key that a record satisfies, and the index at which the record was stored.
    records: BTreeMap<String, Index>,
    /// Whether the pages that a start leaves unread have been verified, and so are listed.
    is_complete: bool,
}

/// Identifies a record with this digest, or else with the value that was first computed.
fn record_key(name: Name, digest: Option<u64>) -> String {
    let bytes = postcard::to_stdvec(&(name, digest)).expect("a name is plain data");
    format!("{:x}", Bytes::from(bytes))
}

impl Handle {
    /// Describes this node's folder and its newest ledger. It changes nothing.
    pub async fn survey(&self) -> Result<Survey, Error> {
        let (rescuer, has_leader) = (self.rescuer(), self.has_leader().await);
        let salvage = self.salvage().await?;
        let ledger = &salvage.ledger;
        let members = ledger.members.iter().map(|member| Listed {
            address: member.address,
            url: member.url.clone(),
            machine: member.machine.clone(),
            disk: member.disk,
        });
        Ok(Survey {
            code: rescuer.code(),
            address: rescuer.address,
            disk: rescuer.disk,
            cluster: rescuer.identity.id(),
            former_clusters: rescuer.identity.formers(),
            epoch: rescuer.identity.latest_epoch(),
            has_leader,
            has_log: rescuer.consensus.log().is_some(),
            last_entry: self.last_entry(),
            frontier: self.frontier().await,
            is_blank: ledger.is_blank(),
            is_refusing: matches!(self.voting(), Status::Refusing(_)),
            rank: salvage.rank(),
            epochs: ledger.epochs.iter().collect(),
            // The ledger lists only the voters that were ready, which may be under half of them.
            voters: rescuer.consensus.voters().unwrap_or_else(|| ledger.voters.clone()),
            members: members.collect(),
        })
    }

    /// Lists the records that this node could bring to a rescued cluster.
    pub async fn inventory(&self) -> Result<Inventory, Error> {
        let stored = self.stored_records().await?;
        let keyed = stored
            .records
            .into_iter()
            .map(|(name, digest, stored_at)| (record_key(name, digest.map(|it| it.0)), stored_at));
        Ok(Inventory { records: keyed.collect(), is_complete: stored.is_complete })
    }

    /// Founds a cluster of `survivors` from this node's newest ledger. Without a `code`, it only
    /// reports what would be left. `held` says which of an earlier report's needed records a
    /// survivor has. Without it, the report relies on the ledger's lists of holders.
    pub async fn found_rescue(
        &self,
        code: Option<String>,
        survivors: BTreeSet<DiskId>,
        held: Option<Vec<bool>>,
    ) -> Result<Report, Error> {
        if code.is_some() && self.has_leader().await {
            return Err(Error::Conflict("this node has a leader, so it needs no rescue".into()));
        }
        let mut ledger = self.salvage().await?.ledger;
        if ledger.members.is_empty() {
            return Err(Error::Conflict("this node has no ledger".into()));
        }
        ledger.rescue(&survivors);
        let names = Vec::from_iter(ledger.kept_records());
        let listed = || names.iter().map(|&name| !ledger.holders(name).is_empty()).collect();
        let held = held.unwrap_or_else(listed);
        if held.len() != names.len() {
            return Err(Error::Conflict("this node's ledger has changed; begin again".into()));
        }
        let lost = BTreeSet::from_iter(names.iter().zip(held).filter(|it| !it.1).map(|it| *it.0));
        let is_lost = |name| lost.contains(&name);
        let lacks_page = |&&id: &&_| ledger.records_of(Name::Page(id, 0)).any(is_lost);
        let need = |&name: &Name| {
            let digest = if let Name::Block(id) = name { ledger.digest_of(id) } else { None };
            (record_key(name, digest.map(|it| it.0)), ledger.abandoned_before(name))
        };
        let mut report = Report {
            cluster: None,
            simulations: ledger
                .simulations
                .values()
                .map(|it| ledger.remains_without(it, is_lost))
                .collect(),
            lost_files: ledger.files.keys().filter(lacks_page).count(),
            needed: names.iter().map(need).collect(),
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
            if let Err(error) = rescuer.store_order(cluster, seed, &state) {
                // This process may have the last ledger, so it stays as it is for another attempt.
                remove_orders(&rescuer.dir).ok();
                rescuer.has_order.store(false, SeqCst);
                return Err(error);
            }
            rescuer.identity.isolate();
            rescuer.consensus.stop().await;
            rescuer.must_restart.notify_one();
            Ok(())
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
        remove_orders(&self.dir)?;
        seeds::add(&self.dir, seed)?;
        let draft = self.dir.join("rescue-order.new");
        let mut file = File::create(&draft)?;
        file.write_all(state)?;
        file.sync_all()?;
        fs::rename(draft, file_named(&self.dir, ORDER_PREFIX, cluster))?;
        File::open(&self.dir)?.sync_all()
    }
}

fn remove_orders(dir: &Path) -> io::Result<()> {
    let mut ids = ids_named(dir, ORDER_PREFIX)?.into_iter();
    ids.try_for_each(|id| fs::remove_file(file_named(dir, ORDER_PREFIX, id)))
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
        Consensus::found(&Folder::new(dir), &founder, Some(state.into()))?;
    }
    fs::remove_file(order)?;
    flush_names().map(|()| is_founder)
}
