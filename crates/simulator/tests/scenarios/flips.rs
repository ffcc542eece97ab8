//! A bit that flips in memory is never committed. The checkers compare each commit with the reference.

use stratus_grid::{Cells, Grid, Region, Seal};
use stratus_simulator::Flipped;

use crate::scene::{SECOND, Scene, each_seed};

fn goes_on_after(what: Flipped, prepare: impl Fn(&mut Scene)) {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |it| {
            it.grid = Grid::new([6, 24, 24], [false, true, false]).unwrap();
        });
        prepare(&mut scene);
        let (sim, hosts) = (scene.sim, scene.world.hosts());
        scene.world.run(sim, 3).unwrap();
        scene.world.pass(SECOND);
        hosts.iter().for_each(|&host| scene.world.flip_in_memory(host, (sim, 4), what));
        scene.world.run(sim, 12).unwrap();
        assert!(hosts.iter().any(|&host| scene.world.counters(host).flipped_values > 0));
        assert!(hosts.iter().all(|&host| !scene.member(host).is_faulty));
        scene.world.recover();
    });
}

#[test]
fn a_flipped_cell_is_read_again() {
    goes_on_after(Flipped::OwnCell, |_| {});
}

#[test]
fn a_flipped_halo_is_fetched_again() {
    goes_on_after(Flipped::HaloCell, |_| {});
}

#[test]
fn a_flipped_row_is_fetched_again() {
    goes_on_after(Flipped::Row, |scene| _ = scene.observe("a"));
}

#[test]
fn a_flipped_row_of_a_shard_is_fetched_again() {
    goes_on_after(Flipped::Row, Scene::observe_a_crowd);
}

#[test]
fn a_flipped_copy_with_assigned_values_is_made_again() {
    for what in [Flipped::OwnCell, Flipped::HaloCell] {
        goes_on_after(what, |scene| {
            let simulation = scene.simulation().clone();
            let assigned = scene.world.new_assignment(&simulation, 3, Some(4));
            scene.world.assign(scene.sim, &assigned).unwrap();
        });
    }
}

#[test]
fn two_flips_that_cancel_in_a_sum_are_found() {
    let region = Region { low: [0; 3], high: [1, 1, 2] };
    let bytes = |cells: [f32; 2]| Vec::from_iter(cells.into_iter().flat_map(f32::to_le_bytes));
    let mut seal = Seal::new(region, 4, [0; 3]);
    seal.add(&bytes([1.0, 3.0]));
    let flipped = Cells::new(region, bytes([1.5, 2.0])).with_seal(seal);
    assert!(!flipped.is_intact(region), "two flips went unnoticed");
}
