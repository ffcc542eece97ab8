//! Lossless coding of a block against its previous iterations.
//!
//! An iterative method moves most cells a little, and by a little less each time. So each value is
//! predicted from its own past (`predict.rs`), and only the difference between the bit patterns of
//! the value and of the prediction is kept, in as few bits as it needs (`pack.rs`). Any bits come
//! back exactly, NaN payloads and signed zeros included, and on any machine.
//!
//! Coded bytes are always shorter than the cells. If they would not be, or there is no past, the
//! cells' own bytes stand for themselves, with no copy.
//!
//! There is no checksum here: a wrong past gives wrong cells, which their digest shows.
//!
//! ```
//! use stratus_grid::{Cells, Dtype, Field, Region, Schema};
//!
//! let schema = Schema(vec![Field { name: "t".into(), dtype: Dtype::F4 }]);
//! let region = Region { low: [0; 3], high: [10; 3] };
//! let [now, past @ ..] = [0.125f32, 0.25, 0.5, 1.0].map(|share| {
//!     let values = (0..1000).flat_map(|cell| (280.0 + share * cell as f32).to_le_bytes());
//!     Cells::new(region, values.collect::<Vec<u8>>())
//! });
//! let coded = stratus_codec::encode(&now, &schema, &past);
//! assert!(coded.len() < now.bytes().len() / 20);
//! assert_eq!(stratus_codec::decode(&coded, region, &schema, &past), Ok(now));
//! ```

mod pack;
mod predict;

use std::ops::Range;

use bytes::Bytes;
use stratus_grid::{Cells, Region, Schema};

use crate::pack::Packer;
use crate::predict::{Direction, Past, Predictor};

/// The most previous iterations that [`encode`] looks at.
pub const HISTORY: usize = 3;

/// The cells that share a predictor, and are worked on together while they are in the CPU's cache.
const TILE_CELLS: usize = 512;

/// Why bytes could not be decoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// They are not the coding of any cells of this region and schema.
    #[error("the bytes are not a coded block of this shape")]
    Malformed,
    /// They were coded against more iterations than were given.
    #[error("the block was coded against previous iterations that are not at hand")]
    MissingHistory,
}

/// Codes `cells`. `previous` holds the same region in the iterations before, newest first.
pub fn encode(cells: &Cells, schema: &Schema, previous: &[Cells]) -> Bytes {
    let raw = cells.bytes();
    let previous = &previous[..previous.len().min(HISTORY)];
    assert_eq!(cells.cell_bytes(), schema.bytes(), "the cells do not have this schema");
    assert!(previous.iter().all(|past| fits(past, cells.region(), schema)), "another block's past");
    if previous.is_empty() || raw.is_empty() {
        return raw.clone();
    }
    let mut coded = Vec::with_capacity(raw.len() / 4);
    let mut packer = Packer::new(schema.bytes());
    let mut residuals = Vec::new();
    for tile in tiles(raw.len(), schema) {
        let past = past_of(previous, &tile);
        let predictor = Predictor::best(schema, &raw[tile.clone()], past, previous.len());
        residuals.clear();
        residuals.extend_from_slice(&raw[tile]);
        predictor.apply(Direction::ToResiduals, schema, past, &mut residuals);
        coded.push(predictor as u8);
        packer.pack(&residuals, &mut coded);
        if coded.len() >= raw.len() {
            return raw.clone();
        }
    }
    coded.into_boxed_slice().into()
}

/// The inverse of [`encode`], given the same `previous`, or more of it.
pub fn decode(
    bytes: &Bytes,
    region: Region,
    schema: &Schema,
    previous: &[Cells],
) -> Result<Cells, DecodeError> {
    let raw_bytes = region.volume() * schema.bytes();
    if region.is_empty() || bytes.len() > raw_bytes {
        return Err(DecodeError::Malformed);
    }
    if bytes.len() == raw_bytes {
        return Ok(Cells::new(region, bytes.clone()));
    }
    if previous.is_empty() || !previous.iter().all(|past| fits(past, region, schema)) {
        return Err(DecodeError::MissingHistory);
    }
    let mut raw = Vec::with_capacity(raw_bytes);
    let mut packer = Packer::new(schema.bytes());
    let mut coded = &bytes[..];
    for tile in tiles(raw_bytes, schema) {
        let predictor = coded.split_off_first().and_then(|&number| Predictor::numbered(number));
        let predictor = predictor.ok_or(DecodeError::Malformed)?;
        if predictor.depth() > previous.len() {
            return Err(DecodeError::MissingHistory);
        }
        raw.resize(tile.end, 0);
        packer.unpack(&mut coded, &mut raw[tile.clone()]).ok_or(DecodeError::Malformed)?;
        predictor.apply(Direction::ToValues, schema, past_of(previous, &tile), &mut raw[tile]);
    }
    if coded.is_empty() { Ok(Cells::new(region, raw)) } else { Err(DecodeError::Malformed) }
}

fn fits(cells: &Cells, region: Region, schema: &Schema) -> bool {
    cells.region() == region && cells.cell_bytes() == schema.bytes()
}

fn tiles(bytes: usize, schema: &Schema) -> impl Iterator<Item = Range<usize>> {
    let tile_bytes = TILE_CELLS * schema.bytes();
    (0..bytes).step_by(tile_bytes).map(move |start| start..bytes.min(start + tile_bytes))
}

/// The oldest iteration stands in for missing ones, which the predictor then does not look at.
fn past_of<'a>(previous: &'a [Cells], tile: &Range<usize>) -> Past<'a> {
    std::array::from_fn(|age| &previous[age.min(previous.len() - 1)].bytes()[tile.clone()])
}
