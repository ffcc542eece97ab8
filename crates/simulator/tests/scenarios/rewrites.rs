//! A durable commit that is still a difference depends on its whole chain, so the anchor before it
//! is kept until its holders have rewritten it.

use stratus_grid::Grid;
use stratus_protocol::{BlockId, Iteration, Name, Request, Response, StateId};
use stratus_simulator::{HostId, World, model};
use stratus_store::Failure;

use crate::scene::{SECOND, Scene, each_seed};

/// Every block has a twin, so an anchor that ends a run is a difference on both holders.
fn scene(seed: u64, machines: usize) -> Scene {
    let mut world = World::new(seed);
    world.set_budgets(1 << 30, 1 << 30);
    world.set_times(SECOND / 1000, SECOND / 100_000);
    world.set_message_time(SECOND / 5000);
    world.meter_links(&[1000]);
    let mut scene = Scene::in_world(world, seed, machines, |it| {
        it.grid = Grid::new([1, 48, 48], [false; 3]).unwrap();
        (it.verifies_all, it.model.module) = (true, model::SMOOTH.to_vec().into());
    });
    scene.world.pass(3 * SECOND);
    scene
}

/// A block of `state` that is a difference on every holder, and the record before it on each.
fn earlier_links(scene: &Scene, state: StateId) -> Vec<(HostId, BlockId)> {
    let ledger = scene.world.ledger();
    let mut blocks = ledger.checkpoints[&state].plan().blocks().map(|it| state.block(it));
    let links = blocks.find_map(|end| {
        let chains = scene.world.chains_of(end);
        let before = chains.iter().filter(|it| it.1 + 1 == end.iteration);
        let links = Vec::from_iter(before.map(|it| (it.0, BlockId { iteration: it.1, ..end })));
        (links.len() == ledger.holders(Name::Block(end)).len()).then_some(links)
    });
    links.expect("some block is still a difference")
}

fn stop_all_and_damage(scene: &mut Scene, iteration: Iteration) {
    let links = earlier_links(scene, StateId { sim: scene.sim, iteration });
    scene.world.hosts().into_iter().for_each(|host| scene.world.kill(host));
    links.into_iter().for_each(|(host, id)| scene.world.flip_bit_of(host, Name::Block(id)));
    scene.world.heal();
}

#[test]
fn flips_in_older_records_do_not_lose_the_anchor_that_ends_a_run() {
    each_seed(|seed| {
        let mut scene = scene(seed, 2);
        scene.world.run(scene.sim, 50).unwrap();
        stop_all_and_damage(&mut scene, 50);
        scene.world.run(scene.sim, 51).unwrap();
        scene.world.read(scene.sim, 50).unwrap();
        scene.world.recover();
    });
}

#[test]
fn flips_in_older_records_do_not_lose_a_commit_that_was_just_tagged_or_forked() {
    each_seed(|seed| {
        let mut scene = scene(seed, 2);
        let sim = scene.sim;
        scene.world.run(sim, 47).unwrap();
        let request = match seed % 2 {
            0 => Request::Tag { sim, tag: "kept".into(), iteration: 47 },
            _ => Request::Fork(scene.fork(47)),
        };
        let keeper = match scene.world.call(request).unwrap() {
            Response::Simulation(fork) => fork,
            _ => sim,
        };
        scene.start_running(53);
        scene.world.until("it is there", |it| it.ledger().simulations[&sim].committed >= Some(50));
        stop_all_and_damage(&mut scene, 47);
        scene.world.read(keeper, 47).unwrap();
        scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
        scene.world.recover();
    });
}

#[test]
fn a_holder_that_cannot_rewrite_an_anchor_does_not_hold_up_the_expiry() {
    each_seed(|seed| {
        let mut scene = scene(seed, 3 + seed as usize % 3);
        let sim = scene.sim;
        scene.start_running(50);
        scene.world.until("it is there", |it| it.ledger().simulations[&sim].committed == Some(50));
        let anchor = scene.simulation().state(50);
        let (holder, _) = earlier_links(&scene, anchor)[0];
        scene.world.fail_disk(holder, Some(Failure::Writes));
        scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
        assert!(scene.world.ledger().stands_alone(anchor));
        scene.world.recover();
    });
}
