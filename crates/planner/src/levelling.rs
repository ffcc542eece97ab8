//! The last touch to a seating, which looks at both layers together.

use crate::layer::LEAST_LEVEL;
use crate::tiling::{Piece, Tiler};

/// How many of the fullest nodes a hungry one asks for a piece that is small enough.
const MOST_REFUSALS: usize = 16;

/// Hands single pieces from the fullest node to the emptiest. This feeds a node that has just
/// joined or recovered, and evens out pieces that could not be split.
pub fn level_off(tiler: &Tiler<'_>, pieces: &mut [Piece]) {
    let crew = tiler.crew;
    let (mut own, mut loads) = (vec![Vec::new(); crew.len()], vec![[0.0; 2]; crew.len()]);
    let size = |piece: &Piece| [tiler.work(piece), tiler.state(piece)];
    let add = |load: [f64; 2], by: [f64; 2], sign: f64| [0, 1].map(|i| load[i] + sign * by[i]);
    for (index, piece) in pieces.iter().enumerate() {
        let seat = piece.seat.expect("both layers are seated");
        own[seat].push(index);
        loads[seat] = add(loads[seat], size(piece), 1.0);
    }
    let even = loads.iter().map(|load| load[0]).sum::<f64>() / crew.len() as f64;
    let (mut fed, mut refusals) = (vec![false; crew.len()], vec![0; crew.len()]);
    let mut open: Vec<usize> = (0..crew.len()).collect();
    for _ in 0..pieces.len() {
        let level = |seat: usize| loads[seat][0] / even / crew.speed(seat);
        open.sort_by(|&a, &b| level(a).total_cmp(&level(b)));
        let [taker, .., giver] = open[..] else { break };
        let crowded = level(giver) > 1.0 + 1.5 * tiler.tolerance();
        if !crowded && level(taker) >= if fed[taker] { 1.0 } else { LEAST_LEVEL } {
            break;
        }
        let after = |index: usize| add(loads[taker], size(&pieces[index]), 1.0);
        let fits = |&(_, &index): &(usize, &usize)| {
            let [work, state] = after(index).map(|load| load / crew.speed(taker));
            work / even < level(giver) - 0.01
                && (state <= 1.1 * tiler.grain.most_state || size(&pieces[index])[1] < 0.02)
        };
        // The best piece leaves the pair nearest to their shares of both arithmetic and bytes.
        let strain = |index: usize| {
            let left = add(loads[giver], size(&pieces[index]), -1.0);
            let squares =
                |load: [f64; 2], seat| (load[0].powi(2) + load[1].powi(2)) / crew.speed(seat);
            squares(left, giver) + squares(after(index), taker)
        };
        let best = own[giver].iter().enumerate().filter(fits);
        match best.min_by(|a, b| strain(*a.1).total_cmp(&strain(*b.1))) {
            Some((at, &index)) => {
                (loads[taker], loads[giver]) =
                    (after(index), add(loads[giver], size(&pieces[index]), -1.0));
                pieces[index].seat = Some(taker);
                own[giver].swap_remove(at);
                own[taker].push(index);
                fed[taker] = true;
            }
            None => {
                refusals[taker] += usize::from(!crowded);
                let asks_on = level(taker) < LEAST_LEVEL && refusals[taker] < MOST_REFUSALS;
                open.retain(|&seat| seat != if crowded || asks_on { giver } else { taker });
            }
        }
    }
}
