//! An upload lasts for as long as its bytes move, and no longer.

use stratus_protocol::{Error, Request, Response};
use stratus_simulator::Slowness;

use crate::scene::{SECOND, Scene, each_seed};

/// Sends a batch once, whose copies take over 20 s on every link.
fn observe_over_slow_links(scene: &mut Scene) -> Option<Result<Response, Error>> {
    let rows = scene.rows(60_000);
    let slow = Slowness { link_byte: 40 * SECOND / rows.len() as u32, ..Slowness::NONE };
    scene.world.hosts().into_iter().for_each(|host| scene.world.set_slowness(host, slow));
    let (sim, id, booking) = (scene.sim, "scan".into(), Default::default());
    let batch =
        Request::Observe { sim, id, rows: rows.into(), booking, aliases: Vec::new(), sender: None };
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
