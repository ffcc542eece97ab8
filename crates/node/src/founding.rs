//! Starts a new cluster, in an empty folder or in place of one that never had a second voter.
//!
//! A founder that restarts alone cannot tell its disk from an early copy of a cluster that has grown
//! since, so it never leads that cluster again. A cluster confirms nothing until it has a second
//! voter, so the founder can *abandon* it and draw a new id. If the disk was a copy after all, the
//! two clusters ignore each other. Nodes that took the old id, and hold nothing, follow the founder.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use futures_util::future::join_all;
use stratus_consensus::{Config, Consensus, Disk, Folder, SoleLog};
use stratus_protocol::ledger::Salvage;
use stratus_rpc::{Lane, Link};

use crate::cluster_identity::{ClusterIdentity, cluster_ids};

/// How long a founder waits for silent seeds, any of which may belong to a cluster already.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Whether a folder belongs to no cluster, or has founded one that holds nothing.
pub fn can_found(dir: &Path) -> io::Result<bool> {
    Ok(cluster_ids(dir)?.is_empty() || blank_log(&Folder::new(dir)).is_some())
}

/// The log in `folder`, if it shows no second voter and nothing that was confirmed.
fn blank_log(folder: &Folder) -> Option<SoleLog> {
    let log = Consensus::sole_log(folder).ok()??;
    let (snapshot, entries) = log.commands();
    Salvage::of_voter(snapshot, entries)?.ledger.is_blank().then_some(log)
}

/// Writes the log of a new cluster, unless something shows that there is a cluster already. Returns
/// whether it did. If so, `identity` has to be loaded again.
pub(crate) async fn found(
    folder: &Folder,
    identity: &ClusterIdentity,
    link: &Link,
    config: &Config,
) -> io::Result<bool> {
    let blank = blank_log(folder);
    if blank.is_none() && (identity.is_bound() || folder.has_log()?) {
        return Ok(false);
    }
    probe(identity, link, &config.seeds, config.address).await;
    match blank {
        // A response has bound the folder, so a founder that has lost its disk rejoins.
        None if identity.is_bound() => return Ok(false),
        None => {}
        Some(log) if identity.frontier().get().is_some_and(|it| log.lacks(it)) => return Ok(false),
        Some(_) => {
            tracing::warn!("replacing this node's cluster, which never had a second voter");
            folder.set_aside()?;
            identity.abandon()?;
        }
    }
    Consensus::found(folder, config, None).map(|()| true)
}

/// Learns the seeds' cluster and frontier, from the headers of their responses.
async fn probe(identity: &ClusterIdentity, link: &Link, seeds: &[SocketAddr], own: SocketAddr) {
    let others = seeds.iter().filter(|&&seed| seed != own);
    let probes = others.map(|&seed| identity.call(link, seed, Lane::Consensus, []));
    tokio::time::timeout(PROBE_TIMEOUT, join_all(probes)).await.ok();
}

/// Makes the folder of a stopped node like an empty one, after its founder has abandoned its cluster.
pub(crate) fn leave_abandoned(folder: &Folder, identity: &ClusterIdentity) -> io::Result<()> {
    if folder.has_log()? {
        folder.discard_log()?;
    }
    identity.unbind()
}
