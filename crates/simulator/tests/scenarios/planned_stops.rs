//! A node that is told to stop chooses its moment, and does not wait for one in vain.

use std::time::Duration;

use stratus_simulator::{HostId, World};

use crate::scene::{SECOND, Scene, each_seed};

/// Returns how long the nodes took to stop.
fn stop(world: &mut World, hosts: &[HostId]) -> Duration {
    let (mut running, mut took) = (hosts.to_vec(), Duration::ZERO);
    hosts.iter().for_each(|&host| world.restart_as_planned(host));
    world.until("they have stopped", |world| {
        world.pass(Duration::from_millis(1));
        took += Duration::from_millis(1);
        running.retain(|&host| world.is_ready(host));
        running.is_empty()
    });
    took
}

fn running(seed: u64, priority: i32, until: u64) -> Scene {
    let mut scene = Scene::new(seed, 5, |it| it.priority = priority);
    scene.observe("batch");
    scene.start_running(until);
    scene
}

#[test]
fn a_node_stays_to_the_end_of_a_forecasts_cycle() {
    each_seed(|seed| {
        let mut scene = running(seed, 1, 20);
        let host = [scene.follower(), scene.world.leader().unwrap()][seed as usize % 2];
        stop(&mut scene.world, &[host]);
        assert_eq!(scene.simulation().committed, Some(20));
        scene.world.until("it is back", |it| it.is_ready(host));
        assert!(scene.member(host).is_schedulable());
    });
}

#[test]
fn no_open_iteration_has_a_node_that_leaves_a_long_run() {
    each_seed(|seed| {
        let mut scene = running(seed, seed as i32 % 2, 1_000_000);
        let host = scene.follower();
        assert!(stop(&mut scene.world, &[host]) < 10 * SECOND);
        assert!(!scene.world.ledger().has_steps(scene.member(host).id));
        assert!(scene.simulation().committed > Some(0));
    });
}

#[test]
fn nodes_that_stop_together_or_have_no_leader_or_no_work_do_not_wait_for_a_cycle() {
    each_seed(|seed| {
        let mut scene = running(seed, 1, 200);
        let (all, host) = (scene.world.hosts(), scene.follower());
        stop(&mut scene.world, &all);
        assert!(scene.simulation().committed < Some(100));
        scene.world.until("all are back", |it| all.iter().all(|&host| it.is_ready(host)));
        scene.world.cut(&all, &[host]);
        assert!(stop(&mut scene.world, &[host]) < 3 * SECOND);
        scene.world.heal();
        scene.world.run(scene.sim, 200).unwrap();
        scene.world.pass(30 * SECOND);
        assert!(stop(&mut scene.world, &[host]) < SECOND / 100);
    });
}
