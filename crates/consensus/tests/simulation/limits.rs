//! The waits that the fault model of `docs/consensus.md` forces.

use stratus_consensus::Status;

use crate::disk::Image;
use crate::frontier::SAVED_MS;
use crate::world::{DEMOTION_MS, NODES, WATCH_MS, World};

/// The ways in which a node can come back without its log.
const LOSSES: [fn(&mut World, usize); 4] = [
    |world, node| world.swap_disk(node, None),
    |world, node| world.delete_log(node),
    |world, node| {
        world.move_node(node);
        world.delete_log(node);
    },
    |world, node| {
        world.swap_addresses(0, 1);
        world.swap_disk(node, None);
    },
];

#[test]
fn a_restart_waits_for_a_voter_that_has_only_just_fallen_silent() {
    for voters in [3, 5, 7] {
        let (mut world, silent) = (World::new(0, voters), voters / 2);
        (0..silent).for_each(|node| world.cut_power(node));
        world.run_for(if voters == 3 { WATCH_MS } else { 4000 });
        world.kill(silent);
        world.start(silent);
        world.assert_stalls();
        assert_eq!(world.missing_voters(silent).len(), silent);
        world.heal();
    }
}

#[test]
fn a_demoted_voter_does_not_stand_in_for_one_that_stops_before_it_is_promoted() {
    for silence in [World::refuse_all_calls, |world: &mut World, node| world.isolate(&[node])] {
        let mut world = World::new(0, 3);
        silence(&mut world, 2);
        world.run_for(DEMOTION_MS);
        world.kill(0);
        world.network.heal();
        world.assert_stalls();
        assert_eq!(world.missing_voters(1).len(), 1);
        world.heal();
    }
}

#[test]
fn a_voter_whose_port_is_closed_only_inwards_is_demoted_too() {
    let mut world = World::new(0, 3);
    world.network.closed.insert(world.nodes[2].address);
    world.run_for(5000);
    world.kill(0);
    world.network.heal();
    world.assert_stalls();
    assert_eq!(world.missing_voters(1).len(), 1);
    world.heal();
}

#[test]
fn a_pair_that_loses_a_log_waits_for_one_declaration() {
    for (lose, node) in LOSSES.into_iter().flat_map(|lose| [(lose, 0), (lose, 1)]) {
        let mut world = World::new(0, 2);
        world.run_for(1000);
        lose(&mut world, node);
        world.heal_after_one_declaration();
    }
}

#[test]
fn a_pair_waits_for_one_declaration_if_a_node_is_back_on_its_former_disk() {
    let mut world = World::new(0, 1);
    let alone = world.copy_disk(0);
    world.wanted = vec![0, 1];
    world.settle();
    let former = world.copy_disk(0);
    for image in [None, former, alone] {
        world.swap_disk(0, image);
        world.heal_after_one_declaration();
    }
}

#[test]
fn a_bare_majority_that_restarts_beside_lost_logs_waits_for_one_declaration() {
    for (lose, voters) in LOSSES.into_iter().flat_map(|lose| [3, 5, 7].map(|it| (lose, it))) {
        let mut world = World::new(0, voters);
        world.cut_all_power();
        (0..voters / 2).for_each(|node| lose(&mut world, node));
        world.heal_after_one_declaration();
    }
}

#[test]
fn half_of_the_voters_wait_for_one_declaration_though_they_kept_running() {
    for voters in [4, 6] {
        let mut world = World::new(0, voters);
        (0..voters / 2).for_each(|node| world.swap_disk(node, None));
        world.heal_after_one_declaration();
    }
}

#[test]
fn both_halves_of_an_even_split_wait_until_it_ends() {
    for voters in [2, 4, 6] {
        let mut world = World::new(0, voters);
        world.isolate(&Vec::from_iter(0..voters / 2));
        world.run_for(DEMOTION_MS);
        world.assert_stalls();
        world.heal();
    }
}

#[test]
fn what_the_survivor_of_a_pair_commits_alone_outlasts_its_disk_once_it_has_a_partner() {
    for is_old in [false, true] {
        let mut world = World::new(0, 2);
        world.swap_disk(1, None);
        world.assert_stalls();
        world.declare_lost(world.missing_voters(0));
        world.commit();
        let image = world.copy_disk(0).filter(|_| is_old);
        world.commit();
        world.start(1);
        world.until("a partner", |world| world.status(1) == Some(Status::Following));
        world.swap_disk(0, image);
        assert_eq!(world.heal_with_operator(), !is_old);
    }
}

/// Voter 1 of a pair is only cut off, and is declared lost. Voter 0 commits with the demoted voter
/// 2, and is then rolled back.
fn rolled_back_after_a_false_declaration(has_members: bool) -> World {
    let mut world = World::new(0, 3);
    world.has_members = has_members;
    world.kill(2);
    world.run_for(5000);
    let old = world.copy_disk(0);
    world.isolate(&[1]);
    world.start(2);
    world.assert_stalls();
    world.declare_lost(world.missing_voters(0));
    world.until("a promotion", |world| world.status(2) == Some(Status::Following));
    world.commit();
    world.run_for(SAVED_MS);
    world.swap_disk(0, old);
    world
}

#[test]
fn a_false_declaration_and_an_old_disk_lose_nothing_while_the_newest_log_answers() {
    let mut world = rolled_back_after_a_false_declaration(false);
    world.end_faults();
    world.run_for(2 * WATCH_MS);
    world.heal();
}

#[test]
fn a_false_declaration_and_an_old_disk_wait_for_the_newest_log() {
    let mut world = rolled_back_after_a_false_declaration(true);
    world.cut_power(2);
    world.network.heal();
    world.start(0);
    world.assert_waits_for_frontier(0);
    world.end_faults();
    world.run_for(2 * WATCH_MS);
    world.heal();
}

#[test]
fn no_declaration_ends_the_wait_for_newer_machines_that_are_off() {
    let mut world = World::with_members(3);
    let old = world.copy_disk(0);
    world.cut_power(2);
    world.wanted = Vec::from_iter((0..NODES).filter(|&node| node != 2));
    world.settle();
    world.run_for(SAVED_MS);
    world.cut_all_power();
    world.swap_disk(0, old);
    world.swap_disk(1, None);
    // The voter that was off knows no later frontier until the others answer, so it gives a code.
    world.start(2);
    world.assert_stalls();
    world.declare_lost(world.missing_voters(2));
    (0..2).for_each(|node| world.start(node));
    world.assert_waits_for_frontier(2);
    world.assert_waits_for_frontier(0);
    world.heal();
}

#[test]
fn voters_that_are_demoted_do_not_spare_the_rest_a_declaration_when_they_return() {
    for (voters, off, lost) in [(4, 1, 1), (6, 1, 2), (7, 2, 2)] {
        let mut world = World::new(0, voters);
        (voters - off..voters).for_each(|node| world.cut_power(node));
        world.run_for(10_000);
        world.cut_all_power();
        (0..lost).for_each(|node| world.swap_disk(node, None));
        world.heal_after_one_declaration();
    }
}

#[test]
fn a_majority_of_the_machines_waits_if_it_has_only_half_of_the_remaining_votes() {
    for voters in [5, 6, 7] {
        let mut world = World::new(0, voters);
        world.isolate(&Vec::from_iter(4..voters));
        world.run_for(10_000);
        world.network.heal();
        world.isolate(&[0, 1]);
        world.assert_stalls();
        world.heal();
    }
}

/// Racks of 2, 1 and 1 machines have three voters, and racks of 3, 2 and 1 have five. The same nodes
/// see the same if they have only had a power cut, so they must wait then too.
#[test]
fn a_rack_and_one_more_voter_wait_because_the_other_racks_may_have_gone_on_without_it() {
    for (voters, large_rack) in [(3, &[0][..]), (5, &[0, 1])] {
        let (mut world, old) = (World::new(0, voters), large_rack.len());
        let image = world.copy_disk(old);
        large_rack.iter().for_each(|&node| world.cut_power(node));
        world.commit();
        world.cut_all_power();
        world.swap_disk(old, image);
        (0..=old).chain(voters..NODES).for_each(|node| world.start(node));
        world.assert_stalls();
        assert_eq!(world.missing_voters(old).len(), voters / 2);
        world.heal();
    }
}

/// Racks of 4, 1 and 1 machines, if the large one took over the vote of a small one that is off.
#[test]
fn a_third_vote_of_four_lets_the_loss_of_one_rack_take_the_log() {
    let mut world = World::new(0, 4);
    world.cut_power(3);
    world.wanted = vec![0, 1, 4, 2];
    world.settle();
    [0, 1, 4].into_iter().for_each(|node| world.swap_disk(node, None));
    world.start_all();
    world.assert_stalls();
    world.declare_lost(world.missing_voters(2));
    world.assert_stalls();
    assert!(matches!(world.status(2), Some(Status::Refusing(_))));
}

#[test]
fn two_old_voters_wait_for_their_newest_folders() {
    let mut world = World::with_members(3);
    let old = world.back_up([0, 1]);
    world.cut_power(2);
    world.run_for(SAVED_MS);
    let newest = world.copy_back(old, false);
    (3..NODES).for_each(|node| world.cut_power(node));
    (0..3).for_each(|node| world.start(node));
    world.assert_waits_for_frontier(2);
    world.copy_back(newest, false);
    world.heal();
}

/// The first two voters have been retired. The second is back on an old copy, and knows no other.
fn former_voter_on_an_old_copy(has_members: bool) -> (World, Option<Image>) {
    let mut world = World::founded(0, 2);
    world.has_members = has_members;
    let first_copy = world.copy_disk(0);
    world.settle();
    let old = world.copy_disk(1);
    world.wanted = vec![2, 3];
    world.settle();
    (0..2).for_each(|node| world.await_retirement(node));
    world.run_for(SAVED_MS);
    world.cut_all_power();
    // Only what the two have saved themselves is left of the frontier.
    world.has_members = false;
    world.network.members.lock().expect("unpoisoned").clear();
    world.swap_disk(1, old);
    world.heal();
    world.run_for(WATCH_MS);
    assert!(matches!(world.status(1), Some(Status::Waiting(_))));
    (world, first_copy)
}

#[test]
fn the_founders_first_copy_is_harmless_once_a_former_voters_old_copy_has_joined() {
    let (mut world, first_copy) = former_voter_on_an_old_copy(false);
    world.await_retirement(1);
    world.swap_disk(0, first_copy);
    world.heal();
    world.run_for(WATCH_MS);
    world.await_retirement(0);
}

#[test]
fn two_old_copies_that_have_reached_no_member_wait_until_they_are_retired() {
    let (mut world, first_copy) = former_voter_on_an_old_copy(true);
    world.swap_disk(0, first_copy);
    world.heal();
    world.run_for(WATCH_MS);
    let is_held = |node| world.status(node).is_some_and(|it| it.obstacle().is_some());
    assert!(is_held(0) && is_held(1));
    (0..2).for_each(|node| world.await_retirement(node));
}
