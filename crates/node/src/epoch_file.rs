//! The [`Epochs`] that a node has seen, in memory and in the file `epochs` of its folder.
//!
//! Each line of the file is an id and its complement, and is written twice. A flipped bit therefore
//! loses no epoch, and cannot produce an epoch that never began.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use parking_lot::{Mutex, RwLock};
use stratus_protocol::ledger::{EpochId, Epochs};

const LINE_BYTES: usize = 2 * 16 + 2;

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
        bytes.chunks(LINE_BYTES).filter_map(parse_line).for_each(|epoch| epochs.begin(epoch));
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
        let lines = epochs.iter().map(|EpochId(id)| format!("{id:016x} {:016x}\n", !id).repeat(2));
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

/// Parses one line of the file. Returns `None` if the line is damaged.
pub(crate) fn parse_line(line: &[u8]) -> Option<EpochId> {
    let (id, complement) = str::from_utf8(line).ok()?.trim_end().split_once(' ')?;
    let [id, complement] = [id, complement].map(|digits| u64::from_str_radix(digits, 16).ok());
    (id? == !complement?).then_some(EpochId(id?))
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
        [7, u64::MAX, 0xabc].into_iter().for_each(|id| epochs.begin(EpochId(id)));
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
