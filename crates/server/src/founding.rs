//! `stratus-node found`: the one-off step that lets a node start a new cluster.
//!
//! The permission is a file in the node's folder, so it is lost with the disk. An option would stay
//! in a unit file, and a founder with a new disk would start a second, empty cluster.
//! A node uses the permission up when it starts, so a copy of its folder does not have it either.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result, ensure};

const PERMIT: &str = "may-found";

/// Lets the next node that starts in `dir` found a cluster, or go on with one that has no second voter.
pub fn permit(dir: &Path) -> Result<()> {
    ensure!(
        stratus_node::can_found(dir)?,
        "{} belongs to a cluster already. A new cluster needs an empty folder",
        dir.display()
    );
    let attempt = || fs::create_dir_all(dir).and_then(|()| File::create(dir.join(PERMIT)));
    attempt().map(drop).with_context(|| format!("cannot write in {}", dir.display()))
}

pub fn is_permitted(dir: &Path) -> bool {
    dir.join(PERMIT).exists()
}

/// Ends the permission, once a node has started with it.
pub fn use_up(dir: &Path) -> Result<()> {
    if is_permitted(dir) {
        fs::remove_file(dir.join(PERMIT))?;
    }
    Ok(())
}
