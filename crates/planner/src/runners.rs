//! Who runs each piece. Calm pieces are shared out by their bulk, and then hot ones fill every
//! node up to the same arithmetic.

use std::collections::BTreeMap;

use stratus_grid::Block;

use crate::layer::{Layer, loads};
use crate::levelling::level_off;
use crate::tiling::{Piece, Tiler};

/// Seats every piece of the grid, starting from the previous plan's. They are in key order.
pub fn seat(tiler: &mut Tiler<'_>, inherited: Vec<Piece>) -> Vec<Piece> {
    let pieces =
        if inherited.is_empty() { vec![tiler.piece(Block::ROOT, None)] } else { inherited };
    tiler.reckon(&pieces);
    let pieces = tiler.refine(gather_cooled(tiler, pieces));
    let pieces = tiler.shard(pieces);
    let tiler = &*tiler;

    let (hot, calm): (Vec<_>, Vec<_>) = pieces.into_iter().partition(|p| tiler.is_hot(p));
    let (work, bulk) = (|piece: &Piece| tiler.work(piece), |piece: &Piece| tiler.bulk(piece));
    let nothing = vec![0.0; tiler.crew.len()];
    let calm_layer = Layer::new(tiler, bulk, &calm, &nothing).on_few(&loads(&hot, work, &nothing));
    let mut pieces = tiler.merge(calm_layer.share(calm));
    let base = loads(&pieces, work, &nothing);
    pieces.extend(Layer::new(tiler, work, &hot, &base).share(hot));
    pieces.sort_by_key(Piece::place);
    let mut pieces = tiler.merge(pieces);
    level_off(tiler, &mut pieces);
    pieces
}

/// Where a storm has passed, its small blocks lie with many nodes. Frees those that can merge. The
/// rest stay: where a share is hundreds of blocks, every one of them is as small.
fn gather_cooled(tiler: &Tiler<'_>, mut pieces: Vec<Piece>) -> Vec<Piece> {
    let is_crumb = |p: &&mut Piece| !tiler.is_hot(p) && tiler.state(p) < tiler.tolerance() / 2.0;
    let crumbs = pieces.iter_mut().filter(is_crumb);
    let seats: BTreeMap<Block, _> = crumbs.map(|piece| (piece.block, piece.seat.take())).collect();
    let mut pieces = tiler.merge(pieces);
    for piece in &mut pieces {
        piece.seat = seats.get(&piece.block).copied().unwrap_or(piece.seat);
    }
    pieces
}
