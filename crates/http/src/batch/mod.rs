//! Turns a client's table into packed observations, or says exactly why not.

mod decimals;
mod decoder_memory;
mod formats;
mod isolation;
mod packer;
mod plain;
#[cfg(test)]
mod tests;
mod times;

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratus_grid::{Grid, Margin, Origin, Schema};

pub use isolation::{Decoder, run_decoder};
pub use plain::PlainTable;

/// The most that a batch may take, both as sent and as packed rows.
pub const MAX_BATCH_BYTES: usize = 256 << 20;

/// How many tables a node decodes at once.
pub(crate) const MAX_DECODERS: usize = 4;

/// The packed rows, and why any were dropped.
type Decoded = (Bytes, Vec<BadRows>);

/// The grid and schema that a table is decoded for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Target {
    /// The grid that its observations must lie on.
    pub grid: Grid,
    /// How far beyond an edge of the grid they may lie.
    pub outside: Margin,
    /// How many of the grid's axes the user declared. Positions along the others may be omitted.
    pub dimensions: usize,
    /// The model's observation fields.
    pub schema: Schema,
    /// How many kinds of observation the model has. If it has any, `kind` is the number of one.
    #[serde(default)]
    pub kinds: usize,
    /// What to do with a row that has an unusable value.
    pub invalid: InvalidRows,
}

/// What happens to a table that has rows with unusable values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InvalidRows {
    /// The whole table is refused.
    #[default]
    Raise,
    /// Each such row becomes a [gap](stratus_grid::RowFormat::is_gap), and is counted under its
    /// first defect.
    Drop,
}

/// Why a table was refused.
#[derive(Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The table could not be read, or lacks a column of the right type.
    #[error("{0}")]
    Malformed(String),
    /// The decoded table would exceed a limit.
    #[error("{0}; send it as several smaller batches")]
    TooLarge(String),
    /// Some of the table's values are unusable.
    #[error("the batch was refused whole: {}; mend those rows, or send it with invalid=\"drop\"", list(.0))]
    BadRows(Vec<BadRows>),
}

/// The rows of one column that have the same defect.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct BadRows {
    reason: Defect,
    column: String,
    rows: u64,
    first_row: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Defect {
    Null,
    NotFinite,
    OutOfRange,
    OffGrid,
    Imprecise,
}

/// Decodes Arrow IPC or Parquet in this process.
///
/// A hostile `body` can make the readers panic or exhaust memory, so a node uses a [`Decoder`].
pub fn decode(target: &Target, body: Bytes) -> Result<Vec<u8>, Refusal> {
    let mut packed = Vec::new();
    decode_in_stripes(target, body, |rows| packed.extend_from_slice(rows)).map(|_| packed)
}

/// The fingerprint that a node gives the table's rows. It is decoded in this process.
pub fn fingerprint(target: &Target, body: Bytes) -> Result<u64, Refusal> {
    decode(target, body).map(|rows| stratus_protocol::fingerprint_of(&rows))
}

/// Passes rows to `emit`, a few at a time. Discard them if this function returns an error.
/// Returns why rows were dropped.
fn decode_in_stripes(
    target: &Target,
    body: Bytes,
    mut emit: impl FnMut(&[u8]),
) -> Result<Vec<BadRows>, Refusal> {
    let mut table = formats::open(target, body)?;
    let mut packer = packer::Packer::new(target, &table.schema)?;
    let mut stripe = Vec::new();
    let mut drain = |stripe: &mut Vec<u8>| emit(stripe.drain(..).as_slice());
    table.parts.try_for_each(|part| packer.push(&part?, &mut stripe, &mut drain))?;
    packer.finish()
}

impl Target {
    /// The least and the greatest position along an axis.
    fn limits(&self, axis: usize) -> [f64; 2] {
        let [length, outside] = [self.grid.shape(), self.outside].map(|it| f64::from(it[axis]));
        if self.grid.periodic()[axis] { [0.0, length] } else { [-outside, length - 1.0 + outside] }
    }

    fn check_rows(&self, rows: usize) -> Result<(), Refusal> {
        let most = Origin::MAX_ROWS.min(MAX_BATCH_BYTES / self.schema.bytes());
        match rows <= most {
            true => Ok(()),
            false => Err(Refusal::TooLarge(format!("the batch has more than {most} rows"))),
        }
    }
}

fn list(all: &[BadRows]) -> String {
    all.iter().map(BadRows::to_string).collect::<Vec<_>>().join("; ")
}

impl fmt::Display for BadRows {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let BadRows { reason, column, rows, first_row } = self;
        let defect = match reason {
            Defect::Null => "null",
            Defect::NotFinite => "not finite (NaN or infinite)",
            Defect::OutOfRange => "too large for the model's type",
            Defect::OffGrid => "off the grid",
            Defect::Imprecise => "too far out for f4 (declare it f8 in the model)",
        };
        write!(f, "'{column}' is {defect} in row {first_row}")?;
        if *rows > 1 { write!(f, " and {} more", rows - 1) } else { Ok(()) }
    }
}
