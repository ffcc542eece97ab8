//! Bin packing for replicas that are too large to be spread over arbitrary partners.
//!
//! With small shares, a node of the cold layer runs two shares of state in a few blocks. Their
//! holders are chosen by bin packing, and thereby become that node's partners.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use crate::replica::{MAX_FLUSHED, Replica, states_run};
use crate::workers::{Workers, scatter};

/// A replica is bulky if its runner, or its block, has more than this many shares of state.
const BULKY_NODE: f64 = 1.25;
const BULKY_BLOCK: f64 = 0.31;
/// A runner's replicas go to at least this many holders, so that a takeover divides its work.
const MIN_HOLDERS: usize = 3;
/// How many nodes are searched for one that has capacity even if no smaller replica moves.
const CANDIDATES: usize = 64;

/// Gives each bulky replica a holder, largest first. It prefers the present holder, then another
/// holder of the same runner's replicas, and then the node with the most free capacity.
pub fn pack(workers: &Workers, copies: &mut [Replica]) {
    let run = states_run(copies, workers.len());
    let is_bulky = |copy: &&mut Replica| {
        copy.state > BULKY_BLOCK || run[copy.runner] > BULKY_NODE * workers.speed(copy.runner)
    };
    let mut copies: Vec<&mut Replica> = copies.iter_mut().filter(is_bulky).collect();
    copies.sort_by(|a, b| b.state.total_cmp(&a.state));
    let mut room: Vec<f64> = (0..workers.len())
        .map(|worker_index| MAX_FLUSHED * workers.speed(worker_index) - run[worker_index])
        .collect();
    // The capacity that would be left if no smaller replica moved.
    let mut spare = Ranking::new(&room);
    for copy in &copies {
        copy.settled_with()
            .into_iter()
            .for_each(|worker_index| spare.add(worker_index, -copy.state));
    }
    let mut holders = vec![BTreeSet::new(); workers.len()];
    for copy in copies {
        copy.settled_with()
            .into_iter()
            .for_each(|worker_index| spare.add(worker_index, copy.state));
        let apart = |&worker_index: &usize| workers.apart(copy.runner, worker_index);
        let fits = |worker_index: &usize| apart(worker_index) && room[*worker_index] >= copy.state;
        let known = &holders[copy.runner];
        let roomy =
            known.iter().copied().filter(|&worker_index| spare.of(worker_index) >= copy.state);
        let roomiest = roomy.max_by(|&a, &b| spare.of(a).total_cmp(&spare.of(b)));
        let Some(holder) = (copy.settled_with().filter(fits))
            .or(roomiest.filter(|_| known.len() >= MIN_HOLDERS))
            .or_else(|| spare.descending().take(CANDIDATES).find(fits))
            .or_else(|| spare.descending().find(apart))
        else {
            continue;
        };
        room[holder] -= copy.state;
        spare.add(holder, -copy.state);
        holders[copy.runner].insert(holder);
        copy.holder = Some(holder);
    }
}

/// An amount for each worker, kept sorted.
struct Ranking {
    amounts: Vec<f64>,
    order: BTreeSet<(Reverse<i64>, usize, usize)>,
}

impl Ranking {
    fn new(amounts: &[f64]) -> Ranking {
        let order = amounts
            .iter()
            .enumerate()
            .map(|(worker_index, &amount)| Self::entry(worker_index, amount));
        Ranking { amounts: amounts.to_vec(), order: order.collect() }
    }

    fn entry(worker_index: usize, amount: f64) -> (Reverse<i64>, usize, usize) {
        (Reverse((amount * 1e6) as i64), scatter(worker_index), worker_index)
    }

    fn of(&self, worker_index: usize) -> f64 {
        self.amounts[worker_index]
    }

    fn add(&mut self, worker_index: usize, more: f64) {
        self.order.remove(&Self::entry(worker_index, self.amounts[worker_index]));
        self.amounts[worker_index] += more;
        self.order.insert(Self::entry(worker_index, self.amounts[worker_index]));
    }

    fn descending(&self) -> impl Iterator<Item = usize> {
        self.order.iter().map(|&(.., worker_index)| worker_index)
    }
}
