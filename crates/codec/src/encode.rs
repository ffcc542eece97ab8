//! Encodes a block one tile at a time, while its cells are being computed.

use bytes::Bytes;
use stratus_grid::{Cells, Region, Schema};

use crate::pack::Packer;
use crate::planes;
use crate::predict::MAX_PAST;
use crate::tile::Tiles;

/// Codes `cells`. `previous` holds the same region in the iterations before, newest first.
pub fn encode(cells: &Cells, schema: &Schema, previous: &[Cells]) -> Bytes {
    Encoder::new(cells.region(), schema, previous).finish(cells)
}

/// Gives the same bytes as [`encode`], but can work on cells while they are still in the cache.
pub struct Encoder<'a> {
    schema: &'a Schema,
    previous: &'a [Cells],
    raw_bytes: usize,
    /// How many of the cells' bytes have been coded.
    done_bytes: usize,
    tiles: Tiles,
    packer: Packer,
}

impl<'a> Encoder<'a> {
    /// `previous` holds the cells of `region` in earlier iterations, newest first.
    pub fn new(region: Region, schema: &'a Schema, previous: &'a [Cells]) -> Encoder<'a> {
        let raw_bytes = region.volume() * schema.bytes();
        let fits = |past: &Cells| past.region() == region && past.bytes().len() == raw_bytes;
        let previous = &previous[..previous.len().min(MAX_PAST)];
        assert!(previous.iter().all(fits), "another block's past");
        // Reserves the typical coded size, so that the buffer seldom has to grow.
        let room_bytes = raw_bytes / [usize::MAX, 1, 2, 4][previous.len().min(3)];
        let (tiles, packer) = (Tiles::new(schema), Packer::with_capacity(room_bytes));
        Encoder { schema, previous, raw_bytes, done_bytes: 0, tiles, packer }
    }

    /// Codes every complete tile in `so_far`, which holds all the cells computed until now.
    pub fn advance(&mut self, so_far: &[u8]) {
        if !self.may_be_shorter() {
            return;
        }
        for tile in self.tiles.within(self.done_bytes..self.raw_bytes) {
            let Some(values) = so_far.get(tile.clone()).filter(|_| self.may_be_shorter()) else {
                return;
            };
            let (previous, order) = (self.previous, self.previous.len() - 1);
            let past = std::array::from_fn(|age| &previous[age.min(order)].bytes()[tile.clone()]);
            self.tiles.encode(values, past, order, &mut self.packer);
            self.done_bytes = tile.end;
        }
    }

    fn may_be_shorter(&self) -> bool {
        !self.previous.is_empty() && self.packer.len() + 1 < self.raw_bytes
    }

    /// Codes the rest of `cells`.
    pub fn finish(mut self, cells: &Cells) -> Bytes {
        assert_eq!(cells.bytes().len(), self.raw_bytes, "these are other cells");
        if self.previous.is_empty() {
            let coded = planes::encode(cells.bytes(), cells.region(), self.schema);
            return coded.map_or_else(|| cells.bytes().clone(), Bytes::from);
        }
        self.advance(cells.bytes());
        if !self.may_be_shorter() {
            return cells.bytes().clone();
        }
        self.packer.push_bytes(&[self.previous.len() as u8 - 1]);
        self.packer.finish().into()
    }
}
