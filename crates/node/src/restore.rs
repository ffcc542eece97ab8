//! Copies a node's folder back from a backup, under a new cluster id.

use std::fs::{self, File, TryLockError};
use std::io;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

use twox_hash::XxHash3_64;

use crate::cluster_identity::{UNFINISHED, cluster_ids, id_file};

/// Copies `backup` into the empty folder `dir`, with the cluster id that belongs to `name`.
///
/// Epochs separate two histories only once the restored cluster has elected a leader. Until then
/// its folders look like old disks, which a newer node would bring up to date. With a new cluster
/// id they ignore every folder that was not restored under the same name, from their first message.
pub fn restore(backup: &Path, dir: &Path, name: &str) -> io::Result<()> {
    let refuse = |path: &Path, why| Err(io::Error::other(format!("{} {why}", path.display())));
    let [old_id] = cluster_ids(backup)?[..] else {
        return refuse(backup, "is not the folder of one node that has joined a cluster");
    };
    let records = File::open(backup.join("records"))?;
    if matches!(records.try_lock_shared(), Err(TryLockError::WouldBlock)) {
        return refuse(backup, "is in use by a running node");
    }
    fs::create_dir_all(dir)?;
    if !files_in(dir)?.is_empty() {
        return refuse(dir, "is not empty. Stop its node, and move its files away or delete them");
    }
    let new_id = NonZeroU64::MIN | XxHash3_64::oneshot(name.as_bytes());
    let unfinished = id_file(dir, UNFINISHED);
    File::create(&unfinished)?;
    File::open(dir)?.sync_all()?;
    File::create(id_file(dir, new_id))?.sync_all()?;
    File::open(dir)?.sync_all()?;
    for source in files_in(backup)?.into_iter().filter(|it| *it != id_file(backup, old_id)) {
        let mut copy = File::create(dir.join(source.file_name().unwrap_or_default()))?;
        io::copy(&mut File::open(source)?, &mut copy)?;
        copy.sync_all()?;
    }
    File::open(dir)?.sync_all()?;
    fs::remove_file(unfinished)?;
    File::open(dir)?.sync_all()
}

/// A node makes no folders, so any that are here, such as `lost+found`, are not its own.
fn files_in(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = fs::read_dir(dir)?.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| !path.is_dir());
    Ok(paths)
}
