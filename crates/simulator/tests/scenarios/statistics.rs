//! Models that read the statistics of the commit before, and runs that a rule stops.

use stratus_protocol::ledger::StopRule;
use stratus_protocol::ledger::{Diagnosed, Side};
use stratus_protocol::{Error, Iteration, Request, Response};

use crate::scene::{SECOND, Scene, each_seed};

const UNTIL: Iteration = 40;

/// A rule, and the first iteration that meets it, from a run that has no rule.
fn rule_and_stop(seed: u64) -> (StopRule, Iteration) {
    let mut scene = Scene::new(seed, 3, |_| {});
    scene.observe("first");
    scene.world.run(scene.sim, UNTIL).unwrap();
    let commits = scene.simulation().history.range(1..UNTIL);
    let (least, stop) = commits.map(|(&k, it)| (it.summary.statistics[0], k)).min().unwrap();
    (StopRule { statistic: 0, below: least as f64 + 1.0 }, stop)
}

fn await_stop(scene: &mut Scene) -> Iteration {
    match scene.world.call(Request::WaitForStop { sim: scene.sim }).unwrap() {
        Response::Iteration(iteration) => iteration,
        other => panic!("{other:?} is not an iteration"),
    }
}

#[test]
fn a_rule_stops_a_run_at_the_same_commit_on_any_cluster_and_through_leader_changes() {
    each_seed(|seed| {
        let (rule, stop) = rule_and_stop(seed);
        let mut scene = Scene::new(seed, 5, |_| {});
        scene.observe("first");
        let request = Request::RunWithStop { sim: scene.sim, until: UNTIL, rule };
        scene.world.call(request.clone()).unwrap();
        for host in scene.world.hosts() {
            scene.world.kill(host);
            scene.world.start(host);
            scene.world.until("it is back", |world| world.is_ready(host));
        }
        assert_eq!(await_stop(&mut scene), stop);

        scene.world.call(request).unwrap();
        scene.world.pass(SECOND);
        assert_eq!(scene.simulation().committed, Some(stop));
        assert_eq!(scene.observe("next").first_iteration, stop + 1);
    });
}

#[test]
fn a_rule_that_was_met_gives_the_same_commit_until_there_is_new_input() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let (sim, rule) = (scene.sim, StopRule { statistic: 0, below: f64::MAX });
        let first_to_count = |scene: &mut Scene, until| match scene
            .world
            .call(Request::RunWithStop { sim, until, rule })
        {
            Ok(Response::Iteration(first)) => Some(first),
            Err(Error::Conflict(_)) => None,
            other => panic!("{other:?} is not an iteration"),
        };
        scene.observe("first");
        assert_eq!(first_to_count(&mut scene, UNTIL), Some(1));
        assert_eq!(await_stop(&mut scene), 1);
        scene.world.run(sim, 5).unwrap();
        assert_eq!([UNTIL, 3].map(|until| first_to_count(&mut scene, until)), [Some(1); 2]);

        scene.observe("second");
        scene.world.run(sim, 8).unwrap();
        assert_eq!([3, UNTIL].map(|until| first_to_count(&mut scene, until)), [None, Some(8)]);
        assert_eq!(scene.simulation().until, 8);
    });
}

#[test]
fn a_rule_that_is_asked_for_again_during_its_run_takes_in_a_new_batch() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        scene.world.set_times(SECOND / 1_000, SECOND / 20);
        scene.observe("first");
        let rule = StopRule { statistic: 0, below: f64::MAX };
        let request = Request::RunWithStop { sim: scene.sim, until: UNTIL, rule };
        scene.world.call(request.clone()).unwrap();
        scene.world.pass(SECOND);
        assert_eq!(scene.observe("second").first_iteration, 2);
        scene.world.call(request).unwrap();
        assert_eq!(scene.simulation().committed, Some(0));
        assert_eq!(await_stop(&mut scene), 2);
    });
}

#[test]
fn a_second_caller_of_a_rule_does_not_end_the_run_before_the_first_callers_commit() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        scene.world.set_times(SECOND / 1_000, SECOND / 2_000);
        let (sim, until, rule) = (scene.sim, UNTIL, StopRule { statistic: 0, below: f64::MAX });
        scene.world.call(Request::RunAfter { sim, until, rule, after: 30 }).unwrap();
        assert!(scene.observe("other").first_iteration < 20);
        scene.world.call(Request::RunWithStop { sim, until, rule }).unwrap();
        assert_eq!(await_stop(&mut scene), 31);
    });
}

#[test]
fn a_rule_after_a_commit_gives_the_same_commit_whenever_it_is_asked_for() {
    each_seed(|seed| {
        let (rule, stop) = rule_and_stop(seed);
        let mut scene = Scene::new(seed, 3, |_| {});
        let sim = scene.sim;
        let first_to_count = |scene: &mut Scene, rule, until, after| match scene
            .world
            .call(Request::RunAfter { sim, until, rule, after })
        {
            Ok(Response::Iteration(first)) => first,
            other => panic!("{other:?} is not an iteration"),
        };
        scene.observe("first");
        assert_eq!(first_to_count(&mut scene, rule, UNTIL, 0), 1);
        assert!(first_to_count(&mut scene, rule, UNTIL, 0) <= stop);
        assert_eq!(await_stop(&mut scene), stop);

        scene.observe("second");
        assert_eq!(first_to_count(&mut scene, rule, UNTIL, 0), stop);
        let never = StopRule { below: f64::MIN, ..rule };
        assert_eq!(first_to_count(&mut scene, never, stop, 0), stop);
        assert_eq!(scene.simulation().until, stop);

        let always = StopRule { below: f64::MAX, ..rule };
        assert_eq!(first_to_count(&mut scene, always, 2 * UNTIL, stop + 3), stop + 4);
        scene.world.call(Request::Wait { sim, iteration: stop + 4 }).unwrap();
        assert_eq!(scene.simulation().until, stop + 4);
    });
}

#[test]
fn a_rule_cannot_end_a_run_that_was_asked_for_without_it() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        scene.world.set_times(SECOND / 10, SECOND / 1_000_000);
        scene.observe("first");
        scene.start_running(UNTIL);
        let rule = StopRule { statistic: 0, below: f64::MAX };
        let refused = scene.world.call(Request::RunWithStop { sim: scene.sim, until: UNTIL, rule });
        assert!(matches!(refused, Err(Error::Conflict(_))));
        scene.world.call(Request::Wait { sim: scene.sim, iteration: UNTIL }).unwrap();
    });
}

#[test]
fn replays_cones_and_forks_read_the_statistics_that_the_run_read() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |it| it.model.reads_statistics = true);
        let sim = scene.sim;
        scene.observe("first");
        scene.world.run(sim, 9).unwrap();
        let region = stratus_grid::Region { low: [0, 3, 3], high: [1, 4, 4] };
        let cell = Request::Read { sim, iteration: 4, region, field: None, if_stored: false };
        scene.world.call(cell).unwrap();
        scene.world.read(sim, 7).unwrap();
        let Ok(Response::Simulation(fork)) = scene.world.call(Request::Fork(scene.fork(7))) else {
            panic!("the fork was refused")
        };
        scene.world.run(fork, 9).unwrap();
        let history = |sim| &scene.world.ledger().simulations[sim].history[&9].summary;
        assert_eq!(history(&fork), history(&sim));
    });
}

#[test]
fn diagnostics_are_those_of_their_iteration_while_a_node_is_down() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |it| it.model.reads_statistics = true);
        let (sim, batch) = (scene.sim, scene.observe("first"));
        scene.observe("second");
        scene.world.run(sim, 9).unwrap();
        scene.world.kill(scene.world.hosts()[seed as usize % 5]);
        for iteration in [1, 6, 9] {
            scene
                .world
                .call(Request::Diagnose {
                    sim,
                    of: Diagnosed::Batch(batch),
                    rows: 0..usize::MAX,
                    iteration,
                    on: Side::Background,
                })
                .unwrap();
        }
    });
}
