//! The contract between the host and a module. `python/stratus/model/compiler/abi.py` is the
//! other half.
//!
//! A module is an unlinked object file. It imports its memory, and exports two functions that
//! take the address of a [frame](slot):
//!
//! - `trigger` runs `COUNT` items of one plane. An item is a row whose origin is replaced by the
//!   y and x (two i32) at which this region sees its nearest cell. It appends [records](record)
//!   to the log at `OUTPUT`, calls `flush(end)` and starts again whenever it has passed
//!   `LOG_LIMIT`, and returns the log's end.
//! - `aggregate` runs the cells from `FIRST` on, over `EXTENT`, and packs them at `OUTPUT`. Its
//!   window repeats the grid's edges beyond them, so it clamps no index. `ITEMS` holds each cell's
//!   totals as f64; for an ordered model, the address where each cell's transitions start, and where
//!   the last end, as i64. To add to the statistics, it appends records to the log at `LOG`, and
//!   calls `flush(end)` for all of them.
//!
//! A model with diagnostics also exports `diagnose`. It takes items as `trigger` does, and writes each
//! one's diagnostics at `OUTPUT`, followed by a 1 for each that it gave. It returns `OUTPUT`.
//!
//! `trigger` and `diagnose` may call `row(item)`, which gives the item's row number in its batch.
//!
//! Its custom section `stratus` holds the [`VERSION`] that it was compiled for, as a u32.
//!
//! `trigger` may call `interpolate(first, count)`, for 1, 2 or 4 consecutive fields of the state
//! that have one type and take at most 16 bytes (integers go singly), or for a whole vector. It
//! returns the address of those fields at each item's position, as f64.
//!
//! Either function may call `fail(fault, site, z, y, x)`, which does not return, and
//! [`linear_algebra`](super::linear_algebra).

use crate::model::MAX_REACH;

/// Eight bytes of a module's memory.
pub(super) type Word = [u8; 8];

/// Must be raised at every change to this contract, and when the compiler's output is corrected.
/// Stored modules must keep running.
pub(super) const VERSION: u32 = 4;
/// The oldest version that runs. Its aggregate works in the grid's own indices: `EXTENT` holds the
/// end of its cells, and `PLANES` is as for a trigger.
pub(super) const ABSOLUTE_VERSION: u32 = 2;

/// The most items in one call of `trigger`.
pub(super) const MAX_ITEMS: usize = 64;
/// The most cells in one call of `aggregate`.
pub(super) const MAX_PATCH_CELLS: usize = 256;

/// The frame is an array of i64. A slot that names a cell is the first of three.
pub(super) mod slot {
    /// The item or cell that the module is at, so that a trap can be traced to it.
    pub const PROGRESS: usize = 0;
    pub const ITERATION: usize = 1;
    pub const SHAPE: usize = 2;
    /// The first and last index of each axis. On a periodic axis they lie beyond any reach.
    pub const FIRST_INDEX: usize = 5;
    pub const LAST_INDEX: usize = 8;
    /// A trigger may skip the cells beyond these.
    pub const REGION_LOW: usize = 11;
    pub const REGION_HIGH: usize = 14;
    /// A trigger uses only the z of this.
    pub const FIRST: usize = 17;
    pub const EXTENT: usize = 20;
    pub const COUNT: usize = 23;
    pub const ITEMS: usize = 24;
    pub const OUTPUT: usize = 25;
    pub const LOG_LIMIT: usize = 26;
    /// The start and end of the space for the arrays that one observation or cell makes.
    pub const ARENA: usize = 27;
    pub const WINDOW_ROW_BYTES: usize = 29;
    /// The middle of a table that gives, for each plane near the current one, the address that
    /// its cell at y = x = 0 would have, modulo 2^32. For an aggregate, it is the address of the
    /// cell at the y and x of `FIRST`.
    pub const PLANES: usize = 30 + super::MAX_REACH as usize;
    /// Where the log starts.
    pub const LOG: usize = PLANES + super::MAX_REACH as usize + 1;
    pub const SUBSTEP: usize = LOG + 1;
    pub const SEED: usize = LOG + 2;
    /// How far the items of this call may emit. It is at most the model's reach.
    pub const REACH: usize = LOG + 3;
    /// The frame ends with each statistic of the iteration before, as an f64.
    pub const STATISTICS: usize = LOG + 8;
}

/// A record is some 64-bit words. The first is `kind | site << 8 | item << 32`.
pub(super) mod record {
    /// Then the offset from the nearest cell as three i16, and a value for each field.
    pub const POINT: u8 = 0;
    /// Then a value for each field, and the weights along z, y and x across the whole reach.
    pub const SPREAD: u8 = 1;
    /// Then a value for each statistic.
    pub const STATISTICS: u8 = 2;
    /// Then, between two paddings, a value for each field of every cell within reach, in C order.
    /// Only the cells in the region need be written.
    pub const BOX: u8 = 3;
    /// Then a value for each field of an ordered model. It is no transition, but gives the vectors
    /// of its item's later `SCALARS`.
    pub const VECTORS: u8 = 4;
    /// The same as `POINT`, with only the fields that are not members of a longer vector.
    pub const SCALARS: u8 = 5;
    pub const KINDS: usize = 6;
    pub const BOX_PADDING_WORDS: usize = 7;
    /// A loop may fill several boxes at once, so the log must have this much room past its limit.
    pub const MAX_BOXES_BYTES: usize = 1 << 20;
    /// The value of a `Min` or `Max` field that a transition leaves out. No arithmetic produces
    /// this NaN.
    pub const ABSENT: u64 = crate::statistics::ABSENT;
}

/// What `fail` reports.
pub(super) mod fault {
    pub const RAISED: u32 = 0;
    pub const EMITTED_TOO_FAR: u32 = 1;
    pub const READ_TOO_FAR: u32 = 2;
    pub const ARENA_FULL: u32 = 3;
}

pub(super) const PAGE_BYTES: usize = 1 << 16;
