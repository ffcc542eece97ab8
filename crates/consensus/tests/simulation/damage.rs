//! A damaged file counts as empty or as old. It never stops the node.

use stratus_consensus::Status;

use crate::checker;
use crate::world::World;

#[test]
fn a_voter_starts_whatever_has_been_done_to_its_file() {
    let mut world = World::new(0, 3);
    world.run_for(5000);
    let killed = world.copy_disk(1);
    world.nodes[1].process.as_ref().expect("running").stop();
    let closed = world.copy_disk(1);
    let mut refused = 0;
    for attempt in 0..crate::setting("STRATUS_SEEDS", 96) * 10 {
        world.swap_disk(1, if attempt % 2 == 0 { &killed } else { &closed }.clone());
        world.nodes[1].disk.drive().corrupt();
        world.start(1);
        checker::assert_sound();
        refused += u64::from(matches!(world.status(1), Some(Status::Damaged(_))));
    }
    println!("{refused} files were refused");
    assert!(refused > 0);
    world.heal();
}

#[test]
fn bits_that_flip_under_a_running_voter_cost_it_only_its_voter_id() {
    for seed in 0..8 {
        let mut world = World::new(seed, 3);
        // Large commands evict pages from redb's cache, so that they are read back.
        world.max_command_bytes = 1_000_000;
        world.until("a failed read", |world| {
            world.nodes[1].disk.drive().rot();
            matches!(world.status(1), Some(Status::Failing(_)))
        });
        world.max_command_bytes = 300;
        world.heal();
    }
}
