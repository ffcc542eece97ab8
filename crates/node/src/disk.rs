//! The store's threads: one that writes whatever is queued with one flush, and readers beside it.

use std::collections::HashSet;
use std::io;
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use stratus_protocol::{DiskError, Event, Op, RecoveredRecord};
use stratus_store::{Entry, Error, Record, Scrubbed, Store, Usage};

use crate::epoch_file::EpochFile;
use crate::inbox::{DriverMessage, Inbox};
use crate::pool::{Pool, task};

const _: () = assert!(stratus_protocol::MAX_LABEL_BYTES <= stratus_store::MAX_LABEL_BYTES);

const READERS_MAX: usize = 4;

/// The period at which [`Disk::scrub`] should be called.
pub(crate) const SCRUB_EVERY: Duration = Duration::from_secs(10);

/// How often a node that writes nothing checks that its file is still there.
const CHECK_PERIOD: Duration = Duration::from_secs(1);

/// Every record is verified within about this many steps: ten minutes.
const SCRUB_STEPS: u64 = 60;
/// A scan that is larger than this slows flushes noticeably. It waits for `SCAN_DELAY`, so that after
/// a restart of the whole cluster the joins and the first iterations go first.
const MAX_PROMPT_SCAN_BYTES: u64 = 16 << 20;
const SCAN_DELAY: Duration = Duration::from_secs(1);
const MIN_SCRUB_BYTES: u64 = 256 << 10;
/// A read of scrubbing or of the scan counts as failed after this many whole periods of scrubbing.
/// Periods are counted so that a pause of the process is only one.
const HUNG_PERIODS: u32 = 3;

enum Change {
    Write(Op, Record),
    Release(Vec<u8>),
}

/// A task for the reader threads, in order of priority.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Reading {
    Record(Op),
    Deferred,
    Scrub,
}

pub(crate) struct Disk {
    pub epochs: Arc<EpochFile>,
    store: Arc<Store>,
    /// The disk capacity reported to the cluster, unless the file system has less space.
    budget_bytes: u64,
    /// The writer's queue. The protocol bounds it, by counting each payload as memory until
    /// flushed.
    writer: mpsc::Sender<(Vec<Change>, Duration)>,
    held: Vec<Change>,
    has_begun_verifying: bool,
    readers: Pool<Reading>,
    /// Held while a thread scrubs or scans.
    background: Arc<Mutex<()>>,
    /// The progress of that thread, and for how many periods it has been the same.
    stalled: (u64, u32),
    inbox: Inbox,
}

impl Disk {
    pub fn new(
        store: Store,
        epochs: Arc<EpochFile>,
        budget_bytes: u64,
        inbox: Inbox,
    ) -> io::Result<Self> {
        let store = Arc::new(store);
        let (sender, changes) = mpsc::channel();
        let writer = Writer::new(store.clone(), epochs.clone(), inbox.clone());
        std::thread::Builder::new().name("write".into()).spawn(move || writer.run(&changes))?;
        let readers = Pool::new("read", READERS_MAX, 0);
        let (held, background, stalled) = Default::default();
        Ok(Self {
            epochs,
            store,
            budget_bytes,
            writer: sender,
            held,
            has_begun_verifying: false,
            readers,
            background,
            stalled,
            inbox,
        })
    }

    /// Holds a write until [`Self::dispatch`].
    pub fn write(&mut self, op: Op, record: stratus_protocol::Record) {
        let stratus_protocol::Record { name, label, payload } = record;
        self.held.push(Change::Write(op, Record { name, label, payload }));
    }

    /// Holds a release until [`Self::dispatch`].
    pub fn release(&mut self, name: Vec<u8>) {
        self.held.push(Change::Release(name));
    }

    /// Sends all held changes to the writer. They share one flush with any changes that arrive
    /// within `linger`.
    pub fn dispatch(&mut self, linger: Duration) {
        if !self.held.is_empty() {
            let changes = std::mem::take(&mut self.held);
            self.writer.send((changes, linger)).expect("the writer outlives its queue");
        }
    }

    pub fn read(&self, op: Op, name: Vec<u8>, range: Range<u64>) {
        let (store, inbox) = (self.store.clone(), self.inbox.clone());
        self.readers.run([task(Reading::Record(op), move || {
            let result = store.read_range(&name, range);
            if let Err(error @ (Error::Corrupt | Error::Failed(_))) = &result {
                tracing::warn!("cannot read a record: {error}");
            }
            if matches!(result, Err(Error::Corrupt)) {
                inbox.report(Event::Corrupted(name));
            }
            inbox.report(Event::Loaded { op, result: result.map_err(|error| explain(&error)) });
        })]);
    }

    /// Verifies the records that were left unread at the start. Later calls do nothing.
    pub fn verify_deferred(&mut self) {
        if std::mem::replace(&mut self.has_begun_verifying, true) {
            return;
        }
        let (store, inbox) = (self.store.clone(), self.inbox.clone());
        let background = self.background.clone();
        self.readers.run([task(Reading::Deferred, move || {
            if store.unverified_bytes() > MAX_PROMPT_SCAN_BYTES {
                std::thread::sleep(SCAN_DELAY);
            }
            let records = loop {
                let verified = {
                    let _turn = background.lock();
                    store.verify_deferred()
                };
                match verified {
                    Ok(entries) => break Vec::from_iter(entries.into_iter().map(found)),
                    Err(error) => tracing::warn!("cannot verify the records yet: {error}"),
                }
                // The node has stopped.
                if Arc::strong_count(&store) == 1 {
                    return;
                }
                inbox.report(Event::Unreadable(Vec::new()));
                std::thread::sleep(CHECK_PERIOD);
            };
            tracing::info!(
                records = records.len(),
                "verified the pages of the batch and commit tables"
            );
            inbox.report(Event::Verified(records));
        })]);
    }

    /// Verifies the next few records, to find corruption while other copies still exist. Also
    /// measures the file system's free space, which other programs may be using.
    pub fn scrub(&mut self) {
        self.report_hung_read();
        let background = self.background.clone();
        let (store, inbox, budget_bytes) =
            (self.store.clone(), self.inbox.clone(), self.budget_bytes);
        self.readers.run([task(Reading::Scrub, move || {
            let usage = store.usage();
            let bytes = (usage.used_bytes / SCRUB_STEPS).max(MIN_SCRUB_BYTES);
            inbox.report(capacity(usage, budget_bytes));
            let Some(_turn) = background.try_lock() else { return };
            let Scrubbed { lost, unreadable, found: hidden, .. } = store.scrub(bytes);
            if !hidden.is_empty() {
                inbox.report(Event::Found(hidden.into_iter().map(found).collect()));
            }
            if !unreadable.is_empty() {
                inbox.report(Event::Unreadable(unreadable));
            }
            for name in lost {
                tracing::warn!(
                    "a record failed its checksum, and will be repaired from another copy"
                );
                inbox.report(Event::Corrupted(name));
            }
        })]);
    }

    /// The protocol times only its own reads, and an idle node makes none.
    fn report_hung_read(&mut self) {
        let (progress, name) = self.store.background_progress();
        let is_waiting = self.background.is_locked() && progress == self.stalled.0;
        self.stalled = (progress, if is_waiting { self.stalled.1 + 1 } else { 0 });
        if self.stalled.1 >= HUNG_PERIODS {
            tracing::warn!("a read of the disk does not end");
            self.inbox.report(Event::Unreadable(Vec::from_iter(name)));
        }
    }
}

pub(crate) fn capacity(usage: Usage, budget_bytes: u64) -> Event {
    Event::DiskCapacity(budget_bytes.min(usage.used_bytes + usage.available_bytes))
}

pub(crate) fn found(Entry { name, label, bytes }: Entry) -> RecoveredRecord {
    RecoveredRecord { name, label, bytes }
}

fn explain(error: &Error) -> DiskError {
    DiskError(error.to_string())
}

struct Writer {
    store: Arc<Store>,
    epochs: Arc<EpochFile>,
    inbox: Inbox,
    ops: Vec<Op>,
    records: Vec<Record>,
    names: HashSet<Vec<u8>>,
    failing: bool,
}

impl Writer {
    fn new(store: Arc<Store>, epochs: Arc<EpochFile>, inbox: Inbox) -> Self {
        let (ops, records, names) = Default::default();
        Self { store, epochs, inbox, ops, records, names, failing: false }
    }

    fn run(mut self, queue: &mpsc::Receiver<(Vec<Change>, Duration)>) {
        loop {
            let (mut changes, linger) = match queue.recv_timeout(CHECK_PERIOD) {
                Ok(group) => group,
                Err(mpsc::RecvTimeoutError::Timeout) => Default::default(),
                Err(mpsc::RecvTimeoutError::Disconnected) => return,
            };
            std::thread::sleep(linger);
            changes.extend(queue.try_iter().flat_map(|(more, _)| more));
            changes.into_iter().for_each(|change| self.take(change));
            let is_idle = self.ops.is_empty();
            self.flush();
            if (is_idle || self.failing) && matches!(self.store.check(), Err(Error::Lost)) {
                self.inbox.send(DriverMessage::FolderLost);
            }
        }
    }

    fn take(&mut self, change: Change) {
        let (Change::Write(_, Record { name, .. }) | Change::Release(name)) = &change;
        // Changes to one name must apply in order. Other releases are applied first, to free space.
        if self.names.contains(name) {
            self.flush();
        }
        match change {
            Change::Write(op, record) => {
                self.names.insert(record.name.clone());
                self.ops.push(op);
                self.records.push(record);
            }
            Change::Release(name) => self.store.release(&name),
        }
    }

    fn flush(&mut self) {
        self.names.clear();
        let (ops, records) = (std::mem::take(&mut self.ops), std::mem::take(&mut self.records));
        if !ops.is_empty() {
            self.write(&ops, &records);
        }
    }

    fn write(&mut self, ops: &[Op], records: &[Record]) {
        let result =
            self.epochs.flush().map_err(Error::from).and_then(|()| self.store.write(records));
        // Retry in halves: a smaller write may fit, and may let the cluster free more space.
        if matches!(result, Err(Error::Full)) && ops.len() > 1 {
            let half = ops.len() / 2;
            self.write(&ops[..half], &records[..half]);
            return self.write(&ops[half..], &records[half..]);
        }
        match (std::mem::replace(&mut self.failing, result.is_err()), &result) {
            (false, Err(error)) => tracing::error!("cannot write: {error}"),
            (true, Ok(())) => tracing::info!("the disk takes writes again"),
            _ => {}
        }
        let result = result.map_err(|error| explain(&error));
        for &op in ops {
            self.inbox.report(Event::Written { op, result: result.clone() });
        }
    }
}

#[cfg(test)]
mod tests {
    use stratus_store::FileDisk;

    use super::*;

    /// Dispatches `changes` as one group, and returns the store and which writes succeeded.
    fn apply(budget_bytes: u64, changes: &[(&str, Option<usize>)]) -> (Arc<Store>, Vec<bool>) {
        let folder = tempfile::tempdir().unwrap();
        let file = FileDisk::open(&folder.path().join("records")).unwrap();
        let (inbox, mut mail) = Inbox::new();
        let epochs = EpochFile::load(folder.path()).unwrap().into();
        let mut disk =
            Disk::new(Store::open(file, 1, budget_bytes).unwrap().0, epochs, budget_bytes, inbox)
                .unwrap();
        for (op, &(name, bytes)) in (0..).zip(changes) {
            let Some(bytes) = bytes else {
                disk.release(name.into());
                continue;
            };
            let (name, payload) = (name.into(), vec![1; bytes].into());
            disk.write(Op(op), stratus_protocol::Record { name, label: vec![], payload });
        }
        disk.dispatch(Duration::ZERO);
        let store = disk.store.clone();
        drop(disk);
        let written = std::iter::from_fn(|| match mail.blocking_recv()? {
            DriverMessage::Event(Event::Written { result, .. }) => Some(result.is_ok()),
            _ => panic!("only writes were asked for"),
        });
        (store, written.collect())
    }

    #[test]
    fn writes_and_releases_of_one_name_take_effect_in_order() {
        let changes = [("a", Some(1)), ("b", Some(1)), ("a", None), ("b", None), ("b", Some(2))];
        let (store, written) = apply(1 << 20, &changes);
        assert_eq!(written, [true; 3]);
        assert!(matches!(store.read(b"a"), Err(Error::Missing)));
        assert_eq!(store.read(b"b").unwrap().len(), 2);
    }

    #[test]
    fn a_record_that_does_not_fit_fails_alone() {
        let (_, written) = apply(1 << 20, &[("a", Some(9)), ("b", Some(2 << 20)), ("c", Some(9))]);
        assert_eq!(written, [true, false, true]);
    }
}
