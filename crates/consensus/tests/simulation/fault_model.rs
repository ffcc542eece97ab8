//! The fault model: one old disk beside any number of silent ones, and the waits that it forces.

use crate::world::{NODES, World};

const WATCH_MS: u64 = 15_000;
/// Long enough for a silent voter to lose its vote.
const LONG_MS: u64 = 35_000;

fn restart(world: &mut World, nodes: &[usize]) {
    nodes.iter().for_each(|&node| world.cut_power(node));
    nodes.iter().for_each(|&node| world.start(node));
}

#[test]
fn a_snapshot_waits_for_a_voter_whose_folder_is_elsewhere() {
    let mut world = World::new(0, 3);
    let old = world.copy_disk(0);
    world.cut_power(1);
    world.commit();
    world.cut_all_power();
    let own = world.copy_disk(2);
    world.swap_disk(0, old);
    world.swap_disk(2, None);
    world.start_all();
    world.run_for(WATCH_MS);
    world.swap_disk(2, own);
    world.heal();
}

/// Five voters have stopped. One disk is from when there were three, and another is empty.
fn grown_and_spoiled() -> World {
    let mut world = World::new(0, 3);
    let old = world.copy_disk(0);
    world.cut_power(2);
    world.wanted = vec![0, 1, 3, 4, 5];
    world.settle();
    world.cut_all_power();
    world.swap_disk(0, old);
    world.swap_disk(1, None);
    (0..3).for_each(|node| world.start(node));
    world.run_for(WATCH_MS);
    world
}

#[test]
fn a_snapshot_from_three_voters_beside_an_empty_disk_waits_for_the_newer_voters() {
    let mut world = grown_and_spoiled();
    world.start_all();
    world.heal();
}

#[test]
#[ignore = "beyond the model: a declaration while machines with their disks are off"]
fn a_declaration_before_every_machine_is_started_can_lose_commits() {
    let mut world = grown_and_spoiled();
    world.declare_lost(world.missing_voters(0));
    world.commit();
}

#[test]
fn the_rest_may_restart_in_any_way_once_a_minority_has_been_off_for_a_while() {
    for (voters, off) in [(3, 1), (4, 1), (5, 1), (5, 2), (6, 2), (7, 3)] {
        let mut world = World::new(0, voters);
        let rest = Vec::from_iter(off..voters);
        (0..off).for_each(|node| world.cut_power(node));
        world.run_for(LONG_MS);
        let old = world.copy_disk(off);
        for count in 1..=rest.len() {
            restart(&mut world, &rest[..count]);
            world.commit();
        }
        world.swap_disk(off, old);
        restart(&mut world, &rest);
        world.commit();
        world.heal();
    }
}

#[test]
fn four_or_more_voters_restart_without_some_that_stopped_at_the_same_moment() {
    for (voters, gone) in [(4, 1), (5, 1), (6, 2), (7, 2)] {
        let mut world = World::new(0, voters);
        let old = world.copy_disk(gone);
        world.isolate(&Vec::from_iter(0..=voters / 2));
        world.commit();
        world.cut_all_power();
        world.network.heal();
        world.swap_disk(gone, old);
        (gone..NODES).for_each(|node| world.start(node));
        world.commit();
        (0..gone).for_each(|node| world.swap_disk(node, None));
        world.heal();
    }
}

#[test]
fn four_machines_go_on_after_two_have_stopped_in_turn() {
    let mut world = World::new(0, 4);
    for node in 0..2 {
        world.cut_power(node);
        world.run_for(LONG_MS);
        world.commit();
    }
    world.heal();
}

#[test]
fn five_machines_keep_every_commit_if_two_disks_are_lost_while_two_others_are_off() {
    let mut world = World::new(0, 5);
    (3..5).for_each(|node| world.cut_power(node));
    world.run_for(LONG_MS);
    (0..2).for_each(|node| world.swap_disk(node, None));
    world.start_all();
    world.run_for(WATCH_MS);
    world.declare_lost(world.missing_voters(2));
    world.heal();
}

#[test]
fn a_pair_loses_nothing_to_a_snapshot_after_a_mistaken_folder_was_used_for_long() {
    let mut world = World::new(0, 2);
    let old = world.copy_disk(0);
    world.kill(1);
    let own = world.copy_disk(1);
    world.swap_disk(1, None);
    world.start(1);
    world.run_for(WATCH_MS);
    world.swap_disk(1, own);
    world.swap_disk(0, old);
    world.heal();
}
