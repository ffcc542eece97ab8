//! Rules that keep a briefly slow node from stopping the others. They change no result.

use std::collections::BTreeSet;

use stratus_protocol::ledger::NodeHealth;
use stratus_simulator::{HostId, Slowness};

use crate::scene::{SECOND, Scene, each_seed};

/// Commits one iteration, and then starts a run in which one host's steps never end.
fn stall_a_node(seed: u64) -> (Scene, HostId) {
    let mut scene = Scene::new(seed, 7, |_| {});
    scene.world.set_times(SECOND / 1000, SECOND / 10_000);
    scene.world.run(scene.sim, 1).unwrap();
    scene.world.pass(SECOND);
    let host = scene.last_follower();
    scene.world.set_slowness(host, Slowness { processor: 100_000, ..Slowness::NONE });
    scene.world.capture_trace();
    scene.start_running(20);
    (scene, host)
}

#[test]
fn every_step_that_does_not_depend_on_a_stalled_node_is_taken() {
    each_seed(|seed| {
        let (mut scene, host) = stall_a_node(seed);
        let (node, definition) = (scene.member(host).id, scene.simulation().definition.clone());
        let (grid, blocks) = (definition.grid, scene.head().open[0].plan.assignments.clone());
        let mut held =
            BTreeSet::from_iter((0..blocks.len()).filter(|&at| blocks[at].nodes[0] == node));
        let mut possible = blocks.len();
        for _ in &scene.head().open {
            possible += blocks.len() - held.len();
            let around = |at: usize| {
                grid.surroundings(&grid.region(blocks[at].block), definition.model.reach.halo())
            };
            let regions = Vec::from_iter(held.iter().flat_map(|&at| around(at)));
            let readers = regions.iter().flat_map(|it| grid.overlaps(&blocks, |a| a.block, it));
            held.extend(readers.map(|(at, _)| at));
        }
        scene.world.until("the other nodes have worked ahead", |world| {
            assert_eq!(world.ledger().member(node).health, NodeHealth::Up);
            world.hosts().iter().map(|&it| world.counters(it).steps).sum::<u64>() >= possible as u64
        });
    });
}

#[test]
fn a_stalled_disk_widens_the_window_and_a_stalled_processor_does_not() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |it| it.model.reads_statistics = false);
        scene.world.set_times(SECOND / 1000, SECOND / 100_000);
        scene.world.run(scene.sim, 3).unwrap();
        let (sim, host) = (scene.sim, scene.follower());
        scene.world.set_disk_hung(host, true);
        scene.start_running(40);
        scene.world.until("it is wider", |it| it.ledger().head(sim).unwrap().1.open.len() > 6);
        assert_eq!(scene.head().done, 3);
        scene.world.set_disk_hung(host, false);
        scene.world.run(sim, 40).unwrap();

        let (mut scene, _) = stall_a_node(seed);
        scene.world.pass(SECOND);
        assert!(scene.head().open.len() <= 6);
    });
}

#[test]
fn a_node_with_steps_to_run_requests_no_copies_for_later_iterations() {
    each_seed(|seed| {
        let (mut scene, host) = stall_a_node(seed);
        scene.world.pass(SECOND);
        let is_request = |line: &&String| line.contains(" Copies(") && line.contains(" to ");
        let trace = scene.world.captured_trace();
        let later = trace.iter().filter(is_request).filter(|line| line.contains("iteration: 3"));
        let hosts =
            BTreeSet::from_iter(later.filter_map(|line| line.split_once('.')).map(|it| it.0));
        assert!(!hosts.is_empty() && !hosts.contains(&*host.to_string()), "{hosts:?}");
    });
}

#[test]
fn speeds_are_not_measured_while_blocks_move() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 7, |_| {});
        scene.world.set_times(SECOND / 1000, SECOND / 500);
        let slow = scene.last_follower();
        scene.world.set_slowness(slow, Slowness { processor: 2, ..Slowness::NONE });
        scene.start_running(1_000_000);
        scene.world.capture_trace();
        scene.world.pass(40 * SECOND);
        let (mut commits_since_plan, mut plans) = (usize::MAX / 2, 0);
        for entry in scene.world.captured_trace().iter().filter(|line| line.starts_with("log: ")) {
            let is_plan = entry.contains("Plan(");
            assert!(is_plan || !entry.contains("Speed(") || commits_since_plan > 12, "{entry}");
            commits_since_plan += entry.matches("Commit(").count();
            if is_plan {
                (commits_since_plan, plans) = (0, plans + 1);
            }
        }
        assert!(plans > 0);
    });
}
