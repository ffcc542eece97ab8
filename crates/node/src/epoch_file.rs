//! The [`Epochs`] that a node has seen, in memory and in the file `epochs` of its folder.
//!
//! Each line of the file is an id and its complement, and is written twice. A flipped bit therefore
//! loses no epoch, and cannot produce an epoch that never began. The entry at which an epoch ended
//! follows in the same way, on lines that have another separator.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use parking_lot::{Mutex, RwLock};
use stratus_protocol::Index;
use stratus_protocol::ledger::{EpochId, Epochs, Progress};

const LINE_BYTES: usize = 2 * 16 + 2;
/// The separators, which differ in three bits.
pub(crate) const EPOCH: char = ' ';
const END: char = '<';

pub(crate) struct EpochFile {
    dir: PathBuf,
    epochs: RwLock<Epochs>,
    /// The epochs in the file. Held while the file is being replaced.
    saved: Mutex<Epochs>,
}

impl EpochFile {
    pub const NAME: &str = "epochs";

    pub fn load(dir: &Path) -> io::Result<Self> {
        let path = dir.join(Self::NAME);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            Err(error) => {
                let message = format!("cannot read {}: {error}", path.display());
                return Err(io::Error::new(error.kind(), message));
            }
            Ok(bytes) => bytes,
        };
        let mut epochs = Epochs::default();
        for line in bytes.chunks(LINE_BYTES) {
            parse_line(line, EPOCH).into_iter().for_each(|id| epochs.begin(EpochId(id)));
            parse_line(line, END).into_iter().for_each(|end| epochs.end_latest(Index(end)));
        }
        Ok(Self { dir: dir.to_owned(), saved: epochs.clone().into(), epochs: epochs.into() })
    }

    pub fn latest(&self) -> Option<EpochId> {
        self.epochs.read().latest()
    }

    pub fn count(&self) -> usize {
        self.epochs.read().iter().count()
    }

    pub fn includes(&self, epoch: Option<EpochId>) -> bool {
        self.epochs.read().includes(epoch)
    }

    pub fn lacks(&self, progress: Option<Progress>) -> bool {
        self.epochs.read().lacks(progress)
    }

    /// Replaces the epochs, and blocks to flush them. If that fails, [`Self::flush`] tries again.
    pub fn replace(&self, epochs: Epochs) {
        *self.epochs.write() = epochs;
        if let Err(error) = self.flush() {
            tracing::error!(%error, "cannot save the cluster's epoch, and so cannot store records");
        }
    }

    /// Saves the epochs if the file is out of date. This must succeed before a record is written.
    pub fn flush(&self) -> io::Result<()> {
        let mut saved = self.saved.lock();
        if *saved == *self.epochs.read() {
            return Ok(());
        }
        let epochs = self.epochs.read().clone();
        let lines = epochs.iter().map(|epoch| {
            let end = epochs.end_of(epoch).map(|end| two_lines(end.0, END));
            two_lines(epoch.0, EPOCH) + &end.unwrap_or_default()
        });
        let path = self.dir.join(Self::NAME);
        let draft = path.with_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(String::from_iter(lines).as_bytes())?;
        file.sync_data()?;
        fs::rename(draft, path)?;
        File::open(&self.dir)?.sync_all()?;
        *saved = epochs;
        Ok(())
    }
}

fn two_lines(number: u64, separator: char) -> String {
    format!("{number:016x}{separator}{:016x}\n", !number).repeat(2)
}

/// Parses one line of the file. Returns `None` if the line is damaged, or of the other kind.
pub(crate) fn parse_line(line: &[u8], separator: char) -> Option<u64> {
    let halves: [&str; 2] = str::from_utf8(line).ok()?.trim_end().split_once(separator)?.into();
    let [number, complement] = halves.map(|digits| u64::from_str_radix(digits, 16).ok());
    number.filter(|&it| Some(!it) == complement)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_cannot_be_read_is_named() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join(EpochFile::NAME)).unwrap();
        assert!(EpochFile::load(dir.path()).is_err_and(|it| it.to_string().contains("/epochs")));
    }

    #[test]
    fn no_flipped_bit_changes_the_epochs() {
        let dir = tempfile::tempdir().unwrap();
        let mut epochs = Epochs::default();
        for (id, begins_at) in [(7, 1), (u64::MAX, 20), (0xabc, 300)] {
            epochs.end_latest(Index(begins_at));
            epochs.begin(EpochId(id));
        }
        EpochFile::load(dir.path()).unwrap().replace(epochs.clone());
        let path = dir.path().join(EpochFile::NAME);
        let sound = fs::read(&path).unwrap();
        for bit in 0..sound.len() * 8 {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, bytes).unwrap();
            assert_eq!(*EpochFile::load(dir.path()).unwrap().epochs.read(), epochs);
        }
    }
}
