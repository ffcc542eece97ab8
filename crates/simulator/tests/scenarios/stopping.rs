//! Work that is stopped before it has finished: by a user, or because it crashes nodes.

use std::time::Duration;

use stratus_protocol::ledger::{Role, Token};
use stratus_protocol::{Request, SimId};
use stratus_simulator::{HostId, World};

use crate::scene::{SECOND, Scene, each_seed};

const FLUSH: Duration = Duration::from_millis(1);
const QUICK_CELL: Duration = Duration::from_micros(1);

/// Runs to commit 2, and returns while steps that would take minutes are running.
fn start_slow_steps(scene: &mut Scene) {
    scene.observe("first");
    scene.world.run(scene.sim, 2).unwrap();
    scene.world.set_times(FLUSH, 10 * SECOND);
    scene.start_running(100);
    scene.world.until("steps are running", |world| world.steps() > 0);
    scene.world.pass(2 * SECOND);
    scene.world.set_times(FLUSH, QUICK_CELL);
}

fn grant(world: &mut World, name: &str) {
    let token = Token { role: Role::Write, hash: [name.len() as u8; 32] };
    world.call(Request::Grant { name: name.into(), token }).unwrap();
}

fn revoke(world: &mut World, name: &str) {
    world.call(Request::Revoke { name: name.into() }).unwrap();
    world.pass(SECOND);
}

fn restart(world: &mut World, host: HostId) {
    world.start(host);
    world.until("it is back", |world| world.is_ready(host));
}

fn crash(scene: &mut Scene, host: usize) {
    let host = scene.world.hosts()[host];
    scene.world.crash(host, scene.sim);
    restart(&mut scene.world, host);
}

#[test]
fn cancel_and_delete_free_every_thread_within_a_second() {
    let requests: [fn(SimId) -> Request; 2] =
        [|sim| Request::Cancel { sim }, |sim| Request::Delete { sim }];
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        start_slow_steps(&mut scene);
        scene.world.call(requests[seed as usize % 2](scene.sim)).unwrap();
        scene.world.pass(SECOND);
        assert_eq!(scene.world.steps(), 0);
    });
}

#[test]
fn a_cancelled_iteration_starts_anew_and_the_next_run_commits_it() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        start_slow_steps(&mut scene);
        scene.world.call(Request::Cancel { sim: scene.sim }).unwrap();
        assert_eq!((scene.simulation().committed, scene.simulation().until), (Some(2), 2));
        let first_iteration = scene.observe("after the cancel").first_iteration;
        assert_eq!(first_iteration, 3);
        scene.world.run(scene.sim, first_iteration + 1).unwrap();
    });
}

#[test]
fn revoking_a_users_last_token_cancels_their_runs_but_not_a_forecast() {
    for priority in [0, 1] {
        let mut scene = Scene::new(1, 3, |it| (it.owner, it.priority) = ("ada".into(), priority));
        start_slow_steps(&mut scene);
        grant(&mut scene.world, "ada");
        grant(&mut scene.world, "ada:laptop");
        revoke(&mut scene.world, "ada");
        assert!(scene.world.steps() > 0);
        revoke(&mut scene.world, "ada:laptop");
        assert_eq!(scene.world.steps() > 0, priority > 0);
    }
}

#[test]
fn a_simulation_that_keeps_crashing_nodes_fails_until_it_is_cleared() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |_| {});
        let (sim, hosts) = (scene.sim, scene.world.hosts());
        scene.world.run(sim, 2).unwrap();
        scene.world.set_times(FLUSH, 10 * SECOND);
        scene.start_running(8);
        hosts.iter().for_each(|&host| scene.world.crash(host, sim));
        hosts.iter().for_each(|&host| scene.world.start(host));
        scene.world.until("all are back", |world| hosts.iter().all(|&it| world.is_ready(it)));
        scene.world.pass(SECOND);
        assert!(scene.simulation().failure.as_ref().unwrap().message.contains("crashed nodes"));
        assert_eq!(scene.world.steps(), 0);

        scene.world.set_times(FLUSH, QUICK_CELL);
        scene.world.call(Request::ClearFailure { sim }).unwrap();
        scene.world.call(Request::Wait { sim, iteration: 8 }).unwrap();
    });
}

#[test]
fn one_faulty_machine_or_a_crash_that_is_reported_again_fails_nothing() {
    let mut scene = Scene::new(0, 4, |_| {});
    (0..4).for_each(|_| crash(&mut scene, 0));
    assert!(scene.simulation().failure.is_none());

    let mut scene = Scene::new(0, 4, |_| {});
    (0..2).for_each(|host| crash(&mut scene, host));
    for host in scene.world.hosts() {
        scene.world.kill(host);
        restart(&mut scene.world, host);
    }
    assert!(scene.simulation().failure.is_none());
}

#[test]
fn crashes_that_are_many_commits_apart_fail_nothing() {
    let mut scene = Scene::new(0, 4, |_| {});
    for host in 0..4 {
        crash(&mut scene, host);
        scene.world.run(scene.sim, 10 * (host as u64 + 1)).unwrap();
    }
}
