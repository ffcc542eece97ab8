//! Which nodes hold each other's copies.
//!
//! Two lost disks share a block only if they are partners, so each node has few. Partnership is
//! mutual, which halves the number of such pairs.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use crate::copy::{Copy, MOST_FLUSHED, states_run};
use crate::crew::Crew;

const PARTNERS: usize = 4;
/// With more state than these, copies would not fit on just any partners.
const BULKY_NODE: f64 = 1.25;
const BULKY_BLOCK: f64 = 0.31;
/// How far down the ranking to look for a node that has room whatever the smaller copies do.
const CANDIDATES: usize = 64;

/// For each seat, its partners' seats, which are on other machines than its own. Also finds holders
/// for the bulky copies.
pub fn partners(crew: &Crew, copies: &mut [Copy]) -> Vec<Vec<usize>> {
    let mut graph = Graph { crew, partners: vec![Vec::new(); crew.len()] };
    graph.pack(copies);
    graph.inherit(copies);
    for wanted in 1..=PARTNERS {
        for seat in 0..crew.len() {
            while graph.lacks(seat, wanted) {
                let Some(other) = graph.least_taken(seat) else { break };
                graph.join(seat, other);
            }
        }
    }
    graph.partners
}

struct Graph<'a> {
    crew: &'a Crew,
    partners: Vec<Vec<usize>>,
}

impl Graph<'_> {
    /// Places bulky copies, largest first. Each stays where it is if it still fits, or else
    /// goes to a partner with room, or else to the node with the most.
    fn pack(&mut self, copies: &mut [Copy]) {
        let (crew, run) = (self.crew, states_run(copies, self.crew.len()));
        let is_bulky = |copy: &&mut Copy| {
            copy.state > BULKY_BLOCK || run[copy.runner] > BULKY_NODE * crew.speed(copy.runner)
        };
        let mut copies: Vec<&mut Copy> = copies.iter_mut().filter(is_bulky).collect();
        copies.sort_by(|a, b| b.state.total_cmp(&a.state));
        let mut room: Vec<f64> =
            (0..crew.len()).map(|seat| MOST_FLUSHED * crew.speed(seat) - run[seat]).collect();
        // The room that would be left if the smaller copies all stayed.
        let mut spare = Ranking::new(&room);
        for copy in &copies {
            copy.settled_with().into_iter().for_each(|seat| spare.add(seat, -copy.state));
        }
        for copy in copies {
            copy.settled_with().into_iter().for_each(|seat| spare.add(seat, copy.state));
            let apart = |&seat: &usize| crew.apart(copy.runner, seat);
            let fits = |seat: &usize| apart(seat) && room[*seat] >= copy.state;
            let partner = (self.partners[copy.runner].iter().copied())
                .filter(|&seat| {
                    spare.of(seat) >= copy.state && !self.lacks(copy.runner, PARTNERS - 1)
                })
                .max_by(|&a, &b| spare.of(a).total_cmp(&spare.of(b)));
            let holder = (copy.settled_with().filter(fits).or(partner))
                .or_else(|| spare.descending().take(CANDIDATES).find(fits))
                .or_else(|| spare.descending().find(apart));
            let Some(holder) = holder else { continue };
            room[holder] -= copy.state;
            spare.add(holder, -copy.state);
            self.hold(copy, holder);
        }
    }

    fn hold(&mut self, copy: &mut Copy, holder: usize) {
        copy.holder = Some(holder);
        if self.may_join(copy.runner, holder) {
            self.join(copy.runner, holder);
        }
    }

    fn inherit(&mut self, copies: &[Copy]) {
        for rank in 1..=2 {
            for copy in copies.iter().filter(|copy| copy.before.first() == Some(&copy.runner)) {
                let Some(&other) = copy.before.get(rank) else { continue };
                let lacking = [copy.runner, other].map(|seat| self.lacks(seat, PARTNERS));
                let stays = rank == 1 && copy.holder.is_none();
                let needed = if stays { lacking != [false; 2] } else { lacking == [true; 2] };
                if needed && self.may_join(copy.runner, other) {
                    self.join(copy.runner, other);
                }
            }
        }
    }

    /// A partner that is much slower counts for less, as it can take over less.
    fn lacks(&self, seat: usize, wanted: usize) -> bool {
        let worth = |&other: &usize| (self.crew.speed(other) / self.crew.speed(seat)).min(1.0);
        let own = &self.partners[seat];
        own.len() < 2 * wanted && own.iter().map(worth).sum::<f64>() < wanted as f64 - 0.75
    }

    fn may_join(&self, one: usize, other: usize) -> bool {
        self.crew.apart(one, other) && !self.partners[one].contains(&other)
    }

    fn join(&mut self, one: usize, other: usize) {
        self.partners[one].push(other);
        self.partners[other].push(one);
    }

    /// The node with the fewest partners for its speed. Ties are scattered, so that the nodes
    /// under one storm are not all each other's partners.
    fn least_taken(&self, seat: usize) -> Option<usize> {
        let count = self.crew.len();
        let start = scatter(seat * PARTNERS + self.partners[seat].len()) % count;
        let mut best = (f64::INFINITY, None);
        for other in (start..count).chain(0..start) {
            let taken = (self.partners[other].len() + 1) as f64 / self.crew.speed(other);
            if taken < best.0 && self.may_join(seat, other) {
                best = (taken, Some(other));
            }
        }
        best.1
    }
}

/// An amount for each seat, kept in order.
struct Ranking {
    amounts: Vec<f64>,
    order: BTreeSet<(Reverse<i64>, usize, usize)>,
}

impl Ranking {
    fn new(amounts: &[f64]) -> Ranking {
        let order = amounts.iter().enumerate().map(|(seat, &amount)| Self::entry(seat, amount));
        Ranking { amounts: amounts.to_vec(), order: order.collect() }
    }

    fn entry(seat: usize, amount: f64) -> (Reverse<i64>, usize, usize) {
        (Reverse((amount * 1e6) as i64), scatter(seat), seat)
    }

    fn of(&self, seat: usize) -> f64 {
        self.amounts[seat]
    }

    fn add(&mut self, seat: usize, more: f64) {
        self.order.remove(&Self::entry(seat, self.amounts[seat]));
        self.amounts[seat] += more;
        self.order.insert(Self::entry(seat, self.amounts[seat]));
    }

    fn descending(&self) -> impl Iterator<Item = usize> {
        self.order.iter().map(|&(.., seat)| seat)
    }
}

fn scatter(number: usize) -> usize {
    (number as u32).wrapping_mul(0x9e37_79b9) as usize
}
