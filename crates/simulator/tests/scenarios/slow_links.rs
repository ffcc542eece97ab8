//! An upload lasts for as long as its bytes move, and no longer.

use std::collections::BTreeSet;

use stratus_protocol::{Error, Request, Response};
use stratus_simulator::Slowness;

use crate::scene::{SECOND, Scene, each_seed};

/// A batch of `count` rows. Every link becomes so slow that a copy takes over 20 s.
fn batch_for_slow_links(scene: &mut Scene, count: usize) -> Request {
    let rows = scene.rows(count);
    let slow = Slowness { link_byte: 40 * SECOND / rows.len() as u32, ..Slowness::NONE };
    scene.world.hosts().into_iter().for_each(|host| scene.world.set_slowness(host, slow));
    let (sim, id, booking) = (scene.sim, "scan".into(), Default::default());
    Request::Observe { sim, id, rows: rows.into(), booking, key: 0, sender: None }
}

/// Sends such a batch once.
fn observe_over_slow_links(scene: &mut Scene) -> Option<Result<Response, Error>> {
    let batch = batch_for_slow_links(scene, 60_000);
    scene.world.call_once(scene.follower(), batch, 180 * SECOND)
}

#[test]
fn a_batch_is_acknowledged_however_slowly_its_copies_move() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 2 + seed as usize % 6, |_| {});
        let reply = observe_over_slow_links(&mut scene);
        assert!(matches!(reply, Some(Ok(_))), "{reply:?}");
    });
}

#[test]
fn a_batch_whose_chain_is_too_slow_for_its_holders_to_wait_is_acknowledged_too() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3 + seed as usize % 4, |_| {});
        let (gateway, mut batch) = (scene.follower(), batch_for_slow_links(&mut scene, 60_000));
        if let Request::Observe { sender, .. } = &mut batch {
            *sender = Some(gateway.address().ip());
        }
        scene.world.capture_trace();
        let reply = scene.world.call_once(gateway, batch, 240 * SECOND);
        assert!(matches!(reply, Some(Ok(_))), "{reply:?}");
        assert!(scene.world.captured_trace().iter().any(|it| it.contains(" Pass {")));
    });
}

#[test]
fn an_upload_ends_if_its_holders_hang_while_it_moves_and_no_leader_can_say_so() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let (gateway, mut others) = (scene.follower(), scene.world.hosts());
        others.retain(|&host| host != gateway);
        scene.world.after(5 * SECOND, |world| others.into_iter().for_each(|it| world.hang(it)));
        let reply = observe_over_slow_links(&mut scene);
        assert!(matches!(reply, Some(Err(Error::Unavailable(_)))), "{reply:?}");
    });
}

#[test]
fn a_slow_upload_outlasts_its_connections() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 2 + seed as usize % 3, |_| {});
        let gateway = scene.follower();
        for at_s in [10, 20] {
            scene.world.after(at_s * SECOND, move |world| world.reset_connections(gateway));
        }
        let reply = observe_over_slow_links(&mut scene);
        assert!(matches!(reply, Some(Ok(_))), "{reply:?}");
    });
}

#[test]
fn a_large_batch_that_is_sent_again_while_its_copies_move_is_copied_once() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 2 + seed as usize % 3, |_| {});
        let (gateway, batch) = (scene.follower(), batch_for_slow_links(&mut scene, 70_000));
        scene.world.capture_trace();
        for _ in 0..2 {
            assert!(scene.world.call_once(gateway, batch.clone(), 3 * SECOND).is_none());
        }
        let reply = scene.world.call_once(gateway, batch, 180 * SECOND);
        assert!(matches!(reply, Some(Ok(_))), "{reply:?}");
        let trace = scene.world.captured_trace();
        let awaited = trace.iter().filter_map(|it| it.split_once("Progress(")?.1.split('}').next());
        assert_eq!(BTreeSet::from_iter(awaited).len(), 1);
    });
}

#[test]
fn an_upload_ends_once_another_node_has_recorded_its_batch() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        let (gateway, batch) = (scene.follower(), batch_for_slow_links(&mut scene, 70_000));
        let others = scene.world.hosts().into_iter().filter(|&host| host != gateway);
        others.for_each(|host| scene.world.set_slowness(host, Slowness::NONE));
        let (other, hedge) = (scene.last_follower(), batch.clone());
        scene.world.after(SECOND, move |world| world.call_and_forget(other, hedge, 60 * SECOND));
        let reply = scene.world.call_once(gateway, batch, 15 * SECOND);
        assert!(matches!(reply, Some(Ok(_))), "{reply:?}");
        scene.world.call(Request::Delete { sim: scene.sim }).unwrap();
        scene.world.recover();
    });
}

#[test]
fn a_slow_upload_does_not_wait_for_peers_whose_links_are_far_slower() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4 + seed as usize % 2, |_| {});
        let (gateway, batch) = (scene.follower(), batch_for_slow_links(&mut scene, 70_000));
        let sound = [Some(gateway), scene.world.leader(), Some(scene.last_follower())];
        for host in scene.world.hosts().into_iter().filter(|&it| !sound.contains(&Some(it))) {
            scene.world.set_slowness(host, Slowness { link_byte: SECOND / 2000, ..Slowness::NONE });
        }
        let reply = scene.world.call_once(gateway, batch, 120 * SECOND);
        assert!(matches!(reply, Some(Ok(_))), "{reply:?}");
    });
}
