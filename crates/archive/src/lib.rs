//! Copies simulations and users to a shared folder or an S3 bucket, and restores them.
//!
//! The module `format` describes the files. The ledger says what is to be written or restored, and
//! `service` does this node's share of that with ordinary requests. A node keeps no state of its
//! own, so any node can take over from another, and two nodes may do the same task.

mod abandoned;
mod age;
mod background;
mod blosc;
mod bucket;
mod catalog;
mod cells;
mod continuity;
mod copy;
mod deleted;
mod fault;
mod folder;
mod format;
mod index;
mod liveness;
mod load;
mod medium;
mod mount;
mod node;
mod owner;
mod parts;
mod plan;
mod prune;
mod restore;
mod service;
mod store;
mod table;
mod tasks;
mod verify;
mod write;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use stratus_node::Handle;

pub use age::time_ago;
pub use cells::{DescribeZarr, ZarrDescription};
pub use fault::Fault;
pub use format::Deleted;
pub use owner::OUTDATED;
pub use restore::{Choice, Claim, Purpose, copy_name};
pub use verify::{History, Position, Verified};

use crate::node::Node;
use crate::store::Store;

type Result<T> = std::result::Result<T, Fault>;

/// How long one request of a pruning or a verification works before it responds.
const STEP_TIME: Duration = Duration::from_secs(2);
/// How long a task waits after it has failed.
const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// A node's access to the cluster's archive.
pub struct Archiver {
    node: Node,
    describe_zarr: DescribeZarr,
    /// The location that was last opened, whose connections are reused.
    store: Mutex<Option<Store>>,
    health: Mutex<Health>,
}

/// How archiving is going, as one node sees it.
#[derive(Clone, Debug, Default)]
pub struct Health {
    /// How long the oldest work has waited.
    pub lag: Duration,
    /// Why this node's last task failed, while there is work.
    pub error: Option<String>,
}

impl Archiver {
    /// An archiver that does nothing until it is [served](Self::serve).
    pub fn new(node: Handle, describe_zarr: DescribeZarr) -> Arc<Archiver> {
        let (store, health) = Default::default();
        Arc::new(Archiver { node: Node(node), describe_zarr, store, health })
    }

    /// How archiving is going.
    pub fn health(&self) -> Health {
        self.health.lock().expect("a panic stops the node").clone()
    }

    async fn open(&self, location: &str) -> Result<Store> {
        let cached = || self.store.lock().expect("a panic stops the node");
        if let Some(store) = cached().clone().filter(|store| store.location() == location) {
            return Ok(store);
        }
        let location = location.to_owned();
        let store = node::offload(move || Store::open(location)).await?;
        // All callers must share one, since it limits the threads that they use.
        let mut cached = cached();
        cached.take_if(|it| it.location() != store.location());
        Ok(cached.get_or_insert(store).clone())
    }
}
