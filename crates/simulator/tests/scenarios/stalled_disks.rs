//! Substitutes, which flush the blocks that wait for a stalled disk. The checkers compare every commit with
//! what the disks hold.

use fastrand::Rng;
use stratus_grid::{Dtype, Field, Grid, Schema};
use stratus_protocol::ledger::Definition;
use stratus_protocol::{Iteration, Request};
use stratus_simulator::{HostId, Racks, World, model};

use crate::relief::await_commit;
use crate::scene::{SECOND, Scene, each_seed, receivers};
use crate::twins::{total, twinned};

const SLOW_LINK: u64 = 100;
const FAST_LINK: u64 = 1 << 30;
const LAST: Iteration = 20;

/// Six machines at commit 4, whose iterations take a few tenths of a second. Slow links give twins, and a
/// takeover of over 2 s.
fn scene_in(mut world: World, seed: u64, link: u64, adjust: fn(&mut Definition)) -> Scene {
    world.set_budgets(1 << 30, 1 << 30);
    world.set_times(SECOND / 100, SECOND / 500);
    world.set_message_time(SECOND / 5000);
    world.meter_links(&[link]);
    world.threads = Some(2);
    let mut scene = Scene::in_world(world, seed, 6, |it| {
        it.grid = Grid::new([1, 24, 24], [false; 3]).unwrap();
        (it.model.reads_statistics, it.model.lifetime, it.verifies_all) =
            (false, Some(LAST), false);
        adjust(it);
    });
    scene.world.pass(3 * SECOND);
    scene.world.run(scene.sim, 4).unwrap();
    scene
}

fn scene(seed: u64, link: u64) -> Scene {
    scene_in(World::new(seed), seed, link, |_| {})
}

/// Starts a run to `last`, and stalls the disk of the first block's holder of this `rank` at commit `from`.
fn stall(scene: &mut Scene, rank: usize, (from, last): (Iteration, Iteration)) -> HostId {
    scene.start_running(last);
    await_commit(scene, from);
    let host = scene.host_of(scene.head().open[0].active_holders(0).nth(rank).unwrap());
    scene.world.set_disk_hung(host, true);
    host
}

fn times_late(scene: &Scene) -> u32 {
    scene.world.ledger().members.iter().map(|it| it.times_late).sum()
}

#[test]
fn a_run_ends_beside_a_stalled_disk_with_no_takeover() {
    each_seed(|seed| {
        for from in [4, 10, LAST - 5] {
            let mut scene = scene(seed, SLOW_LINK);
            let row = [0.0f32, 12.0, 12.0, 0.0].map(f32::to_le_bytes).concat();
            scene.world.observe(scene.sim, "cycle", row).unwrap();
            let host = stall(&mut scene, 0, (from, LAST));
            await_commit(&mut scene, LAST);
            assert_eq!(times_late(&scene), 0);
            let last = scene.world.ledger().checkpoints[&scene.simulation().state(LAST)].clone();
            let node = scene.member(host).id;
            let mut blocks = last.plan().assignments.iter().zip(last.all_holders());
            assert!(blocks.any(|(it, holders)| it.nodes[0] == node && !holders.contains(&node)));
            scene.world.recover();
        }
    });
}

#[test]
fn twins_keep_the_states_that_substitutes_will_ask_for() {
    each_seed(|seed| {
        // A twin of such blocks usually keeps three states.
        let mut scene = scene_in(World::new(seed), seed, 10 * SLOW_LINK, |it| {
            it.grid = Grid::new([1, 96, 96], [false; 3]).unwrap();
            it.model.state =
                Schema(["a", "b", "c", "d"].map(|it| Field::new(it, Dtype::I4)).into());
            it.model.module = model::SMOOTH.to_vec().into();
        });
        scene.world.set_times(SECOND / 100, SECOND / 3000);
        stall(&mut scene, 0, (12, 24));
        let decoded = total(&scene, |it| it.decoded_records);
        await_commit(&mut scene, 18);
        assert!(!twinned(&scene).is_empty() && times_late(&scene) == 0);
        assert_eq!(total(&scene, |it| it.decoded_records), decoded);
    });
}

#[test]
fn a_commit_on_substitutes_outlasts_the_other_holder_and_the_stalled_nodes_memory() {
    each_seed(|seed| {
        let mut scene = scene(seed, SLOW_LINK);
        let host = stall(&mut scene, 0, (LAST - 6, LAST));
        let other = twinned(&scene)[0].1.into_iter().find(|&it| it != host).unwrap();
        await_commit(&mut scene, LAST);
        assert_eq!(times_late(&scene), 0);
        scene.world.cut_power(host);
        scene.world.destroy(other);
        scene.world.pass(3 * SECOND);
        let ledger = scene.world.ledger();
        let last = &ledger.checkpoints[&scene.simulation().state(LAST)];
        assert!(last.holders(0).iter().any(|&it| ledger.member(it).is_reachable()));
        scene.world.read(scene.sim, LAST).unwrap();
    });
}

#[test]
fn a_block_whose_two_holders_stall_gets_two_substitutes_in_two_racks() {
    each_seed(|seed| {
        let mut world = World::new(seed);
        world.racks = Racks::of(&[2, 2, 2]);
        let mut scene = scene_in(world, seed, SLOW_LINK, |_| {});
        let hosts = [0, 1].map(|rank| stall(&mut scene, rank, (LAST - 6, LAST)));
        await_commit(&mut scene, LAST);
        assert_eq!(times_late(&scene), 0);
        let ledger = scene.world.ledger();
        let holders = ledger.checkpoints[&scene.simulation().state(LAST)].holders(0);
        assert!(holders.iter().all(|&it| !hosts.contains(&scene.host_of(it))));
        assert!(ledger.may_commit_on(holders));
    });
}

#[test]
fn blocks_with_no_twin_get_substitutes_and_their_probes_are_read() {
    each_seed(|seed| {
        for rank in [0, 1] {
            let mut scene = scene(seed, FAST_LINK);
            let simulation = scene.simulation().clone();
            let probe = scene.world.new_probe(&simulation);
            scene.world.call(probe).unwrap();
            stall(&mut scene, rank, (4, 5));
            await_commit(&mut scene, 5);
            assert!(twinned(&scene).is_empty() && times_late(&scene) == 0);
        }
    });
}

#[test]
fn a_stalled_node_goes_on_from_its_own_cells_of_a_commit_that_does_not_list_it() {
    each_seed(|seed| {
        let mut scene = scene(seed, SLOW_LINK);
        let host = stall(&mut scene, 0, (4, 5));
        await_commit(&mut scene, 5);
        let before = scene.world.counters(host);
        scene.world.run(scene.sim, 6).unwrap();
        let after = scene.world.counters(host);
        assert!(after.steps > before.steps && after.migrated_bytes == before.migrated_bytes);
    });
}

#[test]
fn a_stalled_node_that_computes_wrongly_is_still_compared_with_its_twin() {
    each_seed(|seed| {
        let mut scene = scene(seed, SLOW_LINK);
        let (region, [_, twin]) = twinned(&scene)[0];
        scene.world.set_wrong_step(twin, scene.simulation().state(5), region);
        scene.world.set_disk_hung(twin, true);
        scene.world.run(scene.sim, 5).unwrap();
        assert!(scene.member(twin).is_faulty);
    });
}

#[test]
fn no_substitute_is_asked_if_most_disks_stall_or_every_step_is_verified() {
    each_seed(|seed| {
        let is_asked = |disks, adjust| {
            let mut scene = scene_in(World::new(seed), seed, SLOW_LINK, adjust);
            scene.world.capture_trace();
            scene.start_running(5);
            let plan = scene.head().open[0].plan.clone();
            let mut hosts = scene.world.hosts();
            hosts.sort_by_key(|&it| it != scene.host_of(plan.assignments[0].nodes[0]));
            hosts[..disks].iter().for_each(|&it| scene.world.set_disk_hung(it, true));
            scene.world.pass(2 * SECOND);
            !receivers(&scene.world.captured_trace(), "Substitute(").is_empty()
        };
        assert!(is_asked(1, |_| {}));
        assert!(!is_asked(5, |_| {}));
        assert!(!is_asked(1, |it| it.verifies_all = true));
    });
}

#[test]
fn a_disk_that_stays_stalled_loses_its_work_in_the_end() {
    each_seed(|seed| {
        let mut scene = scene(seed, SLOW_LINK);
        let host = stall(&mut scene, 0, (6, 200));
        scene.world.pass(7 * SECOND);
        assert_eq!(times_late(&scene), 0);
        let (sim, node) = (scene.sim, scene.member(host).id);
        scene.world.until("it is late", |it| !it.ledger().member(node).is_schedulable());
        assert!(scene.world.ledger().simulations[&sim].committed < Some(60));
        await_commit(&mut scene, 70);
    });
}

#[test]
fn a_node_keeps_its_speed_while_substitutes_flush_its_blocks() {
    each_seed(|seed| {
        let mut scene = scene(seed, SLOW_LINK);
        // Slow messages leave the processors idle at times, so the stalled disk is the busiest resource.
        scene.world.set_message_time(SECOND / 15);
        let host = stall(&mut scene, 0, (20, 200));
        scene.world.pass(3 * SECOND);
        let before = scene.member(host).speed_percent;
        scene.world.pass(8 * SECOND);
        assert_eq!((times_late(&scene), scene.member(host).speed_percent), (0, before));
    });
}

#[test]
fn faults_beside_substitutes_lose_nothing() {
    each_seed(|seed| {
        let mut rng = Rng::with_seed(seed);
        let mut scene = scene(seed, if rng.u32(..3) == 0 { FAST_LINK } else { SLOW_LINK });
        let (sim, hosts) = (scene.sim, scene.world.hosts());
        for _ in 0..8 {
            let until = scene.simulation().committed.unwrap() + rng.u64(1..14);
            scene.world.call(Request::Run { sim, until }).unwrap();
            let [stalled, other] = [(); 2].map(|()| hosts[rng.usize(..hosts.len())]);
            scene.world.set_disk_hung(stalled, true);
            scene.world.pass(SECOND / 10 * rng.u32(5..30));
            match rng.u32(..8) {
                0 => scene.world.kill(other),
                1 => scene.world.cut_power(stalled),
                2 => scene.world.set_disk_hung(other, true),
                3 => scene.world.set_paused(other, true),
                4 => scene.world.leader().into_iter().for_each(|it| scene.world.kill(it)),
                5 => drop(scene.world.call(Request::Cancel { sim })),
                _ => {}
            }
            scene.world.pass(SECOND / 10 * rng.u32(..30));
            scene.world.heal();
            scene.world.until("all run", |it| hosts.iter().all(|&host| it.is_ready(host)));
        }
        let until = scene.simulation().until + 2;
        scene.world.run(sim, until).unwrap();
        scene.world.read(sim, until).unwrap();
        scene.world.recover();
    });
}
