//! Applies committed commands to the caller's state machine, and reports them on the leader.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};

use crate::event::EventSender;
use crate::frontier::{Frontier, KnownFrontier};
use crate::log::{Log, weigh};
use crate::types::{Entry, LogId, Snapshot, SnapshotMeta, StoredMembership, Types};
use crate::types::{Vote, VoterId, lock};

/// The replicated state machine. It is held in memory, and must be deterministic.
pub trait StateMachine: Default + Send + 'static {
    /// The log is compacted when it is larger than both this size and the last snapshot. A restart
    /// replays the log at about 10 MB/s.
    const LOG_BYTES: usize = 256 << 10;

    /// Applies one committed command. Indexes increase, but are not consecutive.
    fn apply(&mut self, index: u64, command: &[u8]);
    /// A number that grows by one with each command, by which a [`Frontier`] is compared with a state.
    fn version(&self) -> u64 {
        0
    }
    /// Serializes the whole state.
    fn snapshot(&self) -> Bytes;
    /// The inverse of [`snapshot`](Self::snapshot).
    fn restore(snapshot: &[u8]) -> io::Result<Self>;
}

/// A type-erased [`StateMachine`], so that the rest of the crate needs no type parameter.
pub(crate) trait State: Send {
    fn apply(&mut self, index: u64, command: &[u8]);
    fn snapshot(&self) -> Bytes;
    fn restore(&mut self, snapshot: &[u8]) -> io::Result<()>;
    fn version(&self) -> u64;
    fn log_bytes(&self) -> usize;
}

impl<M: StateMachine> State for M {
    fn apply(&mut self, index: u64, command: &[u8]) {
        StateMachine::apply(self, index, command);
    }

    fn snapshot(&self) -> Bytes {
        StateMachine::snapshot(self)
    }

    fn restore(&mut self, snapshot: &[u8]) -> io::Result<()> {
        M::restore(snapshot).map(|restored| *self = restored)
    }

    fn version(&self) -> u64 {
        StateMachine::version(self)
    }

    fn log_bytes(&self) -> usize {
        M::LOG_BYTES
    }
}

pub(crate) struct StateMachineAdapter {
    id: VoterId,
    /// The term found on disk. Any leadership in it belonged to an earlier incarnation.
    opening_term: u64,
    /// The caller's state. The lock is never contended; it only satisfies openraft's `Sync` bound.
    state: Mutex<Box<dyn State>>,
    applied: SnapshotMeta,
    log: Log,
    frontier: KnownFrontier,
    event_sender: Arc<EventSender>,
    snapshot_bytes: usize,
    bytes_since_snapshot: usize,
    pub snapshot_due: Arc<AtomicBool>,
}

impl StateMachineAdapter {
    pub fn new(
        id: VoterId,
        state: Box<dyn State>,
        log: Log,
        frontier: KnownFrontier,
        event_sender: Arc<EventSender>,
    ) -> io::Result<Self> {
        let mut machine = Self {
            id,
            opening_term: log.vote().leader_id.term,
            state: Mutex::new(state),
            applied: SnapshotMeta::default(),
            log,
            frontier,
            event_sender,
            snapshot_bytes: 0,
            bytes_since_snapshot: 0,
            snapshot_due: Arc::default(),
        };
        if let Some(snapshot) = machine.log.snapshot() {
            machine.restore(&snapshot)?;
        }
        Ok(machine)
    }

    fn restore(&mut self, Snapshot { meta, snapshot }: &Snapshot) -> io::Result<()> {
        lock(&self.state).restore(snapshot)?;
        self.applied = meta.clone();
        self.compacted(snapshot);
        Ok(())
    }

    fn compacted(&mut self, snapshot: &Bytes) {
        self.snapshot_bytes = snapshot.len();
        self.bytes_since_snapshot = 0;
        self.snapshot_due.store(false, Ordering::Relaxed);
    }

    /// The least index that the entry which gave the state `version` can have, if the state is
    /// older. Otherwise it is the index of the last entry that was applied.
    pub fn least_index_of(&self, version: u64) -> u64 {
        let applied = self.applied.last_log_id.map_or(0, |entry| entry.index);
        applied + version.saturating_sub(lock(&self.state).version())
    }

    fn raise_frontier(&self) {
        let version = lock(&self.state).version();
        self.frontier.raise(self.applied.last_log_id.map(|entry| Frontier::at(entry, version)));
    }

    async fn apply_one(&mut self, entry: Entry) {
        let (term, index) = (entry.log_id.leader_id.term, entry.log_id.index);
        self.applied.last_log_id = Some(entry.log_id);
        self.bytes_since_snapshot += weigh(&entry);
        match entry.payload {
            // Each term opens with a blank entry.
            EntryPayload::Blank => {
                self.event_sender.end(term.saturating_sub(1)).await;
                let won = Vote::new_committed(term, self.id);
                if term > self.opening_term && self.log.vote() == won {
                    let snapshot = lock(&self.state).snapshot();
                    self.event_sender.leading(term, index, snapshot).await;
                }
            }
            EntryPayload::Normal(command) => {
                lock(&self.state).apply(index, &command.0);
                // Whoever is told of the command is then told of a frontier that covers it.
                self.raise_frontier();
                self.event_sender.applied(term, index, command.0).await;
            }
            EntryPayload::Membership(membership) => {
                self.applied.last_membership =
                    StoredMembership::new(Some(entry.log_id), membership);
            }
        }
    }
}

impl RaftStateMachine<Types> for StateMachineAdapter {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Compaction;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        Ok((self.applied.last_log_id, self.applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.apply_one(entry).await;
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        self.raise_frontier();
        if self.bytes_since_snapshot > lock(&self.state).log_bytes().max(self.snapshot_bytes) {
            self.snapshot_due.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Compaction {
        let snapshot =
            Snapshot { meta: self.applied.clone(), snapshot: lock(&self.state).snapshot() };
        self.compacted(&snapshot.snapshot);
        Compaction { log: self.log.clone(), snapshot }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, snapshot: Bytes) -> io::Result<()> {
        let snapshot = Snapshot { meta: meta.clone(), snapshot };
        self.restore(&snapshot)?;
        self.log.save_snapshot(snapshot).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.log.snapshot())
    }
}

/// A snapshot that is being written to disk while entries continue to be applied.
pub(crate) struct Compaction {
    log: Log,
    snapshot: Snapshot,
}

impl RaftSnapshotBuilder<Types> for Compaction {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        self.log.save_snapshot(self.snapshot.clone()).await?;
        Ok(self.snapshot.clone())
    }
}
