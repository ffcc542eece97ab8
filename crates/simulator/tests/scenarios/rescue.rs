//! A cluster that goes on from an earlier ledger, with disks that have later blocks.

use stratus_protocol::Name;
use stratus_store::Failure;

use crate::scene::{SECOND, Scene, each_seed};

#[test]
fn an_abandoned_block_that_is_found_after_the_join_is_not_used() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 2, |_| {});
        let (sim, state) = (scene.sim, scene.simulation().state(1));
        let earlier = scene.world.begin_abandoned_tail();
        scene.observe("abandoned");
        scene.world.run(sim, 1).unwrap();
        let block = scene.world.ledger().checkpoints[&state].plan().assignments[0].block;
        let hide = |host| {
            let pages = scene.world.pages_of(host, Name::Block(state.block(block)));
            (host, Failure::BadPages(pages[0], pages[pages.len() - 1] + 1))
        };
        let hidden = Vec::from_iter(scene.world.hosts().into_iter().map(hide));
        scene.world.rescue(earlier);
        for &(host, pages) in &hidden {
            scene.world.fail_disk(host, Some(pages));
            scene.world.start(host);
        }
        scene.world.until("all are back", |it| it.hosts().iter().all(|&host| it.is_ready(host)));

        // The steps are slow, so that the iteration is open when the pages can be read again.
        scene.world.set_times(SECOND / 100, SECOND / 5);
        scene.start_running(1);
        scene.world.heal();
        scene.world.run(sim, 1).unwrap();
        scene.world.read(sim, 1).unwrap();
    });
}
