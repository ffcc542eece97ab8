//! Which nodes hold each other's copies.
//!
//! Two lost disks share a block only if they are partners, so each node has few. Partnership is
//! mutual, which halves the number of such pairs.

use crate::copy::Copy;
use crate::crew::{Crew, scatter};

const PARTNERS: usize = 4;

/// For each seat, its partners' seats, which are on other machines than its own. They include the
/// holders that `copies` have already.
pub fn partners(crew: &Crew, copies: &[Copy]) -> Vec<Vec<usize>> {
    let mut graph = Graph { crew, partners: vec![Vec::new(); crew.len()] };
    for copy in copies {
        if let Some(holder) = copy.holder.filter(|&holder| graph.may_join(copy.runner, holder)) {
            graph.join(copy.runner, holder);
        }
    }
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
