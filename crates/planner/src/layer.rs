//! Shares out the calm pieces, or the hot ones. A node keeps what it has unless that is too much.

use crate::heirs::keep_in_place;
use crate::pour::{Pour, Taker, room};
use crate::tiling::{Piece, Tiler};

/// A node with less of its share than this is given pieces even if no other node has too many.
pub const LEAST_LEVEL: f64 = 0.75;
/// Less than this is not worth a second territory and its neighbours.
const SCRAP_LEVEL: f64 = 0.3;
/// The most state, as a part of all, that one plan moves only to keep neighbours together.
const MOST_TIDYING: f64 = 0.015;
/// If more of a layer than this must move, small shares are cut afresh.
const MOST_MENDED: f64 = 0.2;

/// `base`, and the weight of each seat's pieces.
pub fn loads(pieces: &[Piece], weight: impl Fn(&Piece) -> f64, base: &[f64]) -> Vec<f64> {
    let mut loads = base.to_vec();
    for piece in pieces {
        piece.seat.into_iter().for_each(|seat| loads[seat] += weight(piece));
    }
    loads
}

/// What is to be balanced, and among whom. A node's level is its weight over its speed.
pub struct Layer<'a, W> {
    tiler: &'a Tiler<'a>,
    weight: W,
    /// What each seat carries already.
    base: &'a [f64],
    /// The level that nodes are filled to.
    even: f64,
    /// If the layer is for only some of the nodes: each seat's work in the other layer.
    elsewhere: Option<Vec<f64>>,
}

impl<'a, W: Fn(&Piece) -> f64> Layer<'a, W> {
    /// A layer that brings every node to the same level.
    pub fn new(tiler: &'a Tiler<'a>, weight: W, pieces: &[Piece], base: &'a [f64]) -> Self {
        let total = base.iter().copied().chain(pieces.iter().map(&weight)).sum::<f64>();
        Layer { tiler, weight, base, even: total / base.len() as f64, elsewhere: None }
    }

    /// Where shares are small, gives whole shares to some nodes and nothing to the others.
    pub fn on_few(self, elsewhere: &[f64]) -> Self {
        let rise = self.tiler.grain.smallness * (1.0 - self.even).max(0.0);
        let elsewhere = (rise > self.tiler.tolerance()).then(|| elsewhere.to_vec());
        Layer { even: self.even + rise, elsewhere, ..self }
    }

    /// Seats `pieces`, which are in key order and stay so.
    pub fn share(&self, pieces: Vec<Piece>) -> Vec<Piece> {
        let (even, tolerance, homes) = (self.even, self.tiler.tolerance(), self.homes(&pieces));
        // The gap between the level that sheds and the level that fills keeps plans still.
        let mut pieces = self.shed(pieces, even + 1.5 * tolerance, even + tolerance / 2.0);
        let is_afresh = self.is_past_mending(&pieces);
        if is_afresh {
            pieces.iter_mut().for_each(|piece| piece.seat = None);
        }
        self.free_scraps(&mut pieces);
        self.free_strays(&mut pieces);
        let mut loads = self.loads(&pieces);
        self.adopt(&mut pieces, &mut loads, even + tolerance);

        let (mut seated, pool): (Vec<_>, Vec<_>) =
            pieces.into_iter().partition(|p| p.seat.is_some());
        let pool = self.tiler.merge(pool);
        let mut takers = self.takers(&loads, pool.iter().map(&self.weight).sum());
        takers.sort_by_key(|taker| (homes[taker.seat], taker.seat));
        let pour = Pour { tiler: self.tiler, weight: &self.weight, limit: even + tolerance };
        pour.run(pool, &takers, &mut seated);
        seated.sort_by_key(Piece::place);
        if is_afresh {
            keep_in_place(self.tiler, &mut seated, self.base);
        }
        seated
    }

    fn loads(&self, pieces: &[Piece]) -> Vec<f64> {
        loads(pieces, &self.weight, self.base)
    }

    /// Mending scatters what it moves, and with small shares the neighbours that this adds cost
    /// more in every iteration than moving all of the layer does once.
    fn is_past_mending(&self, pieces: &[Piece]) -> bool {
        let (crew, loads) = (self.tiler.crew, self.loads(pieces));
        let total: f64 = pieces.iter().map(&self.weight).sum();
        let free: f64 = pieces.iter().filter(|p| p.seat.is_none()).map(&self.weight).sum();
        let is_thin = |&seat: &usize| loads[seat] < LEAST_LEVEL * self.even * crew.speed(seat);
        let thin = (0..crew.len()).filter(is_thin).map(|seat| loads[seat] - self.base[seat]);
        // Of what lies thinly, about half would have to move to fill up the rest.
        self.tiler.grain.smallness * free.max(thin.sum::<f64>() / 2.0) > MOST_MENDED * total
    }

    /// Frees the little of this layer that lies with the other layer's nodes.
    fn free_scraps(&self, pieces: &mut [Piece]) {
        let (crew, loads) = (self.tiler.crew, self.loads(pieces));
        let least = self.elsewhere.as_ref().map_or(0.0, |_| SCRAP_LEVEL * self.even);
        for piece in pieces {
            piece.seat.take_if(|&mut seat| loads[seat] < least * crew.speed(seat));
        }
    }

    /// For each seat, the key at which its heaviest stretch starts.
    fn homes(&self, pieces: &[Piece]) -> Vec<u64> {
        let mut homes = vec![(0.0, u64::MAX); self.tiler.crew.len()];
        for stretch in pieces.chunk_by(|one, next| one.seat == next.seat) {
            let weight: f64 = stretch.iter().map(&self.weight).sum();
            if let Some(seat) = stretch[0].seat.filter(|&seat| weight > homes[seat].0) {
                homes[seat] = (weight, stretch[0].place().0);
            }
        }
        homes.into_iter().map(|(_, key)| key).collect()
    }

    /// Brings each node that is above `limit` down to `target`, outlying pieces first.
    fn shed(&self, pieces: Vec<Piece>, limit: f64, target: f64) -> Vec<Piece> {
        let (crew, loads, homes) = (self.tiler.crew, self.loads(&pieces), self.homes(&pieces));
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
    /// neighbours. Frees the smallest, but only up to half the weight that must move anyway.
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
        budget = (budget / 2.0).min(MOST_TIDYING * homes.len() as f64);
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
    fn takers(&self, loads: &[f64], weight: f64) -> Vec<Taker> {
        let taker = |(seat, &load)| Taker { seat, speed: self.tiler.crew.speed(seat), load };
        let mut takers: Vec<Taker> = loads.iter().enumerate().map(taker).collect();
        let least = LEAST_LEVEL * self.even;
        // A node that has no part in a layer for few comes after those whose part is thin.
        let turn = |taker: &Taker| match self.elsewhere.as_ref().filter(|_| taker.load == 0.0) {
            Some(elsewhere) => (least, elsewhere[taker.seat] / taker.speed),
            None => (taker.load / taker.speed, 0.0),
        };
        takers.sort_by(|a, b| turn(a).partial_cmp(&turn(b)).expect("loads are finite"));
        let (mut left, full) = (weight, self.even + self.tiler.tolerance() / 2.0);
        let needed = takers.iter().take_while(|taker| {
            let is_hungry = self.elsewhere.is_none() && taker.load < least * taker.speed;
            let needed = left > 0.0 || is_hungry;
            left -= room(&[**taker], full);
            needed
        });
        takers.truncate(needed.count().max(1));
        takers
    }
}
