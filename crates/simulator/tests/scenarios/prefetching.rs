//! Fetching an iteration's inputs while its batches are still arriving.

use crate::scene::{SECOND, Scene, each_seed};

/// Sends batches that are spread over the grid, a second apart.
fn send(scene: &mut Scene, ids: std::ops::Range<usize>) {
    for id in ids {
        let rows = (0..200).flat_map(|_| scene.rows(1)).collect();
        scene.world.observe(scene.sim, &id.to_string(), rows).unwrap();
        scene.world.pass(SECOND);
    }
}

fn prefetching_scene(seed: u64, machines: usize) -> Scene {
    let mut scene = Scene::new(seed, machines, |_| {});
    send(&mut scene, 0..4);
    scene.world.pass(5 * SECOND);
    assert!(scene.head().is_prefetching);
    scene
}

#[test]
fn rows_reach_their_blocks_before_the_run_is_asked_for() {
    each_seed(|seed| {
        let mut scene = prefetching_scene(seed, 6);
        let (_, before) = scene.world.runs_of_rows();
        scene.world.run(scene.sim, 1).unwrap();
        let (_, after) = scene.world.runs_of_rows();
        assert!(before > 0 && after - before < before / 4, "{before} bytes, then {after}");
        assert!(!scene.head().is_prefetching);
    });
}

#[test]
fn a_simulation_that_is_not_run_drops_its_rows_and_does_not_fetch_them_for_each_late_batch() {
    each_seed(|seed| {
        let mut scene = prefetching_scene(seed, 6);
        scene.world.pass(70 * SECOND);
        let (held, fetched) = scene.world.runs_of_rows();
        assert_eq!((held, scene.world.ledger().active_runs().count()), (0, 0));
        send(&mut scene, 4..7);
        assert_eq!(scene.world.runs_of_rows(), (0, fetched));
        send(&mut scene, 7..9);
        scene.world.pass(5 * SECOND);
        assert!(scene.head().is_prefetching, "the rows have doubled");
        scene.world.run(scene.sim, 2).unwrap();
    });
}

#[test]
fn a_new_leader_does_not_prefetch_batches_that_have_been_waiting() {
    each_seed(|seed| {
        let mut scene = prefetching_scene(seed, 6);
        scene.world.pass(70 * SECOND);
        scene.world.kill(scene.world.leader().unwrap());
        scene.world.pass(20 * SECOND);
        assert!(scene.world.leader().is_some() && !scene.head().is_prefetching);
    });
}

#[test]
fn inputs_that_would_crowd_the_memory_are_not_prefetched() {
    let mut scene = Scene::new(0, 3, |_| {});
    scene.world.set_budgets(16 << 10, 1 << 30);
    for host in scene.world.hosts() {
        scene.world.kill(host);
        scene.world.start(host);
    }
    scene.world.pass(20 * SECOND);
    send(&mut scene, 0..4);
    assert!(!scene.head().is_prefetching);
}

#[test]
fn each_row_counts_once_though_nodes_and_plans_change_while_batches_arrive() {
    each_seed(|seed| {
        let mut scene = prefetching_scene(seed, 6);
        scene.world.destroy(scene.follower());
        send(&mut scene, 4..6);
        scene.observe_a_crowd();
        scene.world.pass(5 * SECOND);
        scene.observe("last");
        scene.world.run(scene.sim, 3).unwrap();
    });
}

#[test]
fn a_stream_of_small_batches_is_not_prefetched() {
    let mut scene = Scene::new(0, 6, |_| {});
    for id in 0..40 {
        let row = scene.rows(1);
        scene.world.observe(scene.sim, &id.to_string(), row).unwrap();
        scene.world.pass(SECOND / 10);
        assert!(!scene.head().is_prefetching);
    }
}
