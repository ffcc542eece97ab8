//! Group commit: queued changes are written in order, with one flush for all of them.

use std::io;
use std::sync::{Arc, Mutex};

use openraft::storage::IOFlushed;
use openraft::type_config::TypeConfigExt;
use redb::Database;
use tokio::sync::Notify;

use crate::disk::{Disk, on_disk};
use crate::file::{self, Change};
use crate::types::{Types, lock};

/// The most bytes that may be queued. Beyond this, the disk is treated as failed.
const QUEUED_BYTES: usize = 256 << 20;

#[derive(Default)]
pub(crate) struct Writer {
    queue: Mutex<Queue>,
    wake: Notify,
    flush_under_way: Mutex<Option<u64>>,
}

#[derive(Default)]
struct Queue {
    changes: Vec<Change>,
    waiters: Vec<IOFlushed<Types>>,
    bytes: usize,
    closed: bool,
}

impl Writer {
    pub fn submit(&self, change: Change, bytes: usize, done: IOFlushed<Types>) -> io::Result<()> {
        let mut queue = lock(&self.queue);
        if queue.closed {
            return Err(io::Error::other("the log is closed"));
        }
        if queue.bytes > QUEUED_BYTES {
            return Err(io::Error::other("the disk cannot keep up with the log"));
        }
        queue.changes.push(change);
        queue.waiters.push(done);
        queue.bytes += bytes;
        self.wake.notify_one();
        Ok(())
    }

    /// Submits at once; the future ends when the change is durable.
    pub fn flush(&self, change: Change) -> impl Future<Output = io::Result<()>> + use<> {
        let (done, result) = Types::oneshot();
        let submitted = self.submit(change, 0, IOFlushed::signal(done));
        async move {
            submitted?;
            result.await.map_err(io::Error::other)?
        }
    }

    /// The number of the flush that the disk is busy with, if any.
    pub fn flush_under_way(&self) -> Option<u64> {
        *lock(&self.flush_under_way)
    }

    /// Closes the writer, and fails every queued change.
    pub fn close(&self) {
        let queue = Queue { closed: true, ..Queue::default() };
        let dropped = std::mem::replace(&mut *lock(&self.queue), queue);
        complete(dropped.waiters, &Err(io::Error::other("the log is closed")));
        self.wake.notify_one();
    }

    /// Runs until closed or the first failure, which is never retried.
    pub async fn run(&self, disk: &Arc<dyn Disk>, database: Database) -> io::Result<()> {
        let database = Arc::new(database);
        let (mut result, mut lost, mut flushes) = (Ok(()), disk.lost(), 0..);
        while result.is_ok() {
            let queue = tokio::select! {
                biased;
                queue = self.take() => queue,
                error = &mut lost => {
                    result = Err(error);
                    None
                }
            };
            let Some(Queue { changes, waiters, .. }) = queue else { break };
            let database = Arc::clone(&database);
            *lock(&self.flush_under_way) = flushes.next();
            result = on_disk(disk, move |_| file::change(&database, changes)).await;
            *lock(&self.flush_under_way) = None;
            complete(waiters, &result);
        }
        self.close();
        // Closing a database flushes it.
        disk.run(Box::new(move || drop(database))).await;
        result
    }

    async fn take(&self) -> Option<Queue> {
        loop {
            match &mut *lock(&self.queue) {
                queue if queue.closed => return None,
                queue if !queue.changes.is_empty() => return Some(std::mem::take(queue)),
                _ => {}
            }
            self.wake.notified().await;
        }
    }
}

fn complete(waiters: Vec<IOFlushed<Types>>, result: &io::Result<()>) {
    for waiter in waiters {
        waiter.io_completed(match result {
            Ok(()) => Ok(()),
            Err(error) => Err(io::Error::other(error.to_string())),
        });
    }
}
