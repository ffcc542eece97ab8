//! Records and halos are coded against their past, whenever there is memory for it.

use stratus_grid::{Dtype, Field, Grid, Schema};
use stratus_protocol::{Counters, Request, Response};

use crate::scene::{SECOND, Scene, each_seed};

const ITERATIONS: u64 = 12;

/// A model with long halos. If it `compresses`, each iteration changes 12 bits of a cell's 32.
fn scene(seed: u64, machines: usize, compresses: bool) -> Scene {
    Scene::new(seed, machines, |definition| {
        definition.grid = Grid::new([1, 96, 96], [false, true, true]).unwrap();
        definition.model.state = Schema(vec![Field { name: "value".into(), dtype: Dtype::I4 }]);
        definition.model.reach.emit = [0, 7, 7];
        definition.model.module = u64::from(compresses).to_le_bytes().to_vec().into();
    })
}

fn total(scene: &mut Scene, of: fn(&Counters) -> u64) -> u64 {
    scene.world.pass(3 * SECOND);
    let Ok(Response::Status(status)) = scene.world.call(Request::Status) else { panic!() };
    status.nodes.iter().map(|node| of(&node.counters)).sum()
}

#[test]
fn halos_travel_as_differences_though_several_iterations_are_asked_for_at_once() {
    let [raw, coded] = [false, true].map(|compresses| {
        let mut scene = scene(0, 3, compresses);
        scene.world.run(scene.sim, ITERATIONS).unwrap();
        total(&mut scene, |counters| counters.halo_bytes)
    });
    assert!(coded * 4 < raw * 3, "{coded} bytes for {raw}");
}

#[test]
fn halos_are_right_when_a_neighbour_loses_their_past() {
    each_seed(|seed| {
        let mut scene = scene(seed, 5, true);
        let (sim, host) = (scene.sim, scene.follower());
        scene.start_running(ITERATIONS);
        scene.world.until("some are done", |it| it.ledger().simulations[&sim].committed > Some(2));
        scene.world.kill(host);
        scene.world.pass(SECOND * seed as u32 / 2);
        scene.world.start(host);
        scene.world.run(sim, ITERATIONS).unwrap();
    });
}

#[test]
fn running_one_iteration_at_a_time_flushes_no_more_than_running_them_all() {
    let [together, apart] = [ITERATIONS, 1].map(|stride| {
        let mut scene = scene(0, 3, true);
        for until in (stride..=ITERATIONS).step_by(stride as usize) {
            scene.world.run(scene.sim, until).unwrap();
            scene.world.pass(3 * SECOND);
        }
        total(&mut scene, |counters| counters.flushed_bytes)
    });
    assert!(apart * 10 < together * 11, "{apart} bytes for {together}");
}
