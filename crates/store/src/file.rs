//! A real file as a disk.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use crate::disk::Buffer;
use crate::{Disk, Error, PAGE_BYTES};

/// Left to others on the file system, above all to the consensus log, which has to stay writable
/// for the cluster to agree to free anything.
const RESERVE_BYTES: u64 = 64 << 20;

/// Whether data goes through the operating system's page cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caching {
    /// It does not, unless the file system insists.
    Direct,
    /// It does.
    Buffered,
}

/// One file, locked against other processes for as long as this value lives.
#[derive(Debug)]
pub struct FileDisk {
    file: File,
    caching: Caching,
}

impl FileDisk {
    /// Opens the file at `path`, creating it and its folder if need be.
    pub fn open(path: &Path) -> Result<FileDisk, Error> {
        FileDisk::open_with(path, Caching::Direct)
    }

    /// The same, with a choice of caching.
    pub fn open_with(path: &Path, caching: Caching) -> Result<FileDisk, Error> {
        let file = create_durably(&std::path::absolute(path)?)?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::Locked,
            TryLockError::Error(error) => error.into(),
        })?;
        // A killed process leaves writes that are readable but not durable, and a failed flush
        // leaves pages in the cache that the disk never got. Neither may pass for a record.
        file.sync_all()?;
        cache::evict(&file, 0, 0)?;
        let direct = caching == Caching::Direct && go_direct(&file);
        Ok(FileDisk { file, caching: if direct { Caching::Direct } else { Caching::Buffered } })
    }

    /// The caching in effect.
    pub fn caching(&self) -> Caching {
        self.caching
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

/// Some file systems refuse the flag, and some take it and then refuse the reads.
fn go_direct(file: &File) -> bool {
    let works = cache::bypass(file, true).is_ok()
        && file.read_at(Buffer::default().pages(1), PAGE_BYTES as u64).is_ok();
    if !works {
        // This fails only where the flag was never set.
        let _ = cache::bypass(file, false);
    }
    works
}

impl Disk for FileDisk {
    fn pages(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len() / PAGE_BYTES as u64)
    }

    fn spare_pages(&self) -> io::Result<u64> {
        let system = rustix::fs::fstatvfs(&self.file)?;
        let free_bytes = system.f_bavail.saturating_mul(system.f_frsize);
        Ok(free_bytes.saturating_sub(RESERVE_BYTES) / PAGE_BYTES as u64)
    }

    fn read(&self, page: u64, buffer: &mut [u8]) -> io::Result<()> {
        let offset = page * PAGE_BYTES as u64;
        if self.caching == Caching::Buffered {
            // A cached page would hide rot on the disk from the scrubber.
            cache::evict(&self.file, offset, buffer.len() as u64)?;
        }
        self.file.read_exact_at(buffer, offset)
    }

    fn write(&self, page: u64, buffer: &[u8]) -> io::Result<()> {
        self.file.write_all_at(buffer, page * PAGE_BYTES as u64)
    }

    fn flush(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn truncate(&self, pages: u64) -> io::Result<()> {
        self.file.set_len(pages * PAGE_BYTES as u64)
    }

    fn random(&self) -> io::Result<u64> {
        Ok(getrandom::u64()?)
    }
}

#[cfg(target_os = "linux")]
mod cache {
    use std::fs::File;
    use std::io;
    use std::num::NonZero;

    use rustix::fs::{Advice, OFlags, fadvise, fcntl_getfl, fcntl_setfl};

    /// A length of 0 reaches to the end of the file.
    pub fn evict(file: &File, offset: u64, bytes: u64) -> io::Result<()> {
        Ok(fadvise(file, offset, NonZero::new(bytes), Advice::DontNeed)?)
    }

    pub fn bypass(file: &File, bypass: bool) -> io::Result<()> {
        let mut flags = fcntl_getfl(file)?;
        flags.set(OFlags::DIRECT, bypass);
        Ok(fcntl_setfl(file, flags)?)
    }
}

#[cfg(not(target_os = "linux"))]
mod cache {
    use std::fs::File;
    use std::io;

    pub fn evict(_: &File, _offset: u64, _bytes: u64) -> io::Result<()> {
        Ok(())
    }

    pub fn bypass(_: &File, _bypass: bool) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
