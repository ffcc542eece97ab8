//! Nodes that restart, perhaps with an old disk.

use crate::scene::{SECOND, Scene, each_seed};
use stratus_protocol::{Error, Request, Response};

#[test]
fn a_node_back_with_an_old_disk_is_listed_only_for_what_it_has() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let host = scene.follower();
        scene.world.run(scene.sim, 3).unwrap();
        let (old, before) = (scene.world.back_up(host), scene.member(host));
        scene.observe("batch");
        scene.world.run(scene.sim, 9).unwrap();
        scene.world.replace_disk(host, Some(old));
        scene.world.start(host);
        scene.world.until("it is back", |world| world.is_ready(host));
        let after = scene.member(host);
        assert!(after.id == before.id && after.incarnation > before.incarnation);
        assert!(scene.world.ledger().parcels.values().all(|it| !it.holders.contains(&after.id)));
        scene.world.await_repair();
    });
}

/// That it does not vote either is shown by the consensus crate's own simulation.
#[test]
fn a_restarted_node_answers_nothing_until_a_confirmed_leader_has_caught_it_up() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let (host, all) = (scene.world.leader().unwrap(), scene.world.hosts());
        scene.world.run(scene.sim, 2).unwrap();
        scene.world.kill(host);
        scene.world.run(scene.sim, 4).unwrap();
        scene.world.cut(&all, &[host]);
        scene.world.start(host);
        let newest =
            Request::TakeLease { sim: scene.sim, iteration: None, reader: None, user: None };
        let reply = scene.world.call_once(host, newest.clone(), 60 * SECOND);
        assert!(matches!(reply, Some(Err(Error::Unavailable(_)))) && !scene.world.is_ready(host));
        scene.world.heal();
        let reply = scene.world.call_once(host, newest, 60 * SECOND);
        assert!(matches!(reply, Some(Ok(Response::Iteration(4)))));
    });
}
