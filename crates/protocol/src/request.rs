//! What clients can ask of any node. Every request is safe to repeat.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratus_grid::{Block, Digest, Region, Span};
use stratus_planner::NodeId;
use stratus_product::Product;

use crate::ledger::{
    Ack, Applied, ArchiveConfig, ArchiveStep, Booking, Call, ClusterRestore, Command, CommitRecord,
    Confirmation, Contents, Definition, Diagnosed, DraftId, Fork, Probe, Proposal, Resource,
    Restore, Side, StopRule, Token,
};
use crate::{Error, Iteration, ParcelId, Reader, SimId, Status};

/// Who makes a request. There is no default, since a request without its token would outlive the
/// token's revocation.
#[derive(Clone, Debug)]
pub struct Requester {
    /// The call that a change is an attempt of, if the client named one.
    pub call: Option<Call>,
    /// The hash of a named token. The ledger refuses the request's commands once it is revoked.
    pub token: Option<[u8; 32]>,
    /// The user whom a read's recomputation counts against, unless exempt from quotas.
    pub user: Option<String>,
    /// The number under which a reader has pinned what it reads, and will release it.
    pub reader: Option<Reader>,
}

impl Requester {
    /// The cluster itself, or the holder of its folder's token. It has no quota and cannot be
    /// revoked, so it must never stand in for a client with a named token.
    pub const CLUSTER: Requester = Requester { call: None, token: None, user: None, reader: None };

    /// The priority of what is computed for this reader of a simulation.
    pub(crate) fn priority_of_reading(&self, of: &Definition) -> i32 {
        if self.user.is_some() { of.priority.min(0) } else { of.priority }
    }

    /// A proposal of `command` in this name.
    pub fn proposal(&self, command: Command) -> Proposal {
        Proposal { call: self.call, command, token: self.token }
    }
}

/// A client's request. When it has succeeded, the node's own ledger shows its effect.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Request {
    /// Bring this node's ledger up to everything that any node had applied before now. It costs no
    /// entry of the log, and waits for no disk.
    CatchUp,
    /// The same with an entry, which also shows that the log can be written.
    Sync,
    /// The same, but while a forecast runs it waits to share an entry of the log.
    BackgroundSync,
    /// Create a simulation, or find an identical existing one: [`Response::Simulation`].
    Create { name: String, definition: Definition },
    /// Complete a call to create a simulation that already exists: [`Response::Simulation`].
    Resume { sim: SimId },
    /// Store one of [`Ledger::pieces`](crate::Ledger::pieces) of the initial state.
    Load { sim: SimId, piece: usize, cells: Bytes },
    /// Take in a batch, as packed records of the model's observation fields: [`Response::Ack`].
    /// A [gap](stratus_grid::RowFormat::is_gap) stands for a dropped row. `sender` is the client's
    /// address, if it is known. It is a conflict if a batch has this `key`, unless that is 0.
    Observe {
        sim: SimId,
        id: String,
        key: u64,
        rows: Bytes,
        booking: Booking,
        sender: Option<IpAddr>,
    },
    /// Store a piece of an assignment, as packed records of its fields: [`Response::Digest`].
    StorePiece { to: DraftId, block: Block, cells: Bytes },
    /// Confirm the pieces that were sent: [`Response::Ack`] once the assignment is complete.
    ConfirmPieces { of: DraftId, sent: Confirmation },
    /// Drop the pieces of an assignment that is not complete.
    DiscardDraft { sim: SimId, id: String, if_unconfirmed: bool },
    /// Start to run up to this iteration.
    Run { sim: SimId, until: Iteration },
    /// As `Run`, but stop at the first commit that meets the rule.
    RunWithStop { sim: SimId, until: Iteration, rule: StopRule },
    /// As `RunWithStop`, but every commit after `after` counts, and no other.
    RunAfter { sim: SimId, until: Iteration, rule: StopRule, after: Iteration },
    /// Stop at the newest commit, and give up the iterations that are being computed.
    Cancel { sim: SimId },
    /// Let a simulation that failed try again.
    ClearFailure { sim: SimId },
    /// Change how many iterations before the newest stay readable.
    SetRetention { sim: SimId, retention: u64 },
    /// Replace the users who may read a simulation, besides its owner.
    SetReaders { sim: SimId, readers: Vec<String> },
    /// Wait, for as long as it takes, until this iteration is committed: [`Response::Iteration`]
    /// with the newest commit that this node knows.
    Wait { sim: SimId, iteration: Iteration },
    /// Wait, for as long as it takes, until a commit has met the most recent stop rule:
    /// [`Response::Iteration`] with that commit.
    WaitForStop { sim: SimId },
    /// Take or renew a lease as a read does, without pinning the commit: [`Response::Iteration`].
    RenewLease { sim: SimId, iteration: Iteration },
    /// Take a lease on a commit, or on the newest: [`Response::Iteration`].
    /// It counts against the quota of `user`, if one is named.
    TakeLease {
        sim: SimId,
        iteration: Option<Iteration>,
        reader: Option<Reader>,
        user: Option<String>,
    },
    /// Give up the leases that these readers took.
    Release { sim: SimId, readers: BTreeSet<Reader> },
    /// Read a part of a commit, whole cells or a `field` of each: [`Response::Cells`]. Renews the lease, and waits
    /// for as long as it takes to recompute the commit; with `if_stored` it does neither.
    Read { sim: SimId, iteration: Iteration, region: Region, field: Option<Span>, if_stored: bool },
    /// Read a part of a commit that is at least as new as any before the request, with no lease:
    /// [`Response::Window`]. It gives [`Response::Done`] if the reader must take a lease after all.
    ReadNewest { sim: SimId, region: Region, field: Option<Span> },
    /// As `Read`, but gives [`Response::Done`] in place of waiting for a replay.
    TryRead { sim: SimId, iteration: Iteration, region: Region, field: Option<Span> },
    /// Wait, for as long as it takes, until a part of a commit is on disk.
    Replay { sim: SimId, iteration: Iteration, region: Region },
    /// As `TryRead`, after a `Replay` has failed. If disks are full, computes the cells in memory.
    ReadInMemory { sim: SimId, iteration: Iteration, region: Region, field: Option<Span> },
    /// Find the batch with this id, if this node's ledger has it: [`Response::Ack`].
    FindBatch { sim: SimId, id: String },
    /// Compute some observations' diagnostics in an iteration: [`Response::Cells`], with the
    /// diagnosis of each of `rows` in turn, less its origin. If those are the first, every row is
    /// triggered, so a model that fails does so before any part of an answer has been sent.
    Diagnose { sim: SimId, of: Diagnosed, rows: Range<usize>, iteration: Iteration, on: Side },
    /// Compute a product: [`Response::Cells`], with its outputs one after another.
    Derive(Derivation),
    /// Read a part of several commits, in ascending order, from one dependency cone:
    /// [`Response::Cells`]. It is a conflict if a replay would be cheaper.
    ReadSeries { sim: SimId, iterations: Vec<Iteration>, region: Region, field: Option<Span> },
    /// List up to `limit` commits, from this iteration on: [`Response::Commits`].
    Commits { sim: SimId, from: Iteration, limit: u64 },
    /// List up to `limit` batches, from this sequence on: [`Response::Batches`].
    Batches { sim: SimId, from: u64, limit: u64 },
    /// Record fields at some positions, in every commit from the first that has not started.
    AddProbe { sim: SimId, probe: Probe },
    /// List a probe's readings in up to `limit` commits: [`Response::Readings`].
    Readings { sim: SimId, probe: String, from: Iteration, limit: u64 },
    /// Keep a commit until it is untagged.
    Tag { sim: SimId, tag: String, iteration: Iteration },
    /// Set a tag or move it forwards: [`Response::Iteration`] with the commit that it then names.
    MoveTag { sim: SimId, tag: String, iteration: Iteration },
    /// Remove a tag.
    Untag { sim: SimId, tag: String },
    /// Start a new simulation from a commit: [`Response::Simulation`].
    Fork(Fork),
    /// Let a failed simulation go on without the batches that have these ids.
    SetAside { sim: SimId, ids: Vec<String> },
    /// Remove a simulation and its data.
    Delete { sim: SimId },
    /// Have a node hand over its work and data, and stop.
    Drain { node: NodeId },
    /// Forget a node that is down.
    Remove { node: NodeId },
    /// Let a node that was found faulty work again.
    ClearFault { node: NodeId },
    /// Accept a token.
    Grant { name: String, token: Token },
    /// Stop accepting a token.
    Revoke { name: String },
    /// Revokes the tokens with these hashes, which a history that the ledger lacks has revoked.
    RevokeAgain(BTreeSet<[u8; 32]>),
    /// Set some of a user's limits. `None` restores the default.
    SetLimits { user: String, changes: BTreeMap<Resource, Option<u64>> },
    /// Set the cluster's archive, or stop using one.
    SetArchive(Option<ArchiveConfig>),
    /// Create a simulation that the nodes then restore from the archive: [`Response::Simulation`].
    Restore { name: String, definition: Definition, restore: Box<Restore> },
    /// Begin or finish the restore of the whole cluster.
    RestoreCluster(Box<ClusterRestore>),
    /// Do a part of the work of archiving or restoring.
    Archive(ArchiveRequest),
    /// What a simulation's steps have cost: [`Response::Profile`].
    Profile { sim: SimId },
    /// What the coordinator sees: [`Response::Status`].
    Status,
    /// As `Status`, and includes the blocks of this simulation even if it is idle.
    Blocks { sim: SimId },
}

/// A product of one or more commits.
#[derive(Clone, Debug)]
pub struct Derivation {
    /// A cryptographic hash of the recipe and its arrays. Users share the work of equal ones.
    pub hash: [u8; 32],
    /// The commits that it reads. The first decides its priority.
    pub commits: Vec<(SimId, Iteration)>,
    /// Its recipe, checked against those commits.
    pub product: Arc<Product>,
    /// The values of the recipe's arrays.
    pub arrays: Vec<Bytes>,
}

/// What the `archive` crate asks of its node.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum ArchiveRequest {
    /// Log progress.
    Log(ArchiveStep),
    /// Read the file for [`Definition::model_with`]: [`Response::Cells`].
    ReadModule(SimId),
    /// Read a slice of a parcel's rows, from this byte on: [`Response::Cells`]. It is empty after the
    /// last. The rows' origins have their batches' positions in the parcel.
    ReadParcel(ParcelId, u64),
    /// Read a part of the assignment with this iteration and sequence: [`Response::Cells`].
    ReadAssignment { sim: SimId, key: (Iteration, u64), region: Region },
    /// Store an input of a simulation that is being restored, packed as a client would send it.
    StoreParcel(SimId, Contents, Bytes),
    /// Read a page of a file: [`Response::Cells`].
    ReadPage(crate::FileId, u32),
    /// Wait until this node needs a page that only the archive has. [`Response::Cells`] has its path.
    AwaitWantedPage,
    /// Hand over the page with this path, or nothing if it cannot be read.
    SupplyPage(String, Option<Bytes>),
}

impl Request {
    /// Whether a late duplicate could undo a later request, so that it needs a
    /// [`Call`]. Pieces and batches have unique names, and leases expire.
    pub fn is_change(&self) -> bool {
        use Request::*;
        match self {
            Create { .. } | Resume { .. } | Fork(_) | Delete { .. } => true,
            Run { .. } | RunWithStop { .. } | Cancel { .. } | ClearFailure { .. } => true,
            SetRetention { .. } | SetReaders { .. } | Tag { .. } | Untag { .. } => true,
            Drain { .. } | Remove { .. } | Grant { .. } | Revoke { .. } | SetLimits { .. } => true,
            RevokeAgain(_) | ClearFault { .. } => true,
            DiscardDraft { .. } | AddProbe { .. } | SetArchive(_) | Restore { .. } => true,
            RestoreCluster(_) | SetAside { .. } | RunAfter { .. } | MoveTag { .. } => true,
            Load { .. } | Observe { .. } | TakeLease { .. } | Release { .. } => false,
            RenewLease { .. } | CatchUp | ReadNewest { .. } => false,
            Sync | Wait { .. } | Read { .. } | Commits { .. } | Batches { .. } => false,
            TryRead { .. } | Replay { .. } | ReadInMemory { .. } | ReadSeries { .. } => false,
            StorePiece { .. } | ConfirmPieces { .. } | Archive(_) => false,
            FindBatch { .. } | Diagnose { .. } | Readings { .. } | WaitForStop { .. } => false,
            BackgroundSync | Status | Blocks { .. } | Profile { .. } | Derive(_) => false,
        }
    }
}

/// The result of a successful request. A request that documents no other response returns `Done`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    /// The request succeeded.
    Done,
    /// A simulation.
    Simulation(SimId),
    /// A committed iteration.
    Iteration(Iteration),
    /// A batch is durable.
    Ack(Ack),
    /// A piece of an assignment is stored, and has this digest.
    Digest(Digest),
    /// Cells in C order.
    Cells(Bytes),
    /// Cells in C order, and the commit that they are of.
    #[allow(missing_docs, reason = "the variant's comment covers its fields")]
    Window { iteration: Iteration, digest: Digest, cells: Bytes },
    /// The coordinator's view.
    Status(Box<Status>),
    /// Commits, with their iterations.
    Commits(Page<(Iteration, CommitRecord)>),
    /// A probe's readings, with their iterations.
    Readings(Page<(Iteration, Bytes)>),
    /// Batches, with their ids.
    Batches(Page<(String, Ack)>),
    /// What a simulation's steps have cost.
    Profile(Box<SimulationProfile>),
}

/// What a simulation's steps have cost, on each node since that node started.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SimulationProfile {
    /// The sum over the nodes that answered, in processor time.
    pub sum: stratus_kernel::Profile,
    /// As in the model's [`Source`](stratus_kernel::Source).
    pub functions: Vec<stratus_kernel::Function>,
    /// How many nodes did not answer.
    pub silent_nodes: usize,
}

/// One page of a list. A page can be shorter than requested, or empty, without being the last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page<T> {
    /// The page's items, in order.
    pub items: Vec<T>,
    /// Where the next page begins, if there is one.
    pub next: Option<u64>,
}

impl From<Applied> for Response {
    fn from(applied: Applied) -> Response {
        match applied {
            Applied::Done => Response::Done,
            Applied::Simulation(sim) => Response::Simulation(sim),
            Applied::Iteration(iteration) => Response::Iteration(iteration),
            Applied::Ack(ack) => Response::Ack(ack),
        }
    }
}

/// A request's response, or its error.
pub(crate) type ClientResult = Result<Response, Error>;
