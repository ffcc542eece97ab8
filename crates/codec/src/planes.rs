//! Codes a block that has no earlier iteration, by treating its planes as iterations.
//!
//! The last plane is stored raw, and each other is predicted from the planes after it. A block with
//! only one plane uses its rows instead.

use std::array::from_fn;
use std::ops::Range;

use stratus_grid::{Region, Schema};

use crate::predict::{ORDER, Past};
use crate::tile::{self, Tiles};

/// Marks a record that is coded by planes. It takes the place of the order of the predictors.
pub const PLANES: u8 = 0x80;

/// Smaller planes would not pay for fitting their predictors.
const MIN_PLANE_CELLS: usize = 256;

/// Gives `None` if the planes are too small.
pub fn encode(cells: &[u8], region: Region, schema: &Schema) -> Option<Vec<u8>> {
    let (plane_bytes, mut tiles) = (plane_bytes(region, schema)?, Tiles::new(schema, region));
    let (last, mut out) = (cells.len() - plane_bytes, Vec::with_capacity(cells.len()));
    out.extend_from_slice(&cells[last..]);
    for tile in tiles_before(last, plane_bytes, schema) {
        let (past, order) = planes_after(&cells[tile.start + plane_bytes..], &tile, plane_bytes);
        tiles.encode(&cells[tile], past, order, &mut out);
    }
    Some(out)
}

/// The inverse of [`encode`].
pub fn decode(mut input: &[u8], region: Region, schema: &Schema) -> Option<Vec<u8>> {
    let last = input.split_off(..plane_bytes(region, schema)?)?;
    let mut tiles = Tiles::new(schema, region);
    let tile = |values: &mut [u8], past: Past, order| tiles.decode(values, past, order, &mut input);
    decode_from(last, region, schema, tile).filter(|_| input.is_empty())
}

/// Makes a block from its `last` plane, with a function that decodes the next tile.
pub fn decode_from(
    last: &[u8],
    region: Region,
    schema: &Schema,
    mut decode_tile: impl FnMut(&mut [u8], Past, usize) -> Option<()>,
) -> Option<Vec<u8>> {
    let (plane_bytes, mut cells) = (last.len(), vec![0; region.volume() * schema.bytes()]);
    let end = cells.len() - plane_bytes;
    cells[end..].copy_from_slice(last);
    for tile in tiles_before(end, plane_bytes, schema) {
        let (before, after) = cells.split_at_mut(tile.start + plane_bytes);
        let (past, order) = planes_after(after, &tile, plane_bytes);
        decode_tile(&mut before[tile], past, order)?;
    }
    Some(cells)
}

pub fn plane_bytes(region: Region, schema: &Schema) -> Option<usize> {
    let planes = region.extent().into_iter().find(|&length| length > 1)?;
    let cells = region.volume() / planes as usize;
    (cells >= MIN_PLANE_CELLS && schema.bytes() > 0).then(|| cells * schema.bytes())
}

/// The tiles of the planes before `end`, last first.
fn tiles_before(
    end: usize,
    plane_bytes: usize,
    schema: &Schema,
) -> impl Iterator<Item = Range<usize>> {
    let starts = (0..end).step_by(plane_bytes);
    starts.flat_map(move |start| tile::within(start..start + plane_bytes, schema)).rev()
}

/// The cells at the position of `tile` in the next few planes, and the order of prediction that
/// they allow. `after` starts at that position in the next plane.
fn planes_after<'a>(after: &'a [u8], tile: &Range<usize>, plane_bytes: usize) -> (Past<'a>, usize) {
    let order = ((after.len() - tile.len()) / plane_bytes).min(ORDER);
    (from_fn(|age| &after[age.min(order) * plane_bytes..][..tile.len()]), order)
}
