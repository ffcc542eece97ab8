//! Batch ids that have left the ledger. The simulator seals them five at a time.

use std::time::Duration;

use stratus_protocol::Request;
use stratus_protocol::ledger::Table;

use crate::scene::{SECOND, Scene, each_seed};

const QUICK_CELL: Duration = Duration::from_nanos(100);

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
            let lsm = &world.ledger().simulations[&sim].lsm;
            lsm.batches_end > 35 && lsm[Table::Ids].all.len() <= 2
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
        // The node finds that the id is new, and is stopped while it stores the parcel.
        scene.world.set_times(SECOND, QUICK_CELL);
        let first = Request::Observe {
            sim,
            id: "twice".into(),
            rows: rows.clone().into(),
            booking: Default::default(),
            key: 0,
            sender: None,
        };
        assert!(scene.world.call_once(behind, first, SECOND / 100).is_none());
        scene.world.set_paused(behind, true);
        scene.world.set_times(SECOND / 1000, QUICK_CELL);

        let leader = scene.world.leader().unwrap();
        for id in ["twice", "2", "3", "4", "5"] {
            let batch = Request::Observe {
                sim,
                id: id.into(),
                rows: rows.clone().into(),
                booking: Default::default(),
                key: 0,
                sender: None,
            };
            scene.world.call_once(leader, batch, 60 * SECOND).unwrap().unwrap();
        }
        scene.await_sealing();
        assert!(scene.member(behind).is_alive(), "its parcel can still be recorded");
        scene.world.set_paused(behind, false);
        scene.world.pass(10 * SECOND);
        assert_eq!(scene.simulation().next_sequence, 5);
    });
}

#[test]
fn a_key_names_one_batch_before_and_after_it_is_sealed() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        let (sim, rows, behind) = (scene.sim, scene.rows(3), scene.follower());
        let batch = |id: &str, key| Request::Observe {
            sim,
            id: id.into(),
            rows: rows.clone().into(),
            booking: Default::default(),
            key,
            sender: None,
        };
        // The node finds that the key is new, and is stopped while it stores the parcel.
        scene.world.set_times(SECOND, QUICK_CELL);
        assert!(scene.world.call_once(behind, batch("slow", 7), SECOND / 100).is_none());
        scene.world.set_paused(behind, true);
        scene.world.set_times(SECOND / 1000, QUICK_CELL);

        let leader = scene.world.leader().unwrap();
        let is_taken = |scene: &mut Scene, id, key| match scene
            .world
            .call_once(leader, batch(id, key), 60 * SECOND)
            .unwrap()
        {
            Err(stratus_protocol::Error::Conflict(_)) => false,
            answer => answer.map(|_| true).unwrap(),
        };
        assert!(is_taken(&mut scene, "first", 7) && !is_taken(&mut scene, "second", 7));
        for (id, key) in [("2", 0), ("3", 0), ("4", 8), ("5", 9)] {
            assert!(is_taken(&mut scene, id, key));
        }
        scene.await_sealing();
        assert!(is_taken(&mut scene, "first", 7) && !is_taken(&mut scene, "third", 7));
        scene.world.set_paused(behind, false);
        scene.world.pass(10 * SECOND);
        assert_eq!(scene.simulation().next_sequence, 5);
    });
}
