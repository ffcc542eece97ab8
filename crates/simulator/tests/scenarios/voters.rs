//! How many voters there are while machines are away.

use crate::scene::{SECOND, Scene, each_seed};
use stratus_protocol::Request;
use stratus_protocol::ledger::NodeHealth;
use stratus_simulator::HostId;

/// Cuts the power of a host, and waits until long after it is marked down.
fn switch_off(scene: &mut Scene, host: HostId) {
    let node = scene.member(host).id;
    scene.world.cut_power(host);
    scene.world.until("it is down", |it| it.ledger().member(node).health == NodeHealth::Down);
    scene.world.pass(20 * SECOND);
}

fn voters(scene: &Scene) -> Vec<HostId> {
    scene.world.ledger().voters.iter().copied().map(HostId::at).collect()
}

#[test]
fn five_machines_survive_two_lost_disks_while_another_is_off() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        scene.observe("batch");
        scene.world.run(scene.sim, 3).unwrap();
        switch_off(&mut scene, HostId(seed as usize % 5));
        scene.world.elect();
        scene.world.pass(5 * SECOND);
        voters(&scene).into_iter().take(2).for_each(|host| scene.world.destroy(host));
        scene.world.recover();
    });
}

#[test]
fn a_voter_that_is_down_stops_being_a_voter_when_it_is_removed() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        let host = scene.follower();
        switch_off(&mut scene, host);
        assert_eq!(voters(&scene).len(), 4);
        scene.world.call(Request::Remove { node: scene.member(host).id }).unwrap();
        scene.world.until("three vote", |it| it.ledger().voters.len() == 3);
    });
}

#[test]
fn a_voter_drains_while_another_that_is_down_stays_a_voter() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 6, |_| {});
        let off = voters(&scene)[1];
        let leaving = voters(&scene)[2];
        let node = scene.member(leaving).id;
        scene.world.cut_power(off);
        scene.world.drain(leaving);
        scene.world.until("it has left", |it| it.ledger().member(node).health == NodeHealth::Gone);
        assert_eq!(voters(&scene).len(), 4);
    });
}

#[test]
fn a_drain_waits_while_it_would_leave_five_machines_with_fewer_voters() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 6, |_| {});
        scene.world.until("five vote", |it| it.ledger().voters.len() == 5);
        let before = voters(&scene);
        let spare = (0..6).map(HostId).find(|host| !before.contains(host)).unwrap();
        switch_off(&mut scene, spare);
        let node = scene.member(before[2]).id;
        scene.world.drain(before[2]);
        scene.world.pass(30 * SECOND);
        assert_eq!(voters(&scene), before);
        scene.world.start(spare);
        scene.world.until("it has left", |it| it.ledger().member(node).health == NodeHealth::Gone);
        assert_eq!(voters(&scene).len(), 5);
    });
}

#[test]
fn a_machine_stays_enrolled_when_another_member_takes_its_address() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        scene.world.until("five vote", |it| it.ledger().voters.len() == 5);
        let displaced = scene.member(HostId(2)).id;
        scene.world.swap_addresses(HostId(1), HostId(2));
        scene.world.start(HostId(1));
        scene.world.pass(30 * SECOND);
        assert_eq!(scene.world.ledger().member(displaced).health, NodeHealth::Down);
        assert_eq!(voters(&scene).len(), 4);
        scene.world.recover();
    });
}

#[test]
fn a_machine_gets_no_second_voter_when_its_other_node_takes_a_voters_address() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        scene.world.add_host(0);
        let (displaced, second) = (HostId(1), HostId(3));
        scene.world.until("it has joined", |it| it.is_ready(second));
        scene.world.swap_addresses(displaced, second);
        scene.world.start(second);
        scene.world.pass(30 * SECOND);
        scene.world.destroy(HostId(0));
        scene.world.destroy(second);
        scene.world.recover();
    });
}

#[test]
fn a_machine_gets_no_second_voter_when_its_other_node_replaces_the_leader() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, [2, 3, 5][seed as usize % 3], |_| {});
        let leader = scene.world.leader().unwrap();
        let (node, second) = (scene.member(leader).id, scene.world.add_host(leader.0));
        scene.world.until("it has joined", |it| it.is_ready(second));
        scene.world.drain(leader);
        scene.world.until("it has left", |it| {
            let is_voter = |host: HostId| it.ledger().voters.contains(&host.address());
            assert!(!(is_voter(leader) && is_voter(second)), "one machine has two voters");
            it.ledger().member(node).health == NodeHealth::Gone
        });
        assert!(voters(&scene).contains(&second));
    });
}
