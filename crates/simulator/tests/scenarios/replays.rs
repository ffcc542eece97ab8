//! Repairs and readers share a simulation's one replay, and neither waits for all the others.

use std::collections::BTreeSet;
use std::time::Duration;

use stratus_protocol::{Iteration, Name, Request};
use stratus_simulator::{HostId, World};

use crate::scene::{SECOND, Scene, each_seed};

fn quick_scene(seed: u64, machines: usize, retention: u64, keep_every: Option<u64>) -> Scene {
    let mut scene =
        Scene::new(seed, machines, |it| (it.retention, it.keep_every) = (retention, keep_every));
    scene.world.set_times(SECOND / 1000, SECOND / 1_000_000);
    scene.world.set_message_time(SECOND / 10_000);
    scene
}

/// Makes flushes and messages as slow as they are on saturated processors.
fn saturate(world: &mut World) {
    world.set_times(SECOND / 20, SECOND / 10_000);
    world.set_message_time(SECOND / 50);
}

fn lease(scene: &mut Scene, iteration: Iteration) {
    let (sim, iteration) = (scene.sim, Some(iteration));
    scene.world.call(Request::TakeLease { sim, iteration, reader: None, user: None }).unwrap();
}

fn ask_for(scene: &mut Scene, iteration: Iteration, patience: Duration) {
    let (sim, region) = (scene.sim, scene.simulation().definition.grid.whole());
    let host = scene.world.hosts().into_iter().find(|&it| scene.world.is_ready(it)).unwrap();
    scene.world.call_and_forget(host, Request::Replay { sim, iteration, region }, patience);
}

fn is_readable(scene: &Scene, iteration: Iteration) -> bool {
    scene.world.ledger().is_readable(scene.simulation().state(iteration))
}

fn await_loss(scene: &mut Scene, iteration: Iteration) {
    let state = scene.simulation().state(iteration);
    scene.world.until("the commit is lost", |it| !it.ledger().is_readable(state));
}

fn first_holders(scene: &Scene, iteration: Iteration) -> Vec<HostId> {
    let holders = scene.world.ledger().checkpoints[&scene.simulation().state(iteration)].holders(0);
    holders.into_iter().map(|node| scene.host_of(node)).collect()
}

/// Runs until `reached` holds. Returns how many replays there were meanwhile, and how many
/// iterations they computed.
fn replayed_until(scene: &mut Scene, mut reached: impl FnMut(&mut Scene) -> bool) -> (usize, u64) {
    let (mut runs, began) = (BTreeSet::new(), scene.world.now());
    let head_commits = |scene: &Scene| scene.head().done;
    let before = scene.world.ledger().commits - head_commits(scene);
    while !reached(scene) {
        assert!(scene.world.now() < began + 300 * SECOND, "it waits for minutes");
        let all = scene.world.ledger().runs_of(scene.sim);
        runs.extend(all.filter(|(_, run)| run.replay_to.is_some()).map(|(id, _)| id));
        scene.world.pass(SECOND / 200);
    }
    (runs.len(), scene.world.ledger().commits - head_commits(scene) - before)
}

/// Readers have leased many commits and gone. Two disks are lost, and the leader with them.
#[test]
fn after_two_lost_disks_nobody_waits_for_commits_that_no_reader_has_asked_for() {
    each_seed(|seed| {
        let mut scene = quick_scene(seed, 7, 60, None);
        let sim = scene.sim;
        for iteration in 1..=120 {
            scene.world.run(sim, iteration).unwrap();
            lease(&mut scene, iteration);
        }
        scene.world.await_repair();
        // A small read leases a commit that is not on disk.
        scene.world.run(sim, 130).unwrap();
        lease(&mut scene, 125);
        let (holders, leader) = (first_holders(&scene, 119), scene.world.leader().unwrap());
        saturate(&mut scene.world);
        scene.world.kill(leader);
        holders.iter().for_each(|&host| scene.world.replace_disk(host, None));
        BTreeSet::from_iter(holders.into_iter().chain([leader]))
            .into_iter()
            .for_each(|host| scene.world.start(host));
        scene.world.until("it leads", |it| it.leader().is_some());
        scene.world.call(Request::Run { sim, until: 270 }).unwrap();
        await_loss(&mut scene, 119);
        scene.world.run(sim, 270).unwrap();
        scene.world.pass(SECOND);
        let runs = scene.world.ledger().runs_of(sim).count();
        assert_eq!(runs, 1, "commits are replayed for nobody");
        scene.world.until("the anchors expire", |it| it.ledger().simulations[&sim].oldest() == 200);
        [119, 125].into_iter().for_each(|it| scene.world.read(sim, it).unwrap());
    });
}

#[test]
fn one_replay_serves_all_the_readers_on_its_path() {
    each_seed(|seed| {
        let mut scene = quick_scene(seed, 5, 1000, None);
        scene.world.run(scene.sim, 120).unwrap();
        saturate(&mut scene.world);
        let commits = Vec::from_iter((2..100).step_by(3).filter(|k| k % 50 > 0));
        commits.iter().for_each(|&it| ask_for(&mut scene, it, 300 * SECOND));
        let are_stored = |scene: &mut Scene| commits.iter().all(|&it| is_readable(scene, it));
        let (replays, _) = replayed_until(&mut scene, are_stored);
        assert!(replays <= 4, "{replays} replays");
    });
}

#[test]
fn a_reader_goes_before_those_who_have_given_up() {
    each_seed(|seed| {
        let mut scene = quick_scene(seed, 5, 1000, None);
        scene.world.run(scene.sim, 420).unwrap();
        scene.world.set_times(SECOND / 20, SECOND / 300);
        (49..400).step_by(50).for_each(|it| ask_for(&mut scene, it, SECOND));
        scene.world.pass(30 * SECOND);
        assert!(!is_readable(&scene, 299));
        ask_for(&mut scene, 401, 300 * SECOND);
        let (_, iterations) = replayed_until(&mut scene, |it| is_readable(it, 401));
        assert!(iterations <= 100, "the reader waited for {iterations} iterations");
    });
}

/// Every commit is kept, and the run is quicker than their third copies. Two holders are destroyed.
fn with_many_lost_commits(seed: u64) -> Scene {
    let mut scene = quick_scene(seed, 5, 0, Some(1));
    let sim = scene.sim;
    scene.world.await_repair();
    scene.world.set_times(SECOND / 1000, SECOND / 100_000_000);
    scene.world.run(sim, 90).unwrap();
    let holders = first_holders(&scene, 85);
    // The head outlives both, and so computes no lost commit on its way.
    scene.world.call(Request::Run { sim, until: 10_000 }).unwrap();
    scene.world.destroy(holders[0]);
    scene.world.run(sim, 92).unwrap();
    scene.world.call(Request::Cancel { sim }).unwrap();
    scene.world.destroy(holders[1]);
    scene
}

#[test]
fn a_kept_commit_is_read_after_one_replay_through_many_lost_ones() {
    each_seed(|seed| {
        let mut scene = with_many_lost_commits(seed);
        await_loss(&mut scene, 85);
        ask_for(&mut scene, 85, 300 * SECOND);
        let (replays, _) = replayed_until(&mut scene, |it| is_readable(it, 85));
        assert!(replays <= 3, "{replays} replays");
        scene.world.read(scene.sim, 85).unwrap();
    });
}

#[test]
fn a_long_replay_makes_way_for_a_reader_and_then_goes_on() {
    each_seed(|seed| {
        let mut scene = quick_scene(seed, 4, 1000, None);
        let (sim, hosts) = (scene.sim, scene.world.hosts());
        scene.world.run(sim, 420).unwrap();
        scene.world.await_repair();
        hosts.iter().for_each(|&host| scene.world.kill(host));
        for state in Vec::from_iter((1..8).map(|it| scene.simulation().state(50 * it))) {
            for block in Vec::from_iter(scene.world.ledger().checkpoints[&state].plan().blocks()) {
                let name = Name::Block(state.block(block));
                hosts.iter().for_each(|&host| scene.world.flip_bit_of(host, name));
            }
        }
        hosts.iter().for_each(|&host| scene.world.start(host));
        scene.world.set_times(SECOND / 50, SECOND / 10_000);
        scene.world.until("it is replayed", |it| it.ledger().runs_of(sim).count() == 2);
        ask_for(&mut scene, 401, 300 * SECOND);
        let (_, iterations) = replayed_until(&mut scene, |it| is_readable(it, 401));
        assert!(iterations <= 100, "the reader waited for {iterations} iterations");
        let (_, rest) = replayed_until(&mut scene, |it| is_readable(it, 350));
        assert!(iterations + rest <= 400, "{iterations} and {rest} iterations");
    });
}

#[test]
fn a_slow_log_does_not_put_off_the_repair_of_a_lost_disk() {
    each_seed(|seed| {
        let mut scene = quick_scene(seed, 5, 0, None);
        let (sim, lost) = (scene.sim, scene.follower());
        let node = scene.member(lost).id;
        scene.world.set_times(SECOND / 2, SECOND / 10_000);
        scene.start_running(100_000);
        scene.world.destroy(lost);
        let (began, host) = (scene.world.now(), scene.world.leader().unwrap());
        while scene.world.ledger().member(node).is_alive() {
            let lease = Request::TakeLease { sim, iteration: None, reader: None, user: None };
            scene.world.call_and_forget(host, lease, 10 * SECOND);
            scene.world.pass(SECOND / 4);
            assert!(scene.world.now() < began + 25 * SECOND, "its copies are not made again");
        }
    });
}

#[test]
fn the_small_blocks_of_a_tag_are_copied_at_once_beside_a_busy_run() {
    each_seed(|seed| {
        let mut scene = quick_scene(seed, 5, 1000, None);
        let sim = scene.sim;
        scene.world.await_repair();
        scene.world.set_times(SECOND / 2, SECOND / 1000);
        scene.start_running(100_000);
        scene.world.until("it commits", |it| it.ledger().simulations[&sim].committed >= Some(3));
        let newest = Request::TakeLease { sim, iteration: None, reader: None, user: None };
        scene.world.call(newest).unwrap();
        let iteration = *scene.simulation().leases.keys().next().unwrap();
        let began = scene.world.now();
        scene.world.call(Request::Tag { sim, tag: "keep".into(), iteration }).unwrap();
        let took = scene.world.now() - began;
        assert!(took < 8 * SECOND, "the tag took {took:?}");
    });
}
