//! Two labelled rooms, with a witness and without. The checkers judge the rooms of every copy.

use std::collections::BTreeSet;
use std::time::Duration;

use stratus_protocol::ledger::{ANCHOR_INTERVAL, NodeHealth};
use stratus_protocol::{Error, Request};
use stratus_simulator::{HostId, Racks, Slowness, WITNESS_MACHINE, World};
use stratus_store::Failure;

use crate::racks::{await_safety, scene_on, votes_of, work_without};
use crate::scene::{SECOND, Scene, each_seed};

fn rooms(seed: u64, sizes: [usize; 2]) -> Scene {
    let mut scene = scene_on(seed, sizes.iter().sum(), Racks::of(&sizes));
    scene.world.until("all vote", |it| it.has_all_its_voters());
    scene
}

fn with_witness(seed: u64, sizes: [usize; 2]) -> (Scene, HostId) {
    let mut scene = rooms(seed, sizes);
    let witness = scene.world.add_host(WITNESS_MACHINE);
    await_safety(&mut scene);
    (scene, witness)
}

fn await_both_rooms(world: &mut World) {
    world.until("every value is in both rooms, and in no fourth place", |world| {
        world.pass(SECOND / 10);
        world.rack_risk().is_none()
            && world.ledger().parcels.values().all(|it| it.holders.len() == 3)
    });
}

#[test]
fn batches_and_commits_go_on_when_either_room_is_destroyed_and_expiry_once_it_is_removed() {
    each_seed(|seed| {
        for room in 0..2 {
            let (mut scene, witness) =
                with_witness(seed, [[4, 4], [3, 3], [9, 3]][seed as usize % 3]);
            let lost = scene.world.in_rack(room);
            assert_eq!((scene.world.configured_voters(), votes_of(&scene.world, &lost)), (5, 2));
            let nodes = Vec::from_iter(lost.iter().map(|&host| scene.member(host).id));
            work_without(&mut scene, &lost);
            scene.world.run(scene.sim, ANCHOR_INTERVAL + 5).unwrap();
            scene.world.pass(30 * SECOND);
            assert_eq!(scene.simulation().oldest(), 0);
            nodes
                .into_iter()
                .for_each(|node| _ = scene.world.call(Request::Remove { node }).unwrap());
            let sim = scene.sim;
            scene.world.until("anchors expire", |it| it.ledger().simulations[&sim].oldest() > 0);
            assert_eq!(scene.world.stored_bytes(witness), 0);
            assert_ne!(scene.world.leader(), Some(witness));
        }
    });
}

#[test]
fn a_room_that_was_out_still_has_its_anchor_and_the_history_of_its_batches() {
    each_seed(|seed| {
        let (mut scene, _) = with_witness(seed, [3, 3]);
        let (sim, rows) = (scene.sim, scene.rows(3));
        let send = |scene: &mut Scene| {
            Vec::from_iter((0..4).map(|n| scene.world.observe(sim, &n.to_string(), rows.clone())))
        };
        scene.world.run(sim, ANCHOR_INTERVAL - 1).unwrap();
        let acks = send(&mut scene);
        await_both_rooms(&mut scene.world);
        // A room that cannot write keeps its votes, so it needs no rescue however long it is out.
        let [lost, left] = [0, 1].map(|it| scene.world.in_rack((it + seed as usize) % 2));
        left.iter().for_each(|&host| scene.world.fail_disk(host, Some(Failure::Writes)));
        scene.world.run(sim, ANCHOR_INTERVAL).unwrap();
        scene.world.pass(5 * SECOND);
        assert!(scene.world.ledger().is_a_room_out());
        lost.iter().for_each(|&host| scene.world.destroy(host));
        scene.world.heal();
        scene.world.run(sim, ANCHOR_INTERVAL + 1).unwrap();
        assert_eq!(send(&mut scene), acks);
        scene.observe("new");
    });
}

#[test]
fn seals_and_expiry_wait_for_a_room_that_is_out_and_go_on_when_it_is_back() {
    each_seed(|seed| {
        let (mut scene, _) = with_witness(seed, [3, 3]);
        let (sim, out) = (scene.sim, scene.world.in_rack(seed as usize % 2));
        out.iter().for_each(|&host| scene.world.cut_power(host));
        scene.world.until("the room is out", |it| it.ledger().is_a_room_out());
        let before = Vec::from_iter(scene.simulation().files());
        (0..20).for_each(|number| _ = scene.observe(&number.to_string()));
        scene.world.run(sim, 2 * ANCHOR_INTERVAL).unwrap();
        scene.world.pass(30 * SECOND);
        assert_eq!(scene.simulation().oldest(), 0);
        assert_eq!(Vec::from_iter(scene.simulation().files()), before);
        out.iter().for_each(|&host| scene.world.start(host));
        scene.await_sealing();
        scene.world.until("anchors expire", |it| {
            it.ledger().simulations[&sim].oldest() == 2 * ANCHOR_INTERVAL
        });
    });
}

#[test]
fn the_loss_of_a_room_or_of_one_node_needs_no_new_plan() {
    each_seed(|seed| {
        let (mut scene, _) = with_witness(seed, [4, 4]);
        scene.start_running(1_000_000);
        let placement = scene.head().open.back().unwrap().clone();
        let hosts = scene.world.holders();
        for lost in hosts.chunks(1).chain(hosts.chunks(4)) {
            let mut after = placement.clone();
            after.absent.extend(lost.iter().map(|&host| scene.member(host).id));
            for position in 0..after.plan.assignments.len() {
                let holders = Vec::from_iter(after.active_holders(position));
                let rooms = BTreeSet::from_iter(holders.iter().map(|&it| scene.host_of(it).0 / 4));
                assert_eq!((holders.len(), rooms.len()), (2, if lost.len() == 1 { 2 } else { 1 }));
            }
        }
    });
}

#[test]
fn what_was_confirmed_in_one_room_is_copied_when_the_other_returns_and_that_can_then_do_alone() {
    each_seed(|seed| {
        let (mut scene, _) = with_witness(seed, [4, 4]);
        let [first, second] = [0, 1].map(|room| scene.world.in_rack(room));
        let early = Vec::from_iter(scene.world.ledger().parcels.keys().copied());
        first.iter().for_each(|&host| scene.world.cut_power(host));
        scene.observe("alone");
        scene.world.run(scene.sim, 12).unwrap();
        scene.world.pass([SECOND, 30 * SECOND][seed as usize % 2]);
        assert!(scene.world.ledger().lacking_copies() > 0);
        scene.world.heal();
        scene.world.until("all are back", |it| first.iter().all(|&host| it.is_ready(host)));
        let exposed = scene.world.values_in_one_rack();
        assert!(early.into_iter().all(|it| !exposed.contains(&stratus_protocol::Name::Parcel(it))));
        await_both_rooms(&mut scene.world);
        await_safety(&mut scene);
        work_without(&mut scene, &second);
    });
}

#[test]
fn one_room_keeps_working_while_only_the_witness_reaches_both() {
    each_seed(|seed| {
        let (mut scene, witness) = with_witness(seed, [4, 4]);
        let [first, second] = [0, 1].map(|room| scene.world.in_rack(room));
        scene.start_running(20);
        scene.world.cut(&first, &second);
        scene.world.cut(&second, &first);
        scene.world.pass(20 * SECOND);
        let leader = scene.world.leader().unwrap();
        assert_ne!(leader, witness);
        scene.observe("cut");
        scene.world.run(scene.sim, 30).unwrap();
        let losing = if first.contains(&leader) { second[0] } else { first[0] };
        let wait = Request::Wait { sim: scene.sim, iteration: 30 };
        let reply = scene.world.call_once(losing, wait, 3 * SECOND);
        assert!(matches!(reply, Some(Err(Error::Unavailable(_)))), "{reply:?}");
        for _ in 0..120 {
            scene.world.pass(SECOND);
            assert_eq!(scene.world.leader(), Some(leader));
        }
        scene.world.heal();
        await_both_rooms(&mut scene.world);
    });
}

#[test]
fn a_distant_witness_costs_no_node_its_work_and_keeps_its_vote() {
    each_seed(|seed| {
        let (mut scene, witness) = with_witness(seed, [3, 3]);
        let link_byte = Duration::from_micros(1);
        scene
            .world
            .set_slowness(witness, Slowness { link: 20, disk: 100, link_byte, ..Slowness::NONE });
        let late =
            |world: &World| world.ledger().members.holders().map(|it| it.times_late).sum::<u32>();
        let before = late(&scene.world);
        scene.world.run(scene.sim, 40).unwrap();
        assert_eq!(late(&scene.world), before);
        assert_eq!(votes_of(&scene.world, &[witness]), 1);
    });
}

#[test]
fn a_witness_that_is_lost_or_drained_stops_nothing_and_the_status_says_what_a_room_then_needs() {
    each_seed(|seed| {
        let (mut scene, witness) = with_witness(seed, [4, 4]);
        let needs = |world: &World| {
            let losses = world.ledger().room_losses(world.voting_hosts().len());
            BTreeSet::from_iter(losses.into_iter().map(|it| it.command))
        };
        assert_eq!(needs(&scene.world), [None].into());
        scene.world.cut_power(witness);
        scene.observe("without");
        scene.world.run(scene.sim, 5).unwrap();
        scene.world.pass(30 * SECOND);
        assert_eq!(needs(&scene.world), [Some("stratus declare-lost")].into());
        scene.world.start(witness);
        await_safety(&mut scene);
        scene.world.drain(witness);
        scene
            .world
            .until("it has left", |it| !it.hosts().contains(&witness) && it.has_all_its_voters());
        scene.world.pass(SECOND);
        assert_eq!(needs(&scene.world), [None, Some("stratus rescue")].into());
    });
}

#[test]
fn without_a_witness_the_room_with_fewer_votes_can_be_destroyed() {
    each_seed(|seed| {
        let (sizes, voters) = [([4, 4], 7), ([9, 3], 7), ([7, 1], 5)][seed as usize % 3];
        let mut scene = rooms(seed, sizes);
        assert_eq!(scene.world.configured_voters(), voters);
        assert_eq!(scene.world.values_in_one_rack(), BTreeSet::new());
        let losses = scene.world.ledger().room_losses(voters);
        let spare = losses.iter().position(|it| it.command.is_none()).unwrap();
        let lost = scene.world.in_rack(spare);
        work_without(&mut scene, &lost);
    });
}

#[test]
fn batches_go_on_while_the_only_disk_of_a_room_fails() {
    each_seed(|seed| {
        let mut scene = rooms(seed, [3, 1]);
        scene.world.fail_disk(HostId(3), Some(Failure::Flushes));
        scene.observe("beside a failing disk");
        scene.world.run(scene.sim, 3).unwrap();
        scene.world.heal();
        scene.world.until("both rooms have all", |it| it.values_in_one_rack().is_empty());
    });
}

#[test]
fn a_machine_drains_while_the_other_room_is_down() {
    each_seed(|seed| {
        let (mut scene, _) = with_witness(seed, [5, 3]);
        let down = scene.world.in_rack(1);
        down.iter().for_each(|&host| scene.world.cut_power(host));
        scene.world.pass(30 * SECOND);
        assert!(down.iter().all(|&host| scene.member(host).health == NodeHealth::Down));
        let losses = scene.world.ledger().room_losses(scene.world.voting_hosts().len());
        let needs = losses.iter().map(|it| (it.command, it.has_only_copies));
        assert_eq!(Vec::from_iter(needs), [(None, true), (None, false)]);
        let leaving = HostId(seed as usize % 5);
        scene.world.drain(leaving);
        scene.world.until("it has left", |it| !it.hosts().contains(&leaving));
        scene.world.run(scene.sim, 3).unwrap();
    });
}

#[test]
fn a_witness_is_no_machine_for_copies() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 2, |_| {});
        let witness = scene.world.add_host(WITNESS_MACHINE);
        scene.world.until("it votes", |it| it.is_ready(witness) && it.has_all_its_voters());
        assert_eq!((scene.world.configured_voters(), scene.world.ledger().copies_wanted()), (3, 2));
        scene.observe("batch");
        scene.world.run(scene.sim, 12).unwrap();
        scene.world.destroy(HostId(seed as usize % 2));
        scene.world.read(scene.sim, 12).unwrap();
        scene.world.pass(30 * SECOND);
        assert_eq!(scene.world.stored_bytes(witness), 0);
    });
}
