//! A machine or a label has joined only when the cluster keeps every promise with it.

use std::collections::BTreeSet;

use stratus_protocol::Ledger;
use stratus_simulator::{HostId, Racks};

use crate::racks::{scene_on, work_without};
use crate::scene::each_seed;

fn joined(ledger: &Ledger) -> usize {
    ledger.members.iter().filter(|it| !it.is_joining).count()
}

#[test]
fn no_third_has_all_copies_just_after_machines_have_joined() {
    each_seed(|seed| {
        let (before, after) = [(3, 9), (2, 9), (7, 21), (4, 12)][seed as usize % 4];
        let mut scene = scene_on(seed, before, Racks::default());
        (before..after).for_each(|machine| _ = scene.world.add_host(machine));
        scene.world.until("they have joined", |it| joined(it.ledger()) == after);
        assert_eq!(scene.world.values_in_one_rack(), BTreeSet::new());
        work_without(&mut scene, &Vec::from_iter((0..after / 3).map(HostId)));
    });
}

#[test]
fn no_rack_has_all_copies_just_after_machines_have_joined_with_new_labels() {
    each_seed(|seed| {
        let racks = Racks::by_machine(vec![0, 1, 2, 3]);
        let before = [racks.clone().without_labels(), Racks::of(&[4, 4, 4])];
        let mut scene = scene_on(seed, 12, before[seed as usize % 2].clone());
        scene.world.racks = racks;
        for host in scene.world.hosts() {
            scene.world.kill(host);
            scene.world.start(host);
        }
        let since = scene.world.ledger().index;
        scene.world.until("they have joined", |it| {
            joined(it.ledger()) == 12 && it.ledger().members.iter().all(|it| it.since > since)
        });
        assert_eq!(scene.world.values_in_one_rack(), BTreeSet::new());
        let lost = scene.world.in_rack(seed as usize / 2 % 4);
        work_without(&mut scene, &lost);
    });
}

#[test]
fn two_disks_can_be_lost_just_after_a_pair_has_become_five_machines() {
    each_seed(|seed| {
        let mut scene = scene_on(seed, 2, Racks::default());
        (2..5).for_each(|machine| _ = scene.world.add_host(machine));
        scene.world.until("they have joined", |it| joined(it.ledger()) == 5);
        work_without(&mut scene, &[HostId(0), HostId(1)]);
    });
}
