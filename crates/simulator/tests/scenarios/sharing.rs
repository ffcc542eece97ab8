//! Simulations of different priorities on one cluster.

use crate::scene::{SECOND, Scene, each_seed};
use stratus_protocol::ledger::Definition;
use stratus_protocol::{Request, SimId};

#[test]
fn experiments_make_way_for_the_forecast_and_never_stop() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |it| it.priority = 1);
        let experiment = Definition { priority: 0, ..scene.world.definition(scene.sim) };
        let sims: Vec<SimId> = (0..4).map(|_| scene.world.create(experiment.clone())).collect();
        let opened = |scene: &Scene| -> u64 {
            let heads = sims.iter().map(|&sim| scene.world.ledger().head(sim).unwrap().1);
            heads.map(|head| head.done + head.open.len() as u64).sum()
        };
        scene.start_running(1_000_000);
        for &sim in &sims {
            scene.world.call(Request::Run { sim, until: 1_000_000 }).unwrap();
        }
        let before = opened(&scene);
        scene.world.pass(2 * SECOND);
        // One a second for each of three nodes, and a last window of two for each experiment.
        assert!(opened(&scene) - before <= 2 * 3 + 2 * 4);

        for &sim in &sims {
            let iteration = scene.world.ledger().head(sim).unwrap().1.done + 1;
            scene.world.call(Request::Wait { sim, iteration }).unwrap();
        }
    });
}

#[test]
fn a_crowd_of_runs_opens_one_iteration_each() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let definition = scene.world.definition(scene.sim);
        let sims: Vec<SimId> = (0..12).map(|_| scene.world.create(definition.clone())).collect();
        for sim in sims {
            scene.world.call(Request::Run { sim, until: 1_000_000 }).unwrap();
        }
        let sim = scene.sim;
        scene.start_running(10);
        scene.world.until("the run ends", |world| {
            let (_, head) = world.ledger().head(sim).unwrap();
            assert!(head.open.len() <= 1);
            head.done == 10
        });
    });
}
