//! Runs whose iterations are shorter than a message.

use std::cell::Cell;
use std::time::Duration;

use stratus_protocol::Request;
use stratus_simulator::World;

use crate::scene::{SECOND, Scene, each_seed};

const FLUSH: Duration = Duration::from_millis(2);
const QUICK_CELL: Duration = Duration::from_nanos(20);

fn scene(seed: u64, machines: usize, cell: Duration) -> Scene {
    let mut world = World::new(seed);
    world.has_quick_runs = true;
    world.set_budgets(1 << 30, 1 << 30);
    world.set_times(FLUSH, cell);
    world.set_message_time(Duration::from_micros(200));
    Scene::in_world(world, seed, machines, |it| it.model.reads_statistics = false)
}

/// An endless run that has settled on one block.
fn under_way(seed: u64, machines: usize) -> Scene {
    let mut scene = scene(seed, machines, QUICK_CELL);
    scene.start_running(1 << 20);
    advance(&mut scene, 100);
    assert!(is_whole(&scene));
    scene
}

fn advance(scene: &mut Scene, iterations: u64) {
    let (sim, goal) = (scene.sim, scene.simulation().committed.unwrap() + iterations);
    scene.world.until("it goes on", |it| it.ledger().simulations[&sim].committed >= Some(goal));
}

fn is_whole(scene: &Scene) -> bool {
    scene.world.ledger().plan_of(scene.head()).unwrap().is_whole()
}

fn stop_and_check(mut scene: Scene) {
    scene.world.call(Request::Cancel { sim: scene.sim }).unwrap();
    scene.world.recover();
}

#[test]
fn one_entry_commits_many_short_iterations_of_one_block() {
    each_seed(|seed| {
        let mut scene = under_way(seed, 5);
        let before = scene.world.ledger().index.0;
        advance(&mut scene, 300);
        let entries = scene.world.ledger().index.0 - before;
        assert!(entries < 100, "{entries} entries for 300 commits");
        stop_and_check(scene);
    });
}

/// The most iterations that one entry starts, until `iterations` more are committed.
fn most_started_together(scene: &mut Scene, iterations: u64) -> u64 {
    let (sim, goal) = (scene.sim, scene.simulation().committed.unwrap() + iterations);
    let seen = Cell::new((scene.simulation().started, 0));
    scene.world.until("it goes on", |it| {
        let (sim, (started, most)) = (&it.ledger().simulations[&sim], seen.get());
        seen.set((sim.started, sim.started.saturating_sub(started).max(most)));
        sim.committed >= Some(goal)
    });
    seen.get().1
}

#[test]
fn up_to_48_iterations_of_one_block_start_together_and_six_of_a_divided_state() {
    each_seed(|seed| {
        let most = most_started_together(&mut under_way(seed, 3), 200);
        assert!((7..=48).contains(&most), "{most} started together");

        let mut divided = Scene::new(seed, 3, |it| it.model.reads_statistics = false);
        divided.world.set_times(10 * FLUSH, QUICK_CELL);
        divided.start_running(100);
        assert!((2..=6).contains(&most_started_together(&mut divided, 60)));
    });
}

#[test]
fn a_batch_joins_the_first_iteration_that_has_not_started() {
    each_seed(|seed| {
        let mut scene = under_way(seed, 3);
        for id in ["a", "b", "c"] {
            let started = scene.simulation().started;
            let first = scene.observe(id).first_iteration;
            assert!((started + 1..=scene.simulation().started + 1).contains(&first));
            advance(&mut scene, 60);
        }
        stop_and_check(scene);
    });
}

#[test]
fn a_batch_that_follows_a_cancel_does_not_miss_a_wide_window() {
    each_seed(|seed| {
        let mut scene = under_way(seed, 3);
        let sim = scene.sim;
        for id in ["a", "b", "c"] {
            scene.world.call(Request::Cancel { sim }).unwrap();
            let (committed, first) =
                (scene.simulation().committed.unwrap(), scene.observe(id).first_iteration);
            assert_eq!(first, committed + 1);
            scene.start_running(1 << 20);
            advance(&mut scene, 150);
        }
        assert!(scene.world.ledger().last_abandonment(sim).is_some());
        stop_and_check(scene);
    });
}

/// The world compares each commit with the reference, and so finds a batch that one lacks.
#[test]
fn batches_before_and_after_quick_cancels_join_the_next_commit() {
    each_seed(|seed| {
        let mut scene = under_way(seed, 3);
        let (sim, mut moves) = (scene.sim, 0);
        for round in 0..6 {
            let older = scene.observe(&format!("older-{round}"));
            let named = older.first_iteration;
            scene.world.call(Request::Cancel { sim }).unwrap();
            let next = scene.simulation().committed.unwrap() + 1;
            let parcels = scene.simulation().beginning(named.min(next));
            assert!(parcels.flat_map(|it| &it.sequences).any(|&it| it == Some(older.sequence)));
            moves += u32::from(next < named);

            scene.world.run(sim, named).unwrap();
            scene.world.call(Request::Cancel { sim }).unwrap();
            let next = scene.simulation().committed.unwrap() + 1;
            assert_eq!(scene.observe(&format!("newer-{round}")).first_iteration, next);
            scene.start_running(1 << 20);
            advance(&mut scene, 150);
        }
        assert!(moves > 0);
        stop_and_check(scene);
    });
}

#[test]
fn one_block_outlasts_the_loss_of_either_holder_and_of_the_leader() {
    each_seed(|seed| {
        let mut scene = under_way(seed, 5);
        let plan = scene.world.ledger().plan_of(scene.head()).unwrap();
        let holder = scene.host_of(plan.assignments[0].nodes[seed as usize % 2]);
        scene.world.destroy(holder);
        advance(&mut scene, 100);
        scene.world.kill(scene.world.leader().unwrap());
        advance(&mut scene, 100);
        assert!(is_whole(&scene));
        stop_and_check(scene);
    });
}

#[test]
fn a_run_whose_steps_become_long_is_divided_again_and_gets_the_usual_window() {
    each_seed(|seed| {
        let mut scene = under_way(seed, 3);
        scene.world.set_times(FLUSH, SECOND / 500);
        advance(&mut scene, 120);
        assert!(!is_whole(&scene) && scene.head().open.len() <= 6);
        stop_and_check(scene);
    });
}

#[test]
fn a_short_run_and_a_run_of_long_steps_are_never_given_one_block() {
    for (cell, until) in [(QUICK_CELL, 20), (SECOND / 10_000, 150)] {
        each_seed(|seed| {
            let mut scene = scene(seed, 3, cell);
            scene.world.run(scene.sim, until).unwrap();
            assert!(!is_whole(&scene));
        });
    }
}
