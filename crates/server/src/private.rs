//! Keeps a node's files from the other accounts on its machine.

use std::fs::{self, DirEntry, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use rustix::fs::Mode;

/// The permissions of the group and of everybody else.
const OTHERS: u32 = 0o077;
/// It marks a folder that accounts share, such as `/tmp`.
const STICKY: u32 = 0o1000;
/// The files in which a node keeps something. Those named for its cluster and its address are empty.
const OWN_NAMES: [&str; 9] = [
    "records",
    "epochs",
    "progress",
    "seeds",
    "crash",
    "raft.redb",
    "raft.redb.aside",
    "raft.label",
    "raft.stamp",
];

/// Makes every file and folder that this process creates from now on private.
pub fn create_only_private_files() {
    rustix::process::umask(Mode::from_raw_mode(OTHERS));
}

/// Makes a node's folder and the files in it private, because an earlier release, a launcher or a
/// restore from a backup may have made them. What belongs to another account is left as it is.
pub fn close_folder(dir: &Path) {
    let close_all = || -> io::Result<()> {
        close(dir)?;
        let mut files = fs::read_dir(dir)?.flatten().filter(is_nodes_file);
        files.try_for_each(|file| close(&file.path()))
    };
    match close_all() {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            tracing::warn!(%error, dir = %dir.display(), "this node's files cannot be made private");
        }
        _ => {}
    }
}

/// A link is followed only if it has the name of a file that a node writes. Any other may lead to a
/// file that others need.
fn is_nodes_file(entry: &DirEntry) -> bool {
    let has_own_name = OWN_NAMES.iter().any(|&name| entry.file_name() == name);
    entry.file_type().is_ok_and(|it| it.is_file()) || has_own_name && entry.path().is_file()
}

fn close(path: &Path) -> io::Result<()> {
    let found = fs::metadata(path)?;
    let is_own = found.uid() == rustix::process::geteuid().as_raw() && found.mode() & STICKY == 0;
    if is_own && found.mode() & OTHERS != 0 {
        fs::set_permissions(path, Permissions::from_mode(found.mode() & !OTHERS))?;
    }
    Ok(())
}
