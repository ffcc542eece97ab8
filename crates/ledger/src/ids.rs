//! Names. None is ever given to two different things, so a value found under a name is never stale.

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
    /// A simulation. A new one under an old name gets a new id.
    SimId
}
id! {
    /// One attempt to compute a simulation forwards from a checkpoint.
    RunId
}
id! {
    /// One stay of a node in the cluster. What a node promised ends with its incarnation.
    Incarnation
}
id! {
    /// A disk, by a random number that was written on it when it was empty.
    DiskId
}
id! {
    /// The time from one start of the whole cluster to the next, by a random number.
    EpochId
}
id! {
    /// One holder of a lease, by a random number of its own choosing.
    Reader
}
id! {
    /// A client that makes one change at a time, by a random number or a hash of its name.
    CallerId
}
id! {
    /// One leader's time in office.
    Term
}

/// A simulation's whole state after one iteration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StateId {
    /// The simulation that computed it.
    pub sim: SimId,
    /// The iteration.
    pub iteration: Iteration,
}

/// One block of one state. The versions of a block are adjacent in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId {
    /// The simulation that computed it.
    pub sim: SimId,
    /// The block.
    pub block: Block,
    /// The iteration.
    pub iteration: Iteration,
}

impl StateId {
    /// One of its blocks.
    pub fn block(self, block: Block) -> BlockId {
        BlockId { sim: self.sim, block, iteration: self.iteration }
    }
}

impl BlockId {
    /// The state that it is a part of.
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
    /// Who took the batches in.
    pub origin: Incarnation,
    /// Counts the parcels that it has made.
    pub serial: u64,
}

/// A file. It is uploaded as a parcel is, and takes its id from the same series.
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
    /// A number from 0 to 1. Those of neighbouring blocks, or of one node's parcels, are spread
    /// evenly.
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
