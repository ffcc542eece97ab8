//! Clusters in which every disk is short of room.

use stratus_protocol::Request;
use stratus_protocol::ledger::{Cause, Member, Presence};
use stratus_simulator::World;

use crate::scene::{SECOND, Scene, each_seed};

fn full_disks(world: &World) -> usize {
    let members = world.ledger().members.iter();
    members.filter(|member| member.presence == Presence::Late(Cause::Disk)).count()
}

fn fill_every_disk(scene: &mut Scene) {
    scene.world.hosts().into_iter().for_each(|host| scene.world.set_disk_capacity(host, 0));
}

#[test]
fn a_window_that_is_wider_than_the_disks_is_given_up_for_one_that_fits() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 6, |_| {});
        scene.world.pass(5 * SECOND);
        // Iteration 0 has three copies, so this leaves room for two iterations and a little.
        let hosts = scene.world.hosts();
        let mean_bytes = hosts.iter().map(|&host| scene.world.stored_bytes(host)).sum::<u64>() / 6;
        for host in hosts {
            let capacity = scene.world.stored_bytes(host) + mean_bytes * 8 / 5;
            scene.world.set_disk_capacity(host, capacity);
        }
        scene.world.run(scene.sim, 12).unwrap();
    });
}

#[test]
fn leases_give_way_to_a_run_that_has_no_other_room_and_their_commits_are_computed_again() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let sim = scene.sim;
        scene.world.run(sim, 5).unwrap();
        scene.world.call(Request::Pin { sim, iteration: None, reader: None }).unwrap();
        scene.start_running(100_000);
        fill_every_disk(&mut scene);
        scene.world.until("no two work", |it| !it.ledger().has_machines(2, Member::works));
        scene.world.pass(5 * SECOND);
        assert!(scene.simulation().pins.is_empty());
        scene.world.heal();
        scene.world.call(Request::Cancel { sim }).unwrap();
        scene.world.read(sim, 5).unwrap();
    });
}

#[test]
fn while_most_disks_are_full_the_leader_stays_and_a_disk_with_room_works_at_once() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 6, |_| {});
        scene.start_running(100_000);
        fill_every_disk(&mut scene);
        scene.world.until("most are full", |world| full_disks(world) >= 5);
        scene.world.pass(5 * SECOND);
        let leader = scene.world.leader();
        let mut others = scene.world.hosts();
        others.retain(|&host| Some(host) != leader);
        for &host in &others[..4] {
            scene.world.set_disk_full(host, false);
            let node = scene.member(host).id;
            let presence = |world: &World| world.ledger().member(node).presence;
            scene.world.until("it has room", |it| presence(it) != Presence::Late(Cause::Disk));
            assert_eq!(presence(&scene.world), Presence::Up);
            assert_eq!(scene.world.leader(), leader);
        }
    });
}

#[test]
fn the_first_disks_to_have_room_wait_a_little_for_the_others_and_then_go_on_alone() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 6, |_| {});
        let (sim, hosts) = (scene.sim, scene.world.hosts());
        scene.start_running(100_000);
        fill_every_disk(&mut scene);
        scene.world.until("all are full", |world| full_disks(world) >= 5);
        scene.world.until("it gives up", |it| it.ledger().head(sim).unwrap().1.open.is_empty());
        hosts[..3].iter().for_each(|&host| scene.world.set_disk_full(host, false));
        scene.world.until("three work", |it| it.ledger().has_machines(3, Member::works));
        scene.world.pass(SECOND / 2);
        assert!(scene.head().open.is_empty());
        let iteration = scene.head().done + 3;
        scene.world.call(Request::Wait { sim, iteration }).unwrap();
    });
}
