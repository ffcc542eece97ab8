//! Checks each page that redb reads back against what was written.
//!
//! redb verifies its own checksums only when it opens a file. Later it trusts what it reads, and
//! may panic on a flipped bit. This turns the flip into a failed read.

use std::collections::HashMap;
use std::io;
use std::sync::Mutex;

use redb::{BackendError, StorageBackend};

use crate::types::lock;

const PAGE_BYTES: usize = 4096;

/// A file with a checksum for each page. This process created it, and so has seen every write.
#[derive(Debug)]
pub(crate) struct Pages {
    file: Box<dyn StorageBackend>,
    /// Checksums by offset. Only the header is read or written in less than whole pages.
    sums: Mutex<HashMap<u64, u32>>,
}

impl Pages {
    pub fn new(file: Box<dyn StorageBackend>) -> Self {
        Self { file, sums: Mutex::default() }
    }
}

fn sums(offset: u64, bytes: &[u8]) -> impl Iterator<Item = (u64, u32)> {
    let pages = (offset..).step_by(PAGE_BYTES).zip(bytes.chunks_exact(PAGE_BYTES));
    pages.filter(|(offset, _)| *offset > 0).map(|(offset, page)| (offset, crc32fast::hash(page)))
}

impl StorageBackend for Pages {
    fn len(&self) -> Result<u64, BackendError> {
        self.file.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.file.read(offset, out)?;
        let written = lock(&self.sums);
        match sums(offset, out).find(|(at, sum)| written.get(at).is_some_and(|was| was != sum)) {
            Some((at, _)) => Err(io::Error::other(format!("the page at {at} has changed")).into()),
            None => Ok(()),
        }
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        lock(&self.sums).retain(|offset, _| *offset < length);
        self.file.set_len(length)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.file.sync_data()
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        lock(&self.sums).extend(sums(offset, data));
        self.file.write(offset, data)
    }

    fn close(&self) -> Result<(), BackendError> {
        self.file.close()
    }
}
