//! Two rooms, of which one has most of the votes, or a witness has the vote between them.

use stratus_consensus::Status;

use crate::checker;
use crate::trio::make_leader;
use crate::world::World;

fn labelled(seed: u64, labels: &'static str) -> World {
    let mut world = World::new(seed, 5);
    world.labels = labels;
    world.cut_all_power();
    world.start_all();
    world.settle();
    world.run_for(3000);
    world
}

/// Whether the leader commits while the last two voters have been cut off for under a second.
fn commits_at_once_without_two(mut world: World) -> bool {
    make_leader(&mut world, 0);
    world.run_for(3000);
    world.isolate(&[3, 4]);
    world.run_for(400);
    let before = checker::applied();
    world.run_for(600);
    let has_committed = checker::applied() > before;
    world.commit();
    has_committed
}

#[test]
fn the_room_with_most_votes_commits_alone_only_once_the_other_is_silent() {
    for seed in 0..4 {
        assert!(!commits_at_once_without_two(labelled(seed, "aaabb")));
    }
}

#[test]
fn nothing_is_held_back_for_one_label_or_for_three() {
    for labels in ["aaaaa", "aawbb"] {
        assert!(commits_at_once_without_two(labelled(0, labels)), "{labels}");
    }
}

#[test]
fn a_new_leader_waits_for_the_other_room_too() {
    for seed in 0..4 {
        let mut world = labelled(seed, "aaabb");
        make_leader(&mut world, 3);
        world.proposing = false;
        world.run_for(3000);
        [3, 4].into_iter().for_each(|node| world.cut_power(node));
        let has_won = |it: &World| (0..3).any(|node| it.status(node) == Some(Status::Leading));
        world.until("an election", has_won);
        world.run_for(1000);
        assert_eq!(world.leader(), None);
        world.proposing = true;
        world.commit();
    }
}

#[test]
fn a_witness_leads_only_if_it_has_the_longest_log() {
    for seed in 0..6 {
        let mut world = labelled(seed, "wbbaa");
        make_leader(&mut world, 3);
        world.run_for(3000);
        let lags = seed % 2 == 1;
        match lags {
            true => world.cut_one_way(&[3], &[1, 2]),
            false => world.proposing = false,
        }
        world.run_for(300);
        [3, 4].into_iter().for_each(|node| world.cut_power(node));
        world.proposing = true;
        world.until("a leader", |it| it.leader().is_some());
        assert_eq!(world.leader() == Some(0), lags);
        world.commit();
    }
}
