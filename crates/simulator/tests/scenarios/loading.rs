//! An initial state cannot be recomputed, so it counts only with all its copies.

use std::collections::BTreeSet;

use stratus_protocol::{Request, Response};
use stratus_store::Failure;

use crate::scene::{SECOND, Scene, each_seed};

#[test]
fn pieces_that_refused_uploads_left_on_two_machines_are_not_loaded() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        let definition = scene.world.definition(scene.sim);
        let create = Request::Create { name: "new".into(), definition };
        let Ok(Response::Simulation(sim)) = scene.world.call(create) else { panic!("refused") };
        let hosts = scene.world.hosts();
        let (sound, failing) = hosts.split_at(2);
        failing.iter().for_each(|&host| scene.world.fail_disk(host, Some(Failure::Writes)));
        let loading = scene.world.ledger().simulations[&sim].clone();
        let mut sent = BTreeSet::new();
        while sent.len() < scene.world.ledger().pieces(&loading).len() {
            let load = scene.world.missing_piece(&loading).unwrap();
            if matches!(load, Request::Load { piece, .. } if sent.insert(piece)) {
                let reply = scene.world.call_once(sound[0], load, 60 * SECOND);
                assert!(matches!(reply, Some(Err(_))), "{reply:?}");
            }
        }
        // A node that joins claims whatever it finds on its disk.
        for &host in sound {
            scene.world.kill(host);
            scene.world.start(host);
            scene.world.until("it is back", |world| world.is_ready(host));
        }
        let ledger = scene.world.ledger();
        assert!(ledger.has_copies(loading.base, 2));
        assert_eq!(ledger.simulations[&sim].committed, None);
        assert!(ledger.pieces(&loading).iter().all(|&(_, is_in)| !is_in));
        scene.world.recover();
    });
}
