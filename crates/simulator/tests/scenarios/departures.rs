//! A machine counts until it has left, and leaves only when the others keep every promise without it.

use std::collections::BTreeSet;

use stratus_protocol::{Error, Request};
use stratus_simulator::{HostId, Racks, World};

use crate::racks::{await_safety, scene_on};
use crate::scene::{SECOND, Scene, each_seed};
use crate::voters::switch_off;

/// Begins a drain, and cuts the power before the node can leave.
fn interrupt_a_drain(scene: &mut Scene, host: HostId) {
    let node = scene.member(host).id;
    scene.world.drain(host);
    scene.world.until("it drains", |it| it.ledger().member(node).draining);
    switch_off(scene, host);
}

fn drain_together(scene: &mut Scene, hosts: &[HostId], mut check: impl FnMut(&World)) {
    hosts.iter().for_each(|&host| scene.world.drain(host));
    let mut checked = None;
    scene.world.until("they have left", |world| {
        if checked.replace(world.ledger().index) != Some(world.ledger().index) {
            check(world);
        }
        world.hosts().iter().all(|host| !hosts.contains(host))
    });
}

#[test]
fn batches_keep_three_copies_until_the_fourth_machine_has_left() {
    each_seed(|seed| {
        let mut scene = scene_on(seed, 4 + seed as usize % 4, Racks::default());
        let leaving = scene.world.hosts().split_off(2);
        leaving.iter().for_each(|&host| scene.world.drain(host));
        scene.world.until("all drain", |it| !it.ledger().has_machines(3, |it| it.is_staying()));
        scene.observe("during the drains");
        drain_together(&mut scene, &leaving, |world| {
            let fewest = world.ledger().parcels.values().map(|it| it.holders.len()).min();
            assert!(fewest >= Some(3) || world.ledger().members.len() < 4);
        });
    });
}

#[test]
fn an_interrupted_drain_leaves_five_machines_four_voters() {
    each_seed(|seed| {
        let mut labelled = scene_on(seed, 5, Racks::of(&[2, 2, 1]));
        let mut short_of_one = scene_on(seed, 5, Racks::default());
        switch_off(&mut short_of_one, HostId(4));
        for scene in [&mut labelled, &mut short_of_one] {
            interrupt_a_drain(scene, HostId(seed as usize % 4));
            assert_eq!(scene.world.voting_hosts().len(), 4);
        }
    });
}

#[test]
fn a_voter_that_stops_just_after_it_has_given_up_its_seat_is_taken_out() {
    each_seed(|seed| {
        let mut scene = scene_on(seed, 5, Racks::default());
        switch_off(&mut scene, HostId(4));
        let leaving = scene.follower();
        scene.world.drain(leaving);
        scene.world.until("it has no vote", |it| !it.voting_hosts().contains(&leaving));
        assert_eq!(scene.world.voting_hosts().len(), 4);
        scene.world.cut_power(leaving);
        scene.world.until("it has left", |it| it.ledger().members.len() == 4);
    });
}

#[test]
fn the_next_leader_takes_out_a_voter_for_whose_drain_the_floor_has_fallen() {
    each_seed(|seed| {
        let (mut scene, leaving) = (scene_on(seed, 5, Racks::default()), HostId(2));
        [3, 4].into_iter().for_each(|host| switch_off(&mut scene, HostId(host)));
        scene.world.drain(leaving);
        scene.world.until("it has no vote", |it| !it.voting_hosts().contains(&leaving));
        scene.world.cut_power(leaving);
        scene.world.elect();
        scene.world.until("it has left", |it| it.ledger().members.len() == 4);
    });
}

#[test]
fn a_drain_that_needs_machines_which_stay_down_is_given_up_and_not_resumed() {
    each_seed(|seed| {
        let (machines, racks) =
            [(6, Racks::default()), (5, Racks::of(&[2, 1, 1, 1]))][seed as usize % 2].clone();
        let (mut scene, leaving) = (scene_on(seed, machines, racks), HostId(2));
        (3..machines).for_each(|host| switch_off(&mut scene, HostId(host)));
        let node = scene.member(leaving).id;
        scene.world.drain(leaving);
        scene.world.call(Request::Drain { node }).unwrap();
        scene.world.pass(60 * SECOND);
        scene.world.until("it stops", |it| !it.is_ready(leaving));
        scene.world.until("it is back", |it| it.is_ready(leaving));
        assert!(scene.world.ledger().member(node).is_staying());
        assert_eq!(scene.world.ledger().members.len(), machines);
        scene.observe("afterwards");
    });
}

#[test]
fn every_batch_is_in_two_racks_while_all_racks_but_one_drain() {
    each_seed(|seed| {
        let mut scene = scene_on(seed, 9, Racks::of(&[3, 3, 2, 1]));
        await_safety(&mut scene);
        let leaving = scene.world.hosts().split_off(3);
        leaving.iter().for_each(|&host| scene.world.drain(host));
        scene.world.until("all drain", |it| !it.ledger().has_machines(4, |it| it.is_staying()));
        scene.observe("during the drains");
        drain_together(&mut scene, &leaving, |world| {
            let ledger = world.ledger();
            for parcel in ledger.parcels.values() {
                let racks = parcel.holders.iter().flat_map(|&it| ledger.member(it).location.rack);
                assert_ne!(BTreeSet::from_iter(racks).len(), 1);
            }
        });
    });
}

/// Ten unlabelled machines, whose batches are on the first, the second and the fourth.
fn grown_from_three(seed: u64, racks: Racks) -> Scene {
    let mut scene = scene_on(seed, 2, racks);
    let third = scene.world.add_host(3);
    scene.world.until("it has joined", |it| it.is_ready(third));
    scene.world.await_repair();
    for machine in [2, 4, 5, 6, 7, 8, 9] {
        let host = scene.world.add_host(machine);
        scene.world.until("it has joined", |it| it.is_ready(host));
    }
    scene
}

#[test]
fn a_machine_goes_only_when_no_third_of_the_rest_has_all_copies() {
    each_seed(|seed| {
        let (mut scene, between) = (grown_from_three(seed, Racks::default()), HostId(3));
        await_safety(&mut scene);
        let node = scene.member(between).id;
        if seed % 2 == 0 {
            scene.world.drain(between);
        } else {
            scene.world.destroy(between);
            scene.world.until("it is missed", |it| !it.ledger().member(node).is_reachable());
            scene.world.call(Request::Remove { node }).unwrap();
        }
        scene.world.until("it is gone", |it| it.ledger().members.get(node).is_none());
        assert_eq!(scene.world.values_in_one_rack(), BTreeSet::new());
    });
}

#[test]
fn labels_protect_only_once_the_last_machine_has_its_own() {
    each_seed(|seed| {
        let (mut racks, bare) =
            (Racks::by_machine(vec![0, 0, 1, 0, 1, 1, 1, 2, 2, 2]), seed as usize % 2);
        // The simulation is created on the first two, which must both have labels or both lack them.
        racks.unlabelled.extend([&[0, 1][..], &[3]][bare]);
        let mut scene = grown_from_three(seed, racks);
        if scene.world.racks.unlabelled.remove(&1) {
            scene.world.kill(HostId(1));
            scene.world.start(HostId(1));
        }
        scene.world.pass(30 * SECOND);
        assert!(scene.world.rack_risk().unwrap().ends_with(["m0 has none", "m3 has none"][bare]));
        scene.world.racks.unlabelled.clear();
        scene.world.kill(HostId(2 * bare));
        scene.world.start(HostId(2 * bare));
        await_safety(&mut scene);
        scene.world.in_rack(0).into_iter().for_each(|host| scene.world.destroy(host));
        scene.world.run(scene.sim, 3).unwrap();
    });
}

#[test]
fn most_of_an_unlabelled_cluster_can_drain_at_once() {
    each_seed(|seed| {
        let mut scene = scene_on(seed, 15, Racks::default());
        await_safety(&mut scene);
        let stays =
            |it: &HostId| [it.0 < 3, it.0.is_multiple_of(4), it.0 / 5 == 1][seed as usize % 3];
        let leaving = Vec::from_iter(scene.world.hosts().into_iter().filter(|it| !stays(it)));
        drain_together(&mut scene, &leaving, |it| assert_eq!(it.values_in_one_rack(), [].into()));
    });
}

/// As many batches as the disks accept.
fn filled(seed: u64, machines: usize, racks: Racks) -> Scene {
    const DISK_BYTES: u64 = 3 << 20;
    let mut world = World::new(seed);
    world.set_budgets(1 << 30, DISK_BYTES);
    world.racks = racks;
    let mut scene = Scene::in_world(world, seed, machines, |_| {});
    scene.world.hosts().into_iter().for_each(|it| scene.world.set_disk_capacity(it, DISK_BYTES));
    let sim = scene.world.create(scene.world.definition(scene.sim));
    for number in 0.. {
        let (id, rows, booking) = (number.to_string(), scene.rows(2000).into(), Default::default());
        let batch = Request::Observe { sim, id, rows, booking, key: 0, sender: None };
        let reply = scene.world.call_once(HostId(number % machines), batch, 60 * SECOND);
        if matches!(reply, Some(Err(Error::Unavailable(why))) if why.contains("full")) {
            break;
        }
    }
    scene
}

#[test]
fn a_drain_that_does_not_fit_is_given_up() {
    each_seed(|seed| {
        let mut scene = filled(seed, 5, Racks::default());
        let leaving = scene.follower();
        scene.world.drain(leaving);
        scene.world.until("it stops", |it| !it.is_ready(leaving));
        assert_eq!(scene.world.ledger().members.len(), 5);
        scene.world.run(scene.sim, 3).unwrap();
    });
}

#[test]
fn third_copies_leave_room_for_commits_and_the_status_foresees_the_shortage() {
    each_seed(|seed| {
        let mut scene = filled(seed, 6, Racks::of(&[2, 2, 2]));
        assert!(scene.world.rack_risk().unwrap().contains("GB of disk are needed"));
        scene.world.in_rack(2).into_iter().for_each(|host| switch_off(&mut scene, host));
        scene.world.run(scene.sim, 5).unwrap();
        assert!(scene.world.ledger().parcels.values().all(|it| it.holders.len() >= 2));
    });
}

#[test]
fn the_status_counts_no_copy_on_a_silent_machine() {
    let mut scene = grown_from_three(0, Racks::by_machine(vec![0, 0, 1, 1, 1, 2, 2, 3, 3, 4]));
    let node = scene.member(HostId(2)).id;
    scene.world.destroy(HostId(2));
    scene.world.until("it is missed", |it| !it.ledger().member(node).is_reachable());
    assert!(scene.world.rack_risk().unwrap().ends_with("have no copy in a second rack"));
}

#[test]
fn a_removal_ends_although_short_runs_keep_making_new_commits() {
    each_seed(|seed| {
        let (mut scene, lost) = (Scene::new(seed, 8, |_| {}), HostId(1 + seed as usize % 6));
        let (definition, node) = (scene.world.definition(scene.sim), scene.member(lost).id);
        let sims = Vec::from_iter((0..8).map(|_| scene.world.create(definition.clone())));
        scene.world.destroy(lost);
        scene.world.until("it is missed", |it| !it.ledger().member(node).is_reachable());
        let mut runs = (1..50).flat_map(|until| sims.iter().map(move |&sim| (sim, until)));
        for _ in 0..sims.len() {
            let (sim, until) = runs.next().unwrap();
            scene.world.run(sim, until).unwrap();
        }
        while scene.world.ledger().members.len() == 8 {
            let (sim, until) = runs.next().expect("it should have ended by now");
            scene.world.run(sim, until).unwrap();
            scene.world.call_once(HostId(0), Request::Remove { node }, SECOND / 100);
        }
    });
}

#[test]
fn drains_and_joins_end_although_short_runs_keep_making_new_commits() {
    each_seed(|seed| {
        let (mut scene, is_drain) = (Scene::new(seed, 8, |_| {}), seed % 2 == 0);
        let definition = scene.world.definition(scene.sim);
        let sims = Vec::from_iter((0..8).map(|_| scene.world.create(definition.clone())));
        match is_drain {
            true => scene.world.drain(HostId(1 + seed as usize % 6)),
            false => (8..15).for_each(|machine| _ = scene.world.add_host(machine)),
        }
        let has_ended = |world: &World| {
            let members = world.ledger().members.iter().filter(|it| !it.is_joining);
            members.count() == if is_drain { 7 } else { 15 }
        };
        let mut runs = (1..50).flat_map(|until| sims.iter().map(move |&sim| (sim, until)));
        while !has_ended(&scene.world) {
            let (sim, until) = runs.next().expect("it should have ended by now");
            scene.world.run(sim, until).unwrap();
        }
    });
}

/// Whether a drain ends while another voter is down, perhaps after the two have exchanged addresses.
fn drain_ends_beside_a_down_voter(has_its_address: bool) -> bool {
    let (mut scene, [leaving, down]) = (Scene::new(0, 6, |_| {}), [1, 2].map(HostId));
    [leaving, down].into_iter().for_each(|host| scene.world.kill(host));
    if has_its_address {
        scene.world.swap_addresses(leaving, down);
    }
    scene.world.start(leaving);
    scene.world.pass(30 * SECOND);
    scene.world.drain(leaving);
    let is_draining = |world: &mut World| world.ledger().members.iter().any(|it| it.draining);
    scene.world.until("it begins", is_draining);
    scene.world.pass(120 * SECOND);
    !is_draining(&mut scene.world)
}

#[test]
fn a_drain_ends_on_a_node_that_has_the_address_of_a_voter_that_is_down() {
    assert!(drain_ends_beside_a_down_voter(false));
    assert!(drain_ends_beside_a_down_voter(true), "the drain has not ended");
}

#[test]
fn a_drain_ends_at_the_recorded_address_of_a_voter_that_has_since_joined_at_another() {
    each_seed(|seed| {
        let (mut scene, [leaving, down, third]) =
            (Scene::new(seed, 7, |_| {}), [1, 2, 3].map(HostId));
        let (node, recorded) = (scene.member(down).id, scene.member(down).address);
        scene.world.swap_addresses(down, third);
        scene.world.swap_addresses(leaving, third);
        // It stops before the consensus layer has found it at its new address.
        scene.world.start(down);
        scene.world.until("it has joined", |it| it.ledger().member(node).address != recorded);
        scene.world.kill(down);
        [leaving, third].into_iter().for_each(|host| scene.world.start(host));
        scene.world.pass(30 * SECOND);
        drain_together(&mut scene, &[leaving], |_| {});
    });
}

#[test]
fn a_voter_drains_although_its_machines_former_node_is_listed_at_another_voters_address() {
    each_seed(|seed| {
        let (mut scene, [leaving, other]) = (Scene::new(seed, 6, |_| {}), [1, 2].map(HostId));
        scene.world.swap_addresses(leaving, other);
        scene.world.replace_disk(leaving, None);
        for host in [leaving, other] {
            scene.world.start(host);
            scene.world.until("it has joined", |it| it.is_ready(host));
        }
        scene.world.pass(30 * SECOND);
        drain_together(&mut scene, &[leaving], |_| {});
    });
}

#[test]
fn a_drain_is_given_up_if_only_machines_that_are_down_could_take_the_fourth_vote() {
    each_seed(|seed| {
        let mut scene = scene_on(seed, 9, Racks::of(&[1; 9]));
        [7, 8].into_iter().for_each(|host| switch_off(&mut scene, HostId(host)));
        drain_together(&mut scene, &[4, 5, 6].map(HostId), |_| {});
        let leaving = HostId(seed as usize % 4);
        scene.world.drain(leaving);
        scene.world.until("it stops", |it| !it.is_ready(leaving));
        scene.world.until("it is back", |it| it.is_ready(leaving));
        assert_eq!((scene.world.ledger().members.len(), scene.world.voting_hosts().len()), (6, 4));
        scene.world.start(HostId(8));
        drain_together(&mut scene, &[leaving], |_| {});
    });
}
