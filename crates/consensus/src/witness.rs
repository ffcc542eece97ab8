//! Notices a copy that was written into the folder's existing files, as by `cp -a`.
//!
//! The log then keeps its [stamp](crate::origin). So a small file has a length that follows from
//! its own stamp, and is replaced by a new file as the log is flushed. An earlier copy of it has the
//! length of another file. It holds no data, so that it needs no space on a full file system.
//!
//! Its time of modification is the [progress](crate::progress) that the log had already flushed. So
//! no crash leaves it ahead of the log, and a log that is behind it was overwritten alone.
//!
//! It is never flushed. If it is missing or empty, it says nothing, so no voter begins without it.

use std::fs::{self, File, Metadata};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use crate::origin;
use crate::progress::Progress;

const FILE: &str = "raft.stamp";
const DRAFT: &str = "raft.stamp.new";
/// The file's name while no new one can be made. The folder then counts as a copy, since it could
/// not be told from one.
const STALE: &str = "raft.stamp.stale";
/// A copy is noticed if the log was flushed at least this long after the copy was made.
const PERIOD: Duration = Duration::from_secs(1);
/// A prime, so that all of a stamp matters, however coarse the file system's clock is.
const LENGTHS: u64 = 65_521;

#[derive(Debug)]
pub(crate) struct Witness {
    folder: PathBuf,
    written_at: Instant,
    flushed: Progress,
}

impl Witness {
    /// Discards the folder's witness, so the log must have recorded what that showed.
    pub fn new(folder: &Path, flushed: Progress) -> io::Result<Self> {
        replace(folder, flushed)?;
        Ok(Self { folder: folder.to_owned(), written_at: Instant::now(), flushed })
    }

    /// The log must be durable up to `progress`.
    pub fn note_flush(&mut self, progress: Progress) {
        self.flushed = progress;
        self.renew();
    }

    /// Tries again after a failure, since an idle log is not flushed.
    pub fn renew_if_stale(&mut self) {
        if self.folder.join(STALE).exists() {
            self.renew();
        }
    }

    /// Replaces the file if that is due, unless it has been deleted or overwritten.
    fn renew(&mut self) {
        if self.written_at.elapsed() < PERIOD {
            return;
        }
        self.written_at = Instant::now();
        let found = (has_own_length(&self.folder), self.folder.join(STALE).exists());
        if matches!(found, (Some(true), false) | (None, true)) {
            replace(&self.folder, self.flushed).ok();
        }
    }
}

/// Whether the folder's witness is current, and is in the file for which it was written.
pub(crate) fn is_original(folder: &Path) -> Option<bool> {
    if folder.join(STALE).exists() { Some(false) } else { has_own_length(folder) }
}

/// Whether the folder's witness has seen this very file get further than `log`.
pub(crate) fn is_ahead_of(folder: &Path, log: Progress) -> bool {
    let seen = fs::metadata(folder.join(FILE)).and_then(|file| file.modified());
    seen.is_ok_and(|seen| Progress(seen).is_ahead_of(log))
}

/// Keeps a new log from being measured against a deleted one. They can share a stamp on a file
/// system that has no times of birth.
pub(crate) fn forget_progress_past(folder: &Path, start: Progress) {
    if is_ahead_of(folder, start)
        && let Ok(file) = File::open(folder.join(FILE))
    {
        file.set_modified(SystemTime::now()).and_then(|()| file.sync_all()).ok();
    }
}

fn has_own_length(folder: &Path) -> Option<bool> {
    let file = fs::metadata(folder.join(FILE)).ok().filter(|file| file.len() > 0)?;
    Some(file.len() == length_for(&file))
}

fn length_for(file: &Metadata) -> u64 {
    1 + origin::stamp(file) % LENGTHS
}

/// Fails only if the folder is left with neither a new witness nor a stale one.
fn replace(folder: &Path, flushed: Progress) -> io::Result<()> {
    let stale = folder.join(STALE);
    let Err(error) = write(folder, flushed) else {
        fs::remove_file(stale).ok();
        return Ok(());
    };
    fs::rename(folder.join(FILE), &stale).ok();
    if stale.exists() { Ok(()) } else { Err(error) }
}

fn write(folder: &Path, flushed: Progress) -> io::Result<()> {
    let draft = folder.join(DRAFT);
    let file = File::create(&draft)?;
    file.set_len(length_for(&file.metadata()?))?;
    // A file system that refuses this only loses evidence.
    file.set_modified(flushed.0).ok();
    fs::rename(draft, folder.join(FILE))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    fn start() -> Progress {
        Progress::of(7, &[])
    }

    fn renew_now(witness: &mut Witness) {
        witness.written_at -= PERIOD;
        witness.renew();
    }

    /// Renews the witness until its bytes are no longer `earlier`, which one file in 65,521 shares.
    fn renew_past(witness: &mut Witness, earlier: &[u8]) {
        (0..3).find(|_| {
            renew_now(witness);
            fs::read(witness.folder.join(FILE)).unwrap() != earlier
        });
    }

    #[test]
    fn an_earlier_copy_is_noticed_until_the_log_has_recorded_that() {
        let dir = tempfile::tempdir().unwrap();
        let (mut witness, path) =
            (Witness::new(dir.path(), start()).unwrap(), dir.path().join(FILE));
        let earlier = fs::read(&path).unwrap();
        renew_past(&mut witness, &earlier);
        assert_eq!(is_original(dir.path()), Some(true));
        fs::write(&path, earlier).unwrap();
        renew_now(&mut witness);
        assert_eq!(is_original(dir.path()), Some(false));
        Witness::new(dir.path(), start()).unwrap();
        assert_eq!(is_original(dir.path()), Some(true));
    }

    #[test]
    fn a_new_log_with_the_stamp_of_a_deleted_one_is_not_behind() {
        let dir = tempfile::tempdir().unwrap();
        Witness::new(dir.path(), Progress(start().0 + Duration::from_millis(1))).unwrap();
        forget_progress_past(dir.path(), Progress::of(8, &[]));
        assert!(is_ahead_of(dir.path(), start()));
        forget_progress_past(dir.path(), start());
        assert!(!is_ahead_of(dir.path(), start()));
        assert_eq!(is_original(dir.path()), Some(true));
    }

    #[test]
    fn a_witness_that_is_torn_or_missing_says_nothing() {
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(is_original(dir.path()), None);
        fs::write(dir.path().join(FILE), []).unwrap();
        assert_eq!(is_original(dir.path()), None);
    }

    #[test]
    fn a_witness_takes_no_more_space_than_an_empty_file() {
        let dir = tempfile::tempdir().unwrap();
        let empty = File::create(dir.path().join("empty")).unwrap().metadata().unwrap();
        Witness::new(dir.path(), start()).unwrap();
        assert_eq!(fs::metadata(dir.path().join(FILE)).unwrap().blocks(), empty.blocks());
    }

    #[test]
    fn a_folder_counts_as_a_copy_for_as_long_as_its_witness_cannot_be_replaced() {
        let dir = tempfile::tempdir().unwrap();
        let mut witness = Witness::new(dir.path(), start()).unwrap();
        fs::create_dir(dir.path().join(DRAFT)).unwrap();
        for _ in 0..2 {
            renew_now(&mut witness);
            assert_eq!(is_original(dir.path()), Some(false));
        }
        fs::remove_dir(dir.path().join(DRAFT)).unwrap();
        renew_now(&mut witness);
        assert_eq!(is_original(dir.path()), Some(true));
    }

    #[test]
    fn a_folder_that_can_get_no_first_witness_is_refused_and_one_with_a_stale_witness_is_not() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join(DRAFT)).unwrap();
        assert!(Witness::new(dir.path(), start()).is_err());
        File::create(dir.path().join(FILE)).unwrap();
        for _ in 0..2 {
            Witness::new(dir.path(), start()).unwrap();
            assert_eq!(is_original(dir.path()), Some(false));
        }
    }
}
