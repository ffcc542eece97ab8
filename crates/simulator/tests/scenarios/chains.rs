//! Chains of differences, which no lasting commit may depend on and which a full disk must shed.

use stratus_grid::Grid;
use stratus_protocol::{BlockId, Name, Request};
use stratus_simulator::World;

use crate::scene::{SECOND, Scene, each_seed};

fn tag(scene: &mut Scene, iteration: u64) {
    let (sim, tag) = (scene.sim, iteration.to_string());
    scene.world.run(sim, iteration).unwrap();
    scene.world.call(Request::Tag { sim, tag, iteration }).unwrap();
}

fn stored_bytes(scene: &Scene) -> u64 {
    scene.world.hosts().into_iter().map(|host| scene.world.stored_bytes(host)).sum()
}

#[test]
fn a_tag_survives_damage_to_earlier_iterations_on_two_of_its_holders() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let (sim, hosts) = (scene.sim, scene.world.hosts());
        tag(&mut scene, 4);
        scene.world.run(sim, 55).unwrap();
        scene.world.pass(10 * SECOND);
        let checkpoint = scene.world.ledger().checkpoints[&scene.simulation().state(4)].clone();
        hosts.iter().for_each(|&host| scene.world.kill(host));
        let block = checkpoint.plan().assignments[0].block;
        for (node, iteration) in checkpoint.holders(0).into_iter().zip([1, 2, 4]) {
            let name = Name::Block(BlockId { sim, block, iteration });
            scene.world.flip_bit_of(scene.host_of(node), name);
        }
        scene.world.heal();
        scene.world.read(sim, 4).unwrap();
        scene.world.await_repair();
    });
}

#[test]
fn tags_on_consecutive_commits_take_no_more_disk_than_is_reserved_for_them() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |_| {});
        [20, 21].into_iter().for_each(|iteration| tag(&mut scene, iteration));
        scene.world.run(scene.sim, 22).unwrap();
        scene.world.await_repair();
        scene.world.pass(10 * SECOND);
        let (stored, reserved) = (stored_bytes(&scene), scene.world.ledger().reserved_bytes(0));
        assert!(stored <= reserved, "{stored} B are stored, and {reserved} B reserved");
        scene.world.check_disk_accounts();
    });
}

#[test]
fn full_disks_shed_their_chains_after_a_restart() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |definition| {
            definition.grid = Grid::new([1, 96, 96], [false; 3]).unwrap();
        });
        let (sim, hosts) = (scene.sim, scene.world.hosts());
        scene.world.run(sim, 10).unwrap();
        hosts.iter().for_each(|&host| scene.world.kill(host));
        scene.world.heal();
        scene.world.until("all are back", |it| hosts.iter().all(|&host| it.is_ready(host)));
        scene.world.pass(10 * SECOND);

        // Small batches take every free page.
        hosts.iter().for_each(|&host| scene.world.set_disk_full(host, true));
        for number in 0..400 {
            scene.observe(&number.to_string());
            if scene.world.ledger().full_disks() > 0 {
                break;
            }
        }
        assert!(scene.world.ledger().full_disks() > 0);
        scene.world.run(sim, 12).unwrap();
    });
}

#[test]
fn tags_survive_power_cuts_while_their_chains_are_rewritten() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 2 + seed as usize % 3, |_| {});
        let (sim, hosts) = (scene.sim, scene.world.hosts());
        [20, 21].into_iter().for_each(|iteration| tag(&mut scene, iteration));
        scene.world.run(sim, 51).unwrap();
        [52, 53].into_iter().for_each(|iteration| tag(&mut scene, iteration));
        let flushed = |world: &World| hosts.iter().map(|&it| world.stored_bytes(it)).sum::<u64>();
        for _ in 0..8 {
            // Each cut comes just after a disk's contents have changed.
            let (before, mut steps) = (flushed(&scene.world), 0..3000);
            scene.world.until("it writes", |it| flushed(it) != before || steps.next().is_none());
            hosts.iter().for_each(|&host| scene.world.cut_power(host));
            scene.world.heal();
            scene.world.until("all are back", |it| hosts.iter().all(|&host| it.is_ready(host)));
            scene.world.pass(SECOND * 9 / 10);
        }
        [20, 21, 52, 53].into_iter().for_each(|k| scene.world.read(sim, k).unwrap());
        scene.world.check_disk_accounts();
    });
}
