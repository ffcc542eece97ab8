//! Chooses the third and fourth node of each block, which get its records if a holder is lost.
//!
//! A new holder begins a chain, so its first records are many times the usual size. Where links are
//! fast, reserves are partners, which need no new connection. Where links are so slow that blocks have
//! twins, each node's blocks have their reserves all over the cluster, so that many links share a takeover.

use std::collections::BTreeMap;

use crate::replica::Replica;
use crate::workers::{Workers, scatter};

const RANKS: usize = 4;
/// A reserve that may share a rack with a holder, judging by its name, counts as having this many more
/// shares to receive. Often only one machine is far from both holders, and it must not get everything.
const NEAR_SHARES: f64 = 0.02;

pub struct Reserves<'a> {
    workers: &'a Workers,
    copysets: &'a [Vec<usize>],
    /// The state for which each worker is third in rank.
    standing_by: Vec<f64>,
    /// With twins: for each worker, the state that each other would send or receive if it were lost.
    traffic: Option<Vec<BTreeMap<usize, f64>>>,
}

impl<'a> Reserves<'a> {
    pub fn new(
        workers: &'a Workers,
        copysets: &'a [Vec<usize>],
        copies: &[Replica],
        has_twins: bool,
    ) -> Reserves<'a> {
        let traffic = has_twins.then(|| vec![BTreeMap::new(); workers.len()]);
        let standing_by = vec![0.0; workers.len()];
        let mut reserves = Reserves { workers, copysets, standing_by, traffic };
        // A link sends and receives at once, but both take its node's processor.
        for copy in copies {
            if let Some(holder) = copy.holder {
                reserves.add_traffic(copy.runner, holder, copy.state / 4.0);
                reserves.add_traffic(holder, copy.runner, copy.state / 4.0);
            }
        }
        reserves
    }

    /// The workers of `copy` in rank order. `before` are those of the previous plan.
    pub fn rank(&mut self, copy: &Replica, before: &[usize]) -> Vec<usize> {
        let mut ranked: Vec<usize> = std::iter::once(copy.runner).chain(copy.holder).collect();
        while ranked.len() < RANKS.min(self.workers.machines()) {
            let next = self.next(&ranked, before);
            if ranked.len() == 2 {
                self.standing_by[next] += copy.state;
                ranked.iter().for_each(|&lost| self.add_traffic(lost, next, copy.state));
            }
            ranked.push(next);
        }
        ranked
    }

    fn add_traffic(&mut self, lost: usize, other: usize, state: f64) {
        if let Some(traffic) = &mut self.traffic {
            *traffic[lost].entry(other).or_default() += state;
        }
    }

    /// The next worker after `ranked`. The third is in a third rack if there is one, so that a takeover
    /// leaves the copies in two. Two racks take turns.
    fn next(&self, ranked: &[usize], before: &[usize]) -> usize {
        let workers = self.workers;
        let free = |other: &usize| ranked.iter().all(|&it| !workers.share_machine(it, *other));
        let last_two = || ranked.iter().rev().take(2).map(|&it| workers.location(it));
        let is_in_new_rack = |other| last_two().all(|it| !it.shares_rack(workers.location(other)));
        let is_in_other_room = |other| !workers.shares_rack(other, &ranked[ranked.len() - 1..]);
        let near = |other| last_two().filter(|it| !it.is_apart(workers.location(other))).count();
        let old_rank = |other| before.iter().position(|&it| it == other).unwrap_or(RANKS);
        let from = |start: usize| (start..workers.len()).chain(0..start);
        let best = |suits: &dyn Fn(&usize) -> bool| match (&self.traffic, ranked) {
            (Some(traffic), &[runner, holder]) => {
                let of = |lost: usize, other| traffic[lost].get(&other).copied().unwrap_or(0.0);
                let shares = |it| of(runner, it) + of(holder, it) + NEAR_SHARES * near(it) as f64;
                let all = from(scatter(runner + scatter(holder)) % workers.len()).filter(suits);
                // In a large cluster most workers have no traffic, and nothing beats that.
                let mut by_old_rank = before.iter().copied().filter(suits).chain(all.clone());
                let idle = by_old_rank.find(|&it| shares(it) == 0.0);
                idle.or_else(|| least(all, |it| (shares(it), old_rank(it))))
            }
            _ => {
                let load = |it: usize| (self.standing_by[it] + 0.25) / workers.speed(it);
                let partner = |&of: &usize| {
                    let partners = self.copysets[of].iter().copied().filter(suits);
                    least(partners, |it| (near(it), old_rank(it), load(it)))
                };
                ranked.iter().find_map(partner).or_else(|| from(ranked[0]).find(suits))
            }
        };
        best(&|other| free(other) && is_in_new_rack(*other))
            .or_else(|| best(&|other| free(other) && is_in_other_room(*other)))
            .or_else(|| best(&free))
            .expect("there are more machines than ranks so far")
    }
}

fn least<Burden: PartialOrd>(
    worker_indices: impl Iterator<Item = usize>,
    burden: impl Fn(usize) -> Burden,
) -> Option<usize> {
    let burdens = worker_indices.map(|it| (burden(it), it));
    burdens.min_by(|a, b| a.0.partial_cmp(&b.0).expect("burdens are finite")).map(|(_, it)| it)
}
