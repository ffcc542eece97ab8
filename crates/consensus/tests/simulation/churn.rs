//! Voters fall silent and return just as their votes change, and then as many disks go bad as the
//! fault model allows. Half of the seeds then roll back a whole quorum, beside a frontier.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::assert_each_seed_passes;
use crate::world::World;

/// Just before a promotion, and before a demotion for a closed port, for silence, or to a pair.
const WAITS_MS: [u64; 7] = [0, 0, 400, 400, 7900, 7900, 31_900];

fn silence_or_restore(world: &mut World) {
    let node = *world.wanted.choose(&mut world.rng).expect("a voter");
    match world.rng.random_range(0..7) {
        0 => world.kill(node),
        1 => world.cut_power(node),
        2 => world.isolate(&[node]),
        3 => world.refuse_all_calls(node),
        4 => world.network.heal(),
        5 => world.start(node),
        _ => {
            world.network.heal();
            world.start_all();
        }
    }
}

fn churn(world: &mut World) {
    (0..world.rng.random_range(1..=3)).for_each(|_| silence_or_restore(world));
    let wait_ms = WAITS_MS.choose(&mut world.rng).expect("a wait") + world.rng.random_range(0..600);
    world.run_for(wait_ms);
}

#[test]
fn bad_disks_lose_nothing_at_any_moment_of_repeated_demotions_and_promotions() {
    assert_each_seed_passes(|seed| {
        let voters = 3 + seed as usize % 5;
        let mut world = World::new(seed, voters);
        world.has_members = seed % 2 == 1;
        world.network.max_delay_ms = *[2, 60].choose(&mut world.rng).expect("a delay");
        for node in &world.nodes {
            node.disk.drive().max_flush_ms = *[5, 100].choose(&mut world.rng).expect("a time");
        }
        let mut bad = world.wanted.clone();
        bad.shuffle(&mut world.rng);
        let mut images = vec![None, world.copy_disk(bad[0])];
        for _ in 0..world.rng.random_range(1..=4) {
            churn(&mut world);
            images.push(world.copy_disk(bad[0]));
        }
        if world.rng.random() {
            world.cut_all_power();
        }
        let image = images.choose(&mut world.rng).cloned().flatten();
        world.swap_disk(bad[0], image);
        world.start(bad[0]);
        if voters >= 5 && world.rng.random() {
            world.swap_disk(bad[1], None);
        }
        (0..world.rng.random_range(0..=2)).for_each(|_| churn(&mut world));
        world.heal_with_operator();
        if world.has_members {
            let backup = world.back_up_a_quorum();
            churn(&mut world);
            world.heal();
            world.roll_back_a_quorum(backup);
        }
    });
}
