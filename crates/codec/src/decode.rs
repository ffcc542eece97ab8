//! Decodes a chain of iterations one tile at a time. Only the last iterations are written to memory;
//! the others never leave the cache.

use std::collections::VecDeque;

use bytes::Bytes;
use stratus_grid::{Cells, Region, Schema};

use crate::encode::ENDING;
use crate::format_8;
use crate::planes::{self, PLANES};
use crate::predict::{MAX_PAST, ORDER};
use crate::tile::{self, Tiles};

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
    let mut known = Vec::from_iter(previous.iter().take_while(fits).take(MAX_PAST).cloned());
    let mut done = 0;
    while done < chain.len() {
        let links =
            Vec::from_iter(chain[done..].iter().map_while(|it| Link::new(it, region, schema)));
        let visit = &mut |position, offset, bytes: &[u8]| visit(done + position, offset, bytes);
        (known.len()..).zip(&links).try_for_each(|(depth, link)| check_order(link.order, depth))?;
        let count = links.len().max(1);
        let made = if links.is_empty() {
            let bytes = decode_alone(&chain[done], region, schema, &known)?;
            visit(0, 0, &bytes);
            vec![bytes]
        } else {
            follow(links, schema, &known, visit).ok_or(DecodeError::Malformed)?
        };
        known.splice(..0, made.into_iter().map(|bytes| Cells::new(region, bytes)));
        known.truncate(MAX_PAST);
        done += count;
    }
    Ok(known)
}

/// A record that is coded against earlier iterations.
struct Link<'a> {
    /// The tiles that have not been decoded.
    input: &'a [u8],
    tiles: Tiles,
    order: usize,
}

impl<'a> Link<'a> {
    fn new(bytes: &'a [u8], region: Region, schema: &Schema) -> Option<Link<'a>> {
        let (&mark, input) = bytes.strip_suffix(&ENDING)?.split_last()?;
        (bytes.len() < region.volume() * schema.bytes() && mark != PLANES).then(|| Link {
            input,
            tiles: Tiles::new(schema, region),
            order: mark.into(),
        })
    }
}

/// Fails unless predictors of this `order` can be used on `depth` earlier iterations.
pub(crate) fn check_order(order: usize, depth: usize) -> Result<(), DecodeError> {
    match order {
        ..=ORDER if order < depth => Ok(()),
        ..=ORDER => Err(DecodeError::MissingHistory),
        _ => Err(DecodeError::Malformed),
    }
}

/// Decodes a record that is not a [`Link`].
fn decode_alone(
    bytes: &Bytes,
    region: Region,
    schema: &Schema,
    known: &[Cells],
) -> Result<Bytes, DecodeError> {
    if bytes.len() == region.volume() * schema.bytes() {
        return Ok(bytes.clone());
    }
    let Some(coded) = bytes.strip_suffix(&ENDING) else {
        return format_8::decode(bytes, region, schema, known).map(Bytes::from);
    };
    let cells = coded.strip_suffix(&[PLANES]).and_then(|it| planes::decode(it, region, schema));
    cells.map(Bytes::from).ok_or(DecodeError::Malformed)
}

/// Decodes `links`, and returns the last few iterations, newest first.
fn follow(
    mut links: Vec<Link>,
    schema: &Schema,
    known: &[Cells],
    visit: Visitor,
) -> Option<Vec<Bytes>> {
    let raw_bytes = known[0].bytes().len();
    let kept = links.len().min(MAX_PAST);
    let mut made = Vec::from_iter((0..kept).map(|_| vec![0; raw_bytes]));
    // One tile for each iteration that is not returned. A tile is reused once no later iteration
    // needs it.
    let mut passing = vec![Vec::new(); (links.len() - kept).min(MAX_PAST + 1)];
    for tile in tile::within(0..raw_bytes, schema) {
        passing.iter_mut().for_each(|room| room.resize(tile.len(), 0));
        let mut kept = made.iter_mut().rev().map(|all| &mut all[tile.clone()]);
        let mut spare = passing.iter_mut().map(Vec::as_mut_slice);
        let mut recent = VecDeque::<&mut [u8]>::with_capacity(2 * MAX_PAST + 1);
        for (position, (later, link)) in (0..links.len()).rev().zip(&mut links).enumerate() {
            let next = match later < MAX_PAST {
                true => kept.next(),
                false => spare.next().or_else(|| recent.pop_back()),
            }?;
            let past = |age: usize| match recent.get(age) {
                Some(values) => &**values,
                None => &known[age - recent.len()].bytes()[tile.clone()],
            };
            let past = std::array::from_fn(|age| past(age.min(link.order)));
            link.tiles.decode(next, past, link.order, &mut link.input)?;
            visit(position, tile.start, next);
            recent.push_front(next);
        }
    }
    let is_all_read = links.iter().all(|link| link.input.is_empty());
    is_all_read.then(|| made.into_iter().map(Bytes::from).collect())
}
