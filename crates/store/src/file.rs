//! A real file as a disk.
//!
//! Writes go through the page cache, because a flush then hands the device a whole group at once.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use crate::{Disk, Error, GuardedFile, PAGE_BYTES};

/// Left to others on the file system, above all to the consensus log, which has to stay writable
/// for the cluster to agree to free anything.
const RESERVE_BYTES: u64 = 64 << 20;

/// One file, locked against other processes for as long as this value lives.
#[derive(Debug)]
pub struct FileDisk {
    guarded: GuardedFile,
    /// The same file, read past the page cache, where the file system allows that.
    direct: Option<File>,
}

impl FileDisk {
    /// Opens the file at `path`, creating it and its folder if need be.
    pub fn open(path: &Path) -> Result<FileDisk, Error> {
        let file = create_durably(&std::path::absolute(path)?)?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::Locked,
            TryLockError::Error(error) => error.into(),
        })?;
        // A killed process leaves writes that are readable but not durable, and a failed flush
        // leaves pages in the cache that the disk never got. Neither may pass for a record.
        file.sync_all()?;
        cache::evict(&file)?;
        Ok(FileDisk { guarded: GuardedFile::new(file, path)?, direct: cache::open_direct(path) })
    }
}

/// A file's name is durable only once the folder that holds it is flushed, and so on upwards.
fn create_durably(path: &Path) -> io::Result<File> {
    let folder = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let new_folders = folder.ancestors().take_while(|folder| !folder.exists()).count();
    fs::create_dir_all(folder)?;
    let file = File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .open(path)?;
    for (height, folder) in folder.ancestors().enumerate().take(new_folders.max(1) + 1) {
        match File::open(folder) {
            Ok(folder) => folder.sync_all()?,
            Err(_) if height > new_folders => {}
            Err(error) => return Err(error),
        }
    }
    Ok(file)
}

impl Disk for FileDisk {
    fn pages(&self) -> io::Result<u64> {
        Ok(self.guarded.file().metadata()?.len() / PAGE_BYTES as u64)
    }

    fn spare_pages(&self) -> io::Result<u64> {
        let system = rustix::fs::fstatvfs(self.guarded.file())?;
        let free_bytes = system.f_bavail.saturating_mul(system.f_frsize);
        Ok(free_bytes.saturating_sub(RESERVE_BYTES) / PAGE_BYTES as u64)
    }

    fn read(&self, page: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.guarded.file().read_exact_at(buffer, page * PAGE_BYTES as u64)
    }

    fn read_uncached(&self, page: u64, buffer: &mut [u8]) -> io::Result<()> {
        let file = self.direct.as_ref().unwrap_or(self.guarded.file());
        file.read_exact_at(buffer, page * PAGE_BYTES as u64)
    }

    fn write(&self, page: u64, buffer: &[u8]) -> io::Result<()> {
        self.guarded.write_at(buffer, page * PAGE_BYTES as u64)
    }

    fn flush(&self) -> io::Result<()> {
        self.guarded.flush()
    }

    fn check(&self) -> io::Result<()> {
        self.guarded.check()
    }

    fn truncate(&self, pages: u64) -> io::Result<()> {
        self.guarded.set_len(pages * PAGE_BYTES as u64)
    }

    fn random(&self) -> io::Result<u64> {
        Ok(getrandom::u64()?)
    }
}

#[cfg(target_os = "linux")]
mod cache {
    use std::fs::File;
    use std::io;
    use std::os::unix::fs::FileExt;
    use std::path::Path;

    use rustix::fs::{Advice, Mode, OFlags};

    use crate::disk::Buffer;

    pub fn evict(file: &File) -> io::Result<()> {
        Ok(rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?)
    }

    /// Some file systems refuse the flag, and some take it and then refuse the reads.
    pub fn open_direct(path: &Path) -> Option<File> {
        let flags = OFlags::RDONLY | OFlags::DIRECT | OFlags::CLOEXEC;
        let file = File::from(rustix::fs::open(path, flags, Mode::empty()).ok()?);
        file.read_at(Buffer::default().pages(1), 0).is_ok().then_some(file)
    }
}

#[cfg(not(target_os = "linux"))]
mod cache {
    use std::fs::File;
    use std::io;
    use std::path::Path;

    pub fn evict(_: &File) -> io::Result<()> {
        Ok(())
    }

    pub fn open_direct(_: &Path) -> Option<File> {
        None
    }
}
