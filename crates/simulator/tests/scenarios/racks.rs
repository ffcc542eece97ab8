//! Any one rack can be lost. The checkers also judge the racks of every copy, at every entry.

use std::collections::BTreeSet;

use stratus_protocol::Request;
use stratus_protocol::ledger::NodeHealth;
use stratus_simulator::{HostId, Racks, Slowness, World};
use stratus_store::Failure;

use crate::scene::{SECOND, Scene, each_seed};
use crate::voters::switch_off;

pub fn scene_on(seed: u64, machines: usize, racks: Racks) -> Scene {
    let mut world = World::new(seed);
    world.set_budgets(1 << 30, 1 << 30);
    world.racks = racks;
    let mut scene = Scene::in_world(world, seed, machines, |_| {});
    (0..12).for_each(|number| _ = scene.observe(&format!("early {number}")));
    let sim = scene.simulation().clone();
    let assigned = scene.world.new_assignment(&sim, 2, None);
    scene.world.assign(sim.id, &assigned).unwrap();
    scene
}

pub fn await_safety(scene: &mut Scene) {
    scene.world.until("a rack can be lost", |world| {
        world.pass(SECOND / 10);
        world.has_all_its_voters() && world.rack_risk().is_none()
    });
}

pub fn votes_of(world: &World, hosts: &[HostId]) -> usize {
    hosts.iter().filter(|it| world.ledger().voters.contains(&it.address())).count()
}

pub fn work_without(scene: &mut Scene, lost: &[HostId]) {
    let until = scene.simulation().until + 8;
    scene.start_running(until);
    lost.iter().for_each(|&host| scene.world.destroy(host));
    scene.observe("late");
    scene.world.run(scene.sim, until + 2).unwrap();
    scene.world.read(scene.sim, scene.simulation().oldest()).unwrap();
    scene.world.await_repair();
}

#[test]
fn a_third_voter_of_the_large_rack_stands_in_for_a_lost_rack_until_that_is_removed() {
    each_seed(|seed| {
        let mut scene = scene_on(seed, 6, Racks::of(&[4, 1, 1]));
        scene.world.until("four vote", |it| it.has_all_its_voters());
        let (large, lost) = (scene.world.in_rack(0), scene.world.in_rack(2));
        let node = scene.member(lost[0]).id;
        work_without(&mut scene, &lost);
        scene.world.pass(60 * SECOND);
        assert_eq!((scene.world.configured_voters(), votes_of(&scene.world, &large)), (5, 3));
        assert!(!scene.world.are_majority(&large));
        scene.world.call(Request::Remove { node }).unwrap();
        scene.world.until("all five vote", |it| it.ledger().voters.len() == 5);
    });
}

#[test]
fn the_large_racks_voters_may_fail_in_turn_while_one_machine_runs_outside_it() {
    each_seed(|seed| {
        let sizes =
            [[4, 1, 1], [3, 1, 1], [4, 2, 1], [5, 1, 2], [3, 2, 2], [4, 4, 4]][seed as usize % 6];
        let mut scene = scene_on(seed, sizes.iter().sum(), Racks::of(&sizes));
        scene.world.until("all vote", |it| it.has_all_its_voters());
        let (large, away) = (scene.world.in_rack(0), scene.world.hosts().split_off(sizes[0] + 1));
        away.into_iter().for_each(|host| switch_off(&mut scene, host));
        for until in 3..=sizes[0] as u64 {
            assert!(!scene.world.are_majority(&large));
            let votes = |it: &&HostId| scene.world.ledger().voters.contains(&it.address());
            let voter = *large.iter().find(votes).unwrap();
            switch_off(&mut scene, voter);
            scene.observe(&format!("without {voter}"));
            scene.world.run(scene.sim, until).unwrap();
        }
        scene.world.heal();
        scene
            .world
            .until("the votes are back", |it| it.has_all_its_voters() && votes_of(it, &large) == 2);
    });
}

#[test]
fn a_racks_machines_drain_in_turn_while_another_rack_is_down() {
    each_seed(|seed| {
        for sizes in [[4, 2, 2], [4, 2, 1], [4, 1, 2], [4, 1, 1]] {
            let mut scene = scene_on(seed, sizes.iter().sum(), Racks::of(&sizes));
            scene.world.until("all vote", |it| it.has_all_its_voters());
            let [large, leaving, down] = [0, 1, 2].map(|rack| scene.world.in_rack(rack));
            down.into_iter().for_each(|host| switch_off(&mut scene, host));
            for (until, &host) in (3..).zip(&leaving) {
                assert!(!scene.world.are_majority(&large));
                scene.world.drain(host);
                scene.world.until("it has left", |world| !world.hosts().contains(&host));
                assert!(scene.world.voting_hosts().len() >= 4);
                scene.world.run(scene.sim, until).unwrap();
            }
            scene.world.recover_unaided();
        }
    });
}

#[test]
fn work_goes_on_without_any_one_labelled_rack_however_uneven_they_are() {
    let layouts: [(&[usize], usize); 6] = [
        (&[4, 4, 4], 6),
        (&[3, 3, 3, 3, 3], 7),
        (&[8, 2, 1], 5),
        (&[2, 2, 2], 6),
        (&[6, 1, 1, 1], 5),
        (&[1, 1, 1, 1], 4),
    ];
    each_seed(|seed| {
        let (sizes, voters) = layouts[seed as usize % layouts.len()];
        for rack in [0, sizes.len() - 1] {
            let mut scene = scene_on(seed, sizes.iter().sum(), Racks::of(sizes));
            await_safety(&mut scene);
            let lost = scene.world.in_rack(rack);
            assert_eq!(scene.world.configured_voters(), voters);
            assert!(votes_of(&scene.world, &lost) <= 2);
            work_without(&mut scene, &lost);
        }
    });
}

#[test]
fn without_labels_work_goes_on_without_any_third_of_the_names() {
    each_seed(|seed| {
        let machines = [12, 15, 20][seed as usize % 3];
        let mut scene = scene_on(seed, machines, Racks::default());
        await_safety(&mut scene);
        scene.world.pass(5 * SECOND);
        let hosts = scene.world.hosts();
        assert!(hosts.windows(machines / 4).all(|it| votes_of(&scene.world, it) <= 2));
        let mut thirds = hosts.windows(machines / 3).cycle();
        work_without(&mut scene, thirds.nth(seed as usize % 64 * 2).unwrap());
    });
}

#[test]
fn a_partly_labelled_cluster_goes_by_names_and_says_so() {
    each_seed(|seed| {
        let mut racks = Racks::by_machine(vec![0, 1, 2, 0, 1, 2, 0, 1, 2, 0, 1, 2]);
        let mut scene = scene_on(seed, 12, racks.clone().without_labels());
        racks.unlabelled = BTreeSet::from([0, 1, 7]);
        scene.world.racks = racks;
        for host in (2..12).filter(|&it| it != 7).map(HostId) {
            scene.world.kill(host);
            scene.world.start(host);
            scene.world.until("it is back", |it| it.is_ready(host));
        }
        scene.world.await_repair();
        scene.world.until("the votes are spread", |it| {
            it.has_all_its_voters() && it.ledger().are_votes_spread(None)
        });
        let risk = scene.world.rack_risk().unwrap();
        assert!(risk.starts_with("labels protect nothing until every machine has one"), "{risk}");
        assert_eq!(scene.world.configured_voters(), 7);
        let hosts = scene.world.hosts();
        work_without(&mut scene, hosts.chunks(4).nth(seed as usize % 3).unwrap());
    });
}

#[test]
fn a_new_cluster_takes_no_simulation_until_its_last_machine_has_a_label() {
    each_seed(|seed| {
        // By name, the machines of each rack are in different thirds.
        let mut racks = Racks::by_machine(vec![0, 1, 2, 0, 1, 2, 0, 1, 2]);
        racks.unlabelled.insert(0);
        // The simulated operator gives the label when the simulation is refused.
        let mut scene = scene_on(seed, 9, racks);
        assert!(scene.world.ledger().do_labels_count());
        await_safety(&mut scene);
        let lost = scene.world.in_rack(seed as usize % 3);
        work_without(&mut scene, &lost);
    });
}

#[test]
#[should_panic(expected = "one rack has every copy")]
fn batches_span_racks_although_a_running_cluster_was_labelled_only_in_part() {
    let mut racks = Racks::by_machine(vec![0, 1, 2, 3]);
    let mut scene = scene_on(0, 12, racks.clone().without_labels());
    racks.unlabelled.insert(0);
    scene.world.racks = racks;
    for host in (0..12).filter(|it| it % 4 > 0).map(HostId) {
        scene.world.kill(host);
        scene.world.start(host);
        scene.world.until("it is back", |it| it.is_ready(host));
    }
    scene.world.await_repair();
    (0..20).for_each(|number| _ = scene.observe(&number.to_string()));
    for parcel in scene.world.ledger().parcels.values() {
        let racks = BTreeSet::from_iter(parcel.holders.iter().map(|&it| scene.host_of(it).0 % 4));
        assert!(racks.len() > 1, "one rack has every copy");
    }
}

#[test]
fn stored_data_and_votes_move_when_nodes_restart_with_labels() {
    each_seed(|seed| {
        // Each rack has the machines that are furthest apart by name.
        let racks = Racks::by_machine(vec![0, 1, 2, 3]);
        let mut scene = scene_on(seed, 12, racks.clone().without_labels());
        scene.world.run(scene.sim, 3).unwrap();
        let ledger = scene.world.ledger();
        let rack_of = |&node: &_| racks.rack_of(scene.host_of(node).0);
        let mut held = ledger.parcels.values().map(|it| it.holders.iter().map(rack_of).collect());
        let confined: BTreeSet<_> = held.find(|it: &BTreeSet<_>| it.len() == 1).unwrap();
        scene.world.racks = racks;
        for host in scene.world.hosts() {
            scene.world.kill(host);
            scene.world.start(host);
            scene.world.until("it is back", |world| world.is_ready(host));
        }
        await_safety(&mut scene);
        assert_eq!(scene.world.values_in_one_rack(), BTreeSet::new());
        scene.world.until("fourth copies are given up", |world| {
            world.ledger().parcels.values().all(|it| it.holders.len() == 3)
        });
        let lost = scene.world.in_rack(*confined.first().unwrap());
        work_without(&mut scene, &lost);
    });
}

#[test]
fn takeovers_and_hedged_uploads_use_both_racks_that_are_left() {
    each_seed(|seed| {
        let mut scene = scene_on(seed, 12, Racks::of(&[3, 6, 3]));
        await_safety(&mut scene);
        let lost = scene.world.in_rack(0);
        work_without(&mut scene, &lost);
        for host in scene.world.in_rack(2) {
            let until = scene.simulation().until + 6;
            scene.start_running(until);
            scene.world.set_disk_hung(host, true);
            (0..4).for_each(|number| _ = scene.observe(&format!("{host} {number}")));
            scene.world.run(scene.sim, until).unwrap();
            assert_eq!(scene.world.values_in_one_rack(), BTreeSet::new());
            scene.world.set_disk_hung(host, false);
            let node = scene.member(host).id;
            scene.world.until("it works", |it| it.ledger().member(node).health == NodeHealth::Up);
        }
    });
}

#[test]
fn a_drain_hands_its_copies_to_another_rack_than_the_other_holders() {
    each_seed(|seed| {
        let mut scene = scene_on(seed, 12, Racks::of(&[7, 3, 2]));
        for host in scene.world.in_rack(1).split_off(1) {
            let node = scene.member(host).id;
            scene.world.drain(host);
            scene.world.until("it has left", |world| world.ledger().members.get(node).is_none());
            assert_eq!(scene.world.values_in_one_rack(), BTreeSet::new());
        }
    });
}

#[test]
fn slow_nodes_that_are_alone_outside_a_rack_still_take_the_copies_of_anchors() {
    each_seed(|seed| {
        let mut scene = scene_on(seed, 7, Racks::of(&[5, 1, 1]));
        let risk = scene.world.rack_risk().unwrap();
        assert_eq!(risk, "fewer than 3 machines are outside rack r0");
        for host in scene.world.hosts().split_off(5) {
            scene.world.set_slowness(host, Slowness { processor: 30, ..Slowness::NONE });
        }
        (1..=6).for_each(|tens| scene.world.run(scene.sim, 10 * tens).unwrap());
        let sim = scene.sim;
        scene.world.until("an anchor expires", |it| it.ledger().simulations[&sim].oldest() == 50);
        assert_eq!(scene.world.values_in_one_rack(), BTreeSet::new());
        assert_eq!(scene.world.configured_voters(), 4);
    });
}

#[test]
fn a_large_rack_that_is_cut_off_loses_its_work_long_before_it_is_down() {
    let mut scene = scene_on(0, 39, Racks::of(&[13; 3]));
    await_safety(&mut scene);
    let leader = scene.world.leader().unwrap();
    let lost = scene.world.in_rack((leader.0 / 13 + 1) % 3);
    let others = Vec::from_iter(scene.world.hosts().into_iter().filter(|it| !lost.contains(it)));
    scene.world.cut(&lost, &others);
    scene.world.cut(&others, &lost);
    scene.world.pass(4 * SECOND);
    assert!(lost.iter().all(|&host| !scene.member(host).is_reachable()));
    assert!(scene.world.ledger().lacking_copies() > 0);
}

#[test]
fn a_new_leader_soon_takes_the_work_of_its_predecessors_silent_rack() {
    each_seed(|seed| {
        let mut scene = scene_on(seed, 9, Racks::of(&[3; 3]));
        await_safety(&mut scene);
        scene.start_running(1_000_000);
        let lost = scene.world.in_rack(scene.world.leader().unwrap().0 / 3);
        lost.iter().for_each(|&host| scene.world.set_paused(host, true));
        scene.world.until("another leads", |it| it.leader().is_some_and(|it| !lost.contains(&it)));
        scene.world.pass(SECOND * 6 / 5);
        assert!(lost.iter().all(|&host| !scene.member(host).is_reachable()));
    });
}

#[test]
fn leaders_that_keep_changing_do_not_put_off_repair() {
    each_seed(|seed| {
        let mut scene = scene_on(seed, 9, Racks::default());
        await_safety(&mut scene);
        let lost = scene.non_voter();
        scene.world.destroy(lost);
        for _ in 0..3 {
            scene.world.pass(4 * SECOND);
            let leader = scene.world.leader().unwrap();
            scene.world.set_paused(leader, true);
            scene.world.until("another leads", |it| it.leader().is_some_and(|new| new != leader));
            scene.world.set_paused(leader, false);
        }
        assert!(!scene.member(lost).is_alive());
    });
}

#[test]
fn one_rack_keeps_every_vote_and_is_reported() {
    let mut scene = scene_on(0, 8, Racks::of(&[8]));
    scene.world.run(scene.sim, 3).unwrap();
    assert_eq!(scene.world.configured_voters(), 7);
    assert_eq!(scene.world.rack_risk().unwrap(), "every machine has the same label");
}

#[test]
fn two_racks_of_one_machine_limit_the_votes_of_the_third() {
    for (sizes, voters) in [([2, 1, 1], 3), ([3, 1, 1], 4)] {
        let mut scene = scene_on(0, sizes.iter().sum(), Racks::of(&sizes));
        scene.world.run(scene.sim, 3).unwrap();
        assert_eq!(scene.world.configured_voters(), voters);
    }
}

#[test]
fn no_third_of_the_names_gets_most_of_the_votes_while_the_others_stop_in_turn() {
    each_seed(|seed| {
        let third = 3 + seed as usize % 3;
        let mut scene = scene_on(seed, 3 * third, Racks::default());
        await_safety(&mut scene);
        for host in (third..3 * third).filter(|it| it % third > 0) {
            switch_off(&mut scene, HostId(host));
            let voters = scene.world.voting_hosts();
            assert!(
                2 * voters.iter().filter(|it| it.0 < third).count() <= voters.len(),
                "{voters:?}"
            );
        }
        scene.observe("late");
        scene.world.run(scene.sim, 3).unwrap();
    });
}

#[test]
fn the_status_counts_the_vote_of_a_silent_machine_until_it_is_given_up() {
    each_seed(|seed| {
        let mut scene = scene_on(seed, 6, Racks::of(&[2, 2, 2]));
        await_safety(&mut scene);
        scene.world.kill(scene.follower());
        scene.world.until("it is missed", |it| it.ledger().voters.len() == 5);
        assert!(scene.world.rack_risk().unwrap().starts_with("only 3 of 6 votes"));
        scene.world.pass(30 * SECOND);
        assert_eq!(scene.world.rack_risk(), None);
    });
}

#[test]
fn the_status_counts_on_no_machine_that_cannot_write() {
    let mut scene = scene_on(0, 3, Racks::of(&[1, 1, 1]));
    await_safety(&mut scene);
    scene.world.fail_disk(scene.follower(), Some(Failure::Writes));
    scene.observe("late");
    assert!(scene.world.rack_risk().unwrap().starts_with("fewer than 2 machines work"));
}

#[test]
fn machines_that_restart_without_their_labels_are_refused_until_they_have_them() {
    each_seed(|seed| {
        let mut scene = scene_on(seed, 9, Racks::by_machine(vec![0, 1, 3, 4, 5, 2, 6, 0, 1]));
        await_safety(&mut scene);
        for machine in [2, 3, 4, 6] {
            let host = HostId(machine);
            scene.world.racks.unlabelled.insert(machine);
            scene.world.kill(host);
            scene.world.start(host);
            // The simulated operator gives the label to a node that is refused.
            scene.world.until("it is back", |it| {
                assert!(it.ledger().do_labels_count());
                it.is_ready(host)
            });
            assert_eq!(scene.world.racks.unlabelled, BTreeSet::new());
        }
        scene.world.pass(30 * SECOND);
        scene.world.check_disk_accounts();
        assert_eq!(scene.world.ledger().lacking_copies(), 0);
    });
}
