//! Machines whose speeds change within a cycle, where blocks have twins.

use std::time::Duration;

use fastrand::Rng;
use stratus_grid::Grid;
use stratus_protocol::{Iteration, Request};
use stratus_simulator::{HostId, Slowness, World};

use crate::scene::{SECOND, Scene, each_seed};
use crate::twins::{total, twinned};

const CYCLE: Iteration = 60;

/// A new simulation on equal machines, whose links are slow enough for twins.
pub fn scene(seed: u64, machines: usize, side: u32, cell_time: Duration, link: u64) -> Scene {
    scene_in(slow_world(seed, cell_time, link), seed, machines, side)
}

fn slow_world(seed: u64, cell_time: Duration, link: u64) -> World {
    let mut world = World::new(seed);
    world.set_budgets(1 << 30, 1 << 30);
    world.set_times(SECOND / 1000, cell_time);
    world.set_message_time(SECOND / 5000);
    world.meter_links(&[link]);
    // Among unequal hosts, the first plans could leave a second one late.
    world.threads = Some(2);
    world
}

fn scene_in(world: World, seed: u64, machines: usize, side: u32) -> Scene {
    let mut scene = Scene::in_world(world, seed, machines, |it| {
        it.grid = Grid::new([1, side, side], [false; 3]).unwrap();
        (it.model.reads_statistics, it.model.lifetime) = (false, Some(CYCLE));
    });
    scene.world.pass(3 * SECOND);
    scene
}

/// Starts a cycle whose `rows` lie in a corner, and returns its last iteration.
pub fn begin_cycle(scene: &mut Scene, rows: u32) -> Iteration {
    let side = scene.simulation().definition.grid.shape()[1] / 4 - 1;
    let row = |at: u32| [0.0, (at % side) as f32, (at / side % side) as f32, 0.0];
    let storm = Vec::from_iter((0..rows).flat_map(row).flat_map(f32::to_le_bytes));
    let done = scene.simulation().committed.unwrap();
    scene.world.observe(scene.sim, &format!("after {done}"), storm).unwrap();
    scene.start_running(done + CYCLE);
    done + CYCLE
}

/// Returns how long that took.
pub fn await_commit(scene: &mut Scene, iteration: Iteration) -> Duration {
    let (sim, start) = (scene.sim, scene.world.now());
    scene
        .world
        .until("it commits", |it| it.ledger().simulations[&sim].committed >= Some(iteration));
    scene.world.now() - start
}

fn slow_down(scene: &mut Scene, host: HostId, processor: u32) {
    scene.world.set_slowness(host, Slowness { processor, ..Slowness::NONE });
}

#[test]
fn a_machine_that_slows_within_a_cycle_gives_up_blocks_and_no_other_twin_moves() {
    each_seed(|seed| {
        let mut scene = scene(seed, 6, 96, SECOND / 100_000, 5000);
        // An observation costs nine times what the first plan expects.
        let last = begin_cycle(&mut scene, 3000);
        await_commit(&mut scene, last);
        let speeds = Vec::from_iter(scene.world.ledger().members.iter().map(|it| it.speed()));
        assert!(speeds.iter().all(|&it| it > 0.7), "{speeds:?}");

        let last = begin_cycle(&mut scene, 3000);
        await_commit(&mut scene, last - CYCLE + 8);
        let (slow, twins) = (scene.follower(), twinned(&scene));
        let dense_blocks = |scene: &Scene| {
            let plan = scene.world.ledger().plan_of(scene.head()).unwrap();
            let own = plan.assignments.iter().filter(|it| it.nodes[0] == scene.member(slow).id);
            own.filter(|it| !it.has_twin).count()
        };
        let before = dense_blocks(&scene);
        slow_down(&mut scene, slow, 2);
        await_commit(&mut scene, last);
        assert!(dense_blocks(&scene) < before);
        let left = twinned(&scene);
        assert!(!left.is_empty() && left.len() == twins.len());
        assert!(twins.iter().all(|it| left.contains(it) || it.1.contains(&slow)));
        scene.world.recover();
    });
}

#[test]
fn nobody_waits_while_a_starved_machine_works_through_the_window() {
    each_seed(|seed| {
        let mut scene = scene(seed, 8, 64, SECOND / 2000, 1200);
        begin_cycle(&mut scene, 1);
        await_commit(&mut scene, 10);
        let (calm, slow) = (await_commit(&mut scene, 30), scene.follower());
        slow_down(&mut scene, slow, 4);
        let starved = await_commit(&mut scene, 50);
        println!("{calm:?} {starved:?}");
        // The lost cores explain 1.1, and six iterations at a quarter of the speed would add 0.9.
        assert!(starved < calm.mul_f64(1.6), "{calm:?} {starved:?}");
    });
}

#[test]
fn two_machines_that_are_late_at_once_are_replaced_by_twins_and_no_other_is_blamed() {
    each_seed(|seed| {
        let mut scene = scene(seed, 8, 48, SECOND / 25_000, 1250);
        let last = begin_cycle(&mut scene, 1);
        await_commit(&mut scene, 10);
        let plan = scene.head().open[0].plan.clone();
        assert!(plan.assignments.iter().all(|it| it.has_twin));
        for stalled in twinned(&scene)[0].1 {
            scene.world.set_disk_hung(stalled, true);
        }
        let fallbacks = total(&scene, |it| it.twin_fallbacks);
        await_commit(&mut scene, last);
        let new = scene.world.ledger().plan_of(scene.head()).unwrap();
        assert!(new.has_blocks_of(&plan) && new.assignments.iter().all(|it| it.has_twin));
        assert_eq!(total(&scene, |it| it.twin_fallbacks), fallbacks);
        let late = scene.world.ledger().members.iter().filter(|it| it.times_late > 0);
        assert_eq!(late.count(), 2);
        assert!(!scene.world.has_mark("a step had read other blocks than were committed"));
        scene.world.recover();
    });
}

#[test]
fn blocks_move_rightly_while_speeds_change_and_machines_fail() {
    each_seed(|seed| {
        let (mut scene, mut rng) = (scene(seed, 6, 40, SECOND / 2000, 1200), Rng::with_seed(seed));
        let (mut last, hosts) = (begin_cycle(&mut scene, 100), scene.world.hosts());
        let mut may_wipe = true;
        loop {
            if scene.simulation().committed >= Some(last) {
                // A few seeds need a second cycle for that.
                if scene.world.has_mark("a block moved in an open iteration") {
                    break;
                }
                last = begin_cycle(&mut scene, 100);
            }
            assert!(scene.world.now() < 600 * SECOND, "the cycle does not end");
            let [slow, faulty] = [(); 2].map(|()| hosts[rng.usize(..hosts.len())]);
            slow_down(&mut scene, slow, [1, 1, 2, 4][rng.usize(..4)]);
            let world = &mut scene.world;
            match rng.u32(..24) {
                0 => world.kill(faulty),
                1 => world.set_paused(faulty, true),
                2 => world.reset_connections(faulty),
                3 => world.set_disk_hung(faulty, true),
                4 if std::mem::take(&mut may_wipe) => world.replace_disk(faulty, None),
                _ => {}
            }
            world.pass(SECOND.mul_f64(3.0 * rng.f64()));
            world.set_paused(faulty, false);
            world.set_disk_hung(faulty, false);
            world.start(faulty);
        }
        scene.world.recover();
    });
}

#[test]
fn a_machine_that_returns_while_memory_is_short_waits_for_the_next_cycle() {
    each_seed(|seed| {
        let mut world = slow_world(seed, SECOND / 10_000, 1200);
        world.set_budgets(100 << 10, 1 << 30);
        let mut scene = scene_in(world, seed, 8, 48);
        let mut large = scene.world.definition(scene.sim);
        (large.grid, large.priority) = (Grid::new([1, 128, 128], [false; 3]).unwrap(), -1);
        let large = scene.world.create(large);
        let (away, last) = (scene.follower(), begin_cycle(&mut scene, 1));
        let id = scene.member(away).id;
        let has_blocks = |scene: &Scene| {
            scene.world.ledger().plan_of(scene.head()).unwrap().nodes().any(|it| it == id)
        };
        await_commit(&mut scene, 2);
        scene.world.kill(away);
        while has_blocks(&scene) {
            scene.world.pass(SECOND / 10);
        }
        scene.world.call(Request::Run { sim: large, until: 1000 }).unwrap();
        scene.world.pass(SECOND);
        scene.world.start(away);
        scene.world.until("it is back", |it| it.ledger().member(id).is_schedulable());
        assert!(scene.head().done < last - 15 && !twinned(&scene).is_empty());
        await_commit(&mut scene, last);
        assert!(!has_blocks(&scene));
    });
}
