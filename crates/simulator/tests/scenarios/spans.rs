//! A leased commit past its retention is recomputed from its span, whatever else has happened.

use stratus_protocol::{Iteration, Name, Request, Response, SimId};
use stratus_simulator::World;

use crate::scene::{SECOND, Scene, each_seed};

/// A simulation whose steps read statistics, and whose batches soon end.
fn scene(seed: u64) -> Scene {
    let mut scene = Scene::new(seed, 2 + seed as usize % 4, |it| {
        (it.model.lifetime, it.model.reads_statistics) = (Some(12), true);
    });
    scene.world.set_times(SECOND / 1000, SECOND / 1_000_000);
    scene.world.set_message_time(SECOND / 10_000);
    scene
}

fn renew(scene: &mut Scene, iteration: Iteration) {
    let (sim, iteration) = (scene.sim, Some(iteration));
    scene.world.call(Request::TakeLease { sim, iteration, reader: None, user: None }).unwrap();
}

/// Runs to `iteration` through a batch and an assignment, and leases it.
fn lease_after_inputs(scene: &mut Scene, iteration: Iteration) {
    scene.world.run(scene.sim, iteration - 3).unwrap();
    scene.observe(&format!("before {iteration}"));
    let simulation = scene.simulation().clone();
    let assignment = scene.world.new_assignment(&simulation, 2, None);
    scene.world.assign(scene.sim, &assignment).unwrap();
    scene.world.run(scene.sim, iteration).unwrap();
    renew(scene, iteration);
}

fn expire_and_seal(scene: &mut Scene) {
    let sim = scene.sim;
    // A seal may fall between the last two batches, and a batch is never sealed alone.
    scene
        .world
        .until("no seal is due", |it| it.ledger().simulations[&sim].recent_batches.len() < 2);
    if !scene.simulation().recent_batches.is_empty() {
        scene.observe("second of a pair");
    }
    scene.world.run(sim, 300).unwrap();
    scene.world.until("they expire", |it| it.ledger().simulations[&sim].oldest() == 300);
    scene.await_sealing();
}

/// Damages every record of a commit, while the nodes are stopped.
fn lose(scene: &mut Scene, iteration: Iteration) {
    let (state, hosts) = (scene.simulation().state(iteration), scene.world.hosts());
    let world = &mut scene.world;
    hosts.iter().for_each(|&host| world.kill(host));
    for block in Vec::from_iter(world.ledger().checkpoints[&state].plan().blocks()) {
        hosts.iter().for_each(|&host| world.flip_bit_of(host, Name::Block(state.block(block))));
    }
    hosts.iter().for_each(|&host| world.start(host));
    world.until("all are back", |it| hosts.iter().all(|&host| it.is_ready(host)));
    assert!(!world.ledger().is_readable(state));
}

fn ask_for(scene: &mut Scene, iteration: Iteration) {
    let (sim, region) = (scene.sim, scene.simulation().definition.grid.whole());
    let read = Request::Read { sim, iteration, region, field: None, if_stored: false };
    scene.world.call_and_forget(scene.follower(), read, SECOND);
}

fn replayed(world: &World, sim: SimId) -> Option<Iteration> {
    world.ledger().runs_of(sim).find_map(|(_, run)| run.replay_to.map(|_| run.done))
}

fn fork(scene: &mut Scene, iteration: Iteration) -> SimId {
    match scene.world.call(Request::Fork(scene.fork(iteration))).unwrap() {
        Response::Simulation(sim) => sim,
        other => panic!("{other:?} is not a simulation"),
    }
}

#[test]
fn a_forks_span_outlasts_its_parent() {
    each_seed(|seed| {
        let mut scene = scene(seed);
        let parent = scene.sim;
        lease_after_inputs(&mut scene, 20);
        scene.sim = fork(&mut scene, 20);
        lease_after_inputs(&mut scene, 40);
        expire_and_seal(&mut scene);
        scene.world.call(Request::Delete { sim: parent }).unwrap();
        lose(&mut scene, 40);
        scene.world.read(scene.sim, 40).unwrap();
        scene.world.recover();
    });
}

#[test]
fn spans_on_both_sides_of_a_tag_outlast_it_and_change_no_fork_from_it() {
    each_seed(|seed| {
        let mut scene = scene(seed);
        let sim = scene.sim;
        [55, 60].into_iter().for_each(|it| lease_after_inputs(&mut scene, it));
        scene.world.call(Request::Tag { sim, tag: "between".into(), iteration: 60 }).unwrap();
        lease_after_inputs(&mut scene, 70);
        expire_and_seal(&mut scene);
        let child = fork(&mut scene, 60);
        scene.world.run(child, 75).unwrap();
        scene.world.call(Request::Delete { sim: child }).unwrap();
        scene.world.call(Request::Untag { sim, tag: "between".into() }).unwrap();
        for iteration in [70, 55] {
            renew(&mut scene, iteration);
            lose(&mut scene, iteration);
            scene.world.read(sim, iteration).unwrap();
        }
        scene.world.recover();
    });
}

#[test]
fn a_span_is_replayed_again_once_the_failure_of_a_wrong_replay_is_cleared() {
    each_seed(|seed| {
        let mut scene = scene(seed);
        let (sim, hosts) = (scene.sim, scene.world.hosts());
        lease_after_inputs(&mut scene, 70);
        expire_and_seal(&mut scene);
        lose(&mut scene, 70);
        hosts.iter().for_each(|&host| scene.world.set_wrong_bits(host, &[(sim, 60)]));
        ask_for(&mut scene, 70);
        scene.world.until("the replay stops", |it| {
            !it.ledger().simulations[&sim].verification.replay_failures.is_empty()
        });
        assert!(scene.simulation().failure.is_none());
        scene.world.read(sim, 300).unwrap();
        hosts.iter().for_each(|&host| scene.world.set_wrong_bits(host, &[]));
        scene.world.call(Request::ClearFailure { sim }).unwrap();
        scene.world.read(sim, 70).unwrap();
        scene.world.recover();
    });
}

#[test]
fn a_lease_that_ends_during_its_replay_stops_no_run_and_leaves_nothing() {
    each_seed(|seed| {
        let mut scene = scene(seed);
        let sim = scene.sim;
        lease_after_inputs(&mut scene, 55);
        lease_after_inputs(&mut scene, 99);
        expire_and_seal(&mut scene);
        lose(&mut scene, 99);
        scene.world.set_times(SECOND / 1000, SECOND / 20);
        ask_for(&mut scene, 99);
        scene.world.until("it is replayed", |it| replayed(it, sim).is_some());
        // The reader's node would renew the lease.
        let gateway = scene.follower();
        scene.world.kill(gateway);
        scene.world.start(gateway);
        scene.world.until("they lapse", |it| it.ledger().simulations[&sim].leases.is_empty());
        assert!(replayed(&scene.world, sim).is_some());
        scene.world.set_times(SECOND / 1000, SECOND / 1_000_000);
        scene.world.until("the replay ends", |it| replayed(it, sim).is_none());
        assert!(scene.world.ledger().parcels.is_empty());
        assert_eq!(scene.world.ledger().checkpoints.len(), 1);
        scene.world.run(sim, 301).unwrap();
        scene.world.recover();
    });
}

#[test]
fn a_span_keeps_its_room_while_a_machine_is_down() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        scene.world.run(scene.sim, 1).unwrap();
        let disk_bytes = 10 * scene.simulation().commit_bytes();
        let mut scene = Scene::with_disk(seed, 3, disk_bytes, |_| {});
        let sim = scene.sim;
        scene.world.run(sim, 2).unwrap();
        renew(&mut scene, 2);
        scene.world.run(sim, 50).unwrap();
        scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
        scene.world.pass(SECOND);
        renew(&mut scene, 2);
        scene.world.kill(scene.follower());
        scene.world.pass(20 * SECOND);
        scene.world.read(sim, 2).unwrap();
    });
}
