//! Many ordinary runs at once take turns. The checkers compare every commit with the reference.

use std::collections::BTreeSet;

use stratus_protocol::ledger::{Definition, Fork};
use stratus_protocol::{Iteration, Request, Response, SimId};
use stratus_simulator::{Slowness, World};

use crate::scene::{SECOND, Scene, each_seed};

const ENDLESS: Iteration = 1_000_000;

/// A new simulation of `owner`, and then `count` forks of it.
fn sweep(scene: &mut Scene, owner: &str, priority: i32, count: usize) -> Vec<SimId> {
    let (world, owner) = (&mut scene.world, owner.to_owned());
    let parent = world.create(Definition { owner, priority, ..world.definition(scene.sim) });
    let definition = (*world.ledger().simulations[&parent].definition).clone();
    let forks = (0..count).map(|number| {
        let (name, definition) = (format!("{parent:?}-{number}"), definition.clone());
        match scene.world.call(Request::Fork(Fork { parent, name, definition, ..scene.fork(0) })) {
            Ok(Response::Simulation(fork)) => fork,
            other => panic!("a fork gave {other:?}"),
        }
    });
    forks.collect()
}

fn start(world: &mut World, sims: &[SimId], until: Iteration) {
    sims.iter().for_each(|&sim| _ = world.call(Request::Run { sim, until }).unwrap());
}

fn committed(world: &World, sim: SimId) -> Iteration {
    world.ledger().simulations[&sim].committed.unwrap()
}

fn count_active(world: &World, sims: &[SimId]) -> usize {
    sims.iter().filter(|&&sim| world.ledger().simulations.is_active(sim)).count()
}

/// Steps take so long that few of them pass in a turn.
fn slow_scene(seed: u64, priority: i32) -> Scene {
    let mut scene = Scene::new(seed, 3, |it| it.priority = priority);
    scene.world.set_times(SECOND / 1000, SECOND / 2000);
    scene.world.hosts().into_iter().for_each(|it| scene.world.set_slowness(it, Slowness::NONE));
    scene
}

#[test]
fn a_sweep_beside_a_forecast_costs_the_nodes_no_more_than_its_turns() {
    let mut scene = slow_scene(0, 1);
    let forks = ["ada", "bob", "eve"].map(|user| sweep(&mut scene, user, 0, 50)).concat();
    scene.start_running(ENDLESS);
    start(&mut scene.world, &forks, 1);
    let (world, turns) = (&mut scene.world, 32 + 2);
    let opened = |world: &World| -> Iteration {
        forks.iter().map(|&sim| world.ledger().head(sim).unwrap().1.opened()).sum()
    };
    world.pass(SECOND);
    let (before, forecast) = (opened(world), committed(world, scene.sim));
    for _ in 0..100 {
        world.pass(SECOND / 10);
        assert!(count_active(world, &forks) <= turns);
    }
    // Two turns begin in a second, and each opens its one iteration.
    assert!((1..=2 * 10 + 1).contains(&(opened(world) - before)));
    assert!(committed(world, scene.sim) > forecast && !world.ledger().queue.is_empty());

    world.call(Request::Cancel { sim: scene.sim }).unwrap();
    world.until("every fork has ended", |it| {
        assert!(count_active(it, &forks) <= turns);
        it.ledger().queue.is_empty() && count_active(it, &forks) == 0
    });
    assert!(forks.iter().all(|&sim| committed(world, sim) == 1));
    // The forecast has one kernel, and each user's forks share another.
    assert!(world.hosts().into_iter().all(|host| world.kernels_held(host) <= 4));
}

#[test]
#[should_panic(expected = "every entry examines runs that only rest")]
fn beside_a_forecast_the_runs_that_rest_cost_no_more_than_idle_ones() {
    let mut scene = slow_scene(0, 1);
    let forks = sweep(&mut scene, "ada", 0, 40);
    scene.start_running(ENDLESS);
    start(&mut scene.world, &forks, ENDLESS);
    scene.world.pass(10 * SECOND);
    // They share two iterations a second, so a few would be enough.
    assert!(count_active(&scene.world, &forks) <= 8, "every entry examines runs that only rest");
}

#[test]
fn endless_runs_take_turns_evenly_between_users_and_none_starves() {
    let mut scene = slow_scene(0, 0);
    let [many, few] = [("ada", 60), ("bob", 20)].map(|(it, n)| sweep(&mut scene, it, 0, n));
    let (world, all) = (&mut scene.world, [&many[..], &few].concat());
    start(world, &all, ENDLESS);
    assert_eq!([&many, &few].map(|it| count_active(world, it)), [32, 1]);
    world.elect();
    world.until("the turns are even", |it| count_active(it, &few) >= 16);
    assert!(count_active(world, &many) >= 15);
    world.until("each has had a turn", |it| all.iter().all(|&sim| committed(it, sim) > 0));
}

#[test]
fn a_users_other_work_waits_neither_for_her_low_sweep_nor_for_another_users() {
    let mut scene = slow_scene(0, 0);
    let forks = [("admin", -1), ("ada", 0)].map(|(user, it)| sweep(&mut scene, user, it, 40));
    start(&mut scene.world, &forks.concat(), ENDLESS);
    start(&mut scene.world, &[scene.sim], 1);
    assert!(!scene.world.ledger().queue.contains(scene.sim));
    scene.world.run(scene.sim, 1).unwrap();
}

#[test]
fn a_queued_run_says_so_and_leaves_the_queue_when_it_is_cancelled_or_deleted() {
    let mut scene = slow_scene(0, 0);
    let forks = sweep(&mut scene, "admin", 0, 35);
    let world = &mut scene.world;
    start(world, &forks, ENDLESS);
    world.pass(5 * SECOND);
    let Ok(Response::Status(status)) = world.call(Request::Status) else {
        panic!("there is no status");
    };
    let holdups = status.simulations.iter().filter_map(|it| Some((it.sim, it.holdup.as_ref()?)));
    let waiting =
        holdups.filter(|(_, it)| it.why.contains("its turn; 3 runs") && it.waited_s > 3.0);
    assert_eq!(BTreeSet::from_iter(waiting.map(|it| it.0)), forks[32..].iter().copied().collect());

    world.call(Request::Cancel { sim: forks[32] }).unwrap();
    world.call(Request::Delete { sim: forks[33] }).unwrap();
    assert_eq!(world.ledger().queue.len(), 1);
}

#[test]
fn a_sweep_ends_through_a_lost_machine_and_a_power_cut() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |_| {});
        scene.world.set_times(SECOND / 1000, SECOND / 1000);
        let (forks, lost) = (sweep(&mut scene, "ada", 0, 40), scene.follower());
        let world = &mut scene.world;
        start(world, &forks, 8);
        world.until("a turn is ending", |it| {
            it.ledger().active_runs().any(|(_, run)| it.ledger().queue.contains(run.sim))
        });
        world.destroy(lost);
        if seed % 2 == 1 {
            world.hosts().into_iter().for_each(|host| world.cut_power(host));
            world.heal();
        }
        forks.iter().for_each(|&sim| world.run(sim, 8).unwrap());
        assert!(world.ledger().queue.is_empty());
    });
}
