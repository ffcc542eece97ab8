//! A lease on an expired commit gives way to work that needs its room, and only to that.

use stratus_protocol::{Error, Iteration, Request};
use stratus_simulator::World;
use stratus_store::Failure;

use crate::scene::{SECOND, Scene, each_seed, receivers};

fn pin(scene: &mut Scene, iteration: Iteration) {
    let (sim, iteration) = (scene.sim, Some(iteration));
    scene.world.call(Request::TakeLease { sim, iteration, reader: None, user: None }).unwrap();
}

/// Six machines, on which only a lease keeps commit 48.
fn with_an_expired_lease(seed: u64) -> Scene {
    let mut scene = Scene::new(seed, 6, |it| it.model.lifetime = Some(10));
    let sim = scene.sim;
    scene.world.set_times(SECOND / 1000, SECOND / 1_000_000);
    scene.observe("expires");
    scene.world.run(sim, 48).unwrap();
    pin(&mut scene, 48);
    scene.world.run(sim, 50).unwrap();
    scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
    scene
}

/// Shrinks the disks to the reservation and this share of what leases keep.
fn leave_for_leases(world: &mut World, percent: u64) {
    let leased = world.ledger().leased_copy_bytes() * 3 * percent / 100;
    let bytes = (world.ledger().reserved_bytes(0) + leased) * 10 / 54;
    world.set_budgets(1 << 30, bytes);
    world.until("the ledger knows", |it| {
        it.ledger().members.iter().all(|it| it.disk_bytes == bytes)
    });
}

/// Requires that the lease lasts while the cluster is idle, and that `work` ends it.
fn require_to_give_way(percent: u64, work: impl Fn(&mut Scene)) {
    each_seed(|seed| {
        let mut scene = with_an_expired_lease(seed);
        leave_for_leases(&mut scene.world, percent);
        scene.world.pass(20 * SECOND);
        scene.world.read(scene.sim, 48).unwrap();
        work(&mut scene);
        assert!(scene.simulation().leases.is_empty());
        scene.world.pass(3 * SECOND);
        assert!(matches!(scene.world.read(scene.sim, 48), Err(Error::Expired(_))));
    });
}

#[test]
fn a_lease_gives_way_to_a_run() {
    require_to_give_way(50, |scene| {
        let run = Request::Run { sim: scene.sim, until: 101 };
        scene.world.call(run).unwrap();
        assert!(scene.simulation().leases.is_empty());
        scene.world.call(Request::Wait { sim: scene.sim, iteration: 101 }).unwrap();
    });
}

#[test]
fn a_lease_gives_way_to_a_batch() {
    require_to_give_way(101, |scene| _ = scene.observe("next"));
}

#[test]
fn a_lease_gives_way_to_a_drain() {
    require_to_give_way(101, |scene| {
        let host = scene.follower();
        scene.world.drain(host);
        scene.world.until("it has left", |world| !world.hosts().contains(&host));
    });
}

#[test]
fn a_lease_that_fits_beside_a_run_lasts() {
    each_seed(|seed| {
        let mut scene = with_an_expired_lease(seed);
        leave_for_leases(&mut scene.world, 400);
        scene.world.run(scene.sim, 101).unwrap();
        scene.world.read(scene.sim, 48).unwrap();
    });
}

/// Renews these leases every 10 s until `is_done`, for at most `limit_s`.
fn keep_reading(
    scene: &mut Scene,
    commits: &[Iteration],
    limit_s: u32,
    is_done: impl Fn(&World) -> bool,
) {
    for _ in 0..limit_s / 10 {
        commits.iter().for_each(|&k| pin(scene, k));
        scene.world.pass(10 * SECOND);
        if is_done(&scene.world) {
            return;
        }
    }
    panic!("the drain has not ended");
}

#[test]
fn a_drain_hands_over_the_leased_blocks_that_it_has_only_as_bases_of_a_chain() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |it| it.retention = 100);
        let (sim, first, leased) = (scene.sim, scene.follower(), [8, 9, 10]);
        scene.world.run(sim, 12).unwrap();
        scene.world.await_repair();
        leased.iter().for_each(|&k| pin(&mut scene, k));
        let node = scene.member(first).id;
        scene.world.set_paused(first, true);
        scene.world.until("it is late", |it| !it.ledger().member(node).is_schedulable());
        let tag = Request::Tag { sim, tag: "kept".into(), iteration: 11 };
        scene.world.call_and_forget(scene.world.leader().unwrap(), tag, 60 * SECOND);
        let state = scene.simulation().state(11);
        scene.world.until("it is replayed", |it| it.ledger().checkpoints.contains_key(&state));
        scene.world.set_paused(first, false);
        for host in scene.world.hosts().into_iter().filter(|&it| it != first) {
            scene.world.await_repair();
            scene.world.replace_disk(host, None);
            scene.world.start(host);
            scene.world.until("it is back", |it| it.is_ready(host));
            keep_reading(&mut scene, &leased, 60, World::has_all_its_voters);
        }
        scene.world.await_repair();
        scene.world.drain(first);
        keep_reading(&mut scene, &leased, 60, |it| !it.hosts().contains(&first));
    });
}

/// A cluster in which readers have leased each of 49 commits, as it was made.
fn with_every_commit_leased(seed: u64) -> Scene {
    let mut scene = Scene::new(seed, 5, |it| it.retention = 100);
    for iteration in 1..50 {
        scene.world.run(scene.sim, iteration).unwrap();
        pin(&mut scene, iteration);
    }
    scene.world.await_repair();
    scene
}

#[test]
fn a_drain_has_each_chain_of_leased_blocks_read_once_and_not_for_each_record() {
    each_seed(|seed| {
        let mut scene = with_every_commit_leased(seed);
        let leaving = scene.follower();
        let (node, ledger) = (scene.member(leaving).id, scene.world.ledger());
        let holders = ledger.checkpoints.values().flat_map(|it| it.all_holders());
        let records = holders.filter(|it| it.contains(&node)).count();
        scene.world.capture_trace();
        scene.world.drain(leaving);
        scene.world.until("it has left", |it| !it.hosts().contains(&leaving));
        let checks = receivers(&scene.world.captured_trace(), " Check(").len();
        assert!(records > 49 && (1..records / 4).contains(&checks), "{checks} for {records}");
    });
}

#[test]
fn a_drain_beside_a_run_hands_over_its_small_blocks_many_at_a_time() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |_| {});
        for iteration in 1..=24 {
            scene.world.run(scene.sim, iteration).unwrap();
            let tag = Request::Tag { sim: scene.sim, tag: format!("t{iteration}"), iteration };
            scene.world.call(tag).unwrap();
        }
        scene.world.await_repair();
        let (leaving, flush) = (scene.follower(), SECOND / 10);
        let node = scene.member(leaving).id;
        let left = |world: &World| world.ledger().values_that_need(node).count() as u32;
        scene.world.set_times(flush, SECOND / 4_000);
        scene.start_running(1_000_000);
        let (values, mut flushes) = (left(&scene.world), 0);
        scene.world.drain(leaving);
        while scene.world.hosts().contains(&leaving) && left(&scene.world) > values / 10 {
            scene.world.pass(flush);
            flushes += 1;
        }
        assert!(flushes < values / 4, "{values} values took the time of {flushes} flushes");
    });
}

#[test]
fn a_drain_that_cannot_read_the_last_copy_of_a_leased_block_is_given_up() {
    let mut scene = Scene::new(0, 5, |it| it.retention = 100);
    scene.world.run(scene.sim, 4).unwrap();
    pin(&mut scene, 4);
    scene.world.run(scene.sim, 50).unwrap();
    scene.world.await_repair();
    let holders = scene.world.ledger().checkpoints[&scene.simulation().state(4)].holders(0);
    let [failing, lost] = [0, 1].map(|it| scene.host_of(holders[it]));
    scene.world.replace_disk(lost, None);
    scene.world.start(lost);
    scene.world.until("it is back", |it| it.is_ready(lost));
    scene.world.await_repair();
    // A restart empties its memory.
    scene.world.kill(failing);
    scene.world.start(failing);
    scene.world.until("it is back", |it| it.is_ready(failing));
    scene.world.fail_disk(failing, Some(Failure::Reads));
    scene.world.drain(failing);
    keep_reading(&mut scene, &[4], 400, |it| !it.ledger().member(holders[0]).is_alive());
    assert!(scene.world.hosts().contains(&failing));
}
