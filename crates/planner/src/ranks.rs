//! Who stands behind each block's runner.
//!
//! The second in rank flushes the block's copy in every iteration and runs it if the runner is
//! late. So copies are placed to even out two things: the bytes that each node flushes, and the
//! arithmetic that each partner of a node would inherit from it.

use crate::Assignment;
use crate::copy::{Copy, MOST_FLUSHED, states_run};
use crate::crew::Crew;
use crate::packing::pack;
use crate::partners::partners;
use crate::tiling::{Piece, Tiler};

const RANKS: usize = 4;
/// How much even flushing, which counts always, outweighs an even takeover, which seldom does.
const FLUSH_WEIGHT: f64 = 3.0;
/// What a copy must gain by leaving the node that has it, for each share of state that it moves.
const INERTIA: f64 = 0.5;
const MOST_ROUNDS: usize = 8;

/// Ranks nodes for each block of `pieces`, which are seated and in key order.
pub fn rank(tiler: &Tiler<'_>, pieces: &[Piece]) -> Vec<Assignment> {
    let crew = tiler.crew;
    let groups: Vec<&[Piece]> = pieces.chunk_by(|one, next| one.block == next.block).collect();
    let mut copies: Vec<Copy> = groups.iter().map(|group| Copy::of(tiler, &group[0])).collect();
    pack(crew, &mut copies);
    let partners = &partners(crew, &copies);
    Holdings::new(crew, partners, &copies).place(&mut copies);

    let mut standing_by = vec![0.0; crew.len()];
    let assign = |(group, copy): (&[Piece], Copy)| {
        let mut seats: Vec<usize> = std::iter::once(copy.runner).chain(copy.holder).collect();
        while seats.len() < RANKS.min(crew.machines()) {
            let next = reserve(crew, partners, &seats, &copy.before, &standing_by);
            if seats.len() == 2 {
                standing_by[next] += copy.state;
            }
            seats.push(next);
        }
        let shards = group.iter().filter(|piece| piece.shards > 1).filter_map(|piece| piece.seat);
        Assignment {
            block: group[0].block,
            nodes: seats.into_iter().map(|seat| crew.node(seat)).collect(),
            shards: shards.map(|seat| crew.node(seat)).collect(),
        }
    };
    groups.into_iter().zip(copies).map(assign).collect()
}

/// The next in rank after `seats`: a partner of the runner, or failing that of those after it,
/// and one that had a rank `before`, or else has the least to stand by for.
fn reserve(
    crew: &Crew,
    partners: &[Vec<usize>],
    seats: &[usize],
    before: &[usize],
    standing_by: &[f64],
) -> usize {
    let free = |other: &usize| seats.iter().all(|&seat| crew.apart(seat, *other));
    let burden = |other: usize| {
        let rank = before.iter().position(|&seat| seat == other).unwrap_or(RANKS);
        (rank, (standing_by[other] + 0.25) / crew.speed(other))
    };
    let lighter = |&a: &usize, &b: &usize| {
        let (a, b) = (burden(a), burden(b));
        a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))
    };
    seats
        .iter()
        .find_map(|&seat| partners[seat].iter().copied().filter(free).min_by(lighter))
        .or_else(|| (seats[0]..crew.len()).chain(0..seats[0]).find(free))
        .expect("there are more machines than ranks so far")
}

struct Holdings<'a> {
    crew: &'a Crew,
    partners: &'a [Vec<usize>],
    /// For each seat, the state that it runs and the copies that it holds.
    flushed: Vec<f64>,
    /// For each seat, the work that each of its partners would inherit.
    inherited: Vec<Vec<f64>>,
}

impl<'a> Holdings<'a> {
    fn new(crew: &'a Crew, partners: &'a [Vec<usize>], copies: &[Copy]) -> Holdings<'a> {
        let flushed = states_run(copies, crew.len());
        let inherited = partners.iter().map(|own| vec![0.0; own.len()]).collect();
        Holdings { crew, partners, flushed, inherited }
    }

    /// Starts from where the copies are. Then each in turn, largest first, goes where it adds
    /// least to a sum of squared loads, until none wants to move.
    fn place(&mut self, copies: &mut [Copy]) {
        for copy in copies.iter_mut() {
            let is_partner = |seat: &usize| self.partners[copy.runner].contains(seat);
            let keeper = copy.keepers().find(is_partner);
            copy.holder = copy.holder.or(keeper);
            self.count(copy, 1.0);
        }
        let mut order: Vec<&mut Copy> = copies.iter_mut().collect();
        let size = |copy: &Copy| FLUSH_WEIGHT * copy.state + copy.work;
        order.sort_by(|a, b| size(b).total_cmp(&size(a)));
        for _ in 0..MOST_ROUNDS {
            let mut moved = false;
            for copy in &mut order {
                self.count(copy, -1.0);
                let partners = self.partners[copy.runner].iter().enumerate();
                let strains = partners.map(|(partner, &seat)| (seat, self.strain(copy, partner)));
                let best = strains.min_by(|a, b| a.1.total_cmp(&b.1)).map(|(seat, _)| seat);
                moved |= std::mem::replace(&mut copy.holder, best) != best;
                self.count(copy, 1.0);
            }
            if !moved {
                break;
            }
        }
    }

    fn count(&mut self, copy: &Copy, sign: f64) {
        let partners = &self.partners[copy.runner];
        if let Some(partner) = partners.iter().position(|&seat| Some(seat) == copy.holder) {
            self.flushed[partners[partner]] += sign * copy.state;
            self.inherited[copy.runner][partner] += sign * copy.work;
        }
    }

    fn strain(&self, copy: &Copy, partner: usize) -> f64 {
        let holder = self.partners[copy.runner][partner];
        let rise = |load: f64, by: f64| by * (2.0 * load + by) / self.crew.speed(holder);
        let moves = !copy.keepers().any(|seat| seat == holder);
        // One block can be a slow node's whole share, which the squares alone would let pass.
        let excess = |load: f64| (load / self.crew.speed(holder) - MOST_FLUSHED).max(0.0);
        let overflow = excess(self.flushed[holder] + copy.state) - excess(self.flushed[holder]);
        FLUSH_WEIGHT * (rise(self.flushed[holder], copy.state) + overflow)
            + rise(self.inherited[copy.runner][partner], copy.work)
            + if moves { INERTIA * copy.state + 0.1 * copy.work } else { 0.0 }
    }
}
