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

/// Lets more leased commits expire than have room for a third copy. Returns a block of one that has
/// none, and its two holders. Their chains have at least the three iterations before it.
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
fn a_leased_commit_outlasts_flipped_bits_in_different_links_of_its_chains() {
    each_seed(|seed| {
        for damage in [[&[1][..], &[2]], [&[0], &[3]], [&[0, 2], &[1, 3]]] {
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
fn leased_commits_outlast_any_damage_that_leaves_a_way_to_decode_them() {
    each_seed(|seed| {
        let disk_bytes = 1 << [20, 30][seed as usize / 4 % 2];
        let mut scene = Scene::with_disk(seed, 2 + seed as usize % 4, disk_bytes, |_| {});
        scene.world.lease_at_random(scene.sim);
        scene.world.damage_leased_chains(scene.sim);
        scene.world.recover();
    });
}

#[test]
fn consecutive_commits_are_mended_as_differences() {
    each_seed(|seed| {
        let (mut scene, end, hosts) = with_two_chains(seed);
        kill_all(&mut scene.world);
        for (host, back) in hosts.into_iter().zip([1, 2]) {
            scene.world.flip_bit_of(host, before(end, back));
        }
        start_all(&mut scene.world);
        scene.world.read(scene.sim, end.iteration).unwrap();
        let links = scene.world.chains_of(end);
        assert!(links.iter().any(|link| link.1 == end.iteration && link.2 > 0), "{links:?}");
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
fn a_node_does_not_leave_with_links_that_a_broken_chain_needs() {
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
fn another_node_mends_a_chain_whose_holders_cannot_write() {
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
fn no_remnant_outlasts_its_lease_or_its_simulation() {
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

/// Lets a leased commit expire. One holder of a block stays away until three others have it, and
/// returns just after bits have flipped in `damaged` of their copies. Returns whether it can be read.
fn is_read_after_a_fourth_holder_returns(seed: u64, damaged: usize) -> bool {
    let mut scene = Scene::with_disk(seed, 5, 1 << 30, |_| {});
    scene.world.set_times(SECOND / 1000, SECOND / 1_000_000);
    lease(&mut scene, 15);
    expire(&mut scene);
    let name = Name::Block(blocks_of(&scene, 15..16)[0]);
    let fourth = scene.world.ledger().holders(name)[0];
    let away = scene.host_of(fourth);
    scene.world.kill(away);
    scene.world.until("three others have it", |it| {
        it.ledger().holders(name).iter().filter(|&&node| node != fourth).count() == 3
    });
    let (sim, iteration) = (scene.sim, Some(15));
    scene.world.call(Request::TakeLease { sim, iteration, reader: None, user: None }).unwrap();
    for node in scene.world.ledger().holders(name).into_iter().take(damaged) {
        scene.world.flip_bit_of(scene.host_of(node), name);
    }
    scene.world.start(away);
    scene.world.until("it is back", |it| it.is_ready(away));
    scene.world.pass(SECOND);
    // Otherwise the block is read from memory.
    kill_all(&mut scene.world);
    start_all(&mut scene.world);
    scene.world.read(sim, 15).is_ok()
}

#[test]
fn two_damaged_copies_are_outlasted_after_a_fourth_is_given_up() {
    each_seed(|seed| assert!(is_read_after_a_fourth_holder_returns(seed, 2)));
}

/// A known issue. See the README.
#[test]
#[should_panic(expected = "the only sound copy was given up")]
fn a_fourth_copy_is_kept_if_the_other_three_are_damaged() {
    // The loss depends on the timing.
    for seed in 0..12 {
        assert!(is_read_after_a_fourth_holder_returns(seed, 3), "the only sound copy was given up");
    }
}
