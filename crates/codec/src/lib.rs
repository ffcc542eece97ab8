//! Lossless coding of a block against its previous iterations.

use bytes::Bytes;
use stratus_grid::{Cells, Region, Schema};

/// The most previous iterations that [`encode`] looks at.
pub const HISTORY: usize = 3;

/// Why bytes could not be decoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// They are not the coding of any cells of this region and schema.
    #[error("the bytes are not a coded block of this shape")]
    Malformed,
}

/// Codes `cells`. `previous` holds the same region in the iterations before, newest first.
pub fn encode(cells: &Cells, _schema: &Schema, _previous: &[Cells]) -> Bytes {
    cells.bytes().clone()
}

/// The inverse of [`encode`], given the same `previous`.
pub fn decode(
    bytes: &Bytes,
    region: Region,
    schema: &Schema,
    _previous: &[Cells],
) -> Result<Cells, DecodeError> {
    if region.is_empty() || bytes.len() != region.volume() * schema.bytes() {
        return Err(DecodeError::Malformed);
    }
    Ok(Cells::new(region, bytes.clone()))
}
