//! Decodes a chain of iterations a tile at a time, so that only its end ever leaves the cache.

use std::ops::Range;

use bytes::Bytes;
use stratus_grid::{Cells, Region, Schema, Work};

use crate::pack::Packer;
use crate::predict::{Direction, HISTORY, Predictor};
use crate::tile::{TILE_CELLS, tile_at};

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

/// The inverse of [`encode`](crate::encode), given the same `previous`, or more of it.
pub fn decode(
    bytes: &Bytes,
    region: Region,
    schema: &Schema,
    previous: &[Cells],
) -> Result<Cells, DecodeError> {
    Ok(decode_chain(std::slice::from_ref(bytes), region, schema, previous)?.swap_remove(0))
}

/// Decodes consecutive iterations, oldest first, which follow those in `previous`. Returns what
/// `previous` would be for the iteration after them.
pub fn decode_chain(
    mut chain: &[Bytes],
    region: Region,
    schema: &Schema,
    previous: &[Cells],
) -> Result<Vec<Cells>, DecodeError> {
    let raw_bytes = region.volume() * schema.bytes();
    if region.is_empty() || chain.iter().any(|bytes| bytes.len() > raw_bytes) {
        return Err(DecodeError::Malformed);
    }
    Work::DecodedCell.add(region.volume() * chain.len());
    let fits = |past: &&Cells| past.region() == region && past.bytes().len() == raw_bytes;
    let mut known = Vec::from_iter(previous.iter().take_while(fits).cloned());
    while let [raw, rest @ ..] = chain
        && raw.len() == raw_bytes
    {
        known.insert(0, Cells::new(region, raw.clone()));
        chain = rest;
    }
    known.truncate(HISTORY);
    if chain.is_empty() {
        return Ok(known);
    }
    if known.is_empty() {
        return Err(DecodeError::MissingHistory);
    }
    let made = Chain::new(chain, schema, raw_bytes).follow(&known)?;
    let made = made.into_iter().map(|bytes| Cells::new(region, bytes));
    Ok(made.chain(known).take(HISTORY).collect())
}

struct Chain<'a> {
    schema: &'a Schema,
    raw_bytes: usize,
    /// Each iteration, oldest first.
    links: Vec<Link<'a>>,
    /// One tile in the last few iterations, newest first, and then room for the next.
    recent: [Vec<u8>; HISTORY + 1],
    packer: Packer,
}

enum Link<'a> {
    Raw(&'a [u8]),
    /// The tiles that have not been decoded.
    Coded(&'a [u8]),
}

impl<'a> Chain<'a> {
    fn new(chain: &'a [Bytes], schema: &'a Schema, raw_bytes: usize) -> Chain<'a> {
        let link = |bytes: &'a Bytes| match bytes.len() == raw_bytes {
            true => Link::Raw(bytes),
            false => Link::Coded(bytes),
        };
        let (links, packer) = (chain.iter().map(link).collect(), Packer::new(schema.bytes()));
        Chain { schema, raw_bytes, links, recent: Default::default(), packer }
    }

    /// The last few iterations, newest first.
    fn follow(mut self, known: &[Cells]) -> Result<Vec<Vec<u8>>, DecodeError> {
        let kept = 0..self.links.len().min(HISTORY);
        let mut made = Vec::from_iter(kept.map(|_| Vec::with_capacity(self.raw_bytes)));
        for start in (0..self.raw_bytes).step_by(TILE_CELLS * self.schema.bytes()) {
            self.follow_tile(tile_at(start, self.schema.bytes(), self.raw_bytes), known)?;
            made.iter_mut().zip(&self.recent).for_each(|(all, tile)| all.extend_from_slice(tile));
        }
        match self.links.iter().all(|link| matches!(link, Link::Raw(_) | Link::Coded([]))) {
            true => Ok(made),
            false => Err(DecodeError::Malformed),
        }
    }

    fn follow_tile(&mut self, tile: Range<usize>, known: &[Cells]) -> Result<(), DecodeError> {
        self.recent.iter_mut().for_each(|bytes| bytes.resize(tile.len(), 0));
        for (bytes, cells) in self.recent.iter_mut().zip(known) {
            bytes.copy_from_slice(&cells.bytes()[tile.clone()]);
        }
        for (depth, link) in (known.len()..).zip(&mut self.links) {
            let [past @ .., next] = &mut self.recent;
            match link {
                Link::Raw(bytes) => next.copy_from_slice(&bytes[tile.clone()]),
                Link::Coded(coded) => {
                    let predictor = coded.split_off_first().copied().and_then(Predictor::numbered);
                    let predictor = predictor.ok_or(DecodeError::Malformed)?;
                    if predictor.depth() > depth {
                        return Err(DecodeError::MissingHistory);
                    }
                    self.packer.unpack(coded, next).ok_or(DecodeError::Malformed)?;
                    let past = past.each_ref().map(Vec::as_slice);
                    predictor.apply(Direction::ToValues, self.schema, past, next);
                }
            }
            self.recent.rotate_right(1);
        }
        Ok(())
    }
}
