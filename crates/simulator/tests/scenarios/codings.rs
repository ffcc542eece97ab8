//! Each node codes its records by what is scarce, and keeps only the states that they need.

use stratus_grid::{Dtype, Field, Grid, Schema};
use stratus_protocol::{Request, StateId};
use stratus_simulator::{HostId, World, model};

use crate::scene::{SECOND, Scene, each_seed};

/// Every block has a twin.
const SLOWEST_LINK: u64 = 1000;
/// Records are sent, and their bytes count.
const SLOW_LINK: u64 = 50 << 20;
const FAST_LINK: u64 = 1 << 30;

const ROUGH: [u8; 8] = [5; 8];

fn scene(seed: u64, bytes_per_s: u64, module: [u8; 8]) -> Scene {
    scene_with_disks(seed, bytes_per_s, module, 1 << 30)
}

fn scene_with_disks(seed: u64, bytes_per_s: u64, module: [u8; 8], disk_bytes: u64) -> Scene {
    scene_of(seed, 3, bytes_per_s, module, disk_bytes)
}

fn scene_of(
    seed: u64,
    machines: usize,
    bytes_per_s: u64,
    module: [u8; 8],
    disk_bytes: u64,
) -> Scene {
    let mut world = World::new(seed);
    world.set_budgets(1 << 30, disk_bytes);
    world.set_times(SECOND / 1000, SECOND / 100_000);
    world.meter_links(&[bytes_per_s]);
    let mut scene = Scene::in_world(world, seed, machines, |it| {
        it.grid = Grid::new([1, 96, 96], [false; 3]).unwrap();
        it.model.state = Schema(vec![Field::new("value", Dtype::I4); 4]);
        it.model.state.0.iter_mut().zip('a'..).for_each(|(it, name)| it.name = name.into());
        (it.model.reads_statistics, it.model.module) = (false, module.to_vec().into());
    });
    scene.world.pass(3 * SECOND);
    scene
}

/// How many states each record of `iteration` was coded against, on all disks.
fn past_lens(scene: &mut Scene, iteration: u64) -> Vec<u8> {
    let state = StateId { sim: scene.sim, iteration };
    scene.world.hosts().into_iter().flat_map(|it| scene.world.past_lens(it, state)).collect()
}

/// Runs one iteration at a time, so that each step finds every earlier one committed.
fn step_to(scene: &mut Scene, last: u64) {
    for iteration in scene.simulation().committed.unwrap() + 1..=last {
        scene.world.run(scene.sim, iteration).unwrap();
        scene.world.pass(SECOND / 2);
    }
}

#[test]
fn smooth_blocks_are_coded_against_three_states_unless_their_records_cross_a_slow_link() {
    for (bytes_per_s, module, expected) in [
        (SLOWEST_LINK, model::SMOOTH, 3),
        (FAST_LINK, model::SMOOTH, 3),
        (SLOW_LINK, model::SMOOTH, 5),
        (FAST_LINK, ROUGH, 5),
    ] {
        let mut scene = scene(0, bytes_per_s, module);
        step_to(&mut scene, 9);
        // A block that a new plan has just made has fewer.
        let most = past_lens(&mut scene, 9).into_iter().max();
        assert_eq!(most, Some(expected), "at {bytes_per_s} bytes a second");
    }
}

#[test]
fn smooth_blocks_are_coded_against_five_states_once_their_chains_would_outgrow_their_space() {
    let share_bytes = 96 * 96 * 16 / 3;
    // The smallest blocks have the largest records for their size.
    for (shares, expected) in [(31, [3, 5]), (200, [3, 3])] {
        let mut scene = scene_with_disks(0, SLOWEST_LINK, model::SMOOTH, shares * share_bytes);
        let mut most_at = |iteration| {
            step_to(&mut scene, iteration);
            past_lens(&mut scene, iteration).into_iter().max().unwrap()
        };
        let most = [most_at(9), (10..=20).map(most_at).max().unwrap()];
        assert_eq!(most, expected, "{shares} shares");
    }
}

#[test]
fn a_node_whose_own_disk_is_nearly_full_codes_against_five_states() {
    let mut scene = scene(0, SLOWEST_LINK, model::SMOOTH);
    step_to(&mut scene, 9);
    let (full, other) = (scene.follower(), scene.last_follower());
    scene.world.report_disk_bytes(full, scene.world.counters(full).stored_bytes * 5 / 4);
    scene.world.pass(SECOND);
    step_to(&mut scene, 12);
    let state = StateId { sim: scene.sim, iteration: 12 };
    let most = [full, other].map(|host| scene.world.past_lens(host, state).into_iter().max());
    assert_eq!(most, [Some(5), Some(3)]);
}

#[test]
fn nodes_code_against_five_states_while_their_disks_are_behind() {
    let mut scene = scene(0, SLOWEST_LINK, model::SMOOTH);
    for (flush, last, expected) in [(SECOND / 10, 9, 3), (SECOND, 15, 5), (SECOND / 10, 21, 3)] {
        scene.world.set_times(flush, SECOND / 100_000);
        step_to(&mut scene, last);
        let mut found = past_lens(&mut scene, last);
        found.sort_unstable();
        assert_eq!(found[found.len() / 2], expected, "with flushes of {flush:?}");
    }
}

#[test]
fn three_states_survive_late_cancellations_changing_links_and_a_lost_disk() {
    each_seed(|seed| {
        let mut scene = scene(seed, [SLOWEST_LINK, FAST_LINK][seed as usize % 2], model::SMOOTH);
        let (sim, host) = (scene.sim, scene.follower());
        step_to(&mut scene, 5);
        scene.world.cancel_steps_late(host, 1);
        step_to(&mut scene, 6);
        // A twin receives the runner's record meanwhile.
        let fewest = past_lens(&mut scene, 6).into_iter().min();
        assert!(seed % 2 == 0 || fewest == Some(2), "a state was overwritten");

        scene.world.meter_links(&[FAST_LINK, SLOW_LINK, SLOWEST_LINK]);
        scene.start_running(24);
        scene
            .world
            .until("it has gone on", |it| it.ledger().simulations[&sim].committed > Some(12));
        scene.world.hosts().into_iter().for_each(|host| scene.world.cut_power(host));
        scene.world.replace_disk(HostId(seed as usize % 3), None);
        scene.world.heal();
        scene.world.run(sim, 24).unwrap();
        scene.world.read(sim, 24).unwrap();
    });
}

#[test]
fn a_twin_keeps_three_states_however_far_the_commits_lag() {
    let mut scene = scene(0, SLOWEST_LINK, model::SMOOTH);
    step_to(&mut scene, 30);
    let (stalled, host) = (scene.follower(), scene.last_follower());
    let (node, plan) = (scene.member(host).id, scene.world.ledger().plan_of(scene.head()).unwrap());
    let [own, twinned] =
        [0, 1].map(|rank| plan.assignments.iter().filter(|it| it.nodes[rank] == node).count());
    let (steps, before) = (scene.world.counters(host).steps, scene.world.cached_values(host));
    scene.world.set_disk_hung(stalled, true);
    scene.start_running(36);
    let all = steps + 6 * (own + twinned) as u64;
    scene.world.until("the window is computed", |it| it.counters(host).steps == all);
    assert_eq!(scene.simulation().committed, Some(30));
    let after = scene.world.cached_values(host);
    assert!(twinned > 0 && after <= before + 4 * own, "{before}, {after}: {own}, {twinned}");
    scene.world.set_disk_hung(stalled, false);
    scene.world.run(scene.sim, 36).unwrap();
}

/// A scene whose run has just ended at an anchor. Its records are sent, or else it has twins.
fn at_an_anchor(seed: u64, has_twins: bool) -> Scene {
    let mut scene = scene(seed, if has_twins { SLOWEST_LINK } else { SLOW_LINK }, model::SMOOTH);
    let sim = scene.sim;
    scene.start_running(50);
    scene.world.until("it is there", |it| it.ledger().simulations[&sim].committed == Some(50));
    scene
}

fn decoded(scene: &Scene) -> u64 {
    scene.world.hosts().into_iter().map(|it| scene.world.counters(it).decoded_records).sum()
}

fn with_and_without_twins(test: impl Fn(u64, Scene)) {
    each_seed(|seed| [false, true].into_iter().for_each(|it| test(seed, at_an_anchor(seed, it))));
}

#[test]
fn on_slow_links_an_anchor_that_ends_a_run_is_a_difference_and_is_then_rewritten() {
    with_and_without_twins(|_, mut scene| {
        let found = [49, 50].map(|iteration| past_lens(&mut scene, iteration));
        // A block that has just moved begins a chain.
        let whole = found[1].iter().filter(|&&past_len| past_len == 0).count();
        assert!(whole * 4 < found[1].len(), "{found:?}");
        scene.world.pass(5 * SECOND);
        assert!(past_lens(&mut scene, 50).iter().all(|&past_len| past_len == 0));
        assert_eq!(past_lens(&mut scene, 49), [], "the chain is released");
        scene.world.run(scene.sim, 51).unwrap();
        assert!(past_lens(&mut scene, 51).iter().all(|&past_len| past_len == 1));
    });
}

#[test]
fn no_record_is_coded_against_an_anchor_that_is_still_a_difference() {
    with_and_without_twins(|seed, mut scene| {
        if seed % 2 == 1 {
            scene.world.hosts().into_iter().for_each(|host| scene.world.cut_power(host));
            scene.world.heal();
        }
        scene.world.run(scene.sim, 56).unwrap();
        scene.world.pass(10 * SECOND);
        assert!(past_lens(&mut scene, 50).iter().all(|&past_len| past_len == 0));
        scene.world.read(scene.sim, 50).unwrap();
        scene.world.await_repair();
    });
}

#[test]
fn a_run_that_goes_on_at_once_rewrites_its_anchor_from_memory_and_codes_against_it() {
    each_seed(|seed| {
        let mut scene = at_an_anchor(seed, true);
        let before = decoded(&scene);
        scene.world.run(scene.sim, 51).unwrap();
        assert!(past_lens(&mut scene, 50).iter().all(|&past_len| past_len == 0));
        assert!(past_lens(&mut scene, 51).contains(&1));
        assert_eq!(decoded(&scene), before);
    });
}

#[test]
fn an_anchor_that_is_still_a_difference_survives_a_lost_disk_a_drain_and_a_full_disk() {
    with_and_without_twins(|seed, mut scene| {
        let (sim, host) = (scene.sim, scene.follower());
        match seed % 3 {
            0 => {
                scene.world.cut_power(host);
                scene.world.replace_disk(host, None);
            }
            1 => scene.world.drain(host),
            _ => scene.world.set_disk_full(host, true),
        }
        scene.world.run(sim, 53).unwrap();
        scene.world.heal();
        scene.world.await_repair();
        scene.world.pass(10 * SECOND);
        assert!(past_lens(&mut scene, 50).iter().all(|&past_len| past_len == 0));
        scene.world.read(sim, 50).unwrap();
    });
}

#[test]
fn a_deletion_while_a_step_rewrites_its_anchor_leaves_no_record() {
    each_seed(|seed| {
        let mut scene = at_an_anchor(seed, true);
        let (sim, host) = (scene.sim, scene.follower());
        scene.world.set_disk_hung(host, true);
        scene.start_running(51);
        scene.world.pass(SECOND / 10);
        scene.world.call(Request::Delete { sim }).unwrap();
        scene.world.pass(SECOND / 10);
        scene.world.set_disk_hung(host, false);
        scene.world.check_disk_accounts();
    });
}

#[test]
fn an_anchor_that_has_replaced_another_survives_damage_to_the_chains_before_it() {
    each_seed(|seed| {
        let mut scene = scene(seed, SLOWEST_LINK, model::SMOOTH);
        let (sim, host) = (scene.sim, scene.follower());
        scene.world.kill(host);
        scene.world.run(sim, 49).unwrap();
        let lease = Request::TakeLease { sim, iteration: None, reader: None, user: None };
        scene.world.call(lease).unwrap();
        scene.world.run(sim, 50).unwrap();
        scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
        scene.world.damage_leased_chains(sim);
        scene.world.run(sim, 51).unwrap();
    });
}

#[test]
fn an_anchor_in_the_middle_of_a_run_is_whole_at_once() {
    let mut scene = scene(0, SLOW_LINK, model::SMOOTH);
    let sim = scene.sim;
    scene.start_running(52);
    scene.world.until("it is there", |it| it.ledger().simulations[&sim].committed >= Some(50));
    assert!(past_lens(&mut scene, 50).iter().all(|&past_len| past_len == 0));
}

#[test]
fn chains_keep_their_space_to_their_end_when_a_machine_is_lost() {
    each_seed(|seed| {
        let mut scene = scene_of(seed, 5, SLOWEST_LINK, model::SMOOTH, 96 * 96 * 16 * 13);
        let (sim, lost) = (scene.sim, scene.last_follower());
        let limit_at = |scene: &mut Scene, iteration| {
            let open =
                |it: &World| Some(it.ledger().head(sim)?.1.placement(iteration)?.chain_blocks);
            scene.world.until("the iteration is open", |world| open(world).is_some());
            open(&scene.world).unwrap()
        };
        scene.world.set_times(SECOND / 1000, SECOND / 2000);
        scene.start_running(52);
        let at_first = limit_at(&mut scene, 3);
        scene.world.destroy(lost);
        scene.world.until("it is down", |it| it.ledger().members.alive() == 4);
        assert!(scene.head().opened() < 25);
        assert_eq!(limit_at(&mut scene, 25), at_first);
        scene.world.until("it is committed", |it| it.ledger().head(sim).unwrap().1.done >= 25);
        assert!(past_lens(&mut scene, 25).into_iter().any(|it| it > 0), "all began again");
        // A chain with this limit would have ended at iteration 25.
        assert!(limit_at(&mut scene, 51) < 5 && at_first >= 5);
    });
}
