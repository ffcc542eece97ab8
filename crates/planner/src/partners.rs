//! Which nodes hold each other's copies.
//!
//! Two lost disks share a block only if they are partners, so each node has few. Partnership is
//! mutual, which halves the number of such pairs.

use crate::Plan;
use crate::crew::Crew;

const PARTNERS: usize = 4;

/// For each seat, its partners' seats, which are on other machines than its own.
pub fn partners(crew: &Crew, previous: Option<&Plan>) -> Vec<Vec<usize>> {
    let mut graph = Graph { crew, partners: vec![Vec::new(); crew.len()] };
    if let Some(plan) = previous {
        graph.inherit(plan);
    }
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
    fn inherit(&mut self, plan: &Plan) {
        for rank in 1..=2 {
            for assignment in &plan.assignments {
                let seat = |rank: usize| self.crew.seat(*assignment.nodes.get(rank)?);
                let Some((one, other)) = seat(0).zip(seat(rank)) else { continue };
                let lacking = [one, other].map(|seat| self.lacks(seat, PARTNERS));
                let needed = if rank == 1 { lacking != [false; 2] } else { lacking == [true; 2] };
                if needed && self.may_join(one, other) {
                    self.join(one, other);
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
        let start = (seat * PARTNERS + self.partners[seat].len()).wrapping_mul(0x9e37_79b9) % count;
        let mut best = (f64::INFINITY, None);
        for other in (start..count).chain(0..start) {
            let taken = (self.partners[other].len() + 1) as f64;
            if taken < best.0 * self.crew.speed(other) && self.may_join(seat, other) {
                best = (taken / self.crew.speed(other), Some(other));
            }
        }
        best.1
    }
}
