//! The times of iterations that the status shows.

use stratus_protocol::{Request, Response};

use crate::scene::{SECOND, Scene, each_seed};

#[test]
fn a_cycles_times_include_an_outage_in_which_the_leader_restarted() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |_| {});
        let (sim, survivor) = (scene.sim, scene.last_follower());
        let stopped = [scene.world.leader().unwrap(), scene.follower()];
        scene.start_running(100);
        scene.world.call_once(survivor, Request::Wait { sim, iteration: 20 }, 60 * SECOND);
        stopped.into_iter().for_each(|host| scene.world.kill(host));
        scene.world.pass(35 * SECOND);
        stopped.into_iter().for_each(|host| scene.world.start(host));
        scene.world.call_once(survivor, Request::Wait { sim, iteration: 100 }, 600 * SECOND);
        let status = scene.world.call_once(survivor, Request::Status, 60 * SECOND);
        let Some(Ok(Response::Status(status))) = status else { panic!("{status:?}") };
        let times_s = &status.simulations[0].iterations_s;
        assert!(times_s.iter().map(|it| it.1).sum::<f64>() > 35.0, "{times_s:?}");
        assert!(times_s.iter().map(|it| it.0).filter(|&it| it >= 20).eq(20..=100), "{times_s:?}");
    });
}
