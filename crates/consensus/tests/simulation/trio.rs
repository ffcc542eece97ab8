//! Three voters of one rack share two votes, beside a voter of another rack that is silent.

use rand::Rng;
use stratus_consensus::Status;

use crate::world::{DEMOTION_MS, World};
use crate::{assert_each_seed_passes, nemesis};

const RACK: [usize; 3] = [0, 1, 4];
const OUTSIDE: usize = 2;
const SILENT: usize = 3;

/// Racks of 3, 1 and 1 machines, of which a small one is off, and the large one is to get a third voter.
fn before_the_trio(seed: u64) -> World {
    let mut world = World::new(seed, 4);
    world.racks.insert(RACK.map(|it| it.to_string()).into());
    world.cut_power(SILENT);
    world.nodes[SILENT].is_broken = true;
    world.wanted.push(4);
    world
}

fn with_a_trio(seed: u64) -> World {
    let mut world = before_the_trio(seed);
    world.until("a third voter", |world| world.status(4) == Some(Status::Following));
    world.commit();
    world.nodes[SILENT].is_broken = false;
    world
}

pub fn make_leader(world: &mut World, node: usize) {
    if let Some(leader) = world.leader().filter(|&it| it != node) {
        let process = world.nodes[leader].process.as_ref().expect("it leads");
        process.consensus.hand_over_to(vec![world.nodes[node].address]);
        world.until("its successor", |world| world.leader() == Some(node));
    }
}

#[test]
fn any_voter_of_a_trio_may_fail_and_the_others_may_then_restart() {
    for node in RACK {
        let mut world = with_a_trio(0);
        world.cut_power(node);
        world.commit();
        world.run_for(DEMOTION_MS);
        world.cut_all_power();
        RACK.into_iter().chain([OUTSIDE]).filter(|&it| it != node).for_each(|it| world.start(it));
        world.commit();
    }
}

#[test]
fn a_trio_commits_nothing_alone_so_its_rack_can_be_destroyed() {
    for seed in 0..4 {
        let mut world = with_a_trio(seed);
        world.isolate(&RACK);
        world.assert_stalls();
        assert_eq!(world.missing_voters(RACK[0]).len(), 2);
        RACK.into_iter().for_each(|node| world.swap_disk(node, None));
        world.wanted.pop();
        world.heal_after_one_declaration();
    }
}

#[test]
fn a_leader_outside_the_trio_commits_only_what_it_has_flushed() {
    for seed in 0..4 {
        let mut world = with_a_trio(seed);
        make_leader(&mut world, OUTSIDE);
        world.nodes[OUTSIDE].disk.drive().max_flush_ms = 900;
        world.run_for(3000);
        world.cut_all_power();
        RACK.into_iter().for_each(|node| world.swap_disk(node, None));
        world.wanted.pop();
        world.heal_after_one_declaration();
    }
}

#[test]
fn a_trio_goes_on_alone_once_both_other_voters_are_declared_lost() {
    let mut world = with_a_trio(0);
    [OUTSIDE, SILENT].into_iter().for_each(|node| world.swap_disk(node, None));
    world.wanted.pop();
    world.heal_after_one_declaration();
}

#[test]
fn two_disks_of_a_trio_may_be_lost_after_that_of_its_reserve() {
    for survivor in RACK {
        let mut world = with_a_trio(0);
        let lost = RACK.into_iter().chain([SILENT]).filter(|&it| it != survivor);
        lost.for_each(|node| world.swap_disk(node, None));
        world.wanted.pop();
        world.heal_after_one_declaration();
    }
}

#[test]
fn two_of_a_trio_and_the_voter_outside_may_restart_though_one_disk_is_old() {
    for silent in RACK {
        let rest = Vec::from_iter(RACK.into_iter().chain([OUTSIDE]).filter(|&it| it != silent));
        for &old in &rest {
            let mut world = with_a_trio(0);
            let image = world.copy_disk(old);
            world.commit();
            world.cut_all_power();
            world.swap_disk(old, image);
            rest.iter().for_each(|&node| world.start(node));
            world.commit();
        }
    }
}

/// A trio whose reserve has only been cut off, so that it is proven as soon as it is heard.
fn with_a_proven_reserve() -> World {
    let mut world = World::new(0, 4);
    world.racks.insert(RACK.map(|it| it.to_string()).into());
    world.isolate(&[SILENT]);
    world.wanted.push(4);
    world.until("a third voter", |world| world.status(4) == Some(Status::Following));
    world.commit();
    world
}

#[test]
fn a_reserve_is_no_third_vote() {
    for [leader, other] in [[0, 1], [0, OUTSIDE], [OUTSIDE, 0], [SILENT, 0]] {
        let mut world = with_a_proven_reserve();
        world.heal();
        // The entries that the reserve missed are sent again only when that call has timed out.
        world.run_for(5000);
        make_leader(&mut world, leader);
        world.isolate(&[leader, other, if leader == SILENT { OUTSIDE } else { SILENT }]);
        world.assert_stalls();
        assert_eq!(world.missing_voters(other).len(), 2);
        world.heal();
    }
}

#[test]
fn a_reserve_is_a_fourth_vote_and_the_voter_that_is_then_silent_takes_its_place() {
    for mut world in [with_a_trio, |_| with_a_proven_reserve()].into_iter().map(|it| it(0)) {
        world.cut_power(OUTSIDE);
        world.assert_stalls();
        world.network.heal();
        world.start(SILENT);
        world.commit();
        world.run_for(DEMOTION_MS);
        world.cut_all_power();
        [0, 1, SILENT].into_iter().for_each(|node| world.start(node));
        world.commit();
    }
}

#[test]
fn a_trio_ends_when_its_voters_turn_out_to_be_in_different_racks() {
    let mut world = with_a_trio(0);
    world.racks.clear();
    world.heal();
    world.run_for(3000);
    world.isolate(&RACK);
    world.run_for(3000);
    world.commit();
}

#[test]
fn random_faults_leave_every_commit_outside_the_rack_while_a_trio_begins_and_ends() {
    assert_each_seed_passes(|seed| {
        let mut world = before_the_trio(seed);
        let [while_away, after] = [8, 3].map(|most| world.rng.random_range(0..most));
        let calm_ms = world.rng.random_range(1500..4000);
        world.run_for(calm_ms);
        let mut world = nemesis::disturb(world, while_away);
        world.nodes[SILENT].is_broken = false;
        world.start(SILENT);
        world.wanted.retain(|&it| it != RACK[seed as usize % 3]);
        let mut world = nemesis::disturb(world, after);
        world.cut_all_power();
        RACK.into_iter().for_each(|node| world.swap_disk(node, None));
        assert!(world.heal_with_operator());
    });
}
