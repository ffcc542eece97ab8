//! Batch ids that have left the ledger. The simulator seals them five at a time.

use stratus_protocol::ledger::Table;
use stratus_protocol::{Request, Response};

use crate::scene::{SECOND, Scene, each_seed};

#[test]
fn an_old_id_counts_once_after_every_disk_that_held_it_has_been_replaced() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        let (sim, rows) = (scene.sim, scene.rows(3));
        let send = |scene: &mut Scene| {
            Vec::from_iter((0..40).map(|n| scene.world.observe(sim, &n.to_string(), rows.clone())))
        };
        let acks = send(&mut scene);
        scene.world.until("they are sealed and merged", |world| {
            let archive = &world.ledger().simulations[&sim].archive;
            archive.batches_end > 35 && archive[Table::Ids].all.len() <= 2
        });
        for (number, host) in scene.world.hosts().into_iter().enumerate() {
            if number % 2 == 0 {
                scene.world.replace_disk(host, None);
                scene.world.start(host);
                scene.world.until("it is back", |world| world.is_ready(host));
            } else {
                scene.world.add_host(10 + number);
                scene.world.drain(host);
                scene.world.until("it has left", |world| !world.hosts().contains(&host));
            }
            scene.world.await_repair();
        }
        assert_eq!(send(&mut scene), acks);
        scene.world.recover();
    });
}

#[test]
fn an_id_that_was_sealed_after_a_node_checked_it_counts_once() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        let (sim, rows, behind) = (scene.sim, scene.rows(3), scene.follower());
        scene.world.set_paused(behind, true);
        // The paused node has one request for entries open, which this answers.
        scene.world.call(Request::Run { sim, until: 1 }).unwrap();
        scene.world.pass(SECOND / 10);
        let ack = scene.world.observe(sim, "twice", rows.clone()).unwrap();
        scene.observe("another");
        scene.world.call(Request::Run { sim, until: 3 }).unwrap();
        scene.observe("and another");
        scene.world.call(Request::Run { sim, until: 9 }).unwrap();
        scene
            .world
            .until("it is sealed", |it| it.ledger().simulations[&sim].archive.batches_end > 0);

        scene.world.set_paused(behind, false);
        let resent = Request::Observe { sim, id: "twice".into(), rows: rows.into() };
        let reply = scene.world.call_once(behind, resent, 60 * SECOND);
        assert!(matches!(reply, Some(Ok(Response::Ack(again))) if again == ack), "{reply:?}");
    });
}
