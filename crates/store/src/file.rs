//! A real file as a disk.
//!
//! Records bypass the page cache where the file system allows that. Few are ever read again, and
//! filling the cache costs more processor time than all the rest of a write.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::process::{Resource, getrlimit};

use crate::{Disk, Error, GuardedFile, PAGE_BYTES};

/// File system space that the store leaves free, mainly for the consensus log. That log must stay
/// writable, or the cluster cannot agree to free any data.
const RESERVE_BYTES: u64 = 64 << 20;

/// One file, locked against other processes for as long as this value lives.
#[derive(Debug)]
pub struct FileDisk {
    guarded: GuardedFile,
    /// A second handle on the file, which reads through the page cache.
    cached: File,
    /// Whether the first handle bypasses the page cache.
    is_direct: AtomicBool,
}

impl FileDisk {
    /// Opens the file at `path`, creating it and its folder if need be.
    pub fn open(path: &Path) -> Result<FileDisk, Error> {
        let file = create_durably(&std::path::absolute(path)?)?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::Locked,
            TryLockError::Error(error) => error.into(),
        })?;
        // Flush, then drop the cache. A killed process or a failed flush can leave cached pages
        // that are not durable, and those must not be taken for records.
        file.sync_all()?;
        cache::evict(&file)?;
        // Ignore failure: some file systems do not support direct I/O.
        let is_direct = cache::set_bypassed(&file, true).is_ok().into();
        Ok(FileDisk {
            guarded: GuardedFile::new(file, path)?,
            cached: File::open(path)?,
            is_direct,
        })
    }

    /// Runs `call`, and retries without direct I/O if the file system rejects it.
    fn with_fallback(&self, mut call: impl FnMut() -> io::Result<()>) -> io::Result<()> {
        match call() {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                cache::set_bypassed(self.guarded.file(), false)?;
                self.is_direct.store(false, Relaxed);
                cache::evict(self.guarded.file())?;
                call()
            }
            outcome => outcome,
        }
    }
}

/// Creates the file, and flushes each folder that gained an entry, so that its name is durable.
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
        let limit_pages =
            getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX) / PAGE_BYTES as u64;
        let free_pages = free_bytes.saturating_sub(RESERVE_BYTES) / PAGE_BYTES as u64;
        Ok(free_pages.min(limit_pages.saturating_sub(self.pages()?)))
    }

    fn read(&self, page: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.cached.read_exact_at(buffer, page * PAGE_BYTES as u64)
    }

    fn read_uncached(&self, page: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (file, offset) = (self.guarded.file(), page * PAGE_BYTES as u64);
        self.with_fallback(|| {
            if !self.is_direct.load(Relaxed) {
                cache::evict_range(file, offset, buffer.len() as u64)?;
            }
            file.read_exact_at(buffer, offset)
        })
    }

    fn write(&self, page: u64, buffer: &[u8]) -> io::Result<()> {
        self.with_fallback(|| self.guarded.write_at(buffer, page * PAGE_BYTES as u64))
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

    use rustix::fs::{Advice, OFlags};

    pub fn evict(file: &File) -> io::Result<()> {
        Ok(rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?)
    }

    pub fn evict_range(file: &File, offset: u64, bytes: u64) -> io::Result<()> {
        Ok(rustix::fs::fadvise(file, offset, bytes.try_into().ok(), Advice::DontNeed)?)
    }

    pub fn set_bypassed(file: &File, is_bypassed: bool) -> io::Result<()> {
        let flags = if is_bypassed { OFlags::DIRECT } else { OFlags::empty() };
        Ok(rustix::fs::fcntl_setfl(file, flags)?)
    }
}

#[cfg(not(target_os = "linux"))]
mod cache {
    use std::fs::File;
    use std::io;

    pub fn evict(_: &File) -> io::Result<()> {
        Ok(())
    }

    pub fn evict_range(_: &File, _: u64, _: u64) -> io::Result<()> {
        Ok(())
    }

    pub fn set_bypassed(_: &File, _: bool) -> io::Result<()> {
        Ok(())
    }
}
