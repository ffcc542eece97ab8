//! Relays spare the leader its messages, and a relay that fails costs its group little.

use stratus_protocol::ledger::{Member, RelayConfig};
use stratus_protocol::{NodeId, Request};
use stratus_simulator::{HostId, Slowness, World};

use crate::scene::{SECOND, Scene, each_seed};

const RELAYS: RelayConfig = RelayConfig { group_size: 20, min_members: 0 };

fn idle(seed: u64, machines: usize, relays: RelayConfig) -> Scene {
    let mut world = World::new(seed);
    world.relays = relays;
    world.set_budgets(1 << 30, 1 << 30);
    world.set_message_time(SECOND / 2000);
    Scene::in_world(world, seed, machines, |_| {})
}

/// A cluster whose iterations take a few tenths of a second, with a run under way.
fn running(seed: u64, machines: usize, relays: RelayConfig) -> Scene {
    let mut scene = idle(seed, machines, relays);
    scene.world.set_times(SECOND / 1000, SECOND / 200);
    scene.start_running(1_000_000);
    scene.world.pass(3 * SECOND);
    scene
}

/// The relay, and the other members that use it.
fn group(scene: &Scene) -> (HostId, Vec<HostId>) {
    let ledger = scene.world.ledger();
    let relay_of = |member: &Member| ledger.relay_of(member.id, RELAYS);
    let relay = ledger.members.iter().find_map(relay_of).unwrap();
    let users = ledger.members.iter().filter(|it| it.id != relay && relay_of(it) == Some(relay));
    (scene.host_of(relay), users.map(|member| scene.host_of(member.id)).collect())
}

fn await_commits(scene: &mut Scene, count: u64) {
    let goal = scene.world.ledger().commits + count;
    scene.world.until("commits go on", |world| world.ledger().commits >= goal);
}

fn times_late(scene: &Scene, hosts: &[HostId]) -> Vec<(NodeId, u32)> {
    hosts.iter().map(|&host| scene.member(host)).map(|it| (it.id, it.times_late)).collect()
}

#[test]
fn relays_spare_the_leader_most_of_its_requests() {
    let requests = |relays| {
        let mut scene = running(0, 60, relays);
        let leader = scene.world.leader().unwrap();
        let before = scene.world.counters(leader).peer_requests;
        await_commits(&mut scene, 20);
        scene.world.counters(leader).peer_requests - before
    };
    let (direct, relayed) = (requests(RelayConfig::default()), requests(RELAYS));
    assert!(relayed * 2 < direct, "{relayed} requests with relays, and {direct} without");
}

#[test]
fn the_group_of_a_failed_relay_is_not_blamed_and_soon_hears_the_leader() {
    let faults: [fn(&mut World, HostId); 5] = [
        |world, relay| world.kill(relay),
        |world, relay| world.set_paused(relay, true),
        |world, relay| world.cut(&[relay], &[world.leader().unwrap()]),
        |world, relay| world.cut(&[world.leader().unwrap()], &[relay]),
        |world, relay| world.set_slowness(relay, Slowness { link: 400, ..Slowness::NONE }),
    ];
    each_seed(|seed| {
        for fault in faults {
            let mut scene = running(seed, 12, RELAYS);
            let (sim, leader) = (scene.sim, scene.world.leader().unwrap());
            // With no steps to do, the group has no other reason to complain of the relay.
            scene.world.call(Request::Cancel { sim }).unwrap();
            scene.world.pass(2 * SECOND);
            let (relay, users) = group(&scene);
            let before = times_late(&scene, &users);
            fault(&mut scene.world, relay);
            scene.world.call_once(leader, Request::Untag { sim, tag: "none".into() }, SECOND);
            let index = scene.world.ledger().index;
            scene.world.pass(SECOND);
            assert!(users.iter().all(|&host| scene.world.index_at(host) >= Some(index)));
            scene.world.pass(10 * SECOND);
            assert_eq!(times_late(&scene, &users), before);
        }
    });
}

#[test]
fn commits_go_on_while_one_relay_after_another_is_paused() {
    each_seed(|seed| {
        let mut scene = running(seed, 12, RELAYS);
        for _ in 0..3 {
            let (relay, users) = group(&scene);
            let before = times_late(&scene, &users);
            scene.world.set_paused(relay, true);
            await_commits(&mut scene, 10);
            assert_eq!(times_late(&scene, &users), before);
            scene.world.set_paused(relay, false);
            scene.world.pass(10 * SECOND);
        }
    });
}

#[test]
fn a_relay_does_not_hide_that_a_node_cannot_propose() {
    each_seed(|seed| {
        let mut scene = running(seed, 12, RELAYS);
        let (cut_off, leader) = (group(&scene).1[0], scene.world.leader().unwrap());
        scene.world.cut(&[cut_off], &[leader]);
        scene.world.call(Request::Cancel { sim: scene.sim }).unwrap();
        scene.world.call_and_forget(cut_off, Request::Sync, 60 * SECOND);
        let node = scene.member(cut_off).id;
        scene.world.until("it is down", |world| !world.ledger().member(node).is_alive());
    });
}

#[test]
fn a_report_that_a_relay_still_holds_does_not_revive_a_killed_node() {
    each_seed(|seed| {
        let mut scene = running(seed, 12, RELAYS);
        let ((relay, users), leader) = (group(&scene), scene.world.leader().unwrap());
        let node = scene.member(users[0]).id;
        scene.world.cut(&[relay], &[leader]);
        scene.world.pass(SECOND / 6);
        scene.world.kill(users[0]);
        scene.world.until("it is missed", |world| !world.ledger().member(node).is_reachable());
        scene.world.mend(&[relay], &[leader]);
        for _ in 0..50 {
            scene.world.pass(SECOND / 50);
            assert!(!scene.world.ledger().member(node).is_reachable());
        }
    });
}

#[test]
fn a_failed_relay_does_not_use_up_the_time_by_which_a_report_may_be_late() {
    // The fault must begin just before a report is due, so it is tried at every phase.
    let scenario = |seed, phase| {
        let mut scene = running(seed, 12, RELAYS);
        scene.world.call(Request::Cancel { sim: scene.sim }).unwrap();
        scene.world.pass(2 * SECOND + SECOND / 23 * phase);
        let ((relay, users), leader) = (group(&scene), scene.world.leader().unwrap());
        let before = times_late(&scene, &users);
        scene.world.set_paused(relay, true);
        scene.world.cut(&users, &[leader]);
        scene.world.pass(SECOND * 3 / 8);
        scene.world.mend(&users, &[leader]);
        scene.world.pass(2 * SECOND);
        assert_eq!(times_late(&scene, &users), before);
    };
    each_seed(|seed| (0..6).for_each(|phase| scenario(seed, phase)));
}

#[test]
fn a_relays_delay_is_allowed_for_even_at_the_shortest_timeout() {
    let is_late = |seed, phase, relays| {
        let mut scene = idle(seed, 12, relays);
        // The timeout is at least three iterations, so these are quick.
        scene.world.set_times(SECOND / 1000, SECOND / 1_000_000);
        scene.world.run(scene.sim, 20).unwrap();
        scene.world.pass(2 * SECOND + SECOND / 11 * phase);
        let ((relay, users), leader) = (group(&scene), scene.world.leader().unwrap());
        let before = times_late(&scene, &users);
        scene.world.set_paused(relay, true);
        scene.world.cut(&users, &[leader]);
        // A held message needs up to 100 ms more. The timeout is 300 ms, and the allowance 200.
        scene.world.pass(SECOND * 3 / 8);
        scene.world.mend(&users, &[leader]);
        scene.world.pass(2 * SECOND);
        times_late(&scene, &users) != before
    };
    each_seed(|seed| {
        assert!(!(0..3).any(|phase| is_late(seed, phase, RELAYS)));
        let is_noticed = (0..3).any(|phase| is_late(seed, phase, RelayConfig::default()));
        assert!(is_noticed, "the cut is too short to show anything: it is forgiven without relays");
    });
}

#[test]
fn a_node_that_is_far_behind_rejoins_although_its_relay_hangs() {
    each_seed(|seed| {
        let mut scene = idle(seed, 12, RELAYS);
        scene.world.set_times(SECOND / 1000, SECOND / 1_000_000);
        scene.world.pass(12 * SECOND);
        let ((relay, users), leader) = (group(&scene), scene.world.leader().unwrap());
        let host = users.into_iter().max_by_key(|&it| scene.world.stored_bytes(it)).unwrap();
        let (node, incarnation) = (scene.member(host).id, scene.member(host).incarnation);
        scene.world.hang(relay);
        scene.world.hang(host);
        // The response to one proposal brings fewer entries than this.
        for _ in 0..300 {
            scene.world.call_once(leader, Request::Sync, SECOND);
        }
        scene.world.flip_bits(host, 500);
        scene.world.pass(20 * SECOND);
        scene.world.set_paused(host, false);
        scene.world.until("it rejoins", |it| it.ledger().member(node).incarnation != incarnation);
    });
}
