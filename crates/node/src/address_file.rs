//! Records whether a folder has been used at more than one address.
//!
//! The voters count a voter's disk as lost if another disk answers at its address. That is wrong if
//! two nodes have only swapped addresses, so a node whose folder has moved says so.
//!
//! The record is the name of an empty file, so there are no contents to tear or damage. It is
//! `address-` followed by the folder's only address, or by `several`.

use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::path::Path;

const FILE_PREFIX: &str = "address-";

/// Records that `dir` is used at `address`, and returns whether it has been used at another.
/// A failing disk does not stop a node, so after an error the result is the safe one, `true`.
pub(crate) fn record(dir: &Path, address: SocketAddr) -> bool {
    try_record(dir, address).unwrap_or_else(|error| {
        tracing::error!(%error, "cannot save this node's address");
        true
    })
}

fn try_record(dir: &Path, address: SocketAddr) -> io::Result<bool> {
    let (here, mut has_moved) = (format!("{FILE_PREFIX}{address}"), false);
    for entry in fs::read_dir(dir)? {
        let name = entry?.file_name();
        has_moved |= name.to_str().is_some_and(|it| it.starts_with(FILE_PREFIX) && it != here);
    }
    if has_moved { record_move(dir) } else { create(dir, &here) }?;
    Ok(has_moved)
}

/// From now on, this folder does not show that another's disk is lost.
pub(crate) fn record_move(dir: &Path) -> io::Result<()> {
    create(dir, &format!("{FILE_PREFIX}several"))
}

fn create(dir: &Path, name: &str) -> io::Result<()> {
    let path = dir.join(name);
    if !path.exists() {
        File::create(path)?.sync_all()?;
        File::open(dir)?.sync_all()?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_that_returns_to_its_first_address_has_still_moved() {
        let dir = tempfile::tempdir().unwrap();
        let moved = [1, 1, 2, 3, 1].map(|port| record(dir.path(), ([10, 0, 0, 1], port).into()));
        assert_eq!(moved, [false, false, true, true, true]);
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 2);
    }
}
