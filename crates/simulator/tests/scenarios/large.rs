//! Work that the leader of a large cluster does not have to do.

use fastrand::Rng;
use stratus_grid::Grid;
use stratus_protocol::{Request, SimId};
use stratus_simulator::{HostId, World, model};

use crate::scene::{SECOND, Scene};

#[test]
fn the_leader_of_many_has_no_blocks_and_neither_has_its_successor() {
    let mut scene = Scene::new(0, 56, |_| {});
    scene.start_running(1_000_000);
    for _ in 0..2 {
        let (sim, leader) = (scene.sim, scene.world.leader().unwrap());
        let node = scene.member(leader).id;
        scene.world.until("the leader is left out", |world| {
            let plan = world.ledger().plan_of(world.ledger().head(sim).unwrap().1).unwrap();
            plan.assignments.iter().all(|it| !it.nodes.contains(&node))
        });
        assert!(scene.member(leader).is_schedulable());
        scene.world.kill(leader);
        scene
            .world
            .until("another leads", |it| it.leader().is_some_and(|successor| successor != leader));
    }
}

#[test]
fn entries_that_nobody_else_waits_for_go_out_together_and_the_rest_at_once() {
    let mut scene = Scene::new(0, 56, |_| {});
    scene.world.set_times(SECOND / 10_000, SECOND / 100_000);
    scene.world.pass(5 * SECOND);
    let (sim, leader) = (scene.sim, scene.world.leader().unwrap());
    let told = |it: &World| it.hosts().into_iter().filter(|&host| it.is_up_to_date(host)).count();
    let mut told_soon_of = |request| {
        scene.world.call_once(leader, request, SECOND).unwrap().unwrap();
        scene.world.pass(SECOND / 25);
        let soon = told(&scene.world);
        scene.world.until("all are told", |it| told(it) == 56);
        scene.world.pass(SECOND / 25);
        soon
    };
    assert_eq!(
        told_soon_of(Request::TakeLease { sim, iteration: None, reader: None, user: None }),
        1
    );
    assert_eq!(told_soon_of(Request::Release { sim, readers: [].into() }), 1);
    assert_eq!(told_soon_of(Request::Cancel { sim }), 56);
}

#[test]
fn a_leader_that_is_one_of_only_two_machines_keeps_its_blocks() {
    let mut world = World::new(0);
    world.set_budgets(1 << 30, 1 << 30);
    world.found((0..56).map(|host| host.min(1)));
    world.until("the cluster has formed", |world| {
        world.ledger().voters.len() == 2 && world.hosts().iter().all(|&it| world.is_ready(it))
    });
    assert_eq!(world.leader(), Some(HostId(0)));
    let sim = world.create(model::random_definition(&mut Rng::with_seed(0)));
    world.run(sim, 3).unwrap();
}

#[test]
fn a_small_run_takes_about_as_long_among_many_nodes_as_among_eight() {
    let [few, many] = [8, 64].map(|count| {
        let mut scene = Scene::new(0, count, |_| {});
        scene.world.set_times(SECOND / 10_000, SECOND / 100_000);
        scene.start_running(1_000_000);
        let before = scene.world.ledger().commits;
        scene.world.pass(SECOND / 2);
        scene.world.ledger().commits - before
    });
    assert!(few > 10 && 2 * many > few, "{many} commits against {few}");
}

#[test]
fn bystanders_take_over_a_small_run_whose_runners_are_destroyed_one_by_one() {
    let (mut world, sim) = crowd(70);
    for round in 1..=3 {
        world.call(Request::Run { sim, until: 20 * round }).unwrap();
        world.until("an iteration is open", |it| it.ledger().is_under_way());
        let ledger = world.ledger();
        assert!(ledger.has_only_small_runs());
        let plan = ledger.plan_of(ledger.head(sim).unwrap().1).unwrap();
        let runner = plan.assignments[0].nodes[0];
        world.destroy(HostId::at(ledger.member(runner).address));
        world.run(sim, 20 * round).unwrap();
        world.pass(15 * SECOND);
    }
}

#[test]
fn a_run_on_many_nodes_opens_twelve_iterations_and_starts_no_more_than_six_together() {
    for (side, expected) in [(4, 6), (1600, 12)] {
        let (mut world, _) = crowd(64);
        let mut definition = model::random_definition(&mut Rng::with_seed(0));
        definition.grid = Grid::new([1, side, side], [false; 3]).unwrap();
        definition.model.reads_statistics = false;
        let sim = world.create(definition);
        world.set_times(SECOND / 1000, SECOND);
        world.call(Request::Run { sim, until: 40 }).unwrap();
        world.until("it starts", |it| it.ledger().simulations[&sim].started > 0);
        assert!(world.ledger().simulations[&sim].started <= 6);
        world.pass(SECOND / 5);
        assert_eq!(world.ledger().head(sim).unwrap().1.open.len(), expected, "{side} cells a side");
    }
}

#[test]
#[ignore = "prints the figures of journal 1783"]
fn the_leaders_requests_in_each_second_grow_more_slowly_than_the_cluster() {
    let rates = [100, 200, 400].map(|count| {
        let (mut world, sim) = crowd(count);
        let leader = world.leader().unwrap();
        let totals = |it: &World| [it.counters(leader).peer_requests, it.ledger().commits];
        let each_second = |world: &mut World| {
            world.pass(SECOND);
            let before = totals(world);
            world.pass(2 * SECOND);
            [0, 1].map(|at| (totals(world)[at] - before[at]) / 2)
        };
        let [idle, _] = each_second(&mut world);
        world.call(Request::Run { sim, until: 1_000_000 }).unwrap();
        let [busy, commits] = each_second(&mut world);
        println!("{count} nodes: {idle} when idle, and {busy} beside {commits} commits");
        busy
    });
    assert!(rates[2] < 4 * rates[0]);
}

/// Many nodes, on as many machines as the checker can tell apart, and a small simulation.
fn crowd(nodes: usize) -> (World, SimId) {
    let mut world = World::new(0);
    world.set_budgets(1 << 30, 1 << 30);
    world.set_times(SECOND / 1000, SECOND / 10_000);
    world.found((0..nodes).map(|host| host % 64));
    world.until("the cluster has formed", |world| {
        world.ledger().voters.len() >= 6 && world.hosts().iter().all(|&it| world.is_ready(it))
    });
    let sim = world.create(model::random_definition(&mut Rng::with_seed(0)));
    (world, sim)
}
