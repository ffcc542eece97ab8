//! Faults in short cycles on slow links, where moving a node's blocks takes seconds.

use stratus_grid::{Grid, Region};
use stratus_protocol::Iteration;
use stratus_simulator::{HostId, Slowness, World};

use crate::scene::{SECOND, Scene, each_seed};

const CYCLE: Iteration = 30;
/// So small a grid is spread over no more machines than this.
const MACHINES: usize = 8;

/// A simulation that has had one calm cycle. By the links' rate, a takeover would take about 2 s.
fn after_a_cycle(seed: u64) -> Scene {
    after_a_cycle_in(World::new(seed), seed)
}

fn after_a_cycle_in(mut world: World, seed: u64) -> Scene {
    world.set_budgets(1 << 30, 1 << 30);
    world.set_times(SECOND / 1000, SECOND / 25_000);
    world.set_message_time(SECOND / 5000);
    world.meter_links(&[300]);
    let mut scene = Scene::in_world(world, seed, MACHINES, |it| {
        it.grid = Grid::new([1, 48, 48], [false; 3]).unwrap();
        (it.model.reads_statistics, it.model.lifetime) = (false, Some(CYCLE));
    });
    scene.world.pass(3 * SECOND);
    begin_cycle(&mut scene, 0);
    scene.world.run(scene.sim, CYCLE).unwrap();
    scene
}

/// Starts the next cycle, and returns once it has committed so many of its `iterations`.
fn begin_cycle(scene: &mut Scene, iterations: Iteration) {
    let (sim, done) = (scene.sim, scene.head().done);
    scene.observe(&format!("after {done}"));
    scene.start_running(done + CYCLE);
    let committed = Some(done + iterations);
    scene.world.until("it commits", |it| it.ledger().simulations[&sim].committed >= committed);
}

/// Each block of the newest plan, with its two holders.
fn holders(scene: &Scene) -> Vec<(Region, [HostId; 2])> {
    let plan = scene.world.ledger().plan_of(scene.head()).unwrap();
    let grid = scene.simulation().definition.grid;
    let hosts = |nodes: &[_]| [0, 1].map(|rank| scene.host_of(nodes[rank]));
    plan.assignments.iter().map(|it| (grid.region(it.block), hosts(&it.nodes))).collect()
}

/// The cells that `host` holds in the newest plan, over those of the mean machine.
fn share(scene: &Scene, host: HostId) -> f64 {
    let own = holders(scene).into_iter().filter(|(_, hosts)| hosts.contains(&host));
    let cells: usize = own.map(|(region, _)| region.volume()).sum();
    (cells * MACHINES) as f64 / (2 * scene.simulation().definition.grid.whole().volume()) as f64
}

#[test]
fn a_new_leader_moves_only_the_blocks_of_the_lost_one() {
    each_seed(|seed| {
        let mut scene = after_a_cycle(seed);
        begin_cycle(&mut scene, 10);
        let (mut before, leader) = (holders(&scene), scene.world.leader().unwrap());
        before.retain(|(_, hosts)| !hosts.contains(&leader));
        scene.world.kill(leader);
        scene.world.run(scene.sim, 2 * CYCLE).unwrap();
        let after = holders(&scene);
        before.retain(|it| !after.contains(it));
        assert_eq!(before, []);
    });
}

#[test]
fn a_machine_that_comes_and_goes_while_batches_arrive_moves_only_its_own_blocks() {
    each_seed(|seed| {
        let mut scene = after_a_cycle(seed);
        // A growing storm could be worth a new plan by itself, so the rows are spread evenly.
        let row =
            |at: u32| [0, at / 4 * 12 + 6, at % 4 * 12 + 6, 0].map(|it| (it as f32).to_le_bytes());
        let rows = Vec::from_iter((0..16).flat_map(row).flatten());
        let send = |scene: &mut Scene, ids: std::ops::Range<u32>| {
            for id in ids {
                scene.world.observe(scene.sim, &format!("part {id}"), rows.clone()).unwrap();
                scene.world.pass(SECOND);
            }
        };
        send(&mut scene, 0..3);
        assert!(scene.head().is_prefetching);
        let (mut before, absent) = (holders(&scene), scene.follower());
        before.retain(|(_, hosts)| !hosts.contains(&absent));
        scene.world.kill(absent);
        send(&mut scene, 3..5);
        scene.world.start(absent);
        send(&mut scene, 5..7);
        scene.start_running(CYCLE + 2);
        let after = holders(&scene);
        before.retain(|it| !after.contains(it));
        assert_eq!(before, []);
        scene.world.run(scene.sim, CYCLE + 2).unwrap();
    });
}

#[test]
fn a_stalled_disk_is_waited_for_as_long_as_a_takeover_would_take() {
    each_seed(|seed| {
        let times_late = |stall| {
            let mut scene = after_a_cycle(seed);
            begin_cycle(&mut scene, 10);
            let host = scene.follower();
            scene.world.set_disk_hung(host, true);
            scene.world.pass(stall);
            scene.world.set_disk_hung(host, false);
            scene.world.run(scene.sim, 2 * CYCLE).unwrap();
            scene.member(host).times_late
        };
        assert_eq!([3 * SECOND / 2, 7 * SECOND].map(times_late), [0, 1]);
    });
}

#[test]
fn a_machine_that_is_far_too_slow_for_its_open_iterations_loses_all_its_blocks() {
    each_seed(|seed| {
        let mut scene = after_a_cycle(seed);
        begin_cycle(&mut scene, 10);
        let slow = scene.follower();
        scene.world.set_slowness(slow, Slowness { processor: 100, ..Slowness::NONE });
        let (start, id) = (scene.world.now(), scene.member(slow).id);
        scene.world.run(scene.sim, 2 * CYCLE).unwrap();
        let plan = scene.world.ledger().plan_of(scene.head()).unwrap();
        let is_relieved =
            plan.assignments.iter().all(|it| it.nodes[0] != id && it.twin() != Some(id));
        assert!(is_relieved || scene.member(slow).times_late > 0);
        // At its speed, the six open iterations alone would take 14 s or more.
        assert!(scene.world.now() - start < 12 * SECOND);
        let mut others = scene.world.hosts().into_iter().filter(|&it| it != slow);
        assert!(others.all(|it| scene.member(it).times_late == 0));
    });
}

#[test]
fn a_machine_that_returns_empty_gets_its_share_over_several_cycles() {
    each_seed(|seed| return_empty(after_a_cycle(seed)));
}

#[test]
fn a_machine_that_returns_empty_among_equal_ones_does_so_too() {
    each_seed(|seed| {
        let mut world = World::new(seed);
        world.threads = Some(2);
        return_empty(after_a_cycle_in(world, seed));
    });
}

fn return_empty(mut scene: Scene) {
    begin_cycle(&mut scene, 10);
    let lost = scene.follower();
    scene.world.kill(lost);
    scene.world.replace_disk(lost, None);
    scene.world.run(scene.sim, 2 * CYCLE).unwrap();
    scene.world.start(lost);
    scene.world.until("it is back", |it| it.is_ready(lost));
    let shares = [3, 4, 5, 6].map(|cycle| {
        begin_cycle(&mut scene, 1);
        let share = share(&scene, lost);
        scene.world.run(scene.sim, cycle * CYCLE).unwrap();
        share
    });
    assert!((0.3..0.6).contains(&shares[0]) && shares[3] > 0.65, "{shares:?}");
}
