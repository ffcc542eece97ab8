//! Models that fail or run out of time.

use crate::scene::{Scene, each_seed};
use stratus_protocol::ledger::Fork;
use stratus_protocol::{Error, Request, Response};
use stratus_simulator::HostId;
use stratus_simulator::model::{ENDLESS, POISON, with_last_value};

#[test]
fn a_failing_model_stops_its_simulation_and_a_fork_goes_on_without_the_batch() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |_| {});
        scene.observe("good");
        scene.world.run(scene.sim, 3).unwrap();
        let bad = with_last_value(scene.rows(5), [POISON, ENDLESS][seed as usize % 2]);
        scene.world.observe(scene.sim, "bad", bad).unwrap();
        assert!(matches!(scene.world.run(scene.sim, 10), Err(Error::Failed(_))));
        assert_eq!(scene.simulation().failure.as_ref().unwrap().iteration, 4);
        let rows = scene.rows(5);
        assert!(matches!(scene.world.observe(scene.sim, "more", rows), Err(Error::Failed(_))));
        let fork = Fork { without: vec!["bad".into()], ..scene.fork(3) };
        let Ok(Response::Simulation(child)) = scene.world.call(Request::Fork(fork)) else {
            panic!()
        };
        scene.world.run(child, 10).unwrap();
        scene.world.read(scene.sim, 3).unwrap();
    });
}

#[test]
fn one_machine_that_runs_out_of_time_stops_nothing() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |_| {});
        let starved = HostId(seed as usize % 4);
        scene.world.set_starved(starved, true);
        scene.world.run(scene.sim, 10).unwrap();
        assert!(scene.member(starved).times_late > 0, "it was never passed over");
    });
}

#[test]
fn a_machine_that_runs_out_of_time_and_cannot_be_spared_stops_nothing() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |_| {});
        let [starved, down] = [seed, seed + 1].map(|it| HostId(it as usize % 4));
        scene.world.kill(down);
        scene.world.set_starved(starved, true);
        scene.world.run(scene.sim, 10).unwrap();
    });
}
