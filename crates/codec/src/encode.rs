//! Encodes a block one tile at a time: all at once, or while its cells are being computed.

use bytes::Bytes;
use stratus_grid::{Cells, Region, Schema};

use crate::pack::Packer;
use crate::planes;
use crate::predict::{MAX_PAST, Past};
use crate::tile::Tiles;

/// How a record trades bytes for processor time. The decoder reads each without being told.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Coding {
    /// Residuals are then sieved or bundled, in about half the time, for up to a seventh more bytes.
    pub is_quick: bool,
    /// Only the two newest of the earlier iterations are then read, and the oldest. Cells that change
    /// smoothly take a seventh more bytes, and others up to twice as many.
    pub is_shallow: bool,
}

/// Codes `cells` compactly. `previous` holds the same region in the iterations before, newest first.
pub fn encode(cells: &Cells, schema: &Schema, previous: &[Cells]) -> Bytes {
    encode_as(Coding::default(), cells, schema, previous)
}

/// The same, in any coding.
pub fn encode_as(coding: Coding, cells: &Cells, schema: &Schema, previous: &[Cells]) -> Bytes {
    let previous = &previous[..previous.len().min(MAX_PAST)];
    let mut record = Record::new(coding, cells.region(), schema, previous);
    for tile in record.tiles.within(0..record.raw_bytes) {
        let past = previous.iter().map(|past| &past.bytes()[tile.clone()]);
        record.push(&cells.bytes()[tile.clone()], past);
    }
    record.finish(cells, schema)
}

/// A record that is being written.
struct Record {
    coding: Coding,
    past_len: usize,
    raw_bytes: usize,
    tiles: Tiles,
    packer: Packer,
}

impl Record {
    fn new(coding: Coding, region: Region, schema: &Schema, previous: &[Cells]) -> Record {
        let (past_len, raw_bytes) = (previous.len(), region.volume() * schema.bytes());
        let fits = |past: &Cells| past.region() == region && past.bytes().len() == raw_bytes;
        assert!(previous.iter().all(fits), "another block's past");
        // Reserves the typical coded size, so that the buffer seldom has to grow.
        let packer = Packer::with_capacity(raw_bytes / [usize::MAX, 1, 2, 4][past_len.min(3)]);
        Record { coding, past_len, raw_bytes, tiles: Tiles::new(schema, coding), packer }
    }

    fn may_be_shorter(&self) -> bool {
        self.past_len > 0 && self.packer.len() + 1 < self.raw_bytes
    }

    /// Codes the next tile, given that tile of each earlier iteration.
    fn push<'a>(&mut self, values: &[u8], mut earlier: impl Iterator<Item = &'a [u8]>) {
        if self.may_be_shorter() {
            let mut last = &[][..];
            let past: Past = std::array::from_fn(|_| {
                last = earlier.next().unwrap_or(last);
                last
            });
            self.tiles.encode(values, past, self.past_len - 1, &mut self.packer);
        }
    }

    fn finish(mut self, cells: &Cells, schema: &Schema) -> Bytes {
        assert_eq!(cells.bytes().len(), self.raw_bytes, "these are other cells");
        if self.past_len == 0 {
            let coded = planes::encode(cells.bytes(), cells.region(), schema, self.coding);
            return coded.map_or_else(|| cells.bytes().clone(), Bytes::from);
        }
        if !self.may_be_shorter() {
            return cells.bytes().clone();
        }
        self.packer.push_bytes(&[self.past_len as u8 - 1]);
        self.packer.finish().into()
    }
}

/// Gives the same bytes as [`encode_as`], but takes the cells while they are still in the processor's
/// cache, and collects them.
///
/// If nothing else holds the oldest of the earlier iterations, the new cells are written over it.
/// Each tile of it has just been read, so that costs no further read from memory.
pub struct Encoder<'a> {
    region: Region,
    schema: &'a Schema,
    /// The earlier iterations, newest first, without the one that is being overwritten.
    previous: Vec<Cells>,
    /// The `done_bytes` of new cells, and then the rest of the iteration that they overwrite.
    cells: Vec<u8>,
    done_bytes: usize,
    record: Record,
}

impl<'a> Encoder<'a> {
    /// `previous` holds the cells of `region` in earlier iterations, newest first.
    pub fn new(
        coding: Coding,
        region: Region,
        schema: &'a Schema,
        mut previous: Vec<Cells>,
    ) -> Encoder<'a> {
        previous.truncate(MAX_PAST);
        let record = Record::new(coding, region, schema, &previous);
        let cells = match previous.pop().map(|oldest| Bytes::from(oldest).try_into_mut()) {
            Some(Ok(oldest)) => oldest.into(),
            shared => {
                previous.extend(shared.and_then(Result::err).map(|it| Cells::new(region, it)));
                Vec::with_capacity(record.raw_bytes)
            }
        };
        Encoder { region, schema, previous, cells, done_bytes: 0, record }
    }

    /// How much [`Encoder::advance`] takes at a time.
    pub fn tile_bytes(&self) -> usize {
        self.record.tiles.tile_bytes()
    }

    /// The addresses of up to two earlier iterations that it reads, and that a step does not: the second
    /// newest and the oldest. They are for prefetching.
    pub fn cold_addresses(&self) -> Vec<usize> {
        let shared = self.previous.iter().map(|past| &past.bytes()[..]);
        let mut older = shared.chain([&self.cells[..]]).filter(|it| !it.is_empty()).skip(1);
        [older.next(), older.last()].into_iter().flatten().map(|it| it.as_ptr().addr()).collect()
    }

    /// Takes the whole tiles with which `next` begins, and returns their size.
    pub fn advance(&mut self, next: &[u8]) -> usize {
        let start = self.done_bytes;
        for tile in self.record.tiles.within(start..self.record.raw_bytes) {
            let Some(values) = next.get(tile.start - start..tile.end - start) else { break };
            let shared = self.previous.iter().map(|past| &past.bytes()[tile.clone()]);
            self.record.push(values, shared.chain(self.cells.get(tile.clone())));
            match self.cells.get_mut(tile.clone()) {
                Some(oldest) => oldest.copy_from_slice(values),
                None => self.cells.extend_from_slice(values),
            }
            self.done_bytes = tile.end;
        }
        self.done_bytes - start
    }

    /// The cells, which must all have been taken, and their record.
    pub fn finish(self) -> (Cells, Bytes) {
        assert_eq!(self.done_bytes, self.record.raw_bytes, "some cells are missing");
        let cells = Cells::new(self.region, self.cells);
        let record = self.record.finish(&cells, self.schema);
        (cells, record)
    }
}
