//! Where a voter keeps its one file.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use futures_util::future::BoxFuture;
use redb::StorageBackend;
use redb::backends::FileBackend;
use tokio::sync::oneshot;

/// Holds one redb file, which is replaced atomically. Every method but `run` may block.
pub trait Disk: Send + Sync + 'static {
    /// The whole file, if there is one.
    fn read(&self) -> io::Result<Option<Vec<u8>>>;
    /// Starts an empty file beside it, in place of any earlier draft.
    fn draft(&self) -> io::Result<Box<dyn StorageBackend>>;
    /// Durably makes the draft, which stays open, the file.
    fn publish(&self) -> io::Result<()>;
    /// Keeps the file's present contents for an operator, since they are about to be replaced.
    fn set_aside(&self) -> io::Result<()>;
    /// Runs a job that calls the other methods, somewhere that it may block.
    fn run(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()>;
}

pub(crate) async fn on_disk<T: Send + 'static>(
    disk: &Arc<dyn Disk>,
    job: impl FnOnce(&dyn Disk) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (done, result) = oneshot::channel();
    let own = Arc::clone(disk);
    disk.run(Box::new(move || drop(done.send(job(&*own))))).await;
    result.await.map_err(io::Error::other)?
}

/// A folder of the real file system, made when it is first needed.
#[derive(Clone, Debug)]
pub struct Folder(PathBuf);

impl Folder {
    const FILE: &str = "raft.redb";
    const DRAFT: &str = "raft.redb.draft";
    const ASIDE: &str = "raft.redb.aside";

    /// Touches nothing.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

impl Disk for Folder {
    fn read(&self) -> io::Result<Option<Vec<u8>>> {
        unless_missing(fs::read(self.0.join(Self::FILE)))
    }

    fn draft(&self) -> io::Result<Box<dyn StorageBackend>> {
        fs::create_dir_all(&self.0)?;
        let path = self.0.join(Self::DRAFT);
        unless_missing(fs::remove_file(&path))?;
        Ok(Box::new(FileBackend::new(File::create_new(path)?)))
    }

    fn publish(&self) -> io::Result<()> {
        fs::rename(self.0.join(Self::DRAFT), self.0.join(Self::FILE))?;
        // The folder itself may be new, so its own name needs flushing too.
        let folder = self.0.canonicalize()?;
        folder.ancestors().take(2).try_for_each(|path| File::open(path)?.sync_all())
    }

    fn set_aside(&self) -> io::Result<()> {
        unless_missing(fs::copy(self.0.join(Self::FILE), self.0.join(Self::ASIDE))).map(drop)
    }

    fn run(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        Box::pin(async move { drop(tokio::task::spawn_blocking(job).await) })
    }
}
