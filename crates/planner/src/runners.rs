//! Who runs each piece. Calm pieces are shared out by their bytes, and then hot ones fill every
//! node up to the same arithmetic. In both layers a node keeps what it has unless that is too much.

use stratus_grid::Block;

use crate::pour::{Pour, Taker, room};
use crate::tiling::{Piece, Tiler};

/// A node with less of its share than this is given pieces even if no other node has too many.
const LEAST_LEVEL: f64 = 0.75;
/// The most state, as a part of all, that one plan moves only to keep neighbours together.
const MOST_TIDYING: f64 = 0.015;

/// Seats every piece of the grid, starting from the previous plan's. They are in key order.
pub fn seat(tiler: &mut Tiler<'_>, inherited: Vec<Piece>) -> Vec<Piece> {
    let mut pieces =
        if inherited.is_empty() { vec![tiler.piece(Block::ROOT, None)] } else { inherited };
    tiler.reckon(&pieces);
    // Where a storm has passed, its small blocks lie with many nodes. Freed, they can merge.
    for piece in &mut pieces {
        if !tiler.is_hot(piece) && tiler.state(piece) < tiler.tolerance() / 2.0 {
            piece.seat = None;
        }
    }
    let pieces = tiler.refine(tiler.merge(pieces));
    let pieces = tiler.shard(pieces);
    let tiler = &*tiler;

    let (hot, calm): (Vec<_>, Vec<_>) = pieces.into_iter().partition(|p| tiler.is_hot(p));
    let calm_layer = Layer { tiler, weight: |p: &Piece| tiler.state(p).max(tiler.work(p)) };
    let hot_layer = Layer { tiler, weight: |piece: &Piece| tiler.work(piece) };
    let nothing = vec![0.0; tiler.crew.len()];
    let mut pieces = tiler.merge(calm_layer.share(calm, &nothing));
    pieces.extend(hot_layer.share(hot, &hot_layer.loads(&pieces, &nothing)));
    pieces.sort_by_key(Piece::place);
    let mut pieces = tiler.merge(pieces);
    level_off(tiler, &mut pieces);
    pieces
}

fn stretches(pieces: &[Piece]) -> impl Iterator<Item = &[Piece]> {
    pieces.chunk_by(|one, next| one.seat == next.seat)
}

/// The calm or the hot pieces, and what is to be balanced among them.
struct Layer<'a, W> {
    tiler: &'a Tiler<'a>,
    weight: W,
}

impl<W: Fn(&Piece) -> f64> Layer<'_, W> {
    /// Seats `pieces` on nodes that already carry `base`.
    fn share(&self, pieces: Vec<Piece>, base: &[f64]) -> Vec<Piece> {
        let total = base.iter().copied().chain(pieces.iter().map(&self.weight)).sum::<f64>();
        let (even, tolerance) = (total / base.len() as f64, self.tiler.tolerance());
        let homes = self.homes(&pieces);
        // The gap between the level that sheds and the level that fills keeps plans still.
        let mut pieces = self.shed(pieces, base, even + 1.5 * tolerance, even + tolerance / 2.0);
        self.free_strays(&mut pieces);
        let mut loads = self.loads(&pieces, base);
        self.adopt(&mut pieces, &mut loads, even + tolerance);

        let (mut seated, pool): (Vec<_>, Vec<_>) =
            pieces.into_iter().partition(|p| p.seat.is_some());
        let pool = self.tiler.merge(pool);
        let mut takers = self.takers(&loads, pool.iter().map(&self.weight).sum(), even);
        takers.sort_by_key(|taker| (homes[taker.seat], taker.seat));
        let pour = Pour { tiler: self.tiler, weight: &self.weight, limit: even + tolerance };
        pour.run(pool, &takers, &mut seated);
        seated.sort_by_key(Piece::place);
        seated
    }

    fn loads(&self, pieces: &[Piece], base: &[f64]) -> Vec<f64> {
        let mut loads = base.to_vec();
        for piece in pieces {
            piece.seat.into_iter().for_each(|seat| loads[seat] += (self.weight)(piece));
        }
        loads
    }

    /// For each seat, the key at which its heaviest stretch starts.
    fn homes(&self, pieces: &[Piece]) -> Vec<u64> {
        let mut homes = vec![(0.0, u64::MAX); self.tiler.crew.len()];
        for stretch in stretches(pieces) {
            let weight: f64 = stretch.iter().map(&self.weight).sum();
            if let Some(seat) = stretch[0].seat.filter(|&seat| weight > homes[seat].0) {
                homes[seat] = (weight, stretch[0].place().0);
            }
        }
        homes.into_iter().map(|(_, key)| key).collect()
    }

    /// Brings each node that is above `limit` down to `target`, outlying pieces first.
    fn shed(&self, pieces: Vec<Piece>, base: &[f64], limit: f64, target: f64) -> Vec<Piece> {
        let (crew, loads, homes) =
            (self.tiler.crew, self.loads(&pieces, base), self.homes(&pieces));
        let (mut kept, mut crowded) = (Vec::new(), vec![Vec::new(); crew.len()]);
        for piece in pieces {
            match piece.seat.filter(|&seat| loads[seat] > limit * crew.speed(seat)) {
                Some(seat) => crowded[seat].push(piece),
                None => kept.push(piece),
            }
        }
        for (seat, mut own) in crowded.into_iter().enumerate() {
            own.sort_by_key(|piece| piece.place().0.abs_diff(homes[seat]));
            let mut excess = loads[seat] - target * crew.speed(seat);
            while let Some(piece) = own.pop_if(|_| excess > 0.0) {
                let weight = (self.weight)(&piece);
                let too_much = weight > excess + self.tiler.tolerance();
                if let Some(halves) = too_much.then(|| self.tiler.halves(&piece)).flatten() {
                    excess += halves.iter().map(&self.weight).sum::<f64>() - weight;
                    own.extend(halves);
                } else {
                    excess -= weight;
                    kept.push(Piece { seat: None, ..piece });
                }
            }
            kept.append(&mut own);
        }
        kept.sort_by_key(Piece::place);
        kept
    }

    /// Every move leaves small stretches far from their nodes' homes, which add halo and
    /// neighbours. Frees the smallest, but never more weight than must move anyway.
    fn free_strays(&self, pieces: &mut [Piece]) {
        let homes = self.homes(pieces);
        let weight = |stretch: &[Piece]| stretch.iter().map(&self.weight).sum::<f64>();
        let (mut budget, mut strays) = (0.0_f64, Vec::new());
        for stretch in pieces.chunk_by_mut(|one, next| one.seat == next.seat) {
            match stretch[0].seat {
                None => budget += weight(stretch),
                Some(seat) if homes[seat] == stretch[0].place().0 => {}
                Some(_) => strays.push((weight(stretch), stretch)),
            }
        }
        budget = budget.min(MOST_TIDYING * homes.len() as f64);
        strays.sort_by(|a, b| a.0.total_cmp(&b.0));
        for (weight, stretch) in strays {
            budget -= weight;
            if budget >= 0.0 {
                stretch.iter_mut().for_each(|piece| piece.seat = None);
            }
        }
    }

    /// Lets each stretch grow over the free pieces at its ends, while its node is within `limit`.
    fn adopt(&self, pieces: &mut [Piece], loads: &mut [f64], limit: f64) {
        let forwards = (1..pieces.len()).map(|at| (at - 1, at));
        for (from, to) in forwards.clone().chain(forwards.rev().map(|(low, high)| (high, low))) {
            let (Some(seat), None) = (pieces[from].seat, pieces[to].seat) else { continue };
            let load = loads[seat] + (self.weight)(&pieces[to]);
            if load <= limit * self.tiler.crew.speed(seat) {
                (loads[seat], pieces[to].seat) = (load, Some(seat));
            }
        }
    }

    /// The emptiest nodes: as few as can take `weight`, because each gains a stretch.
    fn takers(&self, loads: &[f64], weight: f64, even: f64) -> Vec<Taker> {
        let taker = |(seat, &load)| Taker { seat, speed: self.tiler.crew.speed(seat), load };
        let mut takers: Vec<Taker> = loads.iter().enumerate().map(taker).collect();
        takers.sort_by(|a, b| (a.load / a.speed).total_cmp(&(b.load / b.speed)));
        let (mut left, full) = (weight, even + self.tiler.tolerance() / 2.0);
        let needed = takers.iter().take_while(|taker| {
            let needed = left > 0.0 || taker.load < LEAST_LEVEL * even * taker.speed;
            left -= room(&[**taker], full);
            needed
        });
        takers.truncate(needed.count().max(1));
        takers
    }
}

/// Hands single pieces from the fullest node to the emptiest. This feeds a node that has just
/// joined or recovered, and evens out pieces that could not be split.
fn level_off(tiler: &Tiler<'_>, pieces: &mut [Piece]) {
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
    let mut fed = vec![false; crew.len()];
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
            work / even < level(giver) - 0.01 && (state <= 1.1 || size(&pieces[index])[1] < 0.02)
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
            None => open.retain(|&seat| seat != if crowded { giver } else { taker }),
        }
    }
}
