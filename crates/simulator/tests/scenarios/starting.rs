//! When an iteration starts, and so which iteration a batch joins.

use std::time::Duration;

use stratus_planner::PlanDelta;
use stratus_protocol::ledger::{Decision, Entry};
use stratus_protocol::{NodeId, Request, RunId, Term};

use crate::scene::{SECOND, Scene, each_seed};

/// Iterations take seconds, and each block reads every other, so they follow one another.
fn slow_scene(seed: u64) -> Scene {
    let mut scene = Scene::new(seed, 3, |it| it.model.reach.neighbours = [0, 12, 23]);
    scene.world.set_times(Duration::from_millis(1), Duration::from_millis(2));
    scene
}

/// Whether nodes would be sent an entry at once if it had only this decision about the head.
fn is_urgent(scene: &Scene, decision: impl Fn(RunId) -> Decision) -> bool {
    let ledger = scene.world.ledger();
    let (decisions, commands) = (vec![decision(ledger.head(scene.sim).unwrap().0)], Vec::new());
    ledger.is_urgent(&Entry { mark: (Term(1), 0), basis: ledger.index, decisions, commands })
}

fn opening(run: RunId) -> Decision {
    Decision::Open { run, chain_blocks: 0 }
}

#[test]
fn a_batch_joins_the_iteration_after_the_one_that_is_being_computed() {
    each_seed(|seed| {
        let mut scene = slow_scene(seed);
        scene.start_running(20);
        for (id, commit) in [("a", 2), ("b", 5), ("c", 8)] {
            let sim = scene.sim;
            scene.world.until("it commits", |it| it.ledger().head(sim).unwrap().1.done >= commit);
            assert!(scene.head().opened() > commit + 2, "later iterations are open");
            assert_eq!(scene.observe(id).first_iteration, commit + 2);
        }
        scene.world.run(scene.sim, 20).unwrap();
    });
}

#[test]
fn a_cancel_closes_the_iterations_that_have_not_started() {
    each_seed(|seed| {
        let mut scene = slow_scene(seed);
        scene.start_running(20);
        scene.world.call(Request::Cancel { sim: scene.sim }).unwrap();
        scene.world.pass(60 * SECOND);
        assert!(scene.simulation().committed <= Some(1));
        let next = scene.simulation().committed.unwrap() + 1;
        assert_eq!(scene.observe("batch").first_iteration, next);
        scene.world.run(scene.sim, 4).unwrap();
    });
}

#[test]
fn iterations_that_cost_less_than_a_log_entry_start_together() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        scene.world.set_times(Duration::from_millis(20), Duration::from_nanos(50));
        scene.world.run(scene.sim, 3).unwrap();
        scene.start_running(20);
        assert_eq!(scene.simulation().started, scene.head().opened());
        assert!(scene.head().open.len() > 1);
        assert!(is_urgent(&scene, opening));
    });
}

#[test]
fn an_opening_waits_for_the_next_start_while_nodes_know_of_an_unstarted_iteration() {
    each_seed(|seed| {
        let mut scene = slow_scene(seed);
        scene.start_running(20);
        assert!(!is_urgent(&scene, opening));
    });
}

#[test]
fn an_iteration_that_nodes_wait_for_is_started_by_the_entry_that_opens_it() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        scene.world.set_times(Duration::from_millis(1), Duration::from_micros(100));
        scene.world.run(scene.sim, 3).unwrap();
        let (sim, host) = (scene.sim, scene.follower());
        scene.world.set_disk_hung(host, true);
        scene.start_running(20);
        let opened = scene.head().opened();
        scene.world.until("all have started", |it| it.ledger().simulations[&sim].started == opened);
        scene.world.pass(SECOND / 2);
        scene.world.set_disk_hung(host, false);
        scene.world.until("it opens more", |it| it.ledger().head(sim).unwrap().1.opened() > opened);
        assert!(scene.simulation().started > opened);
    });
}

#[test]
fn speeds_and_plans_wait_for_a_later_entry() {
    each_seed(|seed| {
        let mut scene = slow_scene(seed);
        scene.start_running(20);
        let plan = &scene.head().open[0].plan;
        assert!(!is_urgent(&scene, |run| Decision::Plan(run, PlanDelta::between(None, plan))));
        assert!(!is_urgent(&scene, |_| Decision::Speed(NodeId(1), 50)));
    });
}

#[test]
fn nothing_opens_unasked_and_a_resent_batch_keeps_its_first_iteration() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |it| it.model.lifetime = Some(2));
        scene.world.run(scene.sim, 5).unwrap();
        scene.world.pass(10 * SECOND);
        let rows = scene.rows(10);
        let ack = scene.world.observe(scene.sim, "batch", rows.clone()).unwrap();
        assert_eq!(ack.first_iteration, 6);
        scene.world.run(scene.sim, 55).unwrap();
        scene.world.until("the batch is freed", |world| world.ledger().parcels.is_empty());
        assert_eq!(scene.world.observe(scene.sim, "batch", rows), Ok(ack));
        scene.world.run(scene.sim, 57).unwrap();
    });
}
