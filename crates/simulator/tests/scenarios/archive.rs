//! A cluster with an archive. The checker compares what expires with what the manifests hold.

use crate::scene::{Scene, each_seed};

#[test]
fn anchors_expire_only_when_archived_while_nodes_are_killed() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |it| it.retention = 0);
        let sim = scene.sim;
        scene.world.start_archiving();
        scene.world.until("it has an archive", |world| world.ledger().archive.config.is_some());
        for until in [60, 120, 180] {
            scene.observe(&format!("before {until}"));
            scene.start_running(until);
            let victim = scene.follower();
            scene.world.kill(victim);
            scene.world.run(sim, until).unwrap();
            scene.world.start(victim);
        }
        scene
            .world
            .until("all is archived", |world| world.ledger().simulations[&sim].oldest() == 150);
    });
}
