//! The file `progress`: how far a folder's node has followed its latest epoch.
//!
//! A history in which that epoch ended sooner lacks committed work that this folder may hold, so the
//! node stays out of it. The file is in the node's own folder, and so goes wherever the work goes.
//!
//! It only forbids. A value that is late or lost refuses no rightful history, so nothing waits for
//! it, and it is not flushed. It counts only for one cluster id, so a restore or a rescue voids it.

use std::fs::{self, OpenOptions};
use std::io;
use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use stratus_protocol::Index;
use stratus_protocol::ledger::{EpochId, Progress};
use tokio::task::spawn_blocking;
use twox_hash::XxHash3_64;

pub(crate) const NAME: &str = "progress";
pub(crate) const LINE_BYTES: usize = 3 * 17;
const SAVE_PERIOD: Duration = Duration::from_millis(500);

/// What the folder `dir` has saved while it belonged to `cluster`, unless that is damaged.
pub(crate) fn load(dir: &Path, cluster: NonZeroU64) -> Option<Progress> {
    let text = fs::read_to_string(dir.join(NAME)).ok()?;
    let mut numbers = text.split(' ').map(|word| u64::from_str_radix(word, 16).ok());
    let progress = Progress { epoch: EpochId(numbers.next()??), index: Index(numbers.next()??) };
    (text == line(cluster, progress)).then_some(progress)
}

/// Saves the node's cluster id and progress, as `read` gives them, whenever they have changed.
pub(crate) async fn keep(dir: PathBuf, read: impl Fn() -> Option<(NonZeroU64, Progress)>) {
    if let Err(error) = save_each_change(dir.join(NAME), read).await {
        tracing::warn!(%error, "cannot open the file `{NAME}`, so this node may join old copies");
    }
}

async fn save_each_change(
    path: PathBuf,
    read: impl Fn() -> Option<(NonZeroU64, Progress)>,
) -> io::Result<()> {
    // It is opened once, so a folder that takes this one's place is never written to.
    let open = || OpenOptions::new().write(true).create(true).truncate(false).open(path);
    let (file, mut saved) = (Arc::new(spawn_blocking(open).await??), None);
    loop {
        tokio::time::sleep(SAVE_PERIOD).await;
        let known = read();
        if let Some((cluster, progress)) = known.filter(|_| known != saved) {
            let (file, line) = (file.clone(), line(cluster, progress));
            // The store reports a disk that fails.
            let written = spawn_blocking(move || file.write_all_at(line.as_bytes(), 0)).await?;
            saved = known.filter(|_| written.is_ok());
        }
    }
}

/// The two numbers, and a checksum that holds only for `cluster`.
fn line(cluster: NonZeroU64, Progress { epoch, index }: Progress) -> String {
    let numbers = format!("{:016x} {:016x}", epoch.0, index.0);
    let checksum = XxHash3_64::oneshot_with_seed(cluster.get(), numbers.as_bytes());
    format!("{numbers} {checksum:016x}\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_cluster_id_or_a_flipped_bit_voids_the_progress() {
        let (dir, cluster) = (tempfile::tempdir().unwrap(), NonZeroU64::MIN);
        let progress = Progress { epoch: EpochId(0xabc), index: Index(77) };
        let sound = line(cluster, progress).into_bytes();
        assert_eq!(sound.len(), LINE_BYTES);
        fs::write(dir.path().join(NAME), &sound).unwrap();
        assert_eq!(load(dir.path(), cluster), Some(progress));
        assert_eq!(load(dir.path(), NonZeroU64::MAX), None);
        for bit in 0..sound.len() * 8 {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            fs::write(dir.path().join(NAME), bytes).unwrap();
            assert_eq!(load(dir.path(), cluster), None);
        }
    }
}
