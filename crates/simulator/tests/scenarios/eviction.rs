//! A lack of room drops the copies of a leased commit, and its reader still gets it.

use stratus_protocol::ledger::{FOR_EVER, Member};
use stratus_protocol::{Iteration, Request};
use stratus_store::Failure;

use crate::scene::{SECOND, Scene, each_seed};

fn lease(scene: &Scene, iteration: Iteration) -> Request {
    Request::TakeLease { sim: scene.sim, iteration: Some(iteration), reader: None, user: None }
}

/// Leases commits that follow batches, and runs until they have expired.
fn expire_under_leases(scene: &mut Scene, leased: &[Iteration]) {
    let sim = scene.sim;
    scene.world.set_times(SECOND / 10_000, SECOND / 10_000_000);
    scene.world.set_message_time(SECOND / 10_000);
    for &iteration in leased {
        scene.observe(&format!("before-{iteration}"));
        scene.world.run(sim, iteration).unwrap();
        scene.world.call(lease(scene, iteration)).unwrap();
    }
    let anchor = leased[leased.len() - 1].next_multiple_of(50);
    scene.world.run(sim, anchor).unwrap();
    scene.world.until("they expire", |it| it.ledger().simulations[&sim].oldest() == anchor);
}

fn await_eviction(scene: &mut Scene, iteration: Iteration) {
    let state = scene.simulation().state(iteration);
    scene.world.until("it is evicted", |it| !it.ledger().checkpoints.contains_key(&state));
}

#[test]
fn an_expired_commit_outlasts_a_moment_in_which_no_disk_works() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        expire_under_leases(&mut scene, &[10]);
        scene.start_running(100_000);
        for host in scene.world.hosts() {
            scene.world.fail_disk(host, Some(Failure::Writes));
        }
        scene.world.until("no two work", |it| !it.ledger().has_machines(2, Member::is_schedulable));
        await_eviction(&mut scene, 10);
        scene.world.heal();
        scene.world.read(scene.sim, 10).unwrap();
    });
}

#[test]
fn commits_of_more_chains_than_fit_are_evicted_and_read_again_and_again() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        scene.world.run(scene.sim, 1).unwrap();
        let mut scene = Scene::with_disk(seed, 3, 100 * scene.simulation().commit_bytes(), |_| {});
        let leased = Vec::from_iter((10..500).step_by(50));
        expire_under_leases(&mut scene, &leased);
        await_eviction(&mut scene, 10);
        leased.repeat(2).into_iter().for_each(|it| scene.world.read(scene.sim, it).unwrap());
    });
}

#[test]
fn a_fork_is_made_beside_busy_readers_while_one_disk_is_full() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |it| it.retention = FOR_EVER);
        let (sim, host) = (scene.sim, scene.follower());
        scene.world.run(sim, 50).unwrap();
        scene.world.await_repair();
        scene.world.fail_disk(scene.last_follower(), Some(Failure::Writes));
        scene.world.run(sim, 55).unwrap();
        scene.world.until("a disk is full", |it| it.ledger().full_disks() > 0);
        scene.world.set_times(SECOND / 5, SECOND / 1_000_000);
        scene.world.call_and_forget(host, Request::Fork(scene.fork(3)), 60 * SECOND);
        scene.world.until("it waits", |it| !it.ledger().simulations[&sim].forking.is_empty());
        while scene.simulation().forking.contains(&3) {
            for iteration in [0, 50, 55] {
                scene.world.call_and_forget(host, lease(&scene, iteration), 10 * SECOND);
            }
            scene.world.pass(SECOND / 20);
        }
        assert!(scene.world.ledger().named("fork").is_some());
    });
}

#[test]
fn a_lease_outlasts_disks_that_shrink_for_good() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        expire_under_leases(&mut scene, &[10, 60]);
        scene.world.set_budgets(1 << 30, Scene::STATE_BYTES);
        for iteration in [10, 60].repeat(4) {
            scene.world.pass(20 * SECOND);
            scene.world.read(scene.sim, iteration).unwrap();
        }
    });
}

#[test]
fn a_lease_outlasts_disks_that_shrink_for_a_moment() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 2, |_| {});
        expire_under_leases(&mut scene, &[10]);
        let host = scene.follower();
        let usual_bytes = scene.member(host).disk_bytes;
        // The simulated disk reports its usual size now and then.
        let is_small = |_: &u32| {
            scene.world.report_disk_bytes(host, 1);
            scene.world.pass(SECOND / 2);
            scene.member(host).disk_bytes == 1
        };
        assert!((0..20).filter(is_small).count() > 1);
        scene.world.report_disk_bytes(host, usual_bytes);
        scene.world.read(scene.sim, 10).unwrap();
    });
}
