//! A silent voter gives up its vote, and gets it back when it has caught up.

use stratus_consensus::Status;

use crate::checker;
use crate::disk::Image;
use crate::world::{DEMOTION_MS, NODES, World};

/// Long enough for a voter whose port is closed to lose its vote, and for several elections.
const LONG_MS: u64 = 5000;

/// Three voters, of which voter 2 has ended and lost its vote.
fn without_the_third(seed: u64) -> World {
    let mut world = World::new(seed, 3);
    world.kill(2);
    world.run_for(LONG_MS);
    world
}

#[test]
fn two_voters_go_on_through_restarts_and_an_old_disk_after_the_third_has_stopped() {
    for restarted in [&[0][..], &[1], &[0, 1], &[1, 0]] {
        let mut world = without_the_third(0);
        let old = world.copy_disk(restarted[0]);
        for &node in restarted {
            world.kill(node);
            world.start(node);
            world.commit();
            world.run_for(1000);
        }
        world.swap_disk(restarted[0], old);
        world.start(restarted[0]);
        world.commit();
        world.heal();
    }
}

#[test]
fn a_pair_that_loses_a_disk_needs_a_declaration_though_the_third_voter_returns() {
    for lost in [0, 1] {
        let mut world = without_the_third(0);
        world.swap_disk(lost, None);
        world.heal_after_one_declaration();
    }
}

#[test]
fn a_demoted_voter_that_returns_goes_on_without_one_that_is_declared_lost() {
    // Behind a firewall, it has stayed proven.
    for stop in [World::kill, World::refuse_all_calls] {
        let mut world = World::new(0, 3);
        stop(&mut world, 2);
        world.run_for(LONG_MS);
        world.cut_power(0);
        world.network.heal();
        world.start(2);
        world.run_for(LONG_MS);
        world.declare_lost(world.missing_voters(1));
        world.wanted = vec![1, 2, 3];
        world.settle();
    }
}

#[test]
fn a_voter_that_is_only_cut_off_still_forms_a_majority_when_it_returns() {
    let mut world = World::new(0, 3);
    world.isolate(&[2]);
    world.run_for(4 * LONG_MS);
    world.kill(0);
    world.network.heal();
    world.commit();
}

#[test]
fn any_voter_may_stop_once_one_that_was_demoted_is_reported_ready() {
    let mut world = World::new(0, 3);
    world.refuse_all_calls(2);
    world.run_for(1200);
    world.network.heal();
    world.until("the wanted voters", World::is_settled);
    world.cut_power(0);
    world.commit();
}

#[test]
fn an_empty_disk_and_exchanged_addresses_stop_nothing_after_its_voter_has_stopped() {
    let mut world = without_the_third(0);
    world.swap_disk(2, None);
    world.swap_addresses(1, 2);
    world.heal();
}

#[test]
fn no_moment_of_a_demotion_or_of_its_end_lets_an_old_disk_lead() {
    // A firewall makes voter 2 seem to have stopped, so it stays proven. Another voter is cut off
    // at some moment after the port has closed, or after it has opened again.
    let moments = (400..1200).step_by(25).map(|ms| (ms, 0));
    let moments = moments.chain((0..600).step_by(25).map(|ms| (LONG_MS, ms)));
    for ((closed_ms, open_ms), old) in moments.flat_map(|moment| [(moment, 0), (moment, 1)]) {
        let (mut world, cut_off) = (World::new(0, 3), 1 - old);
        world.refuse_all_calls(2);
        world.run_for(closed_ms);
        let image = world.copy_disk(old);
        world.network.heal();
        world.run_for(open_ms);
        world.isolate(&[cut_off]);
        world.run_for(LONG_MS);
        world.swap_disk(old, image);
        world.network.heal();
        world.isolate(&[2]);
        world.start(old);
        world.run_for(LONG_MS);
        checker::assert_sound();
        world.heal();
    }
}

/// Starts `node` on an empty folder by mistake, and the demoted voter too. Returns its own folder.
fn start_on_another_folder(world: &mut World, node: usize) -> Option<Image> {
    world.kill(node);
    let own = world.copy_disk(node);
    world.swap_disk(node, None);
    world.start_all();
    own
}

#[test]
fn a_pair_loses_no_entry_to_a_mislaid_folder_and_an_old_disk() {
    for (ms, mislaid) in (0..2500).step_by(50).flat_map(|ms| [(ms, 0), (ms, 1)]) {
        let (mut world, old) = (World::new(0, 2), 1 - mislaid);
        let image = world.copy_disk(old);
        let own = start_on_another_folder(&mut world, mislaid);
        // The partner takes an id if `ms` allows, but the other folder never gets an entry.
        for _ in (0..ms).step_by(5) {
            world.run_for(5);
            if world.status(mislaid) != Some(Status::Idle) {
                break;
            }
        }
        world.nodes[mislaid].disk.drive().failing = true;
        world.run_for(LONG_MS);
        world.swap_disk(mislaid, own);
        world.swap_disk(old, image);
        world.heal();
    }
}

#[test]
fn a_folder_that_was_mislaid_during_a_demotion_does_not_help_an_old_disk_to_lead() {
    for (mislaid, old) in [(0, 1), (1, 0)] {
        let mut world = without_the_third(0);
        world.proposing = false;
        world.run_for(1000);
        let image = world.copy_disk(old);
        let own = start_on_another_folder(&mut world, mislaid);
        world.proposing = true;
        world.assert_stalls();
        world.cut_all_power();
        world.swap_disk(mislaid, own);
        world.swap_disk(old, image);
        [mislaid, old].into_iter().for_each(|node| world.start(node));
        world.run_for(2 * LONG_MS);
        world.heal();
    }
}

fn restart(world: &mut World, nodes: &[usize]) {
    nodes.iter().for_each(|&node| world.cut_power(node));
    nodes.iter().for_each(|&node| world.start(node));
}

#[test]
fn the_rest_may_restart_in_any_way_once_a_minority_has_been_off_for_a_while() {
    for (voters, off) in [(3, 1), (4, 1), (5, 1), (5, 2), (6, 2), (7, 3)] {
        let mut world = World::new(0, voters);
        let rest = Vec::from_iter(off..voters);
        (0..off).for_each(|node| world.cut_power(node));
        world.run_for(DEMOTION_MS);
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
fn half_of_the_voters_go_on_if_the_first_of_the_others_stopped_ten_seconds_earlier() {
    for voters in [4, 6] {
        let mut world = World::new(0, voters);
        world.cut_power(0);
        world.run_for(10_000);
        (1..voters / 2).for_each(|node| world.cut_power(node));
        world.commit();
        world.heal();
    }
}

#[test]
fn five_machines_keep_every_commit_if_two_disks_are_lost_while_two_others_are_off() {
    let mut world = World::new(0, 5);
    (3..5).for_each(|node| world.cut_power(node));
    world.run_for(DEMOTION_MS);
    (0..2).for_each(|node| world.swap_disk(node, None));
    world.heal_after_one_declaration();
}

#[test]
fn any_voter_may_stop_once_a_demoted_one_says_that_it_follows() {
    for (seed, stopped) in (0..8).zip([0, 1].into_iter().cycle()) {
        let mut world = without_the_third(seed);
        world.start(2);
        world.until("its vote", |world| world.status(2) == Some(Status::Following));
        world.cut_power(stopped);
        world.commit();
    }
}

#[test]
fn a_demoted_voter_keeps_its_id_through_a_change_of_leader() {
    let mut world = World::new(0, 3);
    world.isolate(&[2]);
    world.run_for(LONG_MS);
    world.heal();
    let id = checker::latest_id(2).expect("it has sent a pre-vote");
    world.kill(2);
    world.run_for(LONG_MS);
    restart(&mut world, &[0, 1]);
    world.commit();
    world.heal();
    world.isolate(&[2]);
    world.run_for(LONG_MS);
    assert_eq!(checker::latest_id(2), Some(id));
}

#[test]
fn a_commit_is_on_two_disks_at_every_moment_of_a_promotion() {
    let moments = (0..800).step_by(50).flat_map(|ms| [(ms, false), (ms, true)]);
    for ((ms, is_old), bad) in moments.flat_map(|moment| [(moment, 0), (moment, 1)]) {
        let mut world = without_the_third(0);
        let image = world.copy_disk(bad).filter(|_| is_old);
        world.start(2);
        world.run_for(ms);
        world.cut_all_power();
        world.swap_disk(bad, image);
        assert_eq!(world.heal_with_operator(), !is_old);
    }
}

#[test]
fn a_learner_that_remembers_a_lost_leader_does_not_end_its_declaration() {
    let [leader, survivor, learner] = [0, 1, 2];
    for seed in 0..8 {
        let mut world = without_the_third(seed);
        // The learner hears the leader, which does not hear it and so never admits it.
        world.cut_one_way(&[learner], &[leader]);
        world.start(learner);
        world.run_for(2000);
        world.cut_power(leader);
        world.assert_stalls();
        world.declare_lost_to([survivor], world.missing_voters(survivor));
        world.commit();
        world.run_for(LONG_MS);
        world.commit();
    }
}

/// Nodes 1, 2 and 3 have the log. Node 0 has left, and its vote has gone to 4 or 5, which are off.
fn after_a_drain_beside_silent_learners(seed: u64) -> World {
    let mut world = World::new(seed, 6);
    (4..6).for_each(|node| world.cut_power(node));
    world.run_for(DEMOTION_MS);
    world.wanted.remove(0);
    let address = world.nodes[0].address;
    world.until("a membership without node 0", |world| {
        let members = world.leadership().map(|it| &it.configured_voters);
        members.is_some_and(|it| it.len() == 5 && !it.contains(&address))
    });
    world.swap_disk(0, None);
    world.commit();
    world
}

#[test]
fn the_rest_may_restart_on_an_old_disk_after_a_silent_learner_has_taken_a_vote() {
    for seed in 0..3 {
        let (mut world, old) = (after_a_drain_beside_silent_learners(seed), 1 + seed as usize);
        let image = world.copy_disk(old);
        world.commit();
        world.swap_disk(old, image);
        restart(&mut world, &[1, 2, 3]);
        world.commit();
        world.heal();
    }
}

#[test]
fn a_learner_that_took_a_vote_while_it_was_silent_stands_in_for_a_lost_disk() {
    for lost in 1..4 {
        let mut world = after_a_drain_beside_silent_learners(0);
        world.cut_all_power();
        world.swap_disk(lost, None);
        world.heal();
    }
}

#[test]
fn every_commit_outlasts_two_lost_disks_after_a_silent_learner_has_taken_a_vote() {
    for lost in [[1, 2], [1, 3], [2, 3]] {
        let mut world = after_a_drain_beside_silent_learners(0);
        lost.into_iter().for_each(|node| world.swap_disk(node, None));
        world.heal_after_one_declaration();
    }
}

#[test]
fn a_learner_gets_no_vote_that_would_give_its_rack_most_of_them() {
    let mut world = World::new(0, 4);
    world.racks.insert(["2", "3", "4"].map(String::from).into());
    world.wanted.push(4);
    world.run_for(DEMOTION_MS);
    assert_eq!(world.status(4), Some(Status::Learning));
    world.commit();
    world.racks.clear();
    world.heal();
}

#[test]
fn a_fifth_machine_gives_a_silent_learner_its_vote_back_so_that_two_disks_can_be_lost() {
    for lost in [[0, 1], [0, 4], [1, 4]] {
        let mut world = World::new(0, 4);
        for node in [2, 3] {
            world.cut_power(node);
            world.run_for(DEMOTION_MS);
        }
        world.wanted.push(4);
        world.run_for(LONG_MS);
        world.commit();
        lost.into_iter().for_each(|node| world.swap_disk(node, None));
        world.heal_after_one_declaration();
    }
}
