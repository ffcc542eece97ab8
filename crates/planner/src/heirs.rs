//! After a layer has been cut afresh, gives each share to the node that has most of it already.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::tiling::{Piece, Tiler};

/// Exchanges whole shares between seats of the same speed and `base`, which keeps the balance.
pub fn keep_in_place(tiler: &Tiler<'_>, pieces: &mut [Piece], base: &[f64]) {
    let crew = tiler.crew;
    let mut common_cells = BTreeMap::<(usize, usize), usize>::new();
    for piece in pieces.iter().filter(|piece| piece.shard == 0) {
        for (seat, cells) in tiler.previous_runners(piece) {
            let share = piece.seat.expect("every piece is seated");
            *common_cells.entry((share, seat)).or_default() += cells;
        }
    }
    let mut claims: Vec<_> = common_cells.into_iter().collect();
    claims.sort_by_key(|&(_, cells)| Reverse(cells));

    // A share is named for the seat that it was poured into.
    let mut seat_of: Vec<usize> = (0..crew.len()).collect();
    let (mut share_of, mut is_settled) = (seat_of.clone(), vec![false; crew.len()]);
    for ((share, seat), _) in claims {
        let displaced = share_of[seat];
        let is_alike = (crew.speed(share), base[share]) == (crew.speed(seat), base[seat]);
        if is_alike && !is_settled[share] && !is_settled[displaced] {
            share_of.swap(seat, seat_of[share]);
            seat_of.swap(share, displaced);
            is_settled[share] = true;
        }
    }
    pieces.iter_mut().for_each(|piece| piece.seat = piece.seat.map(|share| seat_of[share]));
}
