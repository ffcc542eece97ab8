//! `stratus-node found`: the one-off step that lets a node start a new cluster.
//!
//! The permission is a file in the node's folder, so it is lost with the disk. An option would stay
//! in a unit file, and a founder with a new disk would start a second, empty cluster.
//!
//! No copy of the folder has the permission. A node uses it up when it starts, and until then it
//! holds only for that very file, and only until the machine restarts.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

const PERMIT: &str = "may-found";

/// The permission to found a cluster, or to go on with one that has no second voter.
#[derive(Serialize, Deserialize)]
pub struct Permit {
    stamp: Stamp,
    /// Whether a launcher's record, and not only an operator's word, shows that there is no such voter.
    pub is_unformed: bool,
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

/// Gives the next node that starts in `dir` a [`Permit`].
pub fn permit(dir: &Path, is_unformed: bool) -> Result<()> {
    ensure!(
        is_unformed || stratus_node::can_found(dir)?,
        "{} belongs to a cluster already. A new cluster needs an empty folder",
        dir.display()
    );
    let attempt = || {
        fs::create_dir_all(dir)?;
        let mut file = File::create(dir.join(PERMIT))?;
        file.write_all(&serde_json::to_vec(&Permit { stamp: Stamp::of(&file)?, is_unformed })?)
    };
    attempt().with_context(|| format!("cannot write in {}", dir.display()))
}

/// The permission that `dir` has, unless it has lapsed.
pub fn permit_in(dir: &Path) -> Option<Permit> {
    let file = File::open(dir.join(PERMIT)).ok()?;
    let permit = serde_json::from_reader::<_, Permit>(&file).ok();
    let permit = permit.filter(|it| Stamp::of(&file).is_ok_and(|now| now == it.stamp));
    if permit.is_none() {
        tracing::warn!(
            "founding no cluster: since `stratus found`, this folder has been copied or its \
             machine has restarted. Only if the cluster has never run, stop this node and repeat \
             that command"
        );
    }
    permit
}

/// Ends the permission, once a node has started with it.
pub fn use_up(dir: &Path) -> Result<()> {
    if dir.join(PERMIT).exists() {
        fs::remove_file(dir.join(PERMIT))?;
    }
    Ok(())
}
