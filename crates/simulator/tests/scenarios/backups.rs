//! Backup steps, which a block's second holder runs without a decision from the leader.

use stratus_protocol::Counters;
use stratus_simulator::Slowness;

use crate::scene::{SECOND, Scene};

fn total(scene: &Scene, count: impl Fn(Counters) -> u64) -> u64 {
    scene.world.hosts().into_iter().map(|host| count(scene.world.counters(host))).sum()
}

/// Counts the backup steps in a few iterations with `observations` rows and one slow node.
fn backups_beside_a_slow_node(seed: u64, observations: usize) -> u64 {
    let mut scene = Scene::new(seed, 7, |_| {});
    let (sim, host, rows) = (scene.sim, scene.last_follower(), scene.rows(observations));
    if observations > 0 {
        scene.world.observe(sim, "batch", rows).unwrap();
    }
    scene.world.set_times(SECOND / 1000, SECOND / (200 + 10 * observations as u32));
    scene.world.set_slowness(host, Slowness { processor: 5, ..Slowness::NONE });
    scene.world.run(sim, 6).unwrap();
    total(&scene, |it| it.backup_steps)
}

#[test]
fn idle_nodes_take_the_steps_of_a_slow_one_only_where_observations_are_dense() {
    let [sparse, dense] = [0, 1000]
        .map(|rows| (0..6).map(|seed| backups_beside_a_slow_node(seed, rows)).sum::<u64>());
    assert_eq!(sparse, 0);
    assert!(dense > 0);
}
