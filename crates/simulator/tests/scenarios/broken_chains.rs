//! Commits that only a lease keeps, whose chains lose a link on every holder.

use stratus_grid::Grid;
use stratus_protocol::{BlockId, Iteration, Name, Request};
use stratus_simulator::{HostId, World};
use stratus_store::Failure;

use crate::scene::{SECOND, Scene, each_seed};

fn lease(scene: &mut Scene, iteration: Iteration) {
    let sim = scene.sim;
    scene.world.run(sim, iteration).unwrap();
    let lease = Request::TakeLease { sim, iteration: None, reader: None, user: None };
    scene.world.call(lease).unwrap();
}

fn expire(scene: &mut Scene) {
    let sim = scene.sim;
    scene.world.run(sim, 50).unwrap();
    scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
}

/// Lets many leased commits expire. Returns a block of one of the last,
/// and its two holders. Their chains have at least the three iterations before it.
fn with_two_chains(seed: u64) -> (Scene, BlockId, [HostId; 2]) {
    with_two_chains_but(seed, &[])
}

fn with_two_chains_but(seed: u64, unleased: &[Iteration]) -> (Scene, BlockId, [HostId; 2]) {
    let mut scene = Scene::with_disk(seed, 2 + seed as usize % 3, 1 << 20, |_| {});
    scene.world.set_times(SECOND / 1000, SECOND / 1_000_000);
    (1..50).filter(|it| !unleased.contains(it)).for_each(|it| lease(&mut scene, it));
    expire(&mut scene);
    let has_two_chains = |end: &BlockId| {
        let links = scene.world.chains_of(*end);
        scene.world.ledger().holders(Name::Block(*end)).len() == 2
            && links.iter().filter(|link| link.1 == end.iteration - 3).count() == 2
    };
    let end = blocks_of(&scene, 40..50).into_iter().rfind(has_two_chains).unwrap();
    let holders = scene.world.ledger().holders(Name::Block(end));
    let hosts = [0, 1].map(|it| scene.host_of(holders[it]));
    (scene, end, hosts)
}

fn blocks_of(scene: &Scene, iterations: impl Iterator<Item = Iteration>) -> Vec<BlockId> {
    let states = iterations.map(|iteration| scene.simulation().state(iteration));
    let kept = states.filter_map(|it| Some((it, scene.world.ledger().checkpoints.get(&it)?)));
    kept.flat_map(|(state, kept)| kept.plan().blocks().map(move |it| state.block(it))).collect()
}

fn before(end: BlockId, back: u64) -> Name {
    Name::Block(end.earlier(back).unwrap())
}

fn kill_all(world: &mut World) {
    world.hosts().into_iter().for_each(|host| world.kill(host));
}

fn start_all(world: &mut World) {
    world.hosts().into_iter().for_each(|host| world.start(host));
    world.until("all are back", |it| it.hosts().iter().all(|&host| it.is_ready(host)));
}

#[test]
fn a_leased_commit_outlasts_flipped_bits_in_any_links_of_its_chains() {
    each_seed(|seed| {
        for damage in
            [[&[1][..], &[2]], [&[0], &[3]], [&[0, 2], &[1, 3]], [&[1], &[1]], [&[0], &[0]]]
        {
            let (mut scene, end, hosts) = with_two_chains(seed);
            kill_all(&mut scene.world);
            for (host, links) in hosts.into_iter().zip(damage) {
                links.iter().for_each(|&back| scene.world.flip_bit_of(host, before(end, back)));
            }
            start_all(&mut scene.world);
            for back in 0..4 {
                scene.world.read(scene.sim, end.iteration - back).unwrap();
            }
            scene.world.recover();
        }
    });
}

#[test]
fn the_rest_of_a_broken_chain_outlasts_restarts_while_the_other_holder_is_away() {
    each_seed(|seed| {
        let (mut scene, end, [first, second]) = with_two_chains(3 * seed + 1);
        kill_all(&mut scene.world);
        scene.world.flip_bit_of(first, before(end, 0));
        scene.world.flip_bit_of(second, before(end, 3));
        let others = Vec::from_iter(scene.world.hosts().into_iter().filter(|&it| it != second));
        for _ in 0..2 {
            others.iter().for_each(|&host| scene.world.cut_power(host));
            others.iter().for_each(|&host| scene.world.start(host));
            scene.world.until("they are back", |it| others.iter().all(|&host| it.is_ready(host)));
            // The run writes over whatever has been released.
            let until = scene.simulation().until + 10;
            scene.world.run(scene.sim, until).unwrap();
        }
        scene.world.start(second);
        scene.world.read(scene.sim, end.iteration).unwrap();
        scene.world.recover();
    });
}

#[test]
fn a_leased_commit_outlasts_lasting_bad_sectors_in_different_links_of_its_chains() {
    each_seed(|seed| {
        let (mut scene, end, hosts) = with_two_chains(seed);
        // Otherwise one holder repairs the other from its memory.
        kill_all(&mut scene.world);
        start_all(&mut scene.world);
        for (host, back) in hosts.into_iter().zip([1, 2]) {
            let page = scene.world.pages_of(host, before(end, back))[0];
            scene.world.fail_disk(host, Some(Failure::BadPages(page, page + 1)));
        }
        scene.world.read(scene.sim, end.iteration).unwrap();
    });
}

#[test]
fn leased_commits_outlast_random_damage_to_their_chains() {
    each_seed(|seed| {
        let disk_bytes = 1 << [20, 30][seed as usize / 4 % 2];
        let mut scene = Scene::with_disk(seed, 2 + seed as usize % 4, disk_bytes, |_| {});
        scene.world.lease_at_random(scene.sim);
        scene.world.damage_leased_chains(scene.sim);
        scene.world.recover();
    });
}

#[test]
fn evicted_commits_are_read_beside_leased_ones_whose_chains_are_damaged() {
    each_seed(|seed| {
        let mut scene = Scene::with_disk(seed, 3, 1 << 18, |_| {});
        scene.world.lease_at_random(scene.sim);
        assert!(scene.simulation().leases.values().any(|it| it.is_evicted));
        scene.world.damage_leased_chains(scene.sim);
    });
}

#[test]
fn a_replay_before_a_leased_commit_that_lacks_copies_does_not_fill_the_disks() {
    const BYTES: u64 = 1200 << 10;
    each_seed(|seed| {
        let mut scene = Scene::with_disk(seed, 4, BYTES, |definition| {
            definition.retention = 60;
            definition.grid = Grid::new([1, 64, 64], [false; 3]).unwrap();
        });
        let (sim, hosts) = (scene.sim, scene.world.hosts());
        hosts.iter().for_each(|&host| scene.world.set_disk_capacity(host, BYTES));
        scene.world.set_times(SECOND / 1000, SECOND / 1_000_000);
        lease(&mut scene, 49);
        scene.world.run(sim, 51).unwrap();
        // A leased commit that can be recomputed is not repaired.
        for host in hosts.into_iter().take(2) {
            scene.world.replace_disk(host, None);
            scene.world.set_disk_capacity(host, BYTES);
            start_all(&mut scene.world);
            scene.world.await_repair();
        }
        scene.world.read(sim, 48).unwrap();
        assert_eq!(scene.world.ledger().full_disks(), 0);
        assert!(scene.simulation().leases.contains_key(&49));
        scene.world.recover();
    });
}

#[test]
fn a_leased_commit_outlasts_a_drain_that_finds_both_chains_broken() {
    each_seed(|seed| {
        let (mut scene, end, [first, second]) = with_two_chains_but(3 * seed + 2, &[46, 47]);
        assert_eq!(end.iteration, 49);
        kill_all(&mut scene.world);
        start_all(&mut scene.world);
        // The drain finds the damage. All that is left on `first` is the sound chain of 48.
        scene.world.flip_bit_of(first, before(end, 0));
        scene.world.flip_bit_of(second, before(end, 2));
        scene.world.drain(first);
        scene.world.until("it has left", |it| !it.is_ready(first));
        scene.world.read(scene.sim, end.iteration).unwrap();
        scene.world.recover();
    });
}

#[test]
fn other_nodes_recompute_a_commit_whose_holders_cannot_write() {
    each_seed(|seed| {
        let (mut scene, end, [first, second]) = with_two_chains(3 * seed + 2);
        kill_all(&mut scene.world);
        start_all(&mut scene.world);
        scene.world.flip_bit_of(first, before(end, 0));
        scene.world.flip_bit_of(second, before(end, 2));
        let unwritable = [second, first].into_iter().take(1 + seed as usize % 2);
        unwritable.for_each(|host| scene.world.fail_disk(host, Some(Failure::Writes)));
        scene.world.read(scene.sim, end.iteration).unwrap();
        scene.world.recover();
    });
}

#[test]
fn nothing_of_a_broken_chain_outlasts_its_lease_or_its_simulation() {
    each_seed(|seed| {
        let (mut scene, end, hosts) = with_two_chains_but(seed, &[46, 47]);
        let (sim, fork) = (scene.sim, scene.fork(50));
        scene.world.call(Request::Fork(fork)).unwrap();
        kill_all(&mut scene.world);
        hosts.into_iter().for_each(|host| scene.world.flip_bit_of(host, before(end, 2)));
        start_all(&mut scene.world);
        scene.world.pass(8 * SECOND);
        if seed % 2 == 0 {
            scene.world.call(Request::Delete { sim }).unwrap();
        }
        scene.world.recover();
        scene.world.check_disk_accounts();
    });
}

/// A scene in which only a lease keeps commit 70, and the batches before it have ended.
fn with_inputs_before_a_lease(seed: u64) -> Scene {
    let mut scene = Scene::new(seed, 3 + seed as usize % 3, |it| it.model.lifetime = Some(12));
    scene.world.set_times(SECOND / 1000, SECOND / 1_000_000);
    for iteration in [10, 45, 60, 66] {
        scene.world.run(scene.sim, iteration).unwrap();
        scene.observe(&format!("before {iteration}"));
    }
    let (sim, simulation) = (scene.sim, scene.simulation().clone());
    let assignment = scene.world.new_assignment(&simulation, 2, None);
    scene.world.assign(sim, &assignment).unwrap();
    lease(&mut scene, 70);
    scene.observe("after");
    scene.world.run(sim, 400).unwrap();
    scene.world.until("they expire", |it| it.ledger().simulations[&sim].oldest() == 400);
    scene
}

#[test]
fn a_lease_keeps_one_anchor_and_the_inputs_after_it_and_nothing_once_it_lapses() {
    each_seed(|seed| {
        let mut scene = with_inputs_before_a_lease(seed);
        let sim = scene.sim;
        let stored =
            |it: &World| Vec::from_iter(it.ledger().checkpoints.keys().map(|it| it.iteration));
        assert_eq!(stored(&scene.world), [50, 70, 400]);
        assert!(scene.simulation().cohorts.keys().map(|it| it.first).eq([46, 61, 67]));
        scene.world.until("it lapses", |it| it.ledger().simulations[&sim].leases.is_empty());
        assert_eq!(stored(&scene.world), [400]);
        assert!(scene.world.ledger().parcels.is_empty());
        scene.world.check_disk_accounts();
    });
}

#[test]
fn a_leased_commit_with_no_sound_record_is_recomputed_long_after_its_retention() {
    each_seed(|seed| {
        let mut scene = with_inputs_before_a_lease(seed);
        kill_all(&mut scene.world);
        for name in blocks_of(&scene, 70..71).into_iter().map(Name::Block) {
            scene.world.hosts().into_iter().for_each(|host| scene.world.flip_bit_of(host, name));
        }
        start_all(&mut scene.world);
        assert!(!scene.world.ledger().is_readable(scene.simulation().state(70)));
        scene.world.read(scene.sim, 70).unwrap();
        scene.world.recover();
    });
}

/// One holder of a value stays away until three others have it, and returns just after bits have
/// flipped in some of their copies.
#[test]
fn a_fourth_copy_is_given_up_only_beside_a_sound_one() {
    each_seed(|seed| {
        for (damaged, is_batch) in [(2, false), (3, false), (2, true), (3, true)] {
            let mut scene = Scene::new(seed, 5, |_| {});
            scene.observe("batch");
            scene.world.await_repair();
            let name = match is_batch {
                true => Name::Parcel(*scene.world.ledger().parcels.keys().next().unwrap()),
                false => Name::Block(blocks_of(&scene, 0..1)[0]),
            };
            let fourth = scene.world.ledger().holders(name)[0];
            let away = scene.host_of(fourth);
            scene.world.kill(away);
            scene.world.until("three others have it", |it| {
                it.ledger().holders(name).iter().filter(|&&node| node != fourth).count() == 3
            });
            for node in scene.world.ledger().holders(name).into_iter().take(damaged) {
                scene.world.flip_bit_of(scene.host_of(node), name);
            }
            scene.world.start(away);
            scene.world.until("it is back", |it| it.is_ready(away));
            scene.world.pass(SECOND);
            // Otherwise the value is read from memory.
            kill_all(&mut scene.world);
            start_all(&mut scene.world);
            scene.world.run(scene.sim, 2).unwrap();
            scene.world.recover();
        }
    });
}

#[test]
fn any_two_copies_may_be_damaged_at_any_moment_while_a_fourth_is_given_up() {
    for (spared, delay_ms) in (0..3).flat_map(|it| [0, 1, 3, 10, 30, 100, 1000].map(|ms| (it, ms)))
    {
        let mut scene = Scene::new(0, 5, |_| {});
        scene.observe("batch");
        scene.world.await_repair();
        let name = Name::Parcel(*scene.world.ledger().parcels.keys().next().unwrap());
        let fourth = scene.world.ledger().holders(name)[0];
        let away = scene.host_of(fourth);
        let others = |world: &World| {
            Vec::from_iter(world.ledger().holders(name).into_iter().filter(|&it| it != fourth))
        };
        scene.world.kill(away);
        scene.world.until("three others have it", |it| others(it).len() == 3);
        let mut damaged = others(&scene.world);
        damaged.remove(spared);
        scene.world.start(away);
        scene.world.until("it is back", |it| it.is_ready(away));
        scene.world.pass(SECOND / 1000 * delay_ms);
        for node in damaged {
            scene.world.flip_bit_of(scene.host_of(node), name);
        }
        scene.world.pass(SECOND);
        kill_all(&mut scene.world);
        start_all(&mut scene.world);
        scene.world.run(scene.sim, 2).unwrap();
        scene.world.recover();
    }
}

#[test]
fn a_drain_hands_over_the_only_sound_copy_of_four() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        scene.observe("batch");
        scene.world.await_repair();
        let name = Name::Parcel(*scene.world.ledger().parcels.keys().next().unwrap());
        let node = scene.world.ledger().holders(name)[0];
        let leaving = scene.host_of(node);
        scene.world.drain(leaving);
        scene.world.until("four have it", |it| it.ledger().holders(name).len() == 4);
        for host in scene.world.hosts().into_iter().filter(|&host| host != leaving) {
            scene.world.flip_bit_of(host, name);
        }
        scene.world.until("it has left", |it| !it.hosts().contains(&leaving));
        kill_all(&mut scene.world);
        start_all(&mut scene.world);
        scene.world.run(scene.sim, 2).unwrap();
    });
}
