//! A voter's messages, and its file.

use std::io;
use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;

use arbitrary::Unstructured;
use bytes::Bytes;
use futures_util::future::BoxFuture;
use redb::StorageBackend;
use redb::backends::InMemoryBackend;
use stratus_consensus::{Config, Consensus, Disk, Event, Folder, StateMachine, Transport};
use tokio::sync::mpsc::Receiver;

use crate::block_on;

/// The file of a lone voter that has logged a few commands.
static SOUND_FILE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let folder = tempfile::tempdir().expect("a scratch folder can be made");
    let disk = Folder::new(folder.path());
    block_on(async {
        let (voter, mut events) = start(true, disk.clone()).await.expect("the disk works");
        let mut applied = 0;
        while applied < 20 {
            match events.recv().await.expect("it runs") {
                Event::Leading { term, .. } => {
                    (0..20).for_each(|n| voter.propose(term, vec![n; 300].into()));
                }
                Event::Applied { .. } => applied += 1,
                _ => {}
            }
        }
        voter.stop().await;
    });
    disk.read().ok().flatten().expect("a voter has a file")
});

/// Damages a voter's file as `input` says, and checks that the voter still starts.
pub(crate) fn file(input: &[u8]) {
    let mut image = SOUND_FILE.clone();
    let _ = crate::damage(&mut image, &mut Unstructured::new(input));
    block_on(async {
        let (voter, _events) = start(false, Memory(Some(image))).await.expect("it starts");
        voter.stop().await;
    });
}

/// Sends the bytes, as another node's request, to a node that is not a voter.
pub(crate) fn votes(input: &[u8]) {
    block_on(async {
        let (voter, _events) = start(false, Memory(None)).await.expect("it starts");
        let answer = voter.handle(Bytes::copy_from_slice(input));
        let _ = tokio::time::timeout(Duration::from_millis(10), answer).await;
        voter.stop().await;
    });
}

async fn start(found: bool, disk: impl Disk) -> io::Result<(Consensus, Receiver<Event>)> {
    let config = Config { has_founded: found, ..Config::new(([127, 0, 0, 1], 1).into()) };
    if found {
        Consensus::found(&disk, &config, None)?;
    }
    Consensus::start::<Forgetful>(config, disk, Alone).await
}

#[derive(Default)]
struct Forgetful;

impl StateMachine for Forgetful {
    fn apply(&mut self, _: u64, _: &[u8]) {}

    fn snapshot(&self) -> Bytes {
        Bytes::new()
    }

    fn restore(_: &[u8]) -> io::Result<Self> {
        Ok(Forgetful)
    }
}

struct Alone;

impl Transport for Alone {
    async fn call(&self, _: SocketAddr, _: Bytes) -> io::Result<Bytes> {
        Err(io::ErrorKind::ConnectionRefused.into())
    }
}

/// A disk with a log.
struct Memory(Option<Vec<u8>>);

impl Disk for Memory {
    fn read(&self) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0.clone())
    }

    fn draft(&self) -> io::Result<Box<dyn StorageBackend>> {
        Ok(Box::new(InMemoryBackend::new()))
    }

    fn publish(&self) -> io::Result<()> {
        Ok(())
    }

    fn set_aside(&self) -> io::Result<()> {
        Ok(())
    }

    fn run(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        Box::pin(async move { job() })
    }
}
