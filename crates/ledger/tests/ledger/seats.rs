//! Which machines get the seats, where racks are guessed by name.

use itertools::Itertools;
use stratus_ledger::{Command, Decision, Ledger, NodeHealth};
use stratus_planner::NodeId;

use crate::cluster::Cluster;

/// The sorted seats of twelve machines, of which no four neighbours may all vote.
fn seats_of_twelve(ranked: &[u32], down: &[u32], draining: &[u32]) -> Vec<u32> {
    let mut cluster = Cluster::of(12);
    for &node in down {
        cluster.apply_decision(Decision::Health(NodeId(node), NodeHealth::Down));
    }
    draining.iter().for_each(|&node| _ = cluster.command(Command::Drain(NodeId(node))).unwrap());
    seats(cluster.ledger(), ranked).into_iter().sorted().collect()
}

fn seats(ledger: &Ledger, ranked: &[u32]) -> Vec<u32> {
    let ranked = Vec::from_iter(ranked.iter().map(|&node| ledger.member(NodeId(node))));
    ledger.fill_seats(&ranked, ledger.votes_per_rack()).iter().map(|it| it.0).collect()
}

#[test]
fn a_lost_voter_gives_up_its_seat_if_seven_that_run_fit_in_another_way() {
    // The leader's list has a machine once for each node, and a voter that is down more than once.
    let ranked = [10, 0, 5, 7, 8, 11, 6, 8, 9, 2, 2];
    assert_eq!(seats_of_twelve(&ranked, &[1, 2, 3, 4], &[]), [0, 5, 6, 7, 9, 10, 11]);
    let ranked = [7, 0, 5, 8, 10, 11, 6, 5, 9, 4, 4, 4];
    assert_eq!(seats_of_twelve(&ranked, &[1, 2, 3, 4], &[]), [0, 5, 6, 7, 9, 10, 11]);
}

#[test]
fn a_leader_that_would_cost_two_seats_gives_up_its_own() {
    let ranked = [8, 1, 6, 7, 9, 10, 11, 5];
    assert_eq!(seats_of_twelve(&ranked, &[0, 2, 3, 4], &[5]), [1, 5, 6, 7, 9, 10, 11]);
}

#[test]
fn a_machine_that_runs_keeps_its_seat_although_two_that_are_down_would_fit_in_its_place() {
    let ranked = [2, 3, 4, 8, 9, 10, 1, 5];
    assert_eq!(seats_of_twelve(&ranked, &[0, 1, 5, 6, 7, 11], &[]), [2, 3, 4, 8, 9, 10]);
}

#[test]
fn no_other_set_has_more_machines_that_stay_or_as_many_and_more_seats() {
    for (machines, step) in [(9, 5), (12, 23), (15, 401)] {
        for pattern in (0..1u32 << machines).step_by(step) {
            let stays = |node: &u32| pattern >> node & 1 == 1;
            let (mut ranked, leaving): (Vec<_>, Vec<_>) = (0..machines).partition(stays);
            let mut cluster = Cluster::of(machines as u16);
            for &node in &leaving {
                cluster.apply_decision(Decision::Health(NodeId(node), NodeHealth::Down));
            }
            ranked.sort_by_key(|node| (7 * node + pattern) % machines);
            ranked.extend(leaving.iter().filter(|&node| (node + pattern) % 3 > 0));

            let may_vote = |set: &Vec<u32>| {
                let third = |first: u32| {
                    set.iter().filter(move |it| (first..first + machines / 3).contains(*it))
                };
                set.iter().all(|&first| third(first).count() <= (set.len() / 2).max(2))
            };
            let merit = |set: Vec<u32>| (set.iter().copied().filter(stays).count(), set.len());
            let sets = (0..=7).flat_map(|size| ranked.iter().copied().combinations(size));
            let chosen = seats(cluster.ledger(), &ranked);
            assert!(may_vote(&chosen) && chosen.iter().all_unique(), "{chosen:?} of {ranked:?}");
            assert_eq!(Some(merit(chosen)), sets.filter(may_vote).map(merit).max(), "{ranked:?}");
        }
    }
}
