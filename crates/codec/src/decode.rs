//! Decodes a chain of iterations one tile at a time. Only the last iterations are written to memory;
//! the others never leave the cache.

use std::collections::VecDeque;

use bytes::Bytes;
use stratus_grid::{Cells, Region, Schema};

use crate::Coding;
use crate::pack::Unpacker;
use crate::planes::{self, PLANES};
use crate::predict::{MAX_PAST, ORDER};
use crate::tile::Tiles;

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

/// The inverse of [`encode`](crate::encode). `previous` must have at least the iterations that the
/// encoder had.
pub fn decode(
    bytes: &Bytes,
    region: Region,
    schema: &Schema,
    previous: &[Cells],
) -> Result<Cells, DecodeError> {
    Ok(decode_chain(std::slice::from_ref(bytes), region, schema, previous)?.swap_remove(0))
}

/// Decodes consecutive iterations, given oldest first, which follow those in `previous`. Returns
/// the last few iterations, newest first, as the next iteration needs them.
pub fn decode_chain(
    chain: &[Bytes],
    region: Region,
    schema: &Schema,
    previous: &[Cells],
) -> Result<Vec<Cells>, DecodeError> {
    visit_chain(chain, region, schema, previous, &mut |_, _, _| {})
}

/// Receives some decoded bytes: the position of their iteration in the chain, their offset in the
/// block, and the bytes.
pub type Visitor<'a> = &'a mut dyn FnMut(usize, usize, &[u8]);

/// Like [`decode_chain`], and shows every byte of every iteration to `visit` once, in no fixed
/// order. That is much faster than decoding one iteration at a time, because the bytes stay in the
/// processor's cache.
pub fn visit_chain(
    chain: &[Bytes],
    region: Region,
    schema: &Schema,
    previous: &[Cells],
    visit: Visitor,
) -> Result<Vec<Cells>, DecodeError> {
    let raw_bytes = region.volume() * schema.bytes();
    if region.is_empty() || chain.iter().any(|bytes| bytes.len() > raw_bytes) {
        return Err(DecodeError::Malformed);
    }
    let fits = |past: &&Cells| past.region() == region && past.bytes().len() == raw_bytes;
    let mut known = Vec::from_iter(previous.iter().take_while(fits).cloned());
    let link = |(depth, bytes)| Link::new(bytes, region, schema, depth);
    let mut links = (known.len()..).zip(chain).map(link).collect::<Result<VecDeque<_>, _>>()?;
    while let Some(Link::Whole(bytes)) = links.front() {
        visit(chain.len() - links.len(), 0, bytes);
        known.insert(0, Cells::new(region, bytes.clone()));
        links.pop_front();
    }
    let skipped = chain.len() - links.len();
    let visit = &mut |position, offset, bytes: &[u8]| visit(skipped + position, offset, bytes);
    let made = follow(links.into(), schema, &known, visit).ok_or(DecodeError::Malformed)?;
    let made = made.into_iter().map(|bytes| Cells::new(region, bytes));
    Ok(made.chain(known).take(MAX_PAST).collect())
}

/// One iteration of a chain.
enum Link<'a> {
    /// An iteration that does not depend on earlier ones.
    Whole(Bytes),
    /// The tiles that have not been decoded, and the order of their predictors.
    Coded(Unpacker<'a>, usize),
}

impl<'a> Link<'a> {
    /// Parses one record of a chain. `depth` is the number of earlier iterations that are
    /// available.
    fn new(
        bytes: &'a Bytes,
        region: Region,
        schema: &Schema,
        depth: usize,
    ) -> Result<Link<'a>, DecodeError> {
        if bytes.len() == region.volume() * schema.bytes() {
            return Ok(Link::Whole(bytes.clone()));
        }
        let mut unpacker = Unpacker::new(bytes).ok_or(DecodeError::Malformed)?;
        let mark = unpacker.pop_bytes(1).ok_or(DecodeError::Malformed)?[0];
        match usize::from(mark) {
            _ if mark == PLANES => {
                let cells = planes::decode(unpacker, region, schema);
                Ok(Link::Whole(cells.ok_or(DecodeError::Malformed)?.into()))
            }
            order @ ..=ORDER if order < depth => Ok(Link::Coded(unpacker, order)),
            ..=ORDER => Err(DecodeError::MissingHistory),
            _ => Err(DecodeError::Malformed),
        }
    }
}

/// Decodes `links`, and returns the last few iterations, newest first.
fn follow(
    mut links: Vec<Link>,
    schema: &Schema,
    known: &[Cells],
    visit: Visitor,
) -> Option<Vec<Vec<u8>>> {
    if links.is_empty() {
        return Some(Vec::new());
    }
    let (mut tiles, raw_bytes) = (Tiles::new(schema, Coding::default()), known[0].bytes().len());
    let kept = links.len().min(MAX_PAST);
    let mut made = Vec::from_iter((0..kept).map(|_| vec![0; raw_bytes]));
    // One tile for each iteration that is not returned. A tile is reused once no later iteration
    // needs it.
    let mut passing = vec![Vec::new(); (links.len() - kept).min(MAX_PAST + 1)];
    for tile in tiles.within(0..raw_bytes).rev() {
        passing.iter_mut().for_each(|room| room.resize(tile.len(), 0));
        let mut kept = made.iter_mut().rev().map(|all| &mut all[tile.clone()]);
        let mut spare = passing.iter_mut().map(Vec::as_mut_slice);
        let mut recent = VecDeque::<&mut [u8]>::with_capacity(2 * MAX_PAST + 1);
        for (position, (later, link)) in (0..links.len()).rev().zip(&mut links).enumerate() {
            let next = match later < MAX_PAST {
                true => kept.next(),
                false => spare.next().or_else(|| recent.pop_back()),
            }?;
            match link {
                Link::Whole(bytes) => next.copy_from_slice(&bytes[tile.clone()]),
                Link::Coded(unpacker, order) => {
                    let past = |age: usize| match recent.get(age) {
                        Some(values) => &**values,
                        None => &known[age - recent.len()].bytes()[tile.clone()],
                    };
                    let past = std::array::from_fn(|age| past(age.min(*order)));
                    tiles.decode(next, past, *order, unpacker)?;
                }
            }
            visit(position, tile.start, next);
            recent.push_front(next);
        }
    }
    let has_more = |link: &Link| matches!(link, Link::Coded(rest, _) if !rest.is_empty());
    (!links.iter().any(has_more)).then_some(made)
}
