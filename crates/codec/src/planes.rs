//! Codes a block that has no earlier iteration, by treating its planes as iterations.
//!
//! Each plane is predicted from the planes after it, because the decoder pops the last plane first.
//! A block with only one plane uses its rows instead.

use std::array::from_fn;
use std::ops::Range;

use stratus_grid::{Region, Schema};

use crate::Coding;
use crate::pack::{Packer, Unpacker};
use crate::predict::{ORDER, Past};
use crate::tile::Tiles;

/// Marks a record that is coded by planes. It takes the place of the order of the predictors.
pub const PLANES: u8 = 0x80;

/// Smaller planes would not pay for fitting their predictors.
const MIN_PLANE_CELLS: usize = 256;

/// Gives `None` unless the result is shorter than `cells`.
pub fn encode(cells: &[u8], region: Region, schema: &Schema, coding: Coding) -> Option<Box<[u8]>> {
    let (plane_bytes, mut tiles) = (plane_bytes(region, schema)?, Tiles::new(schema, coding));
    let (last, mut packer) = (cells.len() - plane_bytes, Packer::with_capacity(cells.len()));
    for tile in within_planes(&tiles, last, plane_bytes) {
        let (past, order) = planes_after(&cells[tile.start + plane_bytes..], &tile, plane_bytes);
        tiles.encode(&cells[tile], past, order, &mut packer);
    }
    packer.push_bytes(&cells[last..]);
    packer.push_bytes(&[PLANES]);
    (packer.len() < cells.len()).then(|| packer.finish())
}

/// The inverse of [`encode`], once the mark has been popped.
pub fn decode(mut unpacker: Unpacker, region: Region, schema: &Schema) -> Option<Vec<u8>> {
    let (plane_bytes, mut tiles) =
        (plane_bytes(region, schema)?, Tiles::new(schema, Coding::default()));
    let mut cells = vec![0; region.volume() * schema.bytes()];
    let last = cells.len() - plane_bytes;
    cells[last..].copy_from_slice(unpacker.pop_bytes(plane_bytes)?);
    for tile in within_planes(&tiles, last, plane_bytes).into_iter().rev() {
        let (before, after) = cells.split_at_mut(tile.start + plane_bytes);
        let (past, order) = planes_after(after, &tile, plane_bytes);
        tiles.decode(&mut before[tile], past, order, &mut unpacker)?;
    }
    unpacker.is_empty().then_some(cells)
}

fn plane_bytes(region: Region, schema: &Schema) -> Option<usize> {
    let planes = region.extent().into_iter().find(|&length| length > 1)?;
    let cells = region.volume() / planes as usize;
    (cells >= MIN_PLANE_CELLS && schema.bytes() > 0).then(|| cells * schema.bytes())
}

/// The tiles of the planes before `end`.
fn within_planes(tiles: &Tiles, end: usize, plane_bytes: usize) -> Vec<Range<usize>> {
    (0..end)
        .step_by(plane_bytes)
        .flat_map(|start| tiles.within(start..start + plane_bytes))
        .collect()
}

/// The cells at the position of `tile` in the next few planes, and the order of prediction that
/// they allow. `after` starts at that position in the next plane.
fn planes_after<'a>(after: &'a [u8], tile: &Range<usize>, plane_bytes: usize) -> (Past<'a>, usize) {
    let order = ((after.len() - tile.len()) / plane_bytes).min(ORDER);
    (from_fn(|age| &after[age.min(order) * plane_bytes..][..tile.len()]), order)
}
