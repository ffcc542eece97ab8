//! Notices a copy that was written into the folder's existing files, as by `cp -a`.
//!
//! The log then keeps its [stamp](crate::origin). So a small file holds its own stamp, and is
//! replaced by a new file as the log is flushed. An earlier copy of it names another file.
//!
//! It is never flushed, and no error matters. If it is missing or damaged, it says nothing.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use crate::origin;

const FILE: &str = "raft.stamp";
const DRAFT: &str = "raft.stamp.new";
/// A copy is noticed if the log was flushed at least this long after the copy was made.
const PERIOD: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct Witness {
    folder: PathBuf,
    written_at: Instant,
}

impl Witness {
    /// Discards the folder's witness, so the log must have recorded what that showed.
    pub fn new(folder: &Path) -> Self {
        fs::remove_file(folder.join(FILE)).ok();
        write(folder).ok();
        Self { folder: folder.to_owned(), written_at: Instant::now() }
    }

    /// Replaces the file if that is due, unless it has been deleted or overwritten.
    pub fn renew(&mut self) {
        if self.written_at.elapsed() < PERIOD {
            return;
        }
        self.written_at = Instant::now();
        if is_original(&self.folder) == Some(true) {
            write(&self.folder).ok();
        }
    }
}

/// Whether the folder's witness is in the file for which it was written.
pub(crate) fn is_original(folder: &Path) -> Option<bool> {
    let (mut file, mut bytes) = (File::open(folder.join(FILE)).ok()?, Vec::new());
    file.read_to_end(&mut bytes).ok()?;
    let recorded = u64::from_le_bytes(*bytes.first_chunk()?);
    (bytes == encode(recorded)).then_some(recorded == origin::stamp(&file.metadata().ok()?))
}

/// A stamp and its complement.
fn encode(stamp: u64) -> Vec<u8> {
    [stamp, !stamp].map(u64::to_le_bytes).concat()
}

fn write(folder: &Path) -> io::Result<()> {
    let draft = folder.join(DRAFT);
    let file = File::create(&draft)?;
    file.write_all_at(&encode(origin::stamp(&file.metadata()?)), 0)?;
    fs::rename(draft, folder.join(FILE))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn renew_now(witness: &mut Witness) {
        witness.written_at -= PERIOD;
        witness.renew();
    }

    #[test]
    fn an_earlier_copy_is_noticed_until_the_log_has_recorded_that() {
        let dir = tempfile::tempdir().unwrap();
        let (mut witness, path) = (Witness::new(dir.path()), dir.path().join(FILE));
        let earlier = fs::read(&path).unwrap();
        renew_now(&mut witness);
        assert_eq!(is_original(dir.path()), Some(true));
        fs::write(&path, earlier).unwrap();
        renew_now(&mut witness);
        assert_eq!(is_original(dir.path()), Some(false));
        Witness::new(dir.path());
        assert_eq!(is_original(dir.path()), Some(true));
    }

    #[test]
    fn a_witness_that_is_torn_or_missing_says_nothing() {
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(is_original(dir.path()), None);
        for torn in [&[][..], &[0; 5], &[0; 16]] {
            fs::write(dir.path().join(FILE), torn).unwrap();
            assert_eq!(is_original(dir.path()), None);
        }
    }
}
