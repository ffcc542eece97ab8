//! No applied command is ever lost, reordered or forked, on any voter or in any event stream.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::sync::Once;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratus_consensus::{StateMachine, VoterId};

/// A proposed command. Each leader numbers its proposals from 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash, Serialize, Deserialize)]
pub struct Proposal {
    pub term: u64,
    pub number: u64,
}

impl Proposal {
    pub fn encode(self, padding: usize) -> Bytes {
        let mut bytes = postcard::to_stdvec(&self).expect("plain data");
        bytes.resize(bytes.len() + padding, 0xab);
        bytes.into()
    }
}

/// A hash of every command so far, with its index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Chain {
    length: usize,
    hash: u64,
    index: u64,
    last: Proposal,
}

#[derive(Default)]
struct Record {
    /// The chain after each command, as first applied by anyone.
    history: Vec<Chain>,
    /// How many commands each leader began with.
    leaders: BTreeMap<u64, usize>,
    /// The id of the cluster under test. Some nodes may have copies of another cluster's disk.
    cluster: Option<[u8; 16]>,
    /// Whether each node's latest request belonged to another cluster.
    is_foreign: BTreeMap<usize, bool>,
    /// The node that first sent a request under each voter's id.
    holders: BTreeMap<VoterId, usize>,
    /// The voter id under which each node sent its latest request.
    latest_ids: BTreeMap<usize, VoterId>,
    violations: BTreeSet<String>,
}

thread_local! {
    /// The record is thread-local, because `Default` cannot pass it to the state machines.
    static RECORD: RefCell<Record> = RefCell::default();
}

pub fn begin() {
    // tokio would swallow a panic in a task, which in a release build stops the node.
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let print = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            violation(panic.to_string());
            print(panic);
        }));
    });
    RECORD.take();
}

pub fn violation(what: String) {
    RECORD.with_borrow_mut(|record| record.violations.insert(what));
}

pub fn assert_sound() {
    let violations = RECORD.with_borrow_mut(|record| std::mem::take(&mut record.violations));
    assert!(violations.is_empty(), "{}", violations.first().expect("one"));
}

pub fn applied() -> usize {
    RECORD.with_borrow(|record| record.history.len())
}

pub fn elections() -> usize {
    RECORD.with_borrow(|record| record.leaders.len())
}

/// The latest term that has had a leader. Leaders use it as the serial number of a confirmation.
pub fn newest_term() -> u64 {
    RECORD.with_borrow(|record| record.leaders.keys().last().copied().unwrap_or(0))
}

/// Whether `node` last sent a request as a voter of another cluster.
pub fn is_foreign(node: usize) -> bool {
    RECORD.with_borrow(|record| record.is_foreign.get(&node) == Some(&true))
}

/// The voter id under which `node` last sent a request.
pub fn latest_id(node: usize) -> Option<VoterId> {
    RECORD.with_borrow(|record| record.latest_ids.get(&node).copied())
}

/// A hash of the history: equal only if two runs applied the same commands at the same indexes.
pub fn fingerprint() -> u64 {
    RECORD.with_borrow(|record| record.history.last().map_or(0, |chain| chain.hash))
}

/// Checks that no two nodes use the same voter id. A request begins with its cluster and sender.
pub fn sent(node: usize, request: &[u8]) {
    let (cluster, id): ([u8; 16], VoterId) = postcard::from_bytes(request).expect("an envelope");
    let first = RECORD.with_borrow_mut(|record| {
        let is_own = *record.cluster.get_or_insert(cluster) == cluster;
        record.is_foreign.insert(node, !is_own);
        record.latest_ids.insert(node, id);
        is_own.then(|| *record.holders.entry(id).or_insert(node))
    });
    if let Some(first) = first.filter(|&first| first != node) {
        violation(format!("reused: nodes {first} and {node} have both been voter {id}"));
    }
}

/// Notes that two nodes have exchanged disks. Each voter id goes with its disk.
pub fn exchanged(first: usize, second: usize) {
    RECORD.with_borrow_mut(|record| {
        for holder in record.holders.values_mut().filter(|it| [first, second].contains(it)) {
            *holder = if *holder == first { second } else { first };
        }
    });
}

/// Checks that a new leader has all that earlier terms applied, and is its term's only leader.
pub fn leading(term: u64, chain: &Chain) {
    let (earlier, rival) = RECORD.with_borrow_mut(|record| {
        let earlier = record.history.partition_point(|chain| chain.last.term < term);
        (earlier, record.leaders.insert(term, chain.length))
    });
    if rival.is_some() {
        violation(format!("forked: term {term} has two leaders"));
    }
    if chain.length < earlier {
        violation(format!("lost: term {term} began with {} of {earlier} commands", chain.length));
    }
}

impl StateMachine for Chain {
    const LOG_BYTES: usize = 20_000;

    fn apply(&mut self, index: u64, command: &[u8]) {
        let proposal: Proposal = postcard::from_bytes(command).expect("a proposal");
        let number = if proposal.term == self.last.term { self.last.number + 1 } else { 0 };
        if index <= self.index || proposal.term < self.last.term || proposal.number != number {
            violation(format!("reordered: {proposal:?} at {index} follows {self:?}"));
        }
        let mut hasher = DefaultHasher::new();
        (self.hash, index, command).hash(&mut hasher);
        *self = Self { length: self.length + 1, hash: hasher.finish(), index, last: proposal };
        let first = RECORD.with_borrow_mut(|record| {
            if record.history.len() < self.length {
                record.history.push(*self);
            }
            record.history[self.length - 1]
        });
        if first != *self {
            violation(format!("forked: {self:?} was first {first:?}"));
        }
    }

    fn version(&self) -> u64 {
        self.length as u64
    }

    fn snapshot(&self) -> Bytes {
        postcard::to_stdvec(self).expect("plain data").into()
    }

    fn restore(snapshot: &[u8]) -> io::Result<Self> {
        postcard::from_bytes(snapshot).map_err(io::Error::other)
    }
}
