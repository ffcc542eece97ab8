//! Marks a folder that was put back from a backup, unless a later log has remained in it.

use std::fs::{self, File};
use std::io::{self, Read};
use std::num::NonZeroU64;
use std::path::Path;

use stratus_consensus::Folder;
use stratus_protocol::ledger::MAX_EPOCHS;
use stratus_store::FileDisk;
use twox_hash::XxHash3_64;

use crate::StartError;
use crate::cluster_identity::{cluster_ids, id_file};
use crate::consensus_thread::Replica;
use crate::epoch_file::EpochFile;

/// Gives a folder that was put back from a backup the cluster id that belongs to `name`.
///
/// Epochs separate two histories only once the restored cluster has elected a leader. Until then
/// its folders look like old disks, which a newer node would bring up to date. With a new cluster
/// id they ignore every folder that was not restored under the same name, from their first message.
pub fn mark_restored(dir: &Path, name: &str) -> Result<(), StartError> {
    let old_ids = cluster_ids(dir)?;
    if old_ids.is_empty() {
        let why = format!("{} is not the folder of a node that has joined", dir.display());
        return Err(io::Error::other(why).into());
    }
    // The store's lock shows that no node is using the folder.
    let _lock = FileDisk::open(&dir.join("records"))
        .map_err(|error| StartError::Folder(dir.to_owned(), error))?;
    if has_later_log(dir)? {
        let why = format!(
            "{} holds a voter's files from after the backup, which could undo the restore. Empty \
             the folder, and put the copy back again",
            dir.display()
        );
        return Err(io::Error::other(why).into());
    }
    discard_doubtful_marker(dir)?;
    let new_id = NonZeroU64::MIN | XxHash3_64::oneshot(name.as_bytes());
    // In this order, a crash leaves a folder with two ids, which no node opens.
    File::create(id_file(dir, new_id))?.sync_all()?;
    for id in old_ids.into_iter().filter(|&id| id != new_id) {
        fs::remove_file(id_file(dir, id))?;
    }
    Ok(File::open(dir)?.sync_all()?)
}

/// Without a label, a retired voter's marker may be from after the backup, and would make the
/// restored voters wait for a newer log.
fn discard_doubtful_marker(dir: &Path) -> io::Result<()> {
    let folder = Folder::new(dir);
    if !folder.has_label() && folder.is_retired()? {
        folder.discard_log()?;
    }
    Ok(())
}

/// Whether the backup was copied over a log that it did not have.
fn has_later_log(dir: &Path) -> io::Result<bool> {
    let (folder, mut start) = (Folder::new(dir), Vec::new());
    if !folder.has_label() {
        return began_voting_in_a_later_epoch(dir);
    }
    File::open(dir.join("records"))?.take(64).read_to_end(&mut start)?;
    // A backup of format 6 has no label, so it replaces none.
    Ok(stratus_store::has_format_6(&start) || folder.has_log_from_after_backup()?)
}

/// Whether the log's voter was added in an epoch after the last that the folder records. A node
/// joins before it is added, and so records that epoch. The cluster began one when it was started
/// after the backup.
fn began_voting_in_a_later_epoch(dir: &Path) -> io::Result<bool> {
    let Some(Replica(log)) = Folder::new(dir).state_when_added()? else { return Ok(false) };
    let (logged, recorded) = (&log.ledger().epochs, EpochFile::load(dir)?);
    let follows = logged.includes(recorded.latest()) || logged.iter().count() == MAX_EPOCHS;
    Ok(recorded.latest().is_some() && follows && !recorded.includes(logged.latest()))
}
