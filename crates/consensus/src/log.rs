//! The log, the vote and the latest snapshot: read from memory, and written through to the disk.
//!
//! Snapshots keep the log short, so all of it fits.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use openraft::storage::{IOFlushed, LogState, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader};

use crate::file::{Change, Contents};
use crate::types::{Entry, LogId, Snapshot, StoredMembership, Types, Vote, VoterId, lock};
use crate::writer::Writer;

/// One message carries this much of the log, and at most one entry more.
pub(crate) const MESSAGE_BYTES: usize = 4 << 20;
/// What an entry costs in memory, beyond its command.
const ENTRY_BYTES: usize = 128;

#[derive(Clone)]
pub(crate) struct Log {
    id: Option<VoterId>,
    memory: Arc<Mutex<Memory>>,
    pub writer: Arc<Writer>,
}

#[derive(Default)]
struct Memory {
    vote: Option<Vote>,
    /// The flush of this voter's latest vote for itself, if it was not waited for.
    candidacy: Option<(Vote, BoxFuture<'static, io::Result<()>>)>,
    entries: BTreeMap<u64, Entry>,
    /// The membership entries among `entries`, by index.
    memberships: BTreeMap<u64, StoredMembership>,
    /// A truncation of `entries` that is not yet in the file. Before it installs a snapshot,
    /// openraft truncates to the last commit that it knows, which can drop entries that this voter
    /// helped to commit. So a truncation is flushed only together with the data that replaces it.
    cut: Option<u64>,
    purged: Option<LogId>,
    snapshot: Option<Snapshot>,
}

impl Memory {
    fn extend(&mut self, entries: Vec<Entry>) {
        for entry in entries {
            if let EntryPayload::Membership(membership) = &entry.payload {
                let stored = StoredMembership::new(Some(entry.log_id), membership.clone());
                self.memberships.insert(entry.log_id.index, stored);
            }
            self.entries.insert(entry.log_id.index, entry);
        }
    }

    fn covered(&self) -> Option<LogId> {
        self.snapshot.as_ref().and_then(|snapshot| snapshot.meta.last_log_id)
    }

    fn last(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, entry)| entry.log_id).or(self.purged)
    }

    fn membership(&self) -> Option<&StoredMembership> {
        let after = self.covered().map_or(0, |covered| covered.index + 1);
        let logged = self.memberships.range(after..).next_back().map(|(_, stored)| stored);
        logged.or(self.snapshot.as_ref().map(|snapshot| &snapshot.meta.last_membership))
    }
}

fn command_of(entry: &Entry) -> Option<&Bytes> {
    if let EntryPayload::Normal(command) = &entry.payload { Some(&command.0) } else { None }
}

pub(crate) fn weigh(entry: &Entry) -> usize {
    ENTRY_BYTES + command_of(entry).map_or(0, Bytes::len)
}

impl Log {
    pub fn new(Contents { identity, vote, snapshot, entries, .. }: Contents) -> Self {
        let mut memory = Memory { vote, snapshot, ..Memory::default() };
        memory.purged = memory.covered();
        memory.extend(entries);
        Self { id: identity.voter, memory: Arc::new(Mutex::new(memory)), writer: Arc::default() }
    }

    /// The latest vote. It is at least as high as any vote that this incarnation has granted.
    pub fn vote(&self) -> Vote {
        lock(&self.memory).vote.unwrap_or(Vote::new(0, VoterId::NOBODY))
    }

    /// The last log id. No entry that this incarnation has sent or acknowledged is later.
    pub fn last(&self) -> Option<LogId> {
        let memory = lock(&self.memory);
        memory.last().max(memory.covered())
    }

    /// The membership in force, which is the newest, committed or not.
    pub fn membership(&self) -> StoredMembership {
        lock(&self.memory).membership().cloned().unwrap_or_default()
    }

    /// Waits until `vote`, this voter's vote for itself, is flushed. Returns whether that
    /// succeeded.
    pub async fn flush_candidacy(&self, vote: Vote) -> bool {
        let candidacy = lock(&self.memory).candidacy.take_if(|(latest, _)| *latest == vote);
        let Some((_, flushed)) = candidacy else { return false };
        flushed.await.is_ok()
    }

    pub fn snapshot(&self) -> Option<Snapshot> {
        lock(&self.memory).snapshot.clone()
    }

    /// The state in the snapshot, and the commands that follow it.
    pub fn commands(&self) -> (Option<Bytes>, Vec<Bytes>) {
        let memory = lock(&self.memory);
        let entries = memory.entries.range(memory.covered().next_index()..);
        let commands = entries.filter_map(|(_, entry)| command_of(entry).cloned());
        (memory.snapshot.as_ref().map(|it| it.snapshot.clone()), commands.collect())
    }

    pub async fn save_snapshot(&self, snapshot: Snapshot) -> io::Result<()> {
        let flushed = {
            let mut memory = lock(&self.memory);
            // A snapshot from the leader may have superseded one that this voter was building.
            if snapshot.meta.last_log_id < memory.covered() {
                return Ok(());
            }
            memory.snapshot = Some(snapshot.clone());
            // A snapshot that this voter built ends before any pending truncation, so it does not
            // apply that truncation.
            let last = snapshot.meta.last_log_id.map(|last| last.index);
            let cut = memory.cut.take_if(|cut| Some(*cut) <= last);
            self.writer.flush(Change::Snapshot { cut, snapshot })
        };
        flushed.await
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        Ok(lock(&self.memory).entries.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut bytes = 0;
        let memory = lock(&self.memory);
        let fitting = memory.entries.range(start..end).take_while(|(_, entry)| {
            let fits = bytes < MESSAGE_BYTES;
            bytes += weigh(entry);
            fits
        });
        Ok(fitting.map(|(_, entry)| entry.clone()).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(lock(&self.memory).vote)
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let memory = lock(&self.memory);
        Ok(LogState { last_purged_log_id: memory.purged, last_log_id: memory.last() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let before = lock(&self.memory).vote.replace(*vote);
        let flushed = self.writer.flush(Change::Vote(*vote));
        // A vote for nobody promises nothing new, nor does marking a vote as won. Not waiting for
        // these saves two flushes in each election. Later changes are still flushed in order.
        let won = before.is_some_and(|before| before.leader_id == vote.leader_id);
        if won || vote.leader_id.voted_for == VoterId::NOBODY {
            return Ok(());
        }
        // A ballot waits for the candidate's own vote to be flushed, so that flush can overlap
        // those of the other voters. A sole voter has no ballot, and must wait here.
        let stands = Some(vote.leader_id.voted_for) == self.id;
        if stands && self.membership().voter_ids().any(|voter| Some(voter) != self.id) {
            lock(&self.memory).candidacy = Some((*vote, Box::pin(flushed)));
            return Ok(());
        }
        flushed.await
    }

    async fn append<I>(&mut self, entries: I, done: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let entries = Vec::from_iter(entries);
        let bytes = entries.iter().map(weigh).sum();
        let mut memory = lock(&self.memory);
        memory.extend(entries.clone());
        self.writer.submit(Change::Append { cut: memory.cut.take(), entries }, bytes, done)
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        let from = last.map_or(0, |last| last.index + 1);
        let mut memory = lock(&self.memory);
        memory.entries.split_off(&from);
        memory.memberships.split_off(&from);
        memory.cut = Some(memory.cut.map_or(from, |cut| cut.min(from)));
        Ok(())
    }

    /// Drops entries from memory. The file dropped them when their snapshot was written.
    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        let mut memory = lock(&self.memory);
        assert!(Some(last) <= memory.covered(), "only what a snapshot covers is purged");
        memory.entries = memory.entries.split_off(&(last.index + 1));
        memory.memberships = memory.memberships.split_off(&(last.index + 1));
        memory.purged = Some(last);
        Ok(())
    }
}
