//! How many voters there are while machines are away.

use crate::scene::{SECOND, Scene, each_seed};
use stratus_protocol::Request;
use stratus_protocol::ledger::NodeHealth;
use stratus_simulator::HostId;

/// Cuts the power of a host, and waits until long after it is marked down.
pub fn switch_off(scene: &mut Scene, host: HostId) {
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
fn five_voters_stay_five_when_one_stops_just_after_it_has_changed_its_address() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        scene.world.until("five vote", |it| it.ledger().voters.len() == 5);
        let host = scene.follower();
        let before = scene.member(host);
        scene.world.move_disk(host, host.0);
        scene
            .world
            .until("it has joined", |it| it.ledger().member(before.id).address != before.address);
        let moved = scene.host_of(before.id);
        switch_off(&mut scene, moved);
        assert_eq!(scene.world.configured_voters(), 5);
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
        scene.world.until("four are configured", |it| it.configured_voters() == 4);
    });
}

#[test]
fn a_node_that_is_down_does_not_keep_a_removed_voter_among_the_voters() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 8, |_| {});
        scene.world.until("seven vote", |it| it.ledger().voters.len() == 7);
        let (spare, removed) = (scene.non_voter(), scene.follower());
        switch_off(&mut scene, spare);
        switch_off(&mut scene, removed);
        scene.world.call(Request::Remove { node: scene.member(removed).id }).unwrap();
        scene.world.until("six are configured", |it| it.configured_voters() == 6);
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
fn a_voter_drains_while_the_only_machine_that_could_take_its_seat_is_down() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 8, |_| {});
        let (spare, leaving) = (scene.non_voter(), voters(&scene)[2]);
        switch_off(&mut scene, spare);
        scene.world.drain(leaving);
        scene.world.until("it has left", |world| !world.hosts().contains(&leaving));
        assert_eq!(voters(&scene).len(), 6);
    });
}

#[test]
fn a_drain_beside_two_machines_that_are_down_leaves_four_voters_that_outlast_two_lost_disks() {
    each_seed(|seed| {
        let (mut scene, leaving) = (Scene::new(seed, 6, |_| {}), HostId(seed as usize % 4));
        scene.observe("batch");
        [4, 5].into_iter().for_each(|host| switch_off(&mut scene, HostId(host)));
        scene.world.drain(leaving);
        scene.world.until("it has left", |world| !world.hosts().contains(&leaving));
        assert_eq!((voters(&scene).len(), scene.world.voting_hosts().len()), (3, 4));
        scene.world.run(scene.sim, 3).unwrap();
        voters(&scene).into_iter().take(2).for_each(|host| scene.world.destroy(host));
        scene.world.recover();
    });
}

/// Host 2 has drained for a minute, beside two running machines and two or more that are down.
fn drain_beside_two_running_machines(seed: u64, machines: usize) -> Scene {
    let mut scene = Scene::new(seed, machines, |_| {});
    scene.observe("batch");
    (3..machines).for_each(|host| switch_off(&mut scene, HostId(host)));
    scene.world.drain(HostId(2));
    scene.world.pass(60 * SECOND);
    scene
}

#[test]
fn the_third_running_machine_of_five_takes_batches_while_its_drain_waits_for_another() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        (3..5).for_each(|host| switch_off(&mut scene, HostId(host)));
        scene.world.drain(HostId(2));
        scene.world.pass(20 * SECOND);
        scene.observe("meanwhile");
        scene.world.start(HostId(3 + seed as usize % 2));
        scene.world.until("it has left", |world| !world.hosts().contains(&HostId(2)));
        scene.observe("afterwards");
    });
}

#[test]
fn a_drain_ends_although_only_two_other_machines_of_five_run() {
    each_seed(|seed| {
        let mut scene = drain_beside_two_running_machines(seed, 5);
        assert!(!scene.world.hosts().contains(&HostId(2)), "P51: the drain has not ended");
        scene.world.run(scene.sim, 3).unwrap();
        scene.world.destroy(HostId(seed as usize % 2));
        scene.world.recover();
    });
}

#[test]
fn a_drain_that_waits_for_a_third_machine_ends_when_one_returns() {
    each_seed(|seed| {
        let mut scene = drain_beside_two_running_machines(seed, 6 + seed as usize % 3);
        assert!(scene.world.hosts().contains(&HostId(2)));
        scene.world.run(scene.sim, 3).unwrap();
        scene.world.start(HostId(3 + seed as usize % 2));
        scene.world.until("it has left", |world| !world.hosts().contains(&HostId(2)));
    });
}

#[test]
fn three_of_seven_machines_go_on_after_the_others_have_stopped_in_turn() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 7, |_| {});
        scene.observe("batch");
        (0..4).for_each(|host| switch_off(&mut scene, HostId(host)));
        scene.world.run(scene.sim, 3).unwrap();
        scene.world.recover();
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
fn a_lost_machine_keeps_one_seat_when_a_voter_takes_the_address_of_its_other_node() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 6, |_| {});
        let (lost, mover) = (HostId(1), HostId(2));
        let second = scene.world.add_host(lost.0);
        scene.world.until("it has joined", |it| it.is_ready(second));
        // The older node of the machine is then the one with no vote.
        switch_off(&mut scene, lost);
        scene.world.until("the second votes", |it| it.ledger().voters.contains(&second.address()));
        scene.world.swap_addresses(lost, mover);
        [lost, second].into_iter().for_each(|host| scene.world.destroy(host));
        scene.world.start(mover);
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

/// Five voters, and data on the returned follower that it cannot hand over.
fn five_with_a_slow_drain(seed: u64) -> (Scene, HostId) {
    let mut scene = Scene::new(seed, 5, |_| {});
    scene.observe("batch");
    scene.world.await_repair();
    let holders = scene.world.ledger().parcels.values().next().unwrap().holders.clone();
    let mut hosts = holders.into_iter().map(|node| scene.host_of(node));
    let host = hosts.find(|&it| Some(it) != scene.world.leader()).unwrap();
    scene.world.hosts().into_iter().for_each(|host| scene.world.set_disk_full(host, true));
    (scene, host)
}

#[test]
fn a_drain_that_is_cut_short_leaves_five_voters() {
    each_seed(|seed| {
        let (mut scene, host) = five_with_a_slow_drain(seed);
        let node = scene.member(host).id;
        scene.world.drain(host);
        scene.world.until("it drains", |it| it.ledger().member(node).draining);
        scene.world.pass(SECOND);
        switch_off(&mut scene, host);
        assert_eq!(scene.world.configured_voters(), 5);
        voters(&scene).into_iter().take(2).for_each(|host| scene.world.replace_disk(host, None));
        scene.world.recover();
    });
}

#[test]
fn a_machine_that_is_destroyed_while_it_drains_counts_until_it_is_removed() {
    each_seed(|seed| {
        let (mut scene, host) = five_with_a_slow_drain(seed);
        let node = scene.member(host).id;
        scene.world.drain(host);
        scene.world.until("it drains", |it| it.ledger().member(node).draining);
        scene.world.destroy(host);
        scene.world.pass(30 * SECOND);
        assert_eq!(scene.world.configured_voters(), 5);
        scene.world.recover_unaided();
        assert_eq!(scene.world.configured_voters(), 4);
    });
}

#[test]
fn a_machine_stays_enrolled_when_another_member_takes_its_address_and_its_label() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        scene.world.swap_addresses(HostId(1), HostId(2));
        scene.world.swap_machines(HostId(1), HostId(2));
        scene.world.start(HostId(1));
        scene.world.pass(30 * SECOND);
        assert_eq!(scene.world.configured_voters(), 5);
        scene.world.start(HostId(2));
        scene.world.until("five vote", |it| it.ledger().voters.len() == 5);
        assert_eq!(scene.world.ledger().members.len(), 5);
    });
}

#[test]
fn a_new_disk_on_one_of_two_machines_that_exchanged_labels_leaves_the_other_enrolled() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        let (first, other) = (HostId(1), HostId(2));
        [first, other].into_iter().for_each(|host| switch_off(&mut scene, host));
        scene.world.swap_machines(first, other);
        scene.world.start(first);
        scene.world.until("it is back", |it| it.is_ready(first));
        let new = if seed % 2 == 0 {
            scene.world.replace_disk(first, None);
            scene.world.start(first);
            first
        } else {
            scene.world.add_host(other.0)
        };
        scene.world.until("it has joined", |it| it.is_ready(new));
        scene.world.pass(30 * SECOND);
        assert_eq!(scene.world.ledger().voters.len(), 4);
    });
}

#[test]
fn five_voters_stay_if_two_exchange_labels_and_one_returns_before_the_other_is_missed() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        let (first, other) = (HostId(1), HostId(2));
        [first, other].into_iter().for_each(|host| scene.world.kill(host));
        scene.world.swap_machines(first, other);
        scene.world.start(first);
        scene.world.until("it is back", |it| it.is_ready(first));
        scene.world.pass(30 * SECOND);
        assert_eq!(scene.world.ledger().voters.len(), 4);
        scene.world.start(other);
        scene.world.until("five vote", |it| it.ledger().voters.len() == 5);
        assert_eq!(scene.world.ledger().members.len(), 5);
    });
}

#[test]
fn the_machine_that_a_disk_has_left_for_that_of_a_lost_one_counts_until_it_is_removed() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        let (emptied, moved) = (HostId(1), HostId(2));
        let lost = scene.member(emptied).id;
        scene.world.kill(emptied);
        scene.world.replace_disk(emptied, None);
        scene.world.until("it is down", |it| it.ledger().member(lost).health == NodeHealth::Down);
        scene.world.move_disk(moved, emptied.0);
        scene.world.until("it has moved", |it| it.ledger().members.get(lost).is_none());
        scene.world.start(emptied);
        scene.world.until("it has joined", |it| it.is_ready(emptied));
        scene.world.until("four vote", |it| it.ledger().voters.len() == 4);
        let left = scene.world.ledger().members.iter().find(|it| !it.is_alive()).unwrap();
        assert_eq!(left.machine, format!("m{}", moved.0));
        let node = left.id;
        scene.world.call(Request::Remove { node }).unwrap();
        scene.world.until("four vote, and none is down", |it| {
            it.configured_voters() == 4 && it.ledger().members.iter().all(|it| it.is_alive())
        });
    });
}

#[test]
fn a_voter_that_cannot_write_its_log_loses_its_seat_to_a_free_machine() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 9, |_| {});
        let (spare, leader) = (scene.non_voter(), scene.world.leader());
        let voter = voters(&scene).into_iter().find(|&it| Some(it) != leader).unwrap();
        [voter, spare].into_iter().for_each(|host| scene.world.block_log(host));
        scene.world.until("it is replaced", |it| {
            it.ledger().voters.len() == 7 && !it.ledger().voters.contains(&voter.address())
        });
    });
}

#[test]
fn a_voter_that_cannot_write_its_log_loses_its_seat_however_often_it_restarts() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 8, |_| {});
        let leader = scene.world.leader();
        let voter = voters(&scene).into_iter().find(|&it| Some(it) != leader).unwrap();
        scene.world.block_log(voter);
        for _ in 0..8 {
            scene.world.kill(voter);
            scene.world.start(voter);
            scene.world.pass(5 * SECOND);
        }
        assert_eq!(voters(&scene).len(), 7);
        assert!(!voters(&scene).contains(&voter));
    });
}

#[test]
fn two_restarting_nodes_that_cannot_write_a_log_leave_the_seat_to_a_third() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 9, |_| {});
        let (leader, before) = (scene.world.leader(), voters(&scene));
        let spares = Vec::from_iter((0..9).map(HostId).filter(|it| !before.contains(it)));
        let voter = before.into_iter().find(|&it| Some(it) != leader).unwrap();
        let broken = [voter, spares[seed as usize % 2]];
        broken.into_iter().for_each(|node| scene.world.block_log(node));
        for _ in 0..12 {
            for node in broken {
                scene.world.kill(node);
                scene.world.start(node);
            }
            scene.world.pass(5 * SECOND);
        }
        assert_eq!(voters(&scene).len(), 7);
        assert!(voters(&scene).iter().all(|it| !broken.contains(it)));
    });
}

#[test]
fn a_voter_that_cannot_write_its_log_or_be_replaced_delays_no_other_drain() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let (voter, leader) = (scene.follower(), scene.world.leader().unwrap());
        let second = scene.world.add_host(leader.0);
        scene.world.until("it has joined", |it| it.is_ready(second));
        let node = scene.member(second).id;
        scene.world.block_log(voter);
        scene.world.pass(SECOND);
        scene.world.drain(second);
        scene.world.until("it has left", |it| it.ledger().member(node).health == NodeHealth::Gone);
    });
}

#[test]
fn a_node_that_has_no_leader_gives_up_its_drain() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        [0, 1].into_iter().for_each(|host| scene.world.cut_power(HostId(host)));
        scene.world.drain(HostId(2));
        scene.world.until("it stops", |it| !it.is_ready(HostId(2)));
    });
}

#[test]
fn a_drain_outlasts_a_quarter_of_a_minute_without_a_leader() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let (others, leaving) = ([HostId(0), HostId(1)], HostId(2));
        others.into_iter().for_each(|host| scene.world.set_paused(host, true));
        scene.world.drain(leaving);
        for _ in 0..150 {
            scene.world.pass(SECOND / 10);
            assert!(scene.world.is_ready(leaving));
        }
        others.into_iter().for_each(|host| scene.world.set_paused(host, false));
        scene.world.until("it has left", |world| !world.hosts().contains(&leaving));
    });
}

#[test]
fn a_machine_gets_no_second_voter_while_another_recruit_cannot_write_its_log() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let leader = scene.world.leader();
        let followers = Vec::from_iter(voters(&scene).into_iter().filter(|&it| Some(it) != leader));
        let seconds = Vec::from_iter(followers.iter().map(|host| scene.world.add_host(host.0)));
        scene.world.until("they have joined", |it| seconds.iter().all(|&host| it.is_ready(host)));
        scene.world.block_log(seconds[1]);
        switch_off(&mut scene, followers[1]);
        scene.world.drain(followers[0]);
        scene.world.until("it votes", |it| it.ledger().voters.contains(&seconds[0].address()));
        assert!(!voters(&scene).contains(&followers[0]));
    });
}

#[test]
fn a_voter_with_no_data_that_is_killed_just_after_sigterm_keeps_its_seat() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        let host = scene.follower();
        let node = scene.member(host).id;
        scene.world.call(Request::Delete { sim: scene.sim }).unwrap();
        scene.world.drain(host);
        scene.world.until("it drains", |it| it.ledger().member(node).draining);
        scene.world.pass(SECOND / 2);
        switch_off(&mut scene, host);
        assert_eq!(scene.world.configured_voters(), 5);
    });
}

#[test]
fn the_survivor_of_a_pair_accepts_no_run_in_the_first_moments_after_a_declaration() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 2, |_| {});
        let (survivor, partner) = (scene.world.leader().unwrap(), scene.follower());
        let before = scene.simulation().until;
        scene.world.block_log(partner);
        scene.world.declare_losses();
        scene.world.elect();
        let run = Request::Run { sim: scene.sim, until: before + 3 };
        scene.world.call_and_forget(survivor, run, SECOND);
        scene.world.pass(2 * SECOND);
        assert_eq!(voters(&scene), [survivor]);
        assert_eq!(scene.simulation().until, before);
    });
}

#[test]
fn a_drain_ends_although_a_removed_voters_machine_has_only_a_node_that_is_down() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 7, |_| {});
        let voter = scene.follower();
        let [second, leaving] = [voter, scene.last_follower()].map(|it| scene.world.add_host(it.0));
        scene.world.until("they have joined", |it| it.is_ready(second) && it.is_ready(leaving));
        switch_off(&mut scene, second);
        let node = scene.member(voter).id;
        scene.world.destroy(voter);
        scene.world.until("it is down", |it| !it.ledger().member(node).is_alive());
        scene.world.call(Request::Remove { node }).unwrap();
        let node = scene.member(leaving).id;
        scene.world.drain(leaving);
        scene.world.until("it has left", |world| world.ledger().members.get(node).is_none());
    });
}

#[test]
fn a_voter_drains_beside_a_recruit_that_cannot_write_its_log() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3 + seed as usize % 3, |_| {});
        let (leaving, recruit) = (scene.follower(), scene.world.add_host(9));
        scene.world.block_log(recruit);
        scene.world.until("it has joined", |it| it.is_ready(recruit));
        scene.world.drain(leaving);
        scene.world.until("it has left", |world| !world.hosts().contains(&leaving));
    });
}
