//! Recomputing a few cells from their dependency cone. The checkers compare every value read, and
//! every record that a node claims, with the reference.

use std::time::Duration;

use stratus_grid::{Dtype, Field, Grid, Region};
use stratus_protocol::ledger::{Definition, Member};
use stratus_protocol::{Iteration, NodeId, Request, Response, SimId};
use stratus_simulator::{HostId, World, model};
use stratus_store::Failure;

use crate::scene::{SECOND, Scene, each_seed, receivers};

/// A scene whose batches begin and end between the anchor and the commits that are recomputed.
fn scene_at(seed: u64, machines: usize, newest: Iteration) -> Scene {
    // Rows that are drawn one at a time are scattered.
    scene_with(seed, machines, newest, |scene| (0..200).flat_map(|_| scene.rows(1)).collect())
}

fn scene_with(
    seed: u64,
    machines: usize,
    newest: Iteration,
    draw: fn(&mut Scene) -> Vec<u8>,
) -> Scene {
    let mut scene = Scene::new(seed, machines, |it| {
        it.grid = Grid::new([1, 64, 64], [false, true, false]).unwrap();
        (it.retention, it.model.lifetime) = (60, Some(4));
    });
    scene.world.set_times(Duration::from_millis(1), Duration::from_micros(500));
    for (id, until) in [("first", 2), ("second", newest)] {
        let rows = draw(&mut scene);
        scene.world.observe(scene.sim, id, rows).unwrap();
        scene.world.run(scene.sim, until).unwrap();
    }
    scene
}

fn read(scene: &mut Scene, iteration: Iteration, [y, x]: [u32; 2], side: u32) {
    let (sim, region) = (scene.sim, Region { low: [0, y, x], high: [1, y + side, x + side] });
    let request =
        Request::Read { sim, iteration, region, field: Some((0..4).into()), if_stored: false };
    scene.world.call(request).unwrap();
}

fn is_stored(scene: &Scene, iteration: Iteration) -> bool {
    scene.world.ledger().checkpoints.contains_key(&scene.simulation().state(iteration))
}

#[test]
fn a_small_read_of_an_old_commit_is_served_without_a_replay() {
    each_seed(|seed| {
        let mut scene = scene_at(seed, 4, 8);
        read(&mut scene, 6, [30, 30], 2);
        read(&mut scene, 5, [0, 0], 3);
        scene.world.pass(Duration::from_secs(30));
        assert!(!is_stored(&scene, 5) && !is_stored(&scene, 6));
    });
}

#[test]
fn many_small_reads_or_a_large_one_get_a_replay() {
    each_seed(|seed| {
        let mut scene = scene_at(seed, 3, 8);
        read(&mut scene, 3, [0, 0], 60);
        assert!(is_stored(&scene, 3));
        (0..16).for_each(|n| read(&mut scene, 4, [n / 4 * 16, n % 4 * 16], 16));
        assert!(is_stored(&scene, 4));
    });
}

#[test]
fn a_window_on_which_two_machines_disagree_is_replayed() {
    each_seed(|seed| {
        let mut scene = scene_at(seed, 4, 8);
        scene.world.hosts().into_iter().for_each(|host| scene.world.corrupt_cones(host));
        read(&mut scene, 6, [30, 30], 2);
        assert!(is_stored(&scene, 6));
    });
}

/// Destroys both holders of a block during a run. Returns whether the run had to go back.
fn goes_back_after_losing_a_block(mut scene: Scene) -> bool {
    let (sim, run) = (scene.sim, scene.world.ledger().head(scene.sim).unwrap().0);
    scene.start_running(40);
    // By now every chain has reached its greatest length once, and has begun again.
    scene.world.until("it commits", |it| it.ledger().head(sim).unwrap().1.done >= 20);
    let state = scene.simulation().state(scene.head().done);
    let holders = scene.world.ledger().checkpoints[&state].holders(0);
    holders.into_iter().for_each(|node| scene.world.destroy(scene.host_of(node)));
    scene.world.run(sim, 40).unwrap();
    scene.world.read(sim, 40).unwrap();
    let went_back = scene.world.ledger().head(sim).unwrap().0 != run;
    scene.world.set_times(Duration::from_millis(1), Duration::from_micros(1));
    scene.world.recover();
    went_back
}

#[test]
fn blocks_that_lose_both_copies_are_rebuilt_and_the_run_does_not_go_back() {
    each_seed(|seed| assert!(!goes_back_after_losing_a_block(scene_at(seed, 8, 3))));
}

#[test]
fn a_rebuild_begins_without_waiting_for_the_lost_holders() {
    each_seed(|seed| {
        let mut scene = scene_at(seed, 8, 3);
        scene.world.set_times(Duration::from_millis(1), Duration::from_micros(10));
        let state = scene.simulation().state(3);
        let holders = scene.world.ledger().checkpoints[&state].holders(0);
        holders.into_iter().for_each(|node| scene.world.destroy(scene.host_of(node)));
        scene.world.until("it is lost", |it| !it.ledger().is_readable(state));
        // A replay waits longer than this for the holders.
        scene.world.pass(Duration::from_millis(900));
        assert!(scene.world.ledger().is_readable(state));
    });
}

#[test]
fn crowded_observations_do_not_prevent_a_small_read_or_a_rebuild() {
    each_seed(|seed| {
        let mut scene = scene_with(seed, 8, 3, |scene| scene.rows(200));
        read(&mut scene, 2, [30, 30], 2);
        assert!(!is_stored(&scene, 2));
        assert!(!goes_back_after_losing_a_block(scene));
    });
}

/// The first iterations take far longer than the recent ones, and so does the lost block's rebuild.
#[test]
fn the_rebuild_of_a_block_that_was_crowded_is_not_given_up_for_a_slower_replay() {
    fn crowd_in_the_first_block<const ROWS: usize>(scene: &mut Scene) -> Vec<u8> {
        let grid = scene.simulation().definition.grid;
        let is_inside = |row: &Vec<u8>| matches!(model::parse(&grid, row).0, [_, 2..6, 2..6]);
        std::iter::repeat_with(|| scene.rows(1)).find(is_inside).unwrap().repeat(ROWS)
    }
    each_seed(|seed| {
        for crowd in [crowd_in_the_first_block::<200>, crowd_in_the_first_block::<400>] {
            assert!(!goes_back_after_losing_a_block(scene_with(seed, 8, 3, crowd)));
        }
    });
}

#[test]
fn rebuilt_blocks_that_do_not_match_the_digest_are_discarded() {
    each_seed(|seed| {
        let mut scene = scene_at(seed, 8, 3);
        scene.world.hosts().into_iter().for_each(|host| scene.world.corrupt_cones(host));
        assert!(goes_back_after_losing_a_block(scene));
    });
}

fn read_in_memory(sim: SimId, iteration: Iteration, side: u32) -> Request {
    let region = Region { low: [0; 3], high: [1, side, side] };
    Request::ReadInMemory { sim, iteration, region, field: None }
}

/// With no disk to write to, whether a small read of this `priority` is served while its node
/// computes `large` windows of another simulation. The answers for one fill half of its share.
fn is_served_beside(seed: u64, large: usize, priority: i32) -> bool {
    let mut world = World::new(seed);
    world.set_budgets(4 << 20, 1 << 30);
    let mut scene = Scene::in_world(world, seed, 5, |it| {
        (it.retention, it.priority) = (60, 0);
        it.grid = Grid::new([1, 128, 128], [false; 3]).unwrap();
    });
    let (slow, world) = (scene.sim, &mut scene.world);
    let other = world.create(Definition { priority, ..world.definition(slow) });
    [(slow, 45), (other, 5)].into_iter().for_each(|(sim, until)| world.run(sim, until).unwrap());
    world.hosts().into_iter().for_each(|host| world.fail_disk(host, Some(Failure::Writes)));
    world.call(Request::Run { sim: slow, until: 46 }).unwrap();
    world.until("some have failed", |it| it.ledger().full_disks() > 0);
    world.pass(5 * SECOND);
    world.set_times(SECOND / 200, SECOND / 5000);
    (0..large).for_each(|_| {
        world.call_and_forget(HostId(0), read_in_memory(slow, 40, 128), 600 * SECOND)
    });
    world.until("a large one is under way", |it| it.steps() > 0);
    world.pass(SECOND);
    let reply = world.call_once(HostId(0), read_in_memory(other, 1, 2), 20 * SECOND);
    matches!(reply, Some(Ok(Response::Cells(_))))
}

#[test]
fn one_large_read_on_full_disks_keeps_no_other_waiting() {
    each_seed(|seed| assert!(is_served_beside(seed, 1, 0)));
}

#[test]
fn a_forecasts_read_on_full_disks_does_not_wait_for_those_of_an_experiment() {
    each_seed(|seed| assert!(is_served_beside(seed, 4, 1)));
}

#[test]
fn one_cone_gives_a_cell_in_many_commits() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |it| {
            (it.retention, it.grid) = (60, Grid::new([1, 60, 60], [false, true, false]).unwrap());
        });
        let (sim, region) = (scene.sim, Region { low: [0, 0, 30], high: [1, 1, 31] });
        scene.observe("batch");
        scene.world.run(sim, 10).unwrap();
        // A stored commit among them must not cut the cone short.
        scene.world.call(Request::Tag { sim, tag: "middle".into(), iteration: 4 }).unwrap();
        let iterations = vec![1, 2, 5, 7];
        scene.world.call(Request::ReadSeries { sim, iterations, region, field: None }).unwrap();
    });
}

/// The trace of a rebuild of commit 12, from the rows of 40 parcels, while no iteration is open.
fn traced_rebuild(seed: u64, machines: usize) -> (Scene, Vec<String>) {
    let mut scene = Scene::new(seed, machines, |it| {
        it.grid = Grid::new([1, 64, 64], [false, true, false]).unwrap()
    });
    scene.world.set_times(Duration::from_millis(1), Duration::from_micros(10));
    for batch in 0..40 {
        let rows = (0..10).flat_map(|_| scene.rows(1)).collect();
        scene.world.observe(scene.sim, &batch.to_string(), rows).unwrap();
    }
    scene.world.run(scene.sim, 12).unwrap();
    let state = scene.simulation().state(12);
    let holders = scene.world.ledger().checkpoints[&state].holders(0);
    scene.world.capture_trace();
    holders.into_iter().for_each(|node| scene.world.destroy(scene.host_of(node)));
    scene.world.until("it is lost", |it| !it.ledger().is_readable(state));
    scene.world.until("it is rebuilt", |it| it.ledger().is_readable(state));
    let trace = scene.world.captured_trace();
    (scene, trace)
}

/// The sender and the holder of each request for a cone's rows. The senders are all who compute a
/// cone. That can include the leader, whose request to itself is not in the trace.
fn row_requests(trace: &[String]) -> Vec<[&str; 2]> {
    let sent = trace.iter().filter(|it| it.contains(" > Op") && it.contains("Rows {"));
    sent.map(|line| [0, 4].map(|word| line.split(' ').nth(word).unwrap())).collect()
}

#[test]
fn edges_are_decoded_before_the_blocks_that_a_node_takes_over() {
    each_seed(|seed| {
        let (mut scene, trace) = traced_rebuild(seed, 8);
        let mut holders = receivers(&trace, "Boxes {");
        holders.retain(|url| row_requests(&trace).iter().all(|[sender, _]| sender != url));
        let jobs = |url| trace.iter().filter(move |it| it.starts_with(&format!("{url} > Compute")));
        assert!(!holders.is_empty());
        assert!(holders.into_iter().flat_map(jobs).all(|job| !job.contains("priority: Step")));

        // Only a read follows the restarts, so every job that is not urgent decodes a chain.
        scene.world.await_repair();
        for host in scene.world.hosts() {
            scene.world.kill(host);
            scene.world.start(host);
            scene.world.until("it is back", |world| world.is_ready(host));
        }
        scene.world.await_repair();
        scene.world.capture_trace();
        scene.world.read(scene.sim, 12).unwrap();
        assert!(scene.world.captured_trace().iter().any(|it| it.contains("priority: Coding")));
    });
}

#[test]
fn a_rebuild_goes_to_the_nodes_that_inherit_least() {
    each_seed(|seed| {
        // With fewer machines, all inherit the same.
        let (scene, trace) = traced_rebuild(seed, 13);
        let (ledger, grid) = (scene.world.ledger(), scene.simulation().definition.grid);
        let plan = ledger.checkpoints[&scene.simulation().state(12)].plan();
        let works = |node: &&NodeId| ledger.member(**node).is_schedulable();
        let inherited_cells = |member: &Member| -> usize {
            let blocks = plan.assignments.iter().filter(|it| {
                !it.nodes.iter().take(2).all(|node| works(&node))
                    && it.nodes.iter().filter(works).take(2).any(|&node| node == member.id)
            });
            blocks.map(|it| grid.region(it.block).volume()).sum()
        };
        let working = || ledger.members.iter().filter(|it| it.is_schedulable());
        let inherited_by = |urls: Vec<&str>| {
            working().filter(|it| urls.contains(&&*it.url)).map(inherited_cells).min().unwrap()
        };
        assert!(working().map(inherited_cells).min() < working().map(inherited_cells).max());
        let followers = working().filter(|it| Some(HostId::of(it)) != scene.world.leader());
        assert_eq!(
            Some(inherited_by(receivers(&trace, "Rebuild("))),
            followers.map(inherited_cells).min()
        );
        // The rebuilding node's request to itself is not in the trace, but its requests for rows are.
        let computing = Vec::from_iter(row_requests(&trace).into_iter().map(|[sender, _]| sender));
        assert_eq!(Some(inherited_by(computing)), working().map(inherited_cells).min());
    });
}

#[test]
fn a_rebuild_asks_each_holder_once_for_rows_that_are_sure_to_fit() {
    each_seed(|seed| {
        let (_, trace) = traced_rebuild(seed, 8);
        let mut requests = row_requests(&trace);
        requests.sort_unstable();
        assert!(!requests.is_empty() && requests.windows(2).all(|pair| pair[0] != pair[1]));
    });
}

#[test]
fn the_records_of_an_edge_are_read_together() {
    each_seed(|seed| {
        let (_, trace) = traced_rebuild(seed, 8);
        // The lines of one node's effects are adjacent unless an event lies between them.
        let reads = trace.chunk_by(|one, next| [one, next].iter().all(|it| it.contains(" Read (")));
        // A chain that is read for a copy ends at the commit, and an edge ends before it.
        let is_edge = |reads: &[String]| {
            let has = |k| reads.iter().any(|it| it.contains(&format!("iteration: {k} ")));
            (4..12).all(has) && !has(12)
        };
        assert!(reads.into_iter().any(is_edge));
    });
}

#[test]
fn a_model_with_many_fields_is_read_on_full_disks_by_a_node_with_little_memory() {
    each_seed(|seed| {
        let mut world = World::new(seed);
        world.set_budgets(4 << 20, 1 << 30);
        let mut scene = Scene::in_world(world, seed, 5, |it| {
            (it.retention, it.grid) = (60, Grid::new([1, 32, 32], [false; 3]).unwrap());
            it.model.state.0 = (0..12).map(|n| Field::new(format!("f{n}"), Dtype::I8)).collect();
        });
        let (sim, world) = (scene.sim, &mut scene.world);
        world.run(sim, 5).unwrap();
        world.hosts().into_iter().for_each(|host| world.fail_disk(host, Some(Failure::Writes)));
        world.call(Request::Run { sim, until: 6 }).unwrap();
        world.until("some have failed", |it| it.ledger().full_disks() > 0);
        world.pass(5 * SECOND);
        let reply = world.call_once(HostId(0), read_in_memory(sim, 2, 32), 60 * SECOND);
        assert!(matches!(reply, Some(Ok(Response::Cells(_)))), "{reply:?}");
    });
}
