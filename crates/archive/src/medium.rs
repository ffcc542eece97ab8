//! What an archive needs of a shared folder or a bucket.

use std::io;

use bytes::Bytes;

/// The most files that one call deletes.
pub(crate) const MAX_DELETED_FILES: usize = 1000;

/// A value, and when its file was written by the medium's own clock, counted from 1970.
pub(crate) type Dated<T> = (T, f64);

/// Whole files, which appear atomically and durably. A refusal has the kind `PermissionDenied`.
#[async_trait::async_trait]
pub(crate) trait Medium: Send + Sync {
    /// `None` only if the medium says that there is no such file.
    async fn get(&self, file: &str) -> io::Result<Option<Dated<Bytes>>>;

    async fn has(&self, file: &str) -> io::Result<bool>;

    async fn put(&self, file: &str, contents: Bytes) -> io::Result<()>;

    /// Writes a file unless it exists, or another writer is making it.
    async fn create(&self, file: &str, contents: Bytes) -> io::Result<()>;

    /// The names of the files in `folder` that follow `after`.
    async fn list(&self, folder: &str, after: &str) -> io::Result<Vec<Dated<String>>>;

    /// The names of the files and folders at the top.
    async fn top(&self) -> io::Result<Vec<String>>;

    /// Deletes files, of which some may be gone already.
    async fn delete(&self, files: Vec<String>) -> io::Result<()>;

    /// Deletes some of the files under `folder`, at any depth. Returns whether none is left.
    async fn delete_some(&self, folder: &str) -> io::Result<bool>;

    /// Deletes what interrupted writes have left in `folder`, and later ones have replaced.
    async fn delete_drafts(&self, _folder: &str, _before_s: f64) -> io::Result<()> {
        Ok(())
    }
}

/// Waits for a request that moves this many `bytes`.
pub(crate) async fn within<T>(bytes: usize, request: impl Future<Output = T>) -> io::Result<T> {
    /// The time limit of a request that carries no data.
    const REQUEST_TIMEOUT_S: u64 = 60;
    /// A transfer also gets the time that it would take at this rate.
    const MIN_BYTES_PER_S: u64 = 16 << 10;
    let limit = std::time::Duration::from_secs(REQUEST_TIMEOUT_S + bytes as u64 / MIN_BYTES_PER_S);
    tokio::time::timeout(limit, request).await.map_err(|_| io::Error::other("it does not answer"))
}
