//! Codes a block a tile at a time, as its cells are made.

use bytes::Bytes;
use stratus_grid::{Cells, Region, Schema};

use crate::pack::Packer;
use crate::predict::{Direction, HISTORY, Past, Predictor};
use crate::tile::{TILE_CELLS, tile_at};

/// Neighbouring tiles behave alike, so the predictors compete on only one in this many.
const TILES_PER_CHOICE: usize = 4;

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
    coded: Vec<u8>,
    predictor: Predictor,
    residuals: Vec<u8>,
    packer: Packer,
}

impl<'a> Encoder<'a> {
    /// For the cells of `region`, which `previous` holds in the iterations before, newest first.
    pub fn new(region: Region, schema: &'a Schema, previous: &'a [Cells]) -> Encoder<'a> {
        let raw_bytes = region.volume() * schema.bytes();
        let fits = |past: &Cells| past.region() == region && past.bytes().len() == raw_bytes;
        let previous = &previous[..previous.len().min(HISTORY)];
        assert!(previous.iter().all(fits), "another block's past");
        // Room for the usual size, so that it seldom has to move.
        let room_bytes =
            if previous.is_empty() { 0 } else { raw_bytes / previous.len().pow(2).min(4) };
        Encoder {
            schema,
            previous,
            raw_bytes,
            done_bytes: 0,
            coded: Vec::with_capacity(room_bytes),
            predictor: Predictor::Constant,
            residuals: Vec::new(),
            packer: Packer::new(schema.bytes()),
        }
    }

    /// Codes what it can of `so_far`: all the cells that have been made, from the first on.
    pub fn advance(&mut self, so_far: &[u8]) {
        let (schema, previous, cell_bytes) = (self.schema, self.previous, self.schema.bytes());
        while self.may_pay() && self.done_bytes < self.raw_bytes {
            let tile = tile_at(self.done_bytes, cell_bytes, self.raw_bytes);
            let Some(values) = so_far.get(tile.clone()) else { return };
            // The oldest iteration stands in for missing ones, which are then not looked at.
            let past: Past = std::array::from_fn(|age| {
                &previous[age.min(previous.len() - 1)].bytes()[tile.clone()]
            });
            if (tile.start / cell_bytes).is_multiple_of(TILE_CELLS * TILES_PER_CHOICE) {
                self.predictor = Predictor::best(schema, values, past, previous.len());
            }
            self.residuals.clear();
            self.residuals.extend_from_slice(values);
            self.predictor.apply(Direction::ToResiduals, schema, past, &mut self.residuals);
            self.coded.push(self.predictor as u8);
            self.packer.pack(&self.residuals, &mut self.coded);
            self.done_bytes = tile.end;
        }
    }

    fn may_pay(&self) -> bool {
        !self.previous.is_empty() && self.coded.len() < self.raw_bytes
    }

    /// Codes the rest of `cells`.
    pub fn finish(mut self, cells: &Cells) -> Bytes {
        assert_eq!(cells.bytes().len(), self.raw_bytes, "these are other cells");
        self.advance(cells.bytes());
        if self.may_pay() { self.coded.into_boxed_slice().into() } else { cells.bytes().clone() }
    }
}
