//! Recovery without the help that the simulated operator gives in the random runs. Each kind of help
//! has a sequence that needs it, and `docs/consensus.md` says why.

use stratus_protocol::Request;
use stratus_protocol::ledger::NodeHealth;
use stratus_simulator::HostId;

use crate::scene::{SECOND, Scene, each_seed};

/// Gives `host` an empty disk and the address of a second node of machine 0. The new node joins
/// before the former one is missed, so it looks like a second node of its machine.
fn return_with_a_new_disk_and_address(scene: &mut Scene, host: HostId) {
    let second = scene.world.add_host(0);
    scene.world.until("it has joined", |world| world.is_ready(second));
    let former = scene.member(host).id;
    scene.world.cut_power(host);
    scene.world.swap_addresses(host, second);
    scene.world.replace_disk(host, None);
    scene.world.start(host);
    scene.world.until("it has joined", |world| world.is_ready(host));
    scene.world.start(second);
    assert_ne!(scene.world.ledger().member(former).health, NodeHealth::Gone);
}

fn pair_restarts_with_an_empty_disk(seed: u64) -> Scene {
    let mut scene = Scene::new(seed, 2, |_| {});
    scene.world.kill(HostId(0));
    scene.world.replace_disk(HostId(1), None);
    scene
}

fn successor_of_a_voter_drains(seed: u64) -> Scene {
    let (mut scene, host) = (Scene::new(seed, 3, |_| {}), HostId(1));
    return_with_a_new_disk_and_address(&mut scene, host);
    scene.world.pass(30 * SECOND);
    scene.world.drain(host);
    scene.world.pass(5 * SECOND);
    scene
}

fn new_node_sleeps_while_all_that_it_knows_leave(seed: u64) -> Scene {
    let mut scene = Scene::new(seed, 3, |_| {});
    let (first, sleeper) = (scene.world.hosts(), scene.world.add_host(3));
    scene.world.set_paused(sleeper, true);
    for (host, machine) in first.into_iter().zip(10..) {
        let new = scene.world.add_host(machine);
        scene.world.until("it has joined", |world| world.is_ready(new));
        scene.world.drain(host);
        scene.world.until("it has left", |world| !world.hosts().contains(&host));
    }
    scene
}

#[test]
fn a_restarted_pair_with_an_empty_disk_waits_for_a_declaration() {
    each_seed(|seed| {
        let mut world = pair_restarts_with_an_empty_disk(seed).world;
        world.hosts().into_iter().for_each(|host| world.start(host));
        world.pass(60 * SECOND);
        assert_eq!(world.leader(), None);
        world.recover();
    });
}

#[test]
fn a_node_with_a_new_disk_and_address_drains_although_its_former_node_is_not_removed() {
    each_seed(|seed| {
        let mut world = successor_of_a_voter_drains(seed).world;
        world.recover_unaided();
        assert!(!world.hosts().contains(&HostId(1)));
    });
}

#[test]
fn a_node_whose_seeds_have_all_left_waits_for_new_ones() {
    each_seed(|seed| {
        let mut world = new_node_sleeps_while_all_that_it_knows_leave(seed).world;
        world.set_paused(HostId(3), false);
        world.pass(60 * SECOND);
        assert!(!world.is_ready(HostId(3)));
        world.recover();
    });
}

#[test]
fn a_node_with_a_new_disk_and_address_needs_no_help_while_it_stays() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, [3, 4, 5][seed as usize % 3], |_| {});
        return_with_a_new_disk_and_address(&mut scene, HostId(1));
        scene.world.recover_unaided();
    });
}

#[test]
fn a_new_node_drains_while_the_lost_voter_of_its_host_keeps_its_seat() {
    each_seed(|seed| {
        let (mut scene, host) = (Scene::new(seed, 5, |_| {}), HostId(1));
        scene.world.block_log(host);
        return_with_a_new_disk_and_address(&mut scene, host);
        scene.world.drain(host);
        scene.world.until("it has left", |world| !world.hosts().contains(&host));
        assert_eq!(scene.world.configured_voters(), 5);
    });
}

#[test]
fn an_idle_leader_has_few_calls_open_to_many_removed_nodes() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 17, |_| {});
        for _ in 0..10 {
            let host = scene.non_voter();
            let node = scene.member(host).id;
            scene.world.destroy(host);
            scene
                .world
                .until("it is down", |it| it.ledger().member(node).health == NodeHealth::Down);
            scene.world.call(Request::Remove { node }).unwrap();
            scene.world.await_repair();
        }
        scene.world.elect();
        scene.world.recover_unaided();
    });
}
