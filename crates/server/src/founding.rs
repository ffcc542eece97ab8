//! `stratus-node found`: the one-off step that lets a node start a new cluster.
//!
//! The permission is a file in the node's folder, so it is lost with the disk. An option would stay
//! in a unit file, and a founder with a new disk would start a second, empty cluster.
//!
//! No copy of the folder has the permission. A node uses it up when it starts, and until then it
//! holds only for that very file, and only until the machine restarts. The cluster folder records its
//! use, in case the file system is rolled back in place.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use stratus_node::MembersFolder;

const PERMIT: &str = "may-found";

/// The permission to found a cluster.
#[derive(Serialize, Deserialize)]
pub struct Permit {
    id: u64,
    stamp: Stamp,
}

impl Permit {
    /// The file in a [`MembersFolder`] which says that a node has started with this permission.
    fn receipt(&self) -> String {
        format!("found-{:016x}", self.id)
    }
}

/// Tells a file from its copies, and from an image of its disk that is booted later.
#[derive(PartialEq, Serialize, Deserialize)]
struct Stamp {
    boot: Option<String>,
    inode: u64,
    created_ns: Option<u128>,
}

impl Stamp {
    fn of(file: &File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        let created = metadata.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok();
        Ok(Self { boot, inode: metadata.ino(), created_ns: created.map(|it| it.as_nanos()) })
    }
}

/// Gives the next node that starts in `dir` a [`Permit`]. Unless `is_checked_later`, a folder that
/// could not use it is an error.
pub fn permit(dir: &Path, is_checked_later: bool) -> Result<()> {
    ensure!(
        is_checked_later || stratus_node::can_found(dir)?,
        "{} belongs to a cluster already. A new cluster needs an empty folder",
        dir.display()
    );
    let attempt = || {
        fs::create_dir_all(dir)?;
        let mut file = File::create(dir.join(PERMIT))?;
        let id = getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?;
        file.write_all(&serde_json::to_vec(&Permit { id, stamp: Stamp::of(&file)? })?)
    };
    attempt().with_context(|| format!("cannot write in {}", dir.display()))
}

/// The permission that `dir` has, unless it has lapsed.
pub fn permit_in(dir: &Path, members: &MembersFolder) -> Option<Permit> {
    let file = File::open(dir.join(PERMIT)).ok()?;
    let permit = serde_json::from_reader::<_, Permit>(&file).ok();
    let permit = permit.filter(|it| Stamp::of(&file).is_ok_and(|now| now == it.stamp));
    let permit = permit.filter(|it| !members.path().join(it.receipt()).exists());
    if permit.is_none() {
        tracing::warn!(
            "founding no cluster: since `stratus found`, this folder has been copied or rolled \
             back, or its machine has restarted. Only if the cluster has never run, stop this \
             node and repeat that command"
        );
    }
    permit
}

/// Ends the permission, once a node has started with it.
pub fn use_up(dir: &Path, permit: Option<Permit>, members: &MembersFolder) -> Result<()> {
    let record = |permit: Permit| {
        File::create(members.create()?.join(permit.receipt()))?.sync_all()?;
        File::open(members.path())?.sync_all()
    };
    if let Some(Err(error)) = permit.map(record) {
        tracing::warn!("cannot write in {}: {error}", members.path().display());
    }
    if dir.join(PERMIT).exists() {
        fs::remove_file(dir.join(PERMIT))?;
    }
    Ok(())
}
