//! Identifiers. No identifier is ever reused, so a value that is found under one is never stale.

use std::fmt;

use serde::{Deserialize, Serialize};
use stratus_grid::Block;

/// Iterations count from 1; iteration 0 is the initial state.
pub type Iteration = u64;

macro_rules! id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

id! {
    /// How many entries a ledger has applied.
    Index
}
id! {
    /// Identifies a simulation. A new simulation with an old name gets a new id.
    SimId
}
id! {
    /// One attempt to compute a simulation forwards from a checkpoint.
    RunId
}
id! {
    /// One period of a node's membership. A node's promises to hold data end with its incarnation.
    Incarnation
}
id! {
    /// Identifies a node's folder, by a random number that was written to it when it was empty.
    DiskId
}
id! {
    /// Identifies the time from one start of the whole cluster to the next, by a random number.
    EpochId
}
id! {
    /// Identifies one holder of a lease, by a random number that the holder chooses.
    Reader
}
id! {
    /// Identifies a client that makes one change at a time, by a random number or a hash of its
    /// name.
    CallerId
}
id! {
    /// A Raft term, which has at most one leader.
    Term
}

/// A simulation's whole state after one iteration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StateId {
    /// The simulation that computed the state.
    pub sim: SimId,
    /// The iteration.
    pub iteration: Iteration,
}

/// One block of one state. The versions of a block are adjacent in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId {
    /// The simulation that computed the block.
    pub sim: SimId,
    /// The block.
    pub block: Block,
    /// The iteration.
    pub iteration: Iteration,
}

impl StateId {
    /// The id of one block of this state.
    pub fn block(self, block: Block) -> BlockId {
        BlockId { sim: self.sim, block, iteration: self.iteration }
    }
}

impl BlockId {
    /// The state that this block belongs to.
    pub fn state(self) -> StateId {
        StateId { sim: self.sim, iteration: self.iteration }
    }

    /// The same block, `count` iterations before.
    pub fn earlier(self, count: u64) -> Option<BlockId> {
        Some(BlockId { iteration: self.iteration.checked_sub(count)?, ..self })
    }
}

/// One or more batches that were sorted and stored together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ParcelId {
    /// The incarnation of the node that received the batches.
    pub origin: Incarnation,
    /// The parcel's serial number at that node.
    pub serial: u64,
}

/// Identifies a file. Files are uploaded like parcels, and share their serial numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId(pub ParcelId);

/// Anything that is kept on a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Name {
    /// A block's state.
    Block(BlockId),
    /// Observations.
    Parcel(ParcelId),
    /// A page of a file. In lists of values to copy or to claim, page 0 stands for the file.
    Page(FileId, u32),
}

impl Name {
    /// A deterministic number from 0 to 1, used to choose nodes. The numbers of neighbouring
    /// blocks, or of one node's parcels, are spread evenly.
    pub fn scatter(self) -> f64 {
        let (family, member) = match self {
            Name::Block(id) => (id.sim.0 + u64::from(id.block.depth()), id.block.index()),
            Name::Parcel(id) | Name::Page(FileId(id), _) => (id.origin.0, id.serial),
        };
        let turns = member.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let start = family.wrapping_mul(0x6a09_e667_f3bc_c909);
        (turns.wrapping_add(start) >> 11) as f64 / (1u64 << 53) as f64
    }
}
