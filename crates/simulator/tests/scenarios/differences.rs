//! Records and halos are coded against their past, whenever there is memory for it.

use stratus_grid::{Dtype, Field, Grid, Region, Schema};
use stratus_protocol::{Request, Response, StateId};
use stratus_simulator::{HostId, World};

use crate::scene::{SECOND, Scene, each_seed};

const ITERATIONS: u64 = 12;

/// A model with long halos. If it `compresses`, each iteration changes 12 bits of a cell's 32.
fn scene(seed: u64, machines: usize, compresses: bool) -> Scene {
    Scene::new(seed, machines, |definition| {
        definition.grid = Grid::new([1, 96, 96], [false, true, true]).unwrap();
        definition.model.state = Schema(vec![Field::new("value", Dtype::I4)]);
        definition.model.reach.emit = [0, 7, 7];
        definition.model.module = u64::from(compresses).to_le_bytes().to_vec().into();
    })
}

fn halo_bytes(scene: &mut Scene) -> u64 {
    scene.world.pass(3 * SECOND);
    let Ok(Response::Status(status)) = scene.world.call(Request::Status) else { panic!() };
    status.nodes.iter().map(|node| node.counters.halo_bytes).sum()
}

#[test]
fn halos_travel_as_differences_though_several_iterations_are_asked_for_at_once() {
    let [raw, coded] = [false, true].map(|compresses| {
        let mut scene = scene(0, 3, compresses);
        scene.world.run(scene.sim, ITERATIONS).unwrap();
        halo_bytes(&mut scene)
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
fn reading_a_commit_piece_by_piece_decodes_nothing_if_it_fits_in_memory() {
    let mut scene = scene(0, 3, true);
    // The state is 36 KiB, so some node's share is more than the spare quarter of this.
    scene.world.set_budgets(44 << 10, 1 << 30);
    for host in scene.world.hosts() {
        scene.world.kill(host);
        scene.world.start(host);
        scene.world.until("it is back", |world| world.is_ready(host));
    }
    let sim = scene.sim;
    scene.world.run(sim, 3).unwrap();
    let mut decoded_after_reading = || {
        for y in (0..96).step_by(8) {
            let region = Region { low: [0, y, 0], high: [1, y + 8, 96] };
            let read = Request::Read {
                sim,
                iteration: 3,
                region,
                field: Some((0..4).into()),
                if_stored: true,
            };
            scene.world.call(read).unwrap();
            scene.world.pass(SECOND / 2);
        }
        let hosts = scene.world.hosts().into_iter();
        hosts.map(|host| scene.world.counters(host).decoded_records).sum::<u64>()
    };
    assert_eq!(decoded_after_reading(), decoded_after_reading());
}

#[test]
fn one_holder_alone_produces_a_commit_that_is_stored_as_differences() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        scene.observe("batch");
        scene.world.run(scene.sim, 20).unwrap();
        let head = scene.world.ledger().head(scene.sim).unwrap().0;
        scene.world.hosts().into_iter().for_each(|host| scene.world.cut_power(host));
        scene.world.replace_disk(HostId(seed as usize % 3), None);
        scene.world.heal();
        scene.world.read(scene.sim, 20).unwrap();
        assert!(scene.world.ledger().runs.keys().eq([&head]), "something was recomputed");
        scene.world.run(scene.sim, 22).unwrap();
    });
}

#[test]
fn a_step_that_is_cancelled_after_it_has_overwritten_a_state_loses_nothing() {
    each_seed(|seed| {
        let mut scene = scene(seed, 3, true);
        let (sim, host) = (scene.sim, scene.follower());
        scene.world.run(sim, 6).unwrap();
        let [usual, after_loss] = [(7, 0), (8, 1)].map(|(iteration, cancelled)| {
            scene.world.pass(3 * SECOND);
            scene.world.cancel_steps_late(host, cancelled);
            scene.world.run(sim, iteration).unwrap();
            scene.world.past_lens(host, StateId { sim, iteration }).into_iter().min().unwrap()
        });
        assert_eq!(after_loss, usual - 1, "the second attempt lacks the overwritten state");

        scene.start_running(30);
        for iteration in 9..20 {
            scene.world.hosts().into_iter().for_each(|it| scene.world.cancel_steps_late(it, 2));
            let is_done =
                |it: &mut World| it.ledger().simulations[&sim].committed >= Some(iteration);
            scene.world.until("it has gone on", is_done);
        }
        scene.world.hosts().into_iter().for_each(|host| scene.world.cut_power(host));
        scene.world.heal();
        scene.world.run(sim, 30).unwrap();
        scene.world.read(sim, 30).unwrap();
    });
}
